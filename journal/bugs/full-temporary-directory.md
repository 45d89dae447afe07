# A full `/tmp` made a node with a unit unreachable

**Found by.** a model-run test of the clients and connectors, on real systemd

**How it showed.** `get_status` failed with `KeyError: 'MainPID'`.

**Cause.** `systemctl show` exits with 0 although it cannot write its output.

**Fix.** Its output goes to memory. A manifest's commands keep the file, since a daemon that they start may write to
it without end.

**Test.** `tests/deployment/test_systemd_switch.py`: `test_unit_is_reported_while_the_temporary_directory_is_full`.

**Rerun.** The script that showed the bug passes.
