# A migration destroyed an unaccepted loopback connection

**Found by** a model-run test of live migration (core/04). [loopback-sockets.md](loopback-sockets.md) has the cause, and the first fix, after which such a guest
could not move until it accepted the connection.

**Fix.** The handshake is replayed through a raw socket in the guest's namespace. The client sees the replies, and answers them with harmless ACKs.
It must exist, or the kernel answers with RST, so a client that has closed is recreated first. The closed end of an accepted loopback connection is recreated too;
without it the open end was reset.

Nothing holds a local client's packets, and one that arrived during the replay would be reset. So the switchover still waits while the client has unsent data,
while the handshake is incomplete, or if the connection is newer than the attempt. A filter on the client was rejected: a closed one has no descriptor.

**Cost.** An earlier destination refuses a guest with such a connection, or with loopback datagrams or EOFs, which it used to lose.

**Tests.** `tests/migration/test_loopback_handshakes.py`, `test_loopback_connection_whose_client_has_closed_is_not_reset`. The script of core/04 has not been rerun.
