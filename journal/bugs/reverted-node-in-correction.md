# A node with an old disk stalled a corrected release

**Found by** a model-run test of the orchestrator (orchestrator/08).

**Symptom.** The upgrade stayed paused with `member_unreachable`.

**Cause.** Reverted nodes were sought only if this operation had started the activation, but the replaced one had raised
the floor.

**Fix.** The cloud's floor decides. A node that reverts after its switch starts a new pass, goes first in it, and
repeats its soak if it was a canary.

**Cost.** One read of the version for each health check that finds an unreachable member.

**Test.** `tests/orchestrator/test_current_evidence.py`.
