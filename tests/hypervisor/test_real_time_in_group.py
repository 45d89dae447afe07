"""The shipped unit's `Delegate=cpu` starts the hypervisor in a control group of its own."""

import os
import subprocess
import sys
import uuid
from pathlib import Path

import pytest

from hitless_cloud.linux.cgroups import DEFAULT_WEIGHT, find_own_group
from hitless_cloud.services.hypervisor.messages import StartGuest
from tests.hypervisor.host import build_spec, run_host

GROUP = find_own_group()
pytestmark = pytest.mark.skipif(
    GROUP is None or not os.path.exists(f"{GROUP.path}/cpu.rt_runtime_us") or not GROUP.find_root(),
    reason="needs CONFIG_RT_GROUP_SCHED and the root group of cgroup v1",
)

UNPRIVILEGED_PROGRAM = """
import sys
from hitless_cloud.linux.cgroups import find_own_group
from hitless_cloud.services.hypervisor import cpu_shares, priority
group = find_own_group().get_child(sys.argv[1])
group.add_process(0)
priority.obtain_real_time_permission()
assert find_own_group() == cpu_shares.find_parent_group() == group
"""


@pytest.mark.timed
async def test_hypervisor_is_real_time_and_its_guests_have_groups():
    async with run_host(has_control_group=True) as host:
        for index, release in enumerate((1, 2)):
            assert (await host.switch_release(release)).state == "succeeded"
            policy = os.sched_getscheduler(await host.get_hypervisor_pid())
            assert policy & ~os.SCHED_RESET_ON_FORK == os.SCHED_RR
            await host.call_hypervisor(StartGuest(build_spec(index)))
            pid = host.find_guest_pids()[f"guest-{index}"]
            expected_path = f"/{Path(host.control_group.path).name}/guest-{pid}\n"
            assert expected_path in Path(f"/proc/{pid}/cgroup").read_text()


def test_process_that_cannot_be_real_time_anywhere_stays_in_its_group(request):
    name = f"hitless-test-{uuid.uuid4().hex}"
    request.addfinalizer(GROUP.create_child(name, DEFAULT_WEIGHT).remove_tree)
    prefix = ["prlimit", "--rtprio=0", "setpriv", "--bounding-set=-sys_nice"]
    subprocess.run([*prefix, sys.executable, "-c", UNPRIVILEGED_PROGRAM, name], check=True)
