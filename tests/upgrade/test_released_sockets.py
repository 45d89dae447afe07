"""A released hypervisor and this checkout's restore each other's sockets."""

import asyncio

from hitless_cloud.linux.tcp_repair import TcpState
from tests.migration.test_guest_state import execute, run_scripted_guest
from tests.upgrade.test_released_hypervisor import use_released_bundle

UDP_STATEMENTS = """
move_socket(bind_udp(("", 9000)), 101)
open_socket(101).setsockopt(socket.SOL_UDP, 103, 100)  # UDP_SEGMENT
open_socket(101).sendto(b"x", ("127.0.0.1", 9000))
"""
READ_UDP_STATE = "result = [open_socket(101).getsockopt(17, 103), len(open_socket(101).recv(9))]"
CLOSE_LOCAL_SERVER = """
for target, size in ((101, 0), (102, 7)):
    client, server = connect_pair()
    server.sendall(bytes(size))
    server.close()
    move_socket(client, target)
"""
READ_STATES = "result = [open_socket(n).getsockopt(6, socket.TCP_INFO, 1)[0] for n in (101, 102)]"
CREATE_PLAIN_SOCKETS = """
client, server = connect_pair()
client.sendall(bytes(7))
move_socket(client, 102)
move_socket(server, 103)
move_socket(socket.create_server(("", 9000), reuse_port=True), 104)
"""
START_REFUSED_CONNECT = """
s = socket.socket()
s.setblocking(False)
s.connect_ex(("127.0.0.1", 9))
move_socket(s, 101)
"""


async def test_sockets_move_to_a_released_hypervisor_and_back():
    async with run_scripted_guest() as (cluster, spec):
        use_released_bundle(cluster.hosts[1])
        assert (await cluster.hosts[1].switch_release(2)).state == "succeeded"
        assert await execute(spec, UDP_STATEMENTS) is None
        for _ in range(2):
            assert (await cluster.migrate(spec)).status == "switched"
        assert await execute(spec, READ_UDP_STATE) == [100, 1]
        assert await execute(spec, "os.close(101)") is None
        assert await execute(spec, CREATE_PLAIN_SOCKETS) is None
        assert (await cluster.migrate(spec)).status == "switched"
        assert await execute(spec, START_REFUSED_CONNECT) is None
        assert (await cluster.migrate(spec)).status == "switched"
        assert await execute(spec, "result = read_sizes(103)") == [7]
        assert "ConnectionRefusedError" in await execute(spec, "read_sizes(101)")


async def test_half_closed_loopback_connection_moves_to_a_released_hypervisor():
    async with run_scripted_guest() as (cluster, spec):
        use_released_bundle(cluster.hosts[1])
        assert (await cluster.hosts[1].switch_release(2)).state == "succeeded"
        assert await execute(spec, CLOSE_LOCAL_SERVER) is None
        outcome = await cluster.migrate(spec)
        assert outcome.status == "switched", outcome
        assert await execute(spec, READ_STATES) == [TcpState.CLOSE_WAIT] * 2
        assert (await cluster.migrate(spec)).status == "switched"
        await asyncio.sleep(0.5)  # The ACK of the FIN is delayed, and could get a RST.
        assert await execute(spec, READ_STATES) == [TcpState.CLOSE_WAIT] * 2
        sizes = await execute(spec, "result = [read_sizes(101), read_sizes(102)]")
        assert sizes == [[0], [7, 0]]
