# A running schema step blocks the other commands of its node

**Open.** Found by a model-run test, `clients/19`.

**How it showed.** During a long `migrate` step, `host cordon` gave no output for 30 s, and a rollback restored no node
for 60 s.

**Cause.** Every command holds the one lock of `StepRunner`, and all share one record of the running process.

**The fix left to try.** Give schema commands their own lock and record, and show the awaited step in `status`. No fix
has been tried, for lack of time.

**Test.** `test_cordon_does_not_wait_for_a_schema_step`, in `tests/drivers/test_static_known_issues.py`.
