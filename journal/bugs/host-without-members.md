# A host whose members were removed still got guests

**Found by.** A model-run test of the orchestrator (orchestrator/14).

**Cause.** Only an unreachable member excluded a host. A missing one counted as healthy.

**Fix.** Placements and erasures need a reachable member of each host component that any node has. A
reservation needs them registered, and names that cause.

**Rejected.** Requiring heartbeats for a reservation: all are missing just after a failover, and the planner
would exclude every destination for minutes.

**Test.** `test_host_with_a_removed_member_gets_no_guest` in `tests/control/test_scheduler.py`.

**Reruns.** orchestrator/14 passed, before reservations stopped using heartbeats.
