import asyncio
import select
import socket
import ssl

import pytest
from starlette.responses import Response

from hitless.rpc.http_server import HttpServer
from hitless_cloud.driver.probes import api_connection
from tests.rpc.test_peer import build_context
from tests.support.waiting import wait_until


@pytest.fixture
async def replica(tmp_path):
    """Yield a server, the paths and client ports of its requests, and a connection's factory."""
    requests = []

    async def respond(scope, receive, send):
        requests.append((scope["path"], scope["client"][1]))
        if scope["path"] == "/stall":
            await asyncio.sleep(60)
        if scope["path"] == "/drop":
            scope["state"]["hitless.connection"].close()
        await Response(b"body", 404 if scope["path"] == "/missing" else 200)(scope, receive, send)

    server = HttpServer(respond, build_context(tmp_path, "replica", server_side=True))
    listener = socket.create_server(("127.0.0.1", 0))
    address, context = f"127.0.0.1:{listener.getsockname()[1]}", build_context(tmp_path, "client")
    server.start(listener)
    yield server, requests, lambda name: api_connection.ApiConnection(address, name, context)
    server.close()


async def test_connection_is_reused_and_no_request_is_repeated(replica, monkeypatch):
    server, requests, connect = replica
    monkeypatch.setattr(api_connection, "REQUEST_TIMEOUT_S", 5)
    connection = connect("replica")

    async def is_success(path):
        return (await connection.send_request("GET", path, {}, b"")).is_success

    paths = ["/", "/missing", "/drop", "/", "/stall", "/"]
    assert [await is_success(path) for path in paths] == [path == "/" for path in paths]
    assert [path for path, _ in requests] == paths
    assert len({port for _, port in requests[:3]}) == 1
    for item in list(server._connections):
        item.close()
    await wait_until(lambda: select.select([connection._connection.sock], [], [], 0)[0])
    assert await is_success("/")
    connection.close()


async def test_certificate_of_another_replica_is_refused(replica):
    _, requests, connect = replica
    connection = connect("other")
    assert not (await connection.send_request("GET", "/", {}, b"")).is_success
    assert requests == []
    connection.close()


async def test_cancellation_that_coincides_with_the_reply_is_not_lost(monkeypatch):
    """`asyncio.wait_for` of Python 3.11 loses it, and the probe then outlived its session."""
    connection = api_connection.ApiConnection(
        "127.0.0.1:1", "control-0", ssl.create_default_context()
    )
    reply = asyncio.get_running_loop().create_future()
    monkeypatch.setattr(connection, "_exchange", lambda *_: None)
    monkeypatch.setattr(asyncio, "wrap_future", lambda _: reply)
    task = asyncio.create_task(connection.send_request("GET", "/", {}, b""))
    await asyncio.sleep(0)
    reply.set_result(None)
    task.cancel()
    await asyncio.wait([task])
    connection.close()
    assert task.cancelled()
