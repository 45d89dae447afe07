# A locked contract committed after the window

**Found by** a model-run test of the orchestrator (orchestrator/06).

**Symptom.** Rollback ended unattended, during a pause.

**Cause.** The retries in a `schema_lock_timeout` pause checked nothing. Each attempt also repeats its lock request for up to
10 s inside the built-in driver.

**Fix.** Each retry needs the window, health and signals, and no pause that needs a `resume`. The fleet's convergence
and `reboot.verify` are checked again every 30 s. `pause` and the window's end cancel a running expansion, contract or undo
by ending the pass, and `pause` returns after the driver's fence, which waits for a transaction in flight.

**Cost.** A cancelled validation of constraints starts again. A command on a node runs on, and its step stays unfinished until
`resume`. A backfill is not cancelled, since nearly every pause would then end the pass for a slice of 250 ms.

**Test.** `tests/orchestrator/test_current_evidence.py`, with a simulated lock wait.
