# Fault scenarios for the database

## Problem

Sequences of faults on two control nodes lost acknowledged writes under Patroni, and the lab could
express none of them: it could not name a standby, cut replication, or restore a disk from a chosen
moment, and its random faults hit one control node only.

## Decisions

| Need | Chosen | Rejected |
|---|---|---|
| Name a node twice in a sequence | A triggered fault keeps the roles of its trigger | Asking each time: without a primary the question has no answer |
| A disk from N seconds earlier | A `save_disk` fault and `delay_s`. The node is stopped only for a second pass over changed files; both passes took 0.09 to 0.17 s | A key for the age: the lab would have to know the trigger's time in advance. Stopping for the whole copy could start a failover |
| Lag | A rate limit on the primary's port | `netem`, which this kernel lacks. Its queue would also deliver the WAL after the primary's power loss |
| A slow disk | A preloaded queue for `fsync` and `fdatasync` | A cgroup limit, which would stall the filesystem journal that all nodes share |
| Random overlaps | A second generator replaces the one database fault, so each seed keeps its other seven | |

`chaos-1008.toml` and `chaos-1023.toml` hold what those seeds drew before the overlaps existed.

## Wrong guesses

- **A silent cut is enough.** It leaves the WAL senders connected, so Patroni kept its standby list and two
  of the three gap scenarios passed. With TCP resets all three failed.
- **The primary may fail 2 s after the old standby's return.** In 2 s that standby had caught up. The
  scenarios now count from its power loss. It still wins that race in some runs, and the checker then
  requires a failover in 10 s instead of refusals.
- **A filled disk stays full.** `finalize` deleted the old release, and Patroni passed without any outage.
  The lab now takes freed space again.

## Runs on Patroni

All runs were on one machine of 32 cores that other labs shared, at load averages of 12 to 41. Each figure
is one run's longest write outage; "never" means that writes had not resumed when the run ended, after
about 200 s. The checker of these runs could understate an outage ([checker-limits.md](checker-limits.md)).

| Scenario | Result | Earlier versions of the scenario |
|---|---|---|
| `gap-and-old-primary` | Lost writes, 26.9 s; lost writes, 27.1 s | Silent cut: pass; pass, 6.1 s |
| `old-standby-and-lost-primary` | Lost writes, 18.0 s | Later loss: no lost write, 15.1 s, refusals name no node |
| `old-standby-and-stopped-primary` | Lost writes, 34.2 s | Later stop: lost writes, 28.5 s |
| `old-primary-and-lost-standby` | Never; never. The old primary promoted itself, so no loss could be read | |
| `gap-and-empty-primary` | Never | Silent cut: pass, 6.0 s |
| `gap-and-lost-primary` | 81.8 s | Silent cut: 10.7 s |
| `stopped-agents-and-old-primary` | Never | |
| `partition-and-clock-step` | 28.2 s | |
| `unreachable-primary-port` | 54.7 s | |
| `slow-primary-disk` | 26.4 s, timeouts | Before the checker knew the fault: fail |
| `full-primary-disk` | 19.7 s, timeouts | Without refilling: pass |
| `slow-primary-link` | 18.6 s | |
| `lost-clone-source` | 54.4 s, which the promise permits. It fails because the refusals name no node | |
| `chaos-1023` | Pass, 8.8 s | |
| `chaos-1008` | Pass, 6.3 s; pass, 8.9 s. A seed fixes the faults, and not their timing | |

## Runs on the database agent

| Scenario | First version | With its fixes |
|---|---|---|
| `gap-and-old-primary` | 2.6 s | 2.3 s |
| `old-standby-and-lost-primary` | 53.2 s, no quorum¹ | 2.2 s |
| `old-standby-and-stopped-primary` | 2.2 s | 4.3 s |
| `old-primary-and-lost-standby` | 52.1 s, no quorum¹ | 52.0 s, no quorum |
| `gap-and-empty-primary` | 2.4 s | 2.3 s |
| `gap-and-lost-primary` | 2.3 s | 2.3 s |
| `stopped-agents-and-old-primary` | 29.4 s, no quorum | 29.3 s, no quorum |
| `partition-and-clock-step` | 2.2 s | 2.3 s |
| `unreachable-primary-port` | 2.1 s | 2.3 s |
| `slow-primary-disk` | 0.8 s | 1.2 s |
| `full-primary-disk` | **Failed**, 263 s² | 0.3 s without refilling; 0.2 s |
| `slow-primary-link` | 0.2 s | 0.5 s |
| `lost-clone-source` | 51.0 s, no quorum¹ | 52.9 s, no quorum |
| `chaos-1008`, `chaos-1023` | 2.3 s, 6.7 s | 2.1 s, 6.4 s |
| `chaos-small`, seeds 1008 and 1023 | 2.2 s, 6.5 s | 2.0 s, 6.4 s |
| `failover`, `old-disk` | 1.3 s, 1.8 s | 2.2 s, 2.4 s |
| `majority-loss` | 41.9 s, no quorum | 41.6 s, no quorum |
| `patroni-stopped` | No failover | No failover, 0.1 s |

The others passed. The first column has the understated outages too.

¹ Reported as O1 violations at first: a service that boots without a quorum cannot register, and the node
agent restarts it after 30 s. No step is repeated, so the check was wrong. The same histories pass now.

² The agent kept a primary that could commit its own probe but extend no table. When that primary failed at
the end of a WAL segment, the other two nodes held a partial record and could not follow its successor.

## Random overlaps on the database agent

| Seed of `chaos-small` | Result |
|---|---|
| 1, 2, 3, 5, 6, 7, 8, 10, 21 | Pass |
| 4 | Failed on the pause `precondition_failed` of a host with a full disk. That pause is right, and is now allowed for that host during that fault. Then two passes |
| 9 | Two passes. On another machine the lab's own observer had failed on a killed server |
| 19 | Invalid: `reset_connections` met a node without power. Then a pass |
| 20 | Four passes, two of them on 8 cores. On another machine G2 had reported 1.3 of 8 MiB resident |

That G2 report was not reproduced, and its history was not available. 1.3 MiB is the guest program and its
working set, which is what a migrated guest has mapped before its next memory check. The resident size was
therefore the wrong measure, and the check now reads how much of the memfd is allocated. Why that guest
had no memory check after its migration is unknown.
