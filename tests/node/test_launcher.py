import os
from pathlib import Path

import pytest

from hitless.protocol.node_api import NodeRefusedError
from tests.node.conftest import METHODS

LAUNCHER = ["{python}", "-m", "hitless.protocol.launcher", "json"]


async def prepare_release(node, launcher, defect=""):
    components = [
        {
            "name": name,
            "roles": ["host"],
            "switch": method,
            "command": ["{python}", "-m", "service"],
            "launcher": launcher,
            "environment": {"PYTHONPATH": "{bundle}", "DEFECT": defect},
        }
        for name, method in METHODS.items()
    ]
    await node.client.stage(node.name, node.build_bundle("2", components=components))
    await node.client.prepare(node.name, "2")


def has_called_exec(pid):
    flags = Path(f"/proc/{pid}/stat").read_text().rpartition(") ")[2].split()[6]
    return not int(flags) & 0x40  # PF_FORKNOEXEC


async def test_forked_successors_serve_and_survive_the_node_agent(node):
    await node.increment_counters()
    await prepare_release(node, LAUNCHER)
    assert (await node.client.switch(node.name, "up", "2")).state == "succeeded"

    processes = await node.wait_until_settled()
    for process in processes.values():
        assert (process.release, has_called_exec(process.pid)) == ("2", False)
        assert os.getsid(process.pid) == process.pid
        command = Path(f"/proc/{process.pid}/cmdline").read_text().rstrip("\0").split("\0")
        assert command[1:] == ["-m", "service"]
    node.process.kill()
    node.process.wait()
    assert await node.start() == processes
    assert await node.increment_counters() == [2, 2, 2]


@pytest.mark.parametrize(
    "launcher", [["/nonexistent"], ["false"], [*LAUNCHER, "nonexistent_module"]]
)
async def test_successors_start_singly_when_the_launcher_fails(node, launcher):
    await prepare_release(node, launcher)

    processes = (await node.client.get_status(node.name)).processes
    assert [has_called_exec(item.pid) for item in processes if item.phase == "idle"] == [True] * 3


async def test_switch_reports_the_exit_code_of_a_successor_that_failed_after_its_fork(node):
    with pytest.raises(NodeRefusedError, match="exited"):
        await prepare_release(node, LAUNCHER, "exit_at_prepare")

    outcome = await node.client.switch(node.name, "up", "2")

    assert outcome.state == "failed"
    assert "exited with 7" in outcome.detail
    assert {item.release for item in (await node.wait_until_settled()).values()} == {"1"}


async def test_idle_successors_have_the_node_agents_policy(node):
    await prepare_release(node, LAUNCHER)

    processes = (await node.client.get_status(node.name)).processes
    assert [os.sched_getscheduler(process.pid) for process in processes] == [os.SCHED_OTHER] * 6
