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
| Control with `fsync=off` | 1 | 4,344 | No final read | Failed: it did not recover |

The fixes for 6 to 9 were not run on separate machines, and the lab cases for 1 to 5 were not repeated after them.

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
| 9 | After a reboot of all nodes, the API's refusals named no node | Its output | Not repeated |

The outages of 5 to 8 ended only when the check removed their cause.

Other runs:

- The awaited node's return, both lossless forced elections, and `release` passed. The first of these failed on
  connections to a node without power, until the checker's change.
- Of three runs with eight rounds of random faults, two passed. One lost nothing, but six answers took 5.0 to 5.1 s,
  five of them the proxy's timeout. That exceeds this check's 5 s, and not the client's timeout of 10 s.
- Three were invalid through errors in the check: one signal reached no process, one run deleted its own keys, and the
  next had none. Three more did not start for lack of a library.

## The deleted tests

The real standby in `tests/database/test_client.py` weakens no assertion. With the tests of Patroni's fence and detector
gone, nothing tested that a briefly stopped or starved primary is kept, or that an invalid configuration is refused. A
hung postmaster and a deposed primary that still runs had no directed case. The tests added since were not reviewed here.
