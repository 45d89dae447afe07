# After a takeover, tenants' ordinary exits failed a wave's check

**Found by** a model-run test of the core (core4/01). One guest exited on each of three upgraded hosts. After a takeover, or a pause and `resume`, the upgrade
stopped and restored a good host.

**Cause.** A wave's check reuses baselines that can be hours old. Only the leader's memory of the gates that it had passed kept later exits from counting.

**Fix.** Exits count only for a host that has a cordon other than the operator's, or that this leader has cordoned since its baseline. The second covers
`node check` after `node switch`.

**Cost.** After a takeover, one more query in a host's check. A defect that makes guests exit between a `resume` and a wave's check is left to signals, as it
already was without a `resume`.

**Test.** `tests/control/test_gate_exits.py`.
