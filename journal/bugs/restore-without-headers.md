# No rollback after an old backup is restored and all headers are lost (fixed)

**Steps.** Back up, upgrade a static fleet to the hold, delete `header.json` on every node, and restore the backup into the intact database.

**Got.** The leader pauses with `journal_restored`, and `rollback` is refused with "no upgrade is in progress". Nothing is lost or repeated.
0.2.1 rolled back, so this is a regression of [the header protocol](../design/recovery.md).

**Cause.** 0.2.1 inferred the upgrade from the nodes' releases and the driver's surviving state. The recovery now reads headers instead, and the schema
steps are in the journal, which the restore replaces.

**Fix.** If the replaced journal continues the backup, the restore keeps its header, and the next leader journals it as `ReplacedJournalNoted`.
The recovery uses it only if no node has a header. As one more witness beside the nodes it would nearly always be the latest, and would override an operator
who has deleted some nodes' headers to discard their history. It has no node's part, so platforms follow from the releases that the nodes run, and the operation pauses.

**Test.** `test_old_backup_in_an_intact_database_can_roll_back_without_headers`.
