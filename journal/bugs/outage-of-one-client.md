# The checker measured write outages only over all clients together

**Found by** a model-run check of clients' requests (record/10), whose [bug](isolated-control-node.md) the lab had missed.

**Cause.** Any client's success ended an outage. The lab's load also retries on any connection of its pool, so no request stayed
with the node that refused.

**Fix.** `api.keep_alive_client_count` adds clients that each write on one connection, and A1's limit applies to each. The client's
last backoff does not count. The default is 0, so that no existing scenario's workload changes; those still measure only the total.

**Rejected.** Following each connection of the pool: after a burst of retries a connection carries one request in seconds, and a few
unrelated refusals would look like an outage.

**Tests.** `tests/checker/test_client_outages.py`, and `scenarios/database/isolated-standby.toml`. Its one run passed. Three of nine
clients were hit, for at most 4.6 s of the permitted 5 s, which is too little margin for `make test`.
