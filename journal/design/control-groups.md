# Control groups and copy processes

The guess was that weights could replace every real-time priority. **It was wrong.** All runs are on virtual machines with 8 cores.

With `CONFIG_RT_GROUP_SCHED`, which this kernel has, a thread in a child group cannot be real-time without a share of a machine-wide budget.
So a group for each lab node means a hypervisor at nice -10. `handoff.toml`, reduced to 12 hosts, 270 guests and 150 requests/s:

| Packets | Variant | Makespan, s | Longest pause, ms |
|---|---|---|---|
| Relayed | Real-time, no groups | 11.1, 13.2 | 35, 98 |
| | Nice -10, no groups | 14.2, 13.6 | 436, 376 |
| | Equal groups | 8.1, 10.8 | 160, 520 |
| | Equal groups, nice 0 | 8.6, 16.7 | 306, 1,389 |
| In the kernel | Real-time, no groups | 9.6, 11.8, 10.1, 7.9, 8.5, 8.5 | 118, 67, 42, 31, 17, 46 |
| | Equal groups | 11.3, 9.7, 9.9, 8.8, 8.9, 8.7 | 225, 79, 83, 93, 69, 57 |
| | Equal groups, the default time slice | 9.2, 8.9, 10.3, 9.4, 8.6, 8.9 | 86, 100, 99, 102, 87, 102 |

With 30 times a host's weight for the other nodes, even `smoke.toml` failed G4 twice in two runs. `dense.toml` saturates 8 cores and
failed either way, but with groups it collapsed: pauses of 40 s against 2.7 s. So the real-time priorities, the switch's boost, the warm-up's priority and
the CPU keys stay, and the lab's groups are optional. Guests keep their groups: one with 20 busy sessions gets the CPU time of one with a single loop.

## cgroup v2

The runs above used v1. v2 was checked in an emulated Debian 12 (`mmdebstrap`, QEMU with 2 vCPUs, Linux 6.12, systemd 252), with the shipped
unit, the real node agent and hypervisor, and a stub conductor. No change was needed. With both process and QEMU guests:

- Every thread of a launched guest was in its group after the change of user, with `cpu.weight` 100, or 931 for QEMU. A deleted guest's group was removed.
- A guest started without `Delegate=cpu` got its group after `daemon-reload` and the hypervisor's next recovery, with no restart of the unit.
- Guests kept their PIDs, groups and weights across `restart`, `stop` then `start` (also with a `daemon-reload` between), `daemon-reload`,
  `daemon-reexec`, and a SIGKILL of the node agent or the hypervisor. Process guests also served disk requests on the same connection after each.
- The hypervisor kept `SCHED_RR` 3. Debian's 6.1 and 6.12 cloud kernels have no `CONFIG_RT_GROUP_SCHED`.

With process guests in their groups, the unit also restarted with `Delegate=no`, and later guests started without a group.
Five of the six tests in `test_cpu_shares.py` passed. In the sixth the handoff timed out under emulation, as did one under the unit; the test passed unchanged
with `-icount shift=0`, where the clock counts instructions. QEMU's boost and replacement, and migrations, have not run on v2.

## Copy processes

A process for each host's volumes would need its own handoff and recovery. One for each stream of pages has no state to recover, and costs nothing between migrations.
`benchmarks.migration_throughput --repeat-count 2`, alternated three times:

| Measure | Threads | Processes |
|---|---|---|
| 1 GiB, unshaped, MiB/s | 1,006-1,386 | 812-950 |
| 256 MiB at 100 MiB/s | 94 | 87-90 |
| A neighbour's longest disk read in each migration, ms | 5-17 | 6-13 |
| The same with two busy loops for each core, 256 MiB; one run, as two of three of each did not converge | 18-39 | 11-19 |

The gain shows only on busy CPUs. The loss is about 0.2 s for each migration, presumably the two starts, so guests below 64 MiB keep the threads.

## What a review found

- Only a deletion removed a group. Each failed launch and each replaced QEMU process left one until the next handoff. The hypervisor
  now removes the groups of all ended processes every 5 s, which also keeps the kernel's global cgroup lock out of a deletion.
- One guest that could not be moved into a group left all later ones without theirs.
- The destination chooses a copy process from the unauthenticated ClientHello, so any client on the migration network could start
  interpreters without limit. Each authorized migration now allows two starts, and further streams get threads.
