# The correction of a failed contract repeated steps, and its rollback undid them

**Found by** a model-run test, `boundary2/03`.

**Symptom.** Without `cloud_format_version`, the correction ran the finalized release's expansion again, and its
rollback dropped that release's table. A kept `reboot` table would have undone that release's platform likewise.

**Cause.** The planner removed completed steps only from a patch, and a manifest without the key is none.

**Fix.** While contract steps are pending, both directions omit the steps that the running release has completed.
A release that changes one of those, or repeats the `reboot` table, is refused.

**Cost.** None.

**Tests.** `test_correction_without_a_format_version_omits_completed_steps`,
`test_correction_neither_changes_a_completed_step_nor_repeats_the_reboot`.

**Rejected.** Refusing every such correction: a fleet without the key would have no way out of a defective contract.
