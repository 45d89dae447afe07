"""Connections that have no descriptor in the guest move too, whatever their peers do."""

import asyncio
import contextlib
import random
import socket

import pytest

from hitless_cloud.linux import packets
from hitless_cloud.linux.tcp_repair import TcpState
from hitless_lab.guest import protocol
from hitless_lab.guest.protocol import Operation, StreamEnding, Workload
from tests.migration.clients import Connection, connect
from tests.migration.cluster import run_cluster
from tests.migration.distant import DISTANT_ADDRESS, attach_distant_clients
from tests.migration.test_migration import list_guest_states
from tests.support.waiting import wait_until

SEED = 3
ROUND_TRIP_S = 0.12
OLD_HANDSHAKE_ANOMALIES = {"missing timestamp"}  # Of one that is unaccepted for over a second.


@pytest.fixture
async def clients(cluster):
    with attach_distant_clients(cluster, ROUND_TRIP_S) as clients:
        yield clients


async def start_guest(cluster):
    spec = await cluster.start_guest(8, Workload(SEED, connection_limit=400))
    (await connect(spec.address)).writer.close()
    return spec


async def request_stream(clients, address, size, client=None):
    """Return a connection that the guest closes after it has sent `size` bytes."""
    connection = await clients.connect((address, protocol.SERVICE_PORT), client)
    connection.writer.write(protocol.encode_request(Operation.STREAM, 1, size, StreamEnding.CLOSE))
    return connection


async def check_stream(connection, size, seed=SEED):
    content = await asyncio.wait_for(connection.reader.read(), 30)
    assert content[protocol.REPLY_HEADER_SIZE :] == protocol.compute_stream(seed, size)
    connection.writer.close()


async def check_migrations(cluster, spec, count):
    for _ in range(count):
        outcome = await cluster.migrate(spec)
        assert outcome.status == "switched", outcome


async def wait_for_state(cluster, spec, state):
    await wait_until(lambda: (state, False) in list_guest_states(cluster, spec))


async def migrate_under_short_connections(cluster, clients, rate_per_s):
    spec, generator = await start_guest(cluster), random.Random(SEED)

    async def download(size):
        await check_stream(await request_stream(clients, spec.address, size), size)

    async def migrate_repeatedly():
        await asyncio.sleep(0.6)
        await check_migrations(cluster, spec, 6)

    async with asyncio.TaskGroup() as tasks:
        migrations = tasks.create_task(migrate_repeatedly())
        for _ in range(60 * rate_per_s):
            if migrations.done():
                break
            tasks.create_task(download(generator.choice((0, 1000, 9000, 60_000))))
            await asyncio.sleep(1 / rate_per_s)
    await asyncio.sleep(2 * clients.round_trip_s)  # The last FINs are answered.
    assert clients.anomalies == set()


@pytest.mark.parametrize(("round_trip_s", "rate_per_s"), [(0.12, 20), (0.3, 100)])
async def test_distant_clients_open_short_connections(cluster, clients, round_trip_s, rate_per_s):
    clients.round_trip_s = round_trip_s
    await migrate_under_short_connections(cluster, clients, rate_per_s)


@pytest.mark.parametrize("size", [0, 100_000])
async def test_client_goes_offline_while_the_guest_closes(cluster, clients, size):
    spec, client = await start_guest(cluster), clients.create_socket()
    connection = await request_stream(clients, spec.address, size, client)
    await asyncio.sleep(ROUND_TRIP_S / 4)
    clients.offline_ports.add(client.getsockname()[1])
    await wait_for_state(cluster, spec, TcpState.FIN_WAIT1)
    await asyncio.sleep(3)  # The retransmissions back off.
    await check_migrations(cluster, spec, 2)
    clients.offline_ports.clear()
    await check_stream(connection, size)
    assert clients.anomalies == set()


@pytest.mark.parametrize("lost_packets", ["SYN-ACK", "ACK"])
async def test_half_open_connection_of_an_offline_client_moves(cluster, clients, lost_packets):
    spec, client = await start_guest(cluster), clients.create_socket()
    port = client.getsockname()[1]
    if lost_packets == "SYN-ACK":
        clients.unreachable_ports.add(port)
    clients.half_open_ports.add(port)
    request = asyncio.create_task(request_stream(clients, spec.address, 5000, client))
    await wait_until(lambda: port in clients.offline_ports)
    await check_migrations(cluster, spec, 2)
    assert (TcpState.SYN_RECV, False) in list_guest_states(cluster, spec)
    assert request.done() == (lost_packets == "ACK")
    clients.offline_ports.clear()
    clients.unreachable_ports.clear()
    await check_stream(await request, 5000)
    assert clients.anomalies <= OLD_HANDSHAKE_ANOMALIES


async def test_client_that_closes_after_the_migration_is_not_reset(cluster, clients):
    spec = await start_guest(cluster)
    connection = await request_stream(clients, spec.address, 1000)
    await wait_for_state(cluster, spec, TcpState.FIN_WAIT2)
    await check_migrations(cluster, spec, 1)
    await check_stream(connection, 1000)
    # Without the client's FIN, that state lasts for 60 s.
    await wait_until(
        lambda: (TcpState.FIN_WAIT2, False) not in list_guest_states(cluster, spec), 30
    )
    await asyncio.sleep(2 * ROUND_TRIP_S)
    assert clients.anomalies == set()


@contextlib.asynccontextmanager
async def fill_accept_queue(cluster, clients, buffer_kib=128):
    """Yield a guest that accepts nothing during the block. Each echo is checked afterwards."""
    workload = Workload(connection_limit=40, socket_buffer_kib=buffer_kib, queues_connections=True)
    spec = await cluster.start_guest(8, workload)
    idle_connections = [await connect(spec.address) for _ in range(40)]
    sizes = (0, 1, 500, 5000, (buffer_kib or 128) << 12)  # The last one fills the window.
    contents = [random.Random(size).randbytes(size) for size in sizes * 8]
    address = (spec.address, protocol.RAW_ECHO_PORT)
    connections = await asyncio.gather(*(clients.connect(address) for _ in contents))
    for index, (connection, content) in enumerate(zip(connections, contents, strict=True)):
        connection.writer.write(content)
        if index % 2:
            connection.writer.write_eof()
    await asyncio.sleep(1.5)  # The receive windows fill.
    states = {(TcpState.ESTABLISHED, False), (TcpState.CLOSE_WAIT, False)}
    assert states <= list_guest_states(cluster, spec)
    yield spec
    assert states <= list_guest_states(cluster, spec)
    for connection in idle_connections:
        connection.writer.close()
    async with asyncio.timeout(40):
        for connection, content in zip(connections, contents, strict=True):
            connection.writer.write_eof()
            assert await connection.reader.read() == content
            connection.writer.close()
    assert clients.anomalies <= OLD_HANDSHAKE_ANOMALIES


@pytest.mark.parametrize("buffer_kib", [0, 2, 128])
async def test_accept_queue_moves_with_its_data(cluster, clients, buffer_kib):
    clients.round_trip_s = 0.02
    async with fill_accept_queue(cluster, clients, buffer_kib) as spec:
        await check_migrations(cluster, spec, 3)


async def test_accept_queue_survives_an_abort_and_then_a_crash_of_the_source(guest_path):
    """The destination needs no packet from the source after the checkpoint."""
    patches = (
        "intercept(record.Decision, 'record_switch', die, after=True)",
        "intercept(sockets, 'install_sockets', fail)",
    )
    async with run_cluster(guest_path, patches=patches) as cluster:
        with attach_distant_clients(cluster, 0.02) as clients:
            async with fill_accept_queue(cluster, clients) as spec:
                for host in cluster.hosts:
                    host.arm_patch()
                assert (await cluster.migrate(spec)).status == "aborted"
                await check_migrations(cluster, spec, 1)
                assert not cluster.hosts[0].is_patch_armed()


CRASH_PATCH = """
from hitless_cloud.linux.accept_ring import AcceptRing
from hitless_cloud.services.hypervisor.migration.sockets.rebuild_log import RebuildLog
calls = []
def count_call():
    calls.append(None)
    die() if len(calls) == {call_count} else open(MARKER, "w").close()
intercept({target}, count_call, after={after})
"""


@contextlib.asynccontextmanager
async def run_crashing_cluster(guest_path, target, call_count, after):
    patch = CRASH_PATCH.format(target=target, call_count=call_count, after=after)
    async with run_cluster(guest_path, patches=(patch, "")) as cluster:
        with attach_distant_clients(cluster, 0.02) as clients:
            yield cluster, clients


async def crash_source(cluster, spec):
    cluster.hosts[0].arm_patch()
    assert (await cluster.migrate(spec)).detail == "the source's hypervisor restarted"


@pytest.mark.parametrize(
    "crash_point",
    [
        ("AcceptRing, 'accept_connection'", 5, True),
        ("AcceptRing, 'discard_connection'", 4, False),
        ("tcp_repair, 'build_peer_segment'", 3, False),
        ("sockets, 'replay_handshake'", 3, False),
        ("sockets, '_reserve_receive_buffer'", 3, False),  # After the SYN.
        ("sockets, 'replay_handshake'", 5, True),
    ],
    ids=str,
)
async def test_accept_queue_survives_a_crash_while_it_is_rebuilt(guest_path, crash_point):
    async with (
        run_crashing_cluster(guest_path, *crash_point) as (cluster, clients),
        fill_accept_queue(cluster, clients) as spec,
    ):
        await crash_source(cluster, spec)


@pytest.mark.parametrize(
    "crash_point",
    [
        ("RebuildLog, 'add_entry'", 4, False),  # Part of the data is acknowledged.
        ("sockets, 'create_socket'", 1, False),
        ("tcp_repair, '_fill_queue'", 3, False),  # Closing it now would truncate the stream.
        ("sockets, 'create_socket'", 1, True),
    ],
    ids=str,
)
async def test_closed_connection_survives_a_crash_while_it_is_rebuilt(guest_path, crash_point):
    async with run_crashing_cluster(guest_path, *crash_point) as (cluster, clients):
        spec = await cluster.start_guest(8, Workload(SEED, socket_buffer_kib=512))
        (await connect(spec.address)).writer.close()
        client, size = clients.create_socket(), 400_000
        client.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4096)
        await asyncio.get_running_loop().sock_connect(client, (spec.address, protocol.SERVICE_PORT))
        client.send(protocol.encode_request(Operation.STREAM, 1, size, StreamEnding.CLOSE))
        await wait_for_state(cluster, spec, TcpState.FIN_WAIT1)
        await asyncio.sleep(0.2)  # The client's window closes.
        await crash_source(cluster, spec)
        clients.round_trip_s = 0
        await check_stream(Connection(*await asyncio.open_connection(sock=client)), size)
        assert clients.anomalies == set()


WINDOW_PROBE_PATCH = """
from hitless_cloud.services.hypervisor.migration.sockets.interception import IsolatedConnection
probe = IsolatedConnection.probe
def return_window_probe_once(self):
    reply = probe(self)
    if reply and os.path.exists(MARKER):
        os.unlink(MARKER)
        return reply._replace(sequence=reply.sequence - 1)
    return reply
IsolatedConnection.probe = return_window_probe_once
"""


async def test_window_probe_of_a_closed_connection_is_not_taken_for_its_reply(guest_path):
    async with run_cluster(guest_path, patches=(WINDOW_PROBE_PATCH, "")) as cluster:
        spec = await cluster.start_guest(8, Workload(SEED, socket_buffer_kib=512))
        (await connect(spec.address)).writer.close()
        with socket.socket() as client:
            client.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4096)
            client.connect((spec.address, protocol.SERVICE_PORT))
            client.send(protocol.encode_request(Operation.STREAM, 1, 400_000, StreamEnding.CLOSE))
            await wait_for_state(cluster, spec, TcpState.FIN_WAIT1)
            await asyncio.sleep(0.2)  # The client's window closes.
            cluster.hosts[0].arm_patch()
            await check_migrations(cluster, spec, 1)
            assert not cluster.hosts[0].is_patch_armed()
            await check_stream(Connection(*await asyncio.open_connection(sock=client)), 400_000)


async def test_more_orphans_than_the_descriptor_store_takes(cluster):
    spec, size = await start_guest(cluster), 20_000
    with attach_distant_clients(cluster, 0.02) as clients:
        sockets = [clients.create_socket() for _ in range(260)]
        for client in sockets:
            client.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4096)
            await asyncio.get_running_loop().sock_connect(client, (spec.address, 7000))
            client.send(protocol.encode_request(Operation.STREAM, 1, size, StreamEnding.CLOSE))
        await asyncio.sleep(0.5)
        await check_migrations(cluster, spec, 1)
        connections = [Connection(*await asyncio.open_connection(sock=item)) for item in sockets]
        await asyncio.gather(*(check_stream(connection, size) for connection in connections))


async def test_syn_flood_does_not_prevent_a_migration(cluster, clients):
    spec = await start_guest(cluster)
    connection = await clients.connect((spec.address, protocol.SERVICE_PORT))
    migration = asyncio.create_task(check_migrations(cluster, spec, 1))
    with socket.socket(type=socket.SOCK_RAW, proto=socket.IPPROTO_RAW) as sender:
        for port in range(1000, 21_000):
            clients.unreachable_ports.add(port)
            addresses = (DISTANT_ADDRESS, port), (spec.address, protocol.SERVICE_PORT)
            packet = packets.build_tcp_segment(*addresses, port, 0, packets.TCP_SYN, 1000)
            sender.sendto(packet, (spec.address, 0))
            if port > 1600:
                await asyncio.sleep(0.001)
            if migration.done():
                break
    await migration
    assert (await connection.call(Operation.ECHO, 5)).first == 5
