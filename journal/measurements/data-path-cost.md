# The CPU cost of the guests' data path

## Problem

At Morrow's size on one 32-core machine, the hypervisors and guests saturated the machine, and the upgrade
starved. One whole-machine profile of a saturated run gave the hypervisors 45% and the guests 16%:

| Share of the machine | Where |
|---|---|
| 15% | The kernel's network stack, inside the hypervisors' `write` to a TUN |
| 13% | The hypervisors' user code: interpreter 7.4, libc 2.9, libuv 2.2 |
| 11% | Context switches |
| 6% | Wake-ups, mostly inter-processor interrupts |
| 1.5% | Timers for `epoll` timeouts |
| 2.3% | The dirty-rate monitor's thread (overlaps the other rows) |

A packet costs 15 µs on a saturated host without the overlay, where caches are warm. Here a hypervisor's
wake-up cost about 180 µs, by an estimate of their number. So the goal was fewer wake-ups, and less
memory touched in each. The floor is the first row plus one wake-up of each process for each burst, since
the packets must pass the rules, the overlay and a network node.

## Method

On an 8-core virtual machine: CPU clocks of the processes over 5 or 10 s, in cores, without an upgrade.
"Steady" is a quarter of `morrow.toml` (100 hosts, 2,250 guests) with little API load. "Fast" is 40 hosts, two
of them under the fast probes of a maintenance. Versions ran in turn, three times each. The machine's
speed drifts by 10 to 15%, so smaller differences are not resolved.

## What each change gained

| Change | Load | Process | Before | After |
|---|---|---|---|---|
| Fewer wake-ups in the guest (`4b0d080`) | Steady | Guests | 0.38, 0.39, 0.40 | 0.27, 0.27, 0.36 |
| `fsync` without a request (`044e1ef`) | Steady | nbdkit | 0.09, 0.09, 0.12 | 0.07, 0.07, 0.07 |
| | | Hypervisors | 0.67, 0.70, 0.89 | 0.65, 0.69, 0.71 |
| The forwarder's thread (`0ed342e`, `1d78e37`) | Steady, probes spread in time | Hypervisors | 1.55, 1.57, 1.62 | 1.33, 1.42, 1.59 |
| | Steady, a host's probes together | Hypervisors | 0.65, 0.69, 0.71 | 0.67, 0.71, 0.72 |
| A cheaper probed guest (`337aaa7`) | Fast | Guests | 0.94, 1.09, 1.13 | 0.82, 0.90, 0.92 |
| | | Hypervisors | 1.81, 2.04, 2.13 | 1.61, 1.77, 1.82 |

The run with 0.36, 0.12 and 0.89 lost half a core to the physical host, and the one with 1.59 lost 0.8.

- **The largest gain was the lab's**, which now sends a host's periodic probes together
  ([speed](speed.md)): the hypervisors went from about 1.85 to 0.73 cores. With such bursts the event
  loop's overhead is shared by 22 packets, and the thread gains nothing measurable. It stays for traffic
  that arrives packet by packet, where it gains about a tenth. The estimate from the profile, a third
  (in the message of `0ed342e`), was wrong.
- **The guest** woke once a second to dirty one page. A slow writer now does that when a request wakes it,
  with a timer of 5 s as the fallback, at the same average rate. It also made a failing read after each
  request, and glibc freed the disk thread's stack at each exit.
- **`fsync`** sent a flush after writes that all had FUA. `strace` confirmed that nbdkit syncs a FUA write.
  The hypervisor answers ENOSYS, after which the kernel completes `fsync` by itself.
- **A probed guest** takes a clock sample at every wake-up, so its pings replace the sampler's timer. The
  time between samples counts as work up to one interval, as before. Timers share a grid, which halved the
  machine's timer interrupts. Frequent disk requests reuse their thread. These three were not timed apart.
- **The monitor** samples an idle guest every 15 s (`ed783f4`): 1.9% of the machine in one 400-host
  profile, 0.7% in a later one.

In that later profile, taken during an upgrade, the hypervisors had 21% of the machine and the guests 9%.
The forwarder had 15%, of which three quarters are its `write` calls and an eighth is user code. Native code
or io_uring could therefore save only about 2% of the machine.

## 200 guests on a host

Wrong guess ([earlier entry](../design/hypervisor-handoff.md)): the relay lacked throughput, and needed threads.
The cause was fairness. Each round read one packet from each ready device. With 400 devices a round took
over a millisecond, so the queues of the guests with 1 ms probes grew without bound.

`benchmarks/handoff_pause.py --guests 200`, 23,200 pings a second. Each figure is one run of 8 or 12 handoffs.

| Forwarder | Longest pause |
|---|---|
| One thread, one packet for each device and round | 201, 1,501 ms |
| Two threads | 60 ms; 1,018 ms with busy cores |
| Four threads | 123, 7,443 ms. About 40% of their time was futex calls, for the GIL |
| One thread, bursts of up to 64 under a backlog | 40, 43 ms; 161 ms with busy cores |
| Two threads, bursts | 35, 48 ms; 118 ms with busy cores |

A burst also wakes its guest once, so capacity grows with the backlog. Without a backlog the second read
nearly always fails, so bursts start only when a poll is full. One thread was kept; `5bbeff5` has several.

The benchmark had added the time to send a round to its interval, and so offered a fifth less than it stated.

## Tried without a gain

| Attempt | Result |
|---|---|
| A 300 µs sleep after a small batch, so that replies need not wake the forwarder | Fast: 1.83 against 1.82 cores. Timer interrupts replaced the inter-processor ones |
| One phase for a host's fast pings | Within the drift |
| `ip_early_demux=0` and `accept_local=1`, which skips a route lookup | Within the drift. A first, live comparison seemed to gain 7%, but its 5 s windows aliased the 10 s cycle of the disk writes |
| `SCHED_BATCH` or `SCHED_RR` for guests | Within the drift |

Two live experiments did gain, and are not in the hypervisor. Pinning a host's hypervisor and guests to one
CPU saved 7 to 17%; a real host has its CPUs to itself. A normal scheduling policy saved about 15% of the
hypervisors' time, but [the pause needs `SCHED_RR`](../design/hypervisor-handoff.md#priority).

Not tried: one session for all guests instead of an autogroup each. Load tracking for the groups is about
1% of the machine, and they keep one guest's threads from crowding out another guest.

## Start and exit

A successor took 110 to 190 ms of CPU to start. About three quarters of its imports are the standard
library, msgspec and uvloop, and 5% are migration code, so importing that lazily was not worth a stall of
the event loop. QEMU code was already imported on demand. A killed predecessor with 22 guests exits in 4 to
6 ms.

## Found on the way

- With a thread, packets could pass before `resume` had taken a recovered guest's sockets out of repair
  mode. The forwarder now starts last.
- A failed forwarder would have left a process that answers the watchdog and drops every packet. It exits.
- A test stopped nbdkit with SIGSTOP and wrote at once, but a group stop is asynchronous. Once a synced write
  took one round trip instead of two, the test failed. It now waits for the stop.
