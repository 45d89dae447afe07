# A lock timeout at COMMIT failed `finalize`

**Found by.** a model-run test of what the code assumes about outside software (assumptions/02)

**How it showed.** On slow disks, rule updates made `finalize` pause with `step_failed`.

**Cause.** A transaction with `NOTIFY` takes a cluster-wide lock at its commit. `Database.transaction` converted
lock failures only before the commit.

**Fix.** They become `LockTimeoutError` there too, which callers retry. The 30 ms limit stays in force at the
commit, because the step still holds its table's lock.

**Test.** `test_lock_timeout_at_the_commit_can_be_retried` in `tests/database/test_client.py`. The find's script
passes on a busy machine.
