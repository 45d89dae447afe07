"""A node agent stores its header."""

import asyncio
import os
from pathlib import Path

import pytest

from hitless.node.client import _CALL_TIMEOUTS_S
from hitless.protocol.headers import ExtendedHeader, FleetHeader, Header, NodeHeader, Position
from hitless.protocol.node_api import NodeRefusedError, NodeUnreachableError, StaleEpochError
from hitless.protocol.readiness import ReadinessRequest


def create_header(epoch, sequence):
    return Header(1, Position(epoch, sequence), FleetHeader("fleet"), NodeHeader())


async def test_latest_header_outlives_a_late_request_and_a_power_loss(node):
    client = node.create_client(epoch=2)
    assert await client.load_header(node.name) is None
    await client.save_header(node.name, create_header(2, 5))
    await client.save_header(node.name, create_header(2, 4))
    with pytest.raises(StaleEpochError):
        await node.client.save_header(node.name, create_header(2, 6))
    node.power_off()
    await node.start()
    assert await node.create_client(epoch=2).load_header(node.name) == create_header(2, 5)


async def test_next_epoch_may_have_a_lower_position(node):
    await node.client.save_header(node.name, create_header(1, 5))
    await (client := node.create_client(epoch=2)).save_header(node.name, create_header(1, 1))
    assert await client.load_header(node.name) == create_header(1, 1)


async def test_header_of_format_2_is_stored(node):
    header = ExtendedHeader(2, Position(1, 1), FleetHeader("fleet"), NodeHeader(), True)
    await node.client.save_header(node.name, header)
    assert await node.client.load_header(node.name) == header


@pytest.mark.parametrize("name", ["header.json", "replica-static_schema"])
async def test_unreadable_file_is_named(node, name):
    Path(node.config.state_directory, name).write_text('{"format_version": 9}')
    with pytest.raises(NodeRefusedError, match=f"{name} is unreadable"):
        await node.client.load_header(node.name)


async def test_stalled_disk_times_out_and_delays_no_other_request(node, monkeypatch):
    monkeypatch.setitem(_CALL_TIMEOUTS_S, "load_header", 0.1)
    os.mkfifo(Path(node.config.state_directory, "header.json"))  # Its read never returns.
    async with asyncio.timeout(60):
        with pytest.raises(NodeUnreachableError, match="load_header"):
            await node.client.load_header(node.name)
        await node.client.check_readiness(node.name, ReadinessRequest(0, ()))
