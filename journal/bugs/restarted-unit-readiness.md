# A crash-looping unit counted as serving

**Found by.** a model-run test of the clients and connectors, on real systemd

**How it showed.** `finalize` contracted the schema although no node answered.

**Cause.** Readiness belonged to the component, and not to one of the unit's invocations.

**Fix.** Each invocation must pass `readiness_command`. A restarted unit counts as serving up to a second later.

**Test.** `tests/deployment/test_systemd_switch.py`: `test_restarted_unit_serves_only_once_it_is_ready_again`.

**Rerun.** The script that showed the bug passes.
