# A restore missed a rollback, and `finalize` dropped the only copy

**Found by.** a model-run test of the fixes to backup and restore

**How it showed.** A backup from the hold was restored after a rollback. `resume` skipped the undone expand step,
and the contract ran.

**Cause.** A rollback was recognized only by a lowered cap, but the cap came from the backup too.

**Fix.** An activated upgrade whose release no member runs was rolled back. A backup from before activation [is
still affected](restore-after-lost-database.md).

**Test.** `test_rollback_after_the_backup_is_recognized_despite_a_stale_cap` in
`tests/orchestrator/test_release_history.py`.
