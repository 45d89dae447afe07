# A hardware class whose hosts cannot be drained stops the other classes

**Open.** Found by a model-run test, `core/13`.

**How it showed.** One host was alone in its class, and had a guest that cannot migrate. The upgrade paused with one of
four hosts done.

**Cause.** While a class lacks a canary, only its hosts are candidates, so their blockers pause the operation.

**The fix left to try.** If no candidate can be drained, let the other classes soak and go on, as for a deferred class.
No fix has been tried, for lack of time.

**Test.** `test_other_hosts_finish_before_the_pause_for_a_pinned_guest_of_a_single_host_class`, in
`tests/orchestrator/test_known_drain_issues.py`.
