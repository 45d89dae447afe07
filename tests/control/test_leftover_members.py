from unittest import mock

import pytest

from hitless.protocol.node_api import NodeStatus, ProcessStatus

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
