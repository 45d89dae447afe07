"""The control groups of guests."""

import asyncio
import os
import subprocess
import sys
import time
from pathlib import Path

import msgspec
import pytest

from hitless.rpc.peer import RemoteError
from hitless_cloud.linux.cgroups import find_own_group
from hitless_cloud.services.hypervisor.messages import DeleteGuest, StartGuest
from tests.hypervisor.host import PROCESS_GUESTS, build_spec, run_host
from tests.support.waiting import wait_until

pytestmark = pytest.mark.skipif(find_own_group() is None, reason="needs the CPU controller")

# Runs as many busy loops as its user data says, each in its own session.
BUSY_PROGRAM = """
import os, sys, time
for _ in range(int(sys.argv[-1]) - 1):
    if os.fork() == 0:
        os.setsid()
        break
deadline = time.monotonic() + 60
while time.monotonic() < deadline: pass
"""
UNWRITABLE_PROGRAM = """
import os
from hitless_cloud.linux import cgroups
from hitless_cloud.linux import libc
path = cgroups.find_own_group().path
libc.mount(path, path, flags=libc.MS_BIND)
{statement}
assert cgroups.find_own_group() is None
"""


@pytest.fixture
async def host():
    async with run_host(has_control_group=True) as running_host:
        yield running_host


def read_cpu_times_ns(host):
    times_ns = {"guest-0": 0, "guest-1": 0}
    for pid, variables in host.list_guest_processes().items():
        time_ns = time.clock_gettime_ns(~pid << 3 | 2)  # As clock_getcpuclockid computes it.
        times_ns[variables["HITLESS_GUEST_ID"]] += time_ns
    return list(times_ns.values())


async def test_guest_with_many_sessions_gets_the_same_cpu_time_as_its_neighbour():
    config = msgspec.structs.replace(
        PROCESS_GUESTS,
        guest_command=("/usr/bin/python3", "-S", "-c", BUSY_PROGRAM),
        guest_cpus=(max(os.sched_getaffinity(0)),),
    )
    async with run_host(config, has_control_group=True) as host:
        for index, loop_count in enumerate((1, 20)):
            await host.call_hypervisor(StartGuest(build_spec(index, user_data=str(loop_count))))
        await wait_until(lambda: len(host.list_guest_processes()) == 21)
        before = read_cpu_times_ns(host)
        await wait_until(lambda: sum(read_cpu_times_ns(host)) - sum(before) > 0.5e9)
        after = read_cpu_times_ns(host)
    assert (after[0] - before[0]) / (after[1] - before[1]) == pytest.approx(1, abs=0.3)


@pytest.mark.timed
async def test_successor_creates_missing_groups_and_removes_stale_ones(host, specs):
    parent, pids = host.control_group, host.find_guest_pids()
    await host.call_hypervisor(DeleteGuest("guest-0"))
    del pids["guest-0"]
    expected_names = {f"guest-{pid}" for pid in pids.values()}
    await wait_until(lambda: set(parent.list_children()) == expected_names)

    pid = pids["guest-1"]
    await asyncio.to_thread(parent.add_process, pid)
    parent.get_child(f"guest-{pid}").remove_tree()
    parent.create_child("guest-99999999", 100)
    assert (await host.switch_release(2)).state == "succeeded"
    await wait_until(lambda: f"/guest-{pid}\n" in Path(f"/proc/{pid}/cgroup").read_text())
    await wait_until(lambda: set(parent.list_children()) == expected_names)  # Removal comes last.


async def test_failed_launch_leaves_no_group(host, specs):
    duplicate = msgspec.structs.replace(build_spec(len(specs)), address=specs[0].address)
    with pytest.raises(RemoteError):  # Its interface exists, so it never enters the guest table.
        await host.call_hypervisor(StartGuest(duplicate))
    await wait_until(lambda: len(host.control_group.list_children()) == len(specs))


@pytest.mark.parametrize(
    "statement",
    [
        "os.setresuid(65534, 65534, 65534)",
        "libc.mount('', path, flags=libc.MS_REMOUNT | libc.MS_BIND | libc.MS_RDONLY)",
        "libc.mount('tmpfs', '/sys/fs/cgroup', 'tmpfs', libc.MS_RDONLY)",
    ],
    ids=["unprivileged", "read-only", "hidden"],
)
def test_unwritable_hierarchy_is_not_used(statement):
    program = UNWRITABLE_PROGRAM.format(statement=statement)
    subprocess.run(["unshare", "--mount", sys.executable, "-c", program], check=True)
