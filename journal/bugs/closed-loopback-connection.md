# A closed loopback connection with unsent data blocked a drain

**Found by** a model-run test of live migration (fixes-3/03). After 15 s the migration failed with "unknown data in flight". The guest stayed intact.

**Cause.** A closed socket has no descriptor, so the hypervisor gets its data by standing in for its peer on the TUN. Loopback packets do not pass there.

**Fix.** The hypervisor enlarges the open end's receive buffer, and makes it announce its window. The data then flows into a socket that can be read.

**Cost.** That buffer stays enlarged. If the guest has not accepted the open end, the migration still waits for that.

**Test.** `test_closed_loopback_connection_with_unsent_data_moves`.
