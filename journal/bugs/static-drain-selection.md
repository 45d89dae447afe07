# `ROLE.drain` was skipped, or its failure dropped

**Found by** a model-run test of the connectors (connectors/06, 26).

**Symptom.** If one staged release declared no drain, nodes were switched without one, also after another release's
drain had failed.

**Cause.** One loop chose the release for both commands, and ended at the first whose cordon succeeded.

**Fix.** The cordon and the drain are chosen separately. If [a release in use](drain-of-obsolete-release.md) declares a
drain, one must succeed.

**Cost.** A defective drain blocks its rollback if no other staged release has one. Staging a corrected release ends
that.

**Test.** `tests/drivers/test_static_traffic.py`.
