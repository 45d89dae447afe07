# A unit that is no service crashed the node agent

**Found by.** a model-run test of the clients and connectors, on real systemd

**How it showed.** With a `.target`, the agent exited at every start, and the rollback could not reach it.

**Cause.** `KeyError: 'MainPID'` ended its background task.

**Fix.** The switch fails and names the unit.

**Test.** `tests/deployment/test_systemd_switch.py`:
`test_unit_that_is_no_service_fails_its_switch_and_nothing_else`.

**Rerun.** The script that showed the bug passes.
