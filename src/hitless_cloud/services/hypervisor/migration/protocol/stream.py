"""A TLS connection between two hypervisors.

Each has a thread, in which its blocking methods run, so that encryption and copying never delay the
packets and volumes that the event loop serves.
"""

import asyncio
import contextlib
import socket
import ssl
import struct
from collections.abc import Awaitable, Callable, Iterable
from concurrent.futures import ThreadPoolExecutor
from typing import TypeVar

from hitless.rpc.peer import HANDSHAKE_TIMEOUT_S, split_address
from hitless.rpc.tls import Identity, get_identity
from hitless_cloud.compat.codec import Codec
from hitless_cloud.services.hypervisor.migration.protocol.detached import run_detached
from hitless_cloud.services.hypervisor.migration.protocol.messages import (
    FRAMES_VERSION,
    MESSAGE_KINDS,
    Accepted,
    FallbackAddress,
    FramesHello,
    Hello,
    Refused,
)

T = TypeVar("T")

MAX_MESSAGE_BYTES = 256 << 20
STALL_TIMEOUT_S = 10.0
CONGESTION_CONTROL = b"cubic"
_HEADER = struct.Struct("!BHI")  # Kind, format version, size.
_MAX_HELLO_BYTES = 1024
_MAX_CLIENT_HELLO_BYTES = 4096
_SO_SNDBUFFORCE = 32
_SO_MAX_PACING_RATE = 47
_TCP_INFO_MIN_RTT = struct.Struct("=148xI")
_MIN_SEND_BUFFER_BYTES = 128 << 10
_MAX_QUEUE_DELAY_S = 0.004


async def finish_despite_cancellation(
    work: Awaitable[T], on_cancel: Callable[[], None] = lambda: None
) -> T:
    """Await `work`. A cancellation calls `on_cancel`, and is raised only once `work` has ended."""
    future = asyncio.ensure_future(work)
    try:
        return await asyncio.shield(future)
    except asyncio.CancelledError:
        on_cancel()
        while not future.done():
            with contextlib.suppress(asyncio.CancelledError):
                await asyncio.wait([future])
        future.exception()
        raise


async def run_in_thread(function: Callable[[], T]) -> T:
    """Like `Stream.run`, for work that needs no stream: a cancellation waits for `function`."""
    return await finish_despite_cancellation(run_detached(function))


async def gather_or_cancel(work: Iterable[Awaitable[T]]) -> list[T]:
    """Like `asyncio.gather`, but after a failure cancel the rest, and wait until it has ended."""
    tasks = list(map(asyncio.ensure_future, work))
    try:
        return await asyncio.gather(*tasks)
    finally:
        for task in tasks:
            task.cancel()
        await finish_despite_cancellation(asyncio.gather(*tasks, return_exceptions=True))


class Stream:
    def __init__(self, connection: socket.socket, codec: Codec) -> None:
        self.version = 0  # Of the messages to send. `receive` sets it to that of the request.
        self.on_end: list[Callable[[], None]] = []  # Called by a cancellation and by `close`.
        self.fallback_address = ""  # Set by `call`, if the destination has one.
        self._codec = codec
        self._socket = connection
        self._socket.settimeout(HANDSHAKE_TIMEOUT_S)
        self._socket.setsockopt(socket.SOL_TCP, socket.TCP_NODELAY, 1)
        self._tls: ssl.SSLSocket | None = None
        self._executor = ThreadPoolExecutor(1, "migration")

    async def run(self, function: Callable[[], T]) -> T:
        """Call `function` in the thread. Cancellation breaks the connection and waits for it."""
        future = asyncio.get_running_loop().run_in_executor(self._executor, function)
        # The caller may close descriptors or resume a guest that `function` still uses.
        return await finish_despite_cancellation(future, self._break_connection)

    def close(self) -> None:
        """Call when no `run` is in progress."""
        self._notify_end()
        self._executor.shutdown(wait=False)
        self._socket.close()
        if self._tls is not None:
            self._tls.close()

    def get_descriptor(self) -> int:
        return self._socket.fileno()

    def is_protocol_offered(self, protocol: str) -> bool:
        """Search the unread and unauthenticated ClientHello for the ALPN name `protocol`."""
        return protocol.encode() in self._socket.recv(_MAX_CLIENT_HELLO_BYTES, socket.MSG_PEEK)

    def connect(self, address: str, node: str, context: ssl.SSLContext) -> None:
        # Whatever the host's default: BBR's pacing halved the throughput of a fast link.
        self._socket.setsockopt(socket.SOL_TCP, socket.TCP_CONGESTION, CONGESTION_CONTROL)
        self._socket.connect(split_address(address))
        self._tls = context.wrap_socket(self._socket.dup(), server_hostname=node)
        self._tls.settimeout(STALL_TIMEOUT_S)

    def accept(self, context: ssl.SSLContext) -> Identity:
        self._tls = context.wrap_socket(self._socket.dup(), server_side=True)
        return get_identity(self._tls)

    def disable_timeout(self) -> None:
        self._get_tls().settimeout(None)

    def limit_rate(self, link_bytes_per_s: float, share_bytes_per_s: float) -> None:
        """Send no faster than the link, and keep little more in flight than this stream's share.

        The rest would wait in the link's queue, ahead of other guests' last rounds and packets.
        """
        if link_bytes_per_s:
            rate = struct.pack("=Q", int(link_bytes_per_s))
            self._socket.setsockopt(socket.SOL_SOCKET, _SO_MAX_PACING_RATE, rate)
        if share_bytes_per_s:
            information = self._socket.getsockopt(socket.SOL_TCP, socket.TCP_INFO, 152)
            round_trip_s = _TCP_INFO_MIN_RTT.unpack(information)[0] / 1e6
            size = int(share_bytes_per_s * (_MAX_QUEUE_DELAY_S + round_trip_s))
            size = min(max(size, _MIN_SEND_BUFFER_BYTES), 1 << 28)
            self._socket.setsockopt(socket.SOL_SOCKET, _SO_SNDBUFFORCE, size)

    def set_corked(self, is_corked: bool) -> None:
        """A corked stream fills each segment, instead of sending every TLS record at once."""
        self._socket.setsockopt(socket.SOL_TCP, socket.TCP_CORK, is_corked)

    def send(self, message: object) -> None:
        body = self._codec.encode(message, self.version)
        kind = MESSAGE_KINDS.index(type(message))
        self.send_bytes(_HEADER.pack(kind, self.version, len(body)) + body)

    def send_bytes(self, content: bytes | memoryview) -> None:
        self._get_tls().sendall(content)

    def receive(self, max_size: int = MAX_MESSAGE_BYTES) -> object:
        kind, version, size = _HEADER.unpack(self._receive_bytes(_HEADER.size))
        if kind >= len(MESSAGE_KINDS) or size > max_size:
            raise ValueError(f"invalid frame: kind={kind}, size={size}, max_size={max_size}")
        message = self._codec.decode(self._receive_bytes(size), MESSAGE_KINDS[kind], version)
        self.version = version
        return message

    def receive_hello(self) -> Hello | FramesHello:
        hello = self.receive(_MAX_HELLO_BYTES)
        if isinstance(hello, FramesHello) and self.version < FRAMES_VERSION:
            raise ValueError(f"version {self.version} has no FramesHello")
        if not isinstance(hello, Hello | FramesHello):
            raise ValueError(f"expected Hello, received {type(hello).__name__}")
        return hello

    def receive_into(self, buffer: memoryview) -> None:
        read = self._get_tls().read
        while buffer:
            size: int = read(len(buffer), buffer)  # type: ignore[assignment]
            if not size:
                raise ConnectionError("the other hypervisor closed the connection")
            buffer = buffer[size:]

    def call(self, *requests: object) -> None:
        """Return once the destination has accepted all `requests`, which take one round trip."""
        for request in requests:
            self.send(request)
        for name in (type(request).__name__ for request in requests):
            reply = self.receive()
            if isinstance(reply, FallbackAddress):
                self.fallback_address, reply = reply.address, self.receive()
            if not isinstance(reply, Accepted):
                detail = reply.detail if isinstance(reply, Refused) else type(reply).__name__
                raise ConnectionError(f"the destination refused {name}: {detail}")

    def accept_and_receive(self) -> object:
        """Accept the last request, and return the next."""
        self.send(Accepted())
        return self.receive()

    def _notify_end(self) -> None:
        while self.on_end:
            self.on_end.pop()()

    def _break_connection(self) -> None:
        self._notify_end()
        with contextlib.suppress(OSError):
            self._socket.shutdown(socket.SHUT_RDWR)

    def _receive_bytes(self, size: int) -> bytes:
        content = bytearray(size)
        self.receive_into(memoryview(content))
        return bytes(content)

    def _get_tls(self) -> ssl.SSLSocket:
        if self._tls is None:
            raise ConnectionError("the stream is not connected")
        return self._tls
