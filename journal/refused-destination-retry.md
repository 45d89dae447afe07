# A drain goes on up to 5 minutes after its destinations accept again (open)

**Found by** a model's comparison of the documents (K38): O4 promises 30 s, and `docs/drains.md` said 5 minutes.

**Symptom.** If the cloud refuses every destination by a rule that hitless does not know, the upgrade pauses with
`insufficient_capacity`. It stays paused for up to 300 s after that rule changes. A destination that has lost guests is tried at once.

**Cause.** The only way to learn of the change is another attempt, and `RETRY_DELAY_S` spaces those. A shorter delay repeats
reservations or failed migrations for as long as the pause lasts; it was not tried.

**Test.** `tests/orchestrator/drain/test_search.py`, `test_goes_on_within_30_s_once_a_destination_accepts`, on the simulator.
