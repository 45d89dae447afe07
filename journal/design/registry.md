# The member registry and the database client

## Registration against activation
An advisory lock, shared for registration and exclusive for cap changes, followed by a separate read.
`tests/compat/test_registry.py` holds each side open while the other arrives.

## Who removes a predecessor
The orchestrator may not (V3), and the node agent has no database. So the node agent tells the
surviving process that an incarnation has exited, and that process retires it. A process that starts
alone registers as `sole`, which replaces its predecessors in the same commit; this saves one quorum
commit for each restarted agent, and covers a reboot, after which nobody knows the old incarnations.

A delayed `sole` registration of a dead process could delete its living successor. Ordering
incarnations by time was rejected: a clock that steps back would lock out a healthy node. Instead a
crashed process gets a tombstone, and a member that finds itself missing registers again. The worst
outcome is a leftover entry, which blocks activation until an operator removes it.

## Heartbeats are long polls
One held request a second carries the heartbeat, the acknowledgement and the pushed cap, and needs
no second direction in the RPC layer. Each conductor writes its heartbeats twice a second in one
statement, to an unlogged table. A change of the cap abandons the member's long polls and repeats
them in the new format; otherwise the acknowledgement would wait up to 10 s for them.

## Our own connection pool
asyncpg's pool resets each connection on release (a round trip) and cancels a late query, and a
cancelled commit wait reports success without replication. The pool here terminates instead. One
dedicated connection commits the barrier for all readers, and every other connection is discarded
with it, so a read and its barrier are always on one life of one server. A transaction that raises
(a 404, a conflict) also passes the barrier, since the refusal is a result too.

A write that waited behind a stopped process's lock hit the 2 s termination and was answered
"outcome unknown", although neither the API nor the database had a fault. `lock_timeout` is now 1 s,
which rolls the statement back first.

## Nagle's algorithm
Of three concurrent gate queries the first was answered in 2 ms and the others in 47 ms: asyncio sets
`TCP_NODELAY` only on sockets whose `proto` is TCP, and `socket.create_server` leaves it 0. Setting it
on the listener took gate plus uncordon from p50 57-65 ms to 24-42 ms (40 hosts, loaded machine).

## A reply outlived the cap
The checker caught a long poll from before a rollback being answered in version 2 after release 1
had registered again. Its receiver could read it, but V3 forbids sending it. The caller had abandoned
the call and the conductor did not know. An `ABANDON` frame now suppresses the reply; it precedes the
acknowledgement on the same connection. Closing the connection would have worked too, at the price of
1,600 handshakes for each cap change.
