# A planned restart of nova-compute destroyed an accepted action

**Found by** a model-run test of the OpenStack driver (openstack/08).

**Symptom.** A rebuild that got HTTP 202 just after the cordon ended in ERROR, with no fault. After a first fix, a
snapshot, a tenant's lock and an administrator's action could still be lost.

**Cause.** The cordon waited for tasks once, and a disabled service still gets the actions on its servers. Nova's
`_init_instance` takes every task for an interrupted one, also one whose request is still in the queue.

**Fix.** No such request reaches Nova during the restart. Around a host's switch and its unpin, the driver has every
HAProxy delay the writes to `/servers/ID` of that host (`deploy/openstack/hold-requests.lua`). It then waits for the
requests that HAProxy had forwarded already, and for the servers' tasks and migrations. The delayed requests go on
when the restart ends. `uncordon` ends any hold that a crash has left, and `check` probes for the rule.

| Option | Verdict |
|---|---|
| A pre-stop command that waits for tasks | Rejected: the window is the whole restart |
| A longer `graceful_shutdown_timeout` alone | Rejected: a stopping service gets no `network-vif-plugged` event, so the rebuild fails later |
| Nova's lock of each server | The first fix, now removed. `check_instance_lock` exempts administrators, a snapshot lacks it, and `lock` ignores an owner's lock of a locked server. A task's save also erased `locked_reason`, which left a server locked on the real lab |
| A task state, written into Nova's database | Rejected: it writes behind Nova's back, and does nothing for Cinder |
| A refusal by an HAProxy rule, without Lua | Rejected: tenants would see errors in every host's switch |
| Holds in an HAProxy map | Built and replaced: a reload emptied the map. The script keeps its state in a file |

**Bugs of the fix.** A model-run test of it found two (fixes-5/06, /07). A dead standby HAProxy left the holds on the
active one for the whole pause. Now every HAProxy must answer first, a failed preparation ends its own holds, and a
release goes to each HAProxy that answers. And `host uncordon` ended the holds of a running switch, as it had ended the
locks. Now only the uncordon of the last owner that restarts hosts does.

**Cost.** HAProxy needs Lua and two more settings, and the hitless servers must reach its runtime API. A host is not
switched while one HAProxy is unreachable. An action waits for the rest of the restart, and gets HTTP 503 after 100 s.
A client that bypasses HAProxy has no protection. Later fixes made the holds
[outlast a reboot](openstack-holds-and-reboots.md) and [expire](openstack-holds-without-expiry.md).

**Tests.** `tests/drivers/test_openstack_restarts.py` has a real HAProxy in front of the mock.
`tests/orchestrator/test_switch_preparation.py` checks the calls, and `tests/openstack/test_driver.py` restarts a real
nova-compute under a snapshot and a lock.

**Reruns.** See [the lab's runs](../design/openstack-lab.md#runs-after-the-fixes-of-021).
