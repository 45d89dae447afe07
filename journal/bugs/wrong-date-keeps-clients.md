# A control node with a wrong date kept its clients, and refused them all

**Found by.** a model-run check of clients' requests under faults

**How it showed.** With one control node's clock 25 hours behind, which is before its peers' certificates became valid, 3 of 9
clients got 503 until the clock was corrected. The health port answered 200.

**Cause.** A node [gives up its clients](isolated-control-node.md) only if it sees another node serve. That check verified the
peer's certificate, so it failed for the same reason as all others, and the node took itself for the last one left.

**Fix.** That one check verifies no certificate. It sends no secret. Someone who can forge its answer can only make a node that
reaches no API and no database answer 404 on its health port. Requests still go only to verified APIs.

**Test.** `tests/lab/test_isolated_control_node.py`, which times out without the fix. In the rerun of the find's script the longest
gap was 2.3 s, and no new connection was refused.

**One later timeout of that test**, in a full CI run; 12 repeats passed, and the lab's logs were gone. A possible cause, not confirmed: HAProxy's checks resume their TLS sessions,
which was observed, and a resumed session verifies no certificate. A ticket that arrives just after the clock's step would then keep one check passing, and the node would not
count as cut off. The checks of the own and the other APIs now have `no-ssl-reuse`, at three full handshakes a second.
