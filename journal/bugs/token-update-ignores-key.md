# A repeated token update restored the replaced token

**Found by.** Model-run tests of the tenant API and of the database (api/09, record/03).

**Cause.** `put_tenant` validated the idempotency key and then wrote without it.

**Fix.** It uses `Call.write`, which tells the key's constraint from the token's. OpenAPI lists the header for
every write. The cost is one stored row.

**Test.** `test_repeated_token_update_has_no_second_effect` in `tests/control/test_delayed_requests.py`.

**Reruns.** api/09 and record/03 pass.
