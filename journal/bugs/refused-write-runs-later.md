# A write whose retry was refused took effect later

**Found by.** Model-run tests of the tenant API and of the database (api/06, record/01). A DELETE of an
attached volume got `outcome_unknown`, and its retry 409. The tenant deleted the server, and the delayed
original then erased the volume.

**Cause.** Only a success was stored under the idempotency key, so a refusal fenced nothing.

**Fix.** A 409, or a [404 that need not last](refusal-after-rollback.md), is stored under the key before it is answered, so any earlier attempt violates the
primary key. The row has a derived hash: an older API answers it with `idempotency_key_reused`, and not as a
success. When the API's own retry meets a retryable refusal, the answer stays `outcome_unknown`.

**Cost.** One more commit for a refused write. A key now replays its refusal for 24 hours; an API cannot tell
a delayed original from a deliberate repeat. An older API stores no refusal, so the bug lasts until the last
one is replaced.

**Audit.** The other autocommit writes are the token update and the cordons (see their files), registrations
(`leftover-members.md`), and writes that only advance a value or a heartbeat.

**Test.** `tests/control/test_delayed_requests.py`. Its test of the API's own retry first passed on the old
code too, because its stub failed every attempt; it now fails only the first.

**Reruns.** api/06 and record/01 pass.
