"""A released hypervisor restores the sockets that it can, and refuses the others."""

import asyncio

import pytest

from hitless_cloud.linux.tcp_repair import TcpState
from tests.migration.test_guest_state import execute, run_scripted_guest
from tests.support.known_issues import expect_known_issue, mark_known_issue
from tests.upgrade import test_released_hypervisor
from tests.upgrade.released_lab import COMMIT, SECOND_COMMIT

# Each statement creates state that a released build would lose. The key names it.
NEW_STATES = {
    "UDP_SEGMENT": "open_socket(101).setsockopt(socket.SOL_UDP, 103, 100)",
    "loopback_queue": "open_socket(101).sendto(b'x', ('127.0.0.1', 9000))",
}
SHORT_WAIT = """
from hitless_cloud.services.hypervisor.migration.protocol import process
process.TRANSFERABLE_TIMEOUT_S = 2
"""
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


@pytest.mark.parametrize("commit", [COMMIT, SECOND_COMMIT])
async def test_sockets_move_to_a_released_hypervisor_and_back(commit, monkeypatch):
    monkeypatch.setattr(test_released_hypervisor, "COMMIT", commit)
    async with run_scripted_guest((SHORT_WAIT, "")) as (cluster, spec):
        test_released_hypervisor.use_released_bundle(cluster.hosts[1])
        assert (await cluster.hosts[1].switch_release(2)).state == "succeeded"
        for name, statements in NEW_STATES.items():
            assert await execute(spec, "move_socket(bind_udp(('', 9000)), 101)") is None
            assert await execute(spec, statements) is None
            outcome = await cluster.migrate(spec)
            assert (outcome.reason, name in outcome.detail) == ("not_migratable", True), outcome
            assert await execute(spec, "os.close(101)") is None
        assert await execute(spec, CREATE_PLAIN_SOCKETS) is None
        assert (await cluster.migrate(spec)).status == "switched"
        assert await execute(spec, START_REFUSED_CONNECT) is None
        assert (await cluster.migrate(spec)).status == "switched"
        assert await execute(spec, "result = read_sizes(103)") == [7]
        assert "ConnectionRefusedError" in await execute(spec, "read_sizes(101)")


@pytest.mark.parametrize("commit", [COMMIT, SECOND_COMMIT])
async def test_half_closed_loopback_connection_moves_to_a_released_hypervisor(commit, monkeypatch):
    monkeypatch.setattr(test_released_hypervisor, "COMMIT", commit)
    async with run_scripted_guest((SHORT_WAIT, "")) as (cluster, spec):
        test_released_hypervisor.use_released_bundle(cluster.hosts[1])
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


@mark_known_issue("socket-state-blocks-rollback")
async def test_new_option_moves_to_a_released_hypervisor(monkeypatch):
    monkeypatch.setattr(test_released_hypervisor, "COMMIT", SECOND_COMMIT)
    async with run_scripted_guest() as (cluster, spec):
        test_released_hypervisor.use_released_bundle(cluster.hosts[1])
        assert (await cluster.hosts[1].switch_release(2)).state == "succeeded"
        assert await execute(spec, "move_socket(bind_udp(('', 9000)), 101)") is None
        assert await execute(spec, NEW_STATES["UDP_SEGMENT"]) is None
        outcome = await cluster.migrate(spec)
        assert outcome.reason in ("", "not_migratable"), outcome
        with expect_known_issue():
            assert outcome.status == "switched"
