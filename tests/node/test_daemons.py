"""The probe of a daemon, with this process standing for one."""

import asyncio
import os

import pytest

from hitless.node.certificates import issuance as certificates
from hitless.node.self_upgrade import daemons
from hitless.protocol.installation import Daemon
from hitless.rpc.tls import create_context


@pytest.mark.parametrize("tls_index", [0, 1, None])
async def test_daemon_answers_if_any_of_its_ports_completes_a_handshake(
    tls_index, tmp_path, monkeypatch
):
    authority = certificates.create_authority()
    credential = certificates.issue_certificate(authority, "control-0", "control")
    tls = certificates.write_credential(tmp_path, "node", credential, authority.certificate)
    contexts = {tls_index: create_context(tls, server_side=True)}
    servers = [
        await asyncio.start_server(
            lambda _, writer: writer.close(), "127.0.0.1", 0, ssl=contexts.get(index)
        )
        for index in range(2)
    ]
    async with servers[0], servers[1]:
        addresses = [server.sockets[0].getsockname() for server in servers]
        assert set(addresses) <= set(daemons._list_own_listeners(os.getpid()))
        # The kernel lists them in the order of a hash.
        monkeypatch.setattr(daemons, "_list_own_listeners", lambda _: addresses)
        daemon = Daemon("database", "1", os.getpid())
        assert await asyncio.to_thread(daemons.is_answering, daemon) == (tls_index is not None)
