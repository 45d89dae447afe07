# The first drain of an API replica failed the repeated preflight

**Found by** a model-run test on the real lab (openstack4/04): `hitless host defer` while the first control node waited
for an image import.

**Symptom.** The upgrade paused with "the backend glance-api has no other server that is UP". Any new pass repeats the
preflight, so a takeover or a resume at that time would do the same.

**Cause.** The driver ignores that problem once a node has selected the release. But a node drains its replica before it
selects one, for up to `stop_timeout_s`. The selections were also read only before the preflight's commands.

**Fix.** The preflight counts a healthy replica in `state drain`, and the selections are read again after the commands.

**Cost.** `check` no longer refuses a backend whose only other replica an operator has drained. The switch still does,
before it stops anything. Each preflight reads each node's status twice.

**Tests.** `test_openstack_node.py`, on a real HAProxy, and `test_openstack_current_state.py`, in `tests/drivers`. See also
[the lab's runs](../design/openstack-lab.md#runs-on-the-final-driver).
