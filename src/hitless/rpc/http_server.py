"""Serves an ASGI application with uvicorn's protocol, and stops without failing a request.

uvicorn bounds neither the size nor the duration of a request that is still arriving, and at its
connection limit it refuses the newest client. Here a client that sends or reads nothing cannot
exclude another (journal/design/listener-limits.md).

Closing an idle connection races with the client's next request, which is why uvicorn's own shutdown
fails some. This server closes a connection only after a response that announces it, and otherwise
waits for the client to close it.
"""

import asyncio
import socket
import ssl
import time
import weakref
from typing import Any

import uvicorn
from starlette.types import ASGIApp, Scope
from uvicorn.protocols.http.httptools_impl import HttpToolsProtocol, RequestResponseCycle
from uvicorn.server import ServerState

from hitless.rpc.acceptor import Acceptor
from hitless.rpc.peer import HANDSHAKE_TIMEOUT_S

MAX_CONNECTION_COUNT = 2000
MAX_HEADER_BYTES = 64 << 10
MAX_PIPELINED_REQUEST_COUNT = 2048  # Of all connections together; each takes kilobytes.
_PIPELINE_CHECK_INTERVAL = 16  # A shorter pipeline is always accepted.
REQUEST_TIMEOUT_S = 10.0  # From the handshake, or a later request's first byte, to its last byte.
KEEP_ALIVE_TIMEOUT_S = 120  # Longer than HAProxy's, so that HAProxy closes first.
IDLE_DRAIN_TIMEOUT_S = 5.0
REQUEST_DRAIN_TIMEOUT_S = 15.0
_DRAIN_POLL_INTERVAL_S = 0.01
_PROTOCOL_KEY = "hitless.protocol"


def extend_request_timeout(scope: Scope, timeout_s: float) -> None:
    """Give the rest of an authorized request's body `timeout_s` to arrive."""
    protocol = scope["state"][_PROTOCOL_KEY]()
    if protocol and protocol.scope is scope and protocol._request_timer is not None:
        protocol._cancel_request_timer()
        protocol._start_request_timer(timeout_s)


class _Protocol(HttpToolsProtocol):
    def __init__(
        self, config: uvicorn.Config, state: ServerState, connections: dict["_Protocol", None]
    ) -> None:
        super().__init__(config, state, {_PROTOCOL_KEY: weakref.ref(self)})
        self._connections = connections  # An ordered set: the least recent request first.
        self._is_receiving = True
        self._header_bytes = 0  # Of the request line and headers, or of the trailers.
        self._request_timer: asyncio.TimerHandle | None = None
        self._running_cycle: RequestResponseCycle | None = None  # `cycle` is the latest request's.

    def connection_made(self, transport: asyncio.Transport) -> None:  # type: ignore[override]
        super().connection_made(transport)
        self._connections[self] = None
        self._start_request_timer()
        if len(self._connections) > MAX_CONNECTION_COUNT:
            evicted = next(item for item in self._connections if item._is_waiting_for_client())
            del self._connections[evicted]
            evicted.transport.abort()

    def connection_lost(self, exc: Exception | None) -> None:
        self._connections.pop(self, None)
        self._cancel_request_timer()
        if (cycle := self._running_cycle) and not cycle.response_complete:
            cycle.disconnected = True  # uvicorn tells only a request that is pipelined behind it.
            cycle.message_event.set()
        super().connection_lost(exc)

    def _start_asgi_task(self, cycle: RequestResponseCycle, app: Any) -> None:
        self._running_cycle = cycle
        super()._start_asgi_task(cycle, app)

    def data_received(self, data: bytes | memoryview) -> None:
        if self.transport.is_closing():
            return
        self._is_receiving = True  # The empty lines before a request cause no callback.
        self._header_bytes += len(data)
        super().data_received(data)
        if self._header_bytes > MAX_HEADER_BYTES:
            self._reject_request(f"The headers exceed {MAX_HEADER_BYTES} bytes.")
        elif self._is_receiving:
            self._start_request_timer()
        elif self.cycle.response_complete:
            self.on_response_complete()  # It preceded the body. This starts the keep-alive timer.

    def on_message_begin(self) -> None:
        self._is_receiving = True
        super().on_message_begin()

    def on_headers_complete(self) -> None:
        if (len(self.pipeline) + 1) % _PIPELINE_CHECK_INTERVAL == 0 and (
            sum(len(item.pipeline) for item in self._connections) > MAX_PIPELINED_REQUEST_COUNT
        ):
            raise ValueError("too many pipelined requests")  # Stops the parser, with status 400.
        self._header_bytes = 0
        if self in self._connections:
            self._connections[self] = self._connections.pop(self)
        super().on_headers_complete()

    def on_body(self, body: bytes) -> None:
        self._header_bytes = 0
        super().on_body(body)

    def on_message_complete(self) -> None:
        self._is_receiving, self._header_bytes = False, 0
        self._cancel_request_timer()
        super().on_message_complete()

    def _is_waiting_for_client(self) -> bool:
        return self._is_receiving or self.cycle.response_complete or self.flow.write_paused

    def _start_request_timer(self, timeout_s: float | None = None) -> None:
        if self._request_timer is None:
            timeout_s = timeout_s or REQUEST_TIMEOUT_S
            message = f"The request was not complete within {timeout_s:g} s."
            self._request_timer = self.loop.call_later(timeout_s, self._reject_request, message)

    def _cancel_request_timer(self) -> None:
        if self._request_timer is not None:
            self._request_timer.cancel()
            self._request_timer = None

    def _reject_request(self, message: str) -> None:
        if not self.transport.is_closing():
            self.send_400_response(message)


class HttpServer:
    def __init__(self, application: ASGIApp, tls_context: ssl.SSLContext) -> None:
        self._config = uvicorn.Config(
            application,
            interface="asgi3",
            ws="none",
            lifespan="off",
            log_config=None,
            log_level="error",  # Its warnings would let any client write a line for each request.
            access_log=False,
            proxy_headers=False,
            timeout_keep_alive=KEEP_ALIVE_TIMEOUT_S,
        )
        self._config.load()
        self._tls_context = tls_context
        self._state = ServerState()
        self._connections: dict[_Protocol, None] = {}

    def start(self, listener: socket.socket) -> None:
        """Take ownership of `listener`."""
        with listener:
            self._acceptor = Acceptor(
                listener,
                lambda: _Protocol(self._config, self._state, self._connections),
                self._tls_context,
                HANDSHAKE_TIMEOUT_S,
            )

    async def stop(self) -> None:
        """Finish the requests of every accepted connection. Later ones wait for a successor."""
        self._acceptor.stop_accepting()
        self._state.lame_duck = True
        for connection in self._connections:
            connection.retire(within=IDLE_DRAIN_TIMEOUT_S)
        await self._wait_until_drained(IDLE_DRAIN_TIMEOUT_S)
        for connection in list(self._connections):
            connection.shutdown()
        await self._wait_until_drained(REQUEST_DRAIN_TIMEOUT_S)
        self.close()

    def close(self) -> None:
        self._acceptor.close()
        for connection in list(self._connections):
            connection.transport.close()

    async def _wait_until_drained(self, timeout_s: float) -> None:
        deadline = time.monotonic() + timeout_s
        while time.monotonic() < deadline and (
            self._connections or self._state.tasks or self._acceptor.has_handshakes()
        ):
            await asyncio.sleep(_DRAIN_POLL_INTERVAL_S)
