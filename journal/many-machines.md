# Morrow's size on separate machines

400 hosts, 9,000 guests and 500 requests/s on 51 virtual machines: 8 cores each for the client, the
three control nodes and storage; 4 cores each for the six network nodes and for 40 machines of ten
hosts. The network was a user-space tunnel with a mean round trip of 2.2 to 3.3 ms when idle. It
could not go below 2 ms, so no delay was added. Two such labs, A and B, ran side by side.

## Every run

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

## What changed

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
   the failover took 22 to 24 s in runs 4 and 5. That is one run, and the mixed scenario was not repeated after it, so
   the A1 failure of run 5 is probably, not provably, fixed.
5. A scenario's faults on nodes are now matched with declarations, a machine sends its process
   history only when it changed, and a report's summary lists twelve pauses instead of 511.

## Left open

- **Morrow's probe rates.** They need about 65,000 packets/s through the one client, by calculation.
  Its tunnel has one thread, which used 55% of a core at 24,000. The probes would have to run on
  several machines.
- **G4 on these machines.** The check adds up the round trips above 20 ms, so it cannot tell a
  handoff from a stalled virtual machine or tunnel on the path. The limit was not changed.
- **A migration of 2 to 8 MiB takes 1.0 to 1.6 s** between its journal records, so a drain takes
  about 10 s. It was not profiled. During the drains of runs 4 and 5, the forecast was 0.7 to 3.3 minutes early.
- **A failover leaves little room in A1**: 22 to 24 s of its 30 s.
