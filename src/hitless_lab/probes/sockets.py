"""Sockets that report when the kernel received the data, not when this process read it."""

import asyncio
import errno
import os
import socket
import struct
import time

from hitless_lab.guest import protocol
from hitless_lab.guest.protocol import Operation, Reply

_SO_TIMESTAMPNS = 35
_SO_SNDBUFFORCE = 32
_SO_RCVBUFFORCE = 33
_SO_MEMINFO = 55
_MEMINFO = struct.Struct("8I I")  # The last field is SK_MEMINFO_DROPS.
_TIMESPEC = struct.Struct("2q")
_ANCILLARY_SIZE = socket.CMSG_SPACE(_TIMESPEC.size)
_BUFFER_BYTES = 64 << 20


def create_socket(kind: int, family: int = socket.AF_INET) -> socket.socket:
    result = socket.socket(family, kind | socket.SOCK_NONBLOCK)
    result.setsockopt(socket.SOL_SOCKET, _SO_TIMESTAMPNS, 1)
    if kind != socket.SOCK_STREAM:
        result.setsockopt(socket.SOL_SOCKET, _SO_RCVBUFFORCE, _BUFFER_BYTES)
        result.setsockopt(socket.SOL_SOCKET, _SO_SNDBUFFORCE, _BUFFER_BYTES)
    return result


def receive_data(source: socket.socket, size: int) -> tuple[bytes, float]:
    """Return the data and its arrival time. Raises BlockingIOError."""
    data, ancillary, _, _ = source.recvmsg(size, _ANCILLARY_SIZE)
    if not ancillary:  # The end of a stream has no timestamp.
        return data, time.time()
    seconds, nanoseconds = _TIMESPEC.unpack(ancillary[0][2])
    return data, seconds + nanoseconds * 1e-9


def get_drop_count(source: socket.socket) -> int:
    """Return how many datagrams the kernel dropped because this process read too slowly."""
    values = _MEMINFO.unpack(source.getsockopt(socket.SOL_SOCKET, _SO_MEMINFO, _MEMINFO.size))
    return int(values[-1])


class GuestConnection:
    """One TCP connection to a guest. It has no timeout, and never reconnects."""

    def __init__(self) -> None:
        self._socket = create_socket(socket.SOCK_STREAM)
        self._socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        self._buffer = bytearray()
        self._request_id = 0
        self._waiter: asyncio.Future[tuple[Reply, float]] | None = None
        self._error: OSError | None = None
        self.lock = asyncio.Lock()  # Held around `send_request`.

    async def connect(self, address: str) -> None:
        loop = asyncio.get_running_loop()
        await loop.sock_connect(self._socket, (address, protocol.SERVICE_PORT))
        loop.add_reader(self._socket.fileno(), self._receive_reply)

    async def send_request(
        self, operation: Operation, first: int, second: int
    ) -> tuple[Reply, float]:
        """Return the reply and its arrival time. Raises OSError if the stream is damaged."""
        if self._error is not None:
            raise self._error
        self._request_id += 1
        self._socket.send(protocol.encode_request(operation, self._request_id, first, second))
        self._waiter = asyncio.get_running_loop().create_future()
        return await self._waiter

    def close(self) -> None:
        if self._socket.fileno() >= 0:
            asyncio.get_running_loop().remove_reader(self._socket.fileno())
            self._socket.close()

    def _receive_reply(self) -> None:
        try:
            data, received = receive_data(self._socket, 2 * protocol.PAGE_SIZE)
            if not data:
                raise OSError(errno.EPIPE, "the guest closed the connection")
            self._buffer += data
            if (reply := protocol.decode_reply(self._buffer)) is None:
                return
            size = protocol.REPLY_HEADER_SIZE + reply.payload_size
            waiter, self._waiter = self._waiter, None
            if waiter is None or (reply.request_id, size) != (self._request_id, len(self._buffer)):
                self._waiter = waiter
                detail = f"reply {reply.request_id} to request {self._request_id}"
                raise OSError(errno.EPROTO, f"{os.strerror(errno.EPROTO)}: {detail}")
            self._buffer.clear()
            if not waiter.done():
                waiter.set_result((reply, received))
        except BlockingIOError:
            pass
        except OSError as error:
            self._error = error
            self.close()
            if self._waiter is not None and not self._waiter.done():
                self._waiter.set_exception(error)
