# Guests pause for over 200 ms at Morrow's size (open)

**Found by** model runs of `morrow.toml` (K1).

**Symptom.** Pauses of 252 to 459 ms in 3 of 3 runs on one machine, where 0.1.0 passed 3 of 4. With cheaper probes, on two
idle machines of 32 cores, 4 of 5 runs failed (261 to 429 ms). 400 and 2,000 hosts on separate machines had 805 and 658 ms.
One run of 72 hosts and 800 guests had 201 ms. Only the runs below were traced.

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
time on D. In 0.1.0 the hypervisors' relay did this work on their 16 CPUs, and the [division](lab.md#the-division-of-the-cpus) still dates from then. The demand peaks
while the network nodes' sample is probed, which is when the first hosts switch. In that phase, on D:

| The guests' CPUs | CPUs that guests used | Of those, for forwarding | Guests' waits of over 30 ms |
|---|---|---|---|
| 8 | 5.2, 6.8, 7.3 | 3.3, 4.3, 4.8 | 71, 530, 579 |
| 12 | 10.0, 8.2, 8.3 | 6.7, 5.1, 5.1 | 59, 35, 49 |

**Hypervisors wait for pages that the kernel is moving.** They slept in `migration_entry_wait` for up to 270 ms, up to 407 times during one disk read, with up to 14 CPUs idle.
Presumably memory compaction moves a page of the interpreter, which thousands of processes map. What starts it was not traced.

**Wrong guesses.** The RTNL, nftables commits and BPF operations were never among the longest waits, and no group of CPUs stalled together. One RCU wait appeared,
in the deletion of an interface, which a worker thread does.

## Not fixed

Both waits involve what the lab's 400 hosts share. The trace shows none in the handoff itself, but it omits interruptible sleeps, as for the GIL, and it does not explain the
runs on separate machines. On C it also reported sleeps of 10 s in the storage server. Those were missed wake-ups, and a corrected trace on D had none.

| Tried | Result |
|---|---|
| Cheaper probes; `prepare_concurrency` 4 | 248, 382 and 273 ms with the latter. Neither helped. |
| 12 CPUs for guests and 12 for hypervisors and probes, in `select_cpus` | 2 of 3 passed, against 1 of 3. Not kept: it changes the test and not the product, and does not make it pass. |

Not tried: `vm.compaction_proactiveness=0`, and steering the guests' packets to `hypervisor.cpus` with RPS, which could reorder them at a gate.

**Test.** `tests/lab/test_open_bugs.py`, `test_handoffs_at_morrows_size_...`. The runs above used its scenario; the test itself has not been run.
