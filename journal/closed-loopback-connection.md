# A closed loopback connection with unsent data blocks a drain (open)

**Found by** a model-run test of live migration. After 15 s the migration fails with "unknown data in flight". The guest stays intact, and moves once it has read the data.

**Cause.** A closed socket has no descriptor, so the hypervisor gets its data by standing in for its peer on the TUN. Loopback packets do not pass there.

**Not tried.** Enlarging the open end's receive buffer would let the data flow into a socket that can be read.

**Test.** `test_closed_loopback_connection_with_unsent_data_moves`.
