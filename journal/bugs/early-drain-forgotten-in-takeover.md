# After a takeover, a drain that started early spends the reserve for creates

**Open.** Found by a model-run test, `stress/03`.

**How it showed.** The leader was killed while the second of two drains copied. The pool then had 0 MiB free, and a new
server was `pending` after 65 s.

**Cause.** `EarlyStarts` is only in memory. The new planner's `_can_wait` is false, so it plans the remaining guests
without `keeps_reserve`.

**The fix left to try.** Rebuild its sets from the maintenances and the ledger: a cordoned host with unreserved guests
is waiting. No fix has been tried, for lack of time.

**Test.** `test_early_drain_keeps_the_pools_reserve_after_a_takeover`, in
`tests/orchestrator/test_known_drain_issues.py`.
