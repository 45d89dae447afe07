# Proving the contract

## Problem

`finalize` committed, which ends rollback, and then ran the contract's SQL. An operator's view on the
dropped column failed it, and the remedy still suggested `rollback`. An autovacuum blocked it too:
PostgreSQL cancels one only for a waiter that reaches `deadlock_timeout` (1 s), and DDL gives up after
30 ms. The old column was dropped unverified, and the `NOT VALID` constraint stayed so. The SQL of
releases 1 to 3 is frozen, so the runner must fix all of this.

## Decisions

| Question | Options | Choice |
|---|---|---|
| Proof | Read `pg_depend`: finds only views. Run the files and roll back: takes the lock twice, and a view or a lock can appear in between. Run them in the commit's transaction | The last. It is safe because the commit already requires every member's acknowledgement of the new cap |
| Autovacuum | Wait over 1 s for the exclusive lock: stalls tenants as long. `pg_cancel_backend`: needs a superuser. Wait for `SHARE UPDATE EXCLUSIVE` first | The last: reads and writes do not queue behind that mode |
| Verification | Repeat the backfill and count rows: finds only nulls. Compare what the two row formats read | The last, in batches of keys |
| The holder | Poll `pg_blocking_pids` during a 30 ms wait: misses it on a distant database. List the locks on the file's tables after each attempt | The last, keeping those seen twice, which excludes tenants' requests |

Files run through PL/pgSQL's `EXECUTE`, which refuses transaction commands. A `COMMIT` in an expand file
left a column that no undo removed; in a contract file it would end rollback before the rest had run.
A `statement_timeout` ends a slow file, which used to keep its lock after the client had given up.

`check` does not try the contract. It would take an exclusive lock, and the view may be needed until
the hold ends.

## Cost

With a million rows, on one unreplicated server of a saturated 32-core machine: the verification took
0.63 to 0.91 s in four runs, and the validation 0.25 s in one, beside a backfill of 8.2 s. Both add to
the makespan. Neither takes a lock that tenants wait for.

## Limits of the approach

Tables and constraints are found by the identifiers in the file. One that a file reaches only through
`CASCADE` or a function gets neither the vacuum's cancellation nor a named holder; its step still
retries and pauses.
