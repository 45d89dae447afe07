# A restore brings back reservations that nothing releases

**Found by** a model-run test of the core (core4's leads), without a control run.

**How it showed.** The database was restored from a dump that was taken during a drain, beside the leader that had finished that drain. An empty host then showed 38% of its
memory as claimed, also after `host uncordon`. By reading, creates that need this memory stay `pending`.

**Cause.** Only a planner cancels a reservation that belongs to no drain, and none runs until the next drain or upgrade. The recovery cancels only those of the guests
that it adopts.

**Fix.** The rebase after lost commits cancels every migration that is still `reserved`. No agent has seen one, and a running drain reserves again.

**Test.** `test_recovery_releases_a_restored_reservation`.
