# A rollback undid a corrected release's kernel twice

**Found by** the orchestrator's seeded model test, once it asserted that no step runs twice (seed 15, two kernels).

**Symptom.** A host that was restored from 2.0.1 to 2 ran the `undo` of 2.0.1 again in its turn of the rollback.

**Cause.** Its list of installed releases kept 2.0.1 after the first undo.

**Fix.** The install of the replaced release, which follows that undo, removes the target from the list.

**Cost.** None.

**Test.** `tests/orchestrator/test_random_histories.py`.
