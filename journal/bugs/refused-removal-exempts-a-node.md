# The checker exempted a node whose removal was refused

**Found by.** A model's review of the checker.

**Cause.** The exemption from S1, O3 and the version checks began with the request, and never ended.

**Fix.** A refusal ends it, unless the node had been removed before.

**Test.** `test_refused_removal_exempts_nothing` in `tests/checker/test_exemptions.py`.
