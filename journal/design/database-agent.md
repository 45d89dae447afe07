# One failover protocol instead of Patroni, a fence and a detector

## The problem

With Patroni in quorum mode, one control node with an old disk lost acknowledged writes in most runs, and a replication
gap of 0.35 s could empty the standby list for good (`database-fault-scenarios.md` has the reproductions). Three programs each
decided a part, and `failover.md` records how each earlier hole was patched separately.

## Options

| Option | Why not, or why |
|---|---|
| Patroni 5 with more hooks | Not built. Its quorum shrinks by design, a returning member votes with whatever disk it has, a running primary retakes the leader key without a hook, and etcd has the same old-disk problem. Each rule would have been a hook that undoes a decision of Patroni. Its minimum lease is 20 s |
| Patroni only as a process manager, paused | Not built. What is left is starting PostgreSQL and writing a file |
| An agent with Viewstamped Replication's recovery rule | Chosen. About 1,200 lines, no other service, and an argument that fits a page |

## Decisions

- **The timeline ID is the epoch.** The first idea was an epoch record in the WAL. But PostgreSQL gives two primaries that
  promote from one timeline the same next ID, and then its own divergence checks are wrong. Empty history files make the
  promotion take a chosen ID, so (timeline, LSN) identifies a log, and nothing has to parse WAL.
- **Members exchange only their status.** An epoch's number names its owner, so there is no vote request and no
  appointment. Members stop their logs before anyone stands, so the best one usually stands first.
- **Slots, not application names, bind a connection to an epoch.** With names alone, a standby whose agent is paused would
  reconnect to its old primary's host and stream from whatever runs there later.
- **No pg_rewind.** It runs crash recovery on the old timeline, destroys the log before the new one is complete, and leaves
  garbage if interrupted. A clone beside the data is always safe. The cost is a full copy after each unplanned failover.
  A planned switchover needs none.
- **A voter stays one while its agent or its postmaster lives.** A marker in /run alone would survive an operator who
  stops the services and restores the disk.
- **The standbys probe by committing.** A heartbeat between agents misses a slow disk, a full disk and a blocked port.
- **The wait reason travels as a PostgreSQL setting.** The API of a frozen release has only database addresses in its
  configuration, and standbys accept connections.
- **Leaving Patroni is a rendezvous.** Agents that follow a Patroni primary would acknowledge outside the protocol. Pausing
  Patroni first leaves steps in which nothing fails over.

## What failed

- The second seed of the fault test stuck for good. A standby's disk filled between fetching a new timeline's history
  and writing its first segment. The agent removes such an unreached timeline, as planned, but `pg_waldump` takes the
  segment size from whichever file it lists first, and fails if that one is blank. It now gets the segments by name.
- The model did not find the removal of "start as a standby": records carry only their epoch, so the rewritten record
  equalled the lost one. It gained the invariant that a primary which can be acknowledged has every commit.
- Two existing client tests used two addresses and no standby, which clients now refuse. They have a real standby.
- **The model found a real hole**, with two elections and two restarts, after 200 fault seeds had not. A stale candidate
  receives the vote of a member that has just returned empty. That member then catches up with the true primary, whose own
  disk is lost next; its vote completes "all three" with two empty logs. The starting design had this hole too. Now a
  restarted member counts in an election only after it has adopted both others' epochs.
- Seed 1013 of the first 200: 12.6 s without a write. The primary's disk was full but its WAL segment had room, so the
  standbys' probes committed while no table could grow. Members now publish that their disk is full.
- The lab's full-disk scenario stuck for good. The primary crashed with a record split over a segment boundary, and the
  standby that followed the winner asked the new timeline for the *next* segment, never fetched the fork's own, and
  panicked at each start. The agent now erases such a tail before it votes. For the whole kind, a standby whose log does
  not advance for 5 s beside a committing primary is cloned, whatever the cause.
- `wait_event = 'SyncRep'` also names a lock that WAL senders take, so the clean-up of abandoned commits sometimes ended one.
- The independent check lost writes in two ways that neither the model nor the fault test has. A data directory that was
  emptied under a *running* agent kept its vote; the agent now tracks the control file's inode and the log's end, and exits.
  And `force-election` stayed in force on a member that remained the primary, and silently forced a later election.
  It also found that an agent killed during its promotion lost its vote, and that asyncpg's `InternalClientError`, after a
  FATAL message on an idle connection, crashed the agent. Keeping the vote by boot ID alone, so that it would survive the
  end of both processes, was rejected: a disk can be replaced without a reboot.
  A greater `max_connections` on one member stopped both standbys once it led, and no server would start after the key
  was reverted; servers now start with at least their control file's limits. A member with another cluster's data blocked
  the two healthy voters' election.
  With every node restarted no API process can start, so the 503 named no node, and the checker excused that. Letting an
  unregistered API listen was rejected, since HAProxy would send it traffic that others could serve. The agent now
  answers for HAProxy while no API is up.

## Runs of the seeded fault test

| Seeds | Source | Result |
|---|---|---|
| 1 to 3 | First version | Seed 2 stuck (`pg_waldump`) |
| 2 to 25 | With that fix | 24 pass |
| 1000 to 1199 | The same | 199 pass; seed 1013 (full disk) |
| 2000 to 2199 | With the informed rule and the full-disk status | 200 pass; longest outage 8.3 s |
| 3000 to 3209 | With the split record and the check's first five findings | 210 pass; 6.2 s |
| 4000 to 4209 | With all of its findings | 210 pass; 5.3 s |

Of fourteen faults, the fault test found two, the model one, the lab's scenarios two more, and the independent check nine.
Without the API, the primary's power loss stopped writes for 2.1 to 2.5 s in 20 failovers at 500 and 2,000 requests/s, of
which 2 s are the timeout. A shorter one was not tried: clients give a commit 2 s too.

## Outages and model sizes, as recorded in `82217cd`

On virtual machines of 8 cores, except where stated.

| Measure | Result | Method |
|---|---|---|
| Tenants' write outage when the primary's node loses power, 500 requests/s | Median 2.4 s; 2.2 to 2.4 s | `scenarios/failover.toml` at that rate with a fault of 15 s; five seeds |
| The same at 2,000 requests/s | Median 2.4 s; 2.3 to 2.5 s | The same |
| Overlapping faults: 210 seeds, 2,994 faults, 965,900 acknowledged writes | No lost write, no stale read. Longest outage with a quorum: 5.3 s | `python -m benchmarks.database_faults --first-seed 4000 --count 210` |
| Failovers in 30 minutes beside five busy loops for each of 4 CPUs, 500 requests/s | None | `python -m benchmarks.database_failover --saturated-s 1800` |

`tests/failover/model.py` checks every interleaving of three members, with the agent's own decision functions, lag, pauses,
partitions, and old and empty disks. It finds no violation at these bounds, and finds one when any of its 13 rules is
removed. It does not model `force-election` or PostgreSQL's files.

| Elections | Restarts | Writes | States |
|---|---|---|---|
| 2 | 2 | 1 | 12.7 million |
| 3 | 1 | 1 | 30.3 million |
| 3 | 2 | 0 | 21.4 million |
| 2 | 3 | 0 | 4.0 million |
