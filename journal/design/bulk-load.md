# Bulk load in the lab, and stalled CPUs

## The load

iperf3 and fio cannot follow a migration, so the guest program carries the load. It echoes TCP by peeking, which
leaves no data outside its sockets, and verifies numbered datagrams and whole extents itself. The clients are Python,
one process for each flow: a sender's system call runs the lab's whole packet path, and that dominates.

The full probes of 1,200 guests are 264,000 exchanges a second. With them an 8-core machine reached a load average of 1,800
and missed the deadline. So 195 guests of each dense host get only a ping every 50 ms. **That is weaker evidence.**
The first `traffic.toml` also had 100,000 small packets a second and a second TCP guest. It saturated 8 cores, lost 28,028
datagrams and paused for 233 ms, and was made lighter.

## Runs

All are without control groups, and on successive commits. No run was set aside.

| Scenario | Cores | Passed | Failures |
|---|---|---|---|
| `chaos`, before the kernel's packet path | 8 | Seeds 12, 13, 21, 22, 23 | 11 was invalid: 8 of 300 guests of the network sample lacked probes. The sample had no spares and replaced no deleted guest |
| `chaos`, with that path and a complete sample | 8 | Seeds 11 to 14, 21, 111 to 114, 211, 213, 214 | None |
| `drain` | 8 | 5 of 7 | One [G8 fault](reply-filter.md#what-the-first-version-got-wrong), since fixed. One took 344 s with 0.6 idle CPUs, under `perf`: disk reads broke G4, a migration paused for 536 ms, and a lock timeout paused the upgrade |
| `traffic` | 16 | 1 of 1: p99 5.3 ms, neighbours 17.8 ms | None |
| `traffic` | 8 | 3 of 13: p99 8.7, 3.2, 6.9 ms | p99 of 11.6, 11.7, 12.4, 13.2, 13.3, 24.7, 55.7 and 76.3 ms; neighbours at 21 to 23 ms five times; one G4 violation of 309 ms. Two runs lost 1,182 and 4,779 datagrams, the first of them in the guest's full socket |
| `dense` | 16 | 1 of 2: 50.8 ms, no loss | 124.6 ms, no loss, while the dense hosts were in three waves. The passing run had pings of 127 ms outside the handoffs |
| `dense` | 8 | 0 of 9 | No idle CPU. Pauses of up to 2.3 s, lost pings, API timeouts and missed heartbeats |
| `qemu` | 8, shared with another lab, at a load average of 100 to 200 | 0 of 1 | Pauses of up to 1.2 s, and 2 of 102,184 pings lost, both to one guest. Not diagnosed |

`traffic` offers 20,000 small packets a second, far below 80% of a veth's rate, so only `benchmarks.packet_path` covers that target, without the
overlay and the filter. `dense` cannot see a coarse guest's disk or clock, or a loss between its pings. Its 100 ms limit now applies to the
round trip plus the gap before it; the runs above had the round trip alone, so **its one pass bounds the pause only to about 101 ms**.

`traffic` uses 6.4 to 7.2 of 8 cores. It has about 56 handoff samples, so its p99 is its maximum.

## On a quiet machine of 32 cores

Every run, in order. The last column of `dense` is the round trip plus the gap of 50 ms before it, against a limit of 100 ms. None lost a packet.

| `dense` | Result | Neighbours' longest ping, ms | Longest handoff pause, ms |
|---|---|---|---|
| `522fbf5` | **Fail** | 60.7 | 107.8 |
| The same, with a trace that did not start | Pass | 44.2 | 94.5 |
| The same, traced | Pass | 72.7 | 71.4 |
| Without the switch's boost, traced | Pass | 71.3 | 70.7 |
| With the boost limited to 10 ms of CPU time; the first traced | 4 passes | 59.0, 78.2, 104.1, 41.4 | 80.8, 71.4, 74.5, 69.4 |

In the failure five guests of one host waited for the same 58 ms. That run was not traced, so **its cause is not established**. The traces show
guests that wait until a real-time thread leaves its CPU, and two such threads that run for long:

- **The lab's process watcher**, for up to 92 ms, mostly while it reads the services' descriptors to find a connection's owner. Its runs end with the longest pings
  of all three traces. They came 2 to 4 s before the dense hosts' switches, and could fail a run if they met one. It now sleeps after every 200 descriptors.
- **Boosted agents** that load a host's rules and routes, for up to 35 ms, inside the switch. With the limit the longest was 15 ms, in one trace each.
  One pair of `handoff.toml` showed no cost: maintenance p50 48.8 ms with the limit and 55.4 without; both passed.

A first reading had boosted agents running for up to 219 ms. That was wrong: the trace kept only the context switches of real-time threads, and
so missed the end of a run whose thread had lowered its own priority.

| Run | `522fbf5` | With the boost's limit |
|---|---|---|
| `traffic`: result; handoff pause p99; neighbours; longest migration pause | Pass; 0.9 ms; 7.7 ms; 61.2 ms | Pass; 1.6 ms; 7.6 ms; 85.4 ms |
| `benchmarks.migration_traffic`, 20 migrations at 1.0 Gbit/s: lost; reordered; longest pause | 0 of 1,486,812; 0; 53.4 ms | 0 of 1,485,817; 0; 45.9 ms |

One run of each other benchmark, on `fc1f657`, after a first attempt that lacked iperf3 and fio. `benchmarks.packet_path` met every target: 106%, 89% and 115% of
a veth for TCP in, TCP out and small packets; 106 handoffs at 234,095 packets/s lost none, with a p99 of 2.0 ms; a neighbour's longest ping took 2.2 ms.
`benchmarks.volume_throughput` reached 71% of nbdkit for synced writes and for reads, 112% and 118% for 16 writers with `O_DSYNC` and `fsync`, and 36% of its unsynced writes.

## Stalls

**The stall of many CPUs at once was not reproduced**, on 8-core virtual machines that boot with `preempt=none`.
`benchmarks.stall_suspects` ran each suspect on all CPUs of three of them, for 12 s.

| Suspect | Stalls over 20 ms |
|---|---|
| nftables transactions and flushes; 2,400 exits at once; touching 16 GiB of new memory | None |
| Deleting namespaces with links | 3 to 5 in each run, of up to 26 ms, one CPU at a time |

`benchmarks.cpu_stalls --stacks` beside labs showed these kinds:

| Kernel stack | Duration | Note |
|---|---|---|
| `nf_tables_newrule` | 30 to 41 ms in those inspected | The network agent, on a host of 200 guests, before its rules were reduced |
| `unregister_netdevice_many_notify` | Up to 87 ms | `ip`, while the lab stops |
| A new page's first access | 40 ms, once | 1 of 8 timer samples arrived, so the CPU probably did not run. No stolen period of that run exceeded 20 ms |
| An expedited RCU grace period, waiting for another CPU's interrupt | 32 ms, once | |

The last two suggest a hypothesis: the physical host blocks one CPU in a page fault, which is not counted as stolen time,
and each CPU that then interrupts it or needs its lock spins. It needs stacks from a machine of 32 CPUs.

On 32 CPUs the longest stalls, 1.6 to 2.6 s on one CPU at a time, were in `cleanup_net`, at a spin lock, with every timer sample present.
An interrupted lab of 9,000 guests had probably left its namespaces to that kernel thread, which is not preempted.

**Many CPUs at once:** in one run of `morrow.toml` the longest of 70 stalls took 186 ms. One CPU was in `kcompactd`, walking the mappings of a file's
page to migrate it, while the two CPUs with the next longest stalls, begun at the same instant, were idle. So their threads were blocked, not starved. The likely cause is that a page
of Python or libc is mapped by thousands of the lab's processes, and each one that touches it waits for the whole walk. A handoff aborted about 4 s
later. `vm.compaction_proactiveness=0` is the next experiment; it was not run. In another run, three CPUs waited up to 174 ms for one interrupt.

## `morrow.toml` on the kernel's packet path

**None of these passed**; [later runs](lab.md#the-network-nodes-sample) differ. On 32 cores, alternated. The new source also had control groups and copy processes, which this scenario does not use,
and ran under `perf`. Each run began about a minute after the last, perhaps before its namespaces were freed. A limit of 470 s ended the new source's runs before their reports.

| Source | Wait for physical CPUs, s | Creating the guests, s | Outcome |
|---|---|---|---|
| `c6c4a59` | 13 | 54 | Makespan 37.4 s; **fail**, G4 |
| New | 65 | 135 | Paused after 38 s by an aborted handoff |
| `c6c4a59` | 266 | 39 | 60.2 s; **fail**, G4 |
| New | 929 | 178 | Finalized in 81 s; not a pass |
| `c6c4a59` | 336 | 47 | 94.7 s; **fail**, with unreachable members |
| New | 2,390 | 280 | Paused by unreachable members |

Creation is still at least 2.5 times slower. The suspect is the expedited grace periods that each guest's qdiscs take under the RTNL: each waits for every busy CPU.
An earlier series was cut at 290 s, before the fix of [the offload list](kernel-packet-path.md#9000-guests-in-one-kernel), and gave no report.
