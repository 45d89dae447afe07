# A restore from a WAL archive ended at the first skipped epoch

**Found by.** a model-run test of the operator's tools, from a lead

**How it showed.** The restore reported success without any commit made since the skip.

**Cause.** PostgreSQL looks for the latest timeline at consecutive IDs, and the placeholders of skipped IDs were not
archived.

**Fix.** A promotion marks them for the archiver. One whose name the archive already has would block the archiver
for good, so it is put back, and dropped if it fails again after another file has succeeded. An existing archive
keeps its gaps, and needs a new base backup.

**Test.** `tests/failover/cases.py`, `archive_has_the_history_of_skipped_timelines`.

**Rerun.** The script that showed the bug passes.
