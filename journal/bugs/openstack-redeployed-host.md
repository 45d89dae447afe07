# A host that was deployed again after `host remove` was never upgraded

**Found by** a model-run test of the OpenStack driver (openstack/10).

**Symptom.** It served tenants, while `check` passed and `plan` omitted it.

**Cause.** A removed name was never cleared, and `check_cloud` did not consult the removed names.

**Fix.** Removal deletes all of the node's Nova services, so a service that is up later shows a new deployment, and
clears the name. `check_cloud` refuses any other service on a removed node. Cinder's and Neutron's services count for
nodes other than computes.

**Cost.** Such a node can be removed only once they are down or disabled. While a removed node is configured, each
listing of nodes makes a request to Nova.

**Test.** `tests/drivers/test_openstack_current_state.py`.

**Reruns.** None on the real lab.
