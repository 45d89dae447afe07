# A deleted server still showed in its volume and group

**Found by.** Model-run tests of the tenant API (api/10).

**Cause.** References last until the host reports, and the API did not tell a deleted holder from a live one.

**Fix.** Reads hide a deleted holder and its implicit volume. A write that only such a holder refuses gets a
503, which is not stored under its key.

**Cost.** A null `server_id` no longer means that an attachment succeeds at the first attempt. The 503 lasts
as long as the deleted server's host is down and not declared powered off, since its guest may still write.

**Test.** `tests/control/test_delayed_requests.py`.

**Reruns.** api/10 passes.
