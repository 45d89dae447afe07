# The hypervisor's handoff

All figures are from `benchmarks/handoff_pause.py` on a shared 32-core virtual machine, and are single
runs unless they say otherwise.

## Keeping the pause short

A guest has seven descriptors and an NBD socket. The prototype sent them all inside the pause, and then
built the successor's objects: 1.1 ms for 25 guests, 4.5 ms for 200. A successor that hung also cost every
guest the whole timeout.

Only the NBD state changes while guests run. So the inventory goes first, the successor builds its objects
and an epoll set that nobody polls yet, and the pause holds one message. With 25 guests the longest probe
of a switch was 2.3 ms at the median, against 2.1 ms for the same interval without one. The one-phase
design was not built here, so its share of that is not measured.

The epoll set is nested in the event loop, so that stopping all I/O is one call. Its first version handled
up to 1,024 events in a turn. With 200 guests and a saturated relay, each step of the handoff then waited
for a turn, and three of five handoffs missed their deadline and fell back to recovery. It now handles 64, and
none of fifteen did, with a tenth of the earlier disk writes.

## Priority

Wrong guess: a nice value of -15 protects the relay. Each service has its own session, and with autogroups
the scheduler divides time among sessions first. With two busy loops for each core:

| Setting | Pause, median | Pause, maximum |
|---|---|---|
| nice -15 | 438 ms, and two fallbacks | 620 ms |
| autogroup nice -20 | 14 ms | 56 ms |
| `SCHED_RR` | 10 ms | 19 ms |

`SCHED_RR` also works under control groups, where autogroups do not apply. With `SCHED_RESET_ON_FORK` the
migration threads and the guests keep the normal policy.

## The relay's limit

At 16,000 pings a second over 200 idle guests, the relay used 95% of a core: 30 µs a packet, 87% of it in
the kernel. The largest item, 38%, is the unlock after a wake-up, which is where this virtual machine pays
for an inter-processor interrupt. The interpreter accounts for 13%, so neither batching with io_uring nor
native code could gain more than about 1.2 times. More relay threads could. They were not tried, because
`hold` and `divert` would need locks. [A later entry](../measurements/data-path-cost.md) found the real cause.

## Launching

Options considered, without measurements:

- In a thread of the hypervisor. That thread would open the volume that its own process serves, and if
  the process were killed then, it could never exit. It would also hold a guest's user ID for a moment.
- One interpreter for each guest, which costs an interpreter's start 9,000 times.
- One launcher process that forks, and exits when idle. Chosen: 200 guests start on one host in 0.9 s.

## Volumes

Every write has FUA. Otherwise a server could lose power, return, and confirm a flush of writes that it no
longer has; keeping them here for a replay would not survive a hypervisor crash. A silent connection has no
timeout, because a new connection could overtake a write that the old one still holds.

Found by a test: `FUSE_NOTIFY_RESEND` fails with EINVAL on a mount that is gone or not yet initialized.
One exited guest made every recovery on its host fail.

## Formats

The handoff state changes with each release. The descriptor store's record does not: after a failed
switch either release may have to recover, from entries that either of them wrote.

## The packet in a killed hypervisor

A process that died between a packet's read and its write lost it. For a handoff's successor that breaks G5. Keeping the
packet in shared memory is easy. The difficulty is the duplicate: SIGKILL takes effect when a system call returns, and the
forwarder spends most of its time in the write, so most kills leave a packet that was delivered and is not marked as such.

| Option | Outcome |
|---|---|
| The successor forwards only after its reply to the node agent | Not built. It renames the fault, lengthens the pause, and a kill a moment later still loses the packet |
| Always write the packet again | A duplicate for each kill in the write; the new test shows it |
| A write that marks user memory: `io_submit`, io_uring | Not built. A `ctypes` call for each packet, and io_uring is often disabled |
| **Compare a count of writes with the TUN's `rx_packets`** | Kept. The kernel counts within the write, and only a recovery reads its count |
| **`sendmmsg` with its `msg_len` in the shared memory** | Kept for QEMU's socket, which has no such count |

The count and the packet's first four bytes are one word, so one store after the write increments the first and clears
the second. Two stores would leave a state in between that a recovery misreads. A count that differs for any other reason
means "delivered", so an error cannot duplicate a packet; each recovery copies the kernel's counts. One memfd serves the
host, because one for each guest would add a descriptor and a mapping for each to the handoff.

On 8 cores, with the original tests of `test_handoff.py`, which allow no loss and no duplicate:

| Test | Before | After |
|---|---|---|
| The successor is killed in `dispatch_events`, with pings every 1 ms | 5 of 120 failed | 0 of 120 |
| The same at the test's 10 ms, with SIGKILL and with SIGSTOP | | 0 of 240 |
| `test_killed_hypervisor_recovers_from_the_store` | | 0 of 120 |

New tests kill the hypervisor after each of an echo's four system calls. With a recovery that never writes again, the two
kills after a read lose the echo; with one that always does, the two after a write duplicate it.

`handoff_pause`, alternated; the new source also has the migration's and QEMU's new priorities. No ping was lost.

| Guests | Source | Pause: median, ms | Maximum, ms | Switch: median, ms |
|---|---|---|---|---|
| 25 | Old | 1.7, 1.7, 1.3 | 5.4, 6.7, 5.0 | 9.3, 10.5, 9.3 |
| | New | 1.2, 1.8, 1.5 | 5.0, 5.3, 6.0 | 7.8, 10.4, 9.1 |
| 200 | Old | 9.8, 21.4, 18.1 | 16, 38, 30 | 13.2, 19.6, 18.1 |
| | New | 12.0, 24.9, 10.6 | 24, 30, 21 | 19.1, 20.8, 14.7 |

**It is not free.** Whole runs could not resolve the cost (10.5, 13.6 and 12.8 µs of the hypervisor's CPU for a packet before; 14.3,
14.4 and 12.6 after). So one host with 25 guests was handed off between the old loop and the new one, 30 times each way.
The old loop took 7.4 to 7.7 µs, with pings every 1 ms. The figures above are from the first row's source.

| New loop | More for each packet, µs, with the standard error |
|---|---|
| Slots of 2,048 bytes; the store masks the 64-bit word | 0.35 ± 0.07 and 0.43 ± 0.09 |
| Slots of 1,600 bytes, which presumably spread over the cache's sets | 0.30 ± 0.05 |
| **That, and the store adds 1 to a 32-bit view of the count**, with no long integer | 0.14 ± 0.07 |

With that source, and the machine quieter, three more alternated pairs of 20 handoffs with 25 guests had median pauses of 0.50, 0.58 and 0.57 ms
before, and 0.59, 0.52 and 0.66 after. The maxima were 1.2, 0.9 and 1.2 ms against 2.4, 1.0 and 2.9. The switch took 0.2 to 0.3 ms longer in each pair,
of 3.3, presumably to map the memory and create the slots before the pause. The tests at 10 ms passed again, 360 of 360.

A recovery reads each guest's count. `handoff_pause --crash`, one run of four kills each, had a median of 67 ms before and 71 ms after.

Still lost with a process: the packets that it holds for a migration's switchover, has yet to forward after it, or
repeats for a new QEMU process. A successor takes over the forwarding, so its death can cost a guest that has just left
the host some packets.
