# Building an index in a schema step

**Problem.** A step ran in one transaction with its record, so PostgreSQL refused `CREATE INDEX CONCURRENTLY`. The plain form on 2,000,000 rows
stopped writes for the whole statement timeout, 10 s, and then failed. A1 allows 5 s. So no release could add an index to a large table.

## Decision

An expand file that starts with a named `CREATE INDEX CONCURRENTLY` is an index step. It needs no manifest key, so the frozen manifest formats stay.
The step's row records "started" before the build, and "done" in a later fenced transaction that finds the index valid. The catalog is the rest
of the state:

| Found | Action |
|---|---|
| Not started, and the name exists | Fail. It is someone else's index, and a rollback must not drop it. |
| Started, index valid | Record it as done. |
| Started, index invalid or absent | Drop it and build again. |

The build runs in the background on its own connection, so `advance_schema_step` stays a short call and reports progress.

**Fencing.** The leader's fence is a transaction's lock, and this statement has no transaction. The build holds a session lock, and rereads its row
after taking it. A rollback terminates the holder, takes that lock, drops the index and deletes the row, so a late build of an old leader finds nothing to do.
A new leader that continues lets the old build finish. It polls with `pg_try_advisory_lock`: a statement that waited would hold a snapshot, the build waits
for all older snapshots, and the two would deadlock.

**Rejected.** Rewriting every plain `CREATE INDEX`: a file with other statements would lose its atomicity, and a small table needs no online build, which a
report's long snapshot can delay. Release 5 builds its index on `nodes` the plain way for that reason.

**The lock limit.** A step's statement timeout is now 3 s, which with a client's `Retry-After` stays below 5 s. The contract files had 10 s each in one
transaction, and now share the 3 s.

**Result.** A GIN index on 2,000,000 rows, one run: built, and the longest gap between two writes was 0.2 s, at a write every 0.1 s.
