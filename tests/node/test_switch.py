import asyncio
import os
import signal
import sys

import pytest

from hitless.node.supervision.supervisor import MAX_HANDOFF_ATTEMPT_COUNT
from tests.support.postgres import find_free_port
from tests.support.waiting import wait_until


def get_releases(processes):
    return {name: process.release for name, process in processes.items()}


async def test_switch_keeps_state_in_both_directions(node):
    assert await node.increment_counters() == [1, 1, 1]
    outcome = await node.switch_to(node.build_bundle("2"), "up")
    assert outcome.state == "succeeded"
    assert outcome.handoff_pause_ms is not None
    assert set(get_releases(await node.wait_until_settled()).values()) == {"2"}
    assert await node.increment_counters() == [2, 2, 2]
    assert (await node.client.switch(node.name, "down", "1")).state == "succeeded"
    assert set(get_releases(await node.wait_until_settled()).values()) == {"1"}
    assert await node.increment_counters() == [3, 3, 3]


async def test_switch_that_skips_a_format_recovers_the_state_from_the_store(node):
    assert await node.increment_counters() == [1, 1, 1]
    outcome = await node.switch_to(node.build_bundle("3", upgrades_from=["2"]), "up")
    assert (outcome.state, outcome.handoff_pause_ms) == ("succeeded", None)
    assert set(get_releases(await node.wait_until_settled()).values()) == {"3"}
    assert await node.increment_counters() == [2, 2, 2]


async def test_switch_follows_method_and_dependency_order(node):
    predecessor = (await node.wait_until_settled())["passed"]
    await node.switch_to(node.build_bundle("2"), "up")
    expected_events = [
        "passed 2 register sole=False",
        "passed 2 start",
        "passed 1 stop",
        "restarted 1 stop",
        "restarted 2 register sole=True",
        "restarted 2 start",
    ]
    assert [event for event in node.read_events() if event in expected_events] == expected_events
    processes = (await node.client.get_status(node.name)).processes  # Waits for the cleanup.
    assert [process.release for process in processes] == ["2"] * 3
    assert f"passed 2 retire {predecessor.incarnation}" in node.read_events()


async def test_idle_successor_does_not_register(node):
    await node.client.stage(node.name, node.build_bundle("2"))
    await node.client.prepare(node.name, "2")
    status = await node.client.get_status(node.name)
    assert [process.release for process in status.processes if process.phase == "idle"] == ["2"] * 3
    assert not [event for event in node.read_events() if event.split()[1] == "2"]
    await node.client.discard_successors(node.name)
    assert len((await node.client.get_status(node.name)).processes) == 3


@pytest.mark.parametrize(
    "defect", ["exit_at_import", "stop_at_import", "exit_at_resume", "stop_at_resume"]
)
async def test_handoff_aborts_when_successor_fails(node, defect):
    predecessor = (await node.wait_until_settled())["handed"]
    await node.increment_counters()
    outcome = await node.switch_to(node.build_bundle("2", {"handed": defect}), "up")
    assert (outcome.state, outcome.component) == ("failed", "handed")
    assert (await node.wait_until_settled())["handed"] == predecessor
    assert await node.increment_counters() == [2, 2, 2]


@pytest.mark.parametrize("defect", ["exit_at_export", "stop_at_export"])
async def test_successor_recovers_when_predecessor_fails(stopped_node, defect):
    node = stopped_node
    await node.start(node.build_bundle("1", {"handed": defect}))
    await node.increment_counters()
    assert (await node.switch_to(node.build_bundle("2"), "up")).state == "succeeded"
    assert (await node.wait_until_settled())["handed"].release == "2"
    assert await node.increment_counters() == [2, 2, 2]


@pytest.mark.parametrize("defect", ["exit_at_prepare", "exit_at_start"])
@pytest.mark.parametrize("component", ["restarted", "passed"])
async def test_failed_component_keeps_its_release(node, component, defect):
    await node.increment_counters()
    outcome = await node.switch_to(node.build_bundle("2", {component: defect}), "up")
    assert (outcome.state, outcome.component) == ("failed", component)
    assert "exited with 7" in outcome.detail
    assert (await node.wait_until_settled())[component].release == "1"
    assert await node.increment_counters() == [2, 2, 2]


async def test_stopped_service_blocks_the_switch_without_a_change(node):
    processes = await node.wait_until_settled()
    os.kill(processes["restarted"].pid, signal.SIGSTOP)
    outcome = await node.switch_to(node.build_bundle("2"), "up")
    assert (outcome.state, outcome.component) == ("unresponsive", "restarted")
    assert await node.wait_until_settled() == processes
    os.kill(processes["restarted"].pid, signal.SIGCONT)
    assert (await node.client.switch(node.name, "up-again", "2")).state == "succeeded"


async def test_stopped_service_does_not_block_its_rollback(node):
    await node.switch_to(node.build_bundle("2", upgrades_from=["1"]), "up")
    os.kill((await node.wait_until_settled())["restarted"].pid, signal.SIGSTOP)
    assert (await node.client.switch(node.name, "down", "1")).state == "succeeded"
    assert set(get_releases(await node.wait_until_settled()).values()) == {"1"}


@pytest.mark.parametrize("signal_number", [signal.SIGKILL, signal.SIGSTOP])
async def test_lost_service_is_replaced_with_its_descriptors(node, signal_number):
    await node.increment_counters()
    previous = (await node.wait_until_settled())["handed"]
    os.kill(previous.pid, signal_number)
    await wait_until(lambda: f"handed 1 retire {previous.incarnation}" in node.read_events())
    assert await node.increment_counters() == [2, 2, 2]


async def test_stopped_node_agent_kills_no_service_when_it_wakes(node):
    processes = await node.wait_until_settled()
    node.process.send_signal(signal.SIGSTOP)
    await asyncio.sleep(3)  # Longer than the watchdog's timeout.
    node.process.send_signal(signal.SIGCONT)
    await asyncio.sleep(0.6)
    assert await node.wait_until_settled() == processes


async def test_unsupervised_service_is_ready_when_its_command_says_so(stopped_node):
    node, port = stopped_node, find_free_port()
    listen = f"import socket, time; s = socket.create_server(('127.0.0.1', {port})); time.sleep(99)"
    connect = f"import socket; socket.create_connection(('127.0.0.1', {port}))"

    def build_bundle(release, program):
        component = {
            "name": "plain",
            "roles": ["host"],
            "command": [sys.executable, "-c", program],
            "readiness_command": [sys.executable, "-c", connect],
        }
        return node.build_bundle(release, components=[component])

    await node.start(build_bundle("1", listen))
    assert (await node.switch_to(build_bundle("2", listen), "up")).state == "succeeded"
    assert (await node.switch_to(build_bundle("3", "pass"), "broken")).state == "failed"
    assert get_releases(await node.wait_until_settled()) == {"plain": "2"}


async def test_successor_has_the_normal_priority_once_it_is_idle(node):
    await node.client.stage(node.name, node.build_bundle("2"))
    await node.client.prepare(node.name, "2")
    processes = (await node.client.get_status(node.name)).processes
    nice_values = [os.getpriority(os.PRIO_PROCESS, process.pid) for process in processes]
    assert nice_values == [os.getpriority(os.PRIO_PROCESS, 0)] * 6


@pytest.mark.parametrize(
    ("defect", "expected_count"),
    [("slow_import", MAX_HANDOFF_ATTEMPT_COUNT), ("exit_at_import", 1)],
)
async def test_only_a_late_successor_gets_further_attempts(node, defect, expected_count):
    outcome = await node.switch_to(node.build_bundle("2", {"handed": defect}), "up")
    assert outcome.state == "failed"
    assert node.read_events().count("handed 2 register sole=False") == expected_count


async def test_late_successor_does_not_adopt_the_state_twice(stopped_node):
    node = stopped_node
    await node.start(node.build_bundle("1", {"handed": "stop_at_exported"}))
    await node.increment_counters()
    outcome = await node.switch_to(node.build_bundle("2", {"handed": "slow_import"}), "up")
    assert outcome.state == "succeeded"
    assert "handed 2 start" not in node.read_events()
    assert await node.increment_counters() == [2, 2, 2]


async def test_switch_ignores_the_successor_of_another_release(node):
    plain = {
        "name": "restarted",
        "roles": ["host"],
        "command": ["sleep", "99"],
        "readiness_command": ["true"],
    }
    await node.client.stage(node.name, node.build_bundle("2", upgrades_from=["1"]))
    await node.client.stage(
        node.name, node.build_bundle("3", components=[plain], upgrades_from=["1"])
    )
    await node.client.prepare(node.name, "2")
    assert (await node.client.switch(node.name, "up", "3")).state == "succeeded"
    assert get_releases(await node.wait_until_settled()) == {"restarted": "3"}
