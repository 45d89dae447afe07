# Disk requests resumed late after a storage outage

**Found by** a model's comparison of the documents (K38), and by a model-run test of the data path (datapath/01), in which requests resumed up to 10 s late on a new kernel.

| Cause | Fix |
|---|---|
| Before Linux 6.15 the host has no `TCP_RTO_MAX_MS`, so a request waited about as long again as the outage, up to 120 s. | Each second of a stall, the hypervisor sends ICMP errors to its own socket. Each halves the timeout (RFC 6069). |
| A dropped reply waited for the server's own backoff. | The storage node's listener has `TCP_RTO_MAX_MS`. |
| After the server's timeout of 20 s, an idle connection learned of it only from a keepalive, every 10 s. | A silent connection sends one each second. |

**Rejected.** Reconnecting, or a `TCP_USER_TIMEOUT` that is extended each second: both can give up a connection whose writes are still running ([waits-in-a-pause.md](waits-in-a-pause.md)).

**Cost.** The socket is in repair mode for a moment, to read its sequence number, so a recovery ends that mode. A storage node with a kernel before 6.15 still repeats a reply
up to 8 s late, by computation from its timeout.

**Tests.** `tests/hypervisor/test_storage_backoff.py` simulates an old kernel with an option number that every kernel refuses. `test_server_repeats_a_dropped_reply_each_second` checks the listener.
A rerun of datapath/01 resumed after 0.7 to 1.0 s.
