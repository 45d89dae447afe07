# "Keep its end" kept an end that was not shown

**Found by.** a model-run test of the dashboard in a browser (dashboard/03)

**How it showed.** After `hitless set --window`, the resume used the new end.

**Cause.** `pause_digest` did not cover the window.

**Fix.** It does.

**Test.** `tests/dashboard/test_truthfulness.py`: `test_dialogs_refuse_a_dropped_comment_and_another_window`.
