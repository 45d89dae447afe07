# Recovery after an outdated backup guessed

**Found by** a model-run test of the fixes to backup and restore (fixes-2/01, 02, 03, 07, 08, 09).

| Symptom | Cause | Fix |
|---|---|---|
| A second restore kept the first one's driver state, and lost its warning. | One shared entry made the database's document count as current. | It is current only if it was never restored, and its journal has all of the backup's entries or lost them in a restore. The mark stays through further restores. |
| An undone expand step counted as done, cordons were forgotten, and a silent node or an empty database reopened a rollback past the contract. | Only the lost database had those facts. | [Replicas on the nodes](backup-lacks-driver-state.md). A journal without any upgrade counts as possibly lost. |
| A second attempt of a rolled-back bundle that had only expanded was forgotten. | Recovery recognized an upgrade only by a new digest. | The end of a rollback saves the restored bundle again, so the bundle that was saved last shows an upgrade. |
| A contract's remaining steps were skipped if the backup predated the upgrade. | No operation was left to adopt. | The static driver reports them, and the upgrade is adopted, paused. The built-in cloud commits its contract files at once. |

**Cost.** One more write at the end of a rollback. If 0.2.0 ran the latest rollback, a restore pauses as if that upgrade
were unfinished, and another `rollback` ends it.

**Tests.** `tests/drivers/test_static_recovery.py`, `tests/server/test_backup_of_drivers.py`, and
`test_restore_keeps_a_second_attempt_that_has_only_expanded_the_schema`.

**Reruns.** 01 and 03 to 08 pass. 02 and 09 wait for an adopted upgrade, and so have no verdict now that the leader finds
it finalized; copies that accept that pass.

**Rejected.** Preferring the backup's document whenever the database lacks its last entry: two restores would overwrite
an intact database's later state.
