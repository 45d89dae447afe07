# A role's last live node was cordoned

**Found by** a model-run test of the connectors (connectors/23).

**Symptom.** With one of two nodes dead, the upgrade cordoned the other, and every request failed.

**Cause.** Only the other nodes' cordons were considered.

**Fix.** A serving node is cordoned only while another uncordoned node of its role serves. A node that does not serve
can always be cordoned, so a rollback can repair a role that is wholly down.

**Cost.** Each cordon asks the role's other node agents for their status.

**Test.** `tests/drivers/test_static_traffic.py`.
