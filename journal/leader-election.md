# Leader election

## Problem

One of three servers must lead, another must take over within 5 s, and a database failover of up to
25 s should not change the leader. A stopped leader that wakes must have no effect.

## Options

Only the chosen one was built.

| Option | Why not |
|---|---|
| A session advisory lock | A stopped process keeps its session, so nobody takes over. |
| A lease in etcd | The journal would still need its own fence, and a cloud without Patroni would need etcd. |
| An expiry time in the row | It expires during every database outage, and depends on the new primary's clock. |
| **A counter that followers watch** | Chosen. It uses only each follower's monotonic clock. |

The leader increments the counter twice a second. A follower takes over by compare-and-swap after 3 s
without a change, and starts that time again after any database error. A server that finds its own
name in the lease takes it at once: it has bound its port, so its predecessor is gone.

An append locks the lease row `FOR KEY SHARE`, and the epoch is a unique column. So a takeover waits
for appends in flight and then excludes them, while a renewal, which changes no key, never waits
behind an append's quorum commit. `FOR SHARE` would have put renewals on each host's critical path.

## Measured

SIGSTOP of the leader in a three-node lab: the next epoch began 2.7 s later (one run), and the old
leader stepped down when it woke.
