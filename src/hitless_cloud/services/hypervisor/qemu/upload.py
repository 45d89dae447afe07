"""Carries what a source's QEMU process saves to the destination's hypervisor."""

import asyncio
import contextlib
import functools
import socket
import threading
from collections.abc import Mapping

from hitless_cloud.services.hypervisor.migration.memory.copy_process import CopyProcess
from hitless_cloud.services.hypervisor.migration.memory.endpoint import PageEndpoint
from hitless_cloud.services.hypervisor.migration.protocol.messages import EndRound, MachineState
from hitless_cloud.services.hypervisor.migration.protocol.record import Decision
from hitless_cloud.services.hypervisor.migration.protocol.stream import Stream, gather_or_cancel
from hitless_cloud.services.hypervisor.qemu import multifd, retained_channels
from hitless_cloud.services.hypervisor.qemu.machines import VirtualMachine

CHUNK_BYTES = 256 << 10


class Upload:
    """`target` is what QEMU must save to. Without `processes`, all of it takes `stream`."""

    def __init__(
        self,
        machine: VirtualMachine,
        stream: Stream,
        processes: Mapping[Stream, CopyProcess],
        has_zero_ranges: bool,
        decision: Decision,
    ) -> None:
        self.target: socket.socket | multifd.Multifd
        self._monitor = machine.monitor
        self._stream = stream
        self._processes = processes
        self._decision = decision
        self._lock = threading.Lock()
        self._is_abandoned = False
        self._sent_sizes = dict.fromkeys((stream, *processes), 0)  # Each thread updates its own.
        self._channels: list[socket.socket] = []  # The main one first.
        if processes:
            self._own_socket = retained_channels.create_listener(machine)
            port = self._own_socket.getsockname()[1]
            self.target = multifd.Multifd(port, len(processes), has_zero_ranges, self._own_socket)
        else:
            self._own_socket, channel = socket.socketpair()
            self.target, self._channels = self._own_socket, [channel]

    @property
    def size(self) -> int:
        return sum(self._sent_sizes.values())

    @property
    def multifd_channels(self) -> list[socket.socket]:
        return self._channels[1:]

    async def send_state(self) -> None:
        """Return once the destination has loaded the state."""
        if not self._channels:
            await self._accept_channel()
        self._stream.on_end.append(self.break_main_channel)  # Otherwise its thread waits for QEMU.
        calls = [self._stream.run(self._send_main_channel), self._send_multifd_channels()]
        await gather_or_cancel(calls)

    def abandon(self) -> None:
        """From now on, the destination becomes ready only if the decision has a checkpoint."""
        with self._lock:
            self._is_abandoned = True

    def break_main_channel(self) -> None:
        """Fail QEMU's writes to it, and end its thread's read. No other channel may fail."""
        self.abandon()
        for channel in self._channels[:1]:
            with contextlib.suppress(OSError):  # It is closed, or QEMU has reset it.
                channel.shutdown(socket.SHUT_RDWR)

    def close(self) -> None:
        for connection in (self._own_socket, *self._channels):
            connection.close()

    async def _accept_channel(self) -> socket.socket:
        loop, is_readable = asyncio.get_running_loop(), asyncio.Event()
        loop.add_reader(self._own_socket, is_readable.set)
        try:  # A cancelled `sock_accept` can close a connection that it has accepted.
            await is_readable.wait()
        finally:
            loop.remove_reader(self._own_socket)
        if self._is_abandoned:  # The drain accepts the rest.
            raise ConnectionError("the guest continues on the source")
        self._own_socket.setblocking(False)
        self._channels.append(self._own_socket.accept()[0])
        return self._channels[-1]

    async def _send_multifd_channels(self) -> None:
        for _ in self._processes:
            await retained_channels.retain_socket(self._monitor, await self._accept_channel())
        await gather_or_cancel(
            stream.run(functools.partial(self._send_channel, stream, channel))
            for stream, channel in zip(self._processes, self.multifd_channels, strict=True)
        )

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
