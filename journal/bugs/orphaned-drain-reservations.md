# An interrupted `host drain` hung the next upgrade

**Found by.** a model-run test of the orchestrator (orchestrator/05)

**How it showed.** After a takeover, reservations kept their destination from ever being switched.

**Cause.** The cleanup spared every cordoned source, but nobody adopts a manual drain.

**Fix.** It spares only a source in maintenance, or a reservation of this leader. A manual drain also releases its
reservations after any exception.

**Test.** `tests/orchestrator/drain/test_unavailable_hosts.py`:
`test_next_leader_releases_the_reservations_of_a_manual_drain`.

**Rerun.** The script that showed the bug passes.
