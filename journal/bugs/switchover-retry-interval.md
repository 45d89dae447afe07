# Repeated switchovers left a guest under half of its time

**Found by** a model-run test, `migration/05`: a guest with 1,400 connections and a child's socket ran for 39 to 46% of its worst 5 s.

**Cause.** The next attempt followed after 0.1 s, however long the last pause had been.

**Fix.** The guest runs for three times its last pause, and for at least 0.1 s. Looking for the child before the pause would have covered only one of the reasons to repeat.

**Cost.** Fewer attempts within the 15 s for a guest whose pauses exceed 33 ms.

**Test.** `test_guest_runs_for_longer_than_its_last_pause`.
