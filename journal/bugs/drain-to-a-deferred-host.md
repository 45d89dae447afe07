# A running drain migrates guests to a deferred host

**Open.** Found by a model-run test, `core/01`.

**How it showed.** A reserved destination was cut off and deferred during a pause. Four migrations to it started after
`resume`. The upgrade showed no blocker for 100 s, and then paused.

**Cause.** The planner checks the unavailable hosts when it reserves, and a drain whose guests all have reservations
does not reserve again.

**The fix left to try.** Check the deferred hosts and the destination's members when a migration starts, and cancel its
reservation. No fix has been tried, for lack of time.

**Test.** `test_running_drain_starts_no_migration_to_a_host_that_is_deferred_meanwhile`, in
`tests/orchestrator/test_known_drain_issues.py`.
