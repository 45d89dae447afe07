# Partly open: a host that cannot start guests took all new ones

**Found by.** Model-run tests of the tenant API (api/12), with a full disk.

**Cause.** The scheduler tested only heartbeats, and the tightest fit chose the same host each time.

**Fix.** A host on which a routed guest has been `starting` for 5 s gets only the guests that fit nowhere
else. Each scheduler scans `guests` once a second for that.

**Still open.** The guests that were placed before stay `starting` until the host works, or is removed with
`--powered-off`. Moving one needs the host's promise never to start it. No message has that, and a promise
inside an existing one would be ignored by an older agent after a rollback, which would give the volume two
writers. It was not built.

**Test.** `tests/control/test_tenant_limits.py`: `test_host_that_does_not_start_a_guest_is_chosen_last`, and
`test_guest_that_its_host_does_not_start_moves_to_another`, which is expected to fail.

**Reruns.** api/12 still fails, in 2 of 2 runs. In the one that was read, the first of four servers stayed
`starting` and the other three ran.
