# A certificate of a replaced authority kept its open connection

**Found by** a model-run test, `routes/04`.

**How it showed.** After the documented change of the authority, an old connection still read a new server's `user_data`.

**Cause.** TLS verifies a certificate only at the handshake, and a connection has no maximum age.

**Fix.** Each RPC listener compares its authorities once a second with those of each connection's handshake, and closes a
connection if one is gone. Python's `ssl` module does not name the verified chain before 3.13, so it also closes
connections with a new certificate, which reconnect. A connection ends with its certificate too. That deadline is on the
monotonic clock, so that a step of the date closes nothing.

**Cost.** Every agent reconnects once at the last step of a change, and once when a certificate that it has since renewed
expires. A certificate that expires without a renewal now ends its connections at once.

**Left.** Only the listener checks. A migration's streams end with the migration.

**Test.** `test_open_connection_ends_with_its_certificate`.
