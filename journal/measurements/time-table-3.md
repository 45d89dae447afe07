# Where the time goes at Morrow's size, with the failure budget and the ramp

## The questions

Five of the six earlier runs on separate machines ([first](time-table-1.md) and [second](time-table-2.md) table) stopped for one host
or guest, always through a noisy machine or a full link. One machine shows neither, and cannot hold the drain's 150 GiB of guests.

1. Do the handoff and the drain of 400 hosts now end with no operator, and how far from their limits?
2. Does the drain also end with a slow rack, dead hosts and a lost database primary?
3. How long does Morrow's handoff take with the default soaks, which has only been computed so far?

## What ran

The layout is that of the first table: 39 virtual machines with 256 cores, joined by user-space tunnels with round trips of 2 ms or more. There were five such sets, and no machine was replaced.
The drains upgrade release 5 to a patch, so the cloud is at cap 5; the handoffs upgrade release 1 to 2. **The checker passed no run:** each has timing findings. None has a finding about data,
but some guests of runs 8, 12 and 13 lack a final check.

| Run | Commit | Scenario | What happened | Timing findings: shared with the control, unshared |
|---|---|---|---|---|
| 7 | `249d7711` | `morrow-handoff` | Paused at 324 hosts: one host failed its gate twice on a lossy machine | 808, 0 |
| 8 | `249d7711` | `morrow-drain-scaled-faults` | Paused at 218: the database client raised `AttributeError` when the primary was lost | 4,591, 42 |
| 9 | `198e4add` | `morrow-handoff` | **Finalized in 39.2 s** | 22, 0 |
| 10 | `198e4add` | `morrow-drain-scaled-faults` | **All 396 eligible hosts in 633 s, with no operator** | 2,358, 19 |
| 11 | `198e4add` | `morrow-handoff`, default soaks | Paused at 121 hosts after 764 s: a false alarm of latency, on a machine with 41% stolen | 1,116, 0 |
| 12 | `198e4add` | `morrow-drain-scaled` | **Finalized in 543 s, with no operator** | 2,204, 318 |
| 12a | `011ca2bb` | `morrow-handoff` | Finalized in 53.5 s, with 41% stolen from one rack | 589, 0 |
| 13 | `f5110391` | `morrow-drain-scaled-faults` | Paused at 386 after 759 s: [one rack's link collapsed](../design/overloaded-racks.md) | 23,918, 184 |
| 14 | `f5110391` | `morrow-handoff`, default soaks | **Finalized in 19.0 minutes,** with 15% stolen from the racks; three writes were refused once | 7,992, 14 |

The stops of runs 7, 8 and 11 were fixed before the next run of their scenario. That of run 13 is open.

## The table

| | Handoff (run 9) | With default soaks (run 14) | Drain (run 12) | With faults (run 10) |
|---|---|---|---|---|
| Duration | 39.2 s | 1,142 s | 543 s | 633 s |
| Limit | About 6 s | 930 s of soaks, plus that | 377 s | 377 s, which ignores the faults |
| Ratio | 6.5 | 1.22 | 1.44 | 1.68 |
| Staging; control nodes; network nodes done | 4.8; 6.7; 9.6 s | 6; 346; 666 s | 5.4; 6.3; 7.9 s | 4.8; 5.8; 7.7 s |
| Migrations done: half, 90%, last | | | 289, 475, 521 s | 279, 544, 613 s |
| Hosts done: half, 90%, last | 24, 35, 37 s | 764, 817, 828 s | 309, 496, 541 s | 299, 565, 633 s |
| One host: p50, p99 | 66, 148 ms | 290, 851 ms | 45, 86 s | 45, 209 s |
| Of that, p50 | Preparation 13, switch 31, gate 21 ms | 48, 49, 169 ms | Migrations 24 s, reboot 20 s | The same |
| One guest's pause: p50, p99 | 7.3, 70 ms | 84, 573 ms | 56, 286 ms | 57, 545 ms |
| API: p50, p99; p99 before | 13, 59; 36 ms | 21, 141; 100 ms | 15, 49; 44 ms | 14, 75; 27 ms |
| Slots: migration open, rebooting, switching, waiting, empty | 0, 0, 80, 19, 2% | 0, 0, 24, 5, 71% | 48, 37, 0, 2, 12% | 47, 33, 0, 8, 11% |
| Racks' machines: computing, sending, disk, idle, stolen | 14, 3, 0, 79, 4% | 11, 4, 0, 71, 15% | 18, 5, 0, 70, 7% | 18, 4, 0, 70, 8% |
| Control nodes' machines | 27, 6, 1, 60, 7% | 29, 6, 1, 53, 10% | 28, 5, 1, 64, 2% | 27, 5, 1, 62, 5% |
| Network nodes' machines | 23, 11, 0, 58, 8% | 21, 10, 0, 41, 28% | 22, 9, 0, 46, 23% | 21, 9, 0, 51, 19% |
| Memory moved, to that drained | | | 1.10 | 1.11 |
| Random pauses that the control would share | 2.5% | 61% | 13% | 17% |

The limits are counted as in the first table.

## What they waited for, and why the last were last

**The drain** spends its 166 s above the bound on three things. Empty slots cost about 65 s: the canary is alone until 38 s, and the last hosts end over 45 s. Second moves add a tenth to the copies.
And a migration still takes 0.8 s for 2 MiB and 2.1 s for 8, while only two or three of a link's four shares are open. The last hosts are now small ones that started last, and one with a guest of 384 MiB.

**With faults,** hosts of the slow rack were admitted up to five times each while it was slow: 27 maintenances were abandoned, and one held its slot for 83 s with no migration.
That changed afterwards, but run 13 is too disturbed to confirm it. Each dead host held its slot for the reboot's timeout of 98 s. The lost primary cost 10 s.

**The handoff** is 400 maintenances in a row, on idle machines. Each has a few round trips of 2 to 3 ms, and a noisy machine multiplies its gate.
With default soaks, the ramp took 181 s where it allows 75, because a host took 290 ms on those machines. That is the miss of the 18 minutes.

**Unshared findings.** In run 12, the listed ones of the drain itself are all on guests of rack 18. The others are of the final check, which sent 20,000 packets/s through each
network node, and has been paced since. They were not traced one by one.

## The expected finish

| Run | When asked | Expected duration | Actual |
|---|---|---|---|
| 10 | After 75 and 383 s | 567 and 597 s | 633 s |
| 12 | After 161 s | 642 s | 543 s |
| 13 | After 106 s | 635 s | Over 759 s |
| 14 | After 139 and 782 s | 1,045 and 1,144 s | 1,142 s |

## The lab's own gaps

A process watcher stalled for 13 to 23 s in runs 8 to 10 and 12, which made them invalid. In run 9 it was the storage machine's, probably while the guests were created. It now counts delays only from the start of the load, and run 12a had none.
In each finalized handoff, 1 to 2% of the guests lacked a peer's pings or clock samples, against a limit of 1%, so no handoff is valid yet.
