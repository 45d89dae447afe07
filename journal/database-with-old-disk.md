# A journal database with an old disk repeated a finalized upgrade

**Found by** a model-run test of the operator's tools (tools3/01).

**Symptom.** With the static driver, the database returned with a snapshot from before an upgrade. `resume` repeated the expand
step, which erased every row, and `rollback` went past the contract.

**Cause.** The replicas on the nodes were read only after a restore or on an empty database. A physical copy looks like neither.

**Fix.** Once no recovery is due, the driver reads a node's replica when that node first answers a leader, and then every minute.
No intact state has a lower revision than a replica. If this one has, the driver marks the database as `journal restore` would,
which ends the term, and the next leader recovers. Every plan and pass lists the members first, so no step precedes the comparison.

**Cost.** Two small requests for each node and minute. Drivers have another optional method, `watch_state`.

**Limit.** OpenStack's driver keeps no replicas, so the runbook's warning against physical copies stays for it.

**Test.** `test_database_with_an_old_disk_reopens_no_rollback` in `tests/drivers/test_static_recovery.py`.

**Reruns.** tools3/01 passes.

**Rejected.** Calling `recover_state` at each takeover: it waits for hung nodes, and misses nodes that boot after the leader.

## Two bugs of that fix

A model-run test of the fix found both (fixes-8/01, 02).

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| After an edit of the inventory, an old disk went unnoticed. | Each changed node raised the revision, past the replica's. | A replica raises it by 2^20, and is compared with the revision at the start of the term. | `test_changes_of_the_inventory_hide_no_old_disk` |
| A node that came from another fleet made the leader adopt that fleet's version, without any fault. | Its replica had a greater revision. | Replicas carry a fleet ID. After a lost database, the ID of most replicas counts. | `test_replica_of_another_fleet_is_ignored` |

A fleet that had never had an upgrade still had no ID, and took a moved node's version. It now gets one from the first recovery in which
every node answers without a replica, and each node without one counts for that ID
(`test_fleet_without_an_upgrade_ignores_the_replica_of_another`). A new database whose first inventory has such a node cannot be told
from a lost one. By reading, an old disk loses a later cordon of a
node whose entry in the inventory has changed since.
