# The drain targets on fresh seeds

All figures are simulated with `benchmarks.drain_targets`, with default soaks. Seeds 101 to 110 were not used for development.

## Runs

The table ran at the code of `d396f66e`, under a time limit that ended it before the region and the fleets at 96%. That run printed only hours and violations.
It had no violation, so no create was refused, no run paused unexpectedly, and at 85% at most 1.15 times the memory moved.

| Case | Before, seed 1 | Hours for seeds 101 to 110 |
|---|---|---|
| Limit 12 | 6.71 | 6.068, 6.050, 6.071, 6.047, 6.057, 6.062, 6.061, 6.087, 6.044, 6.061 |
| With 16 hosts copied ahead | | 3.472, 3.481, 3.494, 3.473, 3.499, 3.457, 3.502, 3.473, 3.454, 3.521 |
| Limit 48 | 3.16 | 2.186, 2.102, 2.136, 2.173, 2.189, 2.154, 2.040, 2.223, 2.218, 2.037 |
| 92%, limit 12 | 9.36 | 6.433, 6.510, 6.524, 6.406, 6.474, 6.444, 6.426, 6.440, 6.454, 6.418 |
| 92%, limit 48 | | 5.200, 4.788, 4.516, 4.115, 4.533, 4.957, 4.327, 4.886, 4.478, 4.309 |
| Morrow with faults | | 6.401, 6.724, 7.085, 5.534, 6.112, 5.477, 5.653, 6.079, 6.745, 6.251 |
| Its bound | | 5.324, 5.284, 5.312, 5.126, 5.193, 5.288, 5.235, 5.307, 5.206, 5.208 |

With about 630 s of soaks, seeds 103 and 109 exceed 1.25 times the bound. They were not traced. Of the three development seeds with faults, two missed at earlier commits: seed 1 loses two `db` hosts (7.78 h),
and the canary of seed 2 is 90 minutes late, which pauses the operation until it returns (7.31 h).

The rows below ran at `37e8b798`, after the last change to [slow racks](../design/slow-paths.md), and without the forecast.

| Case | Seeds | Hours | Notes |
|---|---|---|---|
| Region | 101 to 110 | 5.407, 5.106, 5.053, 5.183, 5.557, 5.582, 5.386, 5.474, 5.252, 5.930 | Bound 3.66 to 3.74; ratio 1.30 to 1.56 without soaks; memory moved 1.03 to 1.04 |
| 92%, limit 24 | 101 to 103 | 5.200, 4.803, 4.536 | No faster than limit 48 on any seed |
| 96%, limit 12 | 101 to 103 | 22.27, 11.29, 18.21 | Seed 103 **refused 2 of 32,759 creates**. Seed 1 took 14.07 h. |
| The same with a reserve of 1% | 101 to 103 | 10.87, 8.19, 10.30 | **Refused 117, 68 and 47 creates** |

In the region, the hosts that return on time end at 1.06 to 1.09 times the bound. Seed 107 took 1.29 for them, and **paused with `migration_not_converging`** for two guests, and then finished. That was not traced;
the likely cause is a busy guest in the slow rack near the end.

The spread at 96% is wide, probably because churn drifts by as much memory as the drains have. The refusals were not traced either. The reserve counts blocks of 8 GiB, and a create can need 32.
Neither finding has an expected-failure test yet. 96% at limit 48 and the region without faults have not run with this planner.

## Why the region misses

Twenty hosts are 10 to 120 minutes late, and nobody knows which before they reboot. By computation, with reboots spread over 3.7 h,
the last of them ends 79 minutes after the others in the median: the chance that none is more than *x* minutes later is exp(−0.09 (120 − *x*)² ÷ 220). The target allows 55 minutes beyond the bound, so
even a planner without any loss would miss it on most seeds. Ending with the longest hosts would save about 7 minutes. The bound spreads each delay over 100 slots, as the target defines it, and was left so.

## Ablations

Only 92% at limit 12 on seed 1 finished in the time limit. `--without FEATURE` runs the others.

| Without | Hours |
|---|---|
| Nothing | 6.414 |
| Filling fragments | 6.495 |
| The search over the last hosts | 6.468 |
| Exchanges | 6.428 |
| Staggered sizes | 6.422 |
| Hosts left for the end | 6.405 |
| Early starts | **6.357** |
| Critical chains; joining fragments | Did not finish |

Early starts cost 1% here, since a stalled drain holds a slot that the other pool could use. They stay for the pools whose memory decides the makespan. One seed does not resolve differences below about 0.02 h.

## CPU time

In the region's first 481 hosts, the planner had 26% of the process's CPU time: 38 ms a host, of which the selection was 6 ms. The rest was the executor and the simulator.

## Next

1. Trace the refused creates at 96%, and the pause of seed 107. The whole table needs about 25,000 CPU-seconds.
2. Start early only where the pool's chain is the longest, and not already at 75% of it.
3. With real processes, a small guest still takes four times its time on the whole link, and only two or three of a link's four shares are open.

## The second table

Seeds 201 to 210, with [large blocks](../design/full-fleets.md#large-blocks), [overdue reboots and the order by risk](../design/late-hosts.md). No later change was chosen by them.
Two changes came after these runs: the minute that an overdue reboot must be late, and the longer delays behind a slow link.

| Case | Seeds in order |
|---|---|
| Region, ratio | 1.328, 1.217, 1.222, 1.153, 1.214, 1.369, 1.526, 1.395, 1.301, 1.259 |
| Its hours | 5.051, 4.655, 4.639, 4.403, 4.624, 5.200, 5.837, 5.274, 5.057, 4.808 |
| Its median ratio over all draws; the floor | 1.357 to 1.398; 1.275 to 1.310 |
| With 50 copied ahead, ratio | 1.310, 0.965, 1.079, 0.964, 1.236; over all draws 1.154 to 1.166 |
| Without faults | 4.010 h, 1.083 times the bound; the forecast was 1.008 times that |
| Morrow with faults, ratio | 1.006, 1.063, 1.244, 0.982, 1.007, 1.034, 0.979, 1.002, 1.012, 1.010 |
| With 16 copied ahead, hours | 3.647, 4.625, 5.357, 3.681, 4.010, with no pause |
| Limit 12, hours | 6.070, 6.072, 6.061, 6.067, 6.066, 6.077, 6.064, 6.082, 6.071, 6.044 |
| With 16 copied ahead | 3.506, 3.475, 3.467, 3.466, 3.462 |
| Limit 48 | 2.245, 2.274, 2.202, 2.197, 2.233, 2.221, 2.137, 2.206, 2.196, 2.128 |
| The same, with the first table's planner | 2.268, 2.276, 2.206, not run, 2.210, 2.206, not run, 2.217 |
| 92%, limit 12 | 6.482, 6.414, 6.415, 6.491, 6.436 |
| 92%, limit 48 | 4.686, 5.081, 5.387, 4.939, 5.272, 4.980, 5.272, 5.361, 5.099, 4.293. The first table's planner gave the same on four of them. |
| Its forecast's ratio | 1.17, 1.08, 1.00, 1.10, 1.04, 1.07, 1.03, 1.00, 1.05, 1.27 |
| 96%, limit 12 (refused creates) | 16.36, 12.63 (7), unfinished at 24 with 32 hosts left, 16.10, 14.25, 19.94, 17.35, 17.50, 16.45, 22.59 (1) |
| With a reserve of 1% | 11.56 (3), 8.94 (67), 11.56, 9.64 (4), 9.47 (49), 11.18, 10.21 (1), 10.54 (1), 9.78, 10.26 (21) |

Region seeds 207 and 208 failed their expectations. Each draws a guest of 128 GiB that dirties 900 MiB/s on a host with 10 GbE, which cannot converge without a throttle. All other hosts that return were upgraded, and the ratio is theirs.
Seeds 103 and 107, which had shown the two findings above, now pass.

The seeds at 96% with 900 s of warm-up, which [tested the forecast](../design/forecast.md#full-fleets), took 16.37, 16.19, 14.54 and 17.14 h. The third refused 27 creates.

### What stands in the way

- **The region.** A schedule without any loss has a median of 1.30.
- **Limit 12** has 250 s to gain. The planner's own losses are about 100 s of idle links, 60 to 165 s of second moves and 40 s of tail. The canary's drain would have to overlap the control nodes' soak.
- **Limit 48** is pool `db`. After its first drains every host is full, so six further rounds of 660 s and a reboot need 2.07 h by computation, and any shared link adds to that.
- **96%.** Seed 103 has about 1,200 GiB beside the reserve for most of its run. Even reservations at the last moment would need about 16 h with that.
