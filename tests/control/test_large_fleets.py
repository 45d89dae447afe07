"""What keeps the control plane's cost independent of the number of hosts."""

import asyncio

import pytest

from hitless.orchestrator.driver import Move
from hitless.protocol.node_api import StaleEpochError
from hitless_cloud.services.conductor import service as conductor
from hitless_cloud.services.scheduler import schedule_guests
from hitless_cloud.services.store import desired_state, ledger, operations, scheduling
from tests.support.control_plane import cordon_node, get_guests, uncordon_node
from tests.support.waiting import wait_until

ADVANCE_SQL = "SELECT advance_revisions($1, '{}')"


async def test_revision_cursor_returns_a_change_that_commits_late(cloud):
    for name in ("early", "late", "unchanged"):
        await cloud.add_node(name)
    async with cloud.database.transaction() as connection:
        await connection.execute(ADVANCE_SQL, ["late"])
        await cloud.database.execute(ADVANCE_SQL, ["early"])
        before, cursor = await desired_state.load_revisions(cloud.database)
    after, cursor = await desired_state.load_revisions(cloud.database, cursor)
    assert after["late"] == before["late"] + 1

    async def is_delta_empty():
        nonlocal cursor
        revisions, cursor = await desired_state.load_revisions(cloud.database, cursor)
        return list(revisions) == [desired_state.ROUTES_TOPIC]

    await wait_until(is_delta_empty)


@pytest.mark.parametrize("conflict", ["cordon", "memory", "group"])
async def test_ledger_refuses_an_outdated_proposal(cloud, conflict):
    for name in ("host-0", "host-1"):
        await cloud.add_node(name)
    group = (await cloud.client.post("/v1/groups", json={"name": "g", "scope": "rack"})).json()
    for _ in range(2):
        await cloud.create_server(60, group_id=group["id"] if conflict == "group" else None)
    first, second = await cloud.run_operation(scheduling.list_pending_guests, 0, "")

    async def place_guest(connection, pending, host):
        async with ledger.change_ledger(connection) as change:
            return await scheduling.place_guests(change, {pending.guest: host})

    if conflict == "cordon":
        await cloud.run_operation(cordon_node, "host-0", "operator")
    else:
        other_host = "host-0" if conflict == "memory" else "host-1"
        assert await cloud.run_operation(place_guest, first, other_host)
    assert not await cloud.run_operation(place_guest, second, "host-0")
    assert (await cloud.get_placement(second.guest.guest_id))["host"] is None


async def test_schedulers_cache_follows_the_ledger(cloud):
    await cloud.add_node("host-0")
    await cloud.run_operation(cordon_node, "host-0", "operator")
    view, server = scheduling.FleetView(), await cloud.create_server()
    await schedule_guests(cloud.database, view=view)
    assert (await cloud.get_placement(server["id"]))["host"] is None
    await cloud.run_operation(uncordon_node, "host-0", "operator")
    await schedule_guests(cloud.database, view=view)
    assert (await cloud.get_placement(server["id"]))["host"] == "host-0"


async def test_concurrent_starts_share_a_fenced_transaction(cloud, create_driver):
    source = await cloud.add_node("source")
    await cloud.add_node("destination")
    moves = [
        Move(str(i), await cloud.run_server(source), "source", "destination") for i in range(3)
    ]
    superseded, driver = await create_driver(1), await create_driver(2)
    assert await driver.reserve(moves, cordon=None, owner="upgrade")
    (await cloud.client.delete(f"/v1/servers/{moves[2].guest_id}")).raise_for_status()
    with pytest.raises(StaleEpochError):
        await superseded.start_migration("0", 99, 0)
    await asyncio.gather(*(driver.start_migration(str(i), 10 + i, 0) for i in range(3)))
    rows = await cloud.run_operation(operations.list_migrations, ["2"])
    expected = [("preparing", 10), ("preparing", 11), ("aborted", 0)]
    assert [(row.phase, row.link_mib_per_s) for row in rows] == expected
    assert len(await cloud.database.fetch("SELECT DISTINCT xmin::text FROM migrations")) == 1


async def test_stopping_conductor_serves_the_members_that_it_has_not_closed(cloud, monkeypatch):
    monkeypatch.setattr(conductor, "IMMEDIATE_CLOSE_COUNT", 1)
    monkeypatch.setattr(conductor, "_CLOSE_BATCH_SIZE", 1)
    monkeypatch.setattr(conductor, "_CLOSE_INTERVAL_S", 3)
    links = [await cloud.add_node(f"host-{index}") for index in range(2)]
    stop = asyncio.create_task(cloud.stop_service(cloud.conductor))
    calls = [asyncio.create_task(get_guests(link)) for link in links]
    await stop
    assert sorted(call.done() for call in calls) == [False, True]
    for call in calls:
        call.cancel()
