# Where the time goes at Morrow's size, before the redesigns

## The question

On separate machines, with probes that no longer overload one link: how far are the handoff and the drain of 400
hosts from their limits, where do the machines and the maintenance slots spend their time, and which timing findings
remain that the control probe does not share? One machine cannot answer it. The drain's guests need 150 GiB, and 400
hosts on 32 cores wait for each other's CPUs.

## What ran

The product is `3ee1661f`: 0.2.1's code, with the time report, and none of the redesigns. On top are the lab's commits `003aa1ad`, and in
run 4 `bc6b34d3`. Each run upgrades release 1 to 2 with 400 hosts, 9,000 guests and 500 requests/s, without soaks.

All four used the same 39 virtual machines (AMD EPYC, 256 cores): a client, three control nodes, storage and 20 racks with 8 cores each, and
eight probe machines and six network nodes with 4. User-space tunnels joined them, with round trips of 2 ms or more. Single machines lost up to 37% of
their CPU time to other tenants. None was replaced. `hitless lab time-table` gave the figures. The findings of runs 1, 2 and 4 are from today's checker on their saved histories.

| Run | Scenario | Result | What happened | Timing findings: shared, unshared |
|---|---|---|---|---|
| 0 | `drain.toml` on 8 machines, a rehearsal | fail | The probes filled the link of a network node that shared a machine with hosts; paused after 15 s | 451, 0 |
| 1 | `morrow.toml`, full probe rates | invalid | Pings were lost before the upgrade. Paused after 45 s at 253 hosts: one handoff timed out after 99 ms on a machine with 20% stolen | 1,475, 0 |
| 2 | `morrow-handoff.toml` | fail | **Finalized in 49.0 s** | 298, 0 |
| 3 | `morrow-drain-scaled.toml`, guests' pings every 10 ms | fail | The probes filled one rack's link; paused after 252 s at 131 hosts | 24,274, 44 |
| 4 | `morrow-drain-scaled.toml`, those pings every 35 ms | fail | **391 hosts in 586 s.** The last nine filled that link again; paused after 748 s | 23,101, 260 |

No guest restarted, and no wrong page, block or record was read. But up to 1,400 guests in run 3, and 924 in run 4, lack a final check.
Run 3's report also had 162 findings about data, of the three kinds that were [the checker's own errors](../design/control-probe.md#what-the-first-runs-found-in-the-checker).
Its history was not kept, so they were not checked again.

## The table

| | Handoff (run 2) | Drain (run 4) |
|---|---|---|
| Duration | 49.0 s | Unfinished after 748 s; 391 of 400 hosts in 586 s |
| Limit | About 6 s: 400 handoffs of 11 ms, one at a time, and the control nodes | 377 s: each host's memory at its link's rate, plus its reboot, over 40 slots |
| Ratio | 8 | Over 2; 1.55 up to host 391 |
| Preflight and staging done | 3.8 s | 4.1 s |
| Control nodes; network nodes; backfill done | 5.3; 6.3; 11.8 s | 5.4; 6.4; 11.2 s |
| Hosts' switch, or migrations, done: half, 90%, last | 31.3, 44.6, 47.4 s | 307, 526, 566 s, of the 391 |
| Hosts' gate, after the reboot if any: half, 90%, last | 31.3, 44.6, 47.4 s | 327, 546, 586 s, of the 391 |
| Long tail | 2.8 s | Over 200 s |
| One host: p50, p99, maximum | 78, 435, 1,926 ms | 48, 107, 124 s, of the 391 |
| Of that: p50, p99 | Switch 46, 182 ms; gate 29, 372 ms | Migrations 26, 86 s; reboot 20, 20 s; waiting 0.1, 36 s; gate 0.3, 1.2 s |
| One guest's pause: p50, p99 | 7.6, 229 ms | 41, 2,398 ms |
| API: p50, p99; p99 before | 13, 47; 31 ms | 14, 65; 32 ms |
| The slots' time | Switch and gate 98%, empty 2% | Copying at the link's rate 27%, further time with a migration open 15%, rebooting 26%, waiting 7%, empty 25% |

The machines up to the 90%, as shares of their CPUs' time. Each is the mean of a role, with its largest value in brackets.

| Handoff | Computing | Sending | Disk | Idle | Stolen | Packets/s | Mbit/s |
|---|---|---|---|---|---|---|---|
| Hosts | 11% (16) | 3% | 0% | 80% | 5% (28) | 2,309 (2,721) | 6 |
| Control | 22% (33) | 5% | 1% | 64% | 8% (12) | 6,315 (8,035) | 83 (222) |
| Network | 21% (24) | 10% | 0% | 58% | 11% (37) | 11,684 | 16 |
| Storage | 14% | 6% | 3% | 60% | 17% | 3,756 | 38 |
| Probes | 12% (16) | 4% | 0% | 75% | 8% (21) | 3,320 | 2 |

| Drain | Computing | Sending | Disk | Idle | Stolen | Packets/s | Mbit/s |
|---|---|---|---|---|---|---|---|
| Hosts | 19% (32) | 6% | 0% | 66% | 9% (24) | 4,594 (12,142) | 104 (169) |
| Control | 26% (47) | 5% | 1% | 59% | 8% (13) | 6,567 (8,064) | 43 (80) |
| Network | 22% (25) | 12% | 0% | 58% | 8% (11) | 15,252 | 20 |
| Storage | 12% | 5% | 2% | 62% | 19% | 4,743 | 48 |
| Probes | 17% (19) | 5% | 0% | 66% | 12% (17) | 3,686 | 2 |

"Sending" is the kernel's time in interrupts. The tunnel is a process and counts as computing: 0.2 to 0.4 of a CPU on a rack's machine, and 0.5 to 0.6 on a network node's.

## What they waited for, and why the last were last

**The handoff waits for itself.** The machines are mostly idle, and 399 hosts wait for the one in maintenance. The fastest host took 44 ms and
the median 78 ms, against a limit of 11, so even 400 median hosts need 31 s. The slowest tenth add 12.5 s in place of 3. The last hosts were last only by their
turn. The slowest, host-126, was on the machine with 28% stolen. The next four lost 0.3 to 0.8 s each in the gate, between 21 and 25 s, on healthy machines. The likely
cause is a network node's machine with 37% stolen, which their checks pass; that was not traced.

**The drain's slots were full from 50 to 550 s, and mostly not copying.**

1. The canary ran alone until 38 s.
2. A small migration has a fixed cost of over a second. The medians were 1.4 s for 2 MiB, 1.7 s for 4, 2.5 s for 8 and 4.3 s for 16, whose copies need
   0.1 to 0.9 s of the link, which several share. The best 15 s had 30 migrations a second. 9,433 completed and 70 aborted; 1.12 times the drained memory moved.
3. **The last nine had more work, and one slow link.** They are all of rack 18, whose hosts are the largest and have the most guests. They started after 480 s, so
   the rack had nine in maintenance at once while 31 slots were empty. Every guest of a host in maintenance gets fast probes, and those filled the rack's tunnel: the
   control stalled for 325 s there. So the length of this tail is at least partly the lab's doing ([the second table](time-table-2.md) had fewer probes, and that link stalled again), and its place at the end is the plan's.
4. One guest's third failed migration paused the operation until a `resume`.

## What to do about it

| Finding | Remedy |
|---|---|
| Hosts mostly wait, and a host's switch and gate take 78 ms | Fewer round trips for each host, or the gate beside the next host's switch |
| One late handoff, or one guest's three aborts, needs an operator | Retry, and defer within a budget |
| A migration's fixed cost, and slots that reboot with an idle link | Fewer transactions for each migration; copy ahead |
| The largest hosts come last, in one rack | Start the longest drains first, spread over the racks |

## What the table cannot say

Run 4's 260 unshared findings were not traced: 148 of G5, most on guests of rack 18; 107 migration pauses; 2 of G4; and 3 guests that did under 30% of
their work for 5 s of a migration. One rack's samples end at 160 s, for a bug of the sampler that is fixed.

Each figure is from one run. The control would have shared 13% of random pauses of 250 ms in run 2, 25% in run 1 and 16% in run 4, so a
rare pause of the cloud can hide among the shared findings. The limit of the handoff is an earlier estimate, and has no network round trips.
