import socket

import msgspec

from hitless.node import certificates
from hitless.rpc.peer import RemoteError, serve
from hitless.rpc.tls import create_context
from hitless_cloud.compat.link import ConductorLink
from hitless_cloud.compat.membership import HeartbeatReply, VersionState
from tests.compat.test_registry import CODEC, build_registration
from tests.support.waiting import wait_until


async def test_member_reconnects_once_in_each_database_outage(tmp_path):
    authority = certificates.create_authority()

    def create_tls_context(name, role, server_side):
        credential = certificates.issue_certificate(authority, name, role)
        config = certificates.write_credential(tmp_path, name, credential, authority.certificate)
        return create_context(config, server_side=server_side)

    heartbeat_peers = []
    answered_index = 4  # All other heartbeats find the conductor isolated.

    async def handle_frame(peer, frame):
        if frame.method == "identify":
            return b""
        heartbeat_peers.append(peer)
        if len(heartbeat_peers) - 1 != answered_index:
            raise RemoteError("isolated", "no database access")
        return msgspec.msgpack.encode(HeartbeatReply(VersionState(1, 1, 1, 1), "registered"))

    with socket.create_server(("127.0.0.1", 0)) as listening_socket:
        context = create_tls_context("control-0", "control", True)
        listener = await serve(listening_socket, handle_frame, context)
        addresses = {"control-0": f"127.0.0.1:{listening_socket.getsockname()[1]}"}
    context = create_tls_context("host-0", "host", False)
    link = ConductorLink(addresses, context, build_registration(1), CODEC)
    link.start()
    try:
        await wait_until(lambda: len(heartbeat_peers) >= 9)
    finally:
        await link.close()
        listener.close()
    connections = list(dict.fromkeys(heartbeat_peers))
    assert [connections.index(peer) for peer in heartbeat_peers[:9]] == [0, 1, 1, 1, 1, 1, 2, 2, 2]
