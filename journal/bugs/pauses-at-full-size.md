# Guests pause for over 200 ms at Morrow's size (open)

**Found by** model runs of `morrow.toml` (K1).

**Symptom.** Pauses of 252 to 459 ms in 3 of 3 runs on one machine, where 0.1.0 passed 3 of 4. With cheaper probes, on two
idle machines of 32 cores, 4 of 5 runs failed (261 to 429 ms). 400 and 2,000 hosts on separate machines had 805 and 658 ms.
One run of 72 hosts and 800 guests had 201 ms. Only the runs below were traced. With 0.3.0,
[3 of 6 runs on one machine](../measurements/morrow-one-machine.md) failed (204 to 236 ms), and the kernel moved no page in them.

## The trace

`bpftrace` recorded each wait of over 30 ms for a CPU (`sched_wakeup` to `sched_switch`), in an uninterruptible sleep with its stack, and in a CPU's
packet backlog, and those of over 70 ms in a socket or TUN. `perf` sampled every CPU 100 times a second. The three or four slowest probes of each run, to any
guest, were matched with those. The trace's own cost was not measured. All runs, on two otherwise idle virtual machines with 32 cores; D's were alternated:

| Machine, the guests' CPUs | Result | Longest handoff pause, ms | CPUs stolen | Slowest probe, ms, and its wait |
|---|---|---|---|---|
| C, 8 | Fail | 326 | 0.1 | 241, for a CPU |
| C, 8 | Fail | 526 | 0.0 | 462, for a CPU |
| C, 8 | Fail | 474 | 0.1 | 492, for a CPU |
| D, 8 | Pass | 51 | 0.0 | 175, for a CPU |
| D, 12 | Fail | 752 | 1.2 | 750, for pages and a CPU |
| D, 8 | Fail | 951 | 0.3 | 220, for a CPU |
| D, 12 | Pass | 137 | 1.1 | 260, for pages |
| D, 8 | Fail | 456 | 0.5 | 507, for a CPU |
| D, 12 | Pass | 81 | 1.4 | 117, for a CPU |

No run lost a ping. A pause is the sum of a guest's stalls in the handoff, so it can exceed the slowest probe.

**Guests wait for the lab's 8 guest CPUs, which they fill themselves.** During each probe of over 200 ms with 8 CPUs, 7.7 to 8.1 of them were busy, mostly with guests,
and the longest wait of a guest on a run queue was 93 to 500 ms. Guests of 2 to 70 hosts were slow together, with at most one host in maintenance.

The kernel forwards a packet on its sender's CPU, and in the lab that includes the work of the network node and the routers. That was about 63% of the guests' CPU
time on D. In 0.1.0 the hypervisors' relay did this work on their 16 CPUs, and the [division](../design/lab.md#the-division-of-the-cpus) still dates from then. The demand peaks
while the network nodes' sample is probed, which is when the first hosts switch. In that phase, on D:

| The guests' CPUs | CPUs that guests used | Of those, for forwarding | Guests' waits of over 30 ms |
|---|---|---|---|
| 8 | 5.2, 6.8, 7.3 | 3.3, 4.3, 4.8 | 71, 530, 579 |
| 12 | 10.0, 8.2, 8.3 | 6.7, 5.1, 5.1 | 59, 35, 49 |

**Hypervisors wait for pages that the kernel is moving.** They slept in `migration_entry_wait` for up to 270 ms, up to 407 times during one disk read, with up to 14 CPUs idle.
[A later trace](#still-open-page-migration-in-the-one-kernel) found the cause.

**Wrong guesses.** The RTNL, nftables commits and BPF operations were never among the longest waits, and no group of CPUs stalled together. One RCU wait appeared,
in the deletion of an interface, which a worker thread does.

The trace shows no wait in the handoff itself, but it omits interruptible sleeps, as for the GIL. On C it also reported sleeps of 10 s in the storage server.
Those were missed wake-ups, and a corrected trace on D had none.

| Tried first | Result |
|---|---|
| Cheaper probes; `prepare_concurrency` 4 | 248, 382 and 273 ms with the latter. Neither helped. |
| 12 CPUs for guests and 12 for hypervisors and probes, in `select_cpus` | 2 of 3 passed, against 1 of 3. Not kept: it changes the test and not the product, and does not make it pass. |

## Tried and undone: forwarding on the hypervisor's CPUs

In commit 929e858, a hypervisor with more CPUs of its own than the guests steers each new guest's packets to one of them, with RPS on the host's TUN. Forwarded and relayed packets both
arrive there, so a gate cannot reorder them. The scenario, the probes, the checker and the lab's division of the CPUs are unchanged.

All runs, on two more idle machines; E's were alternated. Beside them, `/proc/stat` was read every 100 ms, and `bpftrace` recorded the batches of page migration.
"Sample" is the network nodes' phase, in which most earlier runs broke.

| Machine, RPS | Result | CPUs stolen; in the sample | Guests' CPUs busy in the sample | Its pings: p99, maximum, ms | Slowest probe, ms | Longest batch, ms | Makespan, s |
|---|---|---|---|---|---|---|---|
| E, without | Invalid; G4, 8,354 pings lost, and others | 1.4; 6.8 | 8.0 | 830, 2,109 | 2,109 | 3,154 | 87 |
| E, with | **Fail**: G4, a sum of 437 ms | 3.4; 0.0 | 6.3 | 3.2, 16 | 317, with 8.1 CPUs stolen | 484 | 109 |
| E, without | Pass | 0.0; 0.0 | 7.5 | 20, 120 | 119 | Under 20 | 55 |
| E, with | Pass | 0.5; 0.6 | 6.9 | 4.4, 14 | 63 | 47 | 69 |
| E, without | Fail: G4, 624 ms | 0.9; 3.0 | 7.9 | 104, 600 | 608 | 21 | 64 |
| E, with | Pass | 0.0; 0.0 | 6.2 | 3.4, 14 | 66 | 38 | 59 |
| F, with | **Fail**: G4 and A1 | 0.1; 0.1 | 7.0 | 3.9, 21 | 801, during a batch | 3,212 | 82 |
| F, with | **Invalid**: gaps in the probes | 0.0; 0.0 | 6.5 | 3.5, 16 | 398, during a batch | 774 | 69 |
| F, with | Pass | 0.0; 0.0 | 6.3 | 3.1, 16 | 49 | 70 | 60 |

So **3 of 6 runs pass, not all**. With RPS none lost a ping. The runs without it had more stolen time in the sample, so only the one with none is a fair comparison: 120 ms against
14 to 21. On E the rule that selects the CPUs lacked the comparison of the two sets, which gives the same CPUs here.

**Cost.** In the hosts' phase 12.7 to 15.2 of the hypervisors' 16 CPUs were busy, against 11.9 to 12.4, and the passing runs took 59 to 69 s against 55. A steered guest no longer pays for its
forwarding, and one that floods from several sockets can fill the backlog that it shares with others; that is by reading. A host with fewer CPUs for its hypervisor than for its guests, or
with the default settings, is therefore unchanged, and **that is nearly every real host**. It has about 23 guests, and does not forward for the network nodes.

`traffic.toml` ran five times with this division of the CPUs forced, alternated on a shared machine with 6 to 9 CPUs stolen. All finalized, and [all failed](limits-on-busy-cpus.md). With RPS they
lost 1,135, 0 and 0 datagrams and reordered 1, 28,681 and 28,816; without it, 3,151 and 2,249, and 28,655 and 70,954. Those were all inbound, which is not steered. The echoed flow had neither.

**Why it was undone.** A model-run test of that change, with 2 CPUs for the hypervisor and 1 for the guests, found two worse bugs. Beside a guest that sent UDP from 16 sockets, the
guests on its steering CPU lost 31 to 34% of their pings, and 92% with 128 sockets; without RPS they lost none. And 3 of 6 drains of such a guest missed a switchover, and four reordered up to 10,196
datagrams, against none in seven without it. Lost packets are worse than late ones. The figures below with RPS still show what remains once the guests have CPU time.

## Still open: page migration in the one kernel

With RPS, each probe of over 200 ms met either 8 or more stolen CPUs, or a batch of `kcompactd` for its whole duration. That thread unmaps up to 480 pages from every process, copies
them, and maps them again; a process that touches one waits for the batch.

| Probe, ms | Hosts with slow guests; in maintenance | Busy CPUs of 32 | Pages of the batch | Their mappings | The batch, ms |
|---|---|---|---|---|---|
| 861 (without RPS) | 71; 0 | 11.2 | 480 | 959,375 | 861 or more |
| 591 (without RPS) | 66; 1 | 14.0 | 480 | 1,249,008 | 3,154 |
| 801 | 124; 1 | 12.7 | 480 | 1,219,657 | 3,212 |
| 398 | 2; 0 | 13.5 | 480 | 243,245 | 398 or more |

A page of the slowest batches had 2,500 mappings, which is about the number of Python processes of the 400 hosts, and each mapping took 2.6 µs. One host has about six such processes and 23 guests. By
computation, its 480 pages with at most 30 mappings each would take under 40 ms, and those of Python under 10. Other batches were slow with few mappings (484 ms with 15,528), presumably because the kernel
walks every process that maps the file, or because the thread was preempted; that was not traced.

The product cannot prevent it. `mlock` does not exempt a page while `vm.compact_unevictable_allowed` is 1, the default. Private copies of the hypervisor's code would not protect the probes, nbdkit
or the guests. `vm.compaction_proactiveness=0` should, but it applies to the whole machine, so the lab does not set it, and **it was not tried**. The runs on several machines remain unexplained.

**Tests.** `test_handoffs_at_morrows_size_...` in `tests/lab/test_open_bugs.py` is expected to fail.
The runs above used its scenario; the test itself has not been run.
