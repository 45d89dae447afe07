# Rebooting a control node without refusing requests

**Problem.** `reboot-all.toml` required 75% of first attempts to succeed, where the promise is 99%.
Each move of the database primary refused requests for about 3.5 s. One run also failed outright: a
write's outcome stayed unknown, because the move took 3.6 s and the API repeats such a write for 3.5 s.

All runs are of `reboot-all.toml` (30 requests/s, about 60 s) on virtual machines of 8 cores.

| Part of the outage, from Patroni's and PostgreSQL's logs | Before | After |
|---|---|---|
| The old primary shuts down | 0.2 s | 0.2 s |
| Patroni sleeps before it releases the leader key | 1.0 s | 1.0 s |
| Election and promotion | 0.3 s | 0.2 to 0.3 s |
| The other standby follows, which the first commit needs | 1.9 s | 0.1 s |

## Changes

1. **No candidate in the switchover request.** A standby that is not the named candidate sleeps for 2 s
   (`Ha.process_unhealthy_cluster`). Without one, both standbys race, and the loser follows at once.
   By itself this takes the outage from 3.4 s to 1.5 or 1.6 s. Its price: the primary may land on the
   next node to reboot, so it moved up to three times instead of two.
2. **The API holds requests during a planned outage**: for 3.5 s, if its last poll saw a cordoned
   control node. Any other outage is still refused at once, as A1 requires. It was not run without
   change 1, whose outage would exceed both this time and the proxies' connections.
3. **etcd is killed instead of shut down**, after it has handed over its leadership. With the first two
   changes, one run of three still failed, at 98.9%. The rebooting node's etcd had answered a lease
   renewal with `transport: missing content-type field`; Patroni takes an error reply for a lost lock,
   and demoted the new primary for 3 s. After a refused connection it tries the next member.

With all three, six runs of six refused none of 11,841 requests; their p99 was 1.3 to 1.5 s. That is weak
evidence for change 3, whose defect was seen once. At 200 requests/s, three runs of three met the 99%,
with 48, 54 and 82 refusals among about 11,000 requests each.

4. **The proxy queues a request for 2 s instead of 1 s.** A held request occupies one of its connections
   to the API. After that limit had become dynamic, starting at 8, one run refused 12 requests and
   failed. Starting at 16 still gave 4, 0, 12 and 0 refusals. With the longer queue, five runs refused
   none, two of them at 200 requests/s. Its price: behind a stalled API, a refusal takes 1 s longer.

## Not done

- Rebooting the primary's node last would save up to two of the waits, and no refusal. The order would
  have to be in the stored plan.

## The failover after a power loss

It took 24.1 to 25.3 s in the control plane's benchmark, against the limit of 25 s. The lease is
Patroni's minimum of 20 s, a new etcd leader restarts it, and Patroni then waits 2 s for the dead
member. With etcd's election timeout at 500 ms instead of 1 s, five runs had write outages of 22.0 to
24.3 s. They had a lighter load than the benchmark, so they do not show how much of that the change
gained, and the margin stays under a second.
