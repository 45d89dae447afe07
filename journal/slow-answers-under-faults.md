# Answers take over 5 s when a control node fails (open)

**Found by** a model-run check of the database, and model runs with hollow hosts (K17).

**Symptom.** Under random database faults, six answers took 5.0 to 5.1 s ([database-check.md](database-check.md)). At 4,000
hollow hosts a lost control node cost one request 25 s, and on a slower machine 882 of 2,000 hosts were falsely unreachable
([scale.md](scale.md)).

**Cause.** Five of the six were the proxy's timeouts. The 25 s came from an API that was overloaded before the loss. By
estimate, the detection and each surviving conductor's 2,667 handshakes exceed the 5 s of reachability. No fix was tried
since.

**Tests.** `tests/lab/test_open_bugs.py`, `test_every_answer_takes_...` and `test_lost_control_node_...`. **Neither has a verdict**:
the first ran once, on a busy machine, where a gap in the pings made its lab invalid, and the second has not run. The first uses a committed fault sequence, not the one that showed the six answers.
