# Answers take over 5 s when a control node fails (open)

**Found by** a model-run check of the database, and model runs with hollow hosts (K17).

**Symptom.** Under random database faults, six answers took 5.0 to 5.1 s ([database-check.md](../measurements/database-check.md)). At 4,000
hollow hosts a lost control node cost one request 25 s, and on a slower machine 882 of 2,000 hosts were falsely unreachable
([scale.md](../design/scale.md)).

**Cause.** Five of the six were the proxy's timeouts. The 25 s came from an API that was overloaded before the loss. By
estimate, the detection and each surviving conductor's 2,667 handshakes exceed the 5 s of reachability.

**Attempt.** The API's own waits now [share one deadline](added-request-waits.md) of 3.5 s. With that, one run of the first test below, on a busy
machine, had 8,588 answers: the three slowest were the proxy's timeouts at 4.0 s. That is no proof, since it uses a committed fault sequence, and
not the one that showed the six answers.

**What remains.** The proxy's timeouts add up: 2.3 s in its queue, 1 s for each connection to a dead API, and 4 s for the answer. The six fit
one connection and one answer. The API cannot know the first two, and HAProxy's configuration bounds only each one. A sum below 5 s would leave less than
the 3.5 s that a planned move of the primary needs, and so fail requests in every upgrade to shorten a rare refusal. For the hosts,
`conductor/reachability.py` already extends heartbeats for 15 s while handshakes are queued; at 4,000 hosts the survivors' CPUs were saturated for
20 to 30 s. Release 5 has [one connection for each host](../design/host-connections.md), and in one run no host of 10,000 was unreachable.
Its slowest request took 5.02 s: the proxy's timeout of 4 s, and the client's retry after 1 s.

**Tests.** `tests/lab/test_open_bugs.py`, `test_every_answer_takes_...` and `test_lost_control_node_...`. The second has not run.
