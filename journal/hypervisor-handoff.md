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
`hold` and `divert` would need locks. [A later entry](data-path-cost.md) found the real cause.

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
