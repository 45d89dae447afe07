# One function decides

## Problem

A pass was a set of coroutines around one mutable context. Admission was spread over four files,
eleven lines ended a pass, and a blocker that had to keep a pause alive was put into a dictionary by
one file and removed by another. Jobs had a lock, a loop and a host limit of their own. Nothing but
the step graph could be tested without a simulated cloud.

## Options

Only the last was built.

| Option | Verdict |
|---|---|
| Derive everything from a full inventory in each decision, as Omicron's planner does | A handoff upgrade needs 6 decisions a host, so it would be quadratic. |
| Make each step of a maintenance a decision | No order, limit or pause depends on those steps, and the cordon, the reachability check and the shared commit overlap inside them. |
| Let a decision return many records | Each later one would be derived from a stale state, or the function would need a copy of the state. |
| **A pure function over indexed observations, with one record a decision** | Chosen. The observations keep a backlog for each step, which changes when an action starts or ends. |

## What had to be distinguished

- **A failure is an event, and a blocker is a condition.** If failed actions stayed among the inputs
  as blockers, a transient pause could never end. So a failure is consumed by one decision, while
  conditions (a lock, a precondition, no possible drain) are derived again each time.
- **A failure is decided on at once.** `NodeFailed` and its pause must share a commit. Otherwise a
  crash between them restores the node and tries it again without an operator.
- **The switch's intent is submitted with its admission**, before the action's coroutine starts, for
  the same single commit for each host as before.
- **The journal says when observations are outdated** (`replan_sequence`). Two commands still say so
  themselves, because no record follows their effect: `host remove` and `host drain`.

## What went wrong

The first property tests passed with the limit of jobs removed, with the rack limit removed, and with
a pause ignored. The random disturbances paused most runs before they reached a host, maintenances
ended too soon to overlap with a command, and the window never closed. Disturbances now begin after a
random number of nodes, and a test requires that the seeds reach every action and a refusal. Each of
those mutations now fails at least 6 of the seeds.

## Cost

Before and after, on 32 cores shared with other work (load average 12 to 34).

| Measure | Before | After |
|---|---|---|
| Simulated `handoff.toml`; `morrow.toml` | 11.187 s; 40.364 s | 11.187 s; 40.364 s |
| Simulated `morrow-drain.toml` | 23,276 s | 23,275 s |
| CPU time a host, handoff, 400 hosts, three alternated runs | 1.38, 1.50, 1.77 ms | 2.45, 2.22, 2.34 ms |
| The same, 4,000 hosts | 1.65, 1.56, 1.65 ms | 2.13, 2.29, 1.83 ms |
| CPU time a host, drain, 400 and 4,000 hosts, one run | 80, 75 ms | 96, 88 ms |
| `handoff.toml` in the lab, reduced to 8 hosts, seven alternated runs: median (range), mean | 4.61 (4.40 to 6.26), 4.93 s | 4.85 (4.26 to 5.79), 4.91 s |

The CPU times include the simulated cloud. The increase is that of walking all steps in each
decision. One of a host's six decisions is on the critical path, about 0.1 ms of a maintenance of over
50 ms, so the steps' results are not cached. The lab's scenario was not run at its full 40 hosts.
