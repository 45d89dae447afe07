import asyncio

import pytest

from hitless.protocol.node_api import StaleEpochError
from hitless_cloud.services.store import operations
from tests.support.waiting import wait_until


@pytest.fixture(autouse=True)
async def add_host(cloud):
    await cloud.add_node("host-0")


async def test_cordon_returns_the_current_host(cloud, create_driver):
    driver = await create_driver(1)
    await cloud.create_server()
    await cloud.schedule_guests()

    host = await driver.cordon("host-0", "upgrade")

    assert host == await driver.get_host("host-0")
    assert (host.cordons, len(host.guests)) == (("upgrade",), 1)
    await driver.uncordon("host-0", "upgrade", preferred=True)
    host = await driver.get_host("host-0")
    assert (host.cordons, host.preferred) == ((), True)
    assert await driver.cordon("unknown", "upgrade") is None


@pytest.mark.usefixtures("long_lock_timeout")
async def test_cordon_returns_the_changes_that_it_waited_for(cloud, create_driver):
    driver = await create_driver(1)
    async with cloud.database.transaction() as connection:
        await operations.set_preferred(connection, ["host-0"])
        cordon = asyncio.create_task(driver.cordon("host-0", "upgrade"))
        await wait_until(lambda: cloud.database.fetch("SELECT FROM pg_locks WHERE NOT granted"))

    host = await cordon
    assert host == await driver.get_host("host-0")
    assert (host.cordons, host.preferred) == (("upgrade",), True)


async def test_superseded_leader_has_no_effect(create_driver):
    superseded = await create_driver(1)
    await superseded.cordon("host-0", "upgrade")
    leader = await create_driver(2)
    expected_host = await leader.get_host("host-0")

    for change in (
        superseded.cordon("host-0", "operator"),
        superseded.uncordon("host-0", "upgrade"),
        superseded.set_preferred(["host-0"]),
        superseded.fence(1),
    ):
        with pytest.raises(StaleEpochError, match="epoch 1 is not the cloud's current epoch 2"):
            await change

    assert await leader.get_host("host-0") == expected_host
