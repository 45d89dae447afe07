import asyncio
import socket

from starlette.responses import Response, StreamingResponse

from hitless.node.certificates import issuance as certificates
from hitless.rpc import http_server
from hitless.rpc.tls import create_context


async def test_connection_over_the_limit_evicts_the_oldest_one_that_is_not_served(
    tmp_path, monkeypatch
):
    monkeypatch.setattr(http_server, "MAX_CONNECTION_COUNT", 3)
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


async def test_application_extends_the_timeout_of_one_request(tmp_path):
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
    [connection] = server._connections
    remaining_s = connection._request_timer.when() - asyncio.get_running_loop().time()
    assert remaining_s > http_server.REQUEST_TIMEOUT_S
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
