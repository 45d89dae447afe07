# One connection for each host, heartbeat sessions, and several conductor processes

## Problem

Measured on 0.2.1 with hollow hosts ([scale.md](scale.md) has the earlier rounds):

- The control nodes' step took 15 s at 2,000 hosts and 36 s at 4,000: four TLS handshakes of 2 ms for each host, one conductor process at a time.
- At 10,000 hosts the loss of a control node made 3,501 hosts unreachable, with both surviving conductors at one core and other CPUs idle.
- A paced heartbeat had 0.75 s of slack, because the conductor set the interval and the member's timeout was fixed.
- Each member rewrote a row each second. Under a snapshot of 15 minutes at 400 hosts, `heartbeats` grew from 1 to 98 MiB, and a query from 3 to 423 ms.
- Each conductor read every node's revision each second, and queried once more before it loaded a changed state.

## The relay

| Option | Verdict |
|---|---|
| A fifth component on each host | One more interpreter on every host, and every member would depend on it |
| The node agent | It belongs to the orchestrator, which knows nothing of the cloud's protocol |
| The compute agent, with a direct connection as the fallback | **Chosen.** It has most of the traffic, and the direct path is needed anyway, for network nodes and beside release 4 |

- The relay's socket is in the descriptor store, so during a switch the neighbours' connections wait in the kernel. They go direct after 1 s without an answer,
  or when a heartbeat times out, and try the relay again every 1 to 3 s.
- The relay answers each heartbeat within 1.5 s, whatever the conductor does. Otherwise a lost conductor would send every neighbour direct, and bring back the four handshakes.
- It forwards only heartbeats that it has received since its last batch, so a stopped neighbour falls silent as before. It answers all neighbours when the conductor
  answers, and collects their next heartbeats for up to 100 ms. A window by age was considered instead: it adds up to 1.5 s to the detection, or takes 1 s from the slack.
- A request names no sender. The relay repeats `identify` before a request of another member, and the conductor starts handlers in order. That needs no format,
  works with a conductor of 0.2.1, and leaves the frames readable for the checker.
- Only the batch, `HostHeartbeat`, is new, and waits for the cap. Below it the relay forwards single heartbeats. The first plan turned the relay off below the cap,
  which would have cost three handshakes for each host at the moment of a rollback.

**What failed.** The first relay did not pass on abandoned calls. After a rollback a conductor answered a watch in version 5 up to 10 s after its member had
acknowledged cap 4. The checker's V3 found it in the upgrade from 0.2.1.

**Wrong guess:** that the relay's own cost would not matter. A host spent 0.7 ms a second on it, in a task and a timeout for each heartbeat. That is nothing on a real host,
but 7 cores for 10,000 hollow ones, and each hop through a lagging event loop delayed the heartbeat. The first run at that size saturated the machine (below).
Heartbeats are now handled without a task.

## Heartbeat sessions

A conductor process times its hosts' members in memory, and has one row that it renews each second. `session_members` changes only when a member arrives or falls silent.

- A column on `heartbeats` that names the conductor was rejected. A member that moves from A to B and back is lost when B clears the column, since A writes nothing new. Each process
  owns its rows instead, and so none waits for another's lock.
- A session outlives its process by 15 s. That replaces, for release 5, the extension of heartbeats while handshakes are queued, at the same price: a host that dies with its
  conductor is noticed up to 15 s late. A stopping conductor shortens it to 5 s.
- The process's clock for the members advances at most 1 s between two saves, so its own stall expires nobody.
- Each update has a sequence number. Without it, a delayed statement could list a dead member for good, and a restored dump would lack the members that came later.
- The members of control and network nodes keep their own rows. They are few, and a killed control service must be noticed in 5 s.
- A member's registration and acknowledgement are checked when it arrives, when its epoch changes, on a notification, and otherwise every 10 s instead of every second.
  So a member that a delayed registration has replaced registers again after up to 10 s. A removed one is told at once, and its reports are refused in any case.

A `HostHeartbeat` reply sets the next interval, from 1 to 3 s. The member times out after 2.5 intervals and expires after 5. Lag of the event loop lengthens only that interval.
It first lengthened the old heartbeat's too, which by reading halves its slack exactly when the conductor stalls.

## Several processes

Workers accept on the conductor's listening socket. A dispatcher that passes connections to the least loaded one was not built: a busy process accepts less by itself.
Workers are started as the cloud grows, one for each 2,000 members, so a small lab has none. They are no members, since they answer in each request's version.

Costs: 11 more database connections for each process, smaller batches of reports, and an uneven spread until the first switch. At 2,000 hosts the four processes of a node used
0.12, 0.06, 0.02 and 0.01 cores after the fleet had grown, and 0.06 to 0.14 after a switch.

## Watches and routes

A notification names the changed nodes, and their watchers load their state at once. One query a second still covers lost notifications. It returns only the rows whose `xmin`
is recent, but PostgreSQL scans `node_state` for them. An index would need a column that makes every update of that table non-HOT, and a check at each watch's
timeout would be 2,000 lookups a second at 10,000 hosts. Routes come in pages of 5,000 from version 5 on.

## What each change gains by itself

`benchmarks.reconnection --hosts 2000`, on 8 CPUs of a busy machine, with the four variants in turn. No run had an unreachable host. "Switch" is that of three conductors in
a row. It ends when the last connection is closed, so the time until each has a reply again follows it.

| Variant | Switch, s | Then every reply, s | After a kill, s | Idle conductors, cores | Idle database, cores |
|---|---|---|---|---|---|
| Release 4, one process | 15.1, 12.0, 12.5 | 1.6, 1.6, 1.6 | 4.8, 4.5, 4.3 | 0.57, 0.53, 0.57 | 0.18, 0.17, 0.17 |
| Three processes alone | 2.4, 2.7, 2.7 | 3.7, 2.8, 3.4 | 3.4, 2.6, 2.6 | 0.71, 0.69, 0.74 | 0.21, 0.20, 0.19 |
| The relay alone | 0.4, 0.3, 0.4 | 2.3, 2.6, 2.5 | 1.8, 3.0, 1.8 | 0.28, 0.28, 0.26 | 0.16, 0.17, 0.15 |
| The relay and sessions | 0.4, 0.4, 0.4 | 2.3, 2.7, 2.3 | 1.8, 1.7, 1.8 | 0.27, 0.28, 0.22 | 0.03, 0.03, 0.02 |

The members used 0.74 to 1.01 cores in every variant.

Under a snapshot of 60 s at 2,000 hollow hosts, the heartbeats' tables grew from 3.4 to 38.4 MiB with release 4, and from 3.4 to 3.6 MiB with release 5 (one run each).
The changes to watches and to routes were not timed apart.

## Whole runs

`benchmarks.scale`, from release 5 to a patch of it, with a limit of 40 and 2,000 requests/s, on an otherwise idle machine of 32 cores. One run each, with every other change
of 0.3.0 up to then. The figures of 0.2.1 are from 9 to 12 CPUs and 500 requests/s, so they show only the direction. No request failed.

| Hosts | Upgrade, s | Target | 0.2.1 | Preflight, staging, control nodes, hosts and the rest, s | Read p99 before and in it, ms |
|---|---|---|---|---|---|
| 2,000 | **34.8** | 20 | 48 | 3, 7, under 1, 25 | 14, 18 |
| 4,000 | **78.8** | 40 | 107 | 4, 17, 3, 55 | 19, 25 |

The leader used 0.97 cores in both. A host's maintenance took 105 to 115 ms at the median, so at 75 to 80 hosts a second only 9 of the 40 slots were in use.
With all of them, the hosts would take 5 and 12 s. So what limits now is the leader's CPU time, about 12 ms for each host, and then staging.

| 10,000 hosts, 225,000 guests | Unreachable hosts | Other figures |
|---|---|---|
| Steady | 0 | Conductors 2.6 cores, PostgreSQL 3.3; read p99 28 ms |
| All conductors stopped for 10 s | 28, in one sample | None from 4.1 s after they continued |
| A control node's power loss | **0** (0.2.1: 3,501) | Slowest failed attempt 4.0 s, the proxy's timeout; 5.02 s with the client's retry after 1 s |

**No upgrade of 10,000 hosts has finished.** The one attempt preceded the cheaper relay. Its machine lost 4 cores to its host, and it paused for unreachable members in the preflight
and in staging, where it was stopped after 400 s. The hollow hosts share the CPUs with the control plane, so that run does not show which side was late.

The other runs, on 8 CPUs of a busy machine: 600 hosts in 18.7 s (release 4: 25.4 s), and 2,000 in 74.4 and 69.2 s. The first of those two, also before the cheaper relay, had 59 hosts
unreachable for a moment, and the cause was not isolated. A run of 1,000 paused at its end on a defect of the hollow hosts. Losses at 1,000 and 2,000 and a stall at 2,000 left no host unreachable.
