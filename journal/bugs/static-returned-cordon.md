# A removed node returned without its cordon

**Found by** a model-run test of the clients (clients/11).

**Symptom.** `host uncordon` ran nothing, so the balancer kept draining the node. An upgrade then cordoned the only node
in service.

**Cause.** The removal dropped the node's record, although the effect of `ROLE.cordon` stays.

**Fix.** The owners are saved in a second document, and restored when the node is registered again. A maintenance's
cordon becomes `failed`, which `host uncordon` removes.

**Cost.** One more table, `static_driver_removed_nodes`. A leader of 0.2.0 ignores it.

**Test.** `tests/drivers/test_static_traffic.py`.
