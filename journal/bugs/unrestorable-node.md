# A node that failed its gate was uncordoned, or downgraded after rollback had ended

**Found by** model-run tests of the connectors (connectors/25) and of OpenStack (openstack/01).

**Symptom.** After activation a failing node got traffic and never repeated its gate. On OpenStack a host was restored
past the irreversible step, and its guests lost 5 s of packets.

**Cause.** The restore looked only at the floor, and ended like an untouched maintenance if no release was left.

**Fix.** The floor and the rollback boundary decide before `NodeFailed` is journaled. Without a release to restore, the
node stays cordoned, and each `resume` repeats its switch and gate; a journaled failure takes the same path. A rollback
keeps such a host cordoned until the floor is lowered. A switch that the node has lost is repeated.

**Cost.** Past the boundary a failed node holds its slot until an operator acts.

**Test.** `tests/orchestrator/test_maintenance_exits.py`.
