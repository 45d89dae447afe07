# Idle clients of a TCP_DEFER_ACCEPT listener failed a drain

**Found by** a model-run test of live migration (core/05): "no switchover in 15 s: a listener of port 7007 defers a connection".

**Cause.** The hypervisor completes a half-open connection with a bare ACK, which such a listener ignores.

**Fix.** `admit_connection` clears the option while it injects a handshake's packets. The option itself now moves.
An ACK with the next sequence number would need no change of the listener, but the connection would then ignore window updates.

**Cost.** A crash during that injection leaves the option off, so `accept` returns before the data. An earlier destination refuses the option.

**Test.** `test_idle_client_of_a_deferring_listener_moves`. core/05 passes.
