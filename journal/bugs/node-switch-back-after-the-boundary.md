# `node switch` restored the old release after the rollback had ended

**Found by** a model-run test, `boundary2/05`.

**Symptom.** In a pause after an irreversible migration, `node switch --to 1` succeeded while `rollback` was refused.

**Cause.** The guard passed every switch to the contracted release, which stays the old one until the commit.

**Fix.** It asks `find_rollback_obstacle`, as `rollback` does, for any release other than the upgrade's targets. A node
that has not left that release may still be switched to it.

**Cost.** None.

**Tests.** `test_node_switch_restores_no_node_after_the_boundary`.

The first fix exempted the releases that a correction has replaced, which need not know its steps either (`selection2/06`). Only the
target is exempt now: `test_node_switch_restores_no_replaced_release_after_the_boundary`.
