# `finalize` does not notice an agent that has just stopped (open)

**Found by** the first version of `hold-finalize.toml`, which was then made to wait 7 s (K37; C4 in
[fault-runs.md](fault-runs.md)).

**Symptom.** `finalize`, 0.2 s after a compute agent is stopped, commits the contract without a pause. The agent already runs
the new release, so it gets nothing that it cannot read, but rollback ends while the fleet is not healthy.

**Cause.** The preflight takes a member as reachable for 5 s after its last heartbeat. Waiting for a newer heartbeat was not
tried; it would narrow the interval and not close it.

**Test.** `tests/lab/test_open_bugs.py`, with `hold-finalize-early.toml`, the first version. In one run of that scenario the pause never
occurred, and nothing else was violated; the overloaded machine also missed probes.
