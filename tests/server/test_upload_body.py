"""How the server receives the body of `hitless release upload`."""

import asyncio
import functools
import socket

import httpx
import pytest
from starlette.requests import Request
from starlette.responses import Response

from hitless.orchestrator.model.errors import RefusedError
from hitless.rpc.http_server import HttpServer
from hitless.server.api import routing
from tests.rpc.test_peer import build_context


@pytest.fixture
async def upload(tmp_path):
    """Sends five chunks of 100 bytes, each after a delay. The server echoes them, or its error."""

    async def respond(scope, receive, send):
        try:
            content = bytes(await routing._receive_bundle(Request(scope, receive)))
        except (RefusedError, routing.RequestError, routing.ClientDisconnect) as error:
            content = str(error)
        await Response(content)(scope, receive, send)

    async def generate_chunks(delay_s):
        for _ in range(5):
            await asyncio.sleep(delay_s)
            yield b"x" * 100

    server = HttpServer(respond, build_context(tmp_path, "server", server_side=True))
    listener = socket.create_server(("127.0.0.1", 0))
    url = f"https://127.0.0.1:{listener.getsockname()[1]}"
    server.start(listener)
    async with httpx.AsyncClient(
        verify=build_context(tmp_path, "client"), trust_env=False
    ) as client:

        async def send_chunks(delay_s=0):
            options = {
                "content": generate_chunks(delay_s),
                "extensions": {"sni_hostname": "server"},
            }
            return (await client.post(url, **options)).text

        yield send_chunks
    server.close()


@pytest.mark.usefixtures("stall_free_clock")
async def test_upload_may_outlast_the_timeout_while_it_advances(upload, monkeypatch):
    monkeypatch.setattr(routing, "UPLOAD_IDLE_TIMEOUT_S", 1.5)
    assert await upload(0.5) == "x" * 500


async def test_upload_without_a_declared_length_is_limited(upload, monkeypatch):
    monkeypatch.setattr(routing, "MAX_BUNDLE_BYTES", 499)
    assert await upload() == "the body exceeds 499 bytes"


async def test_full_temporary_directory_is_named(upload, monkeypatch):
    monkeypatch.setattr(
        routing.tempfile, "TemporaryFile", functools.partial(open, "/dev/full", "wb")
    )
    assert "temporary directory: [Errno 28] No space left on device" in await upload()
