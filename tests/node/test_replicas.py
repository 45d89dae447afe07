"""A node agent keeps a driver's replicas."""

import pytest

from hitless.protocol.node_api import NodeRefusedError, StaleEpochError


async def test_latest_replica_outlives_a_late_request_and_a_power_loss(node):
    client = node.create_client(epoch=2)
    assert await client.load_replica(node.name, "schema") == b""
    await client.save_replica(node.name, "schema", 5, b"later")
    await client.save_replica(node.name, "schema", 4, b"earlier")
    with pytest.raises(StaleEpochError):
        await node.client.save_replica(node.name, "schema", 6, b"deposed")
    node.power_off()
    await node.start()
    assert await node.create_client(epoch=2).load_replica(node.name, "schema") == b"later"


async def test_next_epoch_may_have_a_lower_revision(node):
    await node.client.save_replica(node.name, "schema", 5, b"lost database")
    await (client := node.create_client(epoch=2)).save_replica(node.name, "schema", 1, b"new")
    assert await client.load_replica(node.name, "schema") == b"new"


async def test_name_with_a_path_is_refused(node):
    with pytest.raises(NodeRefusedError, match="does not match"):
        await node.client.save_replica(node.name, "../releases", 1, b"")
