# Morrow's size on separate machines

400 hosts, 9,000 guests and 500 requests/s on 51 virtual machines: 8 cores each for the client, the
three control nodes and storage; 4 cores each for the six network nodes and for 40 machines of ten
hosts. The network was a user-space tunnel with a mean round trip of 2.2 to 3.3 ms when idle. It
could not go below 2 ms, so no delay was added. Two such labs, A and B, ran side by side.

## Runs 1 to 8

"Mixed" is `morrow-mixed.toml`. From run 2 on, each guest got a ping every 10 s, an echo every 60 s
and a synced write every 50 s. "Fast" is `fast_interval_ms`.

| Run | Lab | Scenario | Fast | Commit | Result | Makespan | What happened |
|---|---|---|---|---|---|---|---|
| 1 | A | Morrow, full probe rates | 10 | `728d080` | no start | | 18,000 handshakes at once; the client's link dropped 49,495 packets, and the database observer timed out |
| 2 | B | Mixed, limit 4 | 10 | `728d080` | invalid | | Pings lost in the same burst. Then two machines had no idle CPU, 98,117 pings were lost, and the gate paused the upgrade after 12 s |
| 3 | A | Morrow | 50 | `3e2de1c` with fixes 1 to 3 | invalid | 107.3 s | No violation. The network nodes' check needs a probe every 40 ms. One host had a 215 ms gap in its probes, just as `hitless history` was run by hand |
| 4 | B | Mixed | 50 | as run 3 | invalid | 350.5 s | No violation; the same 40 ms. The two faults overlapped. Members were silent until 33 s after the power loss |
| 5 | A | Mixed | 35 | `8b1b641` | **fail** | 504.5 s | A1: 15 of 269,931 requests did not succeed within 30 s. The primary was also the leader. Members were silent until 42 s after the power loss |
| 6 | B | Morrow | 35 | `8b1b641` | **fail** | 71.0 s | G4: 75 findings, at most 284 ms. The first eight were on one machine that had 27 to 42% of its CPU time stolen; the others were not examined |
| 7 | B | Morrow, limit 2, power loss of the primary and leader | 35 | `42d748f` with fix 4 | **fail** | 85.1 s | A1 held and nothing paused. G4: six guests of one host, at most 296 ms, cause not found; a network node's machine had 22% stolen then |
| 8 | B | Morrow, on 50 machines | 35 | `e87ca60` | pass | 67.0 s | Without the machine that had its CPU stolen in run 6, and with fix 4 |

The mixed scenario changed twice. After run 2, its host limit went from 4 to 2, to halve the fast
probes, and its reboot from 3 s to 1 s, to make up some of that time. After run 4, the power loss
moved into the drains, where it cannot overlap the straggler, and from 20 s to the 26 s that were
declared. Its `[expected]` table did not change.

In runs 3 to 8, no ping, guest or acknowledged write was lost, and the upgrade was finalized.
Before the cluster, a rehearsal in three namespaces failed G1 and A2 falsely: a machine
begins to watch its processes while guests still start, and dropped those that it could not yet name.

### What changed

1. **The probes connect to 150 guests at a time.** On one machine a burst only queues. Afterwards
   the link's drop count stayed the same during the start.
2. **Hosts go to machines in blocks.** An upgrade takes one host from each rack in turn. With racks
   of 20 and 40 machines in round robin, those hosts were on just two machines, with all starting
   successors and fast probes: idle 0 and 1% there. The first guess, that the client's link was
   full, was wrong; the counters of every machine showed it.
3. **A machine with only hosts checks the network nodes once a second.** Twenty times a second from
   51 machines is 2,000 packets/s on each network node. Fixes 2 and 3 and the slower fast probes
   came together, so their separate gains are not known.
4. **A member stays on its conductor while the database is down.** This one is in the product.
   Every conductor then answers `isolated`, and a member moved on after each answer, so 1,600
   members repeated TLS handshakes throughout the outage, on the two machines that then had to
   serve the API's backlog. (This was read from the code; the handshakes were not counted.)
   Now a member moves once, which covers one cut-off
   conductor, and again only after 10 to 30 s. Time from the power loss until every member was
   reachable: 33 s and 42 s before (to the end of the pause), 26 s after (from the registry), of which
   the failover took 22 to 24 s in runs 4 and 5. That is one run; A1 then held in all four
   later runs of the mixed scenario.
5. A scenario's faults on nodes are now matched with declarations, a machine sends its process
   history only when it changed, and a report's summary lists twelve pauses instead of 511.

## Runs 9 to 17

The same layout on new machines, as one lab: 51 in run 9, and 50 afterwards. `fast_interval_ms` was
35. "Rates" is the share of the scenario's background probes: at 1/2, a ping every 2 s, an echo
every 10 s, and all the synced writes; at 1/4, every 4 s and 20 s, and half the writes.

| Run | Scenario | Rates | Commit | Result | Makespan | What happened |
|---|---|---|---|---|---|---|
| 9 | Morrow | 1/4 | `126bf7c` | **fail** | 68.2 s | G4: 9 findings, at most 238 ms. The eight listed were on a machine with up to 46% of its CPU time stolen, which was then removed |
| 10 | Mixed | 1/4 | `8218c37` | pass | 270.3 s | The primary was also the leader, as in run 5. Writes failed for 22.4 s |
| 11 | Morrow | 1/2 | `05dd8d5` | **fail** | 110.1 s | The backfill took 104 s (fix 6). G4: 86 findings, at most 536 ms. The eight listed were on a machine with up to 41% stolen; it and one with 53% were replaced |
| 12 | Morrow | 1/2 | `c492171` with fix 6 | pass | 62.0 s | The backfill took 20 s |
| 13 | Morrow | full | `a58faba` with fix 6 | **fail** | 61.5 s | The client's link dropped 291,740 packets, with up to 48% of its machine stolen. 95,846 pings were lost, and A1 and G3 to G6 failed |
| 14 | Mixed | 1/2 | `6f4e0b2` | **fail** | 290.5 s | G5: 11 pings lost at one instant, just after the finalization (fix 7) |
| 15 | Mixed | 1/2 | `5ea440b` | pass | 296.0 s | Writes failed for 22.7 s. The leader was on another node |
| 16 | Morrow | 1/2 | `4933e49` | pass | 51.5 s | Also has a change to how successors warm up |
| 17 | Mixed | 1/2 | `505181e` | **fail** | 300.3 s | G4: 182 findings, at most 805 ms; nothing else. 126 came in the nine seconds from the first network node's switch, while two network nodes' machines had 19 to 44% stolen. 56 came in three seconds near the end, while one machine of hosts had 36 to 53% stolen; their hosts were not examined |

No checker limit and no `[expected]` table changed.
Three machines were removed after failed runs, which favours the later ones.

### What changed

6. **The backfill sizes its batches by the server's time.** It aimed at 15 ms for three statements,
   round trips included. From a leader on another machine than the primary, those alone took about
   that long, so the size fell towards its minimum of 200 rows. It now subtracts one measured round
   trip from the one statement that converts rows: 104 s before, 20 s after. The cause was read from
   the code, and the two runs may have had their leaders on different nodes.
7. **The lab paces its final rule probes.** It sent one packet to each of 9,000 guests at once. The
   client's link dropped 731 packets in run 14, and none in runs 15 to 17.

## The time of a drain

In runs 4 and 5 a migration of 2 to 8 MiB took 1.0 to 1.6 s between its journal records, and a drain
about 10 s. Polling and process starts were the first guesses, and both were wrong. Timestamps in a
lab of ten hosts, on one overloaded machine with 2.4 ms added between its parts, showed this:

| Stage | Median, ms |
|---|---|
| Journal the start | 56 |
| Start the destination's process | 67 |
| Connect, copy and switch over | 141 |
| Clean up on the source | 139 |
| Five changes of phase, each a transaction and its delivery | 174, 272, 279, 350, 298 |

Every report takes the ledger's global lock, and holds it for each of its round trips and for the
quorum commit: 15 to 25 ms on separate machines. A migration caused over ten such transactions, so
the lock was always busy. Without any queue, the five changes would take about 130 ms and the whole
migration about 400 ms.

| Change, in order | Effect by itself, from one run each |
|---|---|
| A batch of reports takes a fixed number of round trips, and agents repeat no report that was accepted | A migration takes 1.65 s instead of 1.81 s on the overloaded machine |
| Rejected: 16 small guests share a link instead of 4 | Makespan 50 s instead of 58 s there, but a median pause of 76 ms instead of 20 ms |
| A switched migration yields three quarters of its rate; one statement records applied rules | None on ten machines: drains of 3.9 to 4.7 s before and after, since the lock was the limit |
| A batch stays open until it has the lock | 609 transactions instead of 816, and drains of 3.5 to 3.9 s |

Five labs of ten hosts on ten machines each then ran the code before (346c019) and after (2e30736),
three in that order and two in the other. Each run drained four hosts of 21 guests, one at a time,
with probes from other guests slowed to 200 ms. All ten passed. The medians, before and after:

| Lab | 1 | 2 | 3 | 4 | 5 |
|---|---|---|---|---|---|
| Drain, s | 4.3, 3.2 | 7.0, 3.0 | 4.6, 2.9 | 4.7, **5.0** | 4.0, 3.4 |
| Migration, s | 0.71, 0.63 | 1.13, 0.72 | 0.77, 0.66 | 0.78, **0.93** | 0.67, **0.69** |
| Pause, ms | 12.6, 8.4 | 10.0, 9.5 | 5.7, **8.7** | 10.8, **12.3** | 7.6, 7.6 |

In runs 14, 15 and 17, with two hosts draining, the median drain took 3.9 to 4.5 s and the median
migration 0.9 to 1.0 s. So drains gained more than single migrations, of which more now overlap.

## Left open

- **The ledger's lock still limits small migrations**, to about seven a second for the whole cloud at
  this round trip. Recording a batch in one stored function would hold it for the commit alone, but
  would repeat the state machine in SQL. Guests of real sizes spend far longer in their copy.
- **Morrow's full probe rates** exceed what one client's single-threaded tunnel carries (runs 1 and
  13). The probes would have to run on several machines.
- **G4 on these machines.** The check adds up the round trips above 20 ms, so it cannot tell a
  handoff from a stalled virtual machine or tunnel on the path. The limit was not changed. Runs 9,
  11 and 17 failed it where CPU time was stolen, which suggests the cause and does not prove it:
  run 15 passed with up to 51% stolen on one machine.
- **The forecast** was 0.7 to 3.3 minutes early during the drains of runs 4 and 5, and was not
  examined again.
- **A failover leaves little room in A1**: 22 to 24 s of its 30 s.
