"""After the database has lost commits, revisions rise and running guests keep what they use."""

import asyncio
import uuid
from unittest import mock

import msgspec
import pytest

from hitless.orchestrator.driver import Move
from hitless_cloud.compat import cap
from hitless_cloud.services.messages import (
    ReportGuests,
    UnlistedGuest,
    VolumeUsage,
    WatchHost,
    WatchPorts,
    WatchRoutes,
)
from hitless_cloud.services.store import history, operations, reservations
from hitless_cloud.services.store.ledger import UNLISTED_TENANT
from tests.control.test_api import get_error
from tests.control.test_ledger_locks import WAITERS_SQL
from tests.support.control_plane import (
    get_guests,
    get_tenant_token,
    report_event,
    report_guest,
    start_migration,
)
from tests.support.known_issues import expect_known_issue, mark_known_issue
from tests.support.waiting import wait_until

TABLES = ("servers", "volumes", "guests", "routes", "route_clock", "node_state")
NO_HELD_VOLUME_SQL = "SELECT NOT EXISTS (TABLE unverified_volumes)"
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


async def report_volume_usage(link, *volume_ids, revision=None):
    revision = (await link.call(WatchHost(-1))).revision if revision is None else revision
    await link.call(ReportGuests(volume_usage=VolumeUsage(revision, volume_ids)))


async def end_recovery(cloud, monkeypatch):
    monkeypatch.setattr(history, "MAX_RECOVERY_S", 0)
    await wait_until(lambda: cloud.database.fetch_value(f"SELECT NOT {history.IS_RECOVERING_SQL}"))


async def report_unlisted_guest(link, spec):
    await link.call(ReportGuests(unlisted_guests=(UnlistedGuest(spec.guest_id, spec),)))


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
    await report_volume_usage(host)
    await end_recovery(cloud, monkeypatch)
    await wait_until(lambda: cloud.database.fetch_value(NO_HELD_VOLUME_SQL))
    guests = (await cloud.admin.get("/admin/guests")).json()["items"]
    assert {item["id"]: (item["tenant"], item["host"], item["address"]) for item in guests} == {
        key: (UNLISTED_TENANT, "host-0", spec.address) for key, spec in specs.items()
    }
    assert (await cloud.create_server())["address"].startswith("10.64.144.")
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
    await report_volume_usage(host)

    await end_recovery(cloud, monkeypatch)

    await wait_until(lambda: cloud.database.fetch_value(NO_HELD_VOLUME_SQL))
    assert (len(state.guests), len((await host.call(WatchHost(state.revision))).guests)) == (0, 1)


async def test_host_adds_no_guest_to_an_intact_database(cloud, host):
    guest_id = await cloud.run_server(host)
    spec = (await get_guests(host))[guest_id]
    await report_guest(host, guest_id, "exited")

    await report_unlisted_guest(await cloud.add_node("host-1"), spec)

    assert (await cloud.get_placement(guest_id))["host"] == "host-0"


async def lose_commits(cloud, monkeypatch):
    await restore_tables(cloud)
    await wait_for_rebase(cloud)
    await end_recovery(cloud, monkeypatch)


async def test_volume_of_a_lost_guest_is_protected_while_its_host_is_silent(
    cloud, host, monkeypatch
):
    used, unused = [
        (await cloud.client.post("/v1/volumes", json={"size_gb": 1})).json()["id"] for _ in range(2)
    ]
    other = await cloud.add_node("host-1")
    await save_tables(cloud)
    await cloud.run_server(host, volume_id=used)
    old_revision = (await host.call(WatchHost(-1))).revision
    await lose_commits(cloud, monkeypatch)

    async def check_refusals(volume_id):
        await cloud.api.history.check_history()
        creation = cloud.client.post("/v1/servers", json={"memory_mib": 1, "volume_id": volume_id})
        for request in creation, cloud.client.delete(f"/v1/volumes/{volume_id}"):
            assert get_error(await request) == (503, "unavailable")

    await report_volume_usage(other)
    await report_volume_usage(host, revision=old_revision)
    await check_refusals(used)
    new = (await cloud.client.post("/v1/volumes", json={"size_gb": 1})).json()
    await cloud.create_server(volume_id=new["id"])

    await report_volume_usage(host, used)
    await check_refusals(used)
    assert (await cloud.client.delete(f"/v1/volumes/{unused}")).is_success

    await cloud.run_operation(operations.remove_host, "host-0", powered_off=True)
    await cloud.api.history.check_history()
    assert (await cloud.client.delete(f"/v1/volumes/{used}")).is_success


@pytest.mark.parametrize("is_placed", [False, True])
async def test_guest_that_may_run_on_a_silent_host_does_not_start(
    cloud, host, monkeypatch, is_placed
):
    silent = await cloud.add_node("host-1")
    guest_id = (await cloud.create_server(host="host-0"))["id"]
    for _ in ("placed", "routed") * is_placed:
        await cloud.schedule_guests()
    await save_tables(cloud)
    await lose_commits(cloud, monkeypatch)

    async def list_started_guests():
        await cloud.api.history.check_history()
        for _ in ("placed", "routed"):
            await cloud.schedule_guests()
        return list(await get_guests(host))

    await report_volume_usage(host)
    assert await list_started_guests() == []
    await report_volume_usage(silent)
    assert await list_started_guests() == [guest_id]


async def lose_update(cloud):
    """Return the path of a server, and its revision that a physical restore has lost."""
    path = f"/v1/servers/{(await cloud.create_server())['id']}"
    await save_tables(cloud)
    tick = await cloud.database.fetch_value(f"SELECT {history.TICK_SQL}")
    lost = (await cloud.client.patch(path, json={"name": "lost"})).json()
    await cloud.api.history.check_history()
    await restore_tables(cloud, is_election_forced=False)
    await cloud.database.execute("UPDATE history_clock SET tick = $1", tick)
    return path, lost["revision"]


@pytest.fixture
def manual_checks(monkeypatch):
    """Must precede `cloud`."""
    monkeypatch.setattr(history.HistoryMonitor, "follow_history", lambda _: asyncio.sleep(0))


async def test_physical_restore_that_loses_only_an_update_repeats_no_revision(manual_checks, cloud):
    path, lost_revision = await lose_update(cloud)

    assert get_error(await cloud.client.patch(path, json={})) == (503, "unavailable")
    await cloud.api.history.check_history()
    assert (await cloud.client.patch(path, json={})).json()["revision"] > lost_revision


@mark_known_issue("lost-commits-reuse-revisions")
async def test_restore_of_whole_control_nodes_repeats_no_revision(manual_checks, cloud):
    path, lost_revision = await lose_update(cloud)
    api = await cloud.start_api(1, name="restarted")
    await api.history.check_history()

    client = cloud.create_client(api, get_tenant_token("alice"))
    later = (await client.patch(path, json={})).json()

    with expect_known_issue():
        assert later["revision"] > lost_revision


async def test_rules_get_no_revision_before_the_rebase(manual_checks, cloud):
    path = f"/v1/servers/{(await cloud.create_server())['id']}/rules"
    await save_tables(cloud)
    await restore_tables(cloud)

    assert get_error(await cloud.client.put(path, json={"rules": []})) == (503, "unavailable")
    await cloud.api.history.check_history()
    assert (await cloud.client.put(path, json={"rules": []})).is_success


async def test_volume_of_an_unlisted_guest_returns_to_its_server(cloud, host, monkeypatch):
    server = await cloud.create_server()
    await save_tables(cloud)
    for _ in ("placed", "routed"):
        await cloud.schedule_guests()
    spec = (await get_guests(host))[server["id"]]
    spec = msgspec.structs.replace(spec, guest_id=str(uuid.uuid4()))
    await lose_commits(cloud, monkeypatch)
    await report_unlisted_guest(host, spec)

    await cloud.admin.delete(f"/v1/servers/{spec.guest_id}", headers=AS_UNLISTED_TENANT)
    await report_guest(host, spec.guest_id, "deleted")

    volume = (await cloud.client.get(f"/v1/volumes/{server['volume_id']}")).json()
    assert volume["server_id"] == server["id"]


async def report_absent_guest(cloud, host, monkeypatch, kind="absent"):
    """Return the guest's spec, and a host that has not reported since the lost commits."""
    other = await cloud.add_node("host-1")
    guest_id = await cloud.run_server(host)
    spec = (await get_guests(host))[guest_id]
    await save_tables(cloud)
    await lose_commits(cloud, monkeypatch)
    await report_volume_usage(host)
    if kind in ("absent", "ended"):
        await report_event(host, guest_id, kind)
    else:
        await report_guest(host, guest_id, "exited", kind, "finished")
    return spec, other


async def get_checked_status(cloud, server_id):
    await cloud.api.history.check_history()
    return (await cloud.client.get(f"/v1/servers/{server_id}")).json()["status"]


# The hypervisor's own report has no migration, or the one of which it was the source.
@pytest.mark.parametrize("kind", ["absent", None, "migration"])
async def test_guest_whose_migration_was_lost_does_not_read_exited(cloud, host, monkeypatch, kind):
    spec, other = await report_absent_guest(cloud, host, monkeypatch, kind)

    statuses = [await get_checked_status(cloud, spec.guest_id)]
    await report_volume_usage(other, spec.volume.volume_id)
    statuses.append(await get_checked_status(cloud, spec.guest_id))
    await report_unlisted_guest(other, spec)
    await report_volume_usage(other)
    statuses.append(await get_checked_status(cloud, spec.guest_id))

    assert statuses == ["running"] * 3
    assert (await cloud.get_placement(spec.guest_id))["host"] == "host-1"


async def test_absent_guest_exits_once_no_other_host_has_it(cloud, host, monkeypatch):
    spec, other = await report_absent_guest(cloud, host, monkeypatch)

    await report_volume_usage(other)

    sql = "SELECT state = 'exited' FROM guests WHERE id = $1"
    await wait_until(lambda: cloud.database.fetch_value(sql, spec.guest_id))


async def test_absent_guest_of_an_intact_database_exits_at_once(cloud, host):
    guest_id = await cloud.run_server(host)

    await report_event(await cloud.add_node("host-1"), guest_id, "absent")
    assert (await cloud.get_placement(guest_id))["status"] == "running"
    await report_event(host, guest_id, "absent")
    assert (await cloud.get_placement(guest_id))["status"] == "exited"


async def test_update_gets_no_revision_between_a_forced_election_and_the_rebase(
    manual_checks, cloud
):
    """The lost commits have no tick that this API has seen."""
    path = f"/v1/servers/{(await cloud.create_server())['id']}"
    await save_tables(cloud)
    lost = (await cloud.client.patch(path, json={})).json()
    await restore_tables(cloud)

    assert (await cloud.client.patch(path, json={})).status_code == 503
    await cloud.api.history.check_history()
    assert (await cloud.client.patch(path, json={})).json()["revision"] > lost["revision"]


async def test_rules_get_no_revision_between_a_physical_restore_and_the_rebase(
    manual_checks, cloud
):
    path, _ = await lose_update(cloud)

    assert (await cloud.client.put(f"{path}/rules", json={"rules": []})).status_code == 503


async def test_guest_that_is_adopted_on_its_own_host_gets_a_new_report_of_its_rules(
    cloud, host, monkeypatch
):
    """A network agent reports each revision of a port once."""
    guest_id = await cloud.run_server(host)
    spec = (await get_guests(host))[guest_id]
    await cloud.database.execute("UPDATE guests SET state = 'starting'")
    await save_tables(cloud)
    await restore_tables(cloud)
    await wait_for_rebase(cloud)
    [reported] = (await host.call(WatchPorts(-1))).ports

    await report_unlisted_guest(host, spec)

    [port] = (await host.call(WatchPorts(-1))).ports
    assert port.rules_revision > reported.rules_revision


@pytest.mark.parametrize("is_removed", [False, True])
async def test_guest_returns_from_a_source_that_is_powered_off(
    cloud, host, monkeypatch, is_removed
):
    other = await cloud.add_node("host-1")
    guest_id = await cloud.run_server(host)
    spec = (await get_guests(host))[guest_id]
    path = f"/v1/volumes/{spec.volume.volume_id}"
    await save_tables(cloud)
    await host.close()
    await cloud.run_operation(cap.mark_exited, [host.registration.incarnation])
    await lose_commits(cloud, monkeypatch)
    if is_removed:
        await cloud.run_operation(operations.remove_host, "host-0", powered_off=True)
        assert get_error(await cloud.client.delete(path)) == (503, "unavailable")

    await report_unlisted_guest(other, spec)

    placement = await cloud.get_placement(guest_id)
    assert (placement["host"], placement["status"]) == ("host-1", "running")
    assert get_error(await cloud.client.delete(path)) == (409, "conflict")


async def test_no_host_takes_a_running_guest_from_a_reachable_one(cloud, host, monkeypatch):
    guest_id = await cloud.run_server(host)
    spec = (await get_guests(host))[guest_id]
    await save_tables(cloud)
    await lose_commits(cloud, monkeypatch)
    await cloud.database.execute("UPDATE heartbeats SET received_at = now() + interval '1 hour'")

    await report_unlisted_guest(await cloud.add_node("host-1"), spec)

    assert (await cloud.get_placement(guest_id))["host"] == "host-0"


async def hold_starting_guest(cloud, host, monkeypatch):
    """Return whether it is held for `host-1`, which does not report."""
    await cloud.create_server(host="host-0")
    for _ in ("placed", "routed"):
        await cloud.schedule_guests()
    await save_tables(cloud)
    await lose_commits(cloud, monkeypatch)
    await report_volume_usage(host)
    await cloud.api.history.check_history()
    return not await get_guests(host)


async def test_host_with_a_stopped_agent_holds_a_starting_guest(cloud, host, monkeypatch):
    await cloud.add_node("host-1")
    await cloud.database.execute("""
        INSERT INTO members SELECT (jsonb_populate_record(
            m, '{"incarnation": "host-1:stopped", "component": "compute_agent"}')).*
        FROM members m WHERE node = 'host-1' """)

    assert await hold_starting_guest(cloud, host, monkeypatch)


async def test_unreported_host_holds_a_starting_guest_that_it_may_run(cloud, host, monkeypatch):
    await cloud.add_node("host-1")

    is_held = await hold_starting_guest(cloud, host, monkeypatch)

    assert is_held


async def test_exit_of_a_guest_that_is_newer_than_the_loss_is_not_deferred(
    cloud, host, monkeypatch
):
    await report_absent_guest(cloud, host, monkeypatch)
    guest_id = await cloud.run_server(host)

    await report_guest(host, guest_id, "exited")

    assert (await cloud.get_placement(guest_id))["status"] == "exited"


async def test_deferred_exit_does_not_end_a_guest_that_returns_to_its_host(
    cloud, host, monkeypatch
):
    spec, other = await report_absent_guest(cloud, host, monkeypatch)

    for name in "host-1", "host-0":  # As two migrations do.
        await cloud.database.execute("UPDATE guests SET host = $1", name)
        await cloud.api.history.check_history()
    await report_volume_usage(other)

    assert await get_checked_status(cloud, spec.guest_id) == "running"


async def test_guest_that_an_unreported_host_may_run_does_not_read_exited(cloud, host, monkeypatch):
    spec, _ = await report_absent_guest(cloud, host, monkeypatch)

    status = await get_checked_status(cloud, spec.guest_id)

    assert status == "running"


async def test_second_recovery_does_not_return_to_the_addresses_that_the_first_lost(
    manual_checks, cloud
):
    for _ in range(2):
        await cloud.database.execute("UPDATE database_history SET identity = 'another'")
        await cloud.api.history.check_history()
    await cloud.database.execute("UPDATE database_history SET is_recovering = false")

    assert not (await cloud.create_server())["address"].startswith("10.64.0.")


@pytest.mark.parametrize("is_started", [False, True])
async def test_restored_reservation_does_not_keep_a_guest_from_its_host(
    cloud, host, monkeypatch, is_started
):
    spec, other = await report_absent_guest(cloud, host, monkeypatch)
    moves = [Move("move", spec.guest_id, "host-0", "host-1")]
    assert await cloud.run_operation(reservations.reserve, moves, cordon=None, owner="test")
    if is_started:  # Then its two ends report the outcome.
        await cloud.run_operation(start_migration, "move", 100, 0)

    await report_unlisted_guest(other, spec)

    [row] = await cloud.database.fetch("SELECT host, spare_host, phase FROM guests, migrations")
    expected = ("host-0", "host-1", "preparing") if is_started else ("host-1", None, "aborted")
    assert tuple(row) == expected


async def lose_guest_after_a_recovery(cloud, host, monkeypatch):
    """Return its spec. Its host was declared powered off, and still runs it."""
    other = await cloud.add_node("host-1")
    guest_id = await cloud.run_server(host)
    spec = (await get_guests(host))[guest_id]
    await save_tables(cloud)
    await lose_commits(cloud, monkeypatch)
    for link in host, other:
        await report_volume_usage(link)
    await wait_until(lambda: cloud.database.fetch_value(NO_HELD_VOLUME_SQL))
    await cloud.run_operation(operations.remove_host, "host-0", powered_off=True)
    return spec, other


async def reuse_volume(cloud, volume_id, use):
    """Return the ID of the volume's new server, if any."""
    if use == "deleted":
        assert (await cloud.client.delete(f"/v1/volumes/{volume_id}")).is_success
    return (await cloud.create_server(volume_id=volume_id))["id"] if use == "attached" else None


@pytest.mark.parametrize(
    ("use", "is_held"),
    [("none", False), ("attached", False), ("attached", True), ("deleted", True)],
)
async def test_guest_whose_volume_was_released_stays_lost(cloud, host, monkeypatch, use, is_held):
    spec, other = await lose_guest_after_a_recovery(cloud, host, monkeypatch)
    await reuse_volume(cloud, spec.volume.volume_id, use)
    if is_held:
        await cloud.database.execute("UPDATE database_history SET identity = 'another'")
        await cloud.api.history.check_history()

    await report_unlisted_guest(other, spec)

    assert (await cloud.client.get(f"/v1/servers/{spec.guest_id}")).json()["status"] == "lost"


@pytest.mark.parametrize("use", ["attached", "deleted"])
async def test_unlisted_guest_takes_no_volume_that_was_released_and_reused(
    cloud, host, monkeypatch, use
):
    spec, other = await lose_guest_after_a_recovery(cloud, host, monkeypatch)
    server_id = await reuse_volume(cloud, spec.volume.volume_id, use)
    spec = msgspec.structs.replace(spec, guest_id=str(uuid.uuid4()))  # As after its deletion.

    await report_unlisted_guest(other, spec)

    assert not await cloud.database.fetch("SELECT FROM guests WHERE id = $1", spec.guest_id)
    assert await cloud.database.fetch_value("SELECT server_id::text FROM volumes") == server_id


async def test_guest_whose_lost_migration_has_switched_moves_to_its_destination(
    cloud, host, monkeypatch
):
    other = await cloud.add_node("host-1")
    guest_id = await cloud.run_server(host)
    spec = (await get_guests(host))[guest_id]
    await save_tables(cloud)
    await lose_commits(cloud, monkeypatch)
    await report_volume_usage(host)

    await report_guest(host, guest_id, "departed")  # `other` has not reported yet.
    assert await get_checked_status(cloud, guest_id) == "running"
    await report_volume_usage(other, spec.volume.volume_id)
    await report_unlisted_guest(other, spec)
    assert (await cloud.get_placement(guest_id))["host"] == "host-0"
    await report_guest(host, guest_id, "departed")
    assert await get_checked_status(cloud, guest_id) == "running"
    await report_unlisted_guest(other, spec)
    await report_volume_usage(other)
    await report_guest(host, guest_id, "departed")

    assert await get_checked_status(cloud, guest_id) == "running"
    assert (await cloud.get_placement(guest_id))["host"] == "host-1"


async def test_migration_cancels_the_exit_that_its_source_has_reported(cloud, host, monkeypatch):
    monkeypatch.setattr(history.HistoryMonitor, "_confirm_exits", mock.AsyncMock())
    spec, other = await report_absent_guest(cloud, host, monkeypatch)
    moves = [Move("move", spec.guest_id, "host-0", "host-1")]
    assert await cloud.run_operation(reservations.reserve, moves, cordon=None, owner="test")
    await cloud.run_operation(start_migration, "move", 100, 0)
    await report_guest(other, spec.guest_id, "incoming", "move", "listening")

    await report_guest(other, spec.guest_id, "running", "move", "switched")

    assert not await cloud.database.fetch("TABLE unverified_exits")


async def test_guest_that_leaves_and_returns_during_a_recovery_does_not_exit(
    cloud, host, monkeypatch
):
    guest_id = await cloud.run_server(host)
    await save_tables(cloud)
    await restore_tables(cloud)
    await wait_for_rebase(cloud)
    await report_guest(host, guest_id, "exited")
    other = await cloud.add_node("host-1")

    for name in "host-1", "host-0":  # As two migrations do.
        await cloud.database.execute("UPDATE guests SET host = $1", name)
        await cloud.api.history.check_history()
    for link in host, other:
        await report_volume_usage(link)
    await end_recovery(cloud, monkeypatch)
    await wait_until(lambda: cloud.database.fetch_value(NO_HELD_VOLUME_SQL))

    assert await get_checked_status(cloud, guest_id) == "running"


async def test_exit_that_a_hypervisor_has_seen_is_not_deferred(cloud, host, monkeypatch):

    spec, _ = await report_absent_guest(cloud, host, monkeypatch, "ended")

    assert (await cloud.get_placement(spec.guest_id))["status"] == "exited"


async def test_guest_that_its_host_has_lost_blocks_no_drain(cloud, host, monkeypatch):
    await report_absent_guest(cloud, host, monkeypatch)

    described = await cloud.run_operation(operations.get_host, "host-0")

    assert (described.guests, described.claimed_mib) == ((), 0)
    assert await cloud.database.fetch_value("SELECT state FROM guests") == "running"


async def test_recovery_releases_a_restored_reservation(cloud, host, monkeypatch):
    other = await cloud.add_node("host-1")
    moves = [Move("move", await cloud.run_server(host), "host-0", "host-1")]
    assert await cloud.run_operation(reservations.reserve, moves, cordon=None, owner="test")
    await save_tables(cloud)

    await lose_commits(cloud, monkeypatch)

    for link in host, other:
        await report_volume_usage(link)
    await wait_until(lambda: cloud.database.fetch_value(NO_HELD_VOLUME_SQL))
    described = await cloud.run_operation(operations.get_host, "host-1")
    assert described.claimed_mib == 0


@pytest.mark.parametrize(("role", "is_trusted"), [("network", True), ("host", False)])
async def test_restore_from_before_an_activation_shows_in_a_members_epoch(cloud, role, is_trusted):
    await cloud.database.execute("UPDATE version_state SET epoch = 7")
    link = await cloud.add_node("node-0", role)
    witness = await cloud.add_node("host-0")
    await cloud.database.execute("UPDATE version_state SET epoch = 1")

    if is_trusted:
        await wait_until(lambda: link.state.epoch > 7 and witness.state.epoch > 7)
    else:
        await wait_until(lambda: cloud.conductor.server._gateway._registry.get_known_epoch() == 1)
        for _ in range(2):
            await link._remote.send_heartbeat(link._build_heartbeat())

    assert await cloud.database.fetch_value(f"SELECT {history.IS_RECOVERING_SQL}") is is_trusted


async def test_current_epoch_starts_no_recovery(cloud):
    await cloud.database.execute("UPDATE version_state SET epoch = 7")

    assert not await history.rebase_if_epoch_is_lost(cloud.database, "10.64.0.0/16", 7)


async def list_erased_volume_ids(cloud, link):
    await cloud.api.history.check_history()
    await cloud.schedule_guests()
    return [volume.volume_id for volume in (await link.call(WatchHost(-1))).erased_volumes]


async def create_volume(cloud):
    return (await cloud.client.post("/v1/volumes", json={"size_gb": 1})).json()["id"]


async def test_volume_that_is_deleted_before_a_restore_shows_stays_with_its_guest(
    manual_checks, cloud, host, monkeypatch
):
    used, unused = await create_volume(cloud), await create_volume(cloud)
    await save_tables(cloud)
    guest_id = await cloud.run_server(host, volume_id=used)
    spec = (await get_guests(host))[guest_id]
    await restore_tables(cloud, is_election_forced=False)
    for volume_id in used, unused:
        assert (await cloud.client.delete(f"/v1/volumes/{volume_id}")).is_success
    await cloud.database.execute("UPDATE volumes SET erasing_host = 'host-0'")

    await history.rebase_revisions(cloud.database, "10.64.0.0/16", 1 << 20)

    assert await list_erased_volume_ids(cloud, host) == []
    monkeypatch.setattr(history, "MAX_RECOVERY_S", 0)
    await report_volume_usage(host, used)
    assert await wait_until(lambda: list_erased_volume_ids(cloud, host)) == [unused]
    await report_unlisted_guest(host, spec)
    await report_volume_usage(host)
    assert await list_erased_volume_ids(cloud, host) == [unused]
    assert guest_id in await get_guests(host)
    assert (await cloud.client.get(f"/v1/volumes/{used}")).status_code == 404
    await cloud.admin.delete(f"/v1/servers/{guest_id}", headers=AS_UNLISTED_TENANT)
    await report_guest(host, guest_id, "deleted")

    async def is_used_volume_erased():
        return used in await list_erased_volume_ids(cloud, host)

    await wait_until(is_used_volume_erased)


async def test_no_volume_is_erased_while_no_network_node_could_reveal_a_restore(cloud, host):
    await cloud.add_node("network-0", "network")
    await cloud.database.execute("UPDATE members SET exited = true WHERE node = 'network-0'")
    volume_id = await create_volume(cloud)
    await cloud.client.delete(f"/v1/volumes/{volume_id}")

    assert await list_erased_volume_ids(cloud, host) == []

    await cloud.database.execute("UPDATE members SET exited = false")
    assert await wait_until(lambda: list_erased_volume_ids(cloud, host)) == [volume_id]


@pytest.mark.parametrize("is_heard", [True, False])
async def test_services_that_start_before_a_restore_could_show_skip_addresses_once(cloud, is_heard):
    await cloud.add_node("network-0", "network")
    await cloud.database.execute(
        "UPDATE members SET exited = $1 WHERE node = 'network-0'", not is_heard
    )
    await cloud.database.execute("UPDATE heartbeats SET received_at = now() + interval '30 s'")

    for _ in range(3):
        await cloud.api.history.initialize_history()

    third_octet = int((await cloud.create_server())["address"].split(".")[2])
    assert third_octet in ([0] if is_heard else range(16, 33))


async def test_report_of_an_exit_locks_the_guests_of_other_exits_first(
    manual_checks, long_lock_timeout, cloud, host
):
    deferred_id, exited_id = await cloud.run_server(host), await cloud.run_server(host)
    await cloud.database.execute("INSERT INTO unverified_exits VALUES ($1, 'host-0')", deferred_id)

    async with cloud.database.transaction() as connection:  # In the order of a switch.
        await connection.execute("SELECT FROM guests WHERE id = $1 FOR UPDATE", deferred_id)
        report = asyncio.create_task(report_guest(host, exited_id, "exited"))
        await wait_until(lambda: cloud.database.fetch(WAITERS_SQL))
        await connection.execute("SELECT FROM unverified_exits FOR UPDATE NOWAIT")

    await report
