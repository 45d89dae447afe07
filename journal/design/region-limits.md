# What a region of real processes found in the control plane

**Problem.** Hollow hosts had passed every benchmark at 2,000 hosts. The [first run with real ones](../measurements/time-table-4.md) needed an operator twice, and then
filled 27 of its 100 slots while the primary used over four CPUs and the leader a quarter of one. Hollow hosts do not reboot, have one network node and three control
nodes, and none is half alive. The costly statements were found by sampling `pg_stat_activity`, and then timed on a dump of that database: 2,000 hosts, 60,000 guests, 16 network nodes.

## Changes

Times are medians of 13 executions of a prepared statement, on a busy machine.

| Change | Cause | Before | After |
|---|---|---|---|
| An index of the unplaced guests by tenant | Each create counted its tenant's pending guests by scanning all guests. A backlog so made creates costlier, which starved the scheduler. | 285 creates/s, and 125 placements/s, on seven CPUs | 1,150 and 330, when it was added to the running cloud |
| The same by arrival | Each batch of 200 sorted the backlog | 45 ms with 20,000 pending | 3.6 ms |
| The routed guests are found by lookups for each network node | A join scanned all hosts, and `EXISTS` became a hash of all members. It runs after each report of each network node. | 13 ms | 0.9 ms |
| The same, with one network node unreachable | `EXISTS` scanned all guests for each such node | 157 ms; 2.1 s with all 16 | 1.2 ms |
| Leftover members are sought only on the nodes with an unreachable member | In a drain some host always reboots, so each listing grouped all members | 36 ms | 3.1 ms for 100 nodes |
| One statement for named hosts and one for all, to find the responsive ones | The generic plan of `$1 IS NULL OR node = ANY ($1)` scans all members | 22 ms for 100 hosts | 4.8 ms |
| `max_connections` is 130 for each control node | Five nodes held 390 of 400, so the first successor got none and the upgrade paused | Paused | The control nodes switched in 5 s, without API load |

After the next run, due migrations are found by their partial index too: `migrations` had 235 scans a second, and grows with each one. Its gain was not measured.

Three more remove waits for a sick host. They were read from the code and the journal, and their gains alone were not measured:

- **The planner's refreshes are shared.** Each drain and each selection refreshed the fleet in turn, under one lock, so a selection waited for every refresh ahead of it. Those that wait now share the next one.
- **A node agent that times out is asked for leftovers ever less often,** up to every 30 s. Each listing of the members waited 0.5 s for one of 60 half-alive hosts.
- **A soak no longer waits for the observation of an unchanged host.** Any node that was being observed held every soak's end, since it might have reverted. Hosts that were deferred and readmitted in turn kept a soak of 0 s open for 46 s.
  A host that has not changed cannot have reverted.

## Not changed

- **Admission is serial:** refresh, search, baseline, commit. The scaled drain needs five hosts a second, and the real-sized one a host every 6 s.
- **A host with a congested link changes its uplinks four times a second,** because one answer readmits a network node. On the machine of 60 hosts that collapsed, their network agents used a CPU. A delay before the return would lengthen every network node's maintenance.
- **Network nodes switch one at a time,** in 3 s each with 60,000 routes.

## Wrong guesses

- That the leader would be the limit, as it is for hollow hosts.
- That the scan in each create was a plan cached while the table was empty. It outlived an `ANALYZE`.
