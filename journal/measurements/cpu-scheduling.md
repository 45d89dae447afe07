# Who waits for a CPU at Morrow's size

## Problem

Four of nine 400-host runs broke G4, and the [guess](speed.md) was that the machine was saturated. That
was only half right: the failures also came with idle CPUs.

- **They need no upgrade.** The fast probes of seven hosts, which is the load of the network nodes' phase,
  gave longest round trips of 175 to 809 ms on a lab that did nothing else.
- **A scheduler trace** (`perf record -e sched:sched_switch -e sched:sched_wakeup`) of that phase had 4.5 idle
  cores. Guests, the only normal threads in the data path, waited for up to 118 ms on one CPU behind the
  real-time probes and the forwarders of *other* hosts. A real-time thread returns to its last CPU whatever
  normal threads queue there, and those move slowly.
- **The disk's one interrupt** was on CPU 31, among the hosts' CPUs, where its completions waited too. That
  explains the disk reads of over 200 ms and most of the API's stalls.

A real host has one forwarder and its own CPUs, so both are faults of the lab's model.

## First design: real-time guests

One running lab, with priorities and affinities changed every 5 s, in turn. Each figure is 3 s of those
seven hosts' probes, about 50,000 pings. The groups of rows are separate series.

| Variant | Busy cores | Round trip p99, ms | API p99, ms |
|---|---|---|---|
| As before: probes real-time 4, forwarders 2, guests normal | 28.0, 28.4 | 88, 252 | 179, 154 |
| Guests with a 0.3 ms time slice | 28.3, 28.1 | 82, 61 | 147, 106 |
| Probes on four CPUs of their own | 28.0, 28.1 | 53, 70 | 49, 107 |
| Guests real-time 2 | 28.3, 28.5 | 54, 82 | 497, 155 |
| Nothing real-time; the probes fall to half their rate | 21.5, 21.9 | 63, 62 | 26, 19 |
| | | | |
| Each host on four CPUs | 26.4, 25.2 | 1,555, 308 | 196, 26 |
| Forwarders and guests `SCHED_BATCH` | 20.4, 21.8 | 89, 111 | 23, 21 |
| | | | |
| As before | 28.4, 28.3, 27.6 | 121, 98, 54 | 33, 45, 17 |
| Guests real-time 2, each host on four CPUs | 24.4, 22.9, 22.8 | 22, 38, 45 | 493, 578, 35 |
| | | | |
| As before, but nothing real-time on CPU 31; so are the rows below | 26.9, 25.1, 27.9 | 48, 33, 57 | 41, 9, 21 |
| Probes real-time 2, each host on six CPUs | 26.3, 26.7, 26.5 | 68, 51, 57 | 16, 14, 18 |
| Probes, forwarders and guests all real-time 2 | 27.8, 25.7, 28.7 | 20, 6, 46 | 17, 25, 19 |
| That, each host on two CPUs | 23.0, 22.0, 20.9 | 6, 14, 30 | 12, 16, 10 |
| **That, each host on four CPUs** | 23.4, 24.2, 23.5 | 4.3, 4.5, 4.8 | 29, 12, 12 |
| That, each host on six CPUs | 24.0, 25.4, 25.8 | 4.5, 4.9, 4.9 | 13, 100, 21 |

Neither half works alone. One priority makes the data path a single queue in which nobody is preempted, and
a few CPUs for each host save three or four cores of wake-ups. `d5d22a5` has this design, as a key of the hypervisor
that `morrow.toml` turned on. Alternated with `1182a64` on a separate machine:

| Commit | Result | Makespan, s | Longest handoff pause, ms | API p99 (before), ms |
|---|---|---|---|---|
| `1182a64` | fail, fail, fail (G4) | 49.7, 40.2, 36.7 | 773, 335, 398 | 1,369 (12), 61 (13), 86 (11) |
| `d5d22a5` | pass, pass, pass | 55.6, 38.8, 36.3 | 89, 41, 27 | 61 (12), 73 (10), 37 (9) |

Two more runs passed on the first machine, in 41.2 s and, with a rollback, 40.3 s. The makespan did not improve.

**The [closing check](closing-check.md) rejected it**: a real-time guest cannot be delayed by its own host's agents and
successors, so the scenario had become less strict about G4, with a setting that no public cloud could use.

## Second design: separate CPUs

With normal guests again and all the other changes, two runs of upgrade, rollback and upgrade both **failed** G4: four
guests at 214 to 251 ms, and then, with a time slice of 0.3 ms for guests, three disk reads of 231 to 246 ms. A
third run is void, since a second lab was started beside it by mistake.

So guests keep their priority, and get CPUs on which no forwarder runs. Agents and successors use all 24 CPUs that
the control nodes leave. The same method as above, in two series:

| CPUs of hypervisors and probes / of guests | Round trip p99, ms | Longest, ms | API p99, ms |
|---|---|---|---|
| The same 24 | 110, 74, 112 | 387, 228, 383 | 42, 16, 31 |
| Only the probes apart, on 4 | 37, 71, 55 | 78, 247, 330 | 22, 15, 13 |
| 14 / 10 | 18, 18, 29 | 41, 40, 64 | 186, 99, 360 |
| 16 / 8 | 9, 11, 9 | 20, 46, 26 | 83, 99, 125 |
| | | | |
| 16 / 8 | 10, 10, 9 | 54, 23, 29 | 56, 56, 83 |
| 18 / 6 | 10, 8, 8 | 37, 62, 30 | 49, 30, 37 |
| 19 / 5 | 12, 10, 20 | 43, 48, 164 | 43, 43, 49 |
| **16 / 8, and the storage server with the guests** | 10, 10, 9 | 42, 36, 27 | 10, 21, 14 |

The storage server shares a file system with the databases; presumably its kernel workers ran on the real-time CPUs.
Hence `hypervisor.cpus` and `hypervisor.guest_cpus`. The real-time key was removed, and `morrow.toml` is unchanged.
Labs with under four hosts for each CPU are not split, as their guests may be busy; that was not measured.

**Whole runs do not confirm it.** Two passed on the first machine, with longest pauses of 39 and 34 ms. The closing
run there failed O4 while the machine was slow: a network node's agent, which may land on the real-time CPUs,
missed a ping. On the separate machine, one run of each, alternated, all six failed:

| Option | `e7c4474`, without the split | `9ccf8ca`, with it |
|---|---|---|
| `--kill-control-node` | Members sent no heartbeat; vCPUs waited 2,073 s | G4, up to 1,483 ms, and 3,540 pings lost; waited 16 s |
| `--requests-per-s 2000` | Timed out; waited 4,185 s | A compute agent's check timed out, and the upgrade paused; waited 82 s |
| None | G4, up to 1,502 ms, and 138 pings lost; waited 251 s | S1: one host's new compute agent was not seen; longest pause 49 ms; waited 74 s |

Only the first two findings of each run were kept. The guess was that the split starves the hosts' agents; the next two
sections have what was found instead.

## Four failures, three causes

A run on the first machine while it lost 10 to 25% of its CPU time took 294 s, failed (G4, G5 and others; 9,677 pings lost), and showed slowly what the others had shown briefly.

- **The network nodes starved**, on the hosts' CPUs: their phase took 181 s instead of 2.5. That feeds itself, since
  the probes of the network sample, the peak of the load, last as long as the phase. This fits the O4 failure. They now share the
  control nodes' CPUs. In the next two runs on that machine, which was slower still, the phase took 4.9 and 2.6 s.
- **The watcher missed processes**, in two ways. It gave up on one that took over 5 s from its fork to its exec: 21 guests in that
  run "answered, but had no process". And the earlier fix for a reused PID covered only PIDs that it had been watching. It now compares
  the inodes in /proc (44 ms for 12,000 processes, against 41 ms for their names), and never gives up. Which of the two caused S1 is not known.
- **One host at a time stalled** for 1 to 4 s, with all of its guests, while the others answered. The next section has the cause.

The first two changes were alternated with their predecessor on the separate machine, together:

| Commit | Result | Makespan, s | Longest handoff pause, ms | API p99 (before), ms |
|---|---|---|---|---|
| `bd9681b` | fail (G4, G5), fail (G4, S1, V3), fail (S1, V3) | 39.8, 32.2, 33.3 | 830, 231, 26 | 1,329 (9), 90 (10), 34 (12) |
| `94556f7` | pass, pass, pass | 29.6, 36.0, 35.7 | 21, 37, 30 | 28 (17), 29 (15), 35 (11) |

In the first of these runs the API and the probes stalled for over a second together, as in the failure with `--kill-control-node`,
whose power loss comes only after the upgrade. Its cause is **not known**. `benchmarks/stalls.py` was written to tell such stalls from
those of one host, and the report got its `cpus`.

**Placement cannot save an overloaded run.** On that slow run, pinning each host to one CPU, or its hypervisor and its guests to one
each, gave 19.8 to 25.7 busy CPUs against 24.6 to 27.5, and left a queue. (Those trials began after 170 s of its upgrade.) A quarter of its profile was
wake-ups and context switches, and the rest was spread thinly. With 4 to 5 of 32 CPUs stolen, the load breaks promises before the
upgrade begins, and such runs are `invalid`: two were, on `94556f7` and `46fddba`, in 262 and 181 s. A third, on `8825fd7`, did not reach the
upgrade's end in 800 s: shards that had made themselves real-time presumably starved the others, so their parent now sets the priority. Five of six
40-host runs with 1 ms probes failed there too, three of three on `94556f7` and two of three on `ccc9173`, with 5 to 10 CPUs stolen; the one that passed had 1.5.

## Priority inversion through the GIL

The hypervisor's two main threads were real-time, but three others that take the GIL were not: the dirty-rate monitor, the thread
that deletes guests, and the launcher between its `vfork` and its `exec`, which Python 3.11.2 waits for with the GIL. A holder that is preempted stops the
forwarder and the event loop. On CPUs that other hosts' forwarders fill, that lasted seconds, and once made the watchdog kill a
hypervisor. This is a defect of the product: a busy real host has it too.

| Option | Outcome |
|---|---|
| A separate process for the monitor | Not built: another interpreter for each host, and a migration shares the monitor's state |
| Real-time only while a thread holds the GIL | Impossible from Python: changing the priority needs the GIL |
| Real-time workers below the forwarder (`8825fd7`) | Other real-time threads can still starve them |
| **Workers at the forwarder's priority**, which sleep after each 1 ms of work | Kept. Scanning and freeing a large guest takes twice as long |

One host with 25 guests under 10 ms pings, a create or a delete every 3 s, and busy loops on the hypervisor's two CPUs; 32 s each,
alternated on an 8-core machine. "After" is the third option.

| Busy loops | Longest round trip before, ms | After | Pings over 20 ms, of about 93,000 |
|---|---|---|---|
| 4 | 20, 8, 10 | 13, 9, 7 | None |
| 64 | 79, 43, 122 | 14, 18, 12 | 231, 96, 491 before; none after |

With four loops p99 was 1.9 to 2.1 ms before and 2.5 to 2.9 after; with 64 it did not change. Migration threads keep the normal priority, since they
use whole cores, so the inversion remained possible during a migration, until [they became real-time too](../design/migration.md#priority-inversion-during-a-migration).

The watchdog then killed one more hypervisor, whose packets still passed. It had just deleted two guests, and the last `close` of a TUN takes RTNL,
which all the lab's hosts share. A worker now closes them. That cause fits the times and the kernel's source, and was not reproduced.

A worker does not delay a normal thread on its own CPU: while guests of 128 and 1,024 MiB were deleted, that thread's longest gap was 4 to 9 ms before and
2 to 6 ms after, in three alternated series of seven. The deletion of 1,024 MiB took 652 to 753 ms before and 741 to 785 ms after. The [closing
check](closing-check.md) found that the launcher, which now inherits the event loop's priority until its `exec`, ran its whole start ahead of a hypervisor
with one CPU; it lowers its own priority through `chrt` since.

## The runs between that and the final source

A is the first machine and B the separate one. [The manual](../../docs/performance.md#at-morrows-size) has the runs of `c364365`.

| Source, machine, option | CPUs stolen | Makespan, s | Longest handoff pause, ms | Result |
|---|---|---|---|---|
| `2e82755`, B, power loss | 2.7 | 42.8 | 309 | Fail: G4 (811 ms from another guest), and 343 pings lost in the failover |
| B, 2,000 requests/s | 0.1 | 45.0 | 64 | Pass |
| B, rollback | 0.0 | 34.7, 34.3, 35.3 | 35 | Pass |
| B, power loss | 7.8 | 260.0 | 1,712 | Fail: G4, G5 |
| B, 2,000 requests/s | 3.9 | 99.7 | 207 | Fail: G4, one guest |
| B, rollback | 0.0 | 33.6, 30.6, 31.9 | 335 | Fail: G4, three hosts at one moment. **Cause unknown** |
| `f031c13`, A, rollback | 0.1 | 67.5, 72.5, 65.8 | 93 | Pass |
| A, power loss | 0.0 | 60.7 | 63 | Invalid: the watcher did not run for 3.9 s |
| `aa6ce2a` with a watcher at real-time 1, A, power loss | 0.0 | 36.9 | 24 | Pass, with a delay of the watcher of 2.4 s |
| A, power loss | 0.0 | 32.0 | 28 | Invalid: 3.5 s |

The guess was that the reconnecting agents delayed the watcher. A timestamp showed that it was the probes' final checks, after the load: twelve real-time shards
filled its CPUs. Four earlier histories have delays of 2 to 9 s too, which the checker added to its tolerance. The watcher now has the shards' priority.

`benchmarks/cpu_stalls.py` was written for the unknown cause. On A it shows that a network node's successor keeps one CPU from even the highest priority for 80 to 160 ms,
six times in each operation; that is presumably the transaction with its 18,000 map elements, on a kernel that does not preempt itself. These stalls now hit the control nodes' CPUs, and
are a part of the API's p99. [Small transactions ended them](../design/flow-generations.md#what-a-network-nodes-work-cost-the-api).

On B, the [closing check](closing-check.md) then caught the other kind twice: at least 13 CPUs stalled together for about 200 ms, with almost no stolen time, and
G4 failed. That looks like a wait for one spinlock or one inter-processor interrupt. A had no such stall in 25 minutes of runs. **Next:** sample the stalled CPUs' kernel stacks on B.

## The runs of `c364365`, and of its successors

| Machine and option | CPUs stolen | Makespan, s | Longest handoff pause, ms | API p99 (before), ms | Result |
|---|---|---|---|---|---|
| `c364365`: B | 0.1, 0.1, 0.2 | 30.3, 34.2, 34.9 | 24, 31, 22 | 38 (12), 36 (20), 40 (19) | Pass |
| A, with a rollback of 36.3 s | 0.3 | 38.0, 48.9 | 62 | 81 (42) | Pass |
| A, then Ansible in 1,299 s | 2.3 | 95.0 | 188 | 169 (80) | Pass |
| B | 0.1, 0.2 | 32.9, 35.8 | 120, 642 | 347 (32), 350 (12) | Fail: G4, as many CPUs stalled |
| A, power loss | 1.8 | 75.1 | 229 | 153 (63) | Fail: G4 |
| B | 3.9 | 111.1 | 1,904 | 3,680 (159) | Fail: G4, A1, and 6,206 pings lost |
| A, 2,000 requests/s | 2.6 | 134.4 | 412 | 60,956 (529) | Fail: G4, G8, A1 |
| `f3e38d8`, the same source: A, with a rollback of 65.1 s | 0.9 | 61.0, 64.2 | 62 | 113 (118) | Invalid: gaps in one host's fast pings |
| `dc36394`: A, power loss | 0.8 | 54.9 | 63 | 68 (20) | Pass; the members were back in 1.3 s |

Two series on B alternated `f3e38d8` with later commits. Only the second ran `benchmarks.cpu_stalls`.

| Commit | CPUs stolen | Makespan, s | Maintenance p50, p99, ms | API p99 (before), ms | Result |
|---|---|---|---|---|---|
| `f3e38d8` | 0.2 | 40.0 | 53, 602 | 38 (19) | Pass |
| `f9ccffa`, the network nodes' changes alone | 0.1 | 38.6 | 56, 628 | 936 (10) | Fail: G4, 470 ms. Cause unknown |
| `f3e38d8` | | | | | Timed out; its vCPUs waited 3,132 s |
| `f9ccffa` | | | | | The load's worker ended, perhaps beside the remains of that run |
| `f3e38d8` | 2.2 | 75.4 | 130, 653 | 105 (31) | Pass |
| `f9ccffa` | 3.1 | 78.6 | 137, 740 | 128 (23) | Pass |
| | | | | | |
| `f3e38d8` | 0.9 | 63.4 | 75, 681 | 4,471 (52) | Fail: A1, and 9,330 pings lost. About 20 CPUs stalled together, for up to 1.4 s |
| `1c8e54e` | 0.0 | 29.9 | 53, 123 | 30 (17) | Pass |
| `f3e38d8` | 0.1 | 32.3 | 54, 253 | 89 (20) | Fail: G4. Over 20 CPUs stalled together twice, for 0.13 s |
| `1c8e54e` | 3.2 | 69.7 | 127, 402 | 156 (125) | Fail: G4 |
| `f3e38d8` | 0.0 | 31.6 | 58, 190 | 37 (12) | Pass |
| `1c8e54e` | 1.6 | 42.3 | 78, 259 | 69 (18) | Pass |
| `f3e38d8` | 1.3 | 42.0 | 78, 233 | 74 (16) | Pass |
| `1c8e54e` | 0.1 | 30.6 | 59, 108 | 26 (16) | Pass |

**No gain in the makespan is established**: the medians are 37.2 and 36.5 s. In the two runs of each with at most 0.1 CPUs stolen, chosen afterwards, it was 2 s shorter and the
maintenance's p99 halved. No run of `1c8e54e` had a stall of many CPUs, but nothing in it is known to prevent one, and the failure of `f9ccffa` looks like one.

## The guests' time slice

A guest that wakes up should not queue behind a burst of agents, which have 0.3 ms in the lab. Its gain is **not
established**: the first table suggests one, and the run after it still failed. It costs nothing measurable. In nine
alternated pairs of `handoff_pause --guests 200`, the median of the longest pauses was 44 ms with it and 46 ms without.
One run on the 32-core machine had 121 ms with it, and 61 ms without a switch.

## The API

| Change | Measured | Before | After |
|---|---|---|---|
| The control nodes get the CPU with the disk's interrupt | The first table | | |
| Successors warm up on their own node's CPUs only | p99 of three operations on one lab, not alternated | 42, 76, 62 ms | 33, 61, 39 ms |
| A network node reads its maps through netlink | One comparison of 18,000 elements, with one generation loaded | 160 ms | 50 ms |
| | The network nodes' phase of an upgrade, not alternated | 7.8, 15.3, 17.7 s | 3.6, 4.2, 2.8 s |

Network and storage nodes left the control CPUs in the same series (the former have [returned](#four-failures-three-causes)), which is why that phase had grown from about
7 s; the control nodes then needed no special nice value. Neither was timed by itself.

With only hosts switching, p99 is about 20 ms against 12 to 15 before the upgrade, which is already the
target's 1.5 times. The rest comes in five seconds: the control nodes' switch with 1,600 reconnections, then
the network nodes beside the backfill. Requests wait mostly for WAL flushes, on the disk that all nodes
share. Spreading those seconds would trade makespan for latency, and was not tried.

## Tried without a gain

- **Closing the nftables sockets in `stop`.** About 2% of the network agents take 300 ms to exit: closing such a
  socket waits for the RCU grace period of any recent commit in the namespace. The guess was that this commit
  is the successor's activation. It is a tenant's change, so the wait only moved from the gate into the switch.
- **A terse `list table`** still fetches the elements in nftables 1.0.6 (65 ms); `list ruleset` does not (23 ms).
- **WAL segments written ahead by hand**, since a write to a sparse one waits for a kernel worker that may be on a
  host's CPU: API p99 16, 28, 23 ms against 59, 62, 23 under the probes, but no clear gain in an upgrade.
- **For the 1 ms probes at 40 hosts:** a short time slice for guests (p99 40, 20 ms), real-time guests on ten
  CPUs (18, 112) and no boost during a switch (37, 99). The machine slowed down meanwhile; none reached 10 ms.
- **A slow start of the warm-ups**, two at once and one more with each that finishes, so that the first hosts would not wait. One upgrade and
  one rollback each, on a machine that changed its speed meanwhile: the control nodes' phase took 5.8 s against 4.3, and a rollback's first hosts waited
  6.4 s against 3.8. Hosts also wait later, for 3 s of an upgrade of 49 s, but then one of the hosts' 24 CPUs is idle: the limit is CPU time.
- **Backfill batches of 4 or 5 ms** instead of 15. The backfill took 19 and 29 s instead of 11 and 13. API p99 was 39 against 50 ms in one
  pair and 88 against 77 ms in the other.

## The API without any upgrade

Busy loops at `SCHED_IDLE` on the hosts' 24 CPUs, which the API never uses, alternated with none on one running lab, 10 s each:
the API's median was 12.4, 14.2 and 13.1 ms with them, and 6.9, 8.9 and 7.0 ms without. Its p99 was 32, 45 and 56 ms against 42, 43 and 44, with
one to three CPUs stolen throughout. So filling this virtual machine slows the control nodes by about 1.7 times by itself, presumably through shared cores and
caches. An upgrade fills it too. That is shown for the median only; the p99 of those windows is noise.

## The handoff pause under 1 ms probes

At 40 hosts on 32 CPUs, half of them idle, thirteen runs had medians of 6.5 to 28 ms and a p99 of 19 to 106 ms; those with under one CPU stolen had at most 9.7 and 27 ms.
The guess was that guests queue behind the boosted agents. Two of the runs had no boost, and a p99 of 25 ms both. Timers in the forwarder then showed that guest I/O
stops for only **0.9 to 1.8 ms**, in the six hosts with the longest pauses. The rest is backlog: the successor's forwarder then runs rounds of 3 to 9 ms, over three quarters of which are its own
CPU time. The probes keep that thread nearly full, since in the lab its `write` also runs the network node's and the receiver's kernel paths. Steering that work to other CPUs was not tried.
