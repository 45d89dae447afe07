# Upgrading every OpenStack project

## The order in the manifest
`switch_first` ordered components within one role. OVN needs hosts before a part of the control nodes,
with a schema step between two components, and each project has its own rollback boundary.

| Option | Verdict |
|---|---|
| One release for each project | Rejected: each would contract before the next starts, and each host would restart three times |
| A `service` key on components and schema steps | Rejected: it cannot put a schema step between two components |
| A total order in the manifest | Rejected: its author would have to place the hold |
| `services`, each a chain of plan steps that others may share | Chosen. The planner takes an irreversible step only when no other is ready |

Neutron goes before OVN, although OVN's guide upgrades it last. That keeps it before the hold, and its
servers before its agents. Open vSwitch, QEMU and the kernel use `[reboot]`, which already drains,
verifies and undoes. A drain without a reboot would save 300 s for each host, and was not built.

## At 400 computes and 9,000 servers
`benchmarks/openstack/scale.py`, on 8 cores of a shared machine.

| Change | Before | After |
|---|---|---|
| `changes-since` instead of a full listing | 21.3 to 24.9 s, the first listing | 0.3 to 0.4 s |
| 8 concurrent guest probes instead of 2, with 10 API workers instead of 6 | 14.5 s for a host; the unpin of 20 hosts did not end in the run's last 150 s | 5.5 s; 64 s |

A probe takes 0.5 s whatever the load, so the checks are bound by latency and not by CPU. The watermark
of `changes-since` is read before each listing: the newest row of a listing of nine pages can be later
than a change to its first page.

The first forecast for drains was 8.52 h. It added a quarter of a migration's overhead to each copy, at
1,100 MiB/s, and omitted the checks. But while one of four migrations prepares, the others have the whole
link. With a closed queueing network for that, Morrow's own 1,192 MiB/s and the checks, it is 7.93 h.
A soak for each control component, added later, raised it to 9.94 h, which misses the window.
The overhead of 15 s was a wrong guess: real guests of 128 MiB took 21 to 36 s each. With 30 s the forecast
is 10.29 h, computed on a synthetic copy of the benchmark's hosts, which gives the same 9.94 h with 15 s.
None of this makes a drain faster: copies and reboots alone take 5.6 h at a limit of 12.

## Canaries
The analysis compares a changed node with the unchanged ones of its role. A faulty central part of OVN
breaks all hosts alike while none has changed, so samples by host show nothing. Giving the same samples to
all control nodes cancels out too. They go to the node whose gate ran last.

With OVN 25.03's central part under 23.03 controllers and no pin, the soaks after the new database servers
and the conversion passed. The new northd broke every new connection, and the upgrade paused 15 s later.
The old northd, restored on the converted schema, repaired them. One run.

## Fitting the window with default soaks
The forecast of 10.29 h was too low: it counted one soak for all expand steps, while an upgrade has one after
each run of them, seven here. It also counted two for steps that change no node.

| Change | Gain for drains at a limit of 12 |
|---|---|
| Component groups: 20 control steps become 9, and 7 runs of expand steps 3 | 15 soaks, 1.25 h |
| `reboot = []`: Open vSwitch and QEMU restart on the drained host, in an assumed 60 s instead of 300 s | 2.4 h |

| Rejected option | Why |
|---|---|
| Independent services as parallel branches of the plan | Two maintenances would share a node, and Nova's chain alone has six soaks |
| Shorter soaks for control components | It weakens the canary instead of removing waits |
| Control soaks beside the hosts | The hosts follow the hold, so rollback would end earlier for those services |

A group gives up Keystone's place before the other projects, which Kolla-Ansible keeps but no project's procedure
requires, and harm now implicates a group instead of one component. With a reboot of every host, the forecast is 9.37 h and
needs a limit of 16: copies and reboots (5.6 h), soaks (1.5 h), the unpin (0.6 h) and the control plane (0.3 h)
fill the window before any migration's overhead.

## A soak without a canary server
A soak used to pass if its canary had not booted, or could not be placed. Requiring the connections' metric
would block for ever, since only the control node that changed last gets its samples. A separate required
metric, which never fails, has a sample on every control node while any canary has had 50 connections.
