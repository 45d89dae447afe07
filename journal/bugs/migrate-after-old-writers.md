# `migrate` did not follow the last node of the old release

**Found by** a model-run test of the connectors (connectors/21, 28).

**Symptom.** A node that joined during the hold, or that a replaced rollback had restored, wrote old rows after the
backfill. The contract dropped their data.

**Cause.** A finished `migrate` step stayed finished, in the plan and in the driver.

**Fix.** Each pass advances the `migrate` steps again, after the roles. The static driver marks their attempts as
outdated whenever a component starts or ends the old release, unless `services` switch it after that step, and refuses
the contract while one is outdated. OpenStack repeats such a step in each pass. The built-in cloud has triggers.

**Cost.** Migrate commands must be idempotent. Each pass makes one more call for each migrate step.

**Test.** The conformance check `schema.migrate_follows_last_old_writer`, and `tests/drivers/test_static_schema.py`.

**Rejected.** Undoing the step first would run `STEP.undo` under nodes of the new release. Outdating only when a node
returns to the old release misses one that returned just before the step began.
