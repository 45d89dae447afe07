"""Renewed and invalid certificates, on both event loops that the product uses."""

import asyncio
import codecs
import contextlib
import logging
import os
import shutil
import socket
import time
from pathlib import Path

import pytest
import uvloop

from hitless.node.certificates import issuance as certificates
from hitless.rpc import peer as rpc
from hitless.rpc import pem_files
from hitless.rpc.peer import connect_tls, serve
from hitless.rpc.tls import create_context, follow_certificate
from hitless.rpc.warning_throttle import WarningThrottle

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


def copy_certificate_only(config):
    shutil.copy(
        write_certificate(Path(config.key).parent, "server").certificate, config.certificate
    )


def truncate_file(path, size=200):
    os.truncate(path, size)


def write_other_identity(config):
    credential = certificates.issue_certificate(AUTHORITY, "server", "orchestrator")
    certificates.write_credential(
        Path(config.key).parent, "server", credential, AUTHORITY.certificate
    )


FAULTY_RENEWALS = {
    "key belongs to another certificate": copy_certificate_only,
    "server.key: incomplete or invalid PEM": lambda config: truncate_file(config.key, 100),
    "server.crt with": lambda config: truncate_file(config.certificate),
    "authority.crt: incomplete or invalid PEM": lambda config: truncate_file(config.authority, 0),
    "server.key: No such file": lambda config: os.unlink(config.key),
    "has expired": lambda config: write_certificate(
        Path(config.key).parents[1], "server", EXPIRED_DAYS
    ),
    "unable to get local issuer": lambda config: write_certificate(
        Path(config.key).parents[1], "server", authority=certificates.create_authority("other")
    ),
    "role='orchestrator'), expected": write_other_identity,
}


@pytest.mark.parametrize("message", FAULTY_RENEWALS)
def test_faulty_renewal_keeps_the_previous_certificate(run, tmp_path, caplog, monkeypatch, message):
    monkeypatch.setattr(pem_files, "_warnings", WarningThrottle(logging.getLogger()))
    server, client = (write_certificate(tmp_path, name) for name in ("server", "client"))

    async def renew_certificate():
        async with start_server(server, client) as call_server:
            files = follow_certificate(server)
            previous = files.load_contents()
            FAULTY_RENEWALS[message](server)
            assert await call_server() == b"client"
            async with start_server(server, client) as call_new_listener:
                assert await call_new_listener() == b"client"
            assert files.load_contents() is previous
            assert message in files.error
            assert f"keeping the previous certificate: {files.error}" in caplog.text

            write_certificate(tmp_path, "server", valid_days=730)
            assert await call_server() == b"client"
            assert files.get_details().expires_at > time.time() + 700 * 86400
            assert not files.error

    run(renew_certificate())


def test_byte_order_mark_and_crlf_are_accepted(run, tmp_path):
    server, client = (write_certificate(tmp_path, name) for name in ("server", "client"))
    for path in map(Path, server.list_paths()):
        path.write_bytes(codecs.BOM_UTF8 + path.read_bytes().replace(b"\n", b"\r\n").rstrip())

    async def connect_client():
        async with start_server(server, client) as call_server:
            assert await call_server() == b"client"

    run(connect_client())


def test_replaced_authority_is_no_longer_trusted(run, tmp_path):
    server, client = (write_certificate(tmp_path, name) for name in ("server", "client"))
    successor = certificates.create_authority("successor")

    async def replace_authority():
        async with start_server(server, client) as call_server:
            write_certificate(tmp_path, "server", authority=successor, trusted=successor)
            both = successor._replace(certificate=AUTHORITY.certificate + successor.certificate)
            write_certificate(tmp_path, "client", trusted=both)
            with pytest.raises(ConnectionError, match="UNKNOWN_CA"):
                await call_server()
            write_certificate(tmp_path, "client", authority=successor, trusted=successor)
            assert await call_server() == b"client"

    run(replace_authority())


@pytest.mark.parametrize("change", ["removed_authority", "expiry", "added_authority"])
def test_open_connection_ends_with_its_certificate(run, tmp_path, monkeypatch, change):
    monkeypatch.setattr(rpc, "TRUST_CHECK_INTERVAL_S", 0.01)
    server, client = (write_certificate(tmp_path, item) for item in ("server", "client"))
    new_authority = certificates.create_authority()

    async def handle_frame(peer, frame):
        return b""

    async def change_trust():
        with socket.create_server(("127.0.0.1", 0)) as listening_socket:
            address = f"127.0.0.1:{listening_socket.getsockname()[1]}"
            context = create_context(server, server_side=True)
            listener = await serve(listening_socket, handle_frame, context)
        peer = await connect_tls(address, "server", create_context(client, server_side=False), 60)
        await peer.call("identify", b"", timeout_s=60)
        [accepted] = listener.peers
        remaining_days = (accepted.expires_at - asyncio.get_running_loop().time()) / 86_400
        assert round(remaining_days) == 365

        if change == "expiry":
            accepted.expires_at = 0
        elif change == "removed_authority":
            write_certificate(tmp_path, "server", authority=new_authority, trusted=new_authority)
        else:
            Path(server.authority).write_bytes(AUTHORITY.certificate + new_authority.certificate)

        if change == "added_authority":
            rpc._close_untrusted_peers(listener.peers, context)
            assert len(context.load_authorities()) == 2
            await peer.call("identify", b"", timeout_s=60)
        else:
            await asyncio.wait([asyncio.create_task(peer.closed.wait())], timeout=60)
            assert peer.closed.is_set()
        listener.close()
        peer.close()

    run(change_trust())
