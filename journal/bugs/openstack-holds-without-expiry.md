# A node's failure in its switch held its servers' writes for good

**Found by** a model-run test of the holds, as a lead.

**Symptom.** Every write to the host's servers got HTTP 503, until an operator resumed the upgrade or released the holds.

**Cause.** The orchestrator calls `finish_switch` only once a switch has an outcome, and these holds had no expiry.

**Fix.** They expire after the sum of the timeouts of the host's switch, plus 600 s for its preparation. `generate` writes
that sum to `driver.toml` as `max_restart_s`.

A release as soon as the node agent is unreachable was rejected: behind a partition, the switch goes on. A short lease
that the leader renews was rejected for the same reason, and because a node's status does not show a running step.

**Cost.** With the default timeouts, the expiry is 79 minutes. `hitless release OWNER` ends a hold earlier.

The other half of that suspicion, a release that stopped at the first dead HAProxy, was fixed with fixes-5/06.

**Tests.** `tests/drivers/test_openstack_proxy_faults.py`, on a real HAProxy.
