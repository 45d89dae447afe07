# A volume larger than the storage server's export was accepted

**Found by.** Model-run tests of the tenant API and of the guests (api/02, guests/05). Its server never
started, and blocked its host's drain.

**Cause.** The API admitted 65,536 GB, and the shipped export has 16,000 GiB.

**Fix.** The limit is 17,179 GB. A larger volume that exists already cannot be attached. A server that is
stuck with one must be deleted.

**Test.** `test_volume_beyond_the_storage_server_is_refused` in `tests/control/test_tenant_limits.py`.

**Reruns.** api/02 and guests/05 pass.
