# A new leader switched a host whose hook had failed

**Found by** reading, in a model-run test of the connectors.

**Symptom.** In the simulator, the host was switched during the `step_failed` pause that named it.

**Cause.** An adopted maintenance started from the top, whatever had paused it.

**Fix.** It waits for the `resume` if the pause names its node and no action has started.

**Cost.** Such a host stays cordoned until then.

**Test.** `tests/orchestrator/test_maintenance_exits.py`.
