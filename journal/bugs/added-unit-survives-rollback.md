# A unit that a release added survived the rollback

**Found by.** a model-run test of the clients and connectors, on real systemd

**How it showed.** After the agent died in the switch, the unit ran on, unknown to hitless.

**Cause.** A new agent took units only from the saved selection.

**Fix.** It adopts each running unit of a staged release whose release is recorded. A removal also deletes the
environment file, so that an enabled unit cannot start the removed release at a boot.

**Test.** `tests/deployment/test_systemd_switch.py`:
`test_unit_that_an_interrupted_switch_has_added_is_stopped_by_the_rollback`.

**Rerun.** The script that showed the bug passes.
