# The shipped unit costs the hypervisor its real-time priority (open)

**Found by** a model's measurement of control groups (K3, [control-groups.md](control-groups.md)).

**Symptom.** On a kernel with `CONFIG_RT_GROUP_SCHED` the hypervisor logs one warning and runs at nice -10. A handoff then
paused a guest for 225 ms on 8 busy cores. Debian's 6.1 and 6.12 cloud kernels do not have that option.

**Cause.** `Delegate=cpu` puts the unit into a child control group, which has no real-time budget.

**Not fixed.** `Delegate=no` keeps the priority, but takes away the guests' equal CPU shares on every kernel. Choosing by the
kernel, or giving the group a budget, was not tried.

**Test.** `tests/hypervisor/test_real_time_in_group.py`, on cgroup v1. It failed as expected in one run, and its assertion
held in a run without the group.
