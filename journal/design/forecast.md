# The forecast is a dry run of the drain planner

## The problem

The forecast had a scheduler of its own, which knew each pool's spare memory but no guest, rack or uplink. It said 7.1 h for a drain of 9.3 h at 92%,
and 2.2 h for 6.2 h with a rack limit. Each improvement of the planner would have needed a second, approximate copy there.

## Options

| Option | CPU time for Morrow | Why |
|---|---|---|
| Add racks and fragmentation to that scheduler | Under 1 s | Rejected. The planner's selection was rewritten twice, and gained copy ahead, while this was built. |
| The planner's selection and placement, with each drain as one timer | About 2 s, estimated from a profile | Rejected. It misses shared links, early starts and exchanged destinations, and depends on the planner's internals. |
| The whole planner through `DrainPlanner`, with a virtual clock and a driver in memory | 5.5 to 6.7 s on a loaded machine; 92 s for the region | Chosen. |
| The simulator | 40 to 100 s | It belongs to the lab, and most of its time is the executor's, which the forecast does not need. |
| A sample of the racks | A share of the above | Not tried. A small pool of large guests decides many drains, and a sample distorts it most. |

The first version gave 6.80 h for a simulated 6.71 h, with no fitted constant. A blocked pool needs no rule of its own either: it is the planner's `BlockedError`.

## What it costs

- **A process.** In a thread, seconds of Python would delay each of the leader's system calls by the interpreter's switch interval. A dry run of up to 200 guests and nodes
  stays in a thread, since a process's imports take longer. Refreshes of the expected finish use at most a tenth of a CPU.
- **The smallest limit that fits** took a search over many schedules. It is now estimated from one dry run's slot time, and checked by further ones for 2 s. A limit above the policy's is
  always checked once, because spare memory can make it useless.
- **A deadline.** After 60 s the rest is extrapolated by the hosts' estimated work, and the plan says so. The region's profile is flat: polls 31%, placement 19%, selection 13%.

## Accuracy

Forecast divided by the **simulated** duration. Seed 111 was never used in development.

| Case | Ratio | Runs |
|---|---|---|
| Morrow, limit 12; 48; 12 with 16 ahead | 1.03; 1.00; 0.99 | Seed 111 |
| 92% full, limit 12; 48 | 1.03; **1.11** | Seed 111. The second was 1.15 on a development seed. |
| 96% full | **0.73** | One development seed. Churn moves as much memory as the drains have, and the dry run has no churn. |
| 100 hosts, one in each rack at a time: even racks; one rack of 40 | 1.01; 1.00 | One seed each |
| Morrow and the region with faults | 0.72 to 0.86; 0.78 | Development seeds. It models no fault, and the region's classes reboot in 5 to 15 minutes, where its manifest has one duration. |

Measured hosts correct it in two ways. A reboot takes the mean of the completed hosts of the same pool and size, because the longest drains go first, and their reboots are not typical.
A migration is scaled by the *median* host's measured speed: the mean would count contention twice, since the dry run adds its own.

[With real processes](../measurements/time-table-3.md#the-expected-finish), the status's expected finish was off by up to 18% in the runs that ended.

## Full fleets

On [ten fresh seeds](../measurements/drain-targets.md#the-second-table), the ratio was 1.00 to 1.27 at 92% with a limit of 48, and 0.43 to 0.85 at 96%.

The scenario plans 10 s after its churn begins, so the 1,700 GiB of short-lived guests are still to come. The guess was that a fleet in its steady state would be forecast well. With 900 s of warm-up,
four seeds gave 1.34, 1.22, 1.76 and 1.45: the dry run then keeps that moment's guests for good. At 96% the drains have about 1,200 GiB, and the guests' total moves by as much during the run. One snapshot cannot give 10% there.

## Not done

Churn, and the reboot times that an earlier upgrade has measured, which the journal already holds.
