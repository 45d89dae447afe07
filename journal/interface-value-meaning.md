# Open: a release can change the meaning of the driver's columns

**Found by.** A model-run review (K20), by reading.

**Cause.** The check of the driver's interface compares names and types. A step that stores `memory_mib` in
KiB passes.

**Why it is open.** A meaning is in the release's code, which can write other units or phases without any
schema step, so no check of the database can decide it. Comparing values before and after a step would catch a
part. It needs the rows locked against tenants meanwhile, and would refuse a step that corrects data. It was
not built.

**Test.** `test_expansion_that_changes_the_unit_of_a_column_is_refused` in `tests/control/test_interface.py`,
expected to fail.
