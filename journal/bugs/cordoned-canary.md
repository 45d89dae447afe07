# A cordoned first host paused a good release

**Found by** a model-run test of the orchestrator (orchestrator/12).

**Symptom.** The soak had no sample, and advised turning off all soaks.

**Cause.** A cordoned host takes no probe guest, and the choice of canaries ignored cordons.

**Fix.** The cordons are read when a wave needs a canary, and uncordoned hosts go first. If the canary is cordoned
anyway, the pause says so.

**Cost.** A class whose hosts are all cordoned still pauses, until one is uncordoned.

**Test.** `tests/orchestrator/test_current_evidence.py`.
