# No rollback after an old backup is restored and all headers are lost (open)

**Steps.** Back up, upgrade a static fleet to the hold, delete `header.json` on every node, and restore the backup into the intact database.

**Got.** The leader pauses with `journal_restored`, and `rollback` is refused with "no upgrade is in progress". Nothing is lost or repeated.
0.2.1 rolled back, so this is a regression of [the header protocol](../design/recovery.md).

**Cause.** 0.2.1 inferred the upgrade from the nodes' releases and the driver's surviving state. The recovery now reads headers instead, and the schema
steps are in the journal, which the restore replaces.

**Not tried.** A restore could keep the replaced journal's own header, as one more witness.

**Test.** `test_old_backup_in_an_intact_database_can_roll_back_without_headers`.
