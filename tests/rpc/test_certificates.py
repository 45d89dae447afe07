"""Renewed and invalid certificates, on both event loops that the product uses."""

import asyncio
import contextlib
import shutil
import socket

import pytest
import uvloop

from hitless.node import certificates
from hitless.rpc.peer import connect_tls, serve
from hitless.rpc.tls import create_context

AUTHORITY = certificates.create_authority()
EXPIRED_DAYS = -0.5
pytestmark = pytest.mark.parametrize("run", [asyncio.run, uvloop.run], ids=["asyncio", "uvloop"])


def write_certificate(directory, name, valid_days=365, authority=AUTHORITY, trusted=AUTHORITY):
    credential = certificates.issue_certificate(authority, name, "host", valid_days=valid_days)
    return certificates.write_credential(directory / name, name, credential, trusted.certificate)


@contextlib.asynccontextmanager
async def start_server(server_config, client_config):
    """Yield a function that makes one call on a new connection, always with the same context."""

    async def handle_frame(peer, frame):
        return peer.identity.name.encode()

    async def call_server():
        peer = await connect_tls(address, "server", client_context)
        with contextlib.closing(peer):
            return await peer.call("identify", b"", timeout_s=30)

    client_context = create_context(client_config, server_side=False)
    with socket.create_server(("127.0.0.1", 0)) as listening_socket:
        address = f"127.0.0.1:{listening_socket.getsockname()[1]}"
        context = create_context(server_config, server_side=True)
        with contextlib.closing(await serve(listening_socket, handle_frame, context)):
            yield call_server


@pytest.mark.parametrize(
    ("name", "message"),
    [("client", "ALERT_CERTIFICATE_EXPIRED"), ("server", "of server at .* has expired")],
)
def test_expiry_is_named_and_renewal_needs_no_restart(run, tmp_path, name, message):
    configs = {item: write_certificate(tmp_path, item) for item in ("server", "client")}
    write_certificate(tmp_path, name, EXPIRED_DAYS)

    async def renew_certificate():
        async with start_server(*configs.values()) as call_server:
            with pytest.raises(OSError, match=message):
                await call_server()
            write_certificate(tmp_path, name)
            assert await call_server() == b"client"

    run(renew_certificate())


def test_partly_copied_renewal_keeps_the_previous_certificate(run, tmp_path, caplog):
    server, client = (write_certificate(tmp_path, name) for name in ("server", "client"))
    renewed = write_certificate(tmp_path / "renewed", "server")

    async def copy_certificate_without_key():
        async with start_server(server, client) as call_server:
            shutil.copy(renewed.certificate, server.certificate)
            assert await call_server() == b"client"

    run(copy_certificate_without_key())
    assert f"keeping the previous certificate: cannot load {server.certificate}" in caplog.text


def test_replaced_authority_is_no_longer_trusted(run, tmp_path):
    server, client = (write_certificate(tmp_path, name) for name in ("server", "client"))
    successor = certificates.create_authority("successor")

    async def replace_authority():
        async with start_server(server, client) as call_server:
            write_certificate(tmp_path, "server", authority=successor, trusted=successor)
            write_certificate(tmp_path, "client", trusted=successor)
            with pytest.raises(ConnectionError, match="UNKNOWN_CA"):
                await call_server()
            write_certificate(tmp_path, "client", authority=successor, trusted=successor)
            assert await call_server() == b"client"

    run(replace_authority())
