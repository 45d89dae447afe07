"""No reboot kills a guest that the database does not place on its host."""

import uuid
from unittest import mock

import msgspec
import pytest

from hitless.orchestrator.driver import BlockedError
from hitless.orchestrator.runtime import node_actions
from hitless.protocol.node_api import NodeRefusedError
from hitless_cloud.driver import driver as builtin_driver
from hitless_cloud.services.hypervisor.guests import GUEST_KEY_PREFIX
from hitless_cloud.services.store.ledger import PROBE_POOL_PREFIX

DEFAULT_DRAIN_TIMEOUT_S = builtin_driver.DRAIN_TIMEOUT_S


async def prepare_reboot(create_driver, reply):
    driver = await create_driver(1, mock.Mock(query=mock.AsyncMock(side_effect=[reply])))
    await driver.cordon("host-0", "upgrade")
    await driver.prepare_reboot("host-0")


@pytest.fixture(autouse=True)
async def host(cloud, monkeypatch):
    monkeypatch.setattr(builtin_driver, "DRAIN_TIMEOUT_S", -1)
    return await cloud.add_node("host-0")


async def test_unlisted_guest_blocks_the_reboot(create_driver):
    guest_id = str(uuid.uuid4())

    with pytest.raises(BlockedError) as error:
        await prepare_reboot(create_driver, msgspec.msgpack.encode([GUEST_KEY_PREFIX + guest_id]))

    assert guest_id in error.value.blockers[0].detail


async def test_probe_guest_and_other_processes_block_nothing(cloud, host, create_driver):
    guest_id = await cloud.run_server(host)
    await cloud.database.execute("UPDATE guests SET pool = $1", PROBE_POOL_PREFIX)

    await prepare_reboot(create_driver, msgspec.msgpack.encode([GUEST_KEY_PREFIX + guest_id, "x"]))


async def test_older_node_agent_blocks_nothing(create_driver):
    await prepare_reboot(create_driver, NodeRefusedError("the node agent has no query"))


def test_last_attempt_to_prepare_a_reboot_ends_within_30_s():
    assert node_actions._PREPARE_REBOOT_TIMEOUT_S + DEFAULT_DRAIN_TIMEOUT_S < 30
