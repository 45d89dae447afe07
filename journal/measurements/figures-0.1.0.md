# The measurements of 0.1.0

These were the manual's figures for `c6c4a59`, on virtual machines with 32 vCPUs unless stated.

## Targets

The targets are set for the reference fleet, [Morrow](#at-morrows-size), on one machine, each with no violation.

| Measure | Target | Outcome |
|---|---|---|
| No violation | Every run | **Missed**: ten of twelve runs passed. The others had 1.9 and 3.2 CPUs stolen |
| Makespan, one host at a time, no soak | ≤ 60 s | Met in the nine passing runs at 500 requests/s, with 30 to 55 s; **missed** in the two that failed and at 2,000 requests/s, with 65 to 71 s |
| Host in maintenance | p50 ≤ 100 ms | Met in eight runs; **missed** in four, with 100.4 to 127 ms |
| Rollback | ≤ 60 s | Met in the one run below; [**missed**](cpu-scheduling.md#the-runs-of-c364365-and-of-its-successors) in an earlier one on a slow machine |
| `status`, `plan`, a page of servers | ≤ 1 s each | Met at 500 requests/s; `plan` **missed** it at 2,000 |
| Against Ansible | ≥ 20× | [Met](#against-ansible); missed once on a slow machine |
| Handoff pause, 25 guests a host | p99 ≤ 10 ms | Met on one host in some runs; [**missed**](#under-more-load-and-a-failure) in a whole cloud on one machine |
| Handoff pause, 200 guests or every core busy | ≤ 200 ms | Met |
| API p99 during the upgrade | ≤ 50 ms and ≤ 1.5× | **Missed**: under 50 ms in three runs, at 1.6 to 2.7× |
| 2,000 requests/s during an upgrade | Linearizable | [Met](#under-more-load-and-a-failure) in one run, with a p99 of 2.1 s |
| Reconnection after a control node's loss | 1,600 members in 5 s | [Met](#under-more-load-and-a-failure), in one run |
| Migration throughput | ≥ 80% of plain TLS | [Met](../design/migration.md) |
| Orchestrator's cost for each host, 400 against 4,000 | Within 1.5× | Met, [simulated](../design/drain-planner.md) |

## At Morrow's size

`scenarios/morrow.toml` has 400 hosts, 9,000 guests, 500 requests/s and a million deleted rows, in 23,000 tasks.
The makespan runs from `apply` to the end of the contract, staging included; with a rollback, to
`ready_to_finalize`, 0.2 s earlier. The lab [divides the CPUs](../../docs/lab.md#nodes-and-networks) among the nodes, and the guests have the default priority.

These are all the completed runs from commit `dc36394` to `f9e24e1`, on two such machines, A and B. Those commits differ in migration threads,
which this scenario does not use, and in small fixes; only `f9e24e1` has the forwarder's [current bursts](../design/hypervisor-handoff.md). A run with a rollback upgrades twice, and its other columns cover all three operations.

| Commit, machine and option | CPUs stolen | Makespan | Maintenance p50 | Handoff pause p50, p99, max | API p99, and before | Result |
|---|---|---|---|---|---|---|
| `1c8e54e`, B | 0.0 | 29.9 s | 53 ms | 5, 17, 37 ms | 30, 17 ms | pass |
| `1c8e54e`, B | 0.1 | 30.6 s | 59 ms | 5, 17, 24 ms | 26, 16 ms | pass |
| `f8d1fc3`, A, `--ansible` | 0.0 | 36.6 s | 67 ms | 5, 18, 32 ms | 80, 20 ms | pass |
| `af9df5b`, A | 0.1 | 39.4 s | 65 ms | 5, 19, 36 ms | 46, 17 ms | pass |
| `f9e24e1`, A | 0.0 | 40.2 s | 70 ms | 6, 19, 32 ms | 51, 15 ms | pass |
| `71312c3`, A, with a rollback of 32.3 s | 0.1 | 41.3 s, then 30.3 s | 65 ms | 5, 20, 121 ms | 59, 17 ms | pass |
| `1c8e54e`, B | 1.6 | 42.3 s | 78 ms | 6, 34, 116 ms | 69, 18 ms | pass |
| `af9df5b`, A | 0.4 | 43.3 s | 76 ms | 6, 22, 60 ms | 58, 14 ms | pass |
| `dc36394`, A, `--kill-control-node` | 0.8 | 54.9 s | 100 ms | 7, 30, 63 ms | 68, 20 ms | pass |
| `71312c3`, A, `--requests-per-s 2000` | 0.7 | 65.4 s | 113 ms | 5, 23, 43 ms | 2,113, 754 ms | pass |
| `1c8e54e`, B | 3.2 | 69.7 s | 127 ms | 12, 105, 218 ms | 156, 125 ms | **fail**: G4, at least 289 ms |
| `f9e24e1`, A | 1.9 | 70.6 s | 104 ms | 8, 221, 676 ms | 120, 14 ms | **fail**: G4 on six hosts, and missing probes |

The two runs of `af9df5b` and the last row are `hitless lab run`, and the others `python -m benchmarks.upgrade`. None had a wrong result, a lost write or a lost ping.
A run on one machine can fail in two ways:

- **The machine is too slow.** The cloud and its probes use 22 to 26 CPUs during an upgrade, so the lab has little margin when
  the physical host is busy. With four or five CPUs stolen, the load can break promises before the upgrade begins.
- **Many CPUs stall together.** On B, 13 to 27 CPUs have run no thread for 0.1 to 1.4 s, with little stolen time. The cause is unknown, and may be
  the machine or the lab's own system calls. None was seen in the six runs above that were monitored for it, but nothing is known to prevent one.

In the run with Ansible, staging took 2.6 s, the control nodes 1.6 s and the hosts the rest. The network nodes
(2.1 s) and the backfill (10 s) run beside the hosts. At 500 requests/s, the slowest `status`, `plan` and page of
servers in A's benchmarks took 43, 447 and 23 ms; at 2,000 requests/s, `plan` took up to 1,104 ms.

Most slow API requests fall into the five seconds from the control nodes' switch on, in which 1,600 members reconnect, the network nodes switch and the backfill
starts, all on the API's eight CPUs. Busy loops on the other CPUs, with no upgrade, already [raise the API's median by 1.7 times](cpu-scheduling.md#the-api-without-any-upgrade).
A pause here is the longest round trip during the whole switch, or the sum of the
slow ones, so it includes waiting for a CPU. The journal has [the earlier runs](cpu-scheduling.md#the-runs-of-c364365-and-of-its-successors) and
[alternated comparisons](ablations.md).

## Against Ansible

`--ansible` runs [a playbook](../../benchmarks/ansible/upgrade.yml) on the same cloud, with ansible-core
2.19, a local connection and no fact gathering. It stages in parallel. Then, with `serial: 1`, it cordons,
switches, checks and uncordons each host through the operator API.

At 400 hosts it took 1,197 s, **32.7 times** that run's makespan of 36.6 s. Its time varies little with the machine's speed, so in an
[earlier run](cpu-scheduling.md#the-runs-of-c364365-and-of-its-successors) with 2.3 CPUs stolen the ratio was only 13.7. Its time covers
only the hosts, without the schema, the control and network nodes, or tenant load. It upgrades from
release 2 to 3, and cannot start successors ahead.

## Under more load and a failure

| Run | Result |
|---|---|
| `morrow.toml --requests-per-s 2000` | In the run above, none of 178,607 requests was refused, and the history was linearizable. The latency shows that eight CPUs have no margin at this rate; [earlier runs](cpu-scheduling.md#the-runs-between-that-and-the-final-source) with over two CPUs stolen failed |
| `morrow.toml --kill-control-node` | In the run above, the database answered 8.1 s after the primary's node lost power, and had a heartbeat of all 1,600 host members 1.3 s later |
| `handoff.toml --fast-interval-ms 1` | Passed on A with `af9df5b`. 40 hosts of about 22 guests: makespan 4.5 s; handoff pause p50 6.6 ms, p99 19.5 ms, max 20.4 ms. Guest I/O stops for under 2 ms; [the rest is the probes' backlog](cpu-scheduling.md#the-handoff-pause-under-1-ms-probes) |

[A1 holds](../design/database-agent.md) through a failover at both rates in a small lab.

## The floor for one host

Each of these steps waits for the one before it.

| Step | Count | Each | Total |
|---|---|---|---|
| Quorum commit: journal, cordon, register, the gate's API read, uncordon | 5 | 1.4 ms | 7.0 ms |
| Synced write of the node's step record: intent, outcome | 2 | 1.2 ms | 2.4 ms |
| Round trip to the node agent: switch, gate | 2 | 0.17 ms | 0.3 ms |
| Handoff; the nftables commit and the gate's probe round overlap other steps | 1 | 1.3 ms | 1.3 ms |
| **Floor** | | | **11 ms** |

The commit and the round trip were timed on an idle prototype. The measured p50 is five to twelve times
the floor, since every hop between processes starts on cold caches.
[The journal](speed.md#one-hosts-critical-path) shows where the time goes.

## On separate machines

Morrow's size (400 hosts, 9,000 guests, 500 requests/s) on 50 virtual machines with AMD EPYC
processors: 8 cores each for the client, each control node and storage; 4 cores for each network node
and for each machine of ten or eleven hosts. They were joined by a user-space tunnel with an idle
round trip of 2 to 3 ms, which every pause below includes. The machines shared their processors with
other tenants, and at times lost up to half of their CPU time to them.

These runs predate the [shorter failover](../design/database-agent.md) and the checker's
[rules for missing probes](../../docs/checker.md#missing-probes). The commands are those of [a lab on several machines](../../docs/lab.md#several-machines). One client's tunnel
drops packets at Morrow's full probe rates, so both scenarios ran with half its pings and echoes
(`ping_interval_s = 2`, `echo_interval_s = 10`), all its synced writes, and `fast_interval_ms = 35`.
A pause shorter than 35 ms is only sampled. Each column is one run.

| | `morrow.toml` | `morrow-mixed.toml` | `morrow-mixed.toml`, repeated |
|---|---|---|---|
| Result | pass | pass | **fail**: 182 pauses over 200 ms (G4) |
| Makespan | 51.5 s | 296.0 s, 30 s of it paused | 300.3 s, 30 s of it paused |
| Host in maintenance, p50 and p99 | 103 ms, 232 ms | 157 ms, 8.4 s | 131 ms, 8.1 s |
| Handoff pause, p50, p99 and max | 9.2, 24.3, 50.1 ms | 13.3, 70.7, 146.9 ms | 12.5, 217.6, 804.6 ms |
| Migration pause, p50, p99 and max, of 1,185 | | 15.9, 66.4, 112.0 ms | 17.6, 58.4, 132.1 ms |
| One migration and one drain, p50 | | 1.0 s, 4.3 s | 1.0 s, 4.5 s |
| Pings lost | 0 of 801,614 | 0 of 4,573,865 | 0 of 4,587,548 |
| API | None of 36,829 requests refused; p99 44 ms, and 25 ms before the upgrade | 93.0% of 160,876 succeeded at once, the rest within 30 s; writes failed for 22.7 s | 92.9% of 163,913; 23.1 s |

`morrow.toml` hands off one host at a time. In `morrow-mixed.toml` two hosts are in maintenance at a
time, 60 drain and reboot, an old agent stops for 30 s, and the database primary's node loses power.

The results vary with the machines. Of the last nine runs, two of five with handoff and two of four
mixed ones passed. Three failed the 200 ms limit while a machine lost over 40% of its CPU time, and two
lost pings while the client's link dropped packets, one of them at the full probe rates. Three
machines that had lost the most CPU time were taken out before the runs above. The ledger's lock limits
a drain of such small guests. [The journal](many-machines.md) has every run.
