# The drain of an obsolete or rejected release blocked every cordon

**Found by** a model-run test of the operator's tools (tools2/03).

**Symptom.** Neither the running nor the target release had a `ROLE.drain`, and that of another staged release failed.

**Cause.** A drain was required if any staged release declared one.

**Fix.** It is required only by the node's releases and those of the unfinished operation, which `DriverContext` now lists.

**Cost.** Outside an operation, `host drain` no longer borrows the drain of a release that is only staged.

**Test.** `test_drain_of_a_release_outside_the_operation_does_not_run`.
