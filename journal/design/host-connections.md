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
