# Simulator

## Problem

Morrow's drain moves 140 TiB in six hours, and crash safety needs thousands of runs. Neither fits
real processes. A separate model of the planner would test the model, so the production
`Orchestrator` runs unchanged on an asyncio loop whose `select` advances the clock.

## Decisions

- **Requests outlive their sender.** Each write is its own task. Cancelling the call together with
  the leader would have hidden the dangerous case: a request that lands after the next leader has
  acted.
- **Reads are not fenced**, as in the built-in driver, so a stale leader sees a live cloud until it
  writes.
- **Links are shared by max-min fairness, not by the admitted rates.** The engine does not pace, and
  a policy that overcommits a link has to pay for it.
- **The checker keeps its own books.** Tests break anti-affinity, cordons, bandwidth admission, the
  drain, the host limit and a node's step memory, and each must be reported.
- **Triggers are the lab's own** (`lab/faults/schedule.py`), so a scenario means the same in both.

## Calibration

The first guesses gave 35.5 s for `drain-serial.toml`, against 40.9 s with real processes (45.6 s at
a load average of 100). The journals showed where: a drain took 3.14 s instead of 2.55 s, and a
control node's switch 0.31 s instead of 0.06 s. Migration set-up went from 0.15 to 0.3 s, clean-up
from 0.1 to 0.12 s and the service start from 1.0 to 1.1 s, which gave 39.7 s. Nothing was fitted
after that; the other runs are below.

## What the schedules found

No duplicate, skipped or misordered effect in the executor. The first 2,000 random schedules had 42
failures, all one mistake in the model: it required an acknowledgement from a rebooting host for a
cap that had not changed. They also showed a stale leader logging its closed journal as failed
steps.

## Regressions

| Report | Test in `tests/orchestrator/drain/test_drains.py` |
|---|---|
| apache/cloudstack#12045 | `test_replans_when_a_destination_is_cordoned` |
| harvester/harvester#9595 | `test_keeps_the_cordon_while_a_draining_host_is_silent` |
| harvester/harvester#8147 | `test_a_failed_migration_leaves_no_constraint` |
| harvester/harvester#11248 | `test_pauses_without_copying_until_a_busy_guest_slows` |
| apache/cloudstack#14026 | `test_a_repeated_drain_migrates_each_guest_once` |

## Calibration runs
| Scenario, seed | Machine | Real | Simulated |
|---|---|---|---|
| `drain-serial`, 11 | shared, 32 cores | 40.9 s | −3.4% |
| `drain-mixed`, 11 | the same | 39.9 s | −3.3% |
| `drain`, 11 and 1 (none passed its own checks) | the same | 121.0, 124.0, 124.5 s | −17 to −21% |
| `drain-limit-20`, 1 | the same | 114.8 s | −17% |
| `drain-serial`, 11 | idle, 8 cores | 42.2 s | −6.2% |
| `drain-mixed`, 11 (failed A1; probably out of CPU) | the same | 60.7 s | −36% |

The latest runs are [below](#calibration-as-recorded-in-08ec4f1). `example.toml` was added as a third small scenario after
the 40-host ones had missed the goal, so "three within 15%" holds only up to 16 hosts.

## Not modelling `has_switched`

A real migration yields most of its bandwidth at its switchover, and a simulated one 0.12 s later, when it
ends. Reporting the switchover in the simulator changed the simulated makespans of seed 12 as below, which is
less than the calibration's error, so it was not kept. `tests/orchestrator/drain/test_admission.py` covers
the planner's use of the field; the crash schedules do not.

| Scenario | Without | With |
|---|---|---|
| `drain-serial.toml` | 39.9 s | 39.0 s |
| `drain-mixed.toml` | 42.1 s | 41.6 s |
| `drain.toml` | 99.2 s | 100.8 s |
| `morrow-drain.toml` | 23,198 s | 23,146 s |

## Calibration, as recorded in `08ec4f1`

The durations in `hitless_lab/simulator/timings.py` were fitted to `scenarios/drain-serial.toml` with seed
1. `python benchmarks/drain_calibration.py` runs scenarios with real processes and in the simulator:

| Scenario | Hosts | Seed | Real | Simulated | Difference |
|---|---|---|---|---|---|
| `drain-serial.toml` | 6 | 12 | 42.0 s | 39.9 s | −5.0% |
| `example.toml` | 12 | 12 | 46.1 s | 43.9 s | −4.7% |
| `drain-mixed.toml` | 16 | 12 | 43.6 s | 42.1 s | −3.4% |
| `drain.toml` | 40 | 1 | 132.2 s | 97.6 s | −26% |

The goal is 15%, and the 40-host scenario misses it. Each row is one passing run on a 32-core machine
that other work kept at a load average of 35 to 75, and the model has no CPU contention. The forecast
of `hitless plan` was within 11% for the first and third rows, and 44% short for `example.toml`, whose
20 s straggler it cannot know. The durations were fitted to slower switches and migrations than
today's, so the simulator overstates short steps.

These guests have 8 to 64 MiB. That shows that the model follows the real executor, planner and
links; it does not show that a 384 GiB guest behaves as modelled.

## Crash schedules, as recorded in `5da8725`

Every run must satisfy the checker and end in `finalized` or `rolled_back`, without a pause unless a
message was lost. `python benchmarks/drain_schedules.py` applies each disruption at every point of
four fleets, and runs 5,000 random schedules of up to eight disruptions. None of those 14,819 fails.
A failure prints the `--replay` arguments that show its trace. `make test` runs a sample.

## The disruptions of a crash schedule

A run passes a point before and after every call that changes the journal, the cloud or a node. A
schedule disrupts chosen points of a six-host upgrade that mixes handoffs, partial drains and
reboots; odd seeds also roll back after activation and upgrade again.

| Disruption | Effect |
|---|---|
| `crash` | The leader is killed. |
| `orphan` | The leader is killed, and its request arrives up to 27 s after its successor has started. |
| `suspend` | The leader is stopped, is replaced, and wakes. |
| `lose` | The request or its reply is lost. |
| `rollback` | The operator requests a rollback. |

## Cost of a simulation

`morrow-drain.toml` took 158 s of CPU time, and 2,000 hosts had needed 31 minutes. The network model was the known suspect, but at
Morrow's size it had 2% of the samples. Most went to the work that a leader repeats every second for 6.7 hours, and to asyncio itself.
One run each, on a machine that other work kept at a load of 40 to 60, so differences under 20% are noise:

| Change, cumulative | Morrow, CPU s | Region (2,000 hosts, limit 100), CPU s |
|---|---|---|
| Before | 158 | Not run |
| Lighter timers, fewer garbage collections, evidence every 20 s outside soaks, and links shared only across saturated ones | 63 | Stopped unfinished at 150 |
| The planner's work follows the event | 38 to 50 | 328 |

The four changes of the second row were not measured apart.

- **The planner was the quadratic part, in production too.** Each migration's end listed all reservations (3,000 at a limit of 100) and
  admitted every drain again, and each drain scanned all of them every second. `Bandwidth` now records who waits for each link, a driver
  can name the migrations that have ended, and reservations are read every 10 s. Morrow's makespan was 6.72 h before and 6.70 h after.
- **Links.** A flow's rate depends only on the flows that it reaches through saturated links. The model shares those, and widens the set
  if that saturates another link. A seeded test checks the max-min property after each of 4,000 changes.
- **Evidence.** Without a defect all samples are equal. Outside soaks and during drains, an interval therefore lasts 20 s. A run with a defect
  is sampled every second throughout.
- What remains is spread widely: choosing destinations (14%), the loop (9%), the soaks' analysis (8%), and health checks every second.

## The profile after the redesigns

`morrow-drain.toml` took 82 s of CPU time on an otherwise idle machine that is slower than the one above, against a target of 20 s. Sampled at `8923c9bd`:

| Share of the samples | Morrow | Region, first 200 s |
|---|---|---|
| `decide`, 3.4 calls for each simulated second, most around a health check that found nothing | 30% | 10% |
| The planner: choosing hosts and destinations | 5% | 33% |
| The planner: following migrations | 7% | 15% |
| Evidence, its analysis, and the queries of the node agents | 11% | 3% |
| The loop itself | 7% | 5% |
| The network model | under 2% | 3% |

The simulator's own code is under a fifth, so no change to it can reach the target. Waking a read's task once instead of twice, and copying no context for a
timer, left the results equal and gained less than the noise of a busy machine (84 s). Sampling the health check less often would save about a third, but
changes how soon a fault is found, which is what the simulator has to show. The remaining cost is the leader's own, and is the same in production.

## A third profile

Both profiles are still flat. Morrow's has `decide` at 28% and following migrations at 9%. The region's has the forecast at 16%, polls at 15%, `decide` at 13%, and the listing of members at 10%, mostly in the last pause.

A large fleet's forecast now runs in a second process. Wall time of `hitless lab simulate`, alternately, on a busy machine:

| | Before | After | Target |
|---|---|---|---|
| `morrow-drain.toml` | 61, 50, 48 s | 52, 52, 46 s | 20 s |
| `region-drain.toml` | Not run; about 235 s of CPU time, and 65 for the forecast | 301 s; 243 to 277 s of CPU time on ten seeds | 180 s |

So Morrow's gain is within the noise, and both targets are missed. Not tried: reusing the comparison of an unchanged listing, and reading a long copy's progress less often. By the profile each would save the region under 10%.

## Against the drain at full size

No latency was changed, because the only real runs of `morrow-drain-scaled.toml` had an older planner and a slower migration set-up, and neither finished.

| | Simulated, after `c5344e4e` | [Run 4](../measurements/time-table-1.md) | [Run 6](../measurements/time-table-2.md) |
|---|---|---|---|
| Half and 90% of the hosts done | 295, 485 s | 327, 546 s | 350, 586 s |
| One host, median | 43 s | 48 s | 54 s |
| A migration of 2, 4, 8 and 16 MiB, median | 0.65, 1.1, 1.9, 3.7 s | 1.4, 1.7, 2.5, 4.3 s | 1.3, 1.6, 2.4, 4.2 s |

The simulator is 10 to 20% short, and the gap is a constant 0.6 s for each migration on separate machines. On one idle machine `copy-ahead.toml` took 54.6 s without copy
ahead, against 54.0 s simulated. With one and two hosts ahead the simulator was 15% and 34% too long, and with a limit of two 11%. With two ahead it moved more guests twice
than the real runs did. A simulated link also carries its whole rate, whereas the forecast assumes `LINK_EFFICIENCY`.
