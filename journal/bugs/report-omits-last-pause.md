# A report omits the pause that a rollback ends

**Open.** Found by a model-run test, `clients/12`.

**How it showed.** An upgrade paused for 10 s and was rolled back. Its report said "Paused 0s".

**Cause.** `_copy_totals` copies `operation.paused_s`, which only a resume or the operation's end advances.

**The fix left to try.** Sum `report.pauses`, and count an open pause up to now. No fix has been tried, for lack of
time.

**Test.** `test_report_counts_the_pause_that_a_rollback_ends`, in `tests/orchestrator/test_known_pause_issues.py`.
