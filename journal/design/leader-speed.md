# Upgrades of 2,000 to 10,000 hosts, and Morrow against 0.2.1

**Problem.** An upgrade of 4,000 hollow hosts had paused for an unknown cause, and none of 10,000 had finished.

**Method.** `python -m benchmarks.scale upgrade --hosts N --requests-per-s 2000` on machines of 32 vCPUs that ran nothing else. Each block of rows is another machine. Every run is listed.

## Three defects

| Defect | How it showed | Its fix alone |
|---|---|---|
| Each call's timeout was a closure that referred to itself, so every reply stayed until a garbage collection | Hollow hosts kept each staged bundle. A virtual machine's first use of memory is slow, and they missed heartbeats | 2,268 to 80 kB kept for each fetch, in one process |
| [A network node stalled beside its successor](../bugs/stalled-network-node.md) | 10,000 hosts paused in staging | [Below](#the-network-node) |
| [A closed relay kept a member](../bugs/closed-relay-keeps-a-member.md) | A run of 1,200 hosts paused for good | Its test fails without it |

`test_hollow_hosts`' one pause on a starved machine was not reproduced. It resumed by itself, so it was not the third defect.

## Runs

| Code | Hosts | Duration, s | Staging; hosts, s | Read p99 before; in it, ms | CPUs stolen |
|---|---|---|---|---|---|
| Before (`5993e42f`) | 2,000 | 26.5 | 6.0; 15.7 | ?; 314 | 2.5 |
| | 4,000 | 71.4 | 26.0; 37.5 | ?; 876 | 2.8 |
| | 10,000 | Paused twice in staging, and was stopped after 400 s | | | About 2.5 |
| The first two fixes, and the cordon's round trip | 2,000 | 24.3 | 4.8; 15.4 | ?; 32 | 0.7 |
| | 10,000 | 160.4, with 39 hosts unreachable for 2 s | 43.8; 99.0 | ?; 29 | 0.3 |
| Before, alternated with the next row | 2,000 | 22.9, 19.9, 24.1 | 4.8, 2.7, 3.2; 14.4, 13.4, 16.8 | 13, 12, 12; 27, 27, 33 | 0, 0, 0.4 |
| All changes | 2,000 | 20.6, 20.5, 20.0 | 2.8, 2.7, 2.7; 14.1, 14.2, 13.8 | 12, 13, 13; 23, 25, 27 | 0 |
| | 4,000 | 45.7 | 5.1; 32.6 | 15; 28 | 0 |
| | 10,000 | 132.4 | 24.8; 91.8 | 20; 24 | 0 |

The targets of 20, 40 and 120 s are missed by up to 3, 14 and 10%. **At 2,000 hosts the gain is inside the old range.** The new runs vary less, and their slowest create took 0.3 to 0.4 s instead of 0.8 to 1.2.

| Smaller change | Its gain alone |
|---|---|
| A cordon is sent with `BEGIN` | Three round trips instead of four; not timed |
| Sources of a bundle are tried again after 16 failed fetches | None shown. **Wrong guess** for the slow staging: the leader used 0.44 cores in it |
| A source's address comes from its connection, so staging no longer lists all nodes every 2 s | Not timed |
| Prestarted nodes are skipped without a Python loop | At most the 2% of the leader's profile that it had |
| The hollow hosts' allocator keeps its buffers; this changes only the lab | A fetch: 8.3, 8.7, 8.9 to 6.2, 6.7, 5.8 ms of CPU time, and 900 to 33 page faults |

## What stands in the way

**The hosts' step is the leader's one core:** the three servers use 0.94 to 1.06 cores in it, or 7 to 9 ms for a host. In a simulation, all its decisions and records take under 1 ms. The profile of a real leader is flat: 16% in about
26 calls to each node, 12% in database statements, 7% in the gate's 44 packets, 3% each in httpx and in the journal's follower, and 5% for the dashboard and the forecast. The next steps, each worth an estimated 3 to 6%, are one call for a gate's five queries,
a lighter client for the health request, and a dashboard snapshot that is not rebuilt for the whole fleet. Two cordon batches at a time were rejected: a cancelled cordon could then commit after its uncordon.

**Staging is the lab's CPUs.** The hollow hosts receive every copy on one machine, which is then at 25 to 26 of its 32 vCPUs.

## The network node

`python -m benchmarks.network_node 225000`, with up to ten creates a second, alternated three times. The other changes do not concern it. A time limit cut off one run's switch.
The longest stall of the event loop, in seconds; a member counts as unreachable after 5:

| Phase | Before | After |
|---|---|---|
| Beside an idle successor | 6.1, 11.2, 5.5 | 0.8, 1.0, 0.9 |
| The successor's start | 5.6, 6.9 | 0.8, 0.9, 0.9 |
| Its gate, which lasts | 3.6, 3.4 | 0.7, 0.8, 0.6 |
| The successor's load | 18.9, 20.9, 19.4 | 13.3, 24.5, 14.6 |

An audit and the switch still read all routes on the loop. The successor's load also blocks its own loop, before it is a member.

## Morrow, one host at a time

`python -m benchmarks.upgrade scenarios/morrow.toml` upgrades, rolls back and upgrades again in one lab. The first two rows ran in turn on one machine, **one lab each**, since a lab takes over 7 minutes. Both were stopped before their verdicts.

| Code | Upgrades, s | Rollback, s | Host p50, ms | Host p99, ms |
|---|---|---|---|---|
| 0.2.1 (`a0dbd42`) | 62.3, 57.5 | 53.2 | 75, 79, 81 | 716, 513, 547 |
| All changes | 40.9, 47.2 | 43.1 | 73, 82, 78 | 142, 167, 169 |
| The first two fixes, on another machine; its verdict was `fail` | 50.9, 39.6 | 36.2 | 73, 67, 69 | 680, 178, 140 |

So an upgrade takes three quarters of 0.2.1's time, and not a third. The tail has shrunk, and the median has not. A rollback was shorter than the mean of its lab's upgrades each time. A further lab did not finish its start, with 17 CPUs stolen.

| Part of a host, in the second row's first upgrade | p50, ms | p99, ms | Sum, s | p50 at [a quarter of the size](serial-path.md#commits) |
|---|---|---|---|---|
| Journal and cordon | 17.5 | 77 | 7.9 | 12 |
| Switch; its agents serve after 22 to 25 ms | 33.2 | 68 | 14.2 | 20 to 22 |
| Gate | 18.4 | 50 | 8.2 | |
| Gap to the next host | 1.2 | 164 | 2.4 | |

The machine had 25 busy vCPUs, and the same work takes half as long again as in the smaller lab. Even that lab's 50 ms would give 25 s, so 20 s needs less work in the switch and the gate, and not only more CPUs.

**Wrong guess:** that the gaps wait for baselines, whose lead falls from 16 hosts to 3 once they are a second old. With a limit of 2 s, the second row's gaps summed to 2.4 to 4.6 s, against 1.3 to 3.1 in the third. It was reverted. The successors' warm-up is the next suspect.

## The ledger and the API

| Measure, 2,000 hollow hosts unless stated | Result | Target |
|---|---|---|
| 1,000 creates at 7,000 hosts, until the last one runs (`5993e42f`) | 1.33 s | 3 s |
| Migrations a second after an upgrade has spread the connections: 100 and 400 in flight | 346 and 441 | 500 |
| A migration with 3 ms added to each round trip: p50; p99 | 327; 508 ms | 300 ms |

Each is one run, and the ledger's code is unchanged. The machine had 20 to 22 busy vCPUs.

**Late refusals were the lab's.** It gave each HAProxy one thread, while a deployed one has a thread for each CPU. [The earlier runs](overload.md#result) could not tell the proxy from the load generator, whose own delay is now measured.

| Threads, one run each | Peak; served at five times that, requests/s | Refusal p50; p99, ms | The generator's delay p50; p99, ms | Recovery, s |
|---|---|---|---|---|
| 1 | 8,027; 8,084 | 257; 461 | 1; 37 | 2.4 |
| 3 (`--proxy-threads`) | 7,752; 7,571 | 1; 6 | 1; 4 | 1.1 |
