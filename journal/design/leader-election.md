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
[closing check](../measurements/closing-check.md) noticed the remaining case, and `tests/server/test_client_failover.py`
reproduces it on real servers with a timeout of 12 s: the leader is killed during a drain, and its successor
12.3 s later. The drain failed at the second kill, without a search for the third leader.

| Option | Verdict |
|---|---|
| Restart the timeout whenever a leader is found | Rejected: a leader that always answers `unavailable` would be retried for ever |
| Restart it at a new epoch | Rejected: the leader keeps its epoch through a database failover |
| One timeout for each period without a leader, and one for the retries at a server that remains the leader | Chosen. The client checks the leadership after each failure, before it gives up |

The test failed in its one run before the change, and passed 3 of 3 after it, once on two cores. The cost was that a
command was repeated for as long as leaders kept being elected and lost before it ended.

So a request now also has a total of 300 s, which is checked at each failure. A plain deadline would end a drain
of hours at its first failover, and a count of failovers would bound no time. The total therefore excludes
attempts that ran for over 45 s. Each failure still costs at least 0.2 s of it, so it is never renewed.

## Takeovers on a saturated machine

The [closing check](../measurements/closing-check.md) saw 5.3 s without a leader in `crash`: 3.0 s for the lease, and 2.4 s more.
It was reproduced on a virtual machine of 8 cores with busy loops, each in its own session, from the upgrade's
start. Temporary log lines gave each phase's wall and CPU time. That machine's speed varied by a factor of two
within minutes, so only alternated runs are comparable. Before any change, single runs had a longest takeover
of 3.7, 4.9, 6.1 and 13.0 s, with 24, 64, 96 and 128 loops.

There were two causes, and only the first was expected.

**Work after the election**: about 0.12 s of CPU time, at a share of 4 to 20% of a core.

| Phase | CPU, ms | In a takeover of 5.5 s | Now |
|---|---|---|---|
| Create the driver: TLS contexts, the import of httpcore | 30 to 40 | 0.76 s | Before the election |
| Read the whole journal | 10 | 0.17 s | One query for the last entries |
| Find the cloud's primary, connect and fence | 20 | 0.74 s | One transaction on an open connection |
| The pass's first HTTP request imports anyio | 30 to 50 | 0.24 s | Before the election |

**Restarts.** The scenario kills each leader after its first step. A restart needed about 0.9 s of CPU time, so 8 to
13 s here, and then the new process had to watch the lease for another 3 s. After three kills, no standby was ready.

| Change, in order | Gain by itself |
|---|---|
| The standby builds its term, replays the journal and connects | From the election to the fence, 0.3 to 0.7 s became 0.07 to 0.2 s (96 loops, servers that had finished starting) |
| No garbage collection during the imports, and no `rich` | 0.43 to 0.47 s of CPU became 0.35 to 0.41 s, and then 0.23 to 0.35 s |
| A starting server reads the lease before it builds its term | 0.25 to 0.35 s of CPU overlap the wait |
| The last poll sleeps until the expiry | Up to 0.25 s by construction; not measured separately |
| A server that does not know the lease's age probes the holder's port | From its first read to the election, 3.0 s became 1.0 to 2.4 s |
| One warm-up step after each renewal | Removes stalls of 6.5 to 7 s between those two points, seen in 3 takeovers with 64 loops and in none with 40. The loads differ, so this is weak evidence |

The final code against the old, alternated, with 40 loops and ten kills in each run:

| | Median takeover, s | Longest, s | Over 5 s | Makespan, s |
|---|---|---|---|---|
| Before | 4.6, 4.1, 4.0 | 9.0, 13.1, 7.2 | 5, 1, 2 | 76, 76, 66 |
| After | 3.2, 2.7, 3.0 | **6.3**, 3.6, 4.1 | 1, 0, 0 | 56, 46, 49 |

The miss was a server that was still building its term when the leader died. That remains: no election can
help once servers are killed faster than they start.

### What failed

- **Taking over when the leader's database session closes** (commit `5118e58`). With 96 loops, six takeovers took
  0.4 to 1.4 s, and the other four 5.7, 6.1, 14.5 and 17.6 s. The leaders were killed sooner, so all three servers were
  starting at once. The lease spreads the restarts' time evenly, which minimizes the longest gap. A database failover
  also closes the session of a live leader, which could then still answer reads. The probe of the port is used
  only by a server that could otherwise wait for longer than the lease, and a failover does not close that port.
- **The warm standby alone did not fix the scenario.** With 96 loops its longest takeover was 14.3 s, and 11.2 s
  with the faster start. With 64 loops, alternated, the old code had 9.8, 4.5 and 8.1 s, and that build 6.6, 4.5 and 6.0 s.
  The warm-up blocked the event loop, which then saw the last renewal up to 3 s late.
- **Loading the bundles in a thread**, with the other steps at once: 14.2 and 16.2 s with 64 loops. The final code was
  not run with that many.
- Two of those runs also missed one or two of the six `before_record` kills, which makes a run invalid. The warm
  leader finished several switches while the starved lab was delivering one kill. No run of the final code did.
- Answering before the fence was not built, as the fence now takes one transaction.

### Safety

A standby only reads. Its journal has an epoch that no lease can have, and its driver has not fenced. It reads the
journal again after the election, which has waited for every append of its predecessor. A read also checks that the
last entry of the previous one is still there, because a database that was restored would otherwise leave the
standby's state ahead of the journal.

Without busy loops, the final code passed one run each of `smoke`, `crash` (3.4 s), `leader-stopped` (3.3 s),
`failover`, `patroni-stopped`, `majority-loss`, `old-disk`, `reboot-all`, `clock-steps`, and seeds 1 to 3 of
`chaos-small`. A first attempt at `clock-steps` did not start, because kept logs had filled the disk.
