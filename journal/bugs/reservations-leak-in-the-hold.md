# In the hold, an interrupted `host drain` keeps its reservations

**Open.** Found by a model-run test, `core/06`.

**How it showed.** 75 s after the takeover, 128 MiB were still reserved, and a server that would fit stayed `pending`.

**Cause.** `JobQueue._scan_nodes` cleans up only without an unfinished operation, and assumes that the operation has a
drain planner. That planner starts with the operation's first drain, so never in the hold.

**The fix left to try.** Clean up whenever `FollowMigrations` is not running. No fix has been tried, for lack of time.

**Test.** `test_next_leader_releases_the_reservations_of_a_manual_drain_in_the_hold`, in
`tests/orchestrator/test_known_drain_issues.py`.
