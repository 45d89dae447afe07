# Drains and rollbacks waited without end for a migration

**Found by.** a model-run test of the orchestrator (orchestrator/07)

**How it showed.** After a destination lost its link, a rollback stayed `rolling_back` without a blocker.

**Cause.** A migration ends only when both hosts have reported, and only rebalancing had a deadline for that.

**Fix.** A cancelled migration is overdue after 20 s without progress. A drain then fails and names the unreachable
members, a maintenance may end, and only its two hosts' drains wait. A drain of a host that is removed meanwhile no
longer reports success.

**Test.** `tests/orchestrator/drain/test_unavailable_hosts.py`:
`test_rollback_goes_on_beside_a_migration_that_does_not_end` and the two `test_manual_drain_` tests before it.

**Rerun.** The script that showed the bug passes.
