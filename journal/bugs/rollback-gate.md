# A rollback uncordoned the node in maintenance without its checks

**Found by** a model-run test of the connectors (connectors/22).

**Symptom.** The rollback ended as `rolled_back` with a node that failed `ROLE.check`.

**Cause.** The gate of a maintenance that a rollback took over checked only versions.

**Fix.** It also runs the driver's checks and the `check_host` hooks. Those that fail before the restore are journaled
as `NodeFailed`, and excused as for any node of a rollback. The API is not checked, since the rollback may have yet to
repair it.

**Cost.** Two more rounds of checks for such a node.

**Test.** `tests/orchestrator/test_maintenance_exits.py`.
