# An operation finished during an operator's pause

**Found by** a model-run test of the dashboard (dashboard/10).

**Symptom.** A pause during the last contract step was acknowledged, and the operation then ended without a `resume`.

**Cause.** The end of the operation was the only decision that ignored the pause.

**Fix.** It waits while an operator holds the operation. A running step is [cancelled if it can be](contract-after-window.md).

**Cost.** None.

**Test.** `tests/orchestrator/test_current_evidence.py`, and in a browser `test_pause_during_the_last_contract_step_holds`.
