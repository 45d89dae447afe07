# A slow volume made every migration of a moderately busy guest fail

**Found by** a model-run test, `migration/04`: a guest that wrote 20 MiB/s on a link of 200 MiB/s was `not_converging` while its storage answered every 2 s.

**Cause.** Each round, and the pause, waits until the guest has finished its volume requests, because a read fills its pages without marking them. The guest keeps writing its RAM meanwhile, so no round was smaller than its rate times the volume's latency.

**Fix.** While that wait lasts and the volume has requests, the source copies the written pages every 50 ms. A read marks its pages before its request reaches the hypervisor, and a guest that has been asked to park begins no other.
So once it has parked, only the rounds up to the first scan after the last read's arrival are repeated.

| Option | Why not |
|---|---|
| Repeat every round of the wait | That is as much as before, and the last time in the pause. |
| Hold the guest's new requests | It cannot park while one is held. |

**Cost.** The guest can park during such a round, which then lengthens its pause; the last wait begins none that is predicted to exceed 100 ms. It counts towards the pause's limit ([at first it did not](slow-volume-round-in-pause.md)).
A QEMU guest still aborts if its volume is slower than 350 ms, since QEMU stops the guest for that wait.

**Tests.** `test_slow_volume.py`.
