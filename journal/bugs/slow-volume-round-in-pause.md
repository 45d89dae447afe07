# A failed migration link parked a guest with a slow volume for 9 s

**Found by** a model-run test, `cloud2/03`: the destination's link went down during the final wait for the volume, and the guest stayed parked for 8.8 s. The fix of [slow-volume-rounds](slow-volume-rounds.md) had introduced it.

**Cause.** The guest can park during a round of that wait. The pause's deadline applied only after that round, so only the stream's timeout of 10 s ended a stalled one.

**Fix.** The deadline starts when the parking ends, and cancels the round. That includes a parking that fails, because the guest may obey the request later.

**Cost.** The cancellation breaks the streams, so a round that lasts 350 ms beyond a failed parking aborts the migration, where the switchover was repeated.

**Test.** `test_pause_deadline_cancels_a_stalled_round` in `test_slow_volume.py`.
