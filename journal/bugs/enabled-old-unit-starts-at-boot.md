# After a rename and a boot, an enabled old unit served again

**Found by.** A model-run test of the operator's tools, on real systemd.

**How it showed.** Release 1's unit gave 29 of 50 answers after `finalize`, and hitless showed only release 2.

**Cause.** A removal relied on deleting the environment file, which the new unit of that component writes again.

**Fix.** A removal deletes the unit's `.wants` links. A rollback does not make them again; the node agent starts the unit at
each boot.

**Failed attempt.** `systemctl disable` also deletes the unit's aliases. A model-run test of that fix named a unit by its alias,
which then blocked both the upgrade and the rollback (`test_replaced_unit_keeps_the_alias_that_its_release_names`).

**Test.** `tests/deployment/test_systemd_switch.py`: `test_replaced_unit_does_not_start_at_a_boot_and_can_be_restored`.

**Rerun.** The script that showed the bug passes (1 run).
