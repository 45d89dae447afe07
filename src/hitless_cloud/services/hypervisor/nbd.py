"""An NBD client that never fails a request: it reconnects and replays until the server answers.

A request is replayed only after the server has closed the previous connection, so an old write
cannot land on top of a newer one. After a reset or a timeout, the server's lock on the export
ensures that. The stream never ends inside a request: a server may then send its FIN while other
writes are still in progress, as nbdkit does. The connection opens at the first request.
"""

import asyncio
import contextlib
import errno
import logging
import os
import select
import socket
import time
from collections.abc import Callable
from pathlib import Path

from hitless.protocol.service import DescriptorStore
from hitless.rpc.backoff import Backoff
from hitless.rpc.peer import split_address
from hitless_cloud.linux.fuse import MAX_TRANSFER_BYTES
from hitless_cloud.linux.tcp_backoff import KEEPALIVE_INTERVAL_S, shorten_backoff
from hitless_cloud.services import nbd_protocol as wire
from hitless_cloud.services.hypervisor.poller import Poller
from hitless_cloud.services.hypervisor.state import ConnectionPhase, VolumeState
from hitless_cloud.services.messages import BYTES_PER_GB, VolumeSpec

CONNECTION_KEY_PREFIX = "volume/"

_REQUIRED_EXPORT_FLAGS = wire.EXPORT_FLUSH | wire.EXPORT_FUA
_EXPORT_FLAG_MASK = _REQUIRED_EXPORT_FLAGS | wire.EXPORT_READ_ONLY
_SOCKET_TYPE = socket.SOCK_STREAM | socket.SOCK_NONBLOCK
_CONNECT_TIMEOUT_MS = 2000
# A timeout would skip the fence. Only 15 failed probes of unsent data still cause one.
_ESTABLISHED_TIMEOUT_MS = (1 << 31) - 1
_MIN_RETRY_DELAY_S = 0.005
_MAX_RETRY_DELAY_S = 0.5
# The kernel accepts whole requests, so a crash of this process truncates none. It is only a limit.
_SEND_BUFFER_BYTES = 1 << 29
_STALL_CHECK_INTERVAL_S = 1.0
_SO_SNDBUFFORCE = 32
_DISCONNECT_REQUEST = wire.REQUEST.pack(wire.REQUEST_MAGIC, 0, wire.DISCONNECT, 0, 0, 0)
# Shared: one thread serves all volumes.
_receive_buffer = memoryview(bytearray(wire.REPLY.size + MAX_TRANSFER_BYTES))
_log = logging.getLogger(__name__)


def _raise_send_limits(connection: socket.socket) -> None:
    connection.setsockopt(socket.SOL_SOCKET, _SO_SNDBUFFORCE, _SEND_BUFFER_BYTES)
    connection.setsockopt(socket.SOL_TCP, socket.TCP_NOTSENT_LOWAT, _SEND_BUFFER_BYTES)


def _receive_into(connection: socket.socket, buffer: memoryview) -> int:
    if not (size := connection.recv_into(buffer)):
        raise ConnectionError("the server closed the connection")
    return size


def read_export_size(path: Path) -> int:
    """Return 0 if no connection has saved one."""
    with contextlib.suppress(OSError):
        return int.from_bytes(path.read_bytes())
    return 0


def save_export_size(path: Path, size: int) -> None:
    with contextlib.suppress(OSError):  # A full disk must not stall the volume.
        path.write_bytes(size.to_bytes(8))


class NbdClient:
    def __init__(
        self,
        guest_id: str,
        spec: VolumeSpec,
        poller: Poller,
        store: DescriptorStore,
        on_reply: Callable[[int, int, int, memoryview], None],
        size_path: Path | None = None,
    ) -> None:
        """`on_reply` receives the cookie, command and length of a request, and the data read.

        That data is valid only during the call. `size_path` keeps the export's last size.
        """
        self.pending_bytes = 0  # Of the unanswered requests, with the data to be read.
        self.last_reply_time = 0.0  # Monotonic.
        self.size = spec.size_gb * BYTES_PER_GB
        self.connection: socket.socket | None = None
        self._guest_id = guest_id
        self._spec = spec
        self._poller = poller
        self._store = store
        self._on_reply = on_reply
        self._size_path = size_path
        self._phase = ConnectionPhase.DISCONNECTED
        self._requests: dict[int, bytes] = {}
        self._unsent = bytearray()
        self._received = bytearray()  # An incomplete handshake message or reply header.
        self._partial_reply: memoryview | None = None  # Has the size of the complete reply.
        self._partial_size = 0  # Of the received part of `_partial_reply`.
        self._events = 0
        self._retry_timer: asyncio.TimerHandle | None = None
        self._backoff = Backoff(_MIN_RETRY_DELAY_S, _MAX_RETRY_DELAY_S, is_first_immediate=True)
        self._stall_timer: asyncio.TimerHandle | None = None
        self._idle: asyncio.Event | None = None

    def submit(
        self, cookie: int, command: int, offset: int, length: int, data: bytes | memoryview
    ) -> None:
        # With FUA no completed write depends on a server's cache, so the guest's fsync needs no
        # request, and is correct even if the server lost power since the write.
        flags = wire.COMMAND_FUA if command == wire.WRITE else 0
        request = (
            wire.REQUEST.pack(wire.REQUEST_MAGIC, flags, command, cookie, offset, length) + data
        )
        self._requests[cookie] = request
        self.pending_bytes += length
        if self._phase is ConnectionPhase.READY and self.connection is not None:
            sent_size = 0
            if not self._unsent:
                with contextlib.suppress(OSError):  # `_flush` then fails too, and handles it.
                    sent_size = self.connection.send(request)
            if sent_size < len(request):
                self._unsent += memoryview(request)[sent_size:]
                self._flush()
        self.resume()

    def resume(self) -> None:
        """Connect if requests are waiting for it."""
        if self._requests and self.connection is None and self._retry_timer is None:
            self._connect()
        self._schedule_stall_check()

    def abandon_requests(self) -> list[int]:
        """Return the cookies of the unanswered requests, which are never sent again."""
        cookies = list(self._requests)
        self._requests.clear()
        self.pending_bytes = 0
        if cookies and self._phase is ConnectionPhase.READY:
            self.fence()
        self._notify_idle()
        return cookies

    async def wait_until_idle(self, *, includes_fence: bool = True) -> None:
        """Return once the server has no request that could still take effect."""
        while self._requests or (includes_fence and self._phase is ConnectionPhase.FENCING):
            self._idle = self._idle or asyncio.Event()
            await self._idle.wait()

    def disconnect(self) -> None:
        """Close an idle connection."""
        if self.connection is not None and self._phase is ConnectionPhase.READY:
            with contextlib.suppress(OSError):
                self.connection.send(_DISCONNECT_REQUEST)
        self._end_connection()

    def fence(self) -> None:
        """Half-close the connection; the next one opens after the server has closed its end."""
        if self.connection is None:
            return
        self._phase = ConnectionPhase.FENCING
        self._discard_received()
        self._schedule_stall_check()
        if self._unsent:  # `_flush` calls this again. An older successor only sends these bytes.
            self._unsent += _DISCONNECT_REQUEST
            self._flush()
            return
        with contextlib.suppress(OSError):  # After a reset the next read reports EOF.
            self.connection.shutdown(socket.SHUT_WR)
        self._watch(select.EPOLLIN)

    def export_state(self) -> VolumeState:
        requests, unsent = tuple(self._requests.values()), bytes(self._unsent)
        partial = self._partial_reply
        received = bytes(self._received if partial is None else partial[: self._partial_size])
        return VolumeState(self._guest_id, self._phase, requests, unsent, received)

    def import_state(self, state: VolumeState) -> None:
        self._phase = state.phase
        self._requests = {
            wire.REQUEST.unpack_from(request)[3]: request for request in state.requests
        }
        self.pending_bytes = sum(wire.REQUEST.unpack_from(item)[5] for item in state.requests)
        self._unsent += state.unsent
        self._received += state.received

    def adopt_connection(self, descriptor: int) -> None:
        self.connection = socket.socket(socket.AF_INET, _SOCKET_TYPE, 0, descriptor)
        _raise_send_limits(self.connection)
        self._watch(select.EPOLLIN | (select.EPOLLOUT if self._unsent else 0))

    def store_connection(self) -> None:
        if self.connection is not None:
            key = CONNECTION_KEY_PREFIX + self._guest_id
            self._store.store(key, b"", [self.connection.fileno()])

    def close(self) -> None:
        """Close this process's descriptor, with no effect on the connection's other holders."""
        for timer in filter(None, (self._retry_timer, self._stall_timer)):
            timer.cancel()
        self._retry_timer = self._stall_timer = None
        if self.connection is not None:
            self._poller.unregister(self.connection.fileno())
            self.connection.close()
            self.connection, self._events = None, 0

    def _connect(self) -> None:
        self._phase = ConnectionPhase.GREETING
        try:
            self.connection = connection = socket.socket(socket.AF_INET, _SOCKET_TYPE)
            connection.setsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE, 1)
            connection.setsockopt(socket.SOL_TCP, socket.TCP_KEEPIDLE, KEEPALIVE_INTERVAL_S)
            connection.setsockopt(socket.SOL_TCP, socket.TCP_KEEPINTVL, KEEPALIVE_INTERVAL_S)
            connection.setsockopt(socket.SOL_TCP, socket.TCP_NODELAY, 1)
            connection.setsockopt(socket.SOL_TCP, socket.TCP_USER_TIMEOUT, _CONNECT_TIMEOUT_MS)
            _raise_send_limits(connection)
            code = connection.connect_ex(split_address(self._spec.server_address))
            if code not in (0, errno.EINPROGRESS):
                raise OSError(code, os.strerror(code))
        except OSError as error:
            self._reconnect(str(error))
            return
        self.store_connection()  # Before the first write, so that a recovery can fence it.
        self._watch(select.EPOLLIN)

    def _end_connection(self) -> None:
        if self.connection is not None:
            self._store.drop(CONNECTION_KEY_PREFIX + self._guest_id)
            with contextlib.suppress(OSError):  # The store's copy would keep it open.
                self.connection.shutdown(socket.SHUT_RDWR)
        self.close()
        self._phase = ConnectionPhase.DISCONNECTED
        self._unsent.clear()
        self._discard_received()
        self._notify_idle()

    def _discard_received(self) -> None:
        self._received.clear()
        self._partial_reply = None

    def _reconnect(self, reason: str) -> None:
        if self._phase is not ConnectionPhase.FENCING:
            self._log_stall(reason)
        self._end_connection()
        if self._requests:
            loop = asyncio.get_running_loop()
            self._retry_timer = loop.call_later(self._backoff.take_delay_s(), self._retry)

    def _retry(self) -> None:
        self._retry_timer = None
        if self._poller.running:  # Otherwise a handoff is undecided; its winner calls `resume`.
            self.resume()

    def _schedule_stall_check(self) -> None:
        is_waiting = self._requests or self._phase is ConnectionPhase.FENCING
        if is_waiting and self._stall_timer is None:
            loop = asyncio.get_running_loop()
            self._stall_timer = loop.call_later(_STALL_CHECK_INTERVAL_S, self._check_stall)

    def _check_stall(self) -> None:
        self._stall_timer = None
        if self.connection is not None:
            shorten_backoff(self.connection)
            self._schedule_stall_check()

    def _log_stall(self, reason: str) -> None:
        if self._requests and not self._backoff.retry_count:  # Once for each outage.
            spec = self._spec
            _log.warning("volume %s at %s stalls: %s", spec.volume_id, spec.server_address, reason)

    def _notify_idle(self) -> None:
        if self._idle is not None:
            self._idle.set()
            self._idle = None

    def _watch(self, events: int) -> None:
        if events != self._events and self.connection is not None:
            self._events = events
            self._poller.register(self.connection.fileno(), self._handle_event, events)

    def _flush(self) -> None:
        if self.connection is None or not self._unsent:
            return
        try:
            del self._unsent[: self.connection.send(self._unsent)]
        except BlockingIOError:
            pass
        except OSError as error:
            self._reconnect(str(error))
            return
        if self._phase is ConnectionPhase.FENCING and not self._unsent:
            self.fence()
        self._watch(select.EPOLLIN | (select.EPOLLOUT if self._unsent else 0))

    def _handle_event(self) -> None:
        if self.connection is None:
            return
        try:
            if self._phase is ConnectionPhase.READY:
                self._receive_replies(self.connection)
            else:
                size = _receive_into(self.connection, _receive_buffer)
                if self._phase is not ConnectionPhase.FENCING:
                    self._received += _receive_buffer[:size]
                    self._parse_handshake(self.connection)
        except BlockingIOError:
            pass
        except OSError as error:
            self._reconnect(str(error))
        self._flush()

    def _parse_handshake(self, connection: socket.socket) -> None:
        if self._phase is ConnectionPhase.GREETING and len(self._received) >= wire.GREETING.size:
            self._unsent += wire.answer_greeting(*wire.GREETING.unpack_from(self._received))
            name = self._spec.export_name.encode()
            self._unsent += wire.pack_option(wire.OPTION_EXPORT_NAME, name)
            self._phase = ConnectionPhase.EXPORT
            self._received.clear()
        elif self._phase is ConnectionPhase.EXPORT and len(self._received) >= wire.EXPORT.size:
            size, flags = wire.EXPORT.unpack_from(self._received)
            if size < self.size or flags & _EXPORT_FLAG_MASK != _REQUIRED_EXPORT_FLAGS:
                raise ConnectionError(
                    f"the export has size={size} and flags={flags:#x}; it must have at least"
                    f" {self.size} bytes, be writable, and support flush and FUA"
                )
            self._check_identity(size)
            connection.setsockopt(socket.SOL_TCP, socket.TCP_USER_TIMEOUT, _ESTABLISHED_TIMEOUT_MS)
            self._unsent += b"".join(self._requests.values())
            self._phase = ConnectionPhase.READY
            self._received.clear()

    def _check_identity(self, export_size: int) -> None:
        """An export never shrinks, and a storage node makes each new one smaller than the last."""
        if self._size_path is None:
            return
        earlier_size = read_export_size(self._size_path)
        if export_size < earlier_size:
            detail = f"its size was {earlier_size}, and is {export_size}"
            raise ConnectionError(f"the export was lost and created again: {detail}")
        if export_size > earlier_size:
            asyncio.get_running_loop().run_in_executor(
                None, save_export_size, self._size_path, export_size
            )

    def _receive_replies(self, connection: socket.socket) -> None:
        if (reply := self._partial_reply) is not None:
            self._partial_size += _receive_into(connection, reply[self._partial_size :])
            if self._partial_size == len(reply):
                self._partial_reply = None
                self._parse_replies(reply)
            return
        size = len(self._received)
        _receive_buffer[:size] = self._received
        size += _receive_into(connection, _receive_buffer[size:])
        self._received.clear()
        self._parse_replies(_receive_buffer[:size])

    def _parse_replies(self, received: memoryview) -> None:
        while len(received) >= wire.REPLY.size:
            magic, error, cookie = wire.REPLY.unpack_from(received)
            if magic != wire.REPLY_MAGIC or error or cookie not in self._requests:
                # A full or failing disk is an outage too: the guest waits, and sees no error.
                self._log_stall(f"NBD reply with magic={magic:#x}, error={error}, cookie={cookie}")
                self.fence()
                return
            _, _, command, _, _, length = wire.REQUEST.unpack_from(self._requests[cookie])
            end = wire.REPLY.size + (length if command == wire.READ else 0)
            if len(received) < end:
                self._partial_reply, self._partial_size = memoryview(bytearray(end)), len(received)
                self._partial_reply[: len(received)] = received
                return
            del self._requests[cookie]
            self.pending_bytes -= length
            self.last_reply_time = time.monotonic()
            self._backoff.reset()
            self._on_reply(cookie, command, length, received[wire.REPLY.size : end])
            received = received[end:]
        self._received += received
        if not self._requests:
            self._notify_idle()
