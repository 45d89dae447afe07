# The forecast is multiplied by the number of consecutive roles that run guests

**Open.** Found by a model-run test, `clients/17`.

**How it showed.** Three such roles had two nodes of 1 h each. `plan` said 18 h, and that no host limit fits the window.

**Cause.** `_estimate_step_s` charges the schedule of all hosts to each such role's step, and divides it only if the
plan has `services`.

**The fix left to try.** Schedule each role's hosts separately, or divide by the node count along each path. No fix has
been tried, for lack of time.

**Test.** `test_forecast_does_not_grow_if_the_hosts_are_split_into_consecutive_roles`, in
`tests/orchestrator/test_known_pause_issues.py`.
