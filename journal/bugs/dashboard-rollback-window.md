# A rollback from the page opened a new window

**Found by.** a model-run test of the dashboard in a browser (dashboard/04)

**How it showed.** It took 8 hours where the manual says that the end is kept.

**Cause.** The command built a default policy.

**Fix.** It has the resume dialog's field, which proposes the present end, and the text mentions reboots.

**Test.** `tests/dashboard/test_truthfulness.py`: `test_rollback_dialog_follows_the_upgrade_and_keeps_the_window`.
