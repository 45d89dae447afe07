# One tenant's pending servers delayed every create

**Found by.** Model-run tests of the tenant API (api/15), with 117,000 servers that fit nowhere.

**Cause.** Each scheduler pass considers all pending guests in order, and nothing limited them.

**Fix.** A tenant may have 10,000 pending servers, and a further create gets a 429. A batch tries the hosts
once for equal demands. Servers that are pending already stay.

**Cost.** Each create counts its tenant's pending servers.

**Test.** `test_pending_servers_are_limited_for_each_tenant` in `tests/control/test_tenant_limits.py`.

**Reruns.** api/15 passes.
