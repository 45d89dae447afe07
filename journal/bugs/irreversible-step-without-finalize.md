# An irreversible step ran without `finalize`

**Found by** model-run tests, `clients/03`, `clients/04` and `clients/11`.

**Symptom.** A correction, or `node switch`, switched the last old node of a role with `rollback_ends_at`, and the
status still offered the rollback. `first_irreversible_step = "activate"` was ignored.

**Cause.** The role's step kept any one node that differed from the target, which in a correction can run the replaced
release. `node switch` did not look at the plan. The planner looked for the boundary before it had appended `activate`.

**Fix.** `model/boundary.py` has the rules once: which steps are behind the hold, which node is the last of the source
release, and why a rollback is impossible. Admission, `node switch`, `rollback` and `can_roll_back` use them. They work
on parts, so they cover `last_node:control/conductor`. The switch is checked within its job, so that two concurrent ones
cannot each count on the other's node. It is also refused before the role's expansion.

**Cost.** `node switch` surveys the role if that has a `last_node` step.

**Tests.** `test_correction_keeps_the_last_node_of_the_source_release`,
`test_node_switch_takes_no_step_behind_the_hold`, `test_node_switch_waits_for_the_expansion`,
`test_irreversible_activation_waits_for_finalize`.

**Not covered.** `host remove` of the last old node changes no software, and is not refused.
