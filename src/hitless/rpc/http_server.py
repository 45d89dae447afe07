"""Serves an ASGI application with uvicorn's protocol, and stops without failing a request.

At its connection limit uvicorn refuses the newest client. Here a client that sends or reads nothing
cannot exclude another (journal/design/listener-limits.md).

Closing an idle connection races with the client's next request, which is why uvicorn's own shutdown
fails some. This server closes a connection only after a response that announces it, and otherwise
waits for the client to close it.
"""

import asyncio
import socket
import ssl
import time
from typing import cast

import uvicorn
from starlette.types import ASGIApp, Message, Receive, Scope, Send
from uvicorn.protocols.http.httptools_impl import HttpToolsProtocol
from uvicorn.server import ServerState

from hitless.rpc.acceptor import Acceptor
from hitless.rpc.http_connection import KEEP_ALIVE_TIMEOUT_S, HttpConnection
from hitless.rpc.peer import HANDSHAKE_TIMEOUT_S

IDLE_DRAIN_TIMEOUT_S = 5.0
REQUEST_DRAIN_TIMEOUT_S = 15.0
_DRAIN_POLL_INTERVAL_S = 0.01
_CONNECTION_KEY = "hitless.connection"


def extend_request_timeout(scope: Scope, timeout_s: float) -> None:
    """Give the rest of an authorized request's body `timeout_s` to arrive."""
    scope["state"][_CONNECTION_KEY].extend_request_timeout(timeout_s)


async def _wait_for_disconnect(connection: HttpConnection, receive: Receive) -> Message:
    """uvicorn reports a lost connection only to its latest request, even a pipelined one."""
    tasks = [asyncio.ensure_future(receive()), asyncio.ensure_future(connection.lost.wait())]
    try:
        await asyncio.wait(tasks, return_when=asyncio.FIRST_COMPLETED)
    finally:
        for task in tasks:
            task.cancel()
    return {"type": "http.disconnect"}


class HttpServer:
    def __init__(self, application: ASGIApp, tls_context: ssl.SSLContext) -> None:
        self._config = uvicorn.Config(
            self._serve_request,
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
        self._application = application
        self._tls_context = tls_context
        self._state = ServerState()
        self._connections: dict[HttpConnection, None] = {}
        self._running_count = 0
        self._is_stopping = False

    def start(self, listener: socket.socket) -> None:
        """Take ownership of `listener`."""
        with listener:
            self._acceptor = Acceptor(
                listener,
                lambda: HttpConnection(self._create_protocol, self._connections),
                self._tls_context,
                HANDSHAKE_TIMEOUT_S,
            )

    async def stop(self) -> None:
        """Finish the requests of every accepted connection. Later ones wait for a successor."""
        self._acceptor.stop_accepting()
        self._is_stopping = True
        await self._wait_until_drained(IDLE_DRAIN_TIMEOUT_S, closes_idle=False)
        await self._wait_until_drained(REQUEST_DRAIN_TIMEOUT_S, closes_idle=True)
        self.close()

    def close(self) -> None:
        self._acceptor.close()
        for connection in list(self._connections):
            connection.close()

    def _create_protocol(self, connection: HttpConnection) -> asyncio.Protocol:
        return HttpToolsProtocol(self._config, self._state, {_CONNECTION_KEY: connection})

    async def _serve_request(self, scope: Scope, receive: Receive, send: Send) -> None:
        connection = cast(HttpConnection, scope["state"][_CONNECTION_KEY])
        has_more_body = True

        async def receive_message() -> Message:
            nonlocal has_more_body
            if not has_more_body:
                return await _wait_for_disconnect(connection, receive)
            message = await receive()
            has_more_body = message.get("more_body", False)
            return message

        async def send_message(message: Message) -> None:
            if connection.lost.is_set() and message["type"] == "http.response.body":
                return  # uvicorn would write to the closed transport if a request is pipelined.
            is_last_response = self._is_stopping and connection.unanswered_count == 1
            if is_last_response and message["type"] == "http.response.start":
                headers = [*message.get("headers", ()), (b"connection", b"close")]
                message = {**message, "headers": headers}
            await send(message)

        self._running_count += 1
        try:
            await self._application(scope, receive_message, send_message)
        finally:
            self._running_count -= 1
            connection.finish_request()

    async def _wait_until_drained(self, timeout_s: float, *, closes_idle: bool) -> None:
        deadline = time.monotonic() + timeout_s
        while time.monotonic() < deadline and (
            self._connections or self._running_count or self._acceptor.has_handshakes()
        ):
            for connection in list(self._connections) if closes_idle else ():
                if not connection.unanswered_count:
                    connection.close()
            await asyncio.sleep(_DRAIN_POLL_INTERVAL_S)
