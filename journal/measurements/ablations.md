# What each speed change gains by itself

Every run is `python -m benchmarks.upgrade SCENARIO --no-rollback`. Variants alternate, and figures are
in run order. "p50" is the median time that a host spends in maintenance.

## All changes together, 400 hosts

`scenarios/morrow.toml` on a separate 32-core machine. "Wait" is the time for which its vCPUs waited
for the physical host, boot and teardown included.

| Commit | Makespan, s | p50, ms | Handoff pause p50 / p99 / max, ms | API p99 (before), ms | Result | Wait, s |
|---|---|---|---|---|---|---|
| `07eaedc` | 116.4 | 186 | 3.8 / 63 / 1,084 | 1,700 (190) | fail: G4, 473 pings lost | 129 |
| `a58faba` | none | | | | no leader for 45 s | 874 |
| `07eaedc` | 97.5 | 166 | 3.5 / 27 / 781 | 1,007 (135) | invalid: G4, 92 pings lost | 195 |
| `a58faba` | 41.9 | 70 | 7.4 / 44 / 231 | 63 (12) | fail: G4 | 56 |
| `07eaedc` | 119.4 | 183 | 4.0 / 33 / 890 | 2,178 (203) | fail: A1, 55 requests refused | 43 |
| `a58faba` | 33.0 | 53 | 5.8 / 24 / 76 | 30 (11) | pass | 634 |

- The two upgrades that finished are 2.3 to 3.6 times as fast. The control nodes take 0.8 s instead of
  15 to 20, the backfill 11 to 18 instead of 36 to 44, and the hosts 30 to 39 instead of 80 to 98.
- **Only one of the three new runs passed.** In the first, no server was the leader for 45 s after the
  warm-up. Its wait is the largest, but its logs were not kept, so the cause is unknown. The second
  listed 20 violations; the first four are pauses of 210 to 257 ms on one host. Only each run's first
  findings were kept.
- The median handoff pause became longer.

## All changes together, 40 hosts

`scenarios/handoff.toml` on a separate 32-core machine. All six runs passed, with no ping lost.

| | `baseline` (`5c70237`) | `809e68b` |
|---|---|---|
| Makespan, s | 7.1, 7.3, 7.5 | 3.5, 3.2, 3.7 |
| p50, ms | 75, 86, 90 | 42, 38, 36 |
| Longest maintenance, ms | 967, 556, 734 | 91, 91, 86 |
| Handoff pause p99, ms | 12.9, 13.7, 17.9 | 10.7, 13.7, 16.7 |
| API p99 (before), ms | 670 (50), 336 (64), 206 (95) | 39 (13), 23 (10), 52 (19) |
| Wait, s | 7, 19, 8 | 4, 9, 10 |

The makespan and the maintenance are halved, and the handoff pause is unchanged. The API's p99 is far
lower, but 2.2 to 3.1 times its value before the upgrade.

## One change undone

`a58faba` with one temporary patch at a time, on an 8-core virtual machine. All labs have 3 control
nodes, 2 network nodes, 100 requests/s, 5,000 soft-deleted rows and no churn.

| Variant | Patch |
|---|---|
| No launcher | `releases/build.py` sets no `launcher` |
| Wait for exit | `stop` instead of `halt`; a handoff waits for the exit; the switch awaits `_clean_up` |
| Cordon in steps | The cordon's and uncordon's transactions from before `4e43129` |
| Serial check | The reachability check follows the cordon |
| Nice 10 | Warm-ups at nice +10, without `SCHED_IDLE` |
| 8 and 24 | `prepare_concurrency` 8 and `prepare_ahead_count` 24, instead of 24 and 48 |
| Boost on | The real-time boost's threshold lowered from 16 CPUs to 8. It is off in every other row |
| No shared phase | `MAX_GROUP_SIZE = 1`, which also separates a host's fast probes |

12 hosts of 4 guests; all passed:

| Variant | Makespan, s | p50, ms |
|---|---|---|
| Unchanged | 4.3, 2.7, 3.2, 3.5, 4.2 | 50, 39, 45, 46, 47 |
| No launcher | 5.1, 4.8, 4.3, 4.6, 4.9 | 50, 50, 37, 43, 50 |
| Wait for exit | 3.7, 3.7, 4.0, 3.9, 4.2 | 50, 49, 51, 56, 54 |
| Cordon in steps | 3.6, 3.5, 3.9, 4.0, 3.6 | 50, 44, 46, 42, 45 |
| Serial check | 3.7, 3.8, 3.4, 3.8, 4.0 | 44, 43, 45, 48, 53 |
| Nice 10 | 4.2, 3.5, 3.7, 3.9, 3.7 | 50, 44, 55, 51, 50 |
| 8 and 24 | 3.6, 3.7, 3.6, 3.4, 3.5 | 47, 44, 47, 38, 42 |
| Boost on | 3.8, 3.5, 3.9, 5.7, 3.8 | 44, 36, 46, 46, 48 |

60 hosts of one guest on average, so that warm-ups continue while hosts switch; all passed:

| Variant | Makespan, s | p50, ms | Control nodes, s | Hosts, s | API p99, ms |
|---|---|---|---|---|---|
| Unchanged | 10.2, 8.3, 10.5 | 66, 35, 48 | 3.7, 3.4, 4.5 | 4.9, 3.4, 4.4 | 58, 49, 74 |
| No launcher | 14.3, 14.1, 13.7 | 87, 81, 75 | 6.1, 5.5, 5.4 | 6.4, 6.5, 6.3 | 114, 109, 126 |
| Nice 10 | 10.0, 9.7, 7.0 | 38, 44, 29 | 3.0, 3.6, 2.2 | 4.9, 4.3, 3.1 | 75, 66, 44 |
| 8 and 24 | 9.0, 9.0, 9.2 | 60, 69, 65 | 2.4, 2.5, 2.5 | 5.1, 4.9, 5.2 | 54, 45, 57 |

16 hosts of 22 guests, with Morrow's probe rates. Busy cores are the mean of 12 s before the upgrade:

| Variant | Busy cores | Makespan, s | p50, ms | Result |
|---|---|---|---|---|
| Unchanged | 1.41, 1.44, 1.52 | 6.6, 5.2, 6.7 | 111, 91, 111 | all passed |
| No shared phase | 2.00, 1.70, 1.71 | 7.4, 8.0, 9.7 | 130, 116, 155 | pass, invalid, invalid (probe gaps) |

Single calls in the idle 12-host lab. The CPU time is that of all the node's processes, as the mean of
12 hosts. A cordon with its uncordon goes through the operator API, 180 times. The machine slowed
down from the second "Cordon in steps" run on.

| Variant | `prepare`, CPU-seconds | `prepare`, s | Cordon and uncordon, median ms |
|---|---|---|---|
| Unchanged | 0.40, 0.44, 0.65 | 0.29, 0.31, 0.64 | 25, 24, 73 |
| No launcher | 0.90, 0.89, 1.18 | 0.28, 0.28, 0.50 | 26, 24, 60 |
| Cordon in steps | 0.40, 0.62, 0.56 | 0.29, 0.65, 0.49 | 28, 137, 68 |

A last series at 60 hosts is unusable, and was stopped two runs early: the physical host took 0.6 to
4 cores (steal time), against at most 0.24 above, both sampled before each upgrade. An asterisk marks
an invalid run.

| Variant | Makespan, s | p50, ms |
|---|---|---|
| Unchanged | 16.0, 16.5, 15.5 | 122, 104, 79 |
| Wait for exit | 22.7\*, 16.9, 15.2 | 179, 107, 105 |
| Cordon in steps | 23.5\*, 14.9, 15.4 | 185, 92, 108 |
| Serial check | 20.8\*, 16.8 | 132, 105 |
| Boost on | 14.7, 20.9\* | 88, 154 |

## Conclusions

| Change | Gain by itself |
|---|---|
| Launcher | Clear: half the CPU time of a `prepare`, and 28% of the median makespan at 60 hosts |
| Shared probe phase | Clear: 0.27 cores (16%) with 352 guests. It lightens the lab, not the product |
| Start before the exit | Probably 5 ms a host (medians 46 and 51); the ranges overlap by 2 ms |
| 24 and 48 | None in the makespan. The hosts take 0.7 s less and the control nodes 1.2 s more |
| Cordon in one statement | Not shown. One undisturbed pair of runs suggests 3 ms a host |
| Concurrent reachability check | Not shown: the ranges overlap |
| `SCHED_IDLE` and nice 19 | Not shown: the ranges overlap, in opposite directions at 12 and 60 hosts |
| Real-time boost | Not shown: the ranges overlap |

Identical runs differ by 12 ms in p50 at 12 hosts, and by 31 ms at 60, which hides a gain of a few
milliseconds. These labs keep at most 2.1 of 8 cores busy before the upgrade, and their round
trips are short. The last four changes address saturated CPUs or slow round trips, so these runs
neither confirm nor refute them at 400 hosts, where none was measured by itself.
