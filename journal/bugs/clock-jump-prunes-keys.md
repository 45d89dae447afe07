# A clock jump deleted fresh idempotency keys

**Found by.** Model-run tests of the tenant API and of the database (api/07, record/08). A repeated create
made a second server.

**Cause.** Keys were pruned by the primary's wall clock.

**Fix.** Each scheduler notes the database's oldest running transaction beside its own monotonic time, and
deletes only the keys written before a note that is 24 hours old.

**Cost.** A scheduler prunes nothing in its first day, so the table can hold two days of keys after an
upgrade. Keys stamped in the future stay until then. Older schedulers prune by the clock until they are
replaced.

**Test.** `tests/control/test_clock_steps.py`.

**Reruns.** api/07 and record/08 pass.
