# One tenant's requests for a large server paused an upgrade

**Found by** a model-run test of the record of requests (record/02). With 40 connections that patched one
server of 2,000 rules, a schema step got no lock. With 200 that sent such rules, the API failed its health check (record/03).

**Cause.** Only lists, deletions and rule updates passed the tenant's queue. Each response about such a server has
200 KB, and a PATCH also stores it under its idempotency key.

**Fix.** An API remembers the routes and IDs whose last response exceeded 16 KiB, and queues their requests like the
other expensive ones. It does the same for a request body of that size, and parses that body only in its turn.

**Cost.** A tenant with over 16 such requests at a time gets 429. Requests that arrive before an API has sent its first
large response for that server are not queued.

**Tests.** `test_only_requests_for_a_large_server_are_queued` and `test_large_body_is_not_parsed_before_its_turn` in `tests/control/test_tenant_limits.py`.

**Reruns.** record/02 and record/03 passed. In the latter, another tenant's longest gap between writes was 1.6 s.
