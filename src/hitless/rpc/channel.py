"""Messages with descriptors over a Unix SOCK_SEQPACKET socket."""

import array
import asyncio
import collections
import contextlib
import os
import socket
from collections.abc import Callable, Iterable, Sequence

MAX_MESSAGE_BYTES = 128 << 10
MAX_DESCRIPTORS = 253  # The kernel's SCM_MAX_FD.
_ANCILLARY_BYTES = socket.CMSG_SPACE(MAX_DESCRIPTORS * 4)
# Only a limit. A message in the kernel outlives its sender, and one in the backlog does not.
_SEND_BUFFER_BYTES = 1 << 29
_SO_SNDBUFFORCE = 32
# Plain integers, since each operation on the enumeration is a Python call.
_RECEIVE_FLAGS = int(socket.MSG_CMSG_CLOEXEC)
_PEEK_FLAGS = _RECEIVE_FLAGS | int(socket.MSG_PEEK)
_TRUNCATION_FLAGS = int(socket.MSG_TRUNC | socket.MSG_CTRUNC)


def close_descriptors(descriptors: Iterable[int]) -> None:
    for descriptor in descriptors:
        os.close(descriptor)


def receive_message(connection: socket.socket, *, peek: bool = False) -> tuple[bytes, list[int]]:
    """Return one message, empty at EOF, and its close-on-exec descriptors."""
    payload, ancillary, flags, _ = connection.recvmsg(
        MAX_MESSAGE_BYTES, _ANCILLARY_BYTES, _PEEK_FLAGS if peek else _RECEIVE_FLAGS
    )
    descriptors = [descriptor for _, _, data in ancillary for descriptor in array.array("i", data)]
    if flags & _TRUNCATION_FLAGS:
        close_descriptors(descriptors)
        raise ConnectionError(f"truncated message, flags={flags:#x}; check the descriptor limit")
    return payload, descriptors


class Channel:
    """Delivers messages to `on_message`, which owns their descriptors. Sending never blocks."""

    def __init__(
        self, connection: socket.socket, on_message: Callable[[bytes, list[int]], None]
    ) -> None:
        connection.setblocking(False)
        with contextlib.suppress(PermissionError):  # A hypervisor and its node agent run as root.
            connection.setsockopt(socket.SOL_SOCKET, _SO_SNDBUFFORCE, _SEND_BUFFER_BYTES)
        self.on_message = on_message
        # If this process dies in `on_message`, a copy of the socket still has the message.
        self.consumes_after_delivery = False
        self.closed = asyncio.get_running_loop().create_future()
        self._connection = connection
        self._backlog: collections.deque[tuple[bytes, list[int]]] = collections.deque()
        self._loop = asyncio.get_running_loop()
        self._loop.add_reader(connection.fileno(), self.receive_pending)

    def fileno(self) -> int:
        """Return the socket's descriptor, or -1 once the channel is closed."""
        return self._connection.fileno()

    def send(self, payload: bytes, descriptors: Sequence[int] = ()) -> None:
        """The caller keeps `descriptors`. A message to a closed channel is dropped."""
        if len(payload) > MAX_MESSAGE_BYTES or len(descriptors) > MAX_DESCRIPTORS:
            raise ValueError(f"{len(payload)} bytes with {len(descriptors)} descriptors: too large")
        if self.closed.done() or (not self._backlog and self._try_send(payload, descriptors)):
            return
        self._backlog.append((payload, [os.dup(descriptor) for descriptor in descriptors]))
        self._loop.add_writer(self._connection.fileno(), self._flush)

    def receive_pending(self) -> None:
        while not self.closed.done():
            peek = self.consumes_after_delivery
            try:
                payload, descriptors = receive_message(self._connection, peek=peek)
            except BlockingIOError:
                return
            except ConnectionResetError:
                continue  # Reported once, ahead of the messages that the dead peer had sent.
            except OSError:
                payload = b""
            if not payload:
                self.close()
                return
            try:
                self.on_message(payload, descriptors)
            finally:
                if peek and not self.closed.done():
                    self._discard_message()

    def close(self) -> None:
        if self.closed.done():
            return
        self.closed.set_result(None)
        self._loop.remove_reader(self._connection.fileno())
        self._loop.remove_writer(self._connection.fileno())
        self._connection.close()
        while self._backlog:
            close_descriptors(self._backlog.popleft()[1])

    def _discard_message(self) -> None:
        try:
            self._connection.recv(1)
        except ConnectionResetError:
            self._connection.recv(1)

    def _try_send(self, payload: bytes, descriptors: Sequence[int]) -> bool:
        try:
            socket.send_fds(self._connection, [payload], descriptors)
        except BlockingIOError:
            return False
        except ConnectionError:
            pass  # The reader sees EOF after the peer's last messages.
        return True

    def _flush(self) -> None:
        while self._backlog:
            if not self._try_send(*self._backlog[0]):
                return
            close_descriptors(self._backlog.popleft()[1])
        self._loop.remove_writer(self._connection.fileno())
