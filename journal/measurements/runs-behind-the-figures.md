# The runs behind some of the manual's figures

[The manual](../../docs/performance.md) gives each figure as one range. These are its runs and machines, on 32 vCPUs unless stated.

## At Morrow's size

`scenarios/morrow.toml` has 400 hosts, 9,000 guests, 500 requests/s and a million deleted rows. It upgrades one
host at a time, without soaks. The makespan runs from `apply` to the end of the contract.

| Measure | Machine A, three runs | Machine B, three runs | 0.1.0 on B, alternated, four runs |
|---|---|---|---|
| Runs that passed | 3 | **0**: each broke G4, first at the first host | 3 |
| Makespan | 44 to 49 s | 51 to 109 s | 30 to 49 s |
| Host in maintenance, p50 | 69 to 76 ms | 63 to 168 ms | 55 to 69 ms |
| Handoff pause, p50 | 1.2 to 1.7 ms | 1.8 to 8.4 ms | 5.2 to 6.6 ms |
| Handoff pause, maximum | 42 to 56 ms | **252 to 459 ms** | 28 to 193 ms |
| API p99 | 38 to 46 ms | 41 to 844 ms | 26 to 1,021 ms |
| CPUs taken by the physical host | 0 | 0 to 2.6 | 0 to 1.1 |

No run lost a ping. Of six more runs under a kernel trace, on two other idle machines, **five broke G4**, with 326 to 951 ms.
Their guests [waited for a CPU](../bugs/pauses-at-full-size.md#the-trace): the lab gives 9,000 guests 8 CPUs, which also
forward their packets through every simulated node. Of three runs on a further machine, one passed. The other two had 3 to 7 CPUs stolen
in their busiest phase, waited for up to 2.1 s, and in one case lost 8,354 pings. Guests also wait for
[memory compaction](../bugs/pauses-at-full-size.md#still-open-page-migration-in-the-one-kernel), which took up to 3.2 s to
move pages that the processes of all 400 hosts map.

By computation, a host's commits, synced writes, round trips and handoff need [11
ms](../measurements/figures-0.1.0.md#the-floor-for-one-host). The lab uses about 24 of the 32 CPUs, so it can break
time limits when the physical host takes several more. The comparison with Ansible
was [measured only for 0.1.0](../measurements/figures-0.1.0.md).

The table predates the [shorter path of one host](../design/serial-path.md), whose targets of 20 s, 30 ms at p50 and 100 ms at p99 no run has met.
Its only full-size run on one machine took 167 s, while the physical host took about five CPUs. With a part of those changes, on an idle machine,
`python -m benchmarks.upgrade scenarios/morrow.toml --hosts 100` passed three times:

| A quarter of the fleet | Upgrade, six times | Rollback, three times |
|---|---|---|
| Duration | 9.3 to 9.8 s | 8.2 to 8.9 s |
| Host in maintenance, p50 | 48 to 54 ms | 50 to 60 ms |
| Host in maintenance, p99 | 122 to 198 ms | 133 to 173 ms |

## The soak

By default an upgrade has a baseline of 30 s, three [soaks](../../docs/gates.md#soaks) of 5 minutes in a row, and the
[ramp](../../docs/gates.md#the-ramp). **Simulated** from `apply` to the contract, `region-handoff.toml` with `soak_s = 300` and one host at a time takes 22.9 minutes.
[Morrow](time-table-3.md) is measured.

`benchmarks.good_release` upgrades to a good release on 4 cores, with busy loops, floods, stopped guests and
default-deny rules.

| Measure | Result |
|---|---|
| Upgrades with the ramp and soaks of 60 s, on 6 to 24 hosts and 6 or 8 cores | None of three paused |
| With serial soaks and no rotation, as in 0.2.1: 30 of 60 s, and three of 5 minutes | None paused |
| `benchmarks.false_alarms`: 1,000 resamples of those 30, with a limit of 10 | No alarm |

With nine or more labs on one kernel, agents miss their heartbeats, and upgrades pause.

## A whole OpenStack

[The OpenStack lab](../../docs/openstack.md#what-has-been-run) on 8 cores of a shared machine. The figures of hitless are from
`test_upgrade` without its lost host, but with its killed orchestrator and about 50 s of waiting for its stopped compute.
`python -m benchmarks.openstack_upgrade kolla-order` follows Kolla-Ansible's order and defaults without Ansible:
it drains nothing, so its guests keep the old QEMU. Its first run had four computes, and its second shared its cores.

| | hitless | Kolla-Ansible's order |
|---|---|---|
| Lost pings | 0, 0, 0 of about 340,000 | 424 of 69,282; 452 of 219,409 |
| Failed requests | 0, 0, 0 of about 12,000 | 17 of 3,118; 24 of 6,123 |
| Longest round trip | 479, 1,033, 191 ms | 52, 1,240 ms |
| Makespan | 696, 706, 674 s | 178, 573 s |

`test_rollback` lost 0, 0 and **515** of about 90,000 pings in the same runs. In the third, three computes'
ovs-vswitchd were blocked in the kernel for 3 s while the machine was overloaded. The lab now turns off their polling of
statistics, which takes a lock that its nodes share. A reply after over 1 s counts as lost now, so the run with
1,033 ms would fail.

## libvirt and Ceph

[`make test-libvirt`](../../docs/libvirt.md#what-has-been-run) on 12 CPUs of an overloaded machine, whose load average was between 40 and 270. **The times
are therefore noise, and show no difference between hitless and the script.** Ten emulated guests each get 50 pings a second and make a synced write
every quarter of a second. hitless changes two nodes at a time, without soaks. The script, `tests/libvirt/serial-upgrade.sh`, changes one, and has no faults.

| Upgrade | By | Duration | Lost pings | Longest silence | Longest write |
|---|---|---|---|---|---|
| libvirt and QEMU | hitless | 89, 83 s | 93 of 50,429; 201 of 45,105 | 0.34, 0.90 s | 0.8, 1.7 s |
| | The script | 250 s | 201 of 109,351 | 2.27 s | 3.2 s |
| Their rollback | hitless | 142, 60 s | 299 of 74,384; 50 of 35,411 | 1.08, 0.52 s | 3.3, 0.7 s |
| With a killed leader and a lost host | hitless | 247 s | 128 of 125,730 | 1.12 s | 1.9 s |
| Ceph, with a killed leader | hitless | 1,074 s | 239 of 501,948 | 1.76 s | 3.1 s |
| | The script | Not measured: its only run was stopped in the fifth of seven nodes. | | | |

In the completed runs no guest restarted, or lost a connection or an acknowledged write. Every migration loses pings. During the Ceph run, another
experiment migrated one guest 11 times. A second run with the lost host **failed**, and was stopped: new connections to three guests took over
5 s while the machine's host withheld 57 to 85% of its CPU time.

With libvirt's binding over TLS and two guests on the host, `list` and `observe` take 132 to 148 ms of CPU time as a process each, and 6 to 12 ms
as [commands that keep running](../../docs/static-guests.md#commands-that-keep-running).

## On several machines, before 0.3.0

The manual had these two figures. They predate [the hosts' connections](../design/host-connections.md) and [the ledger](../design/ledger-locks.md) of release 5, and were not
measured again. [Their runs](../design/scale.md) are in the design entry.

With 400 hollow hosts and each control node on its own machine, the read p99 in an upgrade **misses** its target
of 50 ms and 1.5×. It is 50 to 58 ms at 500 requests/s, and 59 to 136 ms at 2,000.

`scenarios/scale-machines.toml` has 2,000 hosts of real processes on 16 machines, with 6,000 guests, 40 drains, a
straggler and a power loss of the primary. Its one complete run finalized in 207 s and lost none of 1.6 million
pings. It **failed G4**, with 19 pauses of up to 658 ms, while the network nodes' machines were saturated.
