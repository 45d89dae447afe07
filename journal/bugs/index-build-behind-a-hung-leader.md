# After a hung leader, a blocked index build causes no pause

**Open.** Found by a model-run test, `public/07`.

**How it showed.** The leader got SIGSTOP while `CREATE INDEX CONCURRENTLY` waited for a `REPEATABLE READ` transaction.
The upgrade stayed `running` without a blocker for the 90 s observed.

**Cause.** The stopped leader's backend holds the advisory lock. `IndexBuild.list_long_blockers` asks only about the new
backend, which polls for that lock and has no blocker.

**The fix left to try.** While another backend holds the lock, list the blockers of that one. No fix has been tried, for
lack of time.

**Test.** `test_build_names_the_transaction_that_its_predecessor_waits_for`, in
`tests/database/test_known_index_issues.py`.
