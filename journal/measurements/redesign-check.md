# An independent check of the page path, the ledger, staging and the operator's constraints

**Found by** a model that wrote none of this code. It started from the code behind each promise. Runs are simulated unless they name real processes.

## Findings

| Finding | Effect | Test |
|---|---|---|
| A slice that only a cancelled last round had sent was never sent again once `MADV_REMOVE` made it a hole. | **Stale RAM** | `migration/test_stale_memory.py` |
| `munmap` discarded the marks of written pages. | **Stale RAM** | The same |
| A damaged source stayed in the rotation of shared staging, and its damage counted against the reader's disk. | The leader sent 82 of 200 copies, and now 17 (modelled) | `node/test_faulty_sources.py` |
| A deferred host that returned was still counted as unavailable, which exempted it from its disruption budget. | Two hosts down under a budget of one | `orchestrator/test_returns_under_constraints.py` |
| A host that was lost after its intent, and returned in a blackout, was switched or rebooted at once. | A broken blackout | The same |
| A request for a reboot was repeated for the reboot's whole timeout, whatever the time. | A reboot after the window | The same |
| A rollback that was refused for its policy left the upgrade paused. | A refused command had an effect | `orchestrator/test_refused_policies.py` |
| A host that fitted no window paused every night, with the remedy to wait, and raised no alert. | A campaign without an end | `orchestrator/test_schedules.py` |
| A rollback drained a dead host, and three failed migrations then needed a `resume`. | A pause in place of a deferral | `orchestrator/test_random_constraints.py` |

Each is fixed. One more is now a documented exception: a host that is in maintenance when a rollback begins, and returns later, is restored even in a blackout or outside the
window. It can first get the upgrade's pending switch.

Both ways to stale RAM need a guest that removes or unmaps its own RAM during a migration. They were shown with the tracker, senders and writers on a real
process, and not through a whole migration.

## What held

| Subject | Method | Runs |
|---|---|---|
| Deltas, zero pages, holes and the parallel scan | A real process stores, reads, drops, pages out, collapses, protects and removes pages. The RAM is compared after each last round, in both formats and on 1 to 3 streams. | 60 seeds. Two found the first bug, and pass now. |
| The ledger's early commit | Real PostgreSQL: eight drains, a scheduler and a cache of hosts, while the standby stops, the primary is lost and the standby is promoted | 2. Without the barrier it fails 3 of 3. |
| The shared commits of the serial path | Either write is lost, unanswered or late; the leader dies or stops; then a rollback, a pause, a deferral or an outage | 480, of which 16 fail: see below |
| Slow and dead sources of a bundle | A model of 200 nodes | The leader sends 16 and 17 copies. |
| Periods | Compared with a wall clock at 8 changes of UTC offset in 7 zones | 320 periods |
| Windows, blackouts, stages, selections and budgets together | Checked on the nodes' effects, with outages, takeovers, full fleets, slow links, notices and rollbacks | 2,400: see below |
| `host rollback`; the emergency patch | At random records, with pauses, outages and takeovers | 2,000; 400 |
| A migration's lost host | Real processes at cap 5, with copy ahead and the checker. Hosts were cut from the control network, or lost their compute agent, for 24 or 40 s. In one run the database's primary was killed 10 s later. | 3 runs with two faults each; no violation |
| The journal beside 0.2.1 | The JSON schemas of both versions were compared. Each new field of the policy and each new pause reason needs format 3. | |

Before the fixes, 24 of 1,300 campaigns failed, for returning hosts and for a host that fitted no window. Of 1,100 after them, 20 stopped the test: 12 for a host that fitted no window, which
now needs an operator; 5 for the documented exception; 2 for the dead host in a rollback; and 1 for a host that was still down, and kept its idle successors.

The serial path's 16 failures are one case: a cordon that commits 20 s late, after the same leader's retry has succeeded. The built-in driver cannot do that, since a late `COMMIT` holds the host's lock.
The test omits the case. A driver that guarantees `exchanges_cordons` needs the same property.

The ledger's locks, the frames' authentication and the roles of the API's endpoints were read, and no fault was found. Their owners' tests already damage each record and remove each lock.

## Not covered

- No new run with the real daemons of 0.2.1. The existing ones in `tests/upgrade` cover the upgrade and its rollback.
- QEMU guests; a host that loses power in a migration. The lab runs did not confirm in which phase each fault hit its migration.
- Token expiry and the dashboard were only read. The planner's changes were exercised only by the random campaigns.
