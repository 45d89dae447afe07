# After a release's reboot, an enabled unit kept the old release

**Found by.** A model-run test of the operator's tools, on real systemd.

**How it showed.** `verify` failed, and a good release paused.

**Cause.** A regression from the fix that lets a running unit outrank an old disk. systemd had started the unit with the
previous boot's environment file.

**Fix.** A selected unit outranks the selection only if a node agent has seen it ready in this boot. It still runs the old
release from the boot until the agent starts.

**Test.** `tests/deployment/test_systemd_switch.py`: `test_unit_that_a_boot_has_started_does_not_outrank_the_selection`.

**Rerun.** The script that showed the bug passes (1 run).
