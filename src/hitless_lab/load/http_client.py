"""The load generator's HTTPS client. It never retries, and adds little latency of its own.

With aiohttp, a stall of 2 s was measured as one of 4 s (journal/design/libraries.md).
"""

import asyncio
import collections
import ssl
import time
from typing import Any, NamedTuple, TypeVar, cast
from urllib.parse import urlsplit

import httptools

from hitless.rpc.tasks import TaskSet

T = TypeVar("T")
MAX_IDLE_S = 4.0  # Below any server's idle timeout, so that no request races with a close.
MAX_CONCURRENT_HANDSHAKES = 8  # After a stall, one for each waiting request would take every core.
MAX_CONNECTION_COUNT = 512
CONNECT_TIMEOUT_S = 5.0
# A request that has waited for this share of its timeout yields to the next one. Otherwise each is
# sent just before its deadline, and its timeout costs the connection.
MAX_WAIT_RATIO = 0.85


class Response(NamedTuple):
    status: int
    body: bytes
    retry_after_s: float | None


class NotConnectedError(ConnectionError):
    """No byte of the request was sent."""


def _fail_future(future: asyncio.Future[Any], error_type: type[OSError]) -> None:
    if not future.done():
        future.set_exception(error_type("the deadline has passed"))


async def _wait_until(future: asyncio.Future[T], deadline: float, error_type: type[OSError]) -> T:
    """Much cheaper than asyncio.timeout, which matters for the retries of a long outage."""
    timer = future.get_loop().call_at(deadline, _fail_future, future, error_type)
    try:
        return await future
    finally:
        timer.cancel()


class _Connection(asyncio.Protocol):
    def __init__(self) -> None:
        self.reusable = True
        self.used_at = time.monotonic()
        self._parser = httptools.HttpResponseParser(self)
        self._body = b""
        self._retry_after_s: float | None = None
        self._waiter: asyncio.Future[Response] | None = None

    def send(self, request: bytes) -> asyncio.Future[Response]:
        self._body, self._retry_after_s = b"", None
        self._waiter = asyncio.get_running_loop().create_future()
        self._transport.write(request)
        return self._waiter

    def close(self) -> None:
        self.reusable = False
        self._transport.abort()

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self._transport = cast(asyncio.Transport, transport)

    def connection_lost(self, exc: Exception | None) -> None:
        self.reusable = False
        if self._waiter is not None and not self._waiter.done():
            self._waiter.set_exception(ConnectionResetError("closed before the response"))

    def data_received(self, data: bytes) -> None:
        self._parser.feed_data(data)

    def on_header(self, name: bytes, value: bytes) -> None:
        if name.lower() == b"retry-after":
            self._retry_after_s = float(value)

    def on_body(self, body: bytes) -> None:
        self._body += body

    def on_message_complete(self) -> None:
        self.used_at = time.monotonic()
        if not self._parser.should_keep_alive():
            self.close()
        if self._waiter is not None and not self._waiter.done():
            status = self._parser.get_status_code()
            self._waiter.set_result(Response(status, self._body, self._retry_after_s))


class HttpClient:
    """A request that finds no idle connection takes the next one that is released or opened."""

    def __init__(self, url: str, context: ssl.SSLContext, server_name: str | None = None) -> None:
        parts = urlsplit(url)
        self._host, self._port = parts.hostname or "", parts.port or 443
        self._context = context
        self._server_name = server_name or self._host
        self._idle: collections.deque[_Connection] = collections.deque()
        self._waiters: collections.deque[tuple[float, asyncio.Future[_Connection]]] = (
            collections.deque()
        )
        self._busy_count = self._handshake_count = 0
        self._tasks = TaskSet()

    async def send_request(
        self, method: str, path: str, headers: str, body: bytes, timeout_s: float
    ) -> Response:
        """Each line of `headers` ends with CRLF. Raises ConnectionError or TimeoutError."""
        head = (
            f"{method} {path} HTTP/1.1\r\nHost: {self._host}\r\n{headers}"
            f"Content-Type: application/json\r\nContent-Length: {len(body)}\r\n\r\n"
        )
        deadline = asyncio.get_running_loop().time() + timeout_s
        connection = self._take_idle_connection() or await self._wait_for_connection(
            deadline, deadline - timeout_s * (1 - MAX_WAIT_RATIO)
        )
        try:
            return await _wait_until(connection.send(head.encode() + body), deadline, TimeoutError)
        except BaseException:
            connection.close()
            raise
        finally:
            self._busy_count -= 1
            self._release_connection(connection)

    def close(self) -> None:
        self._tasks.request_cancellation()
        while self._idle:
            self._idle.pop().close()

    async def open_connections(self, connection_count: int) -> None:
        """Connect ahead, so that the first requests do not wait for handshakes."""
        for _ in range(min(connection_count, MAX_CONNECTION_COUNT)):
            self._handshake_count += 1
            await self._open_connection()

    def _take_idle_connection(self) -> _Connection | None:
        while self._idle:
            connection = self._idle.popleft()  # In rotation, so that no key sticks to one server.
            if connection.reusable and time.monotonic() - connection.used_at < MAX_IDLE_S:
                self._busy_count += 1
                return connection
            connection.close()
        return None

    async def _wait_for_connection(self, deadline: float, stale_at: float) -> _Connection:
        waiter: asyncio.Future[_Connection] = asyncio.get_running_loop().create_future()
        self._waiters.append((stale_at, waiter))
        self._start_handshakes()
        return await _wait_until(waiter, deadline, NotConnectedError)

    def _take_waiter(self) -> asyncio.Future[_Connection] | None:
        while self._waiters:
            stale_at, waiter = self._waiters.popleft()
            if not waiter.done() and not (self._waiters and waiter.get_loop().time() > stale_at):
                return waiter
        return None

    def _release_connection(self, connection: _Connection) -> None:
        if not connection.reusable:
            self._start_handshakes()
        elif waiter := self._take_waiter():
            self._busy_count += 1
            waiter.set_result(connection)
        else:
            self._idle.append(connection)

    def _start_handshakes(self) -> None:
        free_count = MAX_CONNECTION_COUNT - self._busy_count
        while self._handshake_count < min(
            len(self._waiters), MAX_CONCURRENT_HANDSHAKES, free_count
        ):
            self._handshake_count += 1
            self._tasks.spawn(self._open_connection())

    async def _open_connection(self) -> None:
        try:
            async with asyncio.timeout(CONNECT_TIMEOUT_S):
                _, connection = await asyncio.get_running_loop().create_connection(
                    _Connection,
                    self._host,
                    self._port,
                    ssl=self._context,
                    server_hostname=self._server_name,
                )
        except OSError as error:
            if waiter := self._take_waiter():
                waiter.set_exception(NotConnectedError(str(error)))
        else:
            self._release_connection(connection)
        self._handshake_count -= 1
        self._start_handshakes()
