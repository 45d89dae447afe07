# A control node that was cut off kept its clients

**Found by.** a model-run check of clients' requests under faults (record/10)

**How it showed.** A third of the clients got 503 for the whole partition.

**Cause.** The health port and `Connection: close` depended only on a drain.

**Fix.** A node that reaches no other API closes a connection after 503. Its health port answers 404 if its own API
also has no database and another node's public address has one. Without that last condition the only surviving node
would withdraw too, and nobody would name what the database waits for. It costs nine health requests a second. Nodes
that cannot reach each other's public address only close connections.

**Test.** `tests/lab/test_isolated_control_node.py`. The find's script passes.
