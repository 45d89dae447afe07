# Waits, stages and disruption budgets

## The problem

An operator's trial found that two hosts of one anti-affinity group began their maintenance in the same millisecond, that a rollback with one dead
member and a limit of 2 left two of five etcd members listening, and that hosts could be ordered only by `--canary` and one `host defer` each.
Blackouts, a hook's "later" and notices needed the same thing as stages and budgets: one host may not start, and the others go on.

## One mechanism: the Wait

A rule returns a `Wait` with a reason, and perhaps a time or a key that ends it. The node then leaves its backlog's queue. The drain planner, the choice of
canaries, the idle successors and copy ahead all read that queue, so none of them knows about any rule.

| Option | Why not |
|---|---|
| Defer the host | A deferred host counts as lost for the failure budget and as unavailable for a disruption budget, and takes no guests. |
| Evaluate the rules only at admission | With 50 stages, the drain planner would choose and lose up to 1,960 hosts, one selection each. It remains as the last check. |
| Evaluate all rules in each decision | A decision's cost would grow with the fleet. |
| Journal the waits | They follow from the policy and the fleet, so a new leader derives them, and no record can contradict them. |

When only waits without a time remain, the step returns them as blockers, as it does deferred hosts. They become a pause only when a later step needs that one.

## Budgets

The first plan gave every blocked host a Wait. But a budget over a role is exhausted at every start and freed at every end, which would move all 2,000 hosts
twice for each maintenance. So there are two sets. Hosts that a running maintenance blocks stay in the queue, and selection skips them, as it skips a full rack.
Only hosts that a dead, deferred, suspended or early-drained member blocks get a Wait. An early drain is in that list because it waits for a canary, which might be the blocked host.

No counter tracks availability. The unavailable nodes are few, so each change of that set recomputes only their groups.

- The health check used to drop the members that a rollback excuses. Those are exactly the dead etcd members, so it now reports them separately.
- A guest is on both hosts from `MigrationStarted` to `MigrationFinished`. Those records update the placement at once. A listing every 5 s finds creates and deletes, and the records since its start are applied to it again.
- A member can die during a drain of many minutes. A host without an action is then withdrawn.
- Budgets are in the policy, not objects of their own. The nodes' headers carry the policy, so they survive a lost database, and saved plans and scenarios need nothing new. The price: they end with the operation.
- Labels are only in the journal. After its loss, `zone!=a` would match every host, so a label that no node has stops all nodes.

## What was wrong at first

- "A node that is unavailable already may always start" let a host that had just returned take its group's margin again: its readmission preceded the next health check.
  An independent test found it. A return now clears the finding, and nothing starts in an exceeded group while one of its members is in maintenance.
- A restore after harm does not pass the steps, so in a new run it started before the survey, with empty groups: six hosts at once under a budget of two.
- That run also showed an older livelock. Two observations of one node overlapped; each outdated one invalidated the node, which outdated the other. It spun every 2 ms and never ended.

## Cost

`python -m benchmarks.selection_cost HOST_COUNT switch|drain`, simulated: CPU time per host of the whole process, in ms, with a limit of 40, racks of 40, and one group of three guests for each host.
The machine was shared. The column of 2,000 switches has four runs (three for the rollback), that of 400 two (one for the rollback), and each drain one.

| Policy | 400 switches | 2,000 switches | 400 drains | 2,000 drains |
|---|---|---|---|---|
| None | 1.8, 1.9 | 2.1–2.2 | 13.5 | 15.1 |
| `--stage per=rack` | 1.4, 1.6 | 1.6–1.8 | 11.0 | 12.6 |
| `--max-unavailable role=host:20` | 1.9, 2.4 | 3.2–3.4 | 12.6 | 14.5 |
| `--max-unavailable per=rack:1` | 2.5, 2.7 | 2.1–3.0 | 12.6 | 17.1 |
| `--max-unavailable per=group:1` | 4.1, 4.3 | 3.4–4.2 | 13.1 | 17.3 |
| None, then `host rollback` of a quarter | 3.1 | 3.7–3.9 | | |

The budget over a role still grows with the fleet: its blocked set is all hosts, and the queue is scanned past them. That is about 1 ms per host at 2,000.
The rollback took 3.5 and 6.3 ms while each decision computed the occupancy for every host to restore.
