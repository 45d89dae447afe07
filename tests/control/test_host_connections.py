"""Release 5: one connection for each host, heartbeat sessions and a conductor's workers."""

import asyncio
import collections
import contextlib
import os
import signal
import socket
import uuid
from importlib.resources import files
from types import SimpleNamespace
from unittest import mock

import pytest

from hitless.rpc.peer import Frame, FrameKind, RemoteError, connect_tls
from hitless.rpc.tls import create_context
from hitless_cloud.compat import cap, connection, gateway, heartbeat_session, relay
from hitless_cloud.compat.heartbeat_session import HeartbeatSession
from hitless_cloud.compat.link import ConductorLink
from hitless_cloud.compat.membership import Heartbeat, HostHeartbeat, NodeDescription, Registration
from hitless_cloud.compat.registry import VERSION_CHANNEL, Registry
from hitless_cloud.releases.v5.messages import CODEC
from hitless_cloud.services.conductor import heartbeat_pacing, workers
from hitless_cloud.services.conductor.service import Conductor
from hitless_cloud.services.messages import ReportPorts, WatchHost, WatchPorts
from tests.support.waiting import wait_until

HOST = NodeDescription("host", "host", "127.0.0.1:1")
NEIGHBOURS = ("hypervisor", "network_agent", "storage_agent")


class Host:
    """A relay and its neighbours, which are links in the test's process."""

    def __init__(self, cloud, conductors, directory):
        self.links = {}
        self._addresses = {item.context.node: item.control.conductor_listen for item in conductors}
        self._context = create_context(cloud.issue_certificate("host", "host"), server_side=False)
        self._path = str(directory / "relay.sock")
        self._listener = socket.socket(socket.AF_UNIX)  # As the descriptor store keeps it.
        self._listener.bind(self._path)
        self._listener.listen()

    async def start_member(self, component):
        registration = Registration(HOST, component, f"host:{uuid.uuid4().hex}", 5, False)
        path = None if component == "compute_agent" else self._path
        link = ConductorLink(self._addresses, self._context, registration, CODEC, path)
        self.links[component] = link
        link.start()
        await link.register(sole=True)
        if path is None:
            await link.serve_relay(self._listener)
        return link

    async def close(self):
        for link in self.links.values():
            await link.close()
        self._listener.close()


async def start_conductor(cloud, predecessor=None):
    return await cloud.start_service(
        "conductor", 5, lambda context: Conductor(context, CODEC, HeartbeatSession), predecessor
    )


@pytest.fixture
async def cloud(create_cloud, monkeypatch):
    """Members expire after 2.5 s, and try the relay again after 0.1 s."""
    monkeypatch.setattr(gateway, "MEMBER_TIMEOUT_RATIO", 2.5)
    monkeypatch.setattr(relay, "RETURN_INTERVAL_RANGE_S", (0.1, 0.1))
    monkeypatch.setattr(heartbeat_pacing, "_LAG_DURATION_S", 0)  # The machine may be busy.
    created = await create_cloud(5)
    await created.stop_service(created.conductor)
    created.conductor = await start_conductor(created)
    return created


@pytest.fixture
async def host(cloud, tmp_path_factory):
    created = Host(cloud, [cloud.conductor], tmp_path_factory.mktemp("run"))
    for component in ("compute_agent", *NEIGHBOURS):
        await created.start_member(component)
    await wait_until(lambda: has_session_members(cloud, 4))
    # The flush of the first heartbeats precedes the session's next renewal.
    number = await cloud.database.fetch_value("SELECT max(sequence_number) FROM heartbeat_sessions")
    sql = "SELECT FROM heartbeat_sessions WHERE sequence_number > $1"
    await wait_until(lambda: cloud.database.fetch(sql, number))
    await cloud.database.execute("DELETE FROM heartbeats WHERE incarnation LIKE 'host:%'")
    yield created
    await created.close()


async def has_session_members(cloud, count):
    sql = "SELECT count(DISTINCT incarnation) FROM session_members"
    return await cloud.database.fetch_value(sql) == count


async def list_unreachable(cloud):
    sql = "SELECT component FROM member_status WHERE node = 'host' AND NOT reachable ORDER BY 1"
    return [row[0] for row in await cloud.database.fetch(sql)]


async def collect_unreachable(cloud, duration_s):
    components = set()
    for _ in range(int(duration_s / 0.1)):
        components.update(await list_unreachable(cloud))
        await asyncio.sleep(0.1)
    return components


def count_connections(cloud):
    return len(cloud.conductor.server.listener.peers)


async def set_cap(cloud, version):
    sql = "UPDATE version_state SET epoch = epoch + 1, cap = $1, floor = $1, contracted = 4"
    await cloud.database.execute(sql, version)

    async def is_acknowledged():
        return not await cloud.database.fetch(cap.UNACKNOWLEDGED_SQL)

    await wait_until(is_acknowledged)


async def test_members_share_a_connection_and_their_heartbeats_write_no_row(cloud, host):
    sql = """SELECT xmin::text FROM session_members
        UNION ALL SELECT xmin::text FROM heartbeats WHERE incarnation LIKE 'host:%' ORDER BY 1"""
    before = await cloud.database.fetch(sql)

    assert await collect_unreachable(cloud, 3) == set()

    assert await cloud.database.fetch(sql) == before
    assert count_connections(cloud) == 1
    assert (await host.links["network_agent"].call(WatchHost(-1))).guests == ()


@pytest.mark.parametrize("version", [4, 5])
async def test_only_the_member_that_stops_becomes_unreachable(cloud, host, monkeypatch, version):
    monkeypatch.setattr(gateway, "MEMBER_TIMEOUT_S", 2.5)
    await set_cap(cloud, version)

    await host.links["storage_agent"]._tasks.cancel()  # Its connection stays open.

    assert await wait_until(lambda: list_unreachable(cloud)) == ["storage_agent"]
    assert await collect_unreachable(cloud, 1) == {"storage_agent"}
    assert count_connections(cloud) == 1


async def test_relay_sends_no_host_heartbeat_below_version_5(cloud, host, monkeypatch):
    await set_cap(cloud, 4)
    frames, accept_heartbeat = [], gateway.MembershipGateway.accept_heartbeat

    def record_frame(self, peer, frame, interval_s):
        frames.append((frame.method, frame.version))
        return accept_heartbeat(self, peer, frame, interval_s)

    monkeypatch.setattr(gateway.MembershipGateway, "accept_heartbeat", record_frame)

    await wait_until(lambda: len(frames) >= 8)
    assert set(frames) == {("heartbeat", 0)}
    await set_cap(cloud, 5)
    await wait_until(lambda: ("HostHeartbeat", 5) in frames)


async def test_relayed_watch_gets_no_reply_in_a_version_above_the_lowered_cap(
    cloud, host, monkeypatch
):
    link, versions = host.links["network_agent"], []
    watch = asyncio.create_task(link.call(WatchPorts((await link.call(WatchPorts(-1))).revision)))
    await set_cap(cloud, 4)
    [peer] = cloud.conductor.server.listener.peers
    send_frame = peer._send

    def record_frame(frame):
        versions.append(frame.version)
        send_frame(frame)

    monkeypatch.setattr(peer, "_send", record_frame)

    await cloud.database.execute("SELECT advance_revisions('{host}', '{}')")

    await watch
    await asyncio.sleep(0.1)
    assert max(versions) == 4


async def test_each_relayed_member_acknowledges_for_itself(cloud, host):
    with host.links["hypervisor"].pin_version():
        activation = asyncio.create_task(set_cap(cloud, 4))

        async def is_only_hypervisor_left():
            rows = await cloud.database.fetch(cap.UNACKNOWLEDGED_SQL)
            return [row["component"] for row in rows] == ["hypervisor"]

        await wait_until(is_only_hypervisor_left)
        await asyncio.sleep(1.2)
        assert await is_only_hypervisor_left()
    await activation


async def test_removed_member_is_fenced_and_refused_beside_its_neighbours(cloud, host):
    removed, other = host.links["network_agent"], host.links["storage_agent"]

    await cloud.run_operation(cap.remove_members, "host", "network_agent")

    refused = asyncio.create_task(removed.call(ReportPorts({})))
    for link in (other, host.links["compute_agent"]) * 10:
        await link.call(ReportPorts({}))
    await wait_until(removed.fenced.is_set, timeout_s=heartbeat_session.RECHECK_INTERVAL_S / 2)
    assert not refused.done()
    assert not other.fenced.is_set()
    refused.cancel()


async def test_restart_of_the_relay_opens_no_other_connection(cloud, host, monkeypatch):
    monkeypatch.setattr(relay, "CONNECT_TIMEOUT_S", 60)
    await host.links["compute_agent"].close()
    await wait_until(lambda: count_connections(cloud) == 0)
    await asyncio.sleep(0.2)
    assert count_connections(cloud) == 0
    await host.start_member("compute_agent")

    assert await collect_unreachable(cloud, 3) == set()
    assert count_connections(cloud) == 1


@pytest.mark.parametrize("fault", ["exit", "stall", "removal"])
async def test_neighbours_of_a_failed_relay_stay_reachable_and_return(
    cloud, host, monkeypatch, fault
):
    monkeypatch.setattr(gateway, "MEMBER_TIMEOUT_RATIO", 5)
    await asyncio.sleep(1.2)
    failed = host.links["compute_agent"]
    if fault == "stall":
        monkeypatch.setattr(failed._remote.relay, "_answer_heartbeat", lambda *_: None)
        failed._remote.relay._listener.stop_accepting()
        await failed._tasks.cancel()
    elif fault == "exit":
        await failed.close()
    else:
        await cloud.run_operation(cap.remove_members, "host", "compute_agent")

    assert await collect_unreachable(cloud, 6.5) <= {"compute_agent"}

    assert await list_unreachable(cloud) == ["compute_agent"] * (fault != "removal")
    await failed.close()
    await host.start_member("compute_agent")
    await wait_until(lambda: count_connections(cloud) == 1)
    await host.links["network_agent"].call(ReportPorts({}))


async def test_neighbours_stay_with_a_relay_whose_conductor_is_silent(cloud, host, monkeypatch):
    attempts = []

    async def record_attempt(*arguments):
        attempts.append(arguments)
        await asyncio.Future()

    monkeypatch.setattr(gateway.MembershipGateway, "accept_heartbeat", lambda *_: True)
    monkeypatch.setattr(connection, "connect_tls", record_attempt)

    await asyncio.sleep(5)

    assert len(attempts) == 1


async def test_timeouts_follow_the_interval_of_a_busy_conductor(cloud, host, monkeypatch):
    [peer] = cloud.conductor.server.listener.peers

    monkeypatch.setattr(heartbeat_pacing, "MAX_HEARTBEATS_PER_S", 0.1)

    await wait_until(lambda: host.links["compute_agent"].get_heartbeat_age_s() > 2.7)
    assert await collect_unreachable(cloud, 1) == set()
    assert cloud.conductor.server.listener.peers == {peer}


@pytest.mark.parametrize(
    ("role", "incarnation", "interval_s", "code"),
    [
        ("host", "other:a", 1, "refused"),
        ("network", "node:a", 1, "refused"),
        ("host", "node:a", 3600, "unreadable"),
    ],
)
async def test_invalid_host_heartbeat_is_refused(cloud, role, incarnation, interval_s, code):
    context = create_context(cloud.issue_certificate("node", role), server_side=False)
    conductor = cloud.conductor
    peer = await connect_tls(conductor.control.conductor_listen, conductor.context.node, context)
    request = HostHeartbeat((Heartbeat("node:b", 0, 0), Heartbeat(incarnation, 0, 0)), interval_s)

    with pytest.raises(RemoteError) as error:
        await peer.call("HostHeartbeat", CODEC.encode(request, 5), version=5, timeout_s=30)

    peer.close()
    assert error.value.code == code


@pytest.mark.parametrize(
    "sql",
    [
        "TRUNCATE heartbeat_sessions CASCADE",  # A failover.
        """WITH _ AS (DELETE FROM session_members)
        UPDATE heartbeat_sessions SET sequence_number = -1""",  # The restore of an earlier dump.
    ],
)
async def test_session_is_stored_again_after_its_loss(cloud, host, sql):
    await cloud.database.execute(sql)

    await wait_until(lambda: has_session_members(cloud, 4))
    assert await list_unreachable(cloud) == []


@pytest.mark.parametrize(("age_s", "is_reachable"), [(14, True), (16, False), (-3600, False)])
async def test_lost_conductors_members_stay_reachable_for_15_s(cloud, host, age_s, is_reachable):
    async with cloud.database.transaction(10) as transaction:
        sql = "UPDATE heartbeat_sessions SET renewed_at = now() - make_interval(secs => $1)"
        await transaction.execute(sql, age_s)
        await transaction.execute("DELETE FROM heartbeats")
        sql = "SELECT reachable FROM member_status WHERE node = 'host'"
        assert [row[0] for row in await transaction.fetch(sql)] == [is_reachable] * 4


async def test_stall_of_a_conductor_expires_no_member(cloud, host):
    session = HeartbeatSession(cloud.database)
    session.record_heartbeat(Heartbeat("host:a", 1, 1), 5)

    session._ticked_at -= 60
    await session.save()

    assert "host:a" in session


async def test_workers_serve_are_replaced_and_stop_with_their_conductor(cloud, monkeypatch):
    monkeypatch.setattr(workers, "MEMBERS_PER_PROCESS", 1)
    monkeypatch.setattr(workers, "compute_max_process_count", lambda: 2)
    conductor = await start_conductor(cloud)
    conductor.server.listener.stop_accepting()
    [pid] = await wait_until(lambda: set(conductor.workers.pids))
    link = await cloud.add_node("host", release=5, conductor=conductor)
    await wait_until(lambda: has_session_members(cloud, 1))

    os.kill(pid, signal.SIGKILL)

    assert (await link.call(WatchHost(-1))).guests == ()
    [replacement_pid] = conductor.workers.pids - {pid}
    await cloud.stop_service(conductor)
    assert not os.path.exists(f"/proc/{replacement_pid}")


async def test_small_cloud_has_no_worker(cloud, host):
    await asyncio.sleep(0.1)

    assert (await start_conductor(cloud)).workers.pids == set()


async def test_session_expires_members_while_it_cannot_reach_the_database(cloud, monkeypatch):
    monkeypatch.setattr(heartbeat_session, "_MAX_CLOCK_STEP_S", 0.01)
    monkeypatch.setattr(heartbeat_session, "_TICK_INTERVAL_S", 0.01)
    session = HeartbeatSession(cloud.database)
    with mock.patch.object(Registry, "_flush", side_effect=ConnectionError):
        registry = Registry(cloud.database, session)
        registry.record_heartbeat(Heartbeat("host:a", 1, 1), 0.1)
        await wait_until(lambda: session._read_clock_s() > 0.1)
        await registry.close()

    await session.save()

    assert "host:a" not in session


async def test_lapsed_session_lists_no_member_that_was_silent_during_a_stall(cloud, monkeypatch):
    clock = SimpleNamespace(monotonic=lambda: 100)
    monkeypatch.setattr(heartbeat_session, "time", clock)
    session = HeartbeatSession(cloud.database)
    session.record_heartbeat(Heartbeat("host:dead", 1, 1), 5)
    await session.save()

    clock.monotonic = lambda: 160
    session.record_heartbeat(Heartbeat("host:live", 1, 1), 5)
    await session.save()

    sql = "SELECT incarnation FROM session_members WHERE session_id = $1"
    assert [row[0] for row in await cloud.database.fetch(sql, session._id)] == ["host:live"]


@pytest.mark.parametrize("has_tables", [False, True], ids=["undo", "restored_dump"])
async def test_members_stay_reachable_in_a_schema_without_sessions(cloud, host, has_tables):
    undo_sql = (
        files("hitless_cloud.releases.v5") / "schema/expand_heartbeats_undo.sql"
    ).read_text()
    sql = undo_sql.partition("DROP")[0] if has_tables else undo_sql

    async def change_schema():
        with contextlib.suppress(ConnectionError):  # It can lose a deadlock against the conductor.
            async with cloud.database.transaction(60) as transaction:
                await transaction.execute(f"{sql}; DELETE FROM heartbeats")
            return True

    await wait_until(change_schema)

    async def are_all_reachable():
        return not await list_unreachable(cloud)

    await wait_until(are_all_reachable)


async def count_heartbeats(monkeypatch, host, minimum_count):
    """Return once the conductor has recorded that many further heartbeats of each member."""
    counts, record_heartbeat = collections.Counter(), Registry.record_heartbeat

    def count_heartbeat(registry, heartbeat, timeout_s):
        counts[heartbeat.incarnation] += 1
        record_heartbeat(registry, heartbeat, timeout_s)

    monkeypatch.setattr(Registry, "record_heartbeat", count_heartbeat)
    incarnations = [link.registration.incarnation for link in host.links.values()]
    await wait_until(lambda: min(counts[key] for key in incarnations) >= minimum_count, 60)


async def test_slow_reply_arrives_through_the_relay_and_silences_no_member(
    cloud, host, monkeypatch
):
    [peer] = cloud.conductor.server.listener.peers
    transport, backlog = peer._transport, bytearray()
    peer._transport = mock.Mock(wraps=transport, write=backlog.extend)
    peer._send(Frame(FrameKind.REPLY, -1, "", 0, bytes(60_000)))
    watch = asyncio.create_task(host.links["network_agent"].call(WatchPorts(-1)))

    async def send_slowly():
        while True:
            transport.write(bytes([backlog.pop(0)]))
            await asyncio.sleep(0.02)

    sender = asyncio.create_task(send_slowly())
    await count_heartbeats(monkeypatch, host, 3)
    sender.cancel()
    peer._transport = transport
    transport.write(bytes(backlog))

    assert (await watch).ports == ()


async def test_relayed_call_outlasts_the_timeout_of_a_direct_one(cloud, host, monkeypatch):
    link, timeouts_s = host.links["network_agent"], []
    relay_peer = await link._route.get_peer()

    async def record_timeout(peer, request, timeout_s):
        timeouts_s.append((peer, timeout_s))

    monkeypatch.setattr(link, "_send", record_timeout)

    await link.call(WatchPorts(-1))

    assert timeouts_s == [(relay_peer, relay.RELAYED_CALL_TIMEOUT_S)]


async def test_relay_forwards_heartbeats_while_its_own_registration_fails(cloud, host, monkeypatch):
    registration = mock.AsyncMock(side_effect=ConnectionError)
    monkeypatch.setattr(Registry, "register", registration)

    await cloud.database.execute("DELETE FROM members WHERE component = 'compute_agent'")
    cloud.database.notify(VERSION_CHANNEL)

    await wait_until(lambda: registration.called)
    await count_heartbeats(monkeypatch, host, 2)
