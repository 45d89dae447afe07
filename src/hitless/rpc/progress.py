"""Tells a slow transfer on a connection from a dead peer (journal/design/slow-is-not-dead.md)."""

import asyncio
import contextlib
import math
import socket
import struct

# A frame that crosses within this time delays no call enough to extend its timeout.
SLOW_FRAME_S = 0.25
# Of Linux's `struct tcp_info`: tcpi_unacked, tcpi_bytes_acked and tcpi_notsent_bytes.
_TCP_INFO = struct.Struct("24xI92xQ16xI")


class TransferProgress:
    """`last_time` is when a slow frame last advanced, in either direction, by the loop's clock.

    Small frames do not count: the kernel of a stopped process acknowledges them too. It stops
    acknowledging a large one as soon as its receive buffer is full.
    """

    def __init__(self, transport: asyncio.BaseTransport) -> None:
        self.last_time = -math.inf
        self._transport = transport
        self._loop = asyncio.get_running_loop()
        self._frame_start_time: float | None = None
        self._is_watching_output = False

    def record_partial_frame(self) -> None:
        now = self._loop.time()
        if self._frame_start_time is None:
            self._frame_start_time = now
        elif now - self._frame_start_time >= SLOW_FRAME_S:
            self.last_time = now

    def record_complete_frame(self) -> None:
        self._frame_start_time = None

    def watch_output(self) -> None:
        """Follow the peer's TCP acknowledgements until the kernel's send queue is empty."""
        if not self._is_watching_output:
            self._is_watching_output = True
            self._loop.call_later(SLOW_FRAME_S, self._check_output, None)

    def _check_output(self, previous_acked_bytes: int | None) -> None:
        self._is_watching_output = False
        with contextlib.suppress(OSError, RuntimeError):  # The socket is closed.
            if self._transport.is_closing():
                return
            if (connection := self._transport.get_extra_info("socket")) is None:
                return
            info = connection.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, _TCP_INFO.size)
            unacked_count, acked_bytes, unsent_bytes = _TCP_INFO.unpack(info)
            if previous_acked_bytes not in (None, acked_bytes):
                self.last_time = self._loop.time()
            # Without a backlog, a small frame's delayed acknowledgement would keep this running.
            if unsent_bytes or unacked_count > 2:
                self._is_watching_output = True
                self._loop.call_later(SLOW_FRAME_S, self._check_output, acked_bytes)
