# An expansion that a correction had inherited ran twice

**Found by** a model's reading of the static driver.

**Symptom.** Release 2 ran a step without an undo, 2.1 inherited it and was rolled back. Release 2 then repeated the step.

**Cause.** The rollback retained the attempt only under the digest of 2.1.

**Fix.** A step ID ends with the digest of the bundle that ran it, and the attempt is retained under both.

**Cost.** None.

**Test.** `test_inherited_expansion_is_retained_for_both_bundles`.
