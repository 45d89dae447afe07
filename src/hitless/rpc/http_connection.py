"""Limits on one HTTP connection, enforced in front of the protocol that serves it.

uvicorn bounds neither the size nor the duration of a request that is still arriving. This protocol
follows the requests' boundaries with a parser of its own, so it needs none of uvicorn's state.
"""

import asyncio
import contextlib
import math
from collections.abc import Callable
from typing import cast

import httptools

MAX_CONNECTION_COUNT = 2000
MAX_HEADER_BYTES = 64 << 10
MAX_PIPELINED_REQUEST_COUNT = 2048  # Of all connections together; each takes kilobytes.
_PIPELINE_CHECK_INTERVAL = 16  # A shorter pipeline is always accepted.
REQUEST_TIMEOUT_S = 10.0  # From the handshake, or a later request's first byte, to its last byte.
KEEP_ALIVE_TIMEOUT_S = 120  # Longer than HAProxy's, so that HAProxy closes first.
_REFUSAL = (
    "HTTP/1.1 400 Bad Request\r\ncontent-type: text/plain; charset=utf-8\r\n"
    "content-length: {}\r\nconnection: close\r\n\r\n{}"
)


class HttpConnection(asyncio.Protocol):
    def __init__(
        self,
        create_protocol: Callable[["HttpConnection"], asyncio.Protocol],
        connections: dict["HttpConnection", None],
    ) -> None:
        """`connections` is the server's ordered set, with the least recent request first."""
        self.unanswered_count = 0  # Requests whose headers have arrived.
        self.lost = asyncio.Event()
        self._protocol = create_protocol(self)
        self._connections = connections
        self._loop = asyncio.get_running_loop()
        self._parser = httptools.HttpRequestParser(self)
        self._parser.set_dangerous_leniencies(lenient_data_after_close=True)  # As uvicorn does.
        self._is_receiving, self._is_in_body, self._is_write_paused = True, False, False
        self._header_bytes = 0  # Of the request line and headers, or of the trailers.
        self._refusal = ""
        self._request_timeout_s = REQUEST_TIMEOUT_S
        self._request_deadline = self._idle_deadline = self._timer_time = math.inf
        self._timer: asyncio.TimerHandle | None = None

    def finish_request(self) -> None:
        self.unanswered_count -= 1
        self._restart_idle_timeout()

    def extend_request_timeout(self, timeout_s: float) -> None:
        """Give the rest of the running request's body `timeout_s` to arrive."""
        if self._is_in_body and self.unanswered_count == 1:
            self._start_request_timeout(timeout_s)

    def close(self) -> None:
        self._transport.close()

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self._transport = cast(asyncio.Transport, transport)
        self._protocol.connection_made(transport)
        self._connections[self] = None
        self._start_request_timeout(REQUEST_TIMEOUT_S)
        if len(self._connections) > MAX_CONNECTION_COUNT:
            evicted = next(item for item in self._connections if item._is_waiting_for_client())
            del self._connections[evicted]
            evicted._transport.abort()

    def connection_lost(self, exc: Exception | None) -> None:
        self._connections.pop(self, None)
        self.lost.set()
        if self._timer is not None:
            self._timer.cancel()
        self._protocol.connection_lost(exc)
        del self._protocol, self._parser  # Each refers to this object.

    def pause_writing(self) -> None:
        self._is_write_paused = True
        self._protocol.pause_writing()

    def resume_writing(self) -> None:
        self._is_write_paused = False
        self._protocol.resume_writing()

    def data_received(self, data: bytes) -> None:
        if self._transport.is_closing():
            return
        self._is_receiving = True  # The empty lines before a request cause no callback.
        self._header_bytes += len(data)
        self._parse_data(data)
        if self._header_bytes > MAX_HEADER_BYTES:
            self._refusal = f"The headers exceed {MAX_HEADER_BYTES} bytes."
        if self._refusal:
            self._refuse_request(self._refusal)
            return
        self._protocol.data_received(data)
        if self._is_receiving and self._request_deadline == math.inf:
            self._start_request_timeout(REQUEST_TIMEOUT_S)

    def on_message_begin(self) -> None:
        self._is_receiving = True

    def on_headers_complete(self) -> None:
        self.unanswered_count += 1
        self._is_in_body, self._header_bytes = True, 0
        if self in self._connections:
            self._connections[self] = self._connections.pop(self)
        if self.unanswered_count % _PIPELINE_CHECK_INTERVAL == 0 and not self._refusal:
            counts = (max(0, item.unanswered_count - 1) for item in self._connections)
            if sum(counts) > MAX_PIPELINED_REQUEST_COUNT:
                self._refusal = "Too many pipelined requests."

    def on_body(self, body: bytes) -> None:
        self._header_bytes = 0

    def on_message_complete(self) -> None:
        self._is_receiving, self._is_in_body, self._header_bytes = False, False, 0
        self._request_deadline = math.inf
        self._restart_idle_timeout()  # The response may have preceded the body.

    def _parse_data(self, data: bytes) -> None:
        remaining = memoryview(data)
        with contextlib.suppress(httptools.HttpParserError):  # The serving protocol answers it.
            while remaining:
                try:
                    self._parser.feed_data(remaining)
                    return
                except httptools.HttpParserUpgrade as upgrade:  # It is served as plain HTTP.
                    remaining = remaining[upgrade.args[0] :]

    def _is_waiting_for_client(self) -> bool:
        return self._is_receiving or not self.unanswered_count or self._is_write_paused

    def _start_request_timeout(self, timeout_s: float) -> None:
        self._request_timeout_s, self._request_deadline = timeout_s, self._loop.time() + timeout_s
        self._schedule_check(self._request_deadline)

    def _restart_idle_timeout(self) -> None:
        if not self.unanswered_count and not self.lost.is_set():
            self._idle_deadline = self._loop.time() + KEEP_ALIVE_TIMEOUT_S
            self._schedule_check(self._idle_deadline)

    def _schedule_check(self, deadline: float) -> None:
        """A deadline that moves later keeps its timer, so that a request creates none."""
        if deadline < self._timer_time:
            if self._timer is not None:
                self._timer.cancel()
            self._timer_time = deadline
            self._timer = self._loop.call_at(deadline, self._check_deadlines)

    def _check_deadlines(self) -> None:
        now, self._timer_time = max(self._loop.time(), self._timer_time), math.inf
        is_idle = not (self.unanswered_count or self._is_receiving)
        if now >= self._request_deadline:
            self._refuse_request(
                f"The request was not complete within {self._request_timeout_s:g} s."
            )
        elif is_idle and now >= self._idle_deadline:
            self.close()
        else:
            self._schedule_check(self._idle_deadline if is_idle else self._request_deadline)

    def _refuse_request(self, message: str) -> None:
        if not self._transport.is_closing():
            self._transport.write(_REFUSAL.format(len(message), message).encode())
            self.close()
