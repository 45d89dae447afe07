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
This machine binds the CPU controller to v1. So v2 was checked once by hand, in an emulated Debian 12 with systemd and `Delegate=cpu`, with the
hypervisor's group functions but not the hypervisor. Groups with 1, 10 and 3 busy loops got 334, 332 and 337 ms, and survived `daemon-reload`,
`restart`, and `stop` then `start`.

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
