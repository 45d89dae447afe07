# A delivery that outlasted a restore hid later events

**Found by** a model-run test of the operator's tools (tools3/03).

**Symptom.** After `pg_restore` during a webhook's retry, no event was sent until the journal had regained its former length.

**Cause.** The sender kept its position across terms, and saved the old journal's sequence without a fence.

**Fix.** It saves only under its term's epoch while no restore is pending, and reads the cursor again in each term.

**Cost.** A delivery that ends after a takeover is repeated.

**Test.** `test_delivery_that_outlasts_a_restore_hides_no_later_event`.

**Reruns.** tools3/03 passes.

## A restore dropped the events that were still due

A later test of the same tools (tools4/06) restored a backup while the receiver was down. `journal restore` had moved every cursor to the
backup's end. It now keeps a cursor whose next entry the backup has (`test_restore_keeps_the_cursor_before_entries_that_the_backup_has`).
A backup has no cursors, so a new database still starts at its end.
