# A restore brings back reservations that nothing releases (open)

**Found by** a model-run test of the core (core4's leads), without a control run.

**How it showed.** The database was restored from a dump that was taken during a drain, beside the leader that had finished that drain. An empty host then showed 38% of its
memory as claimed, also after `host uncordon`. By reading, creates that need this memory stay `pending`.

**Cause.** Only a planner cancels a reservation that belongs to no drain, and none runs until the next drain or upgrade. The recovery cancels only those of the guests
that it adopts.

**Not tried.** Cancelling every reservation in the rebase looks sufficient, since a planner reserves again. It came too late to test beside a running drain.

**Test.** `test_recovery_releases_a_restored_reservation` is expected to fail.
