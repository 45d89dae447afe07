# A migration dropped an unaccepted connection that its peer had reset

**Found by** a model-run test of live migration (a lead): the guest never got its acknowledged data.

**Cause.** `tcp_diag` does not list such a connection, and the code that takes an accept queue discarded it.

**Fix.** The listing compares each port's queue length with the connections that it found. The replay ends with the RST.
If a later connection has the same addresses, the reset one is still dropped: its replay would reach that connection.

**Cost.** Such connections count towards the limit of 256.

**Test.** `test_unaccepted_connection_that_was_reset_keeps_its_data`.
