"""A node agent loads its renewed certificate into a real HAProxy."""

import asyncio
import ssl
import subprocess
from pathlib import Path

import msgspec
import pytest

from hitless.node.certificates.issuance import create_authority, issue_certificate
from hitless.protocol.certificates import CERTIFICATES_QUERY, CertificateStatus
from hitless.protocol.configuration import HaproxyConfig
from hitless.protocol.usage import NODE_AGENT
from tests.node.test_readiness import find_problems, write_certificate
from tests.support.postgres import find_free_port
from tests.support.waiting import wait_until


@pytest.fixture
async def port(stopped_node, tmp_path_factory):
    node, tls, port = stopped_node, stopped_node.config.tls, find_free_port()
    admin_socket = tmp_path_factory.mktemp("haproxy") / "admin"
    haproxy = HaproxyConfig(str(admin_socket), str(node.directory / "haproxy.pem"))
    Path(haproxy.certificate).write_text(
        Path(tls.certificate).read_text() + Path(tls.key).read_text()
    )
    (config_path := node.directory / "haproxy.cfg").write_text(f"""
global
    nbthread 1
    maxconn 100
    stats socket {admin_socket} level admin
listen api
    mode http
    bind 127.0.0.1:{port} ssl crt {haproxy.certificate}
    # It is its own backend, so a request also needs its `ca-file`.
    http-request return status 200 if {{ hdr(x-proxied) -m found }}
    http-request set-header x-proxied 1
    server api 127.0.0.1:{port} ssl verify required ca-file {tls.authority}
""")
    node.config = msgspec.structs.replace(node.config, haproxy=haproxy)
    (node.directory / "node.toml").write_bytes(msgspec.toml.encode(node.config))
    with subprocess.Popen(["haproxy", "-db", "-f", config_path]) as process:
        try:
            await wait_until(admin_socket.exists)
            await node.start(node.build_bundle("1"))
            yield port
        finally:
            process.kill()


async def fetch_certificate(port):
    return await asyncio.to_thread(ssl.get_server_certificate, ("127.0.0.1", port))


async def list_statuses(node):
    reply = await node.client.query(node.name, NODE_AGENT, CERTIFICATES_QUERY)
    statuses = msgspec.msgpack.decode(reply, type=list[CertificateStatus])
    return {Path(status.location).name: status for status in statuses}


async def test_renewal_keeps_connections_and_ignores_a_mismatched_pair(stopped_node, port):
    node, path = stopped_node, Path(stopped_node.config.tls.certificate)
    context = ssl.create_default_context(cafile=node.config.tls.authority)
    reader, writer = await asyncio.open_connection(
        "127.0.0.1", port, ssl=context, server_hostname=node.name
    )
    previous = path.read_text()
    path.write_bytes(issue_certificate(node.authority, node.name, "host").certificate)
    assert "key belongs to another certificate" in await find_problems(node)
    assert await fetch_certificate(port) == previous
    before = await list_statuses(node)
    assert "key belongs to another certificate" in before[path.name].error

    write_certificate(node, node.name, valid_days=730)

    async def is_renewed():
        return await fetch_certificate(port) == path.read_text()

    await wait_until(is_renewed)
    assert await find_problems(node) == ""
    after = await list_statuses(node)
    assert after["haproxy.pem"].expires_at == after[path.name].expires_at
    assert after["haproxy.pem"].expires_at > before["haproxy.pem"].expires_at
    assert Path(node.config.haproxy.certificate).read_text().startswith(path.read_text())
    writer.write(b"GET / HTTP/1.0\r\n\r\n")
    assert b"200" in await reader.readline()
    writer.close()

    with open(node.config.tls.authority, "ab") as file:
        file.write(create_authority("successor").certificate)
    assert "authority.crt has changed; reload HAProxy" in await find_problems(node)
    Path(node.config.haproxy.admin_socket).unlink()
    assert "cannot update the certificate of HAProxy" in await find_problems(node)
    assert node.config.haproxy.admin_socket in (await list_statuses(node))["haproxy.pem"].error
