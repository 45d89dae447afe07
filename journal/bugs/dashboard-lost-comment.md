# The pause dialog lost its comment

**Found by.** a model-run test of the dashboard in a browser (dashboard/06)

**How it showed.** It reported success after the same user had paused in the CLI.

**Cause.** A pause has one hold for each user.

**Fix.** The command is refused.

**Test.** `tests/dashboard/test_truthfulness.py`: `test_dialogs_refuse_a_dropped_comment_and_another_window`.
