# A unit that the node lacks blocked its restore and the rollback

**Found by.** A model-run test of the operator's tools, on real systemd.

**How it showed.** Release 2 named a unit that was not installed. The canary's old unit stayed stopped, and every
restore failed.

**Cause.** A regression from the fix that stops a renamed unit: `systemctl stop` exits with 5 for a unit that it does not
have.

**Fix.** A unit that is not found and inactive counts as stopped.

**Test.** `tests/deployment/test_systemd_switch.py`: `test_unit_that_the_node_lacks_does_not_block_the_rollback`.

**Rerun.** The script that showed the bug passes (1 run).
