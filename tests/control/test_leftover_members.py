import asyncio
from types import SimpleNamespace
from unittest import mock

import pytest

from hitless.protocol.node_api import NodeStatus, ProcessStatus
from hitless_cloud.driver import leftover_members

DEAD = "host-0:dead"


@pytest.mark.parametrize(
    ("component", "selected", "is_running", "expected_to_stay"),
    [
        ("agent", ["agent"], False, False),  # Its registration was delayed.
        ("other", ["agent"], False, False),  # A release has removed its component.
        ("agent", ["agent"], True, True),  # It is only paused.
        ("other", ["agent", "other"], False, True),  # It will restart.
        ("other", [], False, True),  # The node has lost its disk.
    ],
)
async def test_only_a_member_that_cannot_return_is_retired(
    cloud, create_driver, component, selected, is_running, expected_to_stay
):
    live = (await cloud.add_node("host-0")).registration.incarnation
    await cloud.database.execute(
        "INSERT INTO members VALUES ($1, 'host-0', $2, 1, 1)", DEAD, component
    )
    processes = [ProcessStatus("agent", "1", live, 1, "serving")]
    processes += [ProcessStatus(component, "1", DEAD, 2, "stopping")] * is_running
    status = NodeStatus(
        "host-0", "host", "", "", {}, dict.fromkeys(selected, "1"), tuple(processes)
    )
    driver = await create_driver(1, mock.Mock(get_status=mock.AsyncMock(return_value=status)))

    for _ in range(2):
        assert (
            DEAD in [item.incarnation for item in await driver.list_members()]
        ) == expected_to_stay


async def test_node_agent_that_times_out_is_asked_ever_less_often(
    cloud, create_driver, monkeypatch
):
    await cloud.add_node("host-0")
    await cloud.database.execute("INSERT INTO members VALUES ($1, 'host-0', 'agent', 1, 1)", DEAD)
    clock, request_times, timeouts = mock.Mock(), [], []

    def create_timeout(timeout_s):
        """It expires once the request has been sent."""
        assert timeout_s == leftover_members._TIMEOUT_S
        timeouts.append(asyncio.timeout(None))
        return timeouts[-1]

    monkeypatch.setattr(leftover_members, "time", clock)
    monkeypatch.setattr(leftover_members, "asyncio", SimpleNamespace(timeout=create_timeout))

    async def get_status(node):
        request_times.append(clock.monotonic())
        timeouts[-1].reschedule(0)
        await asyncio.Event().wait()

    driver = await create_driver(1, mock.Mock(get_status=get_status))
    for now in range(0, 92, 2):
        clock.monotonic.return_value = now
        await cloud.database.execute("UPDATE heartbeats SET received_at = now()")
        await driver.list_members()
    assert request_times == [0, 2, 6, 14, 30, 60, 90]
