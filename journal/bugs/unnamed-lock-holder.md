# A table that a schema file did not name had no named lock holder

**Found by.** A model-run review (K20), by reading.

**Cause.** Holders and vacuums were sought only on the tables whose names are in the file.

**Fix.** From the second attempt on, another session samples the lock that the step waits for. That table then
counts as named. A step's transaction also resets its session's settings, which a SET in the file used to
leave on the pool's connection.

**Rejected.** Stopping vacuums on all tables would let an unrelated one block the step.

**Test.** `test_lock_timeout_names_the_holder_of_a_table_that_the_file_does_not_name` and
`test_settings_of_a_schema_file_end_with_its_step` in `tests/control/test_contract.py`.
