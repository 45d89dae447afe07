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
