# An empty disk restarted a running unit on the old release

**Found by.** a model-run test of the clients and connectors, on real systemd

**How it showed.** After the contract, release 1 served again without a cordon.

**Cause.** A running process outranked the selection, but a unit did not, and its release was only on that disk.

**Fix.** A running unit outranks it too, and the runtime directory records the release of the ready invocation.

**Test.** `tests/deployment/test_systemd_switch.py`: `test_running_unit_outranks_an_old_or_empty_disk`. It replaces
a test that expected the downgrade; that test's check of the pre-stop command is now made with a unit of an unknown
release.

**Rerun.** The script that showed the bug passes.
