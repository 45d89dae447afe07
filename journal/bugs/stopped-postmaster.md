# A primary that accepted no connections was never replaced

**Found by.** a model-run check of clients' requests under faults (record/13)

**How it showed.** With the postmaster stopped, restarted API processes stayed out, and the status looked healthy.

**Cause.** The probes used one connection for as long as it worked.

**Fix.** Each standby opens an empty connection twice a second, and asks for an election after 4 s without one that
a new backend closed. It costs the primary four forks a second. A full login was rejected: it costs a handshake, and
would turn an exhausted `max_connections` into repeated failovers.

**Test.** `tests/failover/cases.py`, `primary_that_accepts_no_connections_is_replaced`. The find's script ends
without a verdict, because it continues a process that the failover has ended; a copy that ignores that error was
run instead.
