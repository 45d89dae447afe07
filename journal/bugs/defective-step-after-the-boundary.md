# A defective step after the end of the rollback blocked every upgrade

**Found by** a model-run test, `clients/05`.

**Symptom.** A contract script with a syntax error failed at each `resume`. `rollback` and a corrected release were
refused.

**Cause.** A replacement required a reversible upgrade.

**Fix.** Before `commit_contract`, a paused upgrade can be replaced. The replacement inherits `is_irreversible`, and may
change the step that has failed. After the commit the cloud is on the new release, so `apply` finishes that upgrade and
starts an ordinary one, in one commit. The replay derives `pending_contract_steps` from the finished plan; they outlast
a rollback, and every later release must run them.

**Cost.** No new record. The report calls the first upgrade finalized, with its failed step unfinished. For a restore, see
[its own entry](restore-and-pending-contract-steps.md).

**Tests.** `test_correction_runs_the_contract_step_that_has_failed`,
`test_correction_replaces_a_step_that_fails_after_an_early_boundary`.

**Rejected.** A replacement from the old source after the commit: the drivers key their steps by the contracted release.
`resume --skip-step`, which leaves the work to the operator.
