# A role's only node stayed cordoned

**Found by** a model-run test of the connectors (connectors/03).

**Symptom.** The gate waited for `health_url`, which needed the node's uncordon. The service stayed down.

**Cause.** The gate checks the API before the uncordon.

**Fix.** The driver does not probe the URL while a maintenance has cordoned a role's only node. An operator's cordon
does not suspend it.

**Cost.** A release that breaks only the URL pauses the upgrade after that node's uncordon, and is not restored by
itself.

**Test.** `tests/drivers/test_static_traffic.py`.
