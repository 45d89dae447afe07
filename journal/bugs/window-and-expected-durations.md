# `--window` ignored `expected_durations_s`

**Found by** a model-run test of the connectors (connectors/04).

**Symptom.** A step of 30 s started with 10 s left.

**Cause.** Only drains and reboots had a duration in the window's check.

**Fix.** Steps and nodes use the manifest's durations, as the forecast does.

**Cost.** A step that has started, and soaks, which change nothing, need only an open window.

**Test.** `tests/orchestrator/test_current_evidence.py`.
