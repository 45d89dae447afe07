# A good release failed its gate while the old process was stopping

**Found by** a model-run test of the API, once (K40).

**Symptom.** `is not only on release 2`, for a network agent with very many rules.

**Cause.** The gate has 5 s, and a process may take its `stop_timeout_s`.

**Fix.** A gate that fails for that cause waits until no process is stopping, at most for the longest `stop_timeout_s`,
and runs again.

**Cost.** A process that hangs in its stop delays the failure by that time.

**Test.** `tests/orchestrator/test_maintenance_exits.py`. The original case was not reproduced.
