# A delayed report made an exited server `running` again

**Found by.** A model-run test of the guests (guests/09), with a stopped conductor.

**Cause.** Reports have no order, and any report could set any state.

**Fix.** A report no longer changes `exited`. Only a migration's switch does. A delayed dirty rate can still
replace a newer one until the next report; it is only a hint for the planner.

**Test.** `test_delayed_report_does_not_revive_an_exited_guest` in `tests/control/test_delayed_requests.py`.

**Reruns.** guests/09 passes.
