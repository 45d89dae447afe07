"""After the database has lost commits, revisions rise and running guests keep what they use."""

import asyncio

import msgspec
import pytest

from hitless_cloud.services.messages import (
    UNLISTED_MARKER,
    WatchHost,
    WatchPorts,
    WatchRoutes,
)
from hitless_cloud.services.store import history
from hitless_cloud.services.store.unlisted_guests import UNLISTED_TENANT
from tests.control.test_api import get_error
from tests.support.control_plane import get_guests, report_guest
from tests.support.known_issues import expect_known_issue, mark_known_issue
from tests.support.waiting import wait_until

TABLES = ("servers", "volumes", "guests", "routes", "route_clock", "node_state")
AS_UNLISTED_TENANT = {"X-Tenant": UNLISTED_TENANT}


@pytest.fixture
async def host(cloud, monkeypatch):
    monkeypatch.setattr(history, "RECOVERY_S", 3600)
    monkeypatch.setattr(history, "MAX_RECOVERY_S", 3600)
    return await cloud.add_node("host-0")


async def save_tables(cloud):
    for table in TABLES:
        await cloud.database.execute(f"CREATE TABLE saved_{table} AS TABLE {table}")


async def restore_tables(cloud, *, is_election_forced=True):
    async with cloud.database.transaction() as connection:
        for table in TABLES:
            await connection.execute(
                f"DELETE FROM {table};"
                f" INSERT INTO {table} OVERRIDING SYSTEM VALUE TABLE saved_{table}"
            )
        if is_election_forced:
            await connection.execute("UPDATE database_history SET timeline = timeline - 100")


async def wait_for_rebase(cloud):
    sql = "SELECT base_revision FROM database_history"
    await wait_until(lambda: cloud.database.fetch_value(sql))


async def end_recovery(cloud, monkeypatch):
    monkeypatch.setattr(history, "MAX_RECOVERY_S", 0)
    await wait_until(lambda: cloud.database.fetch_value(f"SELECT NOT {history.IS_RECOVERING_SQL}"))


async def report_unlisted_guest(link, spec):
    detail = msgspec.json.encode(spec).decode()
    await report_guest(link, spec.guest_id, "running", UNLISTED_MARKER, "finished", detail=detail)


@pytest.mark.parametrize("is_election_forced", [True, False])
async def test_agents_and_tenants_get_higher_revisions(cloud, host, is_election_forced):
    network = await cloud.add_node("network-0", "network")
    path = f"/v1/servers/{await cloud.run_server(host)}"
    await save_tables(cloud)
    await cloud.run_server(host)
    await cloud.client.put(f"{path}/rules", json={"rules": [{"protocol": "icmp"}]})
    server = (await cloud.client.patch(path, json={})).json()
    ports, routes = await host.call(WatchPorts(-1)), await network.call(WatchRoutes(-1))

    await restore_tables(cloud, is_election_forced=is_election_forced)

    new_routes = await network.call(WatchRoutes(routes.revision))
    assert (new_routes.revision > routes.revision, len(new_routes.routes)) == (True, 1)
    assert [port.rules for port in (await host.call(WatchPorts(ports.revision))).ports] == [()]
    restored = (await cloud.client.get(path)).json()
    for field in ("revision", "rules_revision"):
        assert server[field] < restored[field] < 2**53


async def test_revision_of_a_host_raises_only_its_own(cloud, host):
    other = await cloud.add_node("host-1")
    await cloud.run_server(host)
    other_revision = (await other.call(WatchHost(-1))).revision

    state = await host.call(WatchHost(1000))

    assert (state.revision > 1000, len(state.guests)) == (True, 1)
    assert (await other.call(WatchHost(-1))).revision == other_revision
    await cloud.create_server()


async def test_ordinary_failover_starts_no_recovery(cloud, host):
    await cloud.database.execute("UPDATE database_history SET timeline = timeline - 99")

    sql = "SELECT base_revision FROM database_history WHERE timeline > 0"

    assert [row[0] for row in await wait_until(lambda: cloud.database.fetch(sql))] == [0]


async def test_lost_guests_keep_their_addresses_and_volumes(cloud, host, monkeypatch):
    volume = (await cloud.client.post("/v1/volumes", json={"size_gb": 1})).json()
    volume_path, body = f"/v1/volumes/{volume['id']}", {"memory_mib": 1}
    await save_tables(cloud)
    await cloud.run_server(host)
    attached_id = await cloud.run_server(host, volume_id=volume["id"])
    specs = await get_guests(host)

    await restore_tables(cloud)

    refusals = cloud.client.delete(volume_path), cloud.client.post("/v1/servers", json=body)
    assert set(map(get_error, await asyncio.gather(*refusals))) == {(503, "unavailable")}
    await wait_for_rebase(cloud)
    for spec in [*specs.values()] * 2:
        await report_unlisted_guest(host, spec)
    await end_recovery(cloud, monkeypatch)
    guests = (await cloud.admin.get("/admin/guests")).json()["items"]
    assert {item["id"]: (item["tenant"], item["host"], item["address"]) for item in guests} == {
        key: (UNLISTED_TENANT, "host-0", spec.address) for key, spec in specs.items()
    }
    assert (await cloud.create_server())["address"].startswith("10.64.128.")
    assert get_error(await cloud.client.delete(volume_path)) == (409, "conflict")
    deletion = await cloud.admin.delete(f"/v1/servers/{attached_id}", headers=AS_UNLISTED_TENANT)
    assert deletion.status_code == 204
    await report_guest(host, attached_id, "deleted")
    assert (await cloud.client.delete(volume_path)).status_code == 204


async def test_guest_whose_placement_was_lost_starts_nowhere_else(cloud, host, monkeypatch):
    guest_id = (await cloud.create_server())["id"]
    await save_tables(cloud)
    for _ in ("placed", "routed"):
        await cloud.schedule_guests()
    spec = (await get_guests(host))[guest_id]

    await restore_tables(cloud)

    await cloud.schedule_guests()
    assert (await cloud.get_placement(guest_id))["host"] is None
    await wait_for_rebase(cloud)
    await report_unlisted_guest(host, spec)
    placement = await cloud.get_placement(guest_id)
    assert placement.items() >= {"tenant": "alice", "host": "host-0", "status": "running"}.items()


async def test_starting_guest_waits_for_the_end_of_the_recovery(cloud, host, monkeypatch):
    await cloud.create_server()
    await cloud.schedule_guests()
    await cloud.database.execute(
        "WITH _ AS (UPDATE guests SET unrouted_since = NULL)"
        " UPDATE database_history SET identity = 'another'"
    )
    await wait_for_rebase(cloud)
    state = await host.call(WatchHost(-1))

    await end_recovery(cloud, monkeypatch)

    assert (len(state.guests), len((await host.call(WatchHost(state.revision))).guests)) == (0, 1)


async def test_host_adds_no_guest_to_an_intact_database(cloud, host):
    guest_id = await cloud.run_server(host)
    spec = (await get_guests(host))[guest_id]
    await report_guest(host, guest_id, "exited")

    await report_unlisted_guest(await cloud.add_node("host-1"), spec)

    assert (await cloud.get_placement(guest_id))["host"] == "host-0"


@mark_known_issue("lost-commits-reuse-revisions")
async def test_volume_of_a_lost_guest_is_protected_while_its_host_is_silent(
    cloud, host, monkeypatch
):
    volume = (await cloud.client.post("/v1/volumes", json={"size_gb": 1})).json()
    await save_tables(cloud)
    await cloud.run_server(host, volume_id=volume["id"])
    await restore_tables(cloud)
    await wait_for_rebase(cloud)
    await end_recovery(cloud, monkeypatch)

    deletion = await cloud.client.delete(f"/v1/volumes/{volume['id']}")

    with expect_known_issue():
        assert not deletion.is_success


@mark_known_issue("lost-commits-reuse-revisions")
async def test_physical_restore_that_loses_only_an_update_repeats_no_revision(cloud):
    path = f"/v1/servers/{(await cloud.create_server())['id']}"
    await save_tables(cloud)
    lost = (await cloud.client.patch(path, json={"name": "lost"})).json()
    await restore_tables(cloud, is_election_forced=False)
    await history.HistoryMonitor(cloud.database, "10.64.0.0/16").check_history()

    later = (await cloud.client.patch(path, json={"name": "later"})).json()

    with expect_known_issue():
        assert later["revision"] > lost["revision"]
