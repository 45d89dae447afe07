import asyncio
import socket

import pytest
from starlette.responses import Response, StreamingResponse

from hitless.node.certificates import issuance as certificates
from hitless.rpc import http_connection, http_server
from hitless.rpc.tls import create_context
from tests.rpc.test_peer import build_context

pytestmark = pytest.mark.usefixtures("stall_free_clock")


async def test_connection_over_the_limit_evicts_the_oldest_one_that_is_not_served(
    tmp_path, monkeypatch
):
    monkeypatch.setattr(http_connection, "MAX_CONNECTION_COUNT", 3)
    authority = certificates.create_authority()
    credential = certificates.issue_certificate(authority, "server", "control")
    config = certificates.write_credential(tmp_path, "server", credential, authority.certificate)
    may_respond = asyncio.Event()

    async def respond(scope, receive, send):
        await may_respond.wait()
        await Response()(scope, receive, send)

    server = http_server.HttpServer(respond, create_context(config, server_side=True))
    listener = socket.create_server(("127.0.0.1", 0))
    address, context = listener.getsockname(), create_context(config, server_side=False)
    server.start(listener)
    complete = b"GET / HTTP/1.1\r\nHost: server\r\n\r\n"
    connections = []
    for content in (complete, complete[:-2], complete[:-2], complete):
        connections.append(
            await asyncio.open_connection(*address, ssl=context, server_hostname="server")
        )
        connections[-1][1].write(content)
        await asyncio.sleep(0.05)
    connections[2][1].write(b"\r\n")
    may_respond.set()
    replies = await asyncio.gather(
        *(reader.read(12) for reader, _ in connections), return_exceptions=True
    )
    assert [reply == b"HTTP/1.1 200" for reply in replies] == [True, False, True, True]
    for _, writer in connections:
        writer.close()
    await server.stop()


async def test_application_extends_the_timeout_of_one_request(tmp_path, monkeypatch):
    monkeypatch.setattr(http_connection, "REQUEST_TIMEOUT_S", 1)
    authority = certificates.create_authority()
    credential = certificates.issue_certificate(authority, "server", "control")
    config = certificates.write_credential(tmp_path, "server", credential, authority.certificate)
    started_requests = asyncio.Queue()

    async def respond(scope, receive, send):
        http_server.extend_request_timeout(scope, float(scope["query_string"]))
        started_requests.put_nowait(scope)
        await receive()
        await Response()(scope, receive, send)

    server = http_server.HttpServer(respond, create_context(config, server_side=True))
    listener = socket.create_server(("127.0.0.1", 0))
    address, context = listener.getsockname(), create_context(config, server_side=False)
    server.start(listener)
    reader, writer = await asyncio.open_connection(*address, ssl=context, server_hostname="server")
    head = b"POST /?%b HTTP/1.1\r\nHost: server\r\nContent-Length: 1\r\n\r\n"
    writer.write(head % b"600")
    await started_requests.get()
    await asyncio.sleep(1.5 * http_connection.REQUEST_TIMEOUT_S)
    writer.write(b"x")
    assert (await reader.readuntil(b"\r\n\r\n")).startswith(b"HTTP/1.1 200")
    writer.write(head % b"0.01")
    assert b"not complete within 0.01 s" in await reader.read()
    writer.close()
    server.close()


async def test_request_before_a_pipelined_one_learns_of_the_disconnect(tmp_path):
    authority = certificates.create_authority()
    credential = certificates.issue_certificate(authority, "server", "control")
    config = certificates.write_credential(tmp_path, "server", credential, authority.certificate)
    has_ended = asyncio.Event()

    async def generate_lines():
        while True:
            yield b"\n"
            await asyncio.sleep(0.01)

    async def respond(scope, receive, send):
        await StreamingResponse(generate_lines())(scope, receive, send)
        has_ended.set()

    server = http_server.HttpServer(respond, create_context(config, server_side=True))
    listener = socket.create_server(("127.0.0.1", 0))
    address, context = listener.getsockname(), create_context(config, server_side=False)
    server.start(listener)
    reader, writer = await asyncio.open_connection(*address, ssl=context, server_hostname="server")
    writer.write(b"GET / HTTP/1.1\r\nHost: server\r\n\r\n" * 2)
    await reader.read(1)
    writer.transport.abort()
    await asyncio.wait_for(has_ended.wait(), 20)
    server.close()


async def test_request_before_a_pipelined_one_may_send_after_the_disconnect(tmp_path):
    """A stream's next chunk can be due in the iteration of the event loop that detects it."""
    results = asyncio.Queue()

    async def respond(scope, receive, send):
        await send({"type": "http.response.start", "status": 200})
        while (await receive())["type"] != "http.disconnect":
            pass
        sending = send({"type": "http.response.body", "body": b"\n", "more_body": True})
        results.put_nowait(await asyncio.gather(sending, return_exceptions=True))

    server = http_server.HttpServer(respond, build_context(tmp_path, "server", server_side=True))
    listener = socket.create_server(("127.0.0.1", 0))
    address, context = listener.getsockname(), build_context(tmp_path, "client")
    server.start(listener)
    reader, writer = await asyncio.open_connection(*address, ssl=context, server_hostname="server")
    writer.write(b"GET / HTTP/1.1\r\nHost: server\r\n\r\n" * 2)
    await reader.read(1)
    writer.transport.abort()
    assert await asyncio.wait_for(results.get(), 20) == [None]
    server.close()


@pytest.fixture
async def connection(tmp_path):
    """A server that answers before it reads the body, and a client's reader and writer."""
    authority = certificates.create_authority()
    credential = certificates.issue_certificate(authority, "server", "control")
    config = certificates.write_credential(tmp_path, "server", credential, authority.certificate)
    server = http_server.HttpServer(Response(), create_context(config, server_side=True))
    listener = socket.create_server(("127.0.0.1", 0))
    address, context = listener.getsockname(), create_context(config, server_side=False)
    server.start(listener)
    reader, writer = await asyncio.open_connection(*address, ssl=context, server_hostname="server")
    yield server, reader, writer
    writer.close()
    server.close()


async def test_connection_is_idle_after_a_body_that_follows_its_response(connection, monkeypatch):
    _, reader, writer = connection
    monkeypatch.setattr(http_connection, "KEEP_ALIVE_TIMEOUT_S", 0.2)
    writer.write(b"POST / HTTP/1.1\r\nHost: server\r\nContent-Length: 1\r\n\r\n")
    await reader.readuntil(b"\r\n\r\n")
    writer.write(b"x")
    assert await asyncio.wait_for(reader.read(), 5) == b""


async def test_limits_hold_after_a_request_for_an_upgrade(connection):
    _, reader, writer = connection
    writer.write(b"GET / HTTP/1.1\r\nHost: s\r\nConnection: upgrade\r\nUpgrade: h2c\r\n\r\n" * 2)
    for _ in range(2):
        assert (await reader.readuntil(b"\r\n\r\n")).startswith(b"HTTP/1.1 200")
    writer.write(b"GET /" + b"x" * http_connection.MAX_HEADER_BYTES)
    assert b"The headers exceed" in await asyncio.wait_for(reader.read(), 5)


async def test_stopping_server_announces_the_close_in_its_next_response(connection):
    server, reader, writer = connection
    writer.write(request := b"GET / HTTP/1.1\r\nHost: server\r\n\r\n")
    assert b"close" not in await reader.readuntil(b"\r\n\r\n")
    stopping = asyncio.create_task(server.stop())
    await asyncio.sleep(0.1)
    writer.write(request)
    assert b"\r\nconnection: close\r\n" in await asyncio.wait_for(reader.read(), 4)
    await stopping
