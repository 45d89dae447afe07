import asyncio
import collections

import pytest

from hitless.orchestrator.driver import Move
from hitless_cloud.compat import cap
from hitless_cloud.services.scheduler import Scheduler
from hitless_cloud.services.store import operations, reservations, scheduling
from tests.support.control_plane import cordon_node, get_guests, uncordon_node
from tests.support.waiting import wait_until


async def place_server(cloud, **fields):
    server = await cloud.create_server(**fields)
    await cloud.schedule_guests()
    return (await cloud.get_placement(server["id"]))["host"]


@pytest.mark.usefixtures("long_lock_timeout")
async def test_concurrent_schedulers_never_overcommit(cloud):
    for index in range(3):
        await cloud.add_node(f"host-{index}")
    await cloud.create_server(memory_mib=101)  # Must not hold up the later ones.
    await asyncio.gather(*(cloud.create_server(memory_mib=30) for _ in range(12)))
    await asyncio.gather(*(cloud.schedule_guests() for _ in range(3)))
    guests = (await cloud.admin.get("/admin/guests")).json()["items"]
    counts = collections.Counter(guest["host"] for guest in guests)
    assert counts == {"host-0": 3, "host-1": 3, "host-2": 3, None: 4}


async def test_full_batch_of_unplaceable_guests_starves_no_other(cloud):
    await cloud.add_node("host-0")
    for _ in range(scheduling.BATCH_SIZE):
        await cloud.create_server(pool="missing")
    assert await place_server(cloud) == "host-0"


async def test_create_waits_for_capacity(cloud):
    await cloud.start_service("scheduler", 1, lambda context: Scheduler(context, 1))
    server = await cloud.create_server()
    await cloud.schedule_guests()
    assert (await cloud.get_placement(server["id"]))["status"] == "pending"
    link = await cloud.add_node("host-0")
    guests = await wait_until(lambda: get_guests(link))
    assert guests[server["id"]].state == "starting"


async def test_placement_follows_pool_preference_and_cordon(cloud):
    await cloud.add_node("large", pool="large")
    await cloud.add_node("small", memory_mib=50)
    await cloud.add_node("upgraded")
    assert await place_server(cloud, pool="large") == "large"
    assert await place_server(cloud) == "small"
    await cloud.run_operation(operations.set_preferred, ["upgraded"])
    assert await place_server(cloud) == "upgraded"
    for owner in ("upgrade", "operator", "operator"):
        await cloud.run_operation(cordon_node, "upgraded", owner)
    await cloud.run_operation(uncordon_node, "upgraded", "upgrade")
    assert await place_server(cloud) == "small"
    assert await place_server(cloud, host="upgraded") is None
    await cloud.run_operation(uncordon_node, "upgraded", "operator", preferred=False)
    assert await place_server(cloud) == "small"


@pytest.mark.usefixtures("long_lock_timeout")
async def test_placement_waits_for_an_uncommitted_cordon(cloud):
    await cloud.add_node("host-0")
    server = await cloud.create_server()
    async with cloud.database.transaction() as connection:
        await cordon_node(connection, "host-0", "upgrade")
        scheduler = asyncio.create_task(cloud.schedule_guests())
        await wait_until(lambda: cloud.database.fetch("SELECT FROM pg_locks WHERE NOT granted"))
    await scheduler
    assert (await cloud.get_placement(server["id"]))["host"] is None


async def test_anti_affinity_holds_within_one_batch(cloud):
    for name in ("a-0", "a-1", "b-0"):
        await cloud.add_node(name, rack=name[0])
    for scope, expected in (("host", ["a", "a", "b"]), ("rack", ["a", "b"])):
        group = (await cloud.client.post("/v1/groups", json={"scope": scope})).json()
        servers = [await cloud.create_server(group_id=group["id"]) for _ in range(4)]
        for _ in range(2):
            await cloud.schedule_guests()
        hosts = [(await cloud.get_placement(server["id"]))["host"] for server in servers]
        placed = sorted(filter(None, hosts))
        assert [host[0] for host in placed] == expected
        assert len(set(placed)) == len(placed)


async def test_unreachable_host_gets_no_new_guest(cloud):
    await cloud.add_node("silent", memory_mib=50)
    await cloud.add_node("healthy")
    await cloud.database.execute("UPDATE members SET exited = true WHERE node = 'silent'")
    assert await place_server(cloud) == "healthy"


@pytest.mark.parametrize("removed_component", ["compute_agent", None])
async def test_host_with_a_removed_member_gets_no_guest(cloud, removed_component):
    guest_id = await cloud.run_server(await cloud.add_node("source"), memory_mib=100)
    await cloud.add_node("host-0")
    await cloud.database.execute(
        """WITH added AS (
            INSERT INTO members SELECT name, name, 'compute_agent', 1, 1 FROM nodes
            WHERE role = 'host' RETURNING incarnation)
        INSERT INTO heartbeats SELECT incarnation, now() + interval '1 hour' FROM added"""
    )

    await cloud.run_operation(cap.remove_members, "host-0", removed_component)

    assert await place_server(cloud) is None
    moves = [Move("move", guest_id, "source", "host-0")]
    assert not await cloud.run_operation(reservations.reserve, moves, cordon=None, owner="test")
