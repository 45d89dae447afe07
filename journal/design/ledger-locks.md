# The ledger without a global lock

**Problem.** Every claim, cordon and migration step took one advisory lock, and held it for about ten round trips and the wait for a standby.
A migration took it five times. That allowed under 100 migrations a second at every size, and a small one took about 2 s beyond its copy
with 100 in flight. The same transactions sent `NOTIFY`, for which PostgreSQL takes a second cluster-wide lock until the commit has ended.

## What needs a lock

| Rule | Lock |
|---|---|
| Memory, slots, cordons | An advisory lock of the host that *gains* a claim or a cordon. Releasing a claim breaks no rule. |
| Anti-affinity | An advisory lock of the group, taken in the same sorted statement |
| A migration's state machine, a guest's route | The guest's row |
| Route revisions commit in order | The single `route_clock` row, written in the message that commits |
| A host's revision | Its `node_state` row, likewise |

**Beside 0.2.1.** Its processes take the old key exclusively. New transactions take that key *shared*, so each excludes the other and the new ones
overlap. That needs no schema and no cap, so it holds in the rollback too. Rare changes of many rows (a host's removal, a traffic node's drain,
a recovery) still take it exclusively, which kept their reasoning as it was. `set_cordon` takes its lock's key as an argument, so the frozen
function serves with a host's key.

**Rejected: a lock for each host that a transaction touches.** It is simpler, but batches touch many hosts. Two batches of 40 among 2,000 hosts
share one with a probability of 55% (computed).

**Rejected: a sequence or transaction IDs for route revisions.** Network nodes of every release confirm one number that must commit in order. The
counter is held for one commit, and a batch takes it once.

**Write skew.** Two network nodes' reports can commit together, and neither transaction sees the other. So a report commits first, and the search for
the migrations that it completes starts afterwards. The schedulers repeat that search once a second.

**The test.** `test_concurrent_claims_keep_every_rule` runs drains, exchanges, schedulers, cordons and a writer with 0.2.1's lock on eight contested claims.
It failed for both seeds with each of three mutations: no host lock, no group lock, and no shared ledger lock.

## Notifications

Schema 5's `advance_revisions` sends no `NOTIFY` if the transaction has set `hitless.suppresses_notify`. An older writer is served as before. A new one
appends `pg_notify` after its `COMMIT`, in the same message. That second transaction writes no WAL, so it waits for no standby, and no round trip is added.
A lock timeout there must not look like a rollback, so it is reported as an unknown outcome. The payload names the hosts and the ended migrations. It can
be lost, so every listener still polls.

Writing `node_state` from Python would have needed no schema step, but `desired_revision` is outside the driver's frozen interface.

## Round trips

On a busy machine, milliseconds said nothing. With round trips of 20 ms, a latency divided by 20 ms counts the round trips on the path, nearly
whatever the load. 260 to 1,000 hollow hosts, the median of one run each:

| After | 4 in flight | 100 in flight |
|---|---|---|
| The new locks, and batched loads of states and registrations | 93 | 156 |
| Read with the locks and write with the `COMMIT`; notify in that message; rules in one statement; route reports that do not wait; reads of only the ended migrations; hollow hosts that watch while they report | 64 | 128 |
| A reservation holds its locks for 5 round trips instead of 8 (and 1,000 hosts instead of 260) | 57 | 132 |
| A batch of reads is admitted as one request | | 109 |

## Each change alone

The same method: round trips of 20 ms, 1,000 hollow hosts, 100 in flight for 15 s, on 8 shared CPUs. Every run is listed.

| Code | Migrations a second | Median, in round trips | Calls repeated after a timeout |
|---|---|---|---|
| Before | 5.1, 6.6 | 565, 521 | 383, 365 |
| Only the new locks and notifications, with the conductor's workers | 25.9 | 148 | 2 |
| Everything | 38.3, 44.9 | 102, 92 | 0, 0 |
| Everything, but the ledger's lock is exclusive | 13.6, 13.6 | 265, 233 | 41, 101 |
| Everything, but `NOTIFY` is inside the transaction | 30.3, 32.2 | 133, 126 | 1, 0 |

So the locks gain 3 times, the notifications 1.3 times, and the later work on round trips 1.6 times.

## At full size

One run on 32 CPUs, with 2,000 hollow hosts, 12 conductor processes and 2,000 requests/s: 167 migrations a second with 100 in flight, 200 with 400, and a median of
854 ms with round trips of 4.2 ms. **Both targets, 500 and 300 ms, are missed.** The control nodes used 13 CPUs. Sampled sessions, with 100 in flight:

| Waiting for | Sessions |
|---|---|
| The WAL's write or a standby, for the barriers of state loads and registration checks | 10.3 |
| Guests' rows, behind other conductors that completed the same migrations | 6.5 |
| `route_clock` or `node_state`, at the commit | 1.3 |

A plain read took 15 ms then, and 4 ms before: the three databases share one virtual disk. A migration's path has about 15 commits and barriers in a row, and more with
its waits for batches and locks.

Afterwards, conductors were made to take turns at completing migrations, and a turn that finds nothing releases its lock before its barrier. On 8 shared CPUs with
1,200 hosts, one run each: 74 to 90 a second, and with round trips of 20 ms 32 to 41. The waits for guests' rows fell from 2.8 sessions to 0.6.

The final code against the old, alternately on an idle machine with 32 CPUs: 2,000 hollow hosts, 2,000 requests/s, 100 in flight, no added delay. The old code ran release 1,
and the new one release 5, so this includes the conductor's other changes.

| | Before | After |
|---|---|---|
| Migrations a second | 106, 129, 134 | 218, 227, 242 |
| Median, ms | 752, 651, 613 | 399, 372, 372 |
| PostgreSQL's CPUs, of which the API's load takes about 2.7 | 6.2, 6.5, 6.4 | 8.0, 7.4, 7.8 |
| Conductors' CPUs | 1.9, 1.9, 2.0 | 3.9, 3.7, 3.9 |

So the gain is 1.8 times where round trips are short, and 7 times where they are 20 ms. A migration still costs about 22 ms of PostgreSQL's CPU, and 14 of a conductor's.

What stands in the way, by those measurements: the registration check belongs in the report's own transaction, which saves a barrier in each of four stages and makes it
atomic. A network agent is woken in five phases, of which three change its ports. And each load sends a host's whole state, not the guest that changed.

## Wrong guesses

- **That the ledger was the only limit.** Without the lock, throughput on 8 shared CPUs stayed near 100 a second. Each of five phases makes four agents
  load their whole state, which was most of PostgreSQL's time. Half of that was planning, because a known host name always made a custom plan look cheaper.
  Hiding the parameters in a subquery helps only in part: the generic plan loses again whenever the tables have grown since the first five calls.
- **That a report cost one transaction.** A check of its sender's registration came first, with its own barrier, and was half of a conductor's queries.
- **A hang at 400 in flight** was the hollow host's. It reported a port once, so a guest that returned to it never got its route. A real agent repeats the
  report for every incoming port.

## Exchanging a reservation

`exchange_reservations(released_ids, moves)` cancels reservations and makes others in one transaction, with the released claims counted as free, so two
guests can swap full destinations. The moves need new IDs. With the same ID, a delayed A→B would undo a later B→C; with new ones it finds its rows and
changes nothing. Concurrent calls share a transaction, and each is accepted or refused by itself.

## Left as it was

Two notes in a migration's `detail` still carry state. The driver writes that table through an interface whose columns are frozen, on every schema from 1 on, so typed
columns would need a second interface and both encodings. A host's own text can no longer set a note.
