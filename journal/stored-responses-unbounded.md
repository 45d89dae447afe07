# Open: one tenant's stored responses have no limit

**Found by** a model-run test of the record of requests. 7,301 PATCHes of a server with 2,000 rules stored 232 MB. A full
disk was not shown.

**Cause.** Each write stores its whole response under its idempotency key for 24 hours. A write without a key gets a random
one, for the API's own retry.

**Why it is open.** There was no time for a fix, and none was tried. [The tenant's queue](large-server-requests.md) limits the
concurrency of such requests, and not their sum. Pruning keyless rows early would not stop a tenant that sends keys. A fix
needs a quota of bytes for each tenant, or a stored response that refers to its rules, which an older API could not replay.

**Test.** `test_small_updates_do_not_store_a_large_server_each` in `tests/control/test_tenant_limits.py`, expected to fail.
