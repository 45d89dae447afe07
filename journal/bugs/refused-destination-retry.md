# A drain went on up to 5 minutes after its destinations accepted again

**Found by** a model's comparison of the documents (K38): O4 promises 30 s, and `docs/drains.md` said 5 minutes.

**Symptom.** If the cloud refused every destination by a rule that hitless does not know, the pause lasted up to 300 s after
that rule had changed.

**Cause.** The only way to learn of the change was to end the pause and start the drain again.

**Fix.** Refused reservations expire after 15 s of a pause. The planner then reserves the moves of a drain without a cordon,
and releases them. The pause ends only if that succeeds.

**Cost.** The refused reservations are repeated every 15 s.

**Still open.** Only another migration can test a destination to which an eviction has failed, and none may start in a pause. So
the pause ends for each attempt: after 15 s, and then after twice as long each time, up to 300 s. That keeps O4 for a fault of
under 45 s. `test_goes_on_within_30_s_after_the_evictions_have_failed_for_long` is expected to fail. The eight attempts before
a `resume` is needed now span about 23 minutes instead of 40.

Two other waits grow in the same way, and exceed O4's 30 s too: a drain behind a slow link is retried after up to 10 minutes, and a pause for a host that is lost repeatedly ends after up to 11.
Neither has an expected failure of its own.

**Test.** `tests/orchestrator/drain/test_search.py`, on the simulator.

**Rejected.** Only a shorter delay: each attempt would end the pause, and the eighth would need a `resume` after
two minutes. Without that limit, a guest would suffer a failed migration, and each webhook get two events, every 15 s without end.
