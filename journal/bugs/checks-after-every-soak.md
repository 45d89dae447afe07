# Only the soaks of waves ended with the nodes' checks

**Found by** a model-run test of the connectors (connectors/05).

**Symptom.** A canary whose `ROLE.check` began to fail passed, and the release was finalized. The last wave was never
checked again.

**Cause.** Waves and steps had separate endings.

**Fix.** All soaks share one: time, evidence, the checks of the changed nodes, then signals. A node that is back on the
old release is switched again first. Soaks of steps check against a new baseline, since tenants have changed their
guests.

**Cost.** One check of each node after activation. The expansion's soak checks no node, as none has changed.

**Test.** `tests/orchestrator/test_current_evidence.py`.
