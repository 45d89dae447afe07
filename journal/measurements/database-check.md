# An independent check of the database failover

The protocol's own tests share their author's assumptions. This check used other clients and another
history checker, written from the documents alone, and a reading of the code. It found two ways to lose
acknowledged writes. Neither involved power loss alone, and random faults found neither.

## Promises and method

| Promise | Check |
|---|---|
| No acknowledged write is lost, or applied twice | Each key is a register whose writes return consecutive versions and carry unique tokens. Each version has one token, and survives to the final read |
| No stale read; a list has every completed write | The versions give the only possible order, which is compared with real time |
| A refusal has no effect; a retry resolves an unknown result | Refused tokens never appear. The API client repeats unknown writes with their key |
| Refusals are prompt, and name the awaited node | Every answer within 5 s. The texts of the API, `hitless status` and `hitless database status` were read |
| Writes resume within 10 s of a quorum | Gaps between acknowledgements, in periods when all three nodes, or two that had not restarted, had no fault. Replay and clones were not subtracted |
| An accepted create answers pings | Only in the last lab runs, after the faults had ended |
| The runbook's remedies work | Return of the node, and `force-election` with old, intact and two empty disks |

The checker reported each of six corruptions of a real history, and the loss of a forced election with an old
disk. After the first runs, it was changed to excuse a connection failure within 15 s of a node's power loss, and
to report any other.

## Separate machines

Each cluster had three one-core VMs, and 200 skewed requests/s through the product's database client, plus a plain
writer on each server. A run had 12 rounds and 24 power losses that dropped unsynced writes: of one, two and three
nodes, during promotions, and of a clone's target and source. Overlapping them were old and empty disks, one-way
partitions, pauses, kills, full disks, clock steps, a disk at 20 IOPS, and a link of 2 Mbit/s with 150 ms of delay.

| Source | Runs | Acknowledged writes | Lost or stale | Longest gap with a quorum |
|---|---|---|---|---|
| Before any fix | 7 | 194,289 | 0 | 8.5 s |
| With fixes 1 to 5 | 4 | 111,470 | 0 | 4.7 s |
| With all nine fixes | 4 | 113,119 | 0 | 6.9 s |
| Control with `fsync=off` | 1 | 4,344 | No final read | Failed: it did not recover |

The last four runs used a new seed. No agent exited in them unless it was killed, and the slowest refusal took 4.6 s.

## The whole lab

The load was 100 tenant API requests/s, on three servers' records and on new groups.

| | Finding | Evidence | After its fix |
|---|---|---|---|
| 1 | A voter whose data directory was emptied under its running agent voted with an empty log | 238 observations of lost versions | Passes, also with an older copy |
| 2 | A primary kept a `force-election` exclusion, and forced a later election | 268 such observations | Passes |
| 3 | PostgreSQL's death crashed the agent with `InternalClientError`, which cost its vote | Once, on the VMs | Not seen in 4 runs |
| 4 | `force-election` showed the old disk's log end, not the best one | Its output | Shows the voter's |
| 5 | An agent killed during its promotion lost its vote | No write for 32 s | 3.7 s |
| 6 | A greater `max_connections` on one member stopped both standbys, and reverting it stopped all three | No write for 50 s | 1.1 s |
| 7 | A member with another cluster's data blocked elections | No write for 24 s | No gap over 1 s |
| 8 | An empty `postmaster.pid` prevented every start | No write for 25 s | 3.1 s |
| 9 | After a reboot of all nodes, the API's refusals named no node | Its output | Names it, from 3.3 s after the boot |

The outages of 5 to 8 ended only when the check removed their cause.

Other runs:

- The awaited node's return, both lossless forced elections, and `release` passed. The first of these failed on
  connections to a node without power, until the checker's change.
- Of three runs with eight rounds of random faults, two passed. One lost nothing, but six answers took 5.0 to 5.1 s,
  five of them the proxy's timeout. That exceeds this check's 5 s, and not the client's timeout of 10 s.
- Three were invalid through errors in the check: one signal reached no process, one run deleted its own keys, and the
  next had none. Three more did not start for lack of a library.

## The lab cases after all nine fixes

Each case ran once, in one lab, with the checker unchanged. No run was invalid. The random faults were not repeated in the lab.

| Case | Result | Longest gap with a quorum |
|---|---|---|
| Data directory emptied, and replaced by an older copy (1) | Both pass, and wait for the lost primary | None over 1 s |
| An outage after a forced election (2) | Passes | 2.2 s |
| Agent killed during its promotion (5) | Passes | 3.8 s |
| Greater `max_connections` (6) | Passes | 1.1 s |
| Another cluster's data (7) | Passes | None over 1 s |
| Empty `postmaster.pid` (8) | Passes | 2.2 s |
| All nodes lose power, one returns intact, one empty, and the primary late (9) | Passes. 2,249 refusals named the primary; 63, all in the first 3.3 s, named no node | 3.5 s |
| `force-election --without` a reachable member that has data | All six commands were refused: four with a primary, two without. Nothing was lost | 1.2 s |
| The awaited node's return, both lossless forced elections, `release` | All four pass | 1.6 s |
| Control: a forced election with an old disk | Fails as expected, with 210 observations of lost versions | None over 1 s |

## The added tests

Each mutation was applied to a copy of the source, and the tests meant for it were run.

| Mutation | Tests |
|---|---|
| No continuity check; no comparison of the log's end | Each fails its case |
| Exclusions never end; a foreign member counts; limits are not raised; an empty lock file stays | Each fails its case |
| Fix 5 reverted | Fails, in both runs |
| `fetch_value` commits no barrier (two variants) | The deposed primary's case passes, because its new client is refused at discovery |
| The same, and discovery commits none | That case fails, before its last assertion |
| `_promote` does not record the voter | Passes: the case's winner is a voter already |
| `force-election` accepts a reachable member that has data | All three cases with that command pass |
| The lab checker's earlier condition in place of `starting_nodes` | All 274 checker tests pass |
| None, for three of the cases | Pass |

`starting_nodes` excuses less than the condition that it replaced. In synthetic histories where all three nodes had
restarted, the checker reported a refusal without a name, a slow one and a missing response. It accepted two wrong ones:

- A refusal that names only a running node, since every restarted node counts as missing.
- A refusal without a name during `skew_clock` on the running nodes, since any fault of a whole node counts as a start.

## The deleted tests

The real standby in `tests/database/test_client.py` weakens no assertion. With the tests of Patroni's fence and detector
gone, nothing tested that a briefly stopped or starved primary is kept, or that an invalid configuration is refused. A
hung postmaster and a deposed primary that still runs had no directed case.

Afterwards `force-election`'s guard got a test, and the lab's checker was made to require the name of a node that is off, with
a test. `_promote`'s record of a new voter still has no case of its own.
