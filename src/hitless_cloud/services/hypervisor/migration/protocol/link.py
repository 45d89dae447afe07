"""The host's migration link, which its outgoing migrations share."""

import asyncio
import contextlib
import os
import socket
import ssl
import weakref
from collections.abc import Iterator

from hitless.rpc.tls import create_context
from hitless_cloud.services.hypervisor.migration.memory.copy_process import (
    CopyProcess,
    PageEndpoint,
)
from hitless_cloud.services.hypervisor.migration.protocol.messages import STREAM_PROTOCOLS, Hello
from hitless_cloud.services.hypervisor.migration.protocol.record import Record
from hitless_cloud.services.hypervisor.migration.protocol.stream import Stream
from hitless_cloud.services.hypervisor.runtime import RuntimeContext


class Link:
    def __init__(self, context: RuntimeContext) -> None:
        self.switchover_lock = asyncio.Lock()
        self._context = context
        # Readable, also by a copy process, unless a migration has reserved the link.
        self.available_event = os.eventfd(1, os.EFD_CLOEXEC)
        weakref.finalize(self, os.close, self.available_event)
        self._tls_context: ssl.SSLContext | None = None

    async def open_stream(self, address: str, node: str, hello: Hello) -> Stream:
        """Connect to `node` at `address`, and return once it has accepted `hello`."""
        stream = Stream(socket.socket(), self._context.message_codec)

        def connect() -> None:
            if self._tls_context is None:
                context = create_context(self._context.config.tls, server_side=False)
                context.set_alpn_protocols(STREAM_PROTOCOLS)
                self._tls_context = context
            stream.connect(address, node, self._tls_context)
            stream.call(hello)

        try:
            stream.version = self._context.membership.state.cap
            await stream.run(connect)
        except BaseException:
            stream.close()
            raise
        return stream

    async def start_copy_process(
        self, stream: Stream, record: Record, hello: Hello, memory: int
    ) -> CopyProcess:
        """Connect the new `stream` in a process that inherits the descriptor `memory`."""
        context = self._context
        process = CopyProcess(stream, context.message_codec, (memory, self.available_event))
        tls, version = context.config.tls, context.membership.state.cap
        arguments = (tls, record.destination_address, record.peer, version, hello)
        await stream.run(lambda: process.call(PageEndpoint.connect, *arguments))
        return process

    @contextlib.contextmanager
    def reserve_bandwidth(self) -> Iterator[None]:
        """Give the whole link to a paused guest. The caller holds `switchover_lock`."""
        os.eventfd_read(self.available_event)
        try:
            yield
        finally:
            os.eventfd_write(self.available_event, 1)
