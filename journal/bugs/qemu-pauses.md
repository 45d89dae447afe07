# QEMU guests miss the pause limits (open)

**Found by** model runs of `qemu.toml` (K8, [qemu-runtime.md](../design/qemu-runtime.md)).

**Symptom.** On 8 cores every run paused a guest for 473 to 764 ms. On 32 cores some did: 319 ms, and 543 ms in a migration.

**Likely cause.** The guests are emulated, and a replaced QEMU process needs CPU time before its guest answers again. KVM was
never available, so nothing is known about it.

**Attempt.** Nice -15 for every QEMU process, which is above the lab's load, and -20 around its replacement. All runs, alternated on 8 CPUs of a shared machine with 3 to 5 of its 32 CPUs stolen:

| Nice values | Handoff pause: median, ms | Maximum, ms | Longest migration pause, ms |
|---|---|---|---|
| Unchanged | 146, 163 | 548, 807 | 320, 260 |
| Raised | 151, 244 | 556, 1,187 | 313, 377 |

All failed, and none lost a ping. Not kept. The guests compete mostly with each other, so a weight cannot help. By the [earlier measurements](../design/qemu-runtime.md#the-floor), a probed guest needs
40 to 55% of a core, which is 6.4 to 8.8 cores for 16, and each replacement about 100 ms more, because QEMU discards its translations when it loads the state. Keeping the old process would
avoid that, but leaves the old QEMU running. With 4 guests the scenario passes on 8 cores.

**Test.** `tests/lab/test_open_bugs.py`, `test_qemu_guests_keep_their_pause_limits_on_8_cpus`. It failed as expected in one run on a shared machine.
