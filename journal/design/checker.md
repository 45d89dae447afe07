# Observing the promises from outside

## Problem

A host is in maintenance for about 100 ms, and a handoff pauses a guest for a few. The checker must
measure that on 9,000 guests, on the machine that also runs them, without counting its own delays
and without passing a run that it did not really watch.

## Decisions

**Select guests for fast probes; check the coverage afterwards.** Probing all of Morrow at 100 Hz would be 900,000
round trips a second. The orchestrator announces its next hosts, so only about four hosts are probed
fast. The announcement is not trusted: each handoff in the process table needs probes dense enough
that no gap plus the following round trip could hide 200 ms, or the run is invalid.

**Kernel receive timestamps.** With `SO_TIMESTAMPNS` on the UDP and TCP sockets, the time of reading
is irrelevant, so the ping socket is polled and not watched. The send time is still taken in user
space, just before the call; that can only overstate a pause. A ping costs 12 bytes of history.

**Linearizability without a search.** Each reply carries the record's revision, which fixes the only
order that can be right. Checking it is a sort, where a general search is exponential in the
concurrency on a hot key. Trusting a number from the system is sound: a wrong revision can only make
the check fail. A test compares it with exhaustive search on 2,000 random histories.

**The journal gives intervals, the process table gives effects.** No outside observer can see a
100 ms cordon by polling. So the limit is checked on the journal's intervals, and every real switch
and reboot must lie inside one.

**Decrypting connections that predate the capture.** Their record numbers are unknown, so the
decoder tries each secret in the node's key log against successive numbers. That needs no handshake
parser, and no reconnect that would disturb the system.

**Several machines keep all the evidence.** The alternative was to skip every check that needs a
process table, a volume file or a rule listing. A small read-only service on each machine was
cheaper than teaching each check to do without them.

## What failed

| Observation | Cause | Change |
|---|---|---|
| Exits seen 0.3 to 0.4 s late, reported as switches outside maintenance | The watcher read `/proc/net/tcp` to find a connection's owner: 40 ms for each node, as the kernel walks one table for all namespaces | `pidfd_getfd` and `getsockname`, cached by inode. The watcher also measures its own delay, which widens the tolerance |
| Gaps of 200 to 380 ms in fast probes on a busy machine, at niceness -10 | With autogroups the scheduler divides CPU between sessions, and each service has its own | Each observer has its own session, with autogroup niceness -10. The gain was not measured by itself |
| At 500 requests/s, a stall of 1 s never ended (p99 81 s) | Each request without an idle connection began a TLS handshake, and timed out behind the others | At most 8 handshakes at once; requests wait for whichever connection is free first |
| With the load average above 100, an API outage at 500 requests/s did not end | Among other causes, up to 30 s of failed requests were each repeated once or twice a second | Random extra delay of up to 2 s. Its effect was not measured by itself |
| A guest stopped for 450 ms across the start of a maintenance passed G4 | Only pings sent inside the interval counted | Pings outstanding at its start count too. Found by the test that breaks a running cloud |
| A killed service counted as a switch | Its idle successor was the oldest surviving process | Outside maintenance or under a fault, a restarted process of the same release takes precedence |
| Stale NAT entries reported at the end of a good run | A guest was deleted milliseconds before the listing | Deletes of the last 5 s are exempt, which is the time that G8 allows |

Disk writes are left out of the 200 ms limit on purpose: their latency includes the storage server's
flush, which no hypervisor controls. Reads every 50 ms pass through the same FUSE and NBD path.

## Probes at 1 ms

Pinging all 20 guests of a host every millisecond offered 17,000 to 21,000 pings a second to one
hypervisor. The median round trip grew by 200 ms or more each half second, past 1 s, and 26,814 of
202,879 pings were late or lost (load average about 50 on 32 cores). At 13,000 a second the median
was already 6 to 115 ms. That measures the relay's queue, not the handoff. All guests of a host share
one pause, so 4 of them now get the 1 ms probes and the rest keep 10 ms.

## Requiring each kind of probe

The rate of the fast pings was judged by its median over all handoffs, so half of them could lack it.
Nothing required clock samples, pings from another guest or disk reads, and one guest at 25 Hz satisfied
a network node's maintenance. Two rules replace that; `docs/checker.md` has their limits.

**Gaps are charged to the guest.** The earlier rule ignored gaps below 100 ms, and did not add gaps up. A gap
of 90 ms before a round trip of 160 ms passed, and so did two gaps of 120 ms. Missing clock samples or peer
pings are not in this rule, since the guest itself answers the pings from outside: those bound a stall of
its execution and of the relay. They do not bound a stall of its disk, so reads have a rule of their own.

**The share is 1%**, because the report states a 99th percentile. Other options:

| Option | Why not |
|---|---|
| No guest may lack any probe | One late tick of a shard would void a 400-host run in which no pause can have gone unseen |
| 5% | 20 of 400 hosts could go without a kind of probe, and the run below would have had enough |
| 1% however the misses are spread | A shard's delay hits all guests of one host, which are 4 to 33% of a small run. So one maintenance may lack probes, if it has at most half of the guests |

The rules found that the observers did lose evidence. In the history of the closing check's 400-host run,
282 of 8,996 guests lacked a peer's pings for part of their host's maintenance, and 172 lacked clock samples.
In `crash.toml`, which had passed, 25 of 51 lacked a peer's pings by the rule's first draft.

| Cause | Change |
|---|---|
| A host leaves the announced list before its maintenance is journaled. Its probes stopped for up to 150 ms of the maintenance if that took over 100 ms, or if a weaker setting replaced the lingering one | It stays selected until the entry arrives |
| After a control node's fault, the hosts after the next had no peer and no disk reads while the feed was down | They get all fast probes during such a fault |
| A guest that found no settled prober never got one, nor did the last guest when only it was idle | The assignment is repeated every 50 ms, and the last guest takes over from another prober |

With those changes, seven small scenarios ran once each on 8 cores. Two were invalid, as 2 and 3 guests of the
network sample lacked a peer for 14 to 96 ms. Their probers had just been deleted by the scenario's churn, or
they had just become old enough for one. The rule now allows 150 ms for an assignment, and with it none of
the seven histories lacks any probe. A prober's pause in its own migration or QEMU handoff was then excluded
too: the promises permit it, and it would otherwise decide the rate of a short period.

**Cost: two cores no longer give enough evidence.** `tests/lab/test_runs.py` passes on 8 cores. On two, in one
run of each variant, 3 of its 5 tests passed:

| Probe shards | The other two tests |
|---|---|
| Normal priority, as now | Both invalid. About 30% of the network sample had pings less often than every 30 ms, for a declared 20 ms |
| Real-time priority (not kept) | Pings were punctual. One failed G4 with 348 ms; in the other a host's fast probes began up to 700 ms late |

With the earlier checker, on `1182a64`, 4 of the 5 passed there; in the fifth a fault never fired.

## The work counter

A stall completed the current 10 ms interval, so a guest that was stopped for 56% of the time still passed
G7's 50%. Now only the sleep that the guest had intended counts, up to that interval's end. The table has a
guest that wakes every millisecond, stopped once in each 50 ms for 1.5 s, one run each.

| Time running | Counted on `4933e49`'s rule | Before this change | Now |
|---|---|---|---|
| 60% | 78% | 61% | 60% |
| 48% | 66% | 59% | 48% |
| 44% | 62% | 59% | 44% |
| 36% | 54% | 39% | 36% |
| 28% | 46% | 39% | 29% |

`test_mostly_stopped_guest_counts_under_half_of_its_work` has the rows of 44% and 36%. An idle guest can
still be credited up to one interval for each stall, since it would have slept through that time anyway.

## The rates of the load and the probes

| Source | Rate |
|---|---|
| API reads, lists and updates | Poisson arrivals at `api.requests_per_s`, Zipf keys; a fifth go to the key written last. Latency counts from the scheduled time. A retry waits for `Retry-After` and up to 2 s more, keeps its idempotency key and is recorded |
| Creates and deletes | `[churn]`. A guest's memory and disk are verified before its delete |
| Rule changes | 2 a second, half of them on hosts in or next to enter maintenance |
| Gated features | 10 probes a second |
| UDP pings | Each guest, every `probes.ping_interval_s`; every tenth is followed by one to a denied port |
| TCP | At least two connections a guest, each with an echo every `probes.echo_interval_s`; a page read or write as often; a new connection and a denied one every five intervals |
| Disk | `disk_writes_per_s` synced writes to 8 blocks, each read back before it is overwritten |
| Bulk load | A named guest's `traffic`. Without a fault, under 90% of a rate makes the run invalid |
| Fast probes | Pings every `probes.fast_interval_ms`, pings from another guest and clock samples every 10 ms, and a disk read every 50 ms, for the guests below |

| Guests | Fast probes |
|---|---|
| Those that migrate, those of hosts in or next to enter maintenance, and those of a host from `restart_with_release` until its next maintenance completes | All |
| Those of a draining host | At 10 ms, without disk reads |
| Those of the four hosts after the next | A ping every 50 ms; all during a fault of a control node |
| A sample of 115, during the network nodes' upgrade, and from a network node's `restart_with_release`, or power loss with an old or empty disk, until its next maintenance completes | At 10 ms, without disk reads |
| That sample, during a fault of a control node | Pings and clock samples at 10 ms |

The periodic probes of up to 32 guests of one host share a random phase, so that its hypervisor wakes
less often. Outside maintenance, a host's outage of less than `ping_interval_s` can therefore go unseen.
The sample consists of whole hosts, whose guests ping each other through the network nodes. A
fault that affects only other hosts is then seen at the periodic rate.

Round trips end at the kernel's receive timestamp, so a slow observer adds nothing to them. A pause
can be up to one probe interval longer than the round trip that shows it.

A `fast_interval_ms` below 10 applies to migrating guests and to 4 guests of each host; the others
stay at 10 ms. At 5 or less, `handoff_pause_ms` covers only those 4. The limit is checked on all.

## What counts as a violation

| Promise | Violated by |
|---|---|
| G1 no restart | A second startup nonce; a request counter that is not above one seen earlier; a guest process that exits, or changes PID without a migration |
| G2 memory | A page that differs from the one computed from the seed and the acknowledged writes; a failed check of all pages, after each migration and at the end; under 90% of the RAM's memfd allocated |
| G3 disk | An I/O error; a block that is not the last one acknowledged, read through the guest or from the volume's file on the storage node; a request stalled for 5 s |
| G4 handoff pause | A ping, disk read or clock gap above 200 ms while the host is in maintenance; round trips above 20 ms in one handoff that cover over 200 ms together. Aborted handoffs and rollbacks count |
| G5 pings | No reply within 1 s, from outside or from another guest; a lost, reordered, duplicated or corrupt bulk datagram |
| G6 connections | A reset, EOF, or a wrong, missing or repeated reply; a wrong or missing byte of a bulk stream; a failed new connection; a stall of 5 s |
| G7 migration | The probes of G4 above 500 ms while two processes exist for the guest; running in under half of the 10 ms intervals of any 5 s |
| G8 rules | A denied probe that arrives; a change not applied in 5 s, or shown as applied without effect; a TCP or UDP flow to port 40000 that outlives its rule; a deleted guest that answers; any difference between the acknowledged rules and `nft list ruleset` on each host and network node at the end, but for guests deleted within 5 s of that listing |
| A1 requests | Any outcome but success or a documented retryable error; a first-attempt ratio below the scenario's, or outside faults below 99%, for reads, writes or creates; a write outage over 5 s; a request unfinished after 30 s; a refused write that is visible; a repeated key with a second effect |
| A2 accepted work | A create without a ping reply in 60 s; a record that vanishes or that nobody created; records, processes and reservations that disagree at the end; a slow or unexplained refusal without a quorum |
| A3 linearizability | Revisions that contradict real time, or values that do not follow from the writes in that order. Lists count as a read of each record in their range, absent ones included; a write with an unknown outcome may apply once |
| V1 messages | A message between a conductor and a host or network node that the receiver's decoder rejects; with over 32 hosts, 3 hosts and 1 network node are sampled. Packets are captured passively, decrypted with the node's TLS key log, and decoded by the archive that the receiving process imports from |
| V2 rows | A control service that runs without its columns; a sampled row whose old and new columns differ; a changed checksum of the soft-deleted rows; an old column after contract |
| V3 new behaviour | A feature, a message version or a cap of N+1 while a process of N is a member; a registered N member after that; a contract feature before contract, or any feature missing after it |
| O1 applied once | A second switch or reboot of a node; a service restart without a fault that ends processes, outside a failed maintenance and the next; a cordon left behind; no new leader 5 s after one is killed or stopped, with the database up. Each failed attempt, injected release and old or empty disk permits one more in that operation |
| O2 order | More nodes in maintenance than the limit; a switch or reboot outside maintenance; control nodes not first in an upgrade, or not last in a rollback |
| O3, S1 all layers | A service on the wrong release when an operation ends; a missing service or a leftover process at the end |
| O4 pauses | A pause that `[expected]` does not list, or a required one that is absent; maintenance that starts in a pause, except one restore of each canary that a soak has named; an unreachable member reported, or resumed from, over 30 s late |
| O5 capacity | Guest processes above a host's memory; two members of a group on one host or rack; a guest present at a reboot; a placement on a cordoned host; a migrated ratio above `max_migrated_memory_ratio` |
| O6 canaries | A defective release on a second node of a role and class, not restored, without a pause, or ready to finalize. Its declared `harms` are excused. A2 and O5 report a probe guest that is left over, and more than 8 on a host |
| S2 deadline | A different final state, or a run longer than `deadline_s` |

Comparisons with the process table allow 150 ms, plus the longest delay of the watcher in
that run (`extra.watcher_delay_ms`).

A gap in the probes makes a run invalid by these rules:

| Gap | Invalid if |
|---|---|
| Over 15 ms between two pings | With the next round trip it exceeds 200 ms in a handoff, or 500 ms in a migration |
| Over 30 ms between two pings | Those of one handoff and its measured stalls exceed 200 ms together |
| Over 75 ms without a disk request | With the next read it exceeds 200 ms in a handoff |
