# A rollback could not pass a harmed canary with a pinned guest

**Found by** a model-run test of the orchestrator (orchestrator/13).

**Symptom.** It paused with the wrong cause, and `host postpone-reboot` was refused.

**Cause.** A restore counted as started before any action, and ignored postponements.

**Fix.** The reboot can be postponed until the undo starts. The host is then switched back in place, with a pending
reboot. The pause names the guests that cannot move.

**Cost.** None. Outside a rollback such a canary still waits for its drain.

**Test.** `tests/orchestrator/test_maintenance_exits.py`.
