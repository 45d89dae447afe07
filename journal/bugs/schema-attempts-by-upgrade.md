# A corrected release repeated, skipped or did not undo a schema step

**Found by** a model-run test of the connectors (connectors/01, 11, 16).

**Symptom.** A corrected release ran an expand step twice. Its rollback skipped the undo, or left a record that made the
next upgrade skip the step, after which the contract dropped the only copy of the data.

**Cause.** The static and the OpenStack driver keyed attempts by the target's name, which a corrected release changes.

**Fix.** The static driver finds and deletes an attempt under every release but the contracted one, and the document's
format stays. OpenStack keys expand and migrate steps by the source release. An attempt that 0.2.0 saved counts only for
its own release, since it may have outlived its undo.

**Cost.** An OpenStack step that was in flight under 0.2.0 runs once more; its commands are idempotent. A stale attempt
of 0.2.0 still skips the step if the same release name is applied again: nothing in the document tells it from a valid
one.

**Test.** The conformance checks `schema.corrected_release_*` and `schema.step_is_applied_after_undone_correction`, on
all drivers, and `tests/drivers/test_static_schema.py`.

**Rejected.** The source release's key already holds the previous upgrade's attempts. A key of the upgrade's own would
make an unfixed standby repeat a running step.
