# A reset socket and a new connection with its addresses failed every migration

**Found by** a model-run test of live migration (core/08): the destination refused the checkpoint with `EADDRNOTAVAIL`.

**Cause.** A closed socket is restored by connecting it and ending it. In the order of descriptors, the live connection could already hold its addresses.

**Fix.** Closed sockets are restored completely first. If another socket has the same addresses, a RST removes the TIME_WAIT socket that this leaves. It costs nothing.

**Test.** `test_ended_connections_move_with_a_later_one_of_the_same_addresses`. core/08 passes.
