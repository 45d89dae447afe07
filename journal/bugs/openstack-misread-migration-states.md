# The OpenStack driver misreads two states of a migration

**Open.** Found by model-run tests, `nova/02` and `nova/03`.

**How it showed.** A tenant's `os-stop` was accepted on the destination, and `host drain` exited with 3. With the
destination stopped by SIGSTOP, a cold move's drain still ran after 100 s.

**Cause.** `Migrations._observe` takes any `task_state` for the migration's own. `_follow_copy` reports `is_waiting` for
the whole status `RESIZE`, which the planner counts as progress.

**The fix left to try.** Decide by the status of Nova's migration record. Report `is_waiting` only while both compute
services are up, and bound it. No fix has been tried, for lack of time.

**Tests.** `test_tenants_task_on_the_destination_does_not_prolong_a_migration` and
`test_cold_move_to_a_destination_that_is_down_is_not_waiting`, in `tests/drivers/test_openstack_known_move_issues.py`.
