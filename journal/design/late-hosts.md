# Hosts that return late

All figures are simulated with `benchmarks.drain_targets`, on `region-drain.toml` unless stated. Seeds 1 and 2 were used for development.
[The targets](../measurements/drain-targets.md) have the figures on fresh seeds.

## How much no planner can avoid

Twenty of the region's hosts return 10 to 120 minutes late, and nothing tells them apart before their reboot. The bound spreads those delays over 100 slots. A run ends with its last late host.

One seed says little: the same schedule gives 1.27 to 1.57 times the bound, depending on which hosts are late. So the benchmark also prints the *median ratio*, which is the run's own reboot times
under all draws of late hosts. The *floor ratio* is the same for a schedule with no soak, no second move, no dirty page, no idle link and no slot held by a late host, shortest host first.

**The floor is 1.30, and that schedule meets 1.25 on 35% of the draws.** For Morrow with faults, it meets the target on 97% of them, and the planner on 84 to 89%. The target's ratio and its bound are unchanged.

## Options

| Design | Median ratio, seeds 1 and 2 | Draws within 1.25 | Last reboot without a fault, s | Ratio of those seeds |
|---|---|---|---|---|
| Before | 1.444, 1.433 | 7, 8% | 14,990, 14,882 | 1.52, 1.31 |
| Overdue reboots free their slots, alone | 1.413, 1.399 | 10, 12% | 14,617, 14,474 | 1.46, 1.27 |
| The order by risk, alone | 1.420, 1.405 | 11, 13% | 14,905, 14,896 | 1.57, 1.42 |
| **Both** | 1.394, 1.378 | 15, 17% | 14,567, 14,519 | 1.46, 1.37 |
| The floor | 1.308, 1.295 | 33, 36% | 12,766, 12,762 | |

The last column shows why the median was needed: by those two seeds, the order is a loss.

What separates the planner from the floor is, in seconds of one slot: about 500 for lost and late hosts until they are overdue, 200 of idle links, 180 of second moves, 160 of the ramp and 90 of dirty pages.
Only [copies ahead](copy-ahead.md) can go below the floor, since they take the first copy out of the slots and so move every reboot forward.

## Overdue reboots

A lost host held its slot for the manifest's timeout, 2,760 s here, which has to cover the slowest machine on a bad day. A deferral is undone when the host returns, so it can come sooner than a pause.

| Threshold | Verdict |
|---|---|
| Twice the class's median | Rejected. One hardware class can hold several models: the region's take 300 to 900 s, and healthy hosts would be deferred. It would gain a further 170 s, by computation. |
| 1.5 times the longest reboot | Rejected. Each late host that returns just in time would raise it. |
| **1.5 times the third longest, and twice the manifest's duration** | Kept. It must also be a minute late, since a stall can double a short reboot. |

The first version asked the budget about the overdue host alone. With a release that never boots, four hosts were then deferred early, the fifth waited for its timeout, and 13 hosts were lost at a limit of 8,
where 12 are promised. The budget now has to cover every reboot that is late at that moment.

## The order

The wrong guess was that long chains should start earlier. A delay does not depend on its host's length, so what counts is how *many* reboots fall into the last 80 minutes. Long reboots therefore go last.
Plain shortest-first would also leave the long drains for the end, which a slow rack multiplies by ten. So the key is the drain's time less the reboot's.

That needs each class's reboot time early. A class without samples counts as the slowest and would stay unmeasured until the end, so four of its hosts go first.

The order applies only with a failure budget. It ends with long hosts, which costs about 100 s of the tail. In Morrow's fleet all reboots are equal, so it gains nothing there, and mixing the link rates costs about 100 s of idle links.

A returned host already ended within 5 to 35 s, most of it the wait for a slot, which is free at the end. That was left.

## A busy guest in a slow rack

Seed 107 had paused with `migration_not_converging`. Its slow rack began 650 s before the other hosts ended, and two of its hosts had a guest that dirties 400 MiB/s on a link that then carried 298. No migration
could have moved them for that hour, so the pause was true. Two things were avoidable:

- Those hosts were left for the end. Hosts whose guests could not leave over a tenth of their link, about 28% of the region's by computation, now go first.
- The pause resumed every 305 s, and the ninth would have needed an operator after 41 minutes. The delay now grows from 150 to 600 s, so the automatic resumes last over an hour.

## Copy ahead with faults

Seed 1 of `morrow-drain-faults.toml` had ended paused with copies ahead. They were not the cause. That seed loses two of the 20 hosts of pool `db`, which [leaves no room](full-fleets.md#lost-hosts-in-a-small-pool) for a drain
beside the reserve. Without copies ahead the other pool takes longer, and deletes make that room meanwhile.
