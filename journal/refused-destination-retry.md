# A drain went on up to 5 minutes after its destinations accepted again

**Found by** a model's comparison of the documents (K38): O4 promises 30 s, and `docs/drains.md` said 5 minutes.

**Symptom.** If the cloud refused every destination by a rule that hitless does not know, the pause lasted up to 300 s after
that rule had changed.

**Cause.** The only way to learn of the change was to end the pause and start the drain again.

**Fix.** Refused reservations expire after 15 s of a pause. The planner then reserves the moves of a drain without a cordon,
and releases them. The pause ends only if that succeeds.

**Cost.** The refused reservations are repeated every 15 s.

**Still open.** A destination to which a migration has failed still waits 300 s, because only another migration could test it,
and none may start in a pause. `test_goes_on_within_30_s_once_the_evictions_would_succeed` is expected to fail.

**Test.** `tests/orchestrator/drain/test_search.py`, on the simulator.

**Rejected.** Only a shorter delay: each attempt would end the pause, and the eighth would need a `resume`.
