# A node that was lost in maintenance was not listed as unreachable

**Found by.** a model-run test of the dashboard in a browser (dashboard/11)

**How it showed.** Only the pause named it.

**Cause.** Every node in maintenance was excused.

**Fix.** One that a `member_unreachable` blocker names is not.

**Test.** `tests/dashboard/test_truthfulness.py`: `test_node_that_is_lost_in_maintenance_is_listed`.
