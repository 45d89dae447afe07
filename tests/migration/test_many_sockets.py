"""Worker processes share a guest's connections, and release 4 reads what it must."""

import contextlib

import msgspec
import pytest

from hitless_cloud.linux.tcp_repair import UrgentMark
from hitless_cloud.releases.v1 import checkpoint as first_format
from hitless_cloud.releases.v5.messages import CODEC
from hitless_cloud.services.hypervisor.migration.protocol.messages import Checkpoint, SocketState
from hitless_cloud.services.hypervisor.migration.sockets import checkpoint as sockets
from hitless_cloud.services.hypervisor.migration.sockets.rebuild_log import Rebuild, RebuildLog
from hitless_cloud.services.hypervisor.migration.sockets.workers import MIN_SOCKET_COUNT
from hitless_lab.guest.protocol import Operation, Workload
from tests.migration.clients import Load, connect
from tests.migration.cluster import run_cluster

SEED, ADDRESS = 7, ("10.0.0.1", 1)
WORKERS = """
import threading
from hitless_cloud.linux import libc
from hitless_cloud.services.hypervisor.migration.sockets.workers import SocketWorkers
"""
# Fails unless the workers have taken almost every socket.
CHECK_SHARE = """
read_sockets = sockets.read_sockets
def read_few_sockets(guest, inodes, *arguments, **keywords):
    assert len(inodes) < 32
    return read_sockets(guest, inodes, *arguments, **keywords)
sockets.read_sockets = read_few_sockets
"""
KILL_WORKER_IN_REPAIR_MODE = """
import socket
read_connections = SocketWorkers.read_connections
def read_with_dead_worker(self, inodes, deadline, **keywords):
    SocketWorkers.read_connections = read_connections
    with socket.socket(fileno=libc.pidfd_getfd(self._guest.pidfd, list(inodes)[99])) as connection:
        connection.setsockopt(socket.SOL_TCP, 19, 1)  # TCP_REPAIR.
    self._processes[0].kill()
    return read_connections(self, inodes, deadline, **keywords)
SocketWorkers.read_connections = read_with_dead_worker
"""
DIE_WHILE_WORKERS_READ = (
    "intercept(SocketWorkers, 'read_connections', threading.Timer(0.004, die).start)"
)


@contextlib.asynccontextmanager
async def run_connected_guest(guest_path, patches):
    """Check all connections at the end of the block."""
    patches = [WORKERS + patch for patch in patches]
    async with run_cluster(guest_path, patches=patches, release=5) as cluster:
        spec = await cluster.start_guest(8, Workload(SEED, connection_limit=MIN_SOCKET_COUNT + 64))
        connections = [await connect(spec.address) for _ in range(MIN_SOCKET_COUNT)]
        try:
            async with Load(spec.address, SEED):
                yield cluster, spec
            for index, connection in enumerate(connections):
                assert (await connection.call(Operation.ECHO, index)).first == index
        finally:
            for connection in connections:
                connection.writer.close()


async def test_workers_move_idle_and_busy_connections(guest_path):
    async with run_connected_guest(guest_path, (CHECK_SHARE, CHECK_SHARE)) as (cluster, spec):
        for _ in range(2):
            outcome = await cluster.migrate(spec)
            assert outcome.status == "switched", outcome


@pytest.mark.parametrize(
    "patch", [KILL_WORKER_IN_REPAIR_MODE, DIE_WHILE_WORKERS_READ], ids=["worker", "hypervisor"]
)
async def test_connections_survive_a_death_while_workers_read_them(guest_path, patch):
    async with run_connected_guest(guest_path, (patch, "")) as (cluster, spec):
        cluster.hosts[0].arm_patch()
        assert (await cluster.migrate(spec)).status == "aborted"


def test_typed_state_has_the_reserved_option_names_of_release_4():
    codec = first_format.add_checkpoint_format(CODEC, versions=(4,))
    fields = (3, "tcp", True, ADDRESS, None, {"no_delay": b"1"}, (1, 2), 0, None, None, None, ())
    checkpoint = Checkpoint([SocketState(*fields, 2, UrgentMark(5, True), True, 111, 0, 258)])
    (state,) = msgspec.msgpack.decode(
        codec.encode(checkpoint, 4), type=first_format.Checkpoint
    ).sockets
    assert state.options == {
        "no_delay": b"1",
        "duplicate_of": b"\x02",
        "urgent_mark": b"\x92\x05\xc3",
        "fin_before_reset": b"",
        "pending_error": b"\x6f",
        "shutdown": b"\x00",
        "window_clamp": b"\x02\x01\x00\x00",
    }
    for version in (4, 5):
        assert codec.decode(codec.encode(checkpoint, version), Checkpoint, version) == checkpoint
    with pytest.raises(ValueError, match="connection_batches"):
        codec.encode(Checkpoint([], (b"",)), 4)


def test_release_4_reads_the_states_of_a_rebuild_log(tmp_path):
    connection = sockets.describe_finished_connection(1, 2, "fin", None)
    state = sockets.describe_orphan(ADDRESS, ADDRESS, connection, [b"packet"])
    (log := RebuildLog(tmp_path, "migration")).create()
    log.add_entry((ADDRESS, ADDRESS), Rebuild(state=state))
    (path,) = tmp_path.iterdir()
    entry_type = tuple[object, dict[str, first_format.SocketState]]
    _, entry = msgspec.msgpack.decode(path.read_bytes()[4:], type=entry_type)
    assert (entry["state"].connection, entry["state"].datagrams) == (connection, state.datagrams)
    (log := RebuildLog(tmp_path, "migration")).load()
    assert log.unfinished[ADDRESS, ADDRESS].state == state
