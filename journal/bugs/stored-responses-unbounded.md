# One tenant's stored responses had no limit

**Found by** a model-run test of the record of requests. 7,301 PATCHes of a server with 2,000 rules stored 232 MB. A full
disk was not shown.

**Cause.** Each write stores its whole response under its idempotency key for 24 hours. A write without a key gets a random
one, for the API's own retry.

**Fix.** `api/response_quota.py` keeps a leaky bucket for each tenant: 4 GiB, which drain at 128 KiB a second. Beyond it a write gets
429, unless its key has a stored response, which it then gets. Stored refusals count too. The rows of `idempotency_keys` are
unchanged, so older APIs replay them. Morrow's 500 requests a second are all tenants' together; one tenant could make half of them
PATCHes of small servers for a whole window of 8 hours.

**Rejected.** A counter in the write's own statement would serialize a tenant's writes on one row until each quorum commit. A sum over
the table reads millions of rows. A response that refers to its rules could not be replayed by an older API, and small responses
would remain unbounded.

**Cost.** One table that the APIs create, and one or two statements a second for each. A crash loses a second of counts. An exhausted
tenant's deletions and rule changes are refused too, until the bucket has drained by what it overshot; the administrator can make them.
The limit is on the rate: a restart of all schedulers delays the pruning by up to a day, which can double the size.

**Tests.** `tests/control/test_response_quota.py`.
