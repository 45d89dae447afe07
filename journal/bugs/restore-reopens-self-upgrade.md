# A self-upgrade that a restore had reopened could not end

**Found by** a model-run test of the operator's tools (tools4/05).

**Symptom.** A backup from the hold of a self-upgrade was restored after `finalize`, and after the old installation was deleted. Both
`resume` and `rollback` failed, which blocked every upgrade.

**Cause.** Only the journal records that `finalize`. The preflight demanded the old installation even of a node that ran the new one.

**Fix.** It no longer does within the operation, so `resume` and `finalize` end it.

**Cost.** If the old installation is deleted from a switched node before `finalize`, only the rollback reports that.

**Test.** `test_finalized_self_upgrade_that_a_restore_reopens_ends_again`.
