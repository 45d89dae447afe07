# The control plane's requests, ledger and backfill

Figures are from `benchmarks/control_plane.py` on a shared 32-core machine, unless stated.

## One statement for each API request

The target is 2,000 linearizable requests/s on three Python processes, and a prototype of bare
Starlette managed 3,330 for each CPU-second. So a request could afford one statement.

- PostgreSQL renders the response as JSON, and the API passes the text on. A list of 100 servers
  builds no Python object for any of them.
- A write's statement also inserts the idempotency key with that response. A repeated key violates
  the primary key, which rolls the effect back; only then does the API read the stored response. The
  usual order (claim the key, write, store the response) takes five round trips with BEGIN and
  COMMIT, and a stopped API process would hold row locks between them. It was not built.
- A transaction with NOTIFY holds a database-wide lock until its commit is replicated, so creates
  would commit one at a time. They share a separate notification every 50 ms; schedulers also poll.

Result: 244 to 334 µs of API CPU for a request of the mixed load, and 450 µs for a create.

Two surprises. On the standard event loop each request took 50 ms: asyncio sets TCP_NODELAY only on
sockets created with `proto=IPPROTO_TCP`, and uvicorn writes headers and body separately. The listener
now sets it. And the first lab run at 2,000 requests/s collapsed on an overloaded machine: HAProxy's
health checks timed out in the TLS handshake, and neither the client nor HAProxy bounded the
connections that it opened for waiting requests. Both now do.

## One lock for the ledger

Claims, cordons, routes and migrations change under one advisory lock. Row locks on hosts would
allow more concurrency, but rack anti-affinity and multi-move reservations span hosts, and the load
is small: a create every two seconds and a few migration steps. Bursts are batched instead (200
placements, or every report that arrived during the previous commit). 9,000 placements take 3.5 s.

The API never takes that lock. It locks a guest and then its host, so ledger transactions advance
host revisions last, in name order. `tests/control/test_concurrency.py` ran 24 seeds with no deadlock.
A longer version of it then failed 9 of 24 seeds, six at a time on an overloaded machine, and its
output was not kept. All 28 later runs that finished passed, those nine seeds included. The test
treats the database's 1 s lock timeout as a failure, which is the likely cause, and is not confirmed.

Claimed memory is a sum over `guests`, not a counter, so it cannot leak. The sum over 400 hosts took
23 ms under the lock, and 16 ms once the query skipped guest lists that no group needs (one run each).

## A migration and a dead network node

A silent network node may still forward, with the old route. Its health addresses expire when its
agent stops, but not when it is only cut off from the conductors, and the two look the same. A lease
from the conductors would withdraw every network node in a control plane outage. So
a migration completes only when each network node has confirmed the route, has applied a drain, or
was removed. The source forwards meanwhile; an unreachable member pauses the upgrade anyway.

A new guest had the same problem: with a network agent stopped, it was shown as running while a
connection to it took 5.2 s. It is now `starting` until its route is confirmed, or for at most 8 s.

## Backfill

A million rows in batches of 5,000, three alternating runs each (load average 10 to 40):

| Variant | Seconds | WAL, MiB | Table, MiB |
|---|---|---|---|
| Chosen | 3.9, 4.2, 4.1 | 137 to 190 | 251 |
| Without `fillfactor = 42` | 8.5, 8.8, 6.7 | 356 to 436 | 104 |
| Without the `WHEN` clause that keeps the backfill out of the trigger function | 5.8, 8.4, 5.5 | 137 to 197 | 251 |

The free space keeps each new row version in its page, so no index is written. It costs 2.4 times the
disk space. Placement and rules live in `guests`, which keeps `servers` narrow and lets the scheduler
and the conductor work during its DDL. Parallel batches were not tried: the backfill already
finishes while the hosts are being switched.

The triggers tell the direction from `UPDATE OF column`, not from comparing values. Contract adds its
not-null constraint as `NOT VALID`, because a validation would scan under the exclusive lock.

## Regression entries

`tests/control/test_releases.py` covers unpinned replies, a handler that needs a new field, a feature
that ignores the cap, a trigger that overwrites newer values, a constraint that rejects old inserts,
a changed type, and prepared statements across an expansion.

## Costs, as recorded in `4997715`

`python -m benchmarks.control_plane` uses 400 hosts, 9,000 guests, a million deleted servers, one
API process and one PostgreSQL 15 server without standbys or fsync. The ranges cover two runs on a
shared 32-core machine.

| Measure | Result |
|---|---|
| Mixed load (85% reads, Zipf keys), one API process | 2,900 to 4,100 requests/s |
| Creates, one API process | 2,100 to 2,200 a second |
| Placing 9,000 pending guests | 3.4 to 3.6 s |
| A page of 100 servers | 5 to 7 ms |
| Every host with its guests, for the drain planner | 90 to 100 ms |
| Backfill of a million rows, unpaced | 4.1 to 4.5 s |
