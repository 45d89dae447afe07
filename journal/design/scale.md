# Thousands of hosts on one control plane

## First round

All figures are of **hollow** hosts (`python -m benchmarks.scale`), at 500 requests/s unless stated. "One VM" has 8 vCPUs for
everything. "Four VMs" has the hollow hosts and the load on one and a control node on each other, 2.2 to 2.5 ms apart.
These are all runs. Old and new were not alternated, and the changes were measured only together.

| Run | Before | After |
|---|---|---|
| Upgrade of 400, one VM | 13.4 s | 13.5 and 12.7 s |
| Its read p99, and before it | 59, 11 ms | 106, 8 ms; 40, 9 ms |
| Upgrade of 2,000, one VM | 125 s, 9 pause records, 1,999 hosts unreachable at once | 93 and 122 s, no pause, 96 and 275 unreachable |
| Its read p99 | 0.5 s | **0.8 and 2.0 s** |
| 4,000, one VM | All unreachable with no upgrade, twice | The same, once |
| Upgrade of 4,000, four VMs | Not run | 136 s, no pause, 79 unreachable, read p99 87 ms (16 before it) |
| The same at 5,000 requests/s | Not run | 180 s, no pause, none unreachable, **150,820 of 929,593 operations failed** |
| Migrations a second at 2,000, one VM | 8.4 | 87 and 53 |
| The same at 4,000, four VMs, 80 in flight | 0, with 107 retried calls | 42 and 55; 64 with 320 in flight |
| Create until running at 4,000, four VMs, p50 | 2.2 s; 6.4 s beside migrations | 0.3 to 0.4 s; 0.9 to 2.0 s |
| One conductor at 4,000, four VMs | 0.5 to 0.7 cores | 0.17; 0.36 after the upgrade |
| Hosts unreachable after a control node's loss, one VM | Not run | 0 of 400, 882 of 2,000; slowest request 5.0 s |

The ledger runs before the change planned to fill destinations, and had 14 and 32 reservations refused; later ones leave 4 MiB.
One `loss` run on four VMs is discarded: it asked the wrong machine to cut the power. The benchmark now refuses that.

## Changes, none of a cloud format

- Heartbeats are answered without a task, and the conductor collects garbage less often.
- A stopping conductor closes 640 connections at once and then 400 a second. That costs 13 s a control node at 4,000 hosts, and changes nothing at 400.
- The scheduler and reservations no longer load every host under the ledger's lock.
- Concurrent migration starts share a transaction.
- Conductors read revisions as a delta by `xmin`, and all of them once a second.
- `max_deferred_hosts` is omitted when unset, so journal format 1 still expresses other policies. An upgraded host is never deferred
  automatically, since the release may be the cause. Each deferral starts a new pass, which confirms the other hosts again.

## What limited the first round

1. **API at 5,000 requests/s.** The median is 48 ms with no upgrade and 4.3 s in one. The two failures that were printed are 30 s timeouts;
   the others were not classified. The cause is not isolated: the load and its balancer share 8 vCPUs with all hollow hosts, and each API is one process.
   Give the load a machine of its own, and count the failures by type.
2. **Makespan.** Of 136 s, staging took 25, the control nodes 39 and the hosts 64. Activation took about 1.
3. **Ledger.** A mean of 4.3 sessions wait for the lock. By the code, a conductor's batch holds it for up to 15 round trips and a reservation for 9.
   More migrations in flight barely helped, against the guess. Next: one SQL function for each in release 4, and one scheduler for each guest instead of three.
4. **A lost control node.** By estimate, 2.5 s of detection and 2,667 handshakes of 1.5 ms for each survivor exceed the 5 s of reachability.
   That needs one connection for each host, or several conductor processes.
5. **Overload does not end by itself**, as on one VM at 4,000. The likely cause is that a member answers a timeout with another handshake.

The load checks only each response's server and revision. Hollow hosts cannot reboot or soak, and the router answers their guests' probes.

## Second round: designs

**A lost conductor.** On 32 cores, 2,658 and 2,490 of 4,000 hosts were reported unreachable. The heartbeats were in the survivors'
handshake queues, so the fault was in the verdict. A conductor with such a queue now holds off the expiry of hosts' heartbeats.
That needs no format, and also protects members of older releases. Its price: a host that dies just then is reported up to 15 s later.
Considered and not built:

| Option | Why not |
|---|---|
| A standby connection for each member | Doubles the connections and the handshakes of an upgrade, and helps no older member |
| TLS session resumption | Python cannot share a ticket key between conductors |
| One connection for each host | A relay process on which every member depends; at 16,000 hosts the same queue |

**Overload.** A member that timed out closed its connection. It now races that connection against a new one. An overloaded conductor
serves established connections first, so the old one usually wins, and its long polls are not repeated.

**A conductor's switch.** The fixed 400 closes a second became a window of 640, advanced through an eventfd that the successor increments.
A message that asks members to move would be simpler to reason about, but released members cannot read it.

**The API.** At 5,000 requests/s the three API processes used 2.5 to 2.6 cores with no upgrade, and after a loss the two survivors were
saturated: a median of 1.0 and 1.7 s. A third of their samples were in the database client. Concurrent reads of servers now share a statement.
The most popular server gets 62 updates a second, so by computation a commit of 16 ms saturates its row lock and the waiters take the
whole pool; concurrent updates of one server now share a transaction. Batches of different servers could deadlock with the backfill.
One run on shared CPUs failed 27,969 operations, nearly all after `NotConnectedError` in the load generator, with the APIs at 0.2 cores.
So the generator was starved, as it may have been in the first round. It now has priority over the hollow hosts.

**The ledger.** The second design, `beb6bd9`, made a batch of reports one `DO` block, with the state machine still in Python: it read
without the lock, and the block verified each phase. It gained under 10%, and was removed. Likely causes, not isolated: the block is
planned under the lock, and its batch closes before the wait for the lock. Not built: functions in release 4, which would cache their plans but
leave releases 1 to 3 slow and repeat the state machine. Kept, and not timed apart: schedulers take turns on a lock of their own, and hosts' cordons share transactions.

**A start of 8,000 members** showed only with real hosts. Their requests filled the conductor's pool queue, and each began just before its
deadline, which terminated its connection. The heartbeat flush timed out, the conductors answered `isolated`, and the members' moves kept
them at 100% for the 100 s until the run was stopped. With a queue outside the pool, both later starts took 45 s and the one whose logs were read had no `isolated`.
**Wrong guess:** admitting fewer requests than the pool has connections. It cut migrations to 40 a second, which was first blamed on the block.

**The extension's first bound** counted extensions instead of time, so a sporadic queue could hide a dead host without end. A review found it.

**Routes** stay in one frame, since a released agent takes any reply as complete. The limit that mattered was the statement's timeout.

## Second round: runs

"Before" is `15f96db`. VMs were 3 ms apart, and a hollow lab had four of 8 vCPUs. These are all runs except small ones on overloaded CPUs.

| Run | Before | After |
|---|---|---|
| 4,000 hosts at 5,000 requests/s on one 32-core machine, upgrade | Stopped at 3,000 hosts after 139 s | Three runs reached the 250 s limit, which included 85 s or more of setup, and **their output was lost** |
| The same on VMs | | Stopped: the first machine's tunnel and load were saturated, and staging took 92 s |
| Upgrade of 4,000 on VMs | | One setup collapsed, before the request queue. Then: paused at 151 s with 668 hosts done, none unreachable |
| Unreachable after a loss, 4,000 | 2,658 and 2,490, on 32 cores | 572 and 403 on VMs, with both survivors at 0.9 to 1.0 cores for 20 to 30 s |
| The same at 2,000 | 882, on one VM | 0, on VMs |
| The same at 1,000, on 8 shared CPUs | 367, at 2,000 requests/s | 0, at 1,000 |
| Upgrade of 400 at 2,000 requests/s, alternated | 17.9, 18.1, 16.8 s | 12.9, **26.9**, 16.2 s |
| Its read p99 | 135, 112, 79 ms | 59, **136**, **129** ms |
| Upgrade of 400 at 5,000 requests/s, alternated on two labs: read p99 | 30 s with 2,356 failures; 21 s; one run unfinished at its 84 s limit | 1.1, 0.4, 1.0 s; no failure |
| Its read p50 before the upgrade | 935, 2,098 ms | 79, 62, 78 ms |
| Upgrade of 400 at 500 requests/s | 15.7 s, 53 ms | 15.0 s, 58 ms; 15.7 s, 50 ms |
| Migrations a second, 1,000 hosts, 80 in flight | 54.6, 59.5 | With the block: 37.7, 38.3, and with the larger queue 59.9, 63.7. Without the block: 39.6, and with the larger queue 54.6, 59.8 |
| The same with 320 in flight | 103.7, 99.6 | With the block and the smaller queue: 62.5, 59.7. At 4,000 hosts and 80 in flight: 13.9 |
| 2,000 real hosts, with the block and the smaller queue | | No start; 147.5 s, with the power loss too late and three G4 findings; 207.1 s, with 19 |

In the last real run the first eight G4 findings were within 1.1 s on four machines, and the three network nodes' machines of 2 vCPUs were
saturated. That suggests the path and does not prove it. No other promise failed. The API's batches gain at 5,000 requests/s, and nothing clear at 2,000 or less.
Each API process then still uses up to 0.9 cores.

## What limited the second round

1. **A conductor is one process.** On VMs 5,333 members' heartbeats take 0.5 to 0.7 cores, so after a loss little is left for handshakes.
   Next: one connection for each host, or several processes.
2. **A network node at 90,000 guests.** Its agent blocks for seconds in netlink while it installs routes, probably since the kernel compares each with the
   next hops of all 4,000 hosts. It then withdraws as superseded, and creates take 1.5 to 5 s. Next: next-hop objects.
3. **Staging** sends 3.7 GB from one process, before anything else starts.
4. **The ledger.** A migration takes five turns of a lock that is always held, and about 50 reads. A commit on these VMs is 7 to 10 ms by estimate.

Not measured: 10,000 hosts, CPU for each host with no load, `morrow.toml` against the release, and the checker on hollow runs.

## Third round: designs

The figures of this section are from one process on a shared machine, once each unless three are given.

**Installing routes.** 90,000 routes to 4,000 hosts took 23.1 s, 21 of them in the kernel. `perf` put 77% of the samples in `fib_find_info` and its
comparisons: its hash has the interface and the protocol but not the tunnel, so all hosts shared a bucket. A route now has one of 64 unassigned
protocols, chosen by its tunnel destination: 1.8 s. That released agents delete routes of any protocol was [wrong](../bugs/undeletable-routes.md), so the scope varies now.
Next-hop objects would remove the search, and were not built: they are further state to audit and delete, which no released agent knows.

**Wrong guess:** that this was what blocked a network node in an upgrade, which reinstalls no route. The blocking call on that path is the dump of the address maps.
It is quadratic: 0.2 s for 90,000 elements and 1.0 s for 180,000. An agent needed one in each audit after a create, and every 3 s beside an idle successor.
The pause itself was not reproduced on the old code.

| Change | Gain at 180,000 elements |
|---|---|
| After its own commits, the agent looks up only the changed keys | A comparison takes 17 ms instead of 950 |
| After a foreign commit, a thread dumps the maps, and the agent looks up the keys that differ | The dump blocks no route change or health renewal |
| Changes are merged into the expected set at the comparison | A route change no longer copies the set, which took most of its 25 ms |

A deletion during the thread's dump can make it skip one element. A skipped expected element is looked up; a foreign addition is missed
if it is that very element. Maps under 20,000 elements, which include Morrow's, are dumped without the thread. The comparison at activation still blocks.

**A lost conductor.** A heartbeat costs about 0.1 ms, so 8,000 members saturated each survivor, and two handshakes for each long iteration got 17% of
its samples. A member sends its next heartbeat on the reply, so the conductor sets the rate, also for released members. It now delays a host's reply for up to 1.75 s:
in proportion above 4,000 connections, and fully while handshakes are queued. The price is slack: a member times out after a stall of 0.75 s instead of 1.5.
More handshakes for each iteration were not tried, since longer iterations delay the conductor's own database calls.
The logs also showed members that timed out in a queue and then tried the lost conductor. The extension now outlasts the queue by 3.5 s, within its 15 s. The two were not timed apart.

**Staging.** The limit was not encryption. OpenSSL's output buffer never shrinks, so each connection faulted in and kept a bundle's size. For 1,000 connections and 930 kB, alternated:

| Writes | Sender's CPU time | Its peak memory |
|---|---|---|
| Whole | 1.88, 2.20, 1.80 s | 976 MiB |
| 64 KiB, chosen | 1.03, 1.23, 1.16 s | 145 MiB |
| 32 KiB | 1.14, 1.05, 1.26 s | 118 MiB |

## Third round: runs

These are all runs, with hollow hosts on one 32-core machine: 4,000 at 5,000 requests/s, or 400 at 500.
The first column lacks the last three changes (the merge, the conductor's and staging), and had a sampling profiler attached.

| 4,000 hosts, not alternated | Partial | All changes |
|---|---|---|
| Upgrade, with no pause, unreachable host or failed request | 164.5 s | 120.9 s |
| Its staging, control nodes and hosts | 24, 46, 87 s | 10, 40, 66 s |
| Its read p99, and before it | 146, 33 ms | 63, 31 ms |
| `plan`, twice; unchanged code | 2.3, 1.9 s | 2.2, 1.7 s |
| Migrations a second, 80 in flight; unchanged code | 42.7 | 45.6; 123.6 at 400 hosts |
| Unreachable after a loss | 554, and a create of 23 s | Below |
| Control nodes' cores with no operation, and the conductors' | 10.05, 1.49 | 9.74, 1.28; 2.36, 0.22 at 400 hosts |

| `loss`, alternated on another machine | `b3e8536` | All changes |
|---|---|---|
| Time that its vCPUs waited for the physical host | 2, 1, 90 s | 1, **321**, **152** s |
| From the guests' insertion to the end of the steady phase | 139, 147 s; the third run reached its 200 s limit | 33, 34, 41 s |
| Unreachable hosts | 38, 0 | 0, 0, 0 |
| Surviving conductors' cores | 1.65, 1.48 | 1.08, 1.49, 1.50 |
| Slowest request | 5.1, 5.0 s | 5.0, **25.0**, 5.5 s |
| Slowest create until running | 13.4, 8.2 s | 7.0, **23.7**, **16.1** s |

In the run with 25 s the API was overloaded before the loss, with a median of 0.6 s.

## What limits now

1. **The hosts' 66 s.** The leader uses 0.7 cores, and no function has over an eighth of its samples.
2. **The control nodes' 40 s** are 16,000 handshakes of about 2 ms, one conductor after another. Next: one connection for each host.
3. **The ledger.** In the ten commonest samples of its lock at 4,000 hosts, the holder waits for its client between two statements. Next: fewer round trips in a conductor's batch.
4. **An idle successor on a network node** makes both agents dump their maps every few seconds. Next: a layout with several smaller maps.

Not measured: 10,000 hosts, the slower VMs of the second round, and the checker on hollow runs.
