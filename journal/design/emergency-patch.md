# An emergency patch, and a rollback of some hosts

## The problem

In an operator's trial, a patch for release 1 was refused during the upgrade to 2. A corrected release already kept the finished reboots. What was missing was time:
a host that still needed its reboot got the patch only with it, hours later. `host postpone-reboot` for each host would switch them in place, but its pending reboots then run
one at a time, with no window, budget or host limit, and nothing returned them to the plan.

## Options

| Option | Why not |
|---|---|
| A patch of release 1 for the old hosts, beside one of release 2 for the new | Two targets and four releases at once, and the rollback's target would change. |
| A `RebootPending` for each host, undone later | It could not be told from the postponement for a pinned guest. The upgrade would also activate, after which a failed reboot cannot be restored. |
| Switch all, and go on to the reboots with no command | The patch is wanted now with a high limit and a short soak; the reboots at night with a low limit. |
| **A field of the policy** | Chosen |

With `postpone_reboots`, the comparison with the target ignores a host's old platform, and the role's step stays open. There is no new record, and the nodes' headers
carry it through a lost database. When it is unset, the switched hosts lose their completion, so their reboots begin with a canary, and do not look like reverted hosts.

The first version listed the waiting reboots from the plan's hosts. A plan that a recovery rebuilds omits the switched ones, so that upgrade would have activated without them.

One weakness remains. A host that fails its later reboot is restored like any other, to release 1, and lacks the patch until its next attempt.

## Measured

`scenarios/morrow-drain.toml`, simulated, without churn. The upgrade is paused after 200 of 400 hosts. The patch has a limit of 12 and a soak of 60 s. Seconds from its `apply`; every host rebooted once.

| Seed | Plain: patched | Plain: hold | Postponed: patched | Postponed: hold |
|---|---|---|---|---|
| 11 | 10,200 | 10,265 | 170 | 10,995 |
| 12 | 10,340 | 10,405 | 170 | 10,455 |
| 13 | 10,305 | 10,365 | 170 | 10,830 |

## A rollback of some hosts

`host rollback` adds no path to the node's state machine. It lists the hosts where a soak lists harmed ones, which already get a drain, an undo, a reboot and a gate, and
a Wait keeps them out of the backlog afterwards. In the hold, where an operator is most likely to ask, the old release cannot register. So the request also
lists the activation as a step to undo, and reopens the hold.

Such a restore cordons its host without asking the drain planner for room. Several could hold each other's spare memory, so the operator's reboots go one at a time,
and the command refuses a host whose guest cannot move. A rack of 20 therefore takes 20 drains in a row. Passing them through the planner's selection would fix that.
