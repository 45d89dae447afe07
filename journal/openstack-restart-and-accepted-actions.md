# A planned restart of nova-compute destroyed an accepted rebuild

**Found by** a model-run test of the OpenStack driver (openstack/08).

**Symptom.** A rebuild that got HTTP 202 just after the cordon ended in ERROR, with no fault.

**Cause.** The cordon waited for tasks once, and a disabled service still gets the actions on its servers.

**Fix.** The orchestrator calls the new `prepare_switch` and `finish_switch` around a host's switch, and the unpin does
the same. The driver locks the host's servers, then waits for their tasks and migrations. It records the IDs first, in a table of its own,
so the driver's state keeps its format. `uncordon` removes any lock that a crash has left.

**A failed attempt.** The first version knew its locks only by their `locked_reason`. On the real lab the rebuild
survived, but its save of the server erased that reason, and the server stayed locked.

| Option | Verdict |
|---|---|
| A pre-stop command that waits for tasks | Rejected: `_init_instance` sets every `rebuilding` server to ERROR, also one whose request arrived while the service was down. The window is the whole restart |
| A longer `graceful_shutdown_timeout` alone | Rejected: a stopping service gets no `network-vif-plugged` event, so the rebuild fails later |
| Locks from the cordon on | Rejected: hooks and partial drains would extend them to many minutes |

**Cost.** Tenants' actions on a host's servers get HTTP 409 during its switch and its unpin. Each server's action log
gains `lock` and `unlock`.

**Still open.** The lock is Nova's only refusal for one server. `check_instance_lock` exempts administrators, and
snapshots do not have it. Those are waited for until the switch begins, and can be lost during it. Nova also ignores
a tenant's own lock of a locked server, so that lock is gone afterwards.

**Tests.** `tests/drivers/test_openstack_restarts.py`, `tests/orchestrator/test_switch_preparation.py`, and for the
open part `tests/drivers/test_openstack_known_issues.py`.

**Reruns.** The script passed once on the real lab, with the first version. The recorded IDs have run only on the mock.
