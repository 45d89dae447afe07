# A recovery trusted what it had not read (fixed)

**Found by** model-run tests, named in the table, and by a review of the code.

| Find | How it showed | Cause | Fix |
|---|---|---|---|
| `recovery/12` | A rollback undid the expansion while a silent node served the new release. | The driver reported that node's release from the backup. | An unreachable member of an unread node confirms no release. |
| `recovery/15` | The expansion ran twice. | Writes counted their witnesses without the deferred hosts, and a recovery with them. | One count, of all nodes. |
| Review | A new term could miss a lost effect. | It accepted any five answers, which need not include a witness. | Before the cap or the schema changes, fewer than five nodes are unread. |
| `recovery/14` | A rollback ran the undo after the contract. | A node agent of 0.2.1 counted as having stored its header, and its replicas outranked the backup. | It is no witness, and is tried again each minute. A journal with a fleet ID ignores replicas. With replicas alone, an upgrade that has switched every node is irreversible. |
| `recovery/05`, `18` | Old cordons returned, or a healthy fleet "cannot tell its fleet". | The driver's state counted as restored for ever, or a journal with only cordons as empty. | The flag ends with any operation. The replica of a journaled cordon is ignored. |
| `recovery/08` | A cordon was lost after a disk's replacement. | A saved header was cached for the whole term. | Headers are read again in rotation, and after each failed call. |

**Cost.** With half of a fleet of up to ten nodes silent, no step runs, even if those are deferred. After a takeover with five silent nodes, the cap and the schema
wait for their return or deferral. An operation needs enough node agents of 0.3.0 or later once the fleet has its ID. An idle leader reads up to 128 headers a minute;
at 10,000 nodes, a node without a cordon is read every 156 minutes.

**Rejected.** Comparing each agent's session at each listing costs a request for each node and minute, and misses a deleted file.

**Wrong guess.** Leaving failed nodes to a retry loop delayed the header of a node that had just rebooted by 5 s, and a restore in that time repeated its maintenance.

**Tests.** `tests/orchestrator/test_recovery_witnesses.py`, `test_replicas.py`, `tests/drivers/test_static_silent_nodes.py`.
