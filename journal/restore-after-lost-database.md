# Open: recovery after an outdated backup still guesses

**Found by.** a model-run test of the fixes to backup and restore

**How it showed.** A second restore keeps the driver state of the first, and loses its warning. A second attempt of
a rolled-back bundle that had only expanded is forgotten. With a backup from before activation, an undone expand
step counts as done. With the static driver, later cordons are forgotten, and an empty database without a restore
offers a rollback past the contract.

**Cause.** Each fact was only in the lost database, or the backup has a value that looks current.

**Fix.** None yet. Preferring the backup's document whenever the database lacks its last entry was rejected, since
it would overwrite an intact database's later state after two restores. The documents need a version of their own.

**Test.** `test_newer_backup_replaces_the_state_of_an_older_one` and
`test_restore_keeps_a_second_attempt_that_has_only_expanded_the_schema`, both expected to fail. The other cases have
no test yet.
