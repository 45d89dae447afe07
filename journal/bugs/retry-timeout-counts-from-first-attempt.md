# A short database outage abandons a drain that is over 30 s old

**Open.** Found by a model-run test, `core/08`.

**How it showed.** A drain had waited 35 s for a rebooting host. PostgreSQL stopped for 5 s, and the half-drained host
was uncordoned.

**Cause.** `call_with_retry` counts its 30 s from the start of the first attempt, and one attempt is the whole drain.

**The fix left to try.** Count from the first failure since the last progress. The 5 s for a node agent have the same
flaw. No fix has been tried, for lack of time.

**Test.** `test_short_database_outage_does_not_abandon_a_long_drain`, in
`tests/orchestrator/test_known_drain_issues.py`.
