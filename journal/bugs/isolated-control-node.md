# A control node that was cut off kept its clients

**Found by.** a model-run check of clients' requests under faults (record/10)

**How it showed.** A third of the clients got 503 for the whole partition.

**Cause.** The health port and `Connection: close` depended only on a drain.

**Fix.** A node closes its connections and answers 404 on its health port if it reaches no other API, its own API has no
database, and another node's public address has one. Without that last condition the only surviving node would withdraw
too, and nobody would name what the database waits for. It costs nine health requests a second, and needs the control
nodes to reach each other's public address.

**Failed attempt.** The first fix closed the connection after each 503 of a node that reached no other API. In
`all-lost-and-one-late` and `old-standby-and-lost-primary` each retry then needed a handshake, and thousands of refusals
took over 2 s.

**Test.** `tests/lab/test_isolated_control_node.py`. The find's script passed on the first fix.
