# A harmful canary was not restored while the next host was drained

**Found by** a model-run test of the orchestrator (orchestrator/03).

**Symptom.** The draining host held the only slot, and waited for the end of the pause. With a free slot it rebooted
into the harmful release instead.

**Cause.** Nothing ended a drain after harm, and a restore let every drain go on.

**Fix.** Harm ends the pass, and the next one abandons each maintenance that has no action yet. Restores start only
then.

**Cost.** The abandoned drain is repeated after a `resume`.

**Test.** `tests/orchestrator/test_maintenance_exits.py`.
