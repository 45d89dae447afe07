# A restore lost pending contract steps, revived completed ones, and lost the order of undos

**Found by** model-run tests, `boundary2/01`, `02` and `04`.

**Symptom.** An adopted correction was finalized without its contract step. An old backup demanded a step that had run.
A rollback undid a correction's steps in the manifest's order.

**Cause.** The adoption planned without the pending steps, the list outlived its release, and the adoption cleared the
order in which the steps had started.

**Fix.** The list ends when the cloud's release changes. The planner and the adoption share
`list_pending_contract_steps`, which falls back on the failed run in the headers' schema table. An adopted upgrade
takes the order from the backup, and then from that table.

**Cost.** None: no format changes.

**Tests.** `test_contract_correction.py`.

**Open.** Steps with a `file` have no row in that table, so a backup from before the correction's `apply` lacks their
pending list, and the correction skips them (`test_empty_journal_knows_the_pending_file_steps`). A fix needs a field
in the fleet's header, and so a new header format. That was not attempted.

The first fix took the pending steps from a committed correction's own runs only if it was a patch. Without `cloud_format_version`, a
completed contract step therefore ran again (`selection2/05`): `test_restore_in_an_unversioned_corrections_contract_repeats_no_step`.
