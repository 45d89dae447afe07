# One tenant's rule updates starved the API and the ledger

**Found by.** A model-run test of the database (record/12), which also showed K19's lock timeouts.

**Cause.** Each PUT holds its guest, its host and the NOTIFY lock until its quorum commit. The waiters took
the API's pool and the proxy's connections.

**Fix.** A tenant's rule updates, deletions and lists of servers run two at a time in each API process.
Sixteen may be in progress, after a burst of 100, and further ones get a 429. Updates of descriptions and tags
are batched like PATCH.

**Rejected.** Batching PUTs helps only for one server, and a batch of several would lock guests after a host.
A plain limit of 16 would refuse ordinary tenants in every stall of the database.

**Cost.** A tenant's rate of these requests is two for each commit and process.

**Test.** `tests/control/test_tenant_limits.py`.

**Reruns.** record/12 passes: the other tenant had no refusal and a longest gap of 1.6 s, and the database
logged no lock timeout. The concurrency test with three times its migrations passed 12 of 12 seeds at a load
average above 70. Its earlier failures had no output, so their cause stays unconfirmed.
