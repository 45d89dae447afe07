# The vacuum after a backfill outruns a slow standby (open)

**Found by** sampling the lag for three minutes around a backfill of 1,000,000 rows, with one standby behind 30 Mbit/s.

**How it showed.** The backfill kept the lag below 3 MiB. Half a minute after its end, autovacuum raised it to 27 MiB for some seconds. The loss of the other standby
at that moment would stop writes for about 7 s (computed), where A1 allows 5.

**Cause.** Autovacuum writes a full image of each page that it changes after a checkpoint, and knows nothing of standbys.

**Tried.** WAL compression, and a longer cost delay: [standby-lag.md](../design/standby-lag.md).

**Not tried.** The migrate step could run `VACUUM` itself, cancel it while a standby lags, and start it again. The pages that it has pruned stay pruned.

**Test.** `test_vacuum_after_a_backfill_waits_for_a_slow_standby` is expected to fail.
