"""Admits connections so that a burst of TLS handshakes cannot starve the established ones.

An asyncio server starts every queued handshake in one iteration of the event loop, oldest first.
Once that takes longer than the clients' timeouts, it serves only clients that have left, and the
established ones time out as well (journal/design/control-plane-speed.md).
"""

import asyncio
import contextlib
import logging
import select
import socket
import ssl
import time
from collections.abc import Callable

from hitless.rpc.tasks import TaskSet

MAX_PENDING_CONNECTIONS = 4096  # Further ones wait in the kernel's queue.
# Limits the rate rather than the concurrency, which unresponsive clients could exhaust.
HANDSHAKES_PER_ITERATION = 2
MAX_HANDSHAKE_COUNT = 2048  # Bounds memory and descriptors. A further one ends the oldest.
_ACCEPT_RETRY_DELAY_S = 0.1
_log = logging.getLogger(__name__)


def _has_disconnected(connection: socket.socket) -> bool:
    poller = select.poll()
    poller.register(connection, select.POLLRDHUP)
    return bool(poller.poll(0))


class Acceptor:
    """Accepts on a duplicate of `listening_socket`, and starts the newest handshakes first."""

    def __init__(
        self,
        listening_socket: socket.socket,
        create_protocol: Callable[[], asyncio.BaseProtocol],
        context: ssl.SSLContext,
        handshake_timeout_s: float,
    ) -> None:
        self._socket = listening_socket.dup()
        self._socket.setblocking(False)
        self._socket.listen(socket.SOMAXCONN)
        # Accepted sockets inherit it; asyncio sets it only if the socket's `proto` is TCP.
        self._socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        self._create_protocol = create_protocol
        self._context = context
        self._handshake_timeout_s = handshake_timeout_s
        self._pending: list[tuple[socket.socket, float]] = []  # With the time of its accept.
        self._handshakes: dict[socket.socket, asyncio.Task[None]] = {}  # The oldest first.
        self._has_work = asyncio.Event()
        self._tasks = TaskSet()
        self._loop = asyncio.get_running_loop()
        self._loop.add_reader(self._socket.fileno(), self._has_work.set)
        self._tasks.spawn(self._admit_connections())

    def has_handshakes(self) -> bool:
        return bool(self._pending or self._handshakes)

    def get_queue_delay_s(self) -> float:
        """Return how long the oldest connection has waited for the start of its handshake."""
        return time.monotonic() - self._pending[0][1] if self._pending else 0.0

    def stop_accepting(self) -> None:
        """The accepted connections still finish their handshakes. Idempotent."""
        if self._socket.fileno() >= 0:
            self._loop.remove_reader(self._socket.fileno())
            self._socket.close()

    def close(self) -> None:
        """Close the connections that have not finished their handshake. Idempotent."""
        self.stop_accepting()
        self._tasks.request_cancellation()
        for connection, _ in self._pending:
            connection.close()

    async def _admit_connections(self) -> None:
        while True:
            await self._has_work.wait()
            self._accept_queued()
            started_count = 0
            while self._pending and started_count < HANDSHAKES_PER_ITERATION:
                connection, _ = self._pending.pop()
                if _has_disconnected(connection):
                    connection.close()
                else:
                    self._start_handshake(connection)
                    started_count += 1
            if not self._pending:
                self._has_work.clear()
            await asyncio.sleep(0)

    def _accept_queued(self) -> None:
        try:
            while self._socket.fileno() >= 0 and len(self._pending) < MAX_PENDING_CONNECTIONS:
                self._pending.append((self._socket.accept()[0], time.monotonic()))
        except (BlockingIOError, ConnectionAbortedError):
            pass
        except OSError as error:  # Out of descriptors or memory, while the socket stays readable.
            _log.warning("cannot accept a connection: %s", error)
            self._loop.remove_reader(self._socket.fileno())
            self._tasks.spawn(self._resume_accepting())

    async def _resume_accepting(self) -> None:
        await asyncio.sleep(_ACCEPT_RETRY_DELAY_S)
        if self._socket.fileno() >= 0:
            self._loop.add_reader(self._socket.fileno(), self._has_work.set)

    def _start_handshake(self, connection: socket.socket) -> None:
        if len(self._handshakes) >= MAX_HANDSHAKE_COUNT:
            self._handshakes.pop(next(iter(self._handshakes))).cancel()
        task = self._handshakes[connection] = self._tasks.spawn_isolated(
            self._run_handshake(connection)
        )
        task.add_done_callback(lambda _: self._handshakes.pop(connection, None))

    async def _run_handshake(self, connection: socket.socket) -> None:
        with contextlib.suppress(OSError):
            await self._loop.connect_accepted_socket(
                self._create_protocol,
                connection,
                ssl=self._context,
                ssl_handshake_timeout=self._handshake_timeout_s,
            )
