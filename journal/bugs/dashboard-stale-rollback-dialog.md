# The rollback dialog described an earlier state

**Found by.** a model-run test of the dashboard in a browser (dashboard/01)

**How it showed.** It said "reached 1 node", and rolled back three with the old limit.

**Cause.** Its text was built once.

**Fix.** It follows each snapshot. A refusal on any change was rejected, because a running upgrade changes all the
time.

**Test.** `tests/dashboard/test_truthfulness.py`: `test_rollback_dialog_follows_the_upgrade_and_keeps_the_window`.
