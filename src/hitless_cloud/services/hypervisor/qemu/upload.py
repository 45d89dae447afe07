"""Carries what a source's QEMU process saves to the destination's hypervisor."""

import asyncio
import contextlib
import functools
import socket
import threading
from collections.abc import Mapping

from hitless_cloud.services.hypervisor.guest import Guest
from hitless_cloud.services.hypervisor.migration.memory.copy_process import CopyProcess
from hitless_cloud.services.hypervisor.migration.memory.endpoint import PageEndpoint
from hitless_cloud.services.hypervisor.migration.protocol.messages import EndRound, MachineState
from hitless_cloud.services.hypervisor.migration.protocol.record import Decision
from hitless_cloud.services.hypervisor.migration.protocol.stream import Stream, gather_or_cancel
from hitless_cloud.services.hypervisor.qemu import multifd

CHUNK_BYTES = 256 << 10


class Upload:
    """`target` is what QEMU must save to. Without `processes`, all of it takes `stream`."""

    def __init__(
        self,
        guest: Guest,
        stream: Stream,
        processes: Mapping[Stream, CopyProcess],
        has_zero_ranges: bool,
        decision: Decision,
    ) -> None:
        self.target: socket.socket | multifd.Multifd
        self._stream = stream
        self._processes = processes
        self._decision = decision
        self._lock = threading.Lock()
        self._is_abandoned = False
        self._sent_sizes = dict.fromkeys((stream, *processes), 0)  # Each thread updates its own.
        self._channels: list[socket.socket] = []  # The main one first.
        if processes:
            self._own_socket = multifd.create_listener(guest)
            port = self._own_socket.getsockname()[1]
            self.target = multifd.Multifd(port, len(processes), has_zero_ranges)
        else:
            self._own_socket, channel = socket.socketpair()
            self.target, self._channels = self._own_socket, [channel]

    @property
    def size(self) -> int:
        return sum(self._sent_sizes.values())

    async def send_state(self) -> None:
        """Return once the destination has loaded the state."""
        while len(self._channels) < len(self._sent_sizes):
            channel, _ = await asyncio.get_running_loop().sock_accept(self._own_socket)
            channel.setblocking(True)
            self._channels.append(channel)
        self._stream.on_end.append(self.break_channels)  # Otherwise its thread waits for QEMU.
        calls = [self._stream.run(self._send_main_channel)]
        for stream, channel in zip(self._processes, self._channels[1:], strict=True):
            calls.append(stream.run(functools.partial(self._send_channel, stream, channel)))
        await gather_or_cancel(calls)

    def abandon(self) -> None:
        """From now on, the destination becomes ready only if the decision has a checkpoint."""
        with self._lock:
            self._is_abandoned = True

    def break_channels(self) -> None:
        """Fail QEMU's writes, and end the reads of the threads."""
        self.abandon()
        for channel in self._channels:
            with contextlib.suppress(OSError):  # It is closed, or QEMU has reset it.
                channel.shutdown(socket.SHUT_RDWR)

    def close(self) -> None:
        for connection in (self._own_socket, *self._channels):
            connection.close()

    def _send_main_channel(self) -> None:
        while content := self._channels[0].recv(CHUNK_BYTES):
            self._stream.send(MachineState(content))
            self._sent_sizes[self._stream] += len(content)
        with self._lock:
            if self._is_abandoned:
                raise ConnectionError("the guest continues on the source")
            self._decision.record_checkpoint()
        self._stream.call(EndRound())

    def _send_channel(self, stream: Stream, channel: socket.socket) -> None:
        def add_sent_size(size: int) -> None:
            self._sent_sizes[stream] += size

        process = self._processes[stream]
        process.report_progress = add_sent_size
        process.timeout_s = None  # QEMU may leave a channel idle. A stalled network fails the call.
        process.call(PageEndpoint.send_bytes, channel.fileno())
