# A schema step could change the meaning of the driver's columns

**Found by.** A model-run review (K20), by reading.

**Cause.** The check of the driver's interface compared names and types. A step that stored `memory_mib` in KiB passed.

**Fix.** `preserve_interface` reads 100 guests and 100 nodes through the interface before and after a step, in its
transaction, and refuses a difference. It covers expansions, contracts, and backfills that name either table. An undo
is exempt, so that it can convert back.

**Wrong guess.** This seemed to need the rows locked against tenants. It does not for the columns that no service
changes: memory, bandwidths, addresses, role, tenant, group and volume.

**Cost.** Four round trips for each step, two of them under its locks. A step cannot correct those columns. A node that
registers with other memory during the step pauses it, and `resume` continues.

**Limits.** Code that writes other units or phases without a schema step is an ordinary defect of a release, which no
check of a step can see. A backfill is refused at the first batch that has a sampled row, so earlier ones stay.

**Tests.** `test_expansion_that_changes_the_unit_of_a_column_is_refused` and
`test_backfill_that_changes_the_unit_of_a_column_is_refused` in `tests/control/test_interface.py`.
