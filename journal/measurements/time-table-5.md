# Where the time goes in version 0.3.0

## The questions

Each needs separate machines, since Morrow's drain and the region do not fit one.

1. Does Morrow's drain without faults still end within twice its limit? It last ran before the schedules, selectors and admission at the measured rate.
2. Do three handoffs of Morrow in a row have no finding that the control does not share?
3. Does the region's handoff finish under 2,000 requests/s, what does the checker find, and what limits it?

The answers are yes, yes and no. **The checker passed none of the five runs.**

## What ran

All ran `86da51bc`, from a wheel that was installed outside the checkout, and upgraded release 5 to a patch. The virtual machines (AMD EPYC) were joined by user-space tunnels with round trips of
2 ms or more. Their speeds vary between runs and machines, and none was replaced. Runs 21 to 24 shared one set of the [third table's](time-table-3.md) 39 machines.
[One fix](../bugs/late-packets-to-the-source.md) followed from run 24, and has not run at this size.

| | Runs 21, 22, 23: `morrow-handoff` | Run 24: `morrow-drain-scaled` | Run 25: `region-handoff` |
|---|---|---|---|
| Duration | Finalized in **39.7, 43.3, 46.0 s** | Finalized in **553 s**, with no operator | **Paused** after 83 s, at 29 of 2,000 hosts |
| Limit | About 6 s: the control nodes, and [11 ms](figures-0.1.0.md#the-floor-for-one-host) for each host | 377 s: each host's memory at its link's rate, plus its reboot, over 40 slots | About 7 s, as for Morrow, over 4 slots |
| Ratio | 6.6 to 7.7 | 1.47 | |
| Findings about data | 0 | 0 | 2, [explained below](#the-region) |
| Timing findings: shared with the control; unshared | 32, 311, 242; **0** | 1,736; 17 | 65,433; 28 |
| Staging and control nodes; network nodes done | 3.9 to 4.1 s; 4.7 to 5.4 s | 4.3 s; 5.1 s | 33 s; 4 of 16 at 42 s |
| Migrations done: half, 90%, last | | 285, 495, 531 s | |
| Hosts done: half, 90%, last | 22, 35, 39 s; 22, 39, 43 s; 26, 41, 45 s | 306, 515, 552 s | |
| One host: p50; p99 | 73 to 77 ms; 204, 465, 638 ms | 46 s; 93 s | 355 ms at p50 |
| Of that, p50 | Preparation 9 to 14, switch 40 to 43, gate 21 ms | Migrations 25 s, reboot 20 s, the rest 0.6 s | Preparation 41, switch 114, gate 174 ms |
| One guest's pause: p50; p99 | 8 to 9 ms; 64, 258, 458 ms | 38; 456 ms | 95 ms; 25 s |
| Pings lost or later than 1 s | 0, 1,327 and 571, of about a million each | 1,602 of 5.2 million | 444,000 of 4.7 million |
| API: p50; p99; p99 before | 9 to 11; 21 to 33; 21 to 32 ms | 18; 185; 21 ms | 20; 91; 46 ms, with none refused |
| Slots: migration open, rebooting, switching, waiting, empty | 0, 0, 80 to 87, 11 to 18, 1 to 3% | 51, 37, 1, 2, 9% | 0, 0, 55, 3, 42% |
| Hosts' machines: computing, sending, disk, idle, stolen | 14, 4, 0, 75 to 78, 5 to 7% | 19, 5, 0, 67, 9% | 22, 5, 0, 70, 3% |
| Control nodes' machines | 19 to 20, 5, 1, 71 to 74, 1 to 5% | 25, 5, 1, 59, 10% | 31, 7, 1, 55, 5% |
| Memory moved, to that drained | | 1.13 | |

Run 23 also had three gaps in disk reads that could hide a pause, which alone would make it invalid. The machines' shares are up to 90% of the hosts, or up to the pause.

## What they waited for, and why the last were last

**The handoff waits for one host at a time.** Its machines are three quarters idle, and a host's 75 ms are a chain of commits, round trips and the switch. There is no tail: the last tenth took a tenth of the time.
In each run, at least four of the five slowest hosts were on one machine, which lost 15, 41 and 29% of its CPU time. It was another machine each time.

**The drain's slots have a migration open for 51% of their time.** The limit needs 34% of these 553 s for the copies, and the rest is each migration's set-up, pause and repeated pages. The simulator has half and 90% of the hosts
after [295 and 485 s](../design/simulator.md#against-the-drain-at-full-size), which is 4 and 6% early. The five slowest hosts were in rack 18, whose hosts are the largest. Its machine sent 260 Mbit/s, and four of them had aborted migrations.
The last hosts were ordinary ones that started last, and took 37 s after the 90%.

**Its unshared findings were traced this time.** They had been on rack 18 in every drain. Some pings waited for up to 1.1 s on that machine's way, also outside any migration. The others were never answered, and
that was [a bug of the product](../bugs/late-packets-to-the-source.md): a migration's source stopped forwarding before its last packets had arrived. Of the 16 findings that the report lists, 11 are such losses, three have
late answers at such a migration, and two are of pings between guests, which I did not trace.

## The region

Run 25 had the 90 machines of the region's drain, with 472 cores and 40 hosts on each, where its scenario is meant for 142. It had five control nodes and 16 network nodes, as that drain has, a host limit of 4, and no failure budget.
The lab needed 308 s to start its 60,000 guests and their probes.

**Two of the 90 machines had failing links, and no other dropped over 400 packets.**

- One of the six storage machines stalled the control probe from the lab's start on, and dropped 93,000 packets. One of the six, presumably that one, lost 57% of its CPU time. That fits the 53,000 slow disk requests, all of which the control shared.
- One machine of 40 hosts began to lose packets during staging, when it sent 54 Mbit/s and its neighbour 139. Two of its hosts then entered maintenance. It went on to send 9,000 packets/s, against its neighbour's 3,900,
  and dropped 88,000. The lab's fast probes of those two hosts are the likely load. The guests of both lost over two thirds of their gate's probes, in two attempts, and **the upgrade paused, as it must** for what looks like a harmful release.

The two findings about data are creates that the checker found "starting" on one host, with their only process on another. The record was listed at 234 s, and the processes started at 279 s. A guest
[changes its host](../bugs/failed-start-stays-on-its-host.md) while its storage does not answer, so the checker compared two different times. No guest had two processes. Both creates did miss A2's 60 s.
That their volumes were on the failing machine is inferred, and the checker is unchanged.

**What stands in the way of a checked region** is the lab, and not yet the product. In three of its four attempts, at least one machine of 74 to 90 lost most of its CPU time or its packets, and the fourth had no probes.
A next run should set a failure budget, as an operator of a region would. The largest sizes that have run are 2,000 hosts and 60,000 guests for a checked run that paused, 426 of them
[drained without a checker](time-table-4.md), and Morrow's 400 hosts for a checked run that finalized.
