import asyncio
import contextlib
import socket

import msgspec
import pytest

from hitless.node.certificates import issuance as certificates
from hitless.rpc.peer import RemoteError, connect_tls, serve
from hitless.rpc.tls import create_context
from hitless_cloud.compat import connection
from hitless_cloud.compat.link import ConductorLink
from hitless_cloud.compat.membership import Heartbeat, HeartbeatReply, VersionState
from tests.compat.test_registry import CODEC, build_registration
from tests.support.waiting import wait_until

REPLY = msgspec.msgpack.encode(HeartbeatReply(VersionState(1, 1, 1, 1), "registered"))
pytestmark = pytest.mark.usefixtures("stall_free_clock")


def is_recovery_probe(frame):
    return msgspec.msgpack.decode(frame.body, type=Heartbeat).known_epoch < 0


@contextlib.asynccontextmanager
async def run_link(tmp_path, answer_heartbeat):
    authority = certificates.create_authority()

    def create_tls_context(name, role, server_side):
        credential = certificates.issue_certificate(authority, name, role)
        config = certificates.write_credential(tmp_path, name, credential, authority.certificate)
        return create_context(config, server_side=server_side)

    async def handle_frame(peer, frame):
        return b"" if frame.method == "identify" else await answer_heartbeat(peer, frame)

    with socket.create_server(("127.0.0.1", 0)) as listening_socket:
        context = create_tls_context("control-0", "control", True)
        listener = await serve(listening_socket, handle_frame, context)
        addresses = {"control-0": f"127.0.0.1:{listening_socket.getsockname()[1]}"}
    context = create_tls_context("host-0", "host", False)
    link = ConductorLink(addresses, context, build_registration(1), CODEC)
    link.start()
    try:
        yield link
    finally:
        await link.close()
        listener.close()


@pytest.mark.parametrize("defect", ["refusal", "invalid_reply"])
async def test_heartbeats_outlast_a_defective_conductor(tmp_path, defect):
    defects = [defect] * 2

    async def answer_heartbeat(_peer, _frame):
        if defects and defects.pop() == "refusal":
            raise RemoteError("refused", "unknown membership method")
        return b"invalid" if defects else REPLY

    async with run_link(tmp_path, answer_heartbeat) as link:
        await wait_until(link.state_known.is_set)


async def test_member_reconnects_once_in_each_database_outage(tmp_path):
    heartbeat_peers = []
    answered_index = 4  # All other heartbeats find the conductor isolated.

    async def answer_heartbeat(peer, frame):
        if is_recovery_probe(frame):
            raise RemoteError("isolated", "no database access")
        heartbeat_peers.append(peer)
        if len(heartbeat_peers) - 1 != answered_index:
            raise RemoteError("isolated", "no database access")
        return REPLY

    async with run_link(tmp_path, answer_heartbeat):
        await wait_until(lambda: len(heartbeat_peers) >= 9)
    connections = list(dict.fromkeys(heartbeat_peers))
    assert [connections.index(peer) for peer in heartbeat_peers[:9]] == [0, 1, 1, 1, 1, 1, 2, 2, 2]


async def test_timeout_keeps_a_connection_that_answers_before_a_new_one(tmp_path, monkeypatch):
    monkeypatch.setattr(connection, "MEMBERSHIP_TIMEOUT_S", 0.2)
    heartbeat_peers, attempt_started = [], asyncio.Event()

    async def connect_once(*arguments):
        peer = await connect_tls(*arguments)
        monkeypatch.setattr(connection, "connect_tls", wait_in_handshake_queue)
        return peer

    async def wait_in_handshake_queue(*_arguments):
        attempt_started.set()
        await asyncio.Event().wait()

    async def answer_heartbeat(peer, _frame):
        heartbeat_peers.append(peer)
        await attempt_started.wait()
        await asyncio.sleep(0.01)
        return REPLY

    monkeypatch.setattr(connection, "connect_tls", connect_once)
    async with run_link(tmp_path, answer_heartbeat) as link:
        await wait_until(link.state_known.is_set)
        assert len(set(heartbeat_peers)) == 1
        assert not heartbeat_peers[0].closed.is_set()


async def test_timeout_replaces_a_connection_that_stays_silent(tmp_path, monkeypatch):
    monkeypatch.setattr(connection, "MEMBERSHIP_TIMEOUT_S", 0.2)
    heartbeat_peers = []

    async def answer_heartbeat(peer, _frame):
        heartbeat_peers.append(peer)
        if peer is heartbeat_peers[0]:
            await peer.closed.wait()
        await asyncio.sleep(0.01)
        return REPLY

    async with run_link(tmp_path, answer_heartbeat) as link:
        await wait_until(link.state_known.is_set)
        await wait_until(heartbeat_peers[0].closed.is_set)
