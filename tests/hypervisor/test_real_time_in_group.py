"""The shipped unit's `Delegate=cpu` puts the hypervisor into a control group of its own."""

import os

import pytest

from hitless.linux.cgroups import find_own_group
from tests.hypervisor.host import run_host
from tests.support.known_issues import expect_known_issue, mark_known_issue

GROUP = find_own_group()


@pytest.mark.skipif(
    GROUP is None or not os.path.exists(f"{GROUP.path}/cpu.rt_runtime_us"),
    reason="needs CONFIG_RT_GROUP_SCHED and cgroup v1",
)
@mark_known_issue("real-time-in-control-group")
async def test_hypervisor_in_a_control_group_is_real_time():
    async with run_host(has_control_group=True) as host:
        policy = os.sched_getscheduler(await host.get_hypervisor_pid())
    with expect_known_issue():
        assert policy & ~os.SCHED_RESET_ON_FORK == os.SCHED_RR
