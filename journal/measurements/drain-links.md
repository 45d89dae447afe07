# Where a real drain's time goes

**Questions.** `drain-real-sizes.toml` took 2.4 times its bound, `drain-25gbe.toml` used 61% of its link, and at full size a migration of 2 MiB took 0.8 s. Which of these is the engine's?

`benchmarks.drain_links` splits a slot's time by the journal, for real and simulated runs alike. Unless noted, the machine had 32 CPUs, ran nothing else, and had used 112 GiB once before.

## Sixteen hosts on 10 GbE

Seconds of one slot, at `9679a8a6`. The bound is 31.8 s: 13.3 of sending and 18.5 of reboots.

| | Simulated | Real | Real, with 1.5 CPUs stolen |
|---|---|---|---|
| Sending at the link's rate | 16.4 | 16.4 | 16.5 |
| A migration is open, and the link is idle | 2.4 | 5.4 | 10.6 |
| Draining, with no migration open | 0.3 | 0.5 | 0.9 |
| Rebooting, starting the services and the gate | 23.7 | 23.7 | 24.3 |
| Empty | 8.6 | 9.6 | 9.4 |
| The whole upgrade | 53.3 | 57.8 | 64.6 |
| Over the bound | 1.68 | **1.82** | **2.03** |

**The target of 1.5 is missed, and no engine reaches it.** With no idle link at all, the second column would be 1.65. The canary is alone for 9 s, the services start in 1.3 s after a reboot of 4 s,
and second moves and resent pages add 23% to the bytes. The first two are constants that a real reboot of minutes hides.

Most of the gain from 2.4 is probably not the code's. That run lost 2.3 CPUs, and used memory that the virtual machine had never touched. In a profile on a shared machine, the first write to new huge pages was 52% of the destination's
CPU time. This scenario was not run with the earlier code on touched memory.

## Five hosts on 25 GbE, and one large guest

Alternated three times, from `ee84d523` to `9679a8a6`. The first run of the new code is the one with 1.5 CPUs stolen.

| | Before | After |
|---|---|---|
| The link's use | 57, 57, 61% | 58, 66, 63% |
| A migration of 2 GiB, median | 3.14, 3.00, 2.98 s | 2.81, 2.51, 2.49 s |
| 8 GiB out of huge pages, on 10 CPUs, MiB/s | 3,612, 3,689, 4,218, 4,454, 4,228, 4,287 | 4,609, 3,232, 4,392, 4,651, 4,449, 4,664 |
| Its CPU-seconds a GiB | 2.29, 2.16, 1.92, 1.84, 1.96, 1.95 | 1.80, 2.51, 1.90, 1.77, 1.84, 1.77 |
| The same out of small pages, which the source has to free | 2.35, 2.58, 2.24 | 3.10, 2.38, 2.58 |

Two changes differ. Only the second affects the rows of 8 GiB, and they were not timed apart in the drain.

- **A small guest gets only the processes that its share needs.** Each had five streams, so all had equal bandwidth, and the largest ended alone and was then freed with the link idle.
- **A huge page's first page is allocated with `fallocate`.** Mapping it made the collapse flush the TLBs of all the process's CPUs. Alone, 1 GiB then caused 1,400 to 1,700 inter-processor interrupts instead of 6,100 to 7,300, measured with `pwrite`, which was dropped because it can extend the file.

The simulator, which has an overhead of 0.42 s and no CPU limit, gives 78%: a host's drain sends for only 1.8 s. **85% is missed.** Of the source's 0.9 CPU-seconds a GiB, about 0.4 are the network stack. Decrypting into the RAM would save the destination 0.09, and was not built.

## Small guests on slow links

**Wrong guess: that 0.8 s for 2 MiB, and two or three open shares, mean an idle link.** At a quarter of 18.6 MiB/s the copy alone takes 0.43 s, and a host's last guests divide the whole link among fewer copies.

| Run | Migrations open | The link's use | 2 MiB, median |
|---|---|---|---|
| `morrow-drain-scaled.toml`, simulated | 3.4 | 94% | 0.66 s |
| Three such hosts with real processes, on 8 shared CPUs | 3.5 | 94% | 0.58 s |
| The same, simulated | 3.4 | 95% | 0.57 s |
| 180 hosts on separate machines, with 33 guests of 2 to 32 MiB each on 10 MiB/s | 3.9 | 76% | 1.15 s |

In the last row a host's link was idle for 4 s. Its pauses took 33 × 72 ms, in which the other copies stop, and some paths were slow. That division is an estimate. Pacing the other copies instead of stopping them was not built:
it gains nothing at real sizes, and a full queue drops a paused guest's packets.

## The prediction

`random-10gbe`: 4 GiB with random writes to 3 GiB, on a link of 1,192 MiB/s.

| Written, MiB/s | Reported | Predicted MiB | Copied | Outcome |
|---|---|---|---|---|
| 591 | 575 | 8,707 | 7,576 | A pause of 97 ms |
| 938 | 889 | 22,626 | 13,178 | 178 ms |
| 936 | 923 | 23,345 | 14,486 | 174 ms |
| 1,033 | 960 | 34,856 | 17,746 | **Admitted, and aborted** with 181 MiB left |

The rate now allows for rewritten pages, and reads 1 to 7% low where it read 6 to 9%. The planner admits up to 976 MiB/s, so a random writer between about 80 and 88% of its link can still start and abort.
A lower limit would refuse guests that converge, which pauses an upgrade, where a failed copy only costs bandwidth.

**The bytes miss 20%** near that limit, because the planner assumes a cyclic writer. A model of random writes, given the true rate and working set, computes 7,251, 12,642 and 12,580 MiB for the first three rows, 4 to 13% under the copies. The planner needs the write pattern as a field for that, and a sampler that recognizes it when a sample covers a small part of the working set.
The planner predicts only the last round, and not the whole pause.
