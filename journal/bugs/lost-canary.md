# A deferred canary passed its soak

**Found by** a model-run test of the orchestrator (orchestrator/10).

**Symptom.** A defect reached all hosts of the canary's class.

**Cause.** The class counted as soaked although its canary gave no samples.

**Fix.** A canary that is deferred, removed or changed again is dropped, and its soak restarts with another.

**Cost.** Another soak. A standby of 0.2.0 replays the old way.

**Test.** `tests/orchestrator/test_lost_canaries.py`.
