# A restored API replica stayed out of HAProxy

**Found by** a model-run test of the OpenStack driver (openstack/09).

**Symptom.** After a drain's timeout and a rollback, the replica was still in `DRAIN`.

**Cause.** Only the readiness command undoes a pre-stop command. After a failed one the unit still counted as serving,
so the restore and the rollback skipped it.

**Fix.** The node agent starts the unit, which leaves a running one alone, and runs its readiness command. Clearing the
ready flag instead would let the next switch ignore the failing pre-stop command.

The opposite mistake was a lead: the drain and the readiness command replaced an operator's `state maint`. Both now
leave it.

**Tests.** `tests/node/test_systemd_pre_stop.py`, `tests/drivers/test_openstack_node.py`.

**Reruns.** The script was not rerun. On the real lab, both replicas were UP after another failed pre-stop command.
