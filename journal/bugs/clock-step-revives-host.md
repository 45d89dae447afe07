# A step back of the clock made a dead host reachable

**Found by.** Model-run tests of the tenant API and of the database (api/08, record/09).

**Cause.** `member_status` takes any heartbeat after `now() - 5 s` for a fresh one. Its definition is frozen.

**Fix.** About once a second, schedulers delete expired heartbeats and move future ones, and future
`unrouted_since`, to the present.

**Cost.** One statement a second. A member that died just before the step counts for up to 6.5 s more.

**Test.** `tests/control/test_clock_steps.py`.

**Reruns.** api/08 and record/09 pass.
