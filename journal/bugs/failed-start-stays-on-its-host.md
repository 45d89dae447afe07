# A host that could not start guests took all new ones, and kept them

**Found by.** Model-run tests of the tenant API (api/12), with a full disk.

**Cause.** The scheduler tested only heartbeats, the tightest fit chose the same host each time, and no report
said that a start fails.

**Fix.** A host on which a routed guest has been `starting` for 5 s comes last, for 60 s. A compute agent whose
start has failed for 15 s gives the guest back in two steps:

1. It reports `start-failed`. The row becomes `pending` and keeps its host.
2. Every conductor lists such a row as "running", which no agent or hypervisor of any release launches. The agent
   sends that spec to the hypervisor, which answers after any earlier start. If the guest is unknown there, the
   agent reports `not-started`, and the row loses its host.

**Wrong guess.** The first attempt stopped because a host's promise never to start a guest seemed to need a new
message, which an older agent would ignore after a rollback. The listing as "running" is that promise.

**Regressions**, found by a model-run review. The next attempt could block for 10 s between the two steps, so the agent now
waits up to 5 s for the conductor instead. A guest that returned to the same host could keep `rules_applied: false`, so a
network agent now reports a guest's rules again when it starts.

**Cost.** Each scheduler scans `guests` once a second. While the storage is down, a new server changes its host
about every 16 s, and reads `pending` in between. A silent storage link adds up to 15 s, in attempts that time out.
 A server with the administrator's `host` stays.

**Second fix.** An agent that was replaced between the two steps, or a host that lost power there, reported `exited`. An agent now asks
the hypervisor in the same way before it reports any guest that it does not find, and marks that report `absent`. For a `pending` row
the conductor takes it for the second step. A conductor of 0.2.0 acknowledges and ignores `not-started`, so the agent repeats it every 5 s.

**Closed with 0.3.0.** An agent of 0.2.0 or 0.1.0 sends no marker, so a rollback to one between the two steps ended the server. Those are no longer a rollback's
target. Taking their `exited` for `not-started` would have run a guest twice that had launched and exited.

**Tests.** `test_guest_that_its_host_does_not_start_moves_to_another` and its neighbours in
`tests/control/test_tenant_limits.py`, and `test_guest_that_does_not_start_is_given_back` in
`tests/agents/test_compute.py`.

**Reruns.** api/12 failed in 2 of 2 runs with only the scheduler's part, and passed with the whole fix.

**Closed in 0.3.0.** What remained needed a rollback to the code of 0.2.0 or 0.1.0, which is no longer supported.
