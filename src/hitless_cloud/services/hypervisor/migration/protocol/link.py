"""The host's migration link, which its outgoing migrations share."""

import asyncio
import contextlib
import functools
import os
import socket
import ssl
import weakref
from collections.abc import AsyncIterator, Collection, Iterator

from hitless.rpc.tls import create_context
from hitless_cloud.services.hypervisor.migration.memory.copy_process import CopyProcess, ForkServer
from hitless_cloud.services.hypervisor.migration.memory.endpoint import PageEndpoint
from hitless_cloud.services.hypervisor.migration.memory.ranges import MIB
from hitless_cloud.services.hypervisor.migration.protocol.messages import (
    FRAMES_VERSION,
    KEY_SIZE,
    RELEASE_4_PROTOCOL,
    FramesHello,
    Hello,
)
from hitless_cloud.services.hypervisor.migration.protocol.stream import Stream, gather_or_cancel
from hitless_cloud.services.hypervisor.runtime import RuntimeContext
from hitless_cloud.services.messages import MigrationSpec


class Link:
    def __init__(self, context: RuntimeContext, fork_server: ForkServer) -> None:
        self.switchover_lock = asyncio.Lock()
        self._context = context
        self._fork_server = fork_server
        # Readable, also by a copy process, unless a migration has reserved the link.
        self.available_event = os.eventfd(1, os.EFD_CLOEXEC)
        weakref.finalize(self, os.close, self.available_event)
        self._tls_context: ssl.SSLContext | None = None

    async def open_stream(self, address: str, node: str, hello: Hello) -> Stream:
        """Connect to `node` at `address`, and return once it has accepted `hello`."""
        stream = self._create_stream()
        try:
            await stream.run(lambda: self._connect(stream, address, node, hello))
        except BaseException:
            stream.close()
            raise
        return stream

    @contextlib.asynccontextmanager
    async def open_page_streams(
        self, guest_id: str, spec: MigrationSpec, version: int, memory: int | None, count: int
    ) -> AsyncIterator[dict[Stream, CopyProcess]]:
        """Yield `count` streams, each with a process that reads the RAM from `memory`.

        Without `memory`, each process is ready for `PageEndpoint.send_bytes`.
        """
        processes: dict[Stream, CopyProcess] = {}
        peer = (spec.destination_address, spec.destination)

        def connect(stream: Stream, index: int) -> None:
            process = processes[stream]
            hello: Hello | FramesHello
            if version >= FRAMES_VERSION:
                keys = (os.urandom(KEY_SIZE), os.urandom(KEY_SIZE))
                hello = FramesHello(guest_id, spec.migration_id, *keys)
                self._connect(stream, *peer, hello)
            else:
                hello = Hello(guest_id, spec.migration_id, "pages")
                process.call(PageEndpoint.connect, self._context.config.tls, *peer, version, hello)
            link_event = self.available_event
            if memory is None:
                assert isinstance(hello, FramesHello)
                process.call(PageEndpoint.prepare_byte_sender, hello)
            else:
                process.call(PageEndpoint.prepare_sender, hello, memory, link_event, index, count)

        with contextlib.ExitStack() as stack:
            for _ in range(count):
                stream = stack.enter_context(contextlib.closing(self._create_stream()))
                stream.version = version
                processes[stream] = self._fork_server.start_process(stream)
            await gather_or_cancel(
                stream.run(functools.partial(connect, stream, index))
                for index, stream in enumerate(processes)
            )
            self.limit_rate(processes, spec.link_mib_per_s)
            yield processes

    def limit_rate(self, streams: Collection[Stream], admitted_mib_per_s: float) -> None:
        """Divide a migration's share of the link among its connected `streams`."""
        host_bytes_per_s = self._context.config.node.migration_mib_per_s * MIB
        for stream in streams:
            stream.limit_rate(host_bytes_per_s, admitted_mib_per_s * MIB / len(streams))

    def _create_stream(self) -> Stream:
        stream = Stream(socket.socket(), self._context.message_codec)
        stream.version = self._context.membership.state.cap
        return stream

    def _connect(self, stream: Stream, address: str, node: str, hello: Hello | FramesHello) -> None:
        if self._tls_context is None:
            context = create_context(self._context.config.tls, server_side=False)
            context.set_alpn_protocols([RELEASE_4_PROTOCOL])
            self._tls_context = context
        stream.connect(address, node, self._tls_context)
        stream.call(hello)

    @contextlib.asynccontextmanager
    async def reserve_for_rounds(self) -> AsyncIterator[None]:
        """Give the whole link to a running guest, after the switchovers that wait for it."""
        async with self.switchover_lock:
            with self.reserve_bandwidth():
                yield

    @contextlib.contextmanager
    def reserve_bandwidth(self) -> Iterator[None]:
        """Give the whole link to a paused guest. The caller holds `switchover_lock`."""
        os.eventfd_read(self.available_event)
        try:
            yield
        finally:
            os.eventfd_write(self.available_event, 1)
