# A migration lost what waited on SO_REUSEPORT sockets

**Found by** a model-run test of live migration (core/07): 2 of 57 connections were reset, and 5 of 318 datagrams vanished.

**Cause.** The destination's kernel distributes the injected packets with another hash secret, so some queues overflowed. Nothing checked the result.

**Fix.** A one-instruction group program sends each datagram to its own socket. A full accept queue is extended while a handshake is replayed, on the source too.
The destination refuses the checkpoint unless each datagram was queued, and each replayed connection has its state and its size.
Connections can still change listeners within the group: on the source, a program would replace the guest's own.

Restored sockets also belonged to root, so the guest could not add a socket to its group afterwards. They now get its user ID.

**Cost.** About 0.1 ms of the pause for each unaccepted connection. An earlier destination refuses a group whose queues could overflow there.

**Test.** `test_full_queues_of_a_reuse_port_group_move`. core/07 passes.
