# What a migration costs beyond its copy

**Problem.** In [the full-size drain](../measurements/time-table-2.md) the slots copied at the link's rate for 31% of their time, a migration of
2 MiB took 1.3 s, and 104 small guests "did not converge". Five hosts on 25 GbE used 43% of the link. Nobody had traced where that time went.

**Method.** Temporary log lines at 30 points of the leader, both compute agents and the source's engine, joined by migration ID. "Shared" is a slot of 8 CPUs
on a machine at a load of 25 to 90. "Alone" is a machine of 32 CPUs that ran nothing else, but **lost up to 3 CPUs to other tenants**, so single runs say little.

## The timeline

Medians in ms from the call of `start_migration`, without the rounds of the copy. One run each, at cap 5.

| Reached | 2 to 16 MiB at 18.6 MiB/s, shared | `drain-25gbe.toml`, alone: before | After |
|---|---|---|---|
| The start is committed | 5 | 7 | 6 |
| The destination has attached the volume | 15 | 23 | 20 |
| It has launched the guest | 33 | 86 | 46 |
| The source is told to copy | 50 | 113 | 69 |
| Its streams are open | 103 | 258 | 204 |
| The first page is sent | 105 | 282 | 234 |
| The decision | 141 | 335 | 312 |
| Every network node has the route | 173 | 371 | 338 |
| The source has destroyed its copy | 299 | **1,855** | 528 |
| The journal has the end | 320 | 1,867 | 538 |

**Wrong guess: that the control plane's commits were the cost.** With a few migrations they take about 70 ms in all. The largest part was the source's clean-up. One real-time
thread, which sleeps for half of its time, freed each departed guest's memory and then deleted its two interfaces, each with an RCU wait. The guests queued for it, and the host's reboot waited for
the last. On the shared machine that took up to 3.3 s.

| Change | What it gains |
|---|---|
| Departed guests are freed by normal threads, and their interfaces are deleted meanwhile | 1,484 to 190 ms from the route to the end. A deleted guest keeps the throttled thread. |
| The source's files, write tracking and streams start together | Little: 148 to 150 ms from the source's first step to the first page. The forks of the copy processes dominate. |
| The launcher of guests lingers for 30 s, not 5 | 63 to 26 ms for the launch |

The three were measured in one run, so each figure is the difference of its own rows. Together, the link's use while a migration was open rose from 41% to 61%.

Later, with under 0.1 CPUs stolen, two runs used 60% and 62%. While any guest copied, the link carried 76% and 80%. Each host's drain of 3 s starts with 0.2 s of set-up, and ends with up to 0.6 s in which its largest
guest's memory is freed. **The target of 85% is missed.** With guests of real sizes these fixed parts shrink, except the last.

**Rejected: no reservation of the link for a short pause** (`73fab541`). The other copies went on if the last round had taken under 15 ms. Alternated twice, the link's use was 60 and 62% without that and
64 and 64% with it, and the median pause 49 and 41 ms against 55 and 60. A guest of 16 GiB would gain under 1% for its longer pause.

### Not built

- **Reporting the end before the memory is free.** The host's reboot has to free it too, and a released claim would no longer mean free memory.
- **Starting the source in the phase "preparing",** as a copy ahead that "copying" releases. It saves one report and one load, about 25 ms here, and adds a new stage to every crash test.
- **A fork server that is always warm.** Its start takes 0.2 s, which only a host's first migrations wait for. That is a tenth of a drain here, and a thousandth of one at real sizes.
- **A shorter pause.** Of about 48 ms for an idle guest on the shared machine, the kernel's walk of the machine's whole TCP table takes 10, the scan 3, the last round 8, the checkpoint 10 and the flows 6.
  `net.ipv4.tcp_child_ehash_entries` would remove the first, but also sets a guest's limits of connections in TIME_WAIT and of half-open ones.

## Aborts that protected nothing

Four hosts in a rack with `slow_host` at 0.3, with guests of 2 to 16 MiB on links of 18.6 MiB/s, reproduced them: "0.8 MiB remain, a pause of 681 ms at 1 MiB/s". There were two causes.

1. The engine predicted the pause from the rate of a *shared* link, although a paused guest gets all of it. Such a guest also reports almost no dirty rate, since the monitor takes
   under 1 MiB for idle, so the planner gives it a quarter of the link. A guest that stalls with rounds of up to 2 s now gets the whole link for them, for up to 3 s.
2. It gave up above 100 ms, which is the planner's limit for admission. The promise is 500 ms, and the switchover itself accepts a prediction of 200. A later drain on 39 machines aborted 49 migrations,
   among them pauses of 110 and 158 ms. After its rounds on the whole link, a guest now switches with up to 180 ms.

Old and new ran at the same time on one shared slot, with 30 to 34 migrations in a whole run:

| Seed | Aborted as not converging: before | With the whole link | Also with 180 ms |
|---|---|---|---|
| 1 | 10 | 1, with 3 MiB left at 1 MiB/s | |
| 2 | 10, with the 180 ms unused | | 3, all of one guest whose 2.4 MiB take 430 ms on the whole link |

Both runs of seed 1 passed. **Both of seed 2 failed**, with 3.5 and 4.7 CPUs stolen. The old one paused two guests for 505 and 550 ms. The new one missed its deadline after 16 migrations, and three rule changes took over 5 s: for over 30 s,
no guest could be launched on a host. The other lab lost as much time then, so a lock of the shared kernel is the likely cause.

On 39 machines, a drain of 396 hosts with these changes aborted 8 migrations as not converging, where one of 218 hosts had aborted 55 before. A migration of 2 MiB took 0.81 s instead of 0.96. The planner changed too.

**The timeout of the switchover stays.** It is what keeps the promise. It also caused each of the five failures of timed tests that the overloaded machine showed, beside one fault of a new test.
Discarding the whole copy for it protects nothing, but a second attempt needs a destination that can take back installed sockets, so a new guest process, namespace and port. That was not built.

**A stream can starve behind its neighbours.** In the tests' shaper, a FIFO of 50 ms, a fourth stream that connected behind three others sent 4 MiB in 11.8 s, twice. When it connected with them, it had its share.
The likely cause: TCP sizes its segments by the smallest round trip that it has seen, and queues only two of them. That was not confirmed. A fair queue on the link would prevent it, but this kernel has none.
The lab's queue is 5 ms, and its late streams were at most twice as slow.

## The ledger

A trace of hollow hosts showed that a report took two transactions' time: its own, and that of the batch before it. Each held its locks, and the conductor's next batch, until a standby had its commit.

**Commit first, then wait.** Every read is already confirmed by a later barrier, because a cancelled wait makes unreplicated rows visible. So a change of the ledger can commit asynchronously,
notify, and only then wait for a shared barrier. Its caller still learns nothing earlier. Its locks last for a round trip, and a reader's barrier overlaps the writer's. A migration's path had
about 16 waits for a quorum in a row, and now has 5.

| Also changed | Why |
|---|---|
| The statement that locks a report's guests checks its sender's registration | It was a read with its own barrier, and a removal could commit between the two. |
| Notifications arrive on a connection of their own | A session that waits for a standby delivers none, and the barrier's session nearly always does. |
| Conductors no longer take turns at completing migrations | The turns kept a guest's row from being locked for a whole commit. |
| A notification can name only a host's guests | Three of five phases change no port. The network agent sees those revisions within a second. |
| The statements that share a message with `COMMIT` are prepared | 8.5 to 5.4 ms of PostgreSQL's CPU time for one unbatched migration |

`benchmarks.scale ledger burst delay ledger`, alone, with 2,000 hollow hosts and 2,000 requests/s. Every run is listed, as migrations a second and their median in ms.

| Code | CPUs that the machine waited for | 100 in flight | 400 | 100, with round trips of 4 to 5 ms |
|---|---|---|---|---|
| Before (`261e901a`) | 3.1 | 89; 766 | 160; 1,852 | 127; 651 |
| The early commit and the first three rows (`bb6e295a`) | 3.1 | 185; 477 | 139; 2,339 | 142; 581 |
| All (`bfef1029`) | 0.1 | 288; 303 | 422; 816 | 259; 318 |

The first two rows shared a machine and mostly show its noise. The last compares better with [the earlier idle runs](ledger-locks.md#at-full-size): 218 to 242, 200, and 854 ms. **The changes were not timed apart,** except the last.

One load of a host's guests costs PostgreSQL 0.35 ms, and its statement as much again. Sending only the changed guests would save about a tenth of a migration's CPU time, by estimate, and needs a cache for each connection.

## Next

- The benchmark's hosts connect before the conductors' further processes start, and in a smaller run the first process served three times as many loads as another. Run `upgrade` first, which spreads them, and compare.
- [Where a real drain's time goes](../measurements/drain-links.md) has the later figures, and what is left.

## Copy ahead in the cloud

The columns of `migrations` are frozen in the driver's interface, and `MigrationSpec` is nested in five frozen formats. So the row has three more phases, which agents see as "preparing" and "copying", and format 5's
`HostState` lists the migrations that may not switch yet. An idle source reports "listening", which every older conductor ignores. Lowering the cap aborts those copies in its own transaction, since format 4 would release them.
A table of its own was rejected: the services run on every schema from 1 on, and each load would have needed two forms.

The engine had two faults. A QEMU guest ignored the request and would have switched over at once. A guest under 64 MiB was not copied, which is every guest of the scaled drain.
