# Drains sent guests to unreachable and deferred hosts

**Found by.** a model-run test of the orchestrator (orchestrator/01 and 02)

**How it showed.** The upgrade stayed `running` without a blocker, and `host drain` never ended, which also blocked
a rollback.

**Cause.** The planner knew neither reachability nor deferral.

**Fix.** Each synchronization lists the unreachable members, which costs one more query, and the planner treats
their hosts and the deferred ones as cordoned. If their memory is needed for 20 s, the pause names them. A field in
`Host` was rejected, because heartbeats advance no revision.

**Test.** `tests/orchestrator/drain/test_unavailable_hosts.py`: `test_upgrade_sends_no_guest_to_a_deferred_host` and
`test_manual_drain_uses_only_reachable_hosts_or_names_the_others`.

**Wrong guesses.** With one deferred host, even the fullest, the first test passed without the fix, because the
planner happened to choose others. It now defers the first five of eight.

**Rerun.** The script that showed the bug passes.
