# `pre_stop_command` was skipped when a component was removed

**Found by.** a model-run test of the clients and connectors, on real systemd

**How it showed.** A change between `restart` and `systemd` stopped the service with its traffic.

**Cause.** Only a replacement ran the command.

**Fix.** A removal runs it too.

**Test.** `tests/deployment/test_systemd_switch.py`: `test_pre_stop_command_runs_when_the_method_changes`.

**Rerun.** The script that showed the bug passes.
