# A locked contract committed after the window

**Found by** a model-run test of the orchestrator (orchestrator/06).

**Symptom.** Rollback ended unattended, during a pause.

**Cause.** The retries in a `schema_lock_timeout` pause checked nothing.

**Fix.** Each retry needs the window, health and signals, and no pause that needs a `resume`. The fleet's convergence
and `reboot.verify` are checked again every 30 s.

**Cost.** An attempt that has started still lasts up to 10 s in the built-in driver, past the window's end or a `pause`.

**Test.** `tests/orchestrator/test_current_evidence.py`. Its expected failure shows that cost, with a simulated lock wait.
