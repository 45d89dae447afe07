# A patch release made a retained expansion run twice

**Found by** a model's reading of the static driver.

**Symptom.** Release 2 was rolled back without an undo, and a patch of release 1 was finalized. Release 2 then repeated its
expand step.

**Cause.** Every contract discarded the retained attempts.

**Fix.** That of a patch, which runs no schema step, keeps them.

**Cost.** None.

**Test.** `test_retained_expansion_outlives_a_patch`.
