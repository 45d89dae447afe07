"""Serves an ASGI application with uvicorn's protocol, and stops without failing a request.

Closing an idle connection races with the client's next request, which is why uvicorn's own shutdown
fails some. This server closes a connection only after a response that announces it, and otherwise
waits for the client to close it.
"""

import asyncio
import socket
import ssl
import time

import uvicorn
from starlette.types import ASGIApp
from uvicorn.protocols.http.httptools_impl import HttpToolsProtocol
from uvicorn.server import ServerState

from hitless.rpc.peer import HANDSHAKE_TIMEOUT_S

KEEP_ALIVE_TIMEOUT_S = 120  # Longer than HAProxy's, so that HAProxy closes first.
IDLE_DRAIN_TIMEOUT_S = 5.0
REQUEST_DRAIN_TIMEOUT_S = 15.0
MAX_HEADER_BYTES = 64 << 10
_DRAIN_POLL_INTERVAL_S = 0.01


class _Protocol(HttpToolsProtocol):
    """Limits the request line and the headers, which httptools buffers without a bound."""

    is_connected = False
    _header_bytes: int | None = 0  # None while a body is being read.

    def connection_made(self, transport: asyncio.Transport) -> None:  # type: ignore[override]
        self.is_connected = True
        super().connection_made(transport)

    def data_received(self, data: bytes | memoryview) -> None:
        if self._header_bytes is not None:
            self._header_bytes += len(data)
        super().data_received(data)
        if (self._header_bytes or 0) > MAX_HEADER_BYTES and not self.transport.is_closing():
            self.send_400_response(f"The headers exceed {MAX_HEADER_BYTES} bytes.")

    def on_headers_complete(self) -> None:
        self._header_bytes = None
        super().on_headers_complete()

    def on_message_complete(self) -> None:
        self._header_bytes = 0
        super().on_message_complete()


class HttpServer:
    def __init__(self, application: ASGIApp, tls_context: ssl.SSLContext) -> None:
        self._config = uvicorn.Config(
            application,
            interface="asgi3",
            ws="none",
            lifespan="off",
            log_config=None,
            access_log=False,
            proxy_headers=False,
            timeout_keep_alive=KEEP_ALIVE_TIMEOUT_S,
        )
        self._config.load()
        self._tls_context = tls_context
        self._state = ServerState()
        self._recently_accepted: set[_Protocol] = set()

    async def start(self, listener: socket.socket) -> None:
        # Connections inherit this. uvicorn writes the headers and the body separately.
        listener.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        self._server = await asyncio.get_running_loop().create_server(
            self._create_protocol,
            sock=listener,
            backlog=socket.SOMAXCONN,
            ssl=self._tls_context,
            ssl_handshake_timeout=HANDSHAKE_TIMEOUT_S,
        )

    async def stop(self) -> None:
        self._server.close()
        self._state.lame_duck = True
        for connection in self._state.connections:
            connection.retire(within=IDLE_DRAIN_TIMEOUT_S)
        await self._wait_until_drained(IDLE_DRAIN_TIMEOUT_S)
        for connection in list(self._state.connections):
            connection.shutdown()
        await self._wait_until_drained(REQUEST_DRAIN_TIMEOUT_S)

    def _create_protocol(self) -> _Protocol:
        protocol = _Protocol(self._config, self._state, {})
        # uvicorn does not know a connection until its TLS handshake is complete.
        self._recently_accepted.add(protocol)
        protocol.loop.call_later(HANDSHAKE_TIMEOUT_S, self._recently_accepted.discard, protocol)
        return protocol

    async def _wait_until_drained(self, timeout_s: float) -> None:
        deadline = time.monotonic() + timeout_s
        while time.monotonic() < deadline and (
            self._state.connections
            or self._state.tasks
            or not all(protocol.is_connected for protocol in self._recently_accepted)
        ):
            await asyncio.sleep(_DRAIN_POLL_INTERVAL_S)
