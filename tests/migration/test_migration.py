"""Migrations between two real hypervisors, observed by the guest's clients."""

import asyncio
import os
import signal
import socket
import subprocess
import time

import pytest

from hitless_cloud.linux import libc, tcp_diag
from hitless_cloud.linux.tcp_repair import TcpState
from hitless_lab.guest import protocol
from hitless_lab.guest.protocol import Operation, StreamEnding, Workload
from tests.migration.clients import Connection, Load, connect
from tests.migration.cluster import run_cluster
from tests.support.waiting import wait_until


def list_guest_states(cluster, spec):
    pid = cluster.locations[spec.guest_id].find_guest_pids()[spec.guest_id]
    return {(entry.state, entry.has_descriptor) for entry in tcp_diag.list_sockets(pid)}


def read_sent_size(host):
    statistics = open(f"/proc/{host.process.pid}/net/dev").read()  # noqa: SIM115
    return int(statistics.partition("migration:")[2].split()[8])


async def wait_for_activity(cluster, spec, condition):
    async def get_matching_report():
        report = await cluster.locations[spec.guest_id].get_report(spec)
        return report if report.dirty_mib_per_s is not None and condition(report) else None

    return await wait_until(get_matching_report)


async def test_guest_under_load_migrates_between_releases(cluster):
    """Release 1 to 1, then new to old and old to new."""
    spec = await cluster.start_guest(16, Workload(7, 8, 0.4))
    async with Load(spec.address, 7):
        assert (await cluster.migrate(spec)).status == "switched"
        assert (await cluster.hosts[1].switch_release(2)).state == "succeeded"
        for _ in range(2):
            assert (await cluster.migrate(spec)).status == "switched"


async def test_large_guest_migrates_over_several_streams(guest_path):
    async with run_cluster(guest_path, link_mib_per_s=0) as cluster:
        spec = await cluster.start_guest(200, Workload(0, 30, 0.2))
        async with Load(spec.address):
            assert (await cluster.migrate(spec)).status == "switched"


def read_flow_buffer_size(pid):
    with open(os.pidfd_open(pid), "rb", buffering=0) as pidfd:
        for descriptor in map(int, os.listdir(f"/proc/{pid}/fd")):
            if os.readlink(f"/proc/{pid}/fd/{descriptor}").startswith("socket:"):
                with socket.socket(fileno=libc.pidfd_getfd(pidfd.fileno(), descriptor)) as item:
                    if item.type == socket.SOCK_DGRAM and (
                        item.getsockname()[1] == protocol.BULK_PORT
                    ):
                        return item.getsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF)
    raise LookupError(f"PID {pid} has no UDP socket on port {protocol.BULK_PORT}")


async def check_backlog_delivery(cluster, replacement):
    """`replacement` is that of the destination's hypervisor, while the buffer is enlarged."""
    datagram_count, bodies = 10_000, protocol.compute_datagram_bodies(0, 1400, is_echoed=False)
    spec = await cluster.start_guest(8, Workload(bulk_flow_count=1))
    connection = await connect(spec.address)
    migration = await cluster.start_migration(spec)
    assert (await migration.wait_for_outcome()).status == "switched"
    await connection.call(Operation.ECHO)  # Through the source, until the route changes.
    guest_pid = migration.destination.find_guest_pids()[spec.guest_id]
    buffer_size = read_flow_buffer_size(guest_pid)
    assert buffer_size < datagram_count * 1400
    source_pid = await migration.source.get_hypervisor_pid()
    for pid in (guest_pid, source_pid):
        os.kill(pid, signal.SIGSTOP)
    with socket.socket(type=socket.SOCK_DGRAM) as sender:
        for sequence in range(datagram_count):
            datagram = sequence.to_bytes(8, "little") + bodies[sequence % len(bodies)]
            sender.sendto(datagram, (spec.address, protocol.BULK_PORT))
    os.kill(source_pid, signal.SIGCONT)
    # The guest's kernel accepts this connection, whose SYN is behind the backlog.
    (await asyncio.open_connection(spec.address, protocol.SERVICE_PORT))[1].close()
    if replacement == "crash":
        await migration.destination.kill_hypervisor()
    elif replacement == "handoff":
        assert (await migration.destination.switch_release(2)).state == "succeeded"
    os.kill(guest_pid, signal.SIGCONT)
    await migration.finish()

    async def has_received_all():
        flow = protocol.decode_flow((await connection.call(Operation.READ_FLOW)).payload)
        assert (flow.overflow_count, flow.reordered_count) == (0, 0)
        return flow.received_count == datagram_count

    await wait_until(has_received_all)
    await wait_until(lambda: read_flow_buffer_size(guest_pid) == buffer_size)
    await wait_until(lambda: not any(migration.destination.directory.rglob("receive-buffers-*")))


@pytest.mark.parametrize("replacement", ["none", "crash", "handoff"])
async def test_backlog_larger_than_the_receive_buffer_reaches_a_stopped_guest(cluster, replacement):
    await check_backlog_delivery(cluster, replacement)


async def test_concurrent_migrations_with_many_connections(cluster):
    specs = [await cluster.start_guest(8, Workload(connection_limit=320)) for _ in range(3)]
    await connect(specs[0].address)
    connections = [await connect(specs[0].address) for _ in range(300)]
    async with Load(specs[1].address), Load(specs[2].address, bulk=False):
        outcomes = await asyncio.gather(*(cluster.migrate(s, link_mib_per_s=33) for s in specs))
    assert [outcome.status for outcome in outcomes] == ["switched"] * 3
    for index, connection in enumerate(connections):
        assert (await connection.call(Operation.ECHO, index)).first == index


@pytest.mark.parametrize("peer_half_closed", [False, True])
async def test_connection_closed_with_unsent_data_moves(cluster, peer_half_closed):
    spec = await cluster.start_guest(workload=Workload(3))
    await connect(spec.address)
    size = 150_000
    with socket.socket() as client:
        client.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 16384)
        client.connect((spec.address, protocol.SERVICE_PORT))
        client.sendall(protocol.encode_request(Operation.STREAM, 1, size, StreamEnding.CLOSE))
        if peer_half_closed:
            client.shutdown(socket.SHUT_WR)
        orphans = {(s, False) for s in (TcpState.FIN_WAIT1, TcpState.CLOSING, TcpState.LAST_ACK)}
        await wait_until(lambda: orphans & list_guest_states(cluster, spec))
        for _ in range(2):
            assert (await cluster.migrate(spec)).status == "switched"
            assert orphans & list_guest_states(cluster, spec)
        client.settimeout(10)
        content = await asyncio.to_thread(client.makefile("rb").read)
    assert content[protocol.REPLY_HEADER_SIZE :] == protocol.compute_stream(3, size)


async def test_switchover_waits_for_a_half_open_connection(cluster):
    spec = await cluster.start_guest()
    await connect(spec.address)
    rule = "add table ip test; add chain ip test out { type filter hook output priority 0; }; "
    rule += "add rule ip test out tcp sport 4000 tcp flags & syn == 0 drop"
    subprocess.run(["nft", rule], check=True)
    pid = cluster.hosts[0].find_guest_pids()[spec.guest_id]
    address = (spec.address, protocol.SERVICE_PORT)
    # The switchover waits only until the guest repeats its SYN-ACK, a second after the SYN.
    earliest_repetition_time = time.monotonic() + 1
    connection = Connection(*await asyncio.open_connection(*address, local_addr=("0.0.0.0", 4000)))
    assert TcpState.SYN_RECV in {entry.state for entry in tcp_diag.list_sockets(pid)}
    migration = await cluster.start_migration(spec)
    await asyncio.sleep(0.5)
    state = (await migration.source.get_report(spec)).state
    assert state == "running" or time.monotonic() > earliest_repetition_time
    subprocess.run(["nft", "delete table ip test"], check=True)
    assert (await migration.finish()).status == "switched"
    assert (await connection.call(Operation.ECHO, 5)).first == 5


async def test_guest_clock_and_peer_probes_continue(cluster):
    spec, peer = await cluster.start_guest(), await cluster.start_guest()
    connection = await connect(spec.address)
    await connect(peer.address)
    for host, other in (cluster.hosts, reversed(cluster.hosts)):
        host.run(f"ip route add 10.9.0.0/24 via {other.address}")
    await connection.call(Operation.SET_SAMPLING, 1000)
    await connection.call(
        Operation.PROBE_PEER, int.from_bytes(socket.inet_aton(peer.address)), 5000
    )
    start_ns, before = time.monotonic_ns(), await connection.get_status()
    assert (await cluster.migrate(spec)).status == "switched"
    middle = await connection.get_status()

    async def get_later_status():
        status = await connection.get_status()
        has_reply = status.probe_received_count > middle.probe_received_count
        return status if has_reply and status.work_count > middle.work_count else None

    after = await wait_until(get_later_status)
    assert 0 < after.clock_ns - before.clock_ns <= time.monotonic_ns() - start_ns + 10**6
    assert middle.work_count > before.work_count
    assert middle.probe_received_count > 0


async def test_busy_guest_is_refused_before_any_copy_and_moves_once_quiet(guest_path):
    async with run_cluster(guest_path, link_mib_per_s=20) as cluster:
        spec = await cluster.start_guest(16, Workload(0, 60, 0.75))
        connection = await connect(spec.address)
        report = await wait_for_activity(cluster, spec, lambda report: report.dirty_mib_per_s > 20)
        assert report.working_set_mib == pytest.approx(12, abs=1)
        outcome = await cluster.migrate(spec)
        assert (outcome.status, outcome.reason) == ("aborted", "not_converging")
        assert read_sent_size(cluster.hosts[0]) < 1 << 16
        await connection.call(Operation.SET_DIRTY_RATE, 100)
        assert (await cluster.migrate(spec)).status == "switched"


ONE_SAMPLE_PATCH = """
from hitless_cloud.services.hypervisor.migration.memory import monitor
from hitless_cloud.services.hypervisor.migration.protocol import process
monitor._MAX_CPU_SHARE, process._MAX_SAMPLE_AGE_S = 1e-9, 0
"""


async def test_guest_that_became_busy_after_an_old_sample_is_refused_before_any_copy(guest_path):
    async with run_cluster(guest_path, 10, (ONE_SAMPLE_PATCH, "")) as cluster:
        spec = await cluster.start_guest(16)
        connection = await connect(spec.address)
        await wait_for_activity(cluster, spec, lambda _: True)
        await connection.call(Operation.SET_DIRTY_RATE, 60 << 10, 750_000)

        async def has_written():
            return (await connection.get_status()).dirtied_page_count > 1000

        await wait_until(has_written)
        assert (await cluster.migrate(spec)).reason == "not_converging"
        assert read_sent_size(cluster.hosts[0]) < 1 << 16


async def test_copy_that_does_not_converge_is_aborted(guest_path):
    """The link is slower than the bandwidth that the migration was admitted with."""
    async with run_cluster(guest_path, link_mib_per_s=16) as cluster:
        spec = await cluster.start_guest(8, Workload(0, 64, 0.75))
        async with Load(spec.address, bulk=False):
            outcome = await cluster.migrate(spec, link_mib_per_s=1000)
        assert (outcome.status, outcome.reason) == ("aborted", "not_converging")
        assert outcome.copied_mib < 8 * 8


async def test_guest_on_a_slower_path_than_admitted_takes_a_longer_pause(guest_path):
    """Its working set takes 125 ms, which is above the planner's limit and within the promise."""
    async with run_cluster(guest_path, link_mib_per_s=16) as cluster:
        spec = await cluster.start_guest(8, Workload(0, 64, 0.26))
        async with Load(spec.address, bulk=False):
            outcome = await cluster.migrate(spec, link_mib_per_s=1000)
        assert outcome.status == "switched", outcome


async def test_throttling_lets_a_guest_at_the_link_rate_converge(guest_path):
    async with run_cluster(guest_path, link_mib_per_s=20) as cluster:
        spec = await cluster.start_guest(8, Workload(0, 21, 0.9))
        connection = await connect(spec.address)
        outcome = await cluster.migrate(spec, max_throttle_ratio=0.4)
        assert outcome.status == "switched", outcome
        assert (await connection.call(Operation.CHECK_MEMORY)).first == 0
