# The shipped unit cost the hypervisor its real-time priority

**Found by** a model's measurement of control groups (K3, [control-groups.md](../design/control-groups.md)).

**Symptom.** On a kernel with `CONFIG_RT_GROUP_SCHED` the hypervisor logged one warning and ran at nice -10. A handoff then
paused a guest for 225 ms on 8 busy cores. Debian's 6.1 and 6.12 cloud kernels do not have that option.

**Cause.** `Delegate=cpu` puts the unit into a child control group, which has no real-time budget.

**Fix.** A hypervisor that is refused the priority moves itself to the root group, and returns if it is refused there too. Its launcher
returns to the unit's group, so the guests keep their groups and equal shares.

**Not chosen.** `Delegate=no` takes away those shares, and fails once any other unit enables the CPU controller. Only cgroup v1 can give a group a
budget. `kernel.sched_rt_runtime_us=-1` changes the whole machine.

**Cost**, only on such kernels. The hypervisor and its launcher each wait for one RCU grace period at their start. With cgroup v2 the hypervisor and its
copy processes leave the unit's limits and accounting. The unit's comment still advises `Delegate=no`, which holds for releases that 0.2.0
built; any change to that file would restart every node agent.

**Test.** `tests/hypervisor/test_real_time_in_group.py`, on cgroup v1. For v2 only the moves were tried, in a hierarchy without the CPU controller: a
thread in the root group cannot enter a guest's group (`EOPNOTSUPP`), which is why the launcher returns first.
