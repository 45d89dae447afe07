# A migration lost the packets that were still on their way to its source

**Found by.** Every drain of 400 hosts on separate machines had lost pings that the control probe did not share, mostly on the rack with the largest hosts. They were put down
to that rack's full link. In [the last one](../measurements/time-table-5.md), the history separated pings that were answered late from those that were never answered. All 90 of
the latter that came from outside belonged to 18 of its 10,501 migrations. Each time they were the last ones before the new route, and 16 of the 18 left that rack.

**Cause.** A network node reported a route as soon as it had written it. The migration then completed, the source's network agent removed the port, and its hypervisor stopped
forwarding 20 ms later. A packet that had left on the old route and waited in a queue arrived after that. The management traffic takes another path, so it can overtake it. 0.2.1 has the same bug.

**Fix.** Before a network node reports a moved route, it pings the previous host's tunnel address. That ping queues behind the guest's packets, so its reply shows that they have arrived. It repeats
every 100 ms and gives up after 1 s, when G5 counts a packet as lost anyway. No message or format changes, and the tenant network already had to pass pings.

| One-way delay from network nodes to hosts | Pings lost before | After |
|---|---|---|
| 1 ms | 0 of 2,476 | |
| 80 ms | 75 of 3,832 | 0 of 3,395 |
| 300 ms | | 0 of 5,662 |

Each figure is one lab of four hosts with 25 migrations. **The fix has not run at full size.**

| Other option | Why not |
|---|---|
| The source forwards for 1 s | Every migration would hold its slot and its memory that much longer, and the source's network agent would have to keep the port too. |
| The source waits for an answer from each network node | It needs a new message between two of the host's agents, behind the cap, and more pings. |
| The source sends late packets back to a network node | It changes the filter on both, and a stale route could loop. |

**Cost.** A report waits for one round trip on the tenant network. Reports are in order, so a congested source delays the other migrations and the creates of that moment too, by at most 1 s.

**Not covered.** A queue for each flow, or several paths, can let the ping overtake a packet. A network agent that is replaced between the move and its report does not ping.

**Tests.** `tests/agents/test_moved_routes.py`, and `tests/lab/test_late_packets.py` in `make chaos`.
