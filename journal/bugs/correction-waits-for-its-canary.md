# A correction waited forever for a canary that keeps the old release

**Found by** a model-run test, `boundary2/09`.

**Symptom.** `apply --canary` with the last node of the source release paused until a `finalize` that was refused.

**Cause.** That node waits for `finalize`, and every other host waits for the canaries.

**Fix.** The plan of a correction is refused if its canaries include all such nodes. The running upgrade is unchanged.

**Cost.** None.

**Tests.** `test_correction_refuses_the_last_node_of_the_source_release_as_its_canary`.
