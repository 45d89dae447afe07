"""Calls with deadlines over TLS or a Unix stream socket.

A frame is a 4-byte big-endian length and the MessagePack array `Frame`. This envelope never
changes; `version` names the format of `body`, and 0 marks a body that is the same in every release.
"""

import asyncio
import contextlib
import enum
import itertools
import logging
import math
import socket
import ssl
import time
from collections.abc import Awaitable, Callable
from typing import Any, cast

import msgspec

from hitless.rpc.acceptor import Acceptor
from hitless.rpc.progress import TransferProgress
from hitless.rpc.reloading_context import ReloadingContext
from hitless.rpc.tls import Identity, get_expiry_time, get_identity

MAX_FRAME_BYTES = 16 << 20
MAX_REPLY_BYTES = 64 << 20  # To an end that serves no requests, and so has chosen its peer.
MAX_CONCURRENT_REQUESTS = 1024
MAX_UNREAD_BYTES = MAX_REPLY_BYTES  # Of replies to a caller that does not read them.
HANDSHAKE_TIMEOUT_S = 5.0
TRUST_CHECK_INTERVAL_S = 1.0
_HEADER_BYTES = 4
_TLS_WRITE_BYTES = 64 << 10
_log = logging.getLogger(__name__)


class FrameKind(enum.IntEnum):
    REQUEST = 0
    REPLY = 1
    ERROR = 2
    ABANDON = 3  # The caller no longer waits, so no reply is sent. The handler still finishes.


class Frame(msgspec.Struct, array_like=True, gc=False):
    kind: FrameKind
    call_id: int
    method: str
    version: int
    body: bytes


class RemoteError(Exception):
    """A refusal with a stable `code`. A handler raises it, and the caller receives it."""

    def __init__(self, code: str, message: str) -> None:
        super().__init__(message)
        self.code = code


Handler = Callable[["Peer", Frame], Awaitable[bytes]]
# Sees each request first, without a task. If it returns True, it owes the peer a `send_reply`.
InlineHandler = Callable[["Peer", Frame], bool]
_frame_decoder = msgspec.msgpack.Decoder(Frame)


class PeerSet(set["Peer"]):
    """The connections of a listener."""

    is_closed = False  # A connection that was being accepted at that time joins later.


class Peer(asyncio.Protocol):
    """One connection. Requests run concurrently, and continue if their caller disconnects."""

    def __init__(
        self,
        handler: Handler | None = None,
        peers: PeerSet | None = None,
        inline_handler: InlineHandler | None = None,
    ) -> None:
        self.identity: Identity | None = None
        self.authorities: frozenset[bytes] = frozenset()  # Those that its listener trusted.
        self.expires_at = math.inf  # Of its certificate, by the loop's clock, which does not step.
        self.closed = asyncio.Event()
        self.on_abandon: Callable[[int], object] = lambda _call_id: None
        self._handler = handler
        self._inline_handler = inline_handler
        self._peers = PeerSet() if peers is None else peers
        self._close_cause = ""
        self._buffer = bytearray()
        self._call_ids = itertools.count()
        self._calls: dict[int, asyncio.Future[Frame | None]] = {}
        self._timers: dict[int, asyncio.TimerHandle] = {}  # By call ID.
        self._awaited_call_ids: set[int] = set()
        self._requests: dict[asyncio.Task[Any] | None, int] = {}  # The call ID that each answers.

    async def call(self, method: str, body: bytes, *, version: int = 0, timeout_s: float) -> bytes:
        """Return the reply's body. `timeout_s` starts again whenever a slow frame advances.

        Raises RemoteError for a refusal. After ConnectionError or TimeoutError (both are OSError)
        the outcome is unknown.
        """
        if self.closed.is_set():
            raise ConnectionError(
                f"connection closed before the call of {method}{self._close_cause}"
            )
        call_id = next(self._call_ids)
        future: asyncio.Future[Frame | None] = self._loop.create_future()
        self._calls[call_id] = future
        self._timers[call_id] = self._loop.call_later(
            timeout_s, self._check_timeout, call_id, method, timeout_s
        )
        try:
            self._send(Frame(FrameKind.REQUEST, call_id, method, version, body))
            reply = await future
        except (TimeoutError, asyncio.CancelledError):
            self._send(Frame(FrameKind.ABANDON, call_id, "", 0, b""))
            raise
        finally:
            self._timers.pop(call_id).cancel()
            del self._calls[call_id]
        if reply is None:
            raise ConnectionError(
                f"connection closed during the call of {method}{self._close_cause}"
            )
        if reply.kind is FrameKind.ERROR:
            raise RemoteError(*msgspec.msgpack.decode(reply.body, type=tuple[str, str]))
        return reply.body

    async def confirm_request(self, timeout_s: float) -> None:
        """Raise OSError unless the caller of the running handler still waited when this began.

        The round trip follows any ABANDON on the connection. An end that serves no requests
        answers it too, with a refusal.
        """
        with contextlib.suppress(RemoteError):
            await self.call("confirm", b"", timeout_s=timeout_s)
        if self._requests.get(asyncio.current_task()) not in self._awaited_call_ids:
            raise ConnectionError("the caller has abandoned the request")

    def get_progress_age_s(self) -> float:
        """Return the time since a slow frame last advanced."""
        return self._loop.time() - self._progress.last_time

    def send_request(self, method: str, body: bytes) -> None:
        """Send a request of version 0 ahead of any later call, and ignore its reply."""
        self._send(Frame(FrameKind.REQUEST, next(self._call_ids), method, 0, body))

    def send_reply(self, request: Frame, result: bytes | RemoteError) -> None:
        if isinstance(result, RemoteError):
            self._send_error(request, result.code, str(result))
        else:
            self._send_reply(request, FrameKind.REPLY, result)

    def close(self) -> None:
        self.closed.set()
        self._transport.abort()

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self._transport = cast(asyncio.Transport, transport)
        self._loop = asyncio.get_running_loop()
        self._progress = TransferProgress(transport)
        self._peers.add(self)
        if (ssl_object := transport.get_extra_info("ssl_object")) is not None:
            self.identity = get_identity(ssl_object)
            self.expires_at = self._loop.time() + get_expiry_time(ssl_object) - time.time()
        if self._peers.is_closed:
            self.close()

    def connection_lost(self, exc: Exception | None) -> None:
        if isinstance(exc, ssl.SSLError):  # TLS 1.3 refuses a client after its handshake has ended.
            self._close_cause = f", after a TLS error or the peer's TLS alert: {exc.reason or exc}"
        self.closed.set()
        self._peers.discard(self)
        for future in self._calls.values():
            if not future.done():
                future.set_result(None)

    def data_received(self, data: bytes) -> None:
        buffer = self._buffer
        buffer += data
        while len(buffer) >= _HEADER_BYTES:
            end = _HEADER_BYTES + int.from_bytes(buffer[:_HEADER_BYTES])
            if end > (max_size := MAX_FRAME_BYTES if self._handler else MAX_REPLY_BYTES):
                self._reject(f"frame of {end} bytes exceeds {max_size}")
                return
            if len(buffer) < end:
                self._progress.record_partial_frame()
                return
            try:
                frame = _frame_decoder.decode(buffer[_HEADER_BYTES:end])
            except (ValueError, RecursionError) as error:
                self._reject(f"malformed frame: {error}")
                return
            del buffer[:end]
            self._progress.record_complete_frame()
            self._dispatch(frame)

    def _check_timeout(self, call_id: int, method: str, timeout_s: float) -> None:
        """As a closure it would refer to itself, and keep each reply until a garbage collection."""
        if (deadline := self._progress.last_time + timeout_s) > self._loop.time():
            self._timers[call_id] = self._loop.call_at(
                deadline, self._check_timeout, call_id, method, timeout_s
            )
        elif not (future := self._calls[call_id]).done():
            future.set_exception(TimeoutError(f"no reply to {method} within {timeout_s:g} s"))

    def _reject(self, reason: str) -> None:
        _log.warning("closing the connection to %s: %s", self.identity, reason)
        self.close()

    def _dispatch(self, frame: Frame) -> None:
        if frame.kind is FrameKind.ABANDON:
            self._awaited_call_ids.discard(frame.call_id)
            self.on_abandon(frame.call_id)
        elif frame.kind is not FrameKind.REQUEST:
            future = self._calls.get(frame.call_id)
            if future is not None and not future.done():
                future.set_result(frame)
        else:
            self._awaited_call_ids.add(frame.call_id)
            if self._inline_handler and self._inline_handler(self, frame):
                return
            if self._handler is None or len(self._requests) >= MAX_CONCURRENT_REQUESTS:
                self._send_error(frame, "overloaded", "this connection accepts no more requests")
                return
            task = asyncio.get_running_loop().create_task(self._answer(self._handler, frame))
            self._requests[task] = frame.call_id
            task.add_done_callback(self._requests.pop)

    async def _answer(self, handler: Handler, request: Frame) -> None:
        try:
            body = await handler(self, request)
            self._send_reply(request, FrameKind.REPLY, body)
        except RemoteError as error:
            self._send_error(request, error.code, str(error))
        except OSError as error:
            self._send_error(request, "unavailable", str(error))
        except Exception as error:
            _log.exception("handler of %s failed", request.method)
            self._send_error(request, "internal", f"{type(error).__name__}: {error}")

    def _send_error(self, request: Frame, code: str, message: str) -> None:
        self._send_reply(request, FrameKind.ERROR, msgspec.msgpack.encode((code, message)))

    def _send_reply(self, request: Frame, kind: FrameKind, body: bytes) -> None:
        if request.call_id in self._awaited_call_ids:
            self._send(msgspec.structs.replace(request, kind=kind, body=body))
            self._awaited_call_ids.remove(request.call_id)
            if (
                not self.closed.is_set()
                and self._transport.get_write_buffer_size() > MAX_UNREAD_BYTES
            ):
                self._reject(f"its unread replies exceed {MAX_UNREAD_BYTES} bytes")

    def _send(self, frame: Frame) -> None:
        payload = msgspec.msgpack.encode(frame)
        max_size = MAX_REPLY_BYTES if frame.kind is FrameKind.REPLY else MAX_FRAME_BYTES
        if len(payload) + _HEADER_BYTES > max_size:
            raise ValueError(f"{frame.method}: {len(payload)} bytes exceed {max_size}")
        if not self.closed.is_set() and not self._transport.is_closing():
            header = len(payload).to_bytes(_HEADER_BYTES)
            if len(payload) <= _TLS_WRITE_BYTES or self.identity is None:
                self._transport.write(header + payload)
            else:
                self._transport.write(header)
                self._write_chunks(memoryview(payload))
                self._progress.watch_output()

    def _write_chunks(self, content: memoryview) -> None:
        """OpenSSL's output buffer keeps the size of the connection's largest write."""
        try:
            connection = self._transport.get_extra_info("socket")
        except RuntimeError:  # uvloop has closed the socket.
            connection = None
        for start in range(0, len(content), _TLS_WRITE_BYTES):
            if connection is None or connection.fileno() < 0:
                return  # A write has failed, and `connection_lost` is scheduled.
            self._transport.write(content[start : start + _TLS_WRITE_BYTES])


class Listener:
    """Accepts connections on a listening socket, which stays open for a successor."""

    def __init__(self, server: asyncio.Server | Acceptor, peers: PeerSet) -> None:
        self._server = server
        self.peers = peers

    def get_queue_delay_s(self) -> float:
        """Return how long the oldest connection has waited for the start of its TLS handshake."""
        return self._server.get_queue_delay_s() if isinstance(self._server, Acceptor) else 0.0

    def stop_accepting(self) -> None:
        self._server.close()

    def close(self) -> None:
        self.stop_accepting()
        self.peers.is_closed = True
        for peer in list(self.peers):
            peer.close()


def _load_authorities(context: ssl.SSLContext | None) -> frozenset[bytes]:
    return context.load_authorities() if isinstance(context, ReloadingContext) else frozenset()


def _close_untrusted_peers(peers: PeerSet, context: ssl.SSLContext) -> None:
    """Repeats until the listener closes, since TLS verifies a certificate only at the handshake.

    The ssl module does not name a connection's authority, so any that a removed one may have
    admitted is closed. A client with a valid certificate reconnects.
    """
    if peers.is_closed:
        return
    loop = asyncio.get_running_loop()
    loop.call_later(TRUST_CHECK_INTERVAL_S, _close_untrusted_peers, peers, context)
    if peers:
        authorities, now = _load_authorities(context), loop.time()
        untrusted = [
            peer for peer in peers if now >= peer.expires_at or not peer.authorities <= authorities
        ]
        for peer in untrusted:
            peer.close()
        if untrusted:
            count = len(untrusted)
            _log.info("closed %d connections of an expired certificate or removed authority", count)


async def serve(
    listening_socket: socket.socket,
    handler: Handler,
    context: ssl.SSLContext | None,
    inline_handler: InlineHandler | None = None,
) -> Listener:
    """Serve `handler` on a duplicate of `listening_socket`; `context` is None for a Unix socket."""
    peers = PeerSet()

    def create_peer() -> Peer:
        peer = Peer(handler, peers, inline_handler)
        peer.authorities = _load_authorities(context)
        return peer

    if context is not None:
        acceptor = Acceptor(listening_socket, create_peer, context, HANDSHAKE_TIMEOUT_S)
        _close_untrusted_peers(peers, context)
        return Listener(acceptor, peers)
    server = await asyncio.get_running_loop().create_server(
        create_peer, sock=listening_socket.dup(), backlog=socket.SOMAXCONN
    )
    return Listener(server, peers)


def split_address(address: str) -> tuple[str, int]:
    host, _, port = address.rpartition(":")
    if not host or not port.isdecimal():
        raise ValueError(f"address {address!r} is not of the form HOST:PORT")
    if int(port) > 65535:
        raise ValueError(f"address {address!r} has a port above 65535")
    try:
        host.encode("idna")  # As the resolver does.
    except UnicodeError:
        raise ValueError(f"address {address!r} has an invalid host name") from None
    return host, int(port)


async def connect_tls(
    address: str, node: str, context: ssl.SSLContext, timeout_s: float = HANDSHAKE_TIMEOUT_S
) -> Peer:
    """Connect to `address` (HOST:PORT), which must present the certificate of `node`."""
    try:
        host, port = split_address(address)
    except ValueError as error:  # It may have been stored before it was validated.
        raise ConnectionError(str(error)) from None
    try:
        async with asyncio.timeout(timeout_s):
            _, peer = await asyncio.get_running_loop().create_connection(
                Peer, host, port, ssl=context, server_hostname=node
            )
    except TimeoutError:
        raise TimeoutError(f"no connection to {node} at {address} in {timeout_s:g} s") from None
    except ssl.SSLCertVerificationError as error:
        detail = f"the certificate of {node} at {address} is invalid: {error.verify_message}"
        raise ssl.SSLCertVerificationError(error.errno, detail) from None
    return peer


async def connect_unix(path: str) -> Peer:
    _, peer = await asyncio.get_running_loop().create_unix_connection(Peer, path)
    return peer
