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

## 45 s without a leader

One run at 400 hosts had no leader for 45 s, on a machine whose vCPUs often waited for their host. Its
logs are lost, so its cause stays unknown. Two ways to get that symptom were reproduced in a small lab
on 8 cores, and the first fits that machine. The error now has each server's reason.

**Slow handshakes.** A new PostgreSQL backend starts a session of its own, which the lab then left at
nice 0 for up to 4 s, beside processes at -20. With the CPUs saturated, a handshake took over 1.5 s, and
the client abandoned it and began another. Open connections committed in 20 ms meanwhile. Now an attempt
goes on for up to 15 s after its caller has been refused, for the discovery and for the pool. With 32 busy
loops at nice -20, the servers' connections were reset:

| | Seconds without a leader, alternated |
|---|---|
| Before | 60, 0 and 42. The two outages lasted until the busy loops ended |
| After | 3.7, 5.1 and 4.6 |

Why one run had no outage was not examined.

**Slow commits.** A renewal was an update and then a shared barrier, so up to three commits, followed by a
sleep of 0.5 s. The leader answers only within 3 s of a successful renewal's start, and so hardly ever did.
A renewal and a takeover are now one commit each, and the interval counts from the start. With the disk
capped at 50 operations a second, commits took about 1.5 s, and a leader answered for 81 of 100 s
instead of 5 of 90 s (one run each, and with the change above).

**The operator's client** had two defects, which cannot explain that run alone.

- Its search for the leader cancelled the requests to the other servers, and httpcore keeps the
  connection of a request that is cancelled as it ends. 500 searches filled 99 of the pool's 100
  connections, and a running command searches once a second. The requests now finish, and the pool has no limit.
- The 45 s counted from a command's first failure, so a long drain failed at once at its second failover.

No dead election task was found: any other exception ends the server, which is then restarted.

## The client's timeout at a second failover

The first fix restarted the 45 s only after an attempt that had itself lasted 45 s. The
[closing check](closing-check.md) noticed the remaining case, and `tests/server/test_client_failover.py`
reproduces it on real servers with a timeout of 12 s: the leader is killed during a drain, and its successor
12.3 s later. The drain failed at the second kill, without a search for the third leader.

| Option | Verdict |
|---|---|
| Restart the timeout whenever a leader is found | Rejected: a leader that always answers `unavailable` would be retried for ever |
| Restart it at a new epoch | Rejected: the leader keeps its epoch through a database failover |
| One timeout for each period without a leader, and one for the retries at a server that remains the leader | Chosen. The client checks the leadership after each failure, before it gives up |

The test failed in its one run before the change, and passed 3 of 3 after it, once on two cores. The cost: a
command is repeated for as long as leaders keep being elected and lost before it ends.
