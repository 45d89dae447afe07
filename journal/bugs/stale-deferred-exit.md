# After lost commits, a stale deferred exit ended a running guest

**Found by** a model-run test of the core (core4/02). A restore took migrations back to `copying`, and the guests returned to their source during the recovery.
They then read `exited`, and were cut off.

**Cause.** The source had reported an exit, which was deferred. Its row was harmless while the guest was elsewhere, but nothing deleted it during a recovery,
and it matched again after the return.

**Fix.** A migration's switch deletes the row. For the switches that an older conductor records, a recovery also deletes the rows of moved guests each second.

**Rejected.** Deleting it on the host's `running` report: a delayed one would cancel a real exit, which is reported once.

**Tests.** `test_migration_cancels_the_exit_that_its_source_has_reported` and `test_guest_that_leaves_and_returns_during_a_recovery_does_not_exit`.

**Rerun.** core4/02 passes.
