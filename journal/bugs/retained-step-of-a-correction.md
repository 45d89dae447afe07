# An expansion that a correction had inherited ran twice

**Found by** a model's reading of the static driver.

**Symptom.** Release 2 ran a step without an undo, 2.1 inherited it and was rolled back. Release 2 then repeated the step.

**Cause.** The rollback retained the attempt only under the digest of 2.1.

**Fix.** A step ID ends with the digest of the bundle that ran it, and the attempt is retained under both.

**Cost.** None.

**Test.** `test_inherited_expansion_is_retained_for_both_bundles`.

**Later.** With a second correction, the one in the middle repeated the step (a lead of fixes-8). A succeeded attempt's ID now names
every bundle that has inherited it. Test: `test_expansion_is_retained_for_the_middle_one_of_three_bundles`.
