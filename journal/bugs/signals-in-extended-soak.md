# Signals stopped while a soak was extended

**Found by** a model-run test of the connectors (connectors/09).

**Symptom.** The next wave started 16 s after a signal had begun to fail.

**Cause.** The first result after the nominal end was kept for good.

**Fix.** Signals repeat until the end is journaled, and must pass once after the nodes' checks.

**Cost.** One more evaluation for each soak.

**Test.** `tests/orchestrator/test_current_evidence.py`.
