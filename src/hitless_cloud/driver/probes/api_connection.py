"""One persistent HTTPS connection to a replica of the API, on the standard library's client.

httpx needs a third of a core for the probes' requests (journal/design/libraries.md).
"""

import asyncio
import concurrent.futures
import http.client
import select
import socket
import ssl
import time
from collections.abc import Mapping
from typing import NamedTuple

from hitless.rpc.peer import split_address

REQUEST_TIMEOUT_S = 4.0  # That of the proxy.
_HEADERS = {"Content-Type": "application/json"}


class ApiReply(NamedTuple):
    is_success: bool
    content: bytes
    latency_s: float


class ApiConnection:
    """Sends one request at a time, and never repeats one. Only its own thread uses the socket."""

    def __init__(self, address: str, replica: str, context: ssl.SSLContext) -> None:
        self._address = split_address(address)
        self._replica = replica
        self._context = context
        self._connection = http.client.HTTPConnection(*self._address)
        self._executor = concurrent.futures.ThreadPoolExecutor(max_workers=1)

    async def send_request(
        self, method: str, path: str, headers: Mapping[str, str], body: bytes
    ) -> ApiReply:
        """A request that fails or times out is an unsuccessful reply."""
        future = self._executor.submit(self._exchange, method, path, headers, body)
        try:
            async with asyncio.timeout(REQUEST_TIMEOUT_S):
                return await asyncio.wrap_future(future)
        except TimeoutError:
            return ApiReply(False, b"", REQUEST_TIMEOUT_S)

    def close(self) -> None:
        self._executor.submit(self._connection.close)
        self._executor.shutdown(wait=False)

    def _exchange(
        self, method: str, path: str, headers: Mapping[str, str], body: bytes
    ) -> ApiReply:
        started_at = time.monotonic()
        try:
            self._reconnect_if_closed()
            self._connection.request(method, path, body, {**_HEADERS, **headers})
            response = self._connection.getresponse()
            content = response.read()
        except (OSError, http.client.HTTPException):
            self._connection.close()
            return ApiReply(False, b"", time.monotonic() - started_at)
        return ApiReply(200 <= response.status < 300, content, time.monotonic() - started_at)

    def _reconnect_if_closed(self) -> None:
        """An idle socket is readable only after its close. The certificate names the replica."""
        if self._connection.sock is not None:
            (poller := select.poll()).register(self._connection.sock, select.POLLIN)
            if not poller.poll(0):
                return
        self._connection.close()
        with socket.create_connection(self._address, REQUEST_TIMEOUT_S) as plain:
            plain.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            self._connection.sock = self._context.wrap_socket(plain, server_hostname=self._replica)
