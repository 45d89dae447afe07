# Bounding a standby's lag in bulk writes

**Problem.** A commit waits for one of two standbys, so a backfill runs at the speed of the faster one. With 1,000,000 rows and one
standby behind 30 Mbit/s, the power loss of the other at 80% stopped writes for 84 and 91 s. A1 allows 5 s. The backfill had removed the
database's redundancy, and nothing showed it.

## Options

| Option | Why not, or result |
|---|---|
| `pg_stat_replication` | Its positions need `pg_read_all_stats`, which the cloud's role lacks and no schema step can grant. |
| Commit each batch on both standbys | `synchronous_standby_names` is not a session's setting. |
| Bound the lag in seconds | It is the age of the oldest missing record, not the time to catch up. Half a second of a backfill at 40 MiB/s is over 5 s at 30 Mbit/s. |
| **Bound it in bytes, from `pg_replication_slots.restart_lsn`** | Chosen. Every role reads it, and for a physical slot it is the flushed position. |

Each batch's transaction first asks whether an active slot is over 1 MiB behind. If so it converts nothing and halves the batch size, since a whole
batch adds to the lag. The pruning of idempotency keys skips its round, and an index build waits before it starts.

A standby that is disconnected, or whose position has not moved for 5 s, is not waited for. It is no redundancy either way, and waiting
would stop an upgrade until `wal_sender_timeout`. A slow one is waited for as long as it advances.

**Result.** In the same case, one run: writes stopped for 1.1 s. The backfill took 59 s for 203 MiB of WAL, which is the link's speed.

## The vacuum afterwards

Sampled for three minutes, the lag stayed at 1.1 to 2.5 MiB during the backfill. Half a minute after its end it rose to 27 MiB, which is 7.5 s of that link:
autovacuum rewrote the table's pages, each with a full image after a checkpoint. `wal_compression = lz4` hardly helped, as the pages are full of UUIDs (59
against 68 bytes of WAL for each dead row, one run each), and is not used. I guessed that autovacuum's cost delay charges for each full image, so that 20 ms
instead of 2 would limit it to 4 MB/s. The first pass then ran at 1.7 MiB/s without lag, but the vacuum's end still left 17 MiB (one run), so that is not used either.
It is [an open bug](../bugs/vacuum-outruns-standby.md).

## What stays unpaced

PostgreSQL has no way to throttle the WAL of one statement. So these can still leave a slow standby behind: the end of an index build,
a release's `downgrade.sql`, the rebase after lost commits (it must be atomic), and autovacuum.
