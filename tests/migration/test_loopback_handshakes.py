"""Connections that a guest has opened to itself, and has not accepted, move or delay the switch."""

import pytest

from tests.migration.test_connections import CRASH_PATCH, crash_source
from tests.migration.test_guest_state import execute, run_scripted_guest
from tests.migration.test_socket_groups import (
    ACCEPT,
    FAIL_INSTALL,
    abort_and_migrate,
    check_migration_waits,
)

CREATE_CONNECTIONS = """
listener = socket.create_server(("", 9000))
hosts = ("127.0.0.1", os.environ["HITLESS_GUEST_ADDRESS"], "127.0.0.1", "127.0.0.1", "127.0.0.1")
clients = []
for host, size in zip(hosts, (0, 100, 40_000, 200, 300)):
    clients.append(socket.create_connection((host, 9000)))
    clients[-1].sendall(bytes(size))
clients.pop().setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
clients.pop().close()
for target, connection in enumerate([listener, *clients], 101):
    move_socket(connection, target)
"""
# A recovery changes the order of the queue.
ACCEPT_BY_SIZE = """
import fcntl, termios
for _ in range(5):
    accepted = open_socket(101).accept()[0]
    size = int.from_bytes(fcntl.ioctl(accepted, termios.FIONREAD, bytes(4)), "little")
    move_socket(accepted, 110 + (0, 100, 40_000, 200, 300).index(size))
"""
EXCHANGE_DATA = """
result = []
for index in range(3):
    os.write(102 + index, b"x")
    os.write(110 + index, b"reply")
    result.append([sum(read_sizes(110 + index)), sum(read_sizes(102 + index))])
"""


async def check_connections(spec):
    assert await execute(spec, ACCEPT_BY_SIZE) is None
    assert await execute(spec, EXCHANGE_DATA) == [[1, 5], [101, 5], [40_001, 5]]
    assert await execute(spec, "result = read_sizes(113)") == [200, 0]
    assert await execute(spec, "result = len(os.read(114, 999))") == 300
    assert "ConnectionResetError" in await execute(spec, "read_sizes(114)")


async def test_idle_connections_move():
    async with run_scripted_guest(FAIL_INSTALL) as (cluster, spec):
        assert await execute(spec, CREATE_CONNECTIONS) is None
        await abort_and_migrate(cluster, spec)
        await check_connections(spec)


@pytest.mark.parametrize("target", ["sockets, 'create_time_wait'", "sockets, 'replay_handshake'"])
async def test_connections_survive_a_crash_while_they_are_rebuilt(target):
    patch = CRASH_PATCH.format(target=target, call_count=4, after=False)
    async with run_scripted_guest((patch, "")) as (cluster, spec):
        assert await execute(spec, CREATE_CONNECTIONS) is None
        await crash_source(cluster, spec)
        await check_connections(spec)


CREATE_SENDING_CONNECTION = """
listener = socket.create_server(("127.0.0.1", 0))
client = socket.socket()
client.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, 100_000)
client.connect(listener.getsockname())
result = client.send(bytes(1 << 20), socket.MSG_DONTWAIT)
move_socket(listener, 101)
move_socket(client, 102)
"""


async def test_migration_waits_while_the_client_has_unsent_data():
    async with run_scripted_guest() as (cluster, spec):
        size = await execute(spec, CREATE_SENDING_CONNECTION)
        statements = ACCEPT.format(103) + f"; assert sum(read_sizes(103)) == {size}"
        await check_migration_waits(cluster, spec, statements)
