# Where the time goes at Morrow's size, after the first redesigns

## The question

Since [the first table](time-table-1.md), the node state machine, the ledger, the hosts' connections and the page path of migrations were
redesigned. Each was measured on one machine. Do they hold on separate machines at full size, and what do they gain there?

## What ran

Commit `382789b8`, on a new set of 39 machines of the same sizes. Both scenarios were copied with `releases = [5, "5.0.1"]`, so that the cloud ran at cap 5
throughout. That release has no backfill. The drain also had `waiting_interval_ms = 100`. It had neither copies ahead nor a failure budget.
The handoff's fast probes began earlier than in the first table, which [slowed a smaller lab](lab-run-time.md#dense-hosts) and was reverted.

**These machines were much noisier:** the racks' machines lost 12% and 19% of their CPU time in the mean, against 5% and 9%, and single ones up to 50%. None was replaced. With one run
each, the differences from the first table show neither a gain nor a loss.

| Run | Scenario | Result | What happened | Timing findings: shared, unshared |
|---|---|---|---|---|
| 5 | `morrow-handoff.toml` | fail | Paused after 71 s at 227 hosts: one host's gate lost 43 of 240 pings, on a machine with 26% stolen | 1,225, 3 |
| 6 | `morrow-drain-scaled.toml` | fail | A pause of 6 s for one host's heartbeats. Paused after 649 s at 385 hosts, for one guest's three timeouts | 14,984, 70 |

Neither has a finding about data, but 300 guests of run 6 lack a final check.

| | Handoff (run 5) | Drain (run 6) |
|---|---|---|
| Duration; limit | Unfinished after 71 s; about 6 s | Unfinished after 649 s; 377 s |
| Staging; control nodes; network nodes done | About 8; 9.3; 12 s | 10.8; 12.8; 14.7 s |
| Half, 90% and all of the *completed* hosts done | 37, 58, 64 s | 350, 586, 646 s |
| One host: p50, p99, maximum | 180, 1,100, 1,400 ms | 54, 126, 212 s |
| Of that, p50 | Preparation 21 ms, switch 78 ms, gate 61 ms | Migrations 29 s, reboot 20 s, waiting 0.4 s |
| One guest's pause: p50, p99 | 16, 759 ms | 66, 1,334 ms |
| API: p50, p99; p99 before | 26, 142; 101 ms | 21, 96; 216 ms |
| The slots' time | Switch and gate 86%, preparation 10%, empty 4% | Copying at the link's rate 31%, further time with a migration open 20%, rebooting 31%, waiting 8%, empty 10% |
| Racks' machines: computing, sending, disk, idle, stolen | 11, 3, 0, 74, 12% | 19, 4, 0, 58, 19% |
| Control nodes' machines: likewise | 22, 5, 1, 54, 18% | 30, 6, 1, 51, 12% |
| Network nodes' machines: likewise | 20, 10, 0, 58, 12% | 19, 9, 0, 56, 16% |
| Random pauses that the control would share | 37% | 32% |

## What it shows

1. **A noisy machine still ends a run.** Five of the six full-size runs stopped for an operator, each because of one host or one guest.
2. **The fixed cost of a migration is still there.** The medians were 1.3 s for 2 MiB, 1.6 s for 4, 2.4 s for 8 and 4.2 s for 16, within 10% of run 4.
   Several guests share a link, so these times include their turn; how much is overhead was not traced.
3. **Aborts rose** from 70 to over 200: 104 did not converge, and 100 were cancelled because a host or a rack was slower than the others. Two racks' machines had 41 and 48% stolen.
4. **The last hosts are again those of rack 18,** whose hosts are the largest. Four of the last five were there, and started after 490 s.
5. **The probes were not the only load on that rack's link.** It sent 5,300 packets/s in place of 14,400, and the control was still stalled on it for 39% of the run, against 44%.
   Its migrations alone may exceed what its tunnel carries while its guests keep the CPUs busy. The next run should give that rack a larger machine, or measure its tunnel's rate first.
6. The canary ran alone until about 50 s.

The 70 unshared findings were not traced. 54 are disk reads of the final check that got no answer within its 10 s.
