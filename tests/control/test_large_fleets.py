"""What keeps the control plane's cost independent of the number of hosts."""

import asyncio
import functools
import time
import types

import pytest

from hitless.database.config import DatabaseUnavailableError
from hitless.orchestrator.driver import Move
from hitless.protocol.node_api import StaleEpochError
from hitless_cloud.compat.registry import Registry
from hitless_cloud.services.conductor import closing, heartbeat_pacing, reachability
from hitless_cloud.services.conductor.service import Conductor
from hitless_cloud.services.messages import WatchHost, WatchRoutes
from hitless_cloud.services.route_pages import fetch_routes
from hitless_cloud.services.scheduler import schedule_guests
from hitless_cloud.services.store import desired_state, fleet_view, operations, scheduling
from hitless_cloud.services.store.transactions import DESIRED_STATE_CHANNEL
from tests.support.control_plane import (
    cordon_node,
    get_guests,
    import_release,
    uncordon_node,
)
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
        return list(revisions) == [desired_state.ROUTES_KEY]

    await wait_until(is_delta_empty)


@pytest.mark.parametrize("is_notified", [True, False])
async def test_change_is_sent_on_its_notification_or_else_at_the_next_recheck(
    cloud, monkeypatch, is_notified
):
    link = await cloud.add_node("host")
    state = await link.call(WatchHost((await link.call(WatchHost(-1))).revision - 1))
    if is_notified:
        blocked = asyncio.Event()

        async def block_recheck(*_arguments):
            blocked.set()
            await asyncio.Future()

        monkeypatch.setattr(desired_state, "load_revisions", block_recheck)
        await blocked.wait()
    watch = asyncio.create_task(link.call(WatchHost(state.revision)))
    cloud.database.notify(DESIRED_STATE_CHANNEL, ["host"])  # Without a change, it ends no watch.
    assert not (await asyncio.wait([watch], timeout=0.2))[0]

    await cloud.database.execute("UPDATE node_state SET desired_revision = desired_revision + 1")
    if is_notified:
        cloud.database.notify(DESIRED_STATE_CHANNEL, ["host"])

    assert (await watch).revision == state.revision + 1


@pytest.mark.parametrize("conflict", ["cordon", "memory", "group"])
async def test_ledger_refuses_an_outdated_proposal(cloud, conflict):
    for name in ("host-0", "host-1"):
        await cloud.add_node(name)
    group = (await cloud.client.post("/v1/groups", json={"name": "g", "scope": "rack"})).json()
    for _ in range(2):
        await cloud.create_server(60, group_id=group["id"] if conflict == "group" else None)
    first, second = await cloud.run_operation(scheduling.list_pending_guests, 0, "")

    async def place_guest(connection, pending, host):
        return await scheduling.place_guests(connection, {pending.guest: host})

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
    view, server = fleet_view.FleetView(cloud.database), await cloud.create_server()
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


async def test_stopping_conductor_closes_a_member_once_its_successor_admits_one(cloud, monkeypatch):
    monkeypatch.setattr(closing, "WINDOW_SIZE", 1)
    monkeypatch.setattr(closing, "MIN_CLOSES_PER_S", 0)
    monkeypatch.setattr(closing, "_MAX_DURATION_S", 3600)
    links = [await cloud.add_node(f"host-{index}") for index in range(3)]
    predecessor = cloud.conductor
    stop = asyncio.create_task(predecessor.stop())
    calls = [asyncio.create_task(get_guests(link)) for link in links]
    await wait_until(lambda: sum(call.done() for call in calls) >= 2)
    assert sorted(call.done() for call in calls) == [False, True, True]
    assert not stop.done()
    codec = import_release(1, "messages").CODEC
    await cloud.start_service(
        "conductor", 1, lambda context: Conductor(context, codec), predecessor
    )
    await wait_until(stop.done)
    await asyncio.gather(*calls, *map(get_guests, links))


async def test_concurrent_cordons_share_a_transaction(cloud, create_driver):
    names = ["host-2", "host-0", "host-1"]
    for name in names:
        await cloud.add_node(name)
    driver = await create_driver(1)
    await driver.list_nodes()
    hosts = await asyncio.gather(*(driver.cordon(name, "upgrade") for name in names))
    assert [(host.name, host.cordons) for host in hosts] == [(n, ("upgrade",)) for n in names]
    sql = "SELECT DISTINCT xmin::text FROM node_state WHERE name = ANY ($1)"
    assert len(await cloud.database.fetch(sql, names)) == 1


@pytest.mark.parametrize(
    ("period_age_s", "is_extended", "expected_age_s"),
    [(None, True, 0), (4, True, 4), (14, True, 14), (16, False, 16), (21, True, 0), (-60, True, 0)],
)
async def test_extension_covers_reachable_hosts_for_15_s(
    cloud, period_age_s, is_extended, expected_age_s
):
    await cloud.add_node("host")
    await cloud.add_node("network", "network")
    ages_s = {"host:reconnecting": 3.5, "host:expired": 6, "network:reconnecting": 3.5}
    async with cloud.database.transaction(10) as connection:  # Its now() is constant.
        await connection.executemany(
            "INSERT INTO heartbeats VALUES ($1, now() - make_interval(secs => $2))",
            (ages_s | ({"": period_age_s} if period_age_s else {})).items(),
        )
        await connection.execute(reachability.EXTEND_SQL)
        sql = "SELECT incarnation, extract(epoch FROM now() - received_at) FROM heartbeats"
        actual = dict(await connection.fetch(sql))
    expected = ages_s | {"": expected_age_s, "host:reconnecting": 2 if is_extended else 3.5}
    assert {key: actual[key] for key in expected} == expected


async def test_conductor_extends_only_while_handshakes_are_queued(cloud, monkeypatch):
    delays_s, sql = [], "SELECT FROM heartbeats WHERE incarnation = ''"

    def get_queue_delay_s():
        delays_s.append(delay_s)
        return delay_s

    delay_s = 0.1
    monkeypatch.setattr(reachability, "CHECK_INTERVAL_S", 0.01)
    task = asyncio.create_task(reachability.extend_reachability(cloud.database, get_queue_delay_s))
    await wait_until(lambda: len(delays_s) > 2)
    assert not await cloud.database.fetch(sql)
    delay_s = 1
    await wait_until(lambda: cloud.database.fetch(sql))
    task.cancel()


@pytest.mark.parametrize("guest_count", [2, 3, 4, 5])
@pytest.mark.parametrize("release", [1, 5])
async def test_routes_are_complete_across_pages(create_cloud, monkeypatch, guest_count, release):
    cloud = await create_cloud(release)
    monkeypatch.setattr(desired_state, "ROUTE_PAGE_SIZE", 2)
    host = await cloud.add_node("host", release=release)
    await cloud.run_server(host)
    known = await desired_state.load_route_state(cloud.database, "network", -1)
    servers = [await cloud.create_server() for _ in range(guest_count)]
    await cloud.schedule_guests()
    network = await cloud.add_node("network", "network", release=release)
    first_page = await network.call(WatchRoutes(known.revision, accepts_pages=True))
    assert len(first_page.routes) == (2 if release == 5 else guest_count)
    state = await fetch_routes(network, known.revision)
    assert (state.revision, state.gateways) == (first_page.revision, first_page.gateways)
    assert [route.address for route in state.routes] == [server["address"] for server in servers]
    assert {route.tunnel_address for route in state.routes} == {"10.2.0.1"}


@pytest.mark.usefixtures("long_lock_timeout")
async def test_concurrent_requests_for_one_server_each_get_their_own_result(cloud):
    other_client = await cloud.add_tenant("bob")
    paths = [f"/v1/servers/{(await cloud.create_server())['id']}" for _ in range(2)]

    async def update_name(index):
        headers = {"Idempotency-Key": f"key-{index}"}
        response = await cloud.client.patch(paths[0], json={"name": f"n{index}"}, headers=headers)
        return response.raise_for_status().json()

    for indexes in (range(12), [*range(6, 18), *range(12, 18)]):  # The second round repeats keys.
        servers = await asyncio.gather(*map(update_name, indexes))
        assert [server["name"] for server in servers] == [f"n{index}" for index in indexes]
        assert len({server["revision"] for server in servers}) == 12
    requests = [(client, path) for client in (cloud.client, other_client) for path in paths] * 4
    responses = await asyncio.gather(*(client.get(path) for client, path in requests))
    assert [response.json().get("revision") for response in responses] == [19, 1, None, None] * 4


async def test_queued_requests_leave_connections_for_other_operations(cloud):
    database, released, admitted = cloud.conductor.database, asyncio.Event(), []

    async def hold_admission():
        async with database.admit_request(60):
            admitted.append(None)
            await released.wait()

    link = await cloud.add_node("host")
    holders = asyncio.gather(*(hold_admission() for _ in range(20)))
    await wait_until(lambda: len(admitted) == 16)  # Of a pool of 4.
    watch = asyncio.create_task(get_guests(link))
    with pytest.raises(DatabaseUnavailableError, match="overloaded"):
        async with database.admit_request(0.1):
            pass
    assert await database.fetch_value("SELECT 1") == 1
    assert (len(admitted), watch.done()) == (16, False)
    released.set()
    await holders
    assert await watch == {}


async def test_extension_outlasts_the_queue_by_the_retry_duration(monkeypatch):
    now_s, extension_times_s, finished = 100, [], asyncio.Event()

    def get_queue_delay_s():
        nonlocal now_s
        if (now_s := now_s + 1) == 110:
            finished.set()
        return float(now_s == 102)

    async def execute_statement(sql):
        extension_times_s.append(now_s)

    monkeypatch.setattr(reachability, "CHECK_INTERVAL_S", 0)
    monkeypatch.setattr(reachability, "time", types.SimpleNamespace(monotonic=lambda: now_s))
    database = types.SimpleNamespace(execute=execute_statement)
    task = asyncio.create_task(reachability.extend_reachability(database, get_queue_delay_s))
    await finished.wait()
    task.cancel()
    assert extension_times_s == [102, 103, 104, 105]


@pytest.mark.parametrize(
    ("peer_count", "queue_delay_s", "expected_s"),
    [(1600, 0.1, (1, 1)), (6000, 0, (1.5, 1.5)), (16_000, 0, (1.75, 3)), (1600, 0.3, (1.75, 3))],
)
def test_heartbeat_interval_grows_with_the_load(peer_count, queue_delay_s, expected_s):
    listener = types.SimpleNamespace(
        peers=range(peer_count), get_queue_delay_s=lambda: queue_delay_s
    )
    pacer = heartbeat_pacing.HeartbeatPacer(listener)
    intervals_s = [pacer.compute_interval_s(has_fixed_timeout=item) for item in (True, False)]
    assert tuple(intervals_s) == expected_s


async def test_lagging_conductor_delays_only_heartbeats_whose_timeout_follows():
    listener = types.SimpleNamespace(peers=(), get_queue_delay_s=lambda: 0)
    pacer = heartbeat_pacing.HeartbeatPacer(listener)
    task = asyncio.create_task(pacer.follow_lag())
    await asyncio.sleep(0)

    time.sleep(0.4)

    await wait_until(lambda: pacer.compute_interval_s(has_fixed_timeout=False) == 3)
    assert pacer.compute_interval_s(has_fixed_timeout=True) == 1
    task.cancel()


async def test_busy_conductor_delays_only_the_heartbeats_of_hosts(cloud, monkeypatch):
    intervals_s, schedule_reply = {}, Registry.schedule_reply

    def record_interval(registry, known_epoch, on_reply_due, interval_s):
        if isinstance(on_reply_due, functools.partial):
            intervals_s[on_reply_due.args[0].identity.name] = interval_s
        schedule_reply(registry, known_epoch, on_reply_due, interval_s)

    monkeypatch.setattr(heartbeat_pacing, "MAX_HEARTBEATS_PER_S", 0.1)
    monkeypatch.setattr(Registry, "schedule_reply", record_interval)
    await cloud.add_node("host")
    await cloud.add_node("network", "network")
    await wait_until(lambda: intervals_s == {"host": 1.75, "network": 1})
