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
(`test_fleet_without_an_upgrade_ignores_the_replica_of_another`).

A model-run test of the fleet ID found three more bugs.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| With an old disk and late node agents, a rollback passed the contract (two ways). | The leader saved replicas on the first nodes that answered. That created a new ID, or raised the revision once for each node, and so hid the later replicas. | It saves none before it has read every node, and creates a replica under a lock. | `test_no_replica_is_replaced_before_every_node_was_read` |
| A node that returned from another fleet lost its cordon. | Revisions of two fleets were compared. | The cordons beside a foreign schema replica are replaced. | `test_cordon_replica_of_another_fleet_removes_no_cordon` |

While one node is silent, missing replicas are therefore written only by the next schema step.

## A fleet without an ID

The same test (fixes-11/01) moved a node into a fleet before its first leader of this version. The fleet had no ID, so it took that
node's release, and switched every node to it without schema steps.

**Fix.** A schema replica lists its fleet's nodes. A state that 0.2.0 has written takes it only if it lists most of the nodes that the state
had then, and that are still in the inventory. The first leader saves their names, since a later one could not tell them from added nodes.

A cordon replica has the ID too. A recovery ignores it beside a foreign schema replica, and one with another ID removes no cordon.

**Cost.** A replica grows by the names of all nodes, and a change of the inventory rewrites it on each node.

**Tests.** `test_state_of_an_earlier_version_is_outdated_only_by_a_replica_of_its_nodes` and its neighbours.

**Undone.** An empty database at first compared the replica's nodes with the inventory. A test of that (fixes-12/01) lost the database
with one of two nodes, and replaced that node under a new name. The survivor's replica counted as foreign, and a rollback passed the
contract (`test_empty_database_takes_the_replica_of_another_inventory`).

**Rejected.** Ignoring a replica that few nodes have: a lost database beside new nodes, or beside agents of 0.2.0, looks the same,
and would then repeat schema steps.

A model-run test of the operator's tools found two more ways (tools4/01, 03), and one that this fix covers (tools4/02).

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| A fleet with an ID took a foreign replica if its own node agents started late. | Only nodes that answered counted for its ID. | Silent ones count too. | `test_silent_node_counts_against_the_replica_of_another_fleet` |
| A `rollback` on an old disk, while every node was silent, later undid a finalized expansion. | Lowering the cap created an ID and a revision, which hid the true replicas. | Until it has read one replica of its own, or every node, a leader saves one only for a command, and compares again before that. | `test_rollback_without_any_node_hides_no_old_disk` |

**Open until 0.3.0.** A fleet with a new database takes the state of a moved node that is in its first inventory
(`test_new_fleet_ignores_the_replica_of_another`). The database and every node are then exactly as after the other fleet has lost its
database and its other nodes, so only the operator could decide. So can moved nodes that outnumber those of a fleet without an upgrade. By reading, fleets that share an ID, because one was built from the other's backup, take each
other's replicas, and an old disk loses a later cordon of a node whose entry in the inventory has changed since.

## Since 0.3.0

[Headers on the nodes](../design/recovery.md) replace the mechanisms above. An empty journal takes a fleet's ID only if every node that
answers has it, and otherwise pauses (`test_new_fleet_takes_the_release_of_another_only_from_the_operator`). A journal with an ID ignores
other fleets' headers. An old disk of the database is now recognized with every driver.
