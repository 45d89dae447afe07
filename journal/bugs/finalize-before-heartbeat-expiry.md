# `finalize` did not notice an agent that had just stopped

**Found by** the first version of `hold-finalize.toml`, which was then made to wait 7 s (K37; C4 in
[fault-runs.md](../measurements/fault-runs.md)).

**Symptom.** `finalize`, 0.2 s after a compute agent was stopped, committed the contract without a pause.

**Cause.** A member counts as reachable for 5 s after its last heartbeat.

**Fix.** Before the step that ends rollback, each node agent pings its supervised processes. For a systemd unit or a plain
process, it reports whether a signal has stopped it (`test_stopped_process_without_a_ping_is_reported`).

**Cost.** One query for each node.

**Still open.** A unit that hangs in another way, and any service under a node agent of 0.2.0, is still judged by the driver's
members. `test_finalize_waits_for_a_stopped_service_that_has_no_ping` is expected to fail.

**Tests.** `test_finalize_waits_for_a_service_whose_heartbeat_is_still_valid`, on the simulator, and
`hold-finalize-early.toml` in `tests/lab/test_open_bugs.py`.

**Rejected.** Waiting for a newer heartbeat: heartbeats are written in batches, so one from before the stop can look new.
Running the unit's `readiness_command`: it may undo what `pre_stop_command` or an operator has drained. Waiting until every
heartbeat could have expired: that takes a minute with Nova, and a hang in that minute is missed in the same way.
