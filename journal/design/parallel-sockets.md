# Thousands of connections in one pause

**Problem.** A guest could move at most 2,048 sockets, and a switchover has 350 ms. With that limit lifted, 10,000 idle connections took 2.2 s:

| Part, in one thread | ms | With 16 workers, ms |
|---|---|---|
| Listing the connections, and the descriptors | 60 and 70 | 37, at the same time |
| Reading the sockets | 1,250 to 1,300 | 85 to 112 |
| Encoding, sending and decoding | 50 to 65 | 10 |
| Restoring them, and passing them to the guest | 710 to 720 | 105 |

These are from a shared machine of 32 CPUs, at a load of 15 to 60. The least that one socket needs on the source is 72 µs. Of that, 42 µs
read its 75 options, and bare `getsockopt` calls alone take 30 to 37 µs. So no tuning of one thread gets within a factor of three.

| Design | Verdict |
|---|---|
| Restore idle connections before the pause | No call shows that a socket's options are unchanged, and reading them again is 420 ms. |
| Threads | Each of the 130 short system calls passes the GIL on. Not built. |
| Fork the hypervisor in the pause | It has threads and every guest's descriptors. Not built. |
| **Workers from a fork server, started before the copy** | Chosen. It needs idle CPUs. |
| Restore while the source still reads | A listener must bind before its connections, so the destination would need it first. It could save about 60 ms. Not built. |

A worker takes only *plain* connections: established, with a remote peer, and without an urgent byte, key or filter. Their states pass through both
hypervisors as opaque bytes. Any other socket is left to the existing code, so every special case still has one implementation. A cancellation never kills
a worker, since it may have a socket in repair mode. It stops at the pause's deadline, and after its death the hypervisor takes all sockets out of that mode.

## Measurements

`benchmarks.migration_sockets` on an idle machine with 32 slower CPUs, alternated, six migrations each. The longest round trip of a ping:

| Connections | One thread (cap 4) | Workers (cap 5) |
|---|---|---|
| 1,000 | 270 to 389 ms | 117 to 157 ms |
| 2,000 | All aborted, after 379 to 389 ms | 164 to 203 ms |
| 10,000 | Refused | Two switched in 502 and 503 ms; four aborted after 466 to 510 ms |

So 10,000 failed there, and even an abort took 130 ms longer than its timeout. I had not timed what follows the decision. The first backlog made the
hypervisor search all descriptors for UDP sockets to enlarge. It now stops at the last one. The destination's descriptor table also grew twice
inside the pause, each time for an RCU grace period, and now grows before. The two were not timed separately.

After both, on the shared machine: one switchover of 282 ms, and in the benchmark one migration with a round trip of 346 ms and two aborts after 372 and
379 ms, as other work began. Six more all switched, with 283 to 325 ms. **10,000 connections are therefore possible but not dependable.** The two parallel phases are 70% of what remains.

## Nine aborts that were no regression

A later measurement aborted all nine migrations of 10,000 connections. `6ed2ae34` and the newest code were then traced alternately, twice, with 8 workers on 8 shared CPUs and no timeout. From the pause
to the accepted checkpoint they took 326 and 270 ms, and 308 and 377 ms: no difference beyond the noise. The margin to 350 ms was only too thin for a slower machine.

A socket costs 65 µs to read and 38 µs to restore in one thread, nearly all in system calls. Reading the options as integers would save 4 µs. Among eight workers, equal shares took 106 to 155 ms to read,
and each worker had 650 to 790 page faults.

| Change | What it gains alone |
|---|---|
| The workers take batches of 32 from a pipe | They end within 10 ms of each other, instead of 45. |
| Each batch reuses the memory of the last | 200 to 250 page faults |
| The destination creates its sockets before the pause | 7 of its 38 µs |
| Three quarters of the CPUs, up to 24, instead of half | Not timed alone |
| Rejected: a worker lists the connections | 62 ms in its one run, against 26 in the hypervisor's thread |

Together, on 32 CPUs that ran nothing else, alternately, as the longest round trip in ms:

| Before | After |
|---|---|
| Aborted at 355, 367, 376 | 361, 364, 340, with 1.5 CPUs stolen |
| 321, 314, 310 | 288, 282, 262 |
| 326, 389, 375 | 295, 283, 296 |

Restoring while the source reads was not built. With both ends on one machine it gains little, and a socket that has to wait for a retry would be found after the destination had restored others.

## Typed state

Release 4 carried a socket's urgent mark, pending error and four other values under reserved names among its options, and told 0.2.0's options
from later ones by their letter case. Release 5 has fields, and `releases/v1/checkpoint.py` converts them. I assumed that msgspec omits trailing defaults
of an array, which would have kept the rebuild log readable for 0.2.1. It does not, as a test showed, so that log writes the old fields explicitly.

A volume's identity is still encoded in its export's size. nbdkit's `ondemand` plugin has no other field for it, and a hypervisor of 0.2.1 reads only that.
A UUID in the export's last block could replace it, once the storage nodes write one and no such hypervisor remains.
