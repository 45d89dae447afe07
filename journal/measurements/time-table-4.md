# Where the time goes in a region of real processes

## The questions

The region has only been simulated, or run with hollow hosts that cannot reboot or migrate. Its 2,000 hosts and 60,000 guests need about 600 GiB, which one machine lacks.

1. Does a drain of all 2,000 hosts end with no operator, under 2,000 requests/s and the faults of `region-drain.toml`, and how far from its bound?
2. What limits it: the leader, the ledger's database, the network nodes or the hosts?
3. The same for its handoff.

A rehearsal with 9% of the hosts comes first, to find how many fit one machine.

## What ran

**No run of the whole region has a verdict.** One was disturbed and stopped, and the other lost its load and probes. The third question was not reached.

All ran `region-drain-scaled.toml`: release 5 to a patch, with every host rebooted, 100 at a time. Virtual machines (AMD EPYC) were joined by user-space tunnels with round trips of 2 ms or more. None was replaced.

| Run | Commit | Size | Machines | What happened |
|---|---|---|---|---|
| 15 | `c26101e4` | 180 hosts, 5,400 guests, 9 at a time, the whole API load | 13, with 86 cores | **All 178 eligible hosts in 679 s, with no operator.** It failed on timing: 3,468 findings shared with the control and 92 not, and none about data. A few probes were missing. |
| 16 | `c6b5f86b` | The region | 74, with 450 cores; 60 hosts on each | An index was added by hand during the creates. The upgrade paused at its first control node, for lack of database connections, and went on after idle ones were killed by hand. Stopped at 45 hosts, with 27 of 100 slots in use. |
| 17 | `ee84d523`, with [those fixes](../design/region-limits.md) | The region | 90, with 466 cores; 40 hosts on each | The lab did not start: 110 guests did not answer their probes within 60 s, while 16 machines lost 37 to 68% of their CPU time. |
| 18 | The same cloud | The region, **without load, probes or injected faults** | 78 of those | `apply` by hand, with a budget of 5%. **426 hosts and 14,691 migrations in 6 minutes, with no pause and no deferral.** Stopped there, since its rate was steady. |

## The table

| | Run 15 | Run 18, until it was stopped |
|---|---|---|
| Duration | 679 s | 1.55 hosts and 51 migrations a second, so about 1,350 s for all |
| Limit | 441 s: each host's memory at its link's rate, plus its reboot, over the slots | 441 s, likewise |
| Ratio | 1.54 | About 3, extrapolated |
| Staging; control nodes; network nodes done | 4.1; 5.7; 6.1 s | 40; 45; 56 s |
| Migrations done: half, 90%, last | 308, 617, 667 s | |
| Hosts done: half, 90%, last | 320, 628, 679 s | |
| One host: p50, p99 | 29, 99 s | 37, 53 s |
| Of that, p50 | Migrations 17 s, reboot 11, gate 0.2 | Preparation 0.6 s, migrations 20, waiting 1.1, reboot 12, gate 1.9 |
| One guest's pause: p50, p99 | 70, 1,202 ms, by its probes | 60, 308 ms, as the hypervisors report it |
| API: p50, p99; p99 before | 14, 82; 114 ms | No load |
| Slots: migration open, rebooting, switching, waiting, empty | 56, 38, 1, 1, 4% | 32, 17, 3, 3, 45% |
| Hosts' machines: computing, sending, disk, idle, stolen | 40, 6, 0, 48, 5% | Not recorded |
| The primary's machine | 47% computing | 8 and 11% idle in two samples; PostgreSQL used 4.1 to 4.6 of 8 CPUs |
| The leader | 0.14 CPUs in one sample | 0.4 CPUs in two samples |

## What they waited for, and why the last were last

**Run 15** lost 5 s on each host's copies, where the link needs 12. About half of that is an estimate for the host's 33 pauses of 72 ms, in which its other copies stop on purpose. That is a cost for each guest, and 0.5% for one of 16 GiB.
Four hosts held their slots for the reboot's timeout of 80 s. The last hosts were ordinary ones that started last.

**Run 18 is limited by the database's primary.** Slots were empty because admission is serial, and took 0.6 s at the median while every statement waited for a CPU. Half of the primary's running statements loaded an agent's desired state:
each phase of a migration makes four agents reload all of their host's guests or ports. The primary committed 3,000 transactions a second, or 60 for each migration. The leader and its forecast shared that machine.

This scenario asks for 150 migrations a second, because its guests are 4,000 times smaller than real ones and its links only 300 times slower. **The real-sized region needs about five a second,** a tenth of what run 18 sustained.
So the scaled drain cannot show the real one's ratio. It needs a slower schedule, which takes over 20 minutes, or a primary with more than eight CPUs. Sending agents only the guests that changed is the next gain, and was not tried.

**Run 16** found [the costs](../design/region-limits.md) that hollow hosts had hidden. One machine of 60 hosts lost half of its CPU time and then most of its packets. Its hosts were deferred and readmitted in turn, up to 50 at once, and the operation did not pause for them.

## Morrow again

Two questions of [the third table](time-table-3.md) remain, and both need separate machines. Does the drain with faults now get past a rack whose link is slower than declared? And is a handoff valid
once remote probes begin 250 ms ahead of a host's turn, in place of 100?

Both ran `10b75c80`, from release 5 to a patch, on one set of the third table's 39 machines. It was a noisy set: the storage machine lost 61% of its CPU time, and the racks' 12 to 14% on average. **The checker passed neither,** and found nothing about data.

| | Run 19: `morrow-handoff` | Run 20: `morrow-drain-scaled-faults` |
|---|---|---|
| Duration | Finalized in 71 s | **All 396 eligible hosts in 728 s, with no operator** |
| Limit; ratio | About 6 s; 12 | 377 s, which ignores the faults; 1.93 |
| Timing findings: shared with the control, unshared | 714, 0 | 3,824, 14 |
| Hosts done: half, 90%, last | 41, 62, 70 s | 361, 663, 728 s |
| One host: p50, p99 | 107, 808 ms | 54, 197 s |
| Of that, p50 | Preparation 13, switch 56, gate 35 ms | Migrations 30 s, reboot 20 s |
| One guest's pause: p50, p99 | 17, 413 ms | 50, 527 ms |
| API: p50, p99; p99 before | 19, 96; 57 ms | 47, 682; 38 ms |
| Slots: migration open, rebooting, switching, waiting, empty | 0, 0, 88, 11, 1% | 52, 29, 2, 5, 12% |
| Racks' machines: computing, sending, disk, idle, stolen | 12, 4, 0, 70, 14% | 18, 4, 0, 66, 12% |
| Control nodes' machines | 19, 5, 1, 62, 13% | 23, 4, 1, 55, 17% |
| Memory moved, to that drained | | 1.13 |

**The drain did not pause for a rack,** and its machines dropped 301 packets, against 38,000 on one in run 13. That is one run, and the earlier code also got through one of two. It was 95 s slower than run 10, and noise and
[admission at the measured rate](../design/overloaded-racks.md) cannot be told apart as causes. The slowest hosts were in the slow rack: two were admitted as it slowed, and migrated for 245 s. The last were those of rack 8, whose switchovers timed out,
and one with a guest of 384 MiB. Of the 14 unshared findings, at least 10 are on guests of rack 18, as in every earlier drain.

**The handoff's probes began in time.** Guests without a peer's pings or clock samples fell from 1 to 2% to 0.13%, within the limit. The report still has 43 single gaps that could hide a pause of over 200 ms, so even without its findings it would not be valid.
Its slowest hosts were on machines with 15 to 39% stolen, but for one.
