# After a database outage, a dead host was reachable again

**Found by** a model-run test, `history/01`.

**How it showed.** A host was listed as reachable 26 to 30 s after its death, and got all new servers.

**Cause.** The session's clock discounts stalls of its process, but advanced only after a successful flush. An outage thus
counted as a stall, and the reopened session listed every member from before it.

**Fix.** A task advances the clock without the database. A session that has lapsed or was lost opens anew, with only the
members whose timeout has not passed in real time.

**Cost.** None measured.

**Tests.** `test_session_expires_members_while_it_cannot_reach_the_database` and
`test_lapsed_session_lists_no_member_that_was_silent_during_a_stall`.
