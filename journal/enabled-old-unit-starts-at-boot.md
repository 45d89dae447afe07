# After a rename and a boot, an enabled old unit served again

**Found by.** A model-run test of the operator's tools, on real systemd.

**How it showed.** Release 1's unit gave 29 of 50 answers after `finalize`, and hitless showed only release 2.

**Cause.** A removal relied on deleting the environment file, which the new unit of that component writes again.

**Fix.** A removal disables an enabled unit. `systemctl disable` also removes the link of a unit that lives elsewhere, so that
link is made again. A rollback does not enable the unit again; the node agent starts it at each boot.

**Test.** `tests/deployment/test_systemd_switch.py`: `test_replaced_unit_does_not_start_at_a_boot_and_can_be_restored`.

**Rerun.** The script that showed the bug passes (1 run).
