# A recovery went on without the replicas, or misread them

**Found by** a model-run test of the operator's tools (tools3/02, 04, 06 to 09) and a model's reading of
[the recovery from nodes](backup-lacks-driver-state.md). All concern the static driver after a lost database.

| Symptom | Cause | Fix |
|---|---|---|
| A backup from before the first upgrade, restored after a start on an empty database, ended the recovery while all nodes were down. The upgrade ran again (02). | The empty journal is a prefix of any, so the initial state counted as intact. | A state without any upgrade always counts as possibly lost. |
| An upgrade was adopted without its replicas if the nodes returned between two reads (08). | Only a restored journal waited for silent nodes. | Every adoption waits for them. |
| A node that returned during an attempt lost its cordon (09). | It had missed the first request, and answered the one whose failures count. | It counts as silent for that attempt. |
| After nodes were added to the inventory, a cordon was dropped (04). | A recreated record's revision was its index, and could exceed the replica's. | The first registration gives every node revision 1. |
| A node that was deferred during the recovery lost its cordon (06). | Its replica was never read. | It is read when the node returns. A lost maintenance's cordon becomes `failed`. |
| The defective release was adopted as the correction, if its name sorted last (07). | An empty database has no order of bundles. | The replica has the order in which the releases have used a schema step. |
| The contract of a release with only contract steps was skipped. | Before its first step, its state equalled a patch's. | The commit saves those steps as due. |
| Before the first upgrade, a hung node delayed every command. | Each attempt held the command lock for its timeouts. | The node is polled without the lock. |
| A node with a full disk could not be cordoned. | Its replica could not be saved. | For a role without commands, that is no error. |

**Cost.** A restore from before the first upgrade waits for every node, even on an intact database. A cordon whose replica was not saved
is lost with the database, unless a later comparison has saved it.

**Limits.** If one of two releases has used no schema step, their order is still guessed from the names. The pause shows it, and
`rollback` undoes both. A hung deferred node still delays each schema step by one timeout.

**Tests.** One for each row, in `tests/drivers/test_static_recovery.py`.

**Reruns.** The six scripts pass.

**Failed.** Treating any database without an upgrade in its journal as lost, in `journal restore`: an earlier restore can have
removed those entries.
