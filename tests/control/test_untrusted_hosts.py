"""Nothing that one host sends affects another node."""

import random
import uuid
from types import SimpleNamespace
from unittest import mock

import msgspec
import pytest

from hitless.rpc import tasks
from hitless.rpc.peer import RemoteError, connect_tls
from hitless.rpc.tls import create_context
from hitless_cloud.compat import cap, validation
from hitless_cloud.compat.membership import (
    Heartbeat,
    HostHeartbeat,
    NodeDescription,
    Registration,
    RegistrationRefusedError,
    Retirement,
    VersionState,
)
from hitless_cloud.driver import acknowledgements
from hitless_cloud.releases.v5.messages import CODEC
from hitless_cloud.services import messages
from hitless_cloud.services.messages import WatchPorts, WatchRoutes
from tests.control import test_host_connections
from tests.support.control_plane import get_guests
from tests.support.waiting import wait_until

cloud = test_host_connections.cloud  # With heartbeat sessions.
BOUNDARY_TEXT = ("", "\0", "x" * 6000, "'\"\\{,}", "*routes", "host-1", "0.0.0.0", "a:99999")
BOUNDARY_NUMBERS = (-(1 << 63), -1, 0, 1 << 31, (1 << 63) - 1, 1 << 63, (1 << 64) - 1)
BOUNDARY_FLOATS = (-1.0, 5e-324, 1e308, float("inf"), float("nan"))


@pytest.fixture
def failures(monkeypatch):
    """The errors that would have ended a conductor. It must precede `cloud`."""
    errors = []
    monkeypatch.setattr(tasks, "exit_process", errors.append)
    return errors


@pytest.fixture
async def peer(failures, cloud):
    """A connection with the certificate of host-0."""
    context = create_context(cloud.issue_certificate("host-0", "host"), server_side=False)
    address, node = cloud.conductor.control.conductor_listen, cloud.conductor.context.node
    connection = await connect_tls(address, node, context, 60)
    yield connection
    connection.close()


async def call_method(peer, method, message, version=0):
    """Return the error's code, or None."""
    try:
        await peer.call(method, msgspec.msgpack.encode(message), version=version, timeout_s=60)
    except RemoteError as error:
        return error.code
    return None


def list_mutations(value, generator):
    """Yield copies of the decoded message `value`, each with one field at a boundary."""
    if isinstance(value, dict):
        for key, item in value.items():
            yield from ({**value, key: new} for new in list_mutations(item, generator))
    elif isinstance(value, list):
        yield value * 70
        for index, item in enumerate(value):
            for new in list_mutations(item, generator):
                yield [*value[:index], new, *value[index + 1 :]]
    elif isinstance(value, str):
        yield from BOUNDARY_TEXT
        yield from (value + "\0", value + generator.randbytes(3000).hex(), f"{{{value}}}")
    elif isinstance(value, float):
        yield from BOUNDARY_FLOATS
    elif isinstance(value, int) and not isinstance(value, bool):
        yield from BOUNDARY_NUMBERS


def list_samples(link, spec):
    """Return the method, the version and the content of each kind of message from a host."""
    guest_id, volume_id = spec.guest_id, spec.volume.volume_id
    heartbeat = Heartbeat("host-0:other", -1, 1)
    progress = messages.MigrationReport("migration", "aborted", 1.0, "failed", "detail")
    unlisted = msgspec.structs.replace(spec, guest_id=str(uuid.UUID(int=1)))
    requests = [
        messages.WatchHost(-1),
        WatchPorts(-1),
        WatchRoutes(-1),
        messages.ReportRoutes(1),
        messages.ReportPorts({guest_id: 1}),
        messages.ReportGuests((messages.GuestReport(guest_id, "running", 1.0, 1.0, progress),)),
        messages.ReportGuests(erased_volume_ids=(volume_id,)),
        messages.ReportGuests(events=(messages.GuestEvent(guest_id, "not_started"),)),
        messages.ReportGuests(
            unlisted_guests=(messages.UnlistedGuest(unlisted.guest_id, unlisted),)
        ),
        messages.ReportGuests(volume_usage=messages.VolumeUsage(1, (volume_id,))),
        messages.ReportGuests(unlisted_copy=messages.UnlistedCopy(guest_id, "migration")),
        HostHeartbeat((heartbeat,), 1.0),
    ]
    assert {type(item) for item in requests} == set(messages.CONDUCTOR_REQUESTS)
    membership = {
        "heartbeat": heartbeat,
        "retire": Retirement("host-0", "host-0:retired"),
        "register": msgspec.structs.replace(link.registration, incarnation="host-0:other"),
        "identify": "host-0:other",
    }
    return [(type(item).__name__, 5, CODEC.encode(item, 5)) for item in requests] + [
        (method, 0, msgspec.msgpack.encode(item)) for method, item in membership.items()
    ]


async def test_no_message_of_a_host_fails_a_statement_or_another_node(
    failures,
    cloud,
    peer,
    monkeypatch,
):
    host = await cloud.add_node("host-0", release=5, migration_mib_per_s=1.0)
    other = await cloud.add_node("host-1", release=5)
    guest_id = await cloud.run_server(host)
    spec = (await get_guests(host))[guest_id]
    network = await cloud.add_node("network-0", "network", release=5)
    await cloud.database.execute("UPDATE database_history SET base_revision = 1")  # It adopts.
    await call_method(peer, "identify", host.registration.incarnation)
    monkeypatch.setattr(messages, "WATCH_TIMEOUT_S", 0)
    generator, codes = random.Random(1), set()

    for method, version, content in list_samples(host, spec):
        for message in list_mutations(msgspec.msgpack.decode(content), generator):
            codes.add(code := await call_method(peer, method, message, version))
            assert code != "internal", (method, message)
            if method == "register" and code is None:
                await cloud.list_hosts({})
                assert len((await network.call(WatchRoutes(-1))).routes) == 1

    assert {None, "refused", "unreadable"} <= codes
    monkeypatch.setattr(messages, "WATCH_TIMEOUT_S", 60)
    other_id = await cloud.run_server(other)
    assert [port.guest_id for port in (await other.call(WatchPorts(-1))).ports] == [other_id]
    number = await cloud.database.fetch_value("SELECT max(sequence_number) FROM heartbeat_sessions")
    sql = "SELECT FROM heartbeat_sessions WHERE sequence_number > $1 + 1"
    await wait_until(lambda: cloud.database.fetch(sql, number))
    assert failures == []


@pytest.mark.parametrize(
    "heartbeat",
    [
        Heartbeat("host-0:" + "x" * 6000, 0, 0),
        Heartbeat("host-0:\0", 0, 0),
        Heartbeat("host-0:a", 0, 1 << 63),
    ],
    ids=["length", "nul", "epoch"],
)
async def test_heartbeat_out_of_range_is_refused(peer, heartbeat):
    assert await call_method(peer, "heartbeat", heartbeat) == "refused"
    assert await call_method(peer, "HostHeartbeat", HostHeartbeat((heartbeat,), 1), 5) == "refused"


def test_node_has_a_bounded_number_of_incarnations(monkeypatch):
    clock = SimpleNamespace(monotonic=lambda: 0)
    monkeypatch.setattr(validation, "time", clock)
    validator = validation.HeartbeatValidator()
    for index in range(validation.MAX_INCARNATION_COUNT):
        validator.check_heartbeat("a", Heartbeat(f"a:{index}", 0, 0))

    with pytest.raises(RemoteError, match="incarnations"):
        validator.check_heartbeat("a", Heartbeat("a:new", 0, 0))

    validator.check_heartbeat("a", Heartbeat("a:0", 0, 0))
    validator.check_heartbeat("b", Heartbeat("b:new", 0, 0))
    clock.monotonic = lambda: 60
    validator.check_heartbeat("a", Heartbeat("a:new", 0, 0))


@pytest.mark.parametrize("field", ["tunnel_address", "health_address", "migration_address"])
async def test_refused_registration_names_its_invalid_address(cloud, field):
    link = await cloud.add_node("host-0", release=5)
    node = NodeDescription("host-0", "host", "127.0.0.1:1", **{field: "host-0.tenant"})
    link.registration = Registration(node, "agent", "host-0:new", 5, False)

    with pytest.raises(RegistrationRefusedError, match=f"{field}='host-0.tenant' of host-0"):
        await link.register(sole=False)


async def test_stored_invalid_address_withdraws_only_its_hosts_routes(cloud):
    for name in "host-0", "host-1":
        await cloud.run_server(await cloud.add_node(name, release=5))
    network = await cloud.add_node("network-0", "network", release=5)
    await cloud.database.execute("UPDATE nodes SET tunnel_address = 'a.b' WHERE name = 'host-0'")

    for request in WatchRoutes(-1), WatchRoutes(-1, True, "0.0.0.0"):
        routes = (await network.call(request)).routes
        assert sorted(route.tunnel_address for route in routes) == ["", "10.2.0.2"]


@pytest.mark.parametrize(
    ("answer", "expected"), [("host-0:a", ["host-1"]), ("host-1:a", ["host-0", "host-1"])]
)
async def test_node_acknowledges_only_for_its_own_member(cloud, answer, expected):
    for name in "host-0", "host-1":
        await (await cloud.add_node(name, release=5)).close()
    await cloud.database.execute(
        "UPDATE members SET incarnation = node || ':a', acknowledged_epoch = 0"
        " WHERE node LIKE 'host-%'"
    )
    nodes = mock.AsyncMock()
    nodes.get_status.return_value.processes = [SimpleNamespace(incarnation="host-0:a")]
    nodes.query.return_value = msgspec.msgpack.encode(Heartbeat(answer, 1, 1))
    rows = [("host-0", "agent", "host-0:a")]

    await acknowledgements._ask_node_agents(
        nodes, cloud.database.transaction, VersionState(1, 4, 5, 4), rows
    )

    assert [row["node"] for row in await cloud.database.fetch(cap.UNACKNOWLEDGED_SQL)] == expected
