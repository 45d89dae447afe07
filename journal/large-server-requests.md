# One tenant's requests for a large server starved the others

**Found by** a model-run test of the record of requests (record/02). With 200 connections that read or patched one
server of 2,000 rules, other tenants' writes and the upgrade stopped.

**Cause.** Only lists, deletions and rule updates passed the tenant's queue. Each response about such a server has
200 KB, and a PATCH also stores it under its idempotency key.

**Fix.** An API remembers the routes and IDs whose last response exceeded 16 KiB, and queues their requests like the
other expensive ones. It does the same for a request body of that size.

**Cost.** A tenant with over 16 such requests at a time gets 429. Requests that arrive before an API has sent its first
large response for that server are not queued.

**Test.** `test_only_requests_for_a_large_server_are_queued` in `tests/control/test_tenant_limits.py`.

**Reruns.** record/02 passed.
