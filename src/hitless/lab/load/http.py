"""A small HTTPS client: it never retries by itself, and costs a tenth of httpx for each request."""

import asyncio
import collections
import ssl
import time
from typing import NamedTuple, cast
from urllib.parse import urlsplit

import httptools

MAX_IDLE_S = 4.0  # Below any server's idle timeout, so that no request races with a close.


class Response(NamedTuple):
    status: int
    body: bytes
    retry_after_s: float | None


class NotConnectedError(ConnectionError):
    """No byte of the request was sent."""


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
        self._transport.close()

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
    """Opens a connection whenever none is idle, so a slow response never delays another request."""

    def __init__(self, url: str, authority: str) -> None:
        parts = urlsplit(url)
        self._host, self._port = parts.hostname or "", parts.port or 443
        self._context = ssl.create_default_context(cafile=authority)
        self._idle: collections.deque[_Connection] = collections.deque()

    async def send_request(self, method: str, path: str, headers: str, body: bytes) -> Response:
        """Each line of `headers` ends with CRLF. Raises ConnectionError."""
        connection = await self._take_connection()
        head = (
            f"{method} {path} HTTP/1.1\r\nHost: {self._host}\r\n{headers}"
            f"Content-Type: application/json\r\nContent-Length: {len(body)}\r\n\r\n"
        )
        try:
            response = await connection.send(head.encode() + body)
        except asyncio.CancelledError:
            connection.close()
            raise
        self._idle.append(connection)
        return response

    async def _take_connection(self) -> _Connection:
        while self._idle:
            connection = self._idle.popleft()  # In rotation, so that no key sticks to one server.
            if connection.reusable and time.monotonic() - connection.used_at < MAX_IDLE_S:
                return connection
            connection.close()
        try:
            _, connection = await asyncio.get_running_loop().create_connection(
                _Connection, self._host, self._port, ssl=self._context
            )
        except OSError as error:
            raise NotConnectedError(str(error)) from None
        return connection
