# One state machine for each node, and a run that outlasts its events

This replaces the passes of [executor.md](executor.md), and reverses one verdict of [decisions.md](decisions.md).

## Problem

- A deferral, a resume, a postponed reboot and the end of a job each ended the *pass*: they cancelled every action,
  fenced the driver and surveyed the fleet. With real processes, twenty deferrals stopped all migrations for 50 s.
- A maintenance was a coroutine that decided between its calls. The only way to change its mind was to cancel it, which is
  why everything had to end a pass. Jobs had a second coroutine with the same cordon, hooks, gate and uncordon.
- Four places detected a node that had reverted: the health check, the scan in the hold, the soak's check and the step graph.

## The machine

| Option | Verdict |
|---|---|
| An enumeration of states, journaled, with a transition table | Not built. The state is a product of goal, strategy, actions done and what a crash has left unknown, and journals of formats 1 and 2 have no such record to continue from. |
| Each effect of a node as an action of the operation's `decide` | Not built. A switch has about 10 effects, and a decision costs in proportion to the host limit. |
| Keep the coroutines, and cancel only the one that an event concerns | Not built. It gives the locality, but keeps two implementations, and no test without a cloud. |
| **A pure function that is evaluated from the top, over the results of an attempt** | Chosen. `require(effect)` returns the recorded result or ends the evaluation with that effect. |

The function reads as a sequence, and has no position of its own. The old coroutine already had to be restartable at every
await, so most of its conditions carried over. Three things did not:

- **The exit must be latched.** After `after_host` or the uncordon, a goal that changes back must not find "cordoned" among the
  results. `Conclude` latches it, and any other change of the goal empties the attempt.
- **An action's own record changes the conditions above it.** After a failed switch, "no action has started" is true again, and
  the host would be drained again. Such conditions also read the attempt's own actions.
- **Equal effects are one.** A job's `verify` before its install, and the one after its reboot, differ only in `purpose`.

## Interrupting one node

The pass ended with `Driver.fence`, so that no cancelled request could land later. For one node that is too much: the built-in
driver's fence takes an exclusive lock, and OpenStack's restarts its watchers. So a cordon, an uncordon and a stage are never
cancelled. A drain is, but its `reserve` and `start_migration` are shielded, and the node waits for them before its next effect.

## The fleet cache

Every survey, listing and observation of one node is a report that the cache applies. Each carries the cache's revision at its
start, and is ignored for a node that has changed since. Without that, a survey that overlaps a switch would find that node reverted.

An unreachable node is state in the cache, not a failure of the survey. So one dead host no longer makes the next attempt survey
the others, and twenty are deferred in twenty consecutive decisions.

A resume with the default window moves the window's end, and certificates must be valid until then. That was a second request to
every node. The first check now asks for seven days, and only the nodes that fail it are asked again.

The driver has no feed of members, so the cache lists them every 30 s (5 s in a pause). That is one request, but its size is the fleet's.

## Old against new

`benchmarks/orchestrator_faults.py`, simulated. Old is `1f2145e4`, the last commit with passes and coroutines; its engine is that of
`340b7ace` apart from format 3. New is `83c6ddc5`. Both have the same network model. New also writes the recovery's headers.

`faults`: `chaos-small.toml` with 8 random faults of 1 to 30 s, seeds 0 to 199.

| | Old | New |
|---|---|---|
| Finalized, with no violation | 200 | 200 |
| Makespan: mean, maximum | 194.1 s, 259.8 s | 194.3 s, 259.9 s |
| Pauses, migrations (means) | 1.84, 18.64 | 1.83, 18.64 |
| Requests for a node's status (mean) | 5,906 | 5,566 |
| CPU time of a run, with the simulator | 0.55 s | 0.63 s |

Four seeds were 15 to 20 s slower, and two 21 to 23 s faster. In the two slower ones that were read, an abandoned host was still being
observed when the wave's last slot went to a host with a reboot. That could also have replaced a chosen canary. Admission now waits for such a node.

`deferrals`: `morrow-drain.toml` at limit 12, twenty hosts deferred 2.5 s apart, seeds 0, 1 and 2.

| | No deferral | Old | New |
|---|---|---|---|
| Migrations started in those 50 s | 28, 4, 23 | 28, 4, 25 | 28, 4, 23 |
| Status requests in those 50 s | 0 | 15,640 | 0 |
| Migrations started in 600 s | 246, 239, 246 | 244, 238, 239 | 237, 237, 255 |

**A wrong guess:** the simulator would reproduce the stall. It does not, because a simulated node answers in 1 ms and a new planner adopts
its migrations in a few calls. Only the count of requests tells the engines apart, so `test_locality.py` asserts that too.

1,500 random schedules of crashes, stops, lost messages and rollbacks (`benchmarks/drain_schedules.py`) had no violation.
`test_crashes.py` kills the leader after every record of an upgrade, a drain and a rollback.

## Costs

- **CPU.** A simulated handoff of 2,000 hosts at limit 40 took 2.1 s of CPU before and 3.5 s after (one run each, with the simulator and the
  headers): 0.7 ms more for each host. A switch takes 11 evaluations.
- **Lines.** The aim was 2,000 fewer. The machine added about 640 and the cache about 430, net. An effect as a value needs a class and a case, where
  a coroutine has a call, and the special cases of replaced releases and restored journals did not go away: they are the behaviour.
- **Phases** add three entries to a switch. They first added a commit too, because the node's header waited for every submitted entry.
  It now waits for the last entry that an effect can depend on, and a switch waits for one commit again.

## Admission at a high limit

At a limit of 40 only about 9 slots were in use. At most 24 nodes started their successors at once, and a start takes 0.5 s, so no limit could
admit more than 48 hosts a second. The default is now four starts for each slot, and half a baseline for each. The two were not timed apart.

| Limit 40 | Before | After |
|---|---|---|
| Simulated, 2,000 hosts: the hosts' step | 41.4 s | 6.5 s |
| `benchmarks.scale upgrade --hosts 1000`, 32 cores alone, alternated | 23.7, 20.4, 20.7 s | 18.7, 18.7, 17.1 s |
| One host's maintenance in those runs | 132, 120, 117 ms | 292, 291, 236 ms |
| Read p99 in those runs | 79, 27, 26 ms | 36, 38, 36 ms |

The simulator promised far more, since its leader has no CPU limit. The real one is at 0.9 cores, or about 10 ms for each host, so hosts now
queue inside their maintenance. The next gain is fewer requests for each host.

## What failed

A failure that names a deferred host was at first dropped, and its action repeated. A step that really needs that host would have repeated forever
without a pause. Only a failure whose action started before the deferral is dropped.

Only a test with real processes showed that a new leader, adopting the switch of a node without guests, sent the node's header before anything
had waited for its restarting agent. Every adopted intent is now observed first.
