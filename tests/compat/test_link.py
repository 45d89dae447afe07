import contextlib
import socket

import msgspec
import pytest

from hitless.node import certificates
from hitless.rpc.peer import RemoteError, serve
from hitless.rpc.tls import create_context
from hitless_cloud.compat.link import ConductorLink
from hitless_cloud.compat.membership import HeartbeatReply, VersionState
from tests.compat.test_registry import CODEC, build_registration
from tests.support.waiting import wait_until

REPLY = msgspec.msgpack.encode(HeartbeatReply(VersionState(1, 1, 1, 1), "registered"))


@contextlib.asynccontextmanager
async def run_link(tmp_path, answer_heartbeat):
    authority = certificates.create_authority()

    def create_tls_context(name, role, server_side):
        credential = certificates.issue_certificate(authority, name, role)
        config = certificates.write_credential(tmp_path, name, credential, authority.certificate)
        return create_context(config, server_side=server_side)

    async def handle_frame(peer, frame):
        return b"" if frame.method == "identify" else answer_heartbeat(peer)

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

    def answer_heartbeat(_peer):
        if defects and defects.pop() == "refusal":
            raise RemoteError("refused", "unknown membership method")
        return b"invalid" if defects else REPLY

    async with run_link(tmp_path, answer_heartbeat) as link:
        await wait_until(link.state_known.is_set)


async def test_member_reconnects_once_in_each_database_outage(tmp_path):
    heartbeat_peers = []
    answered_index = 4  # All other heartbeats find the conductor isolated.

    def answer_heartbeat(peer):
        heartbeat_peers.append(peer)
        if len(heartbeat_peers) - 1 != answered_index:
            raise RemoteError("isolated", "no database access")
        return REPLY

    async with run_link(tmp_path, answer_heartbeat):
        await wait_until(lambda: len(heartbeat_peers) >= 9)
    connections = list(dict.fromkeys(heartbeat_peers))
    assert [connections.index(peer) for peer in heartbeat_peers[:9]] == [0, 1, 1, 1, 1, 1, 2, 2, 2]
