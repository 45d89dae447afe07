# `set --throttle` had no effect

**Found by.** a model-run test of the orchestrator (orchestrator/11)

**How it showed.** A guest was throttled after the permission had been withdrawn.

**Cause.** The planner copied the policy once for each pass.

**Fix.** It reads the throttle ratios at each use, and the reserve at each synchronization.

**Test.** `tests/orchestrator/drain/test_unavailable_hosts.py`:
`test_changed_throttle_applies_to_the_running_operation`.

**Rerun.** The script that showed the bug passes.
