"""The host's migration link, which its outgoing migrations share."""

import asyncio
import contextlib
import socket
import ssl
import threading
from collections.abc import Iterator

from hitless.rpc.tls import create_context
from hitless_cloud.services.hypervisor.migration.messages import UDP_FLOWS_PROTOCOL, Hello
from hitless_cloud.services.hypervisor.migration.record import Record
from hitless_cloud.services.hypervisor.migration.stream import Stream
from hitless_cloud.services.hypervisor.runtime import RuntimeContext


class Link:
    def __init__(self, context: RuntimeContext) -> None:
        self.switchover_lock = asyncio.Lock()
        self._context = context
        self._available = threading.Event()
        self._available.set()
        self._tls_context: ssl.SSLContext | None = None

    async def open_stream(self, record: Record, hello: Hello) -> Stream:
        """Connect to the destination of `record`, and return once it has accepted `hello`."""
        stream = Stream(socket.socket(), self._context.message_codec)

        def connect() -> None:
            if self._tls_context is None:
                context = create_context(self._context.config.tls, server_side=False)
                context.set_alpn_protocols([UDP_FLOWS_PROTOCOL])
                self._tls_context = context
            stream.connect(record.destination_address, record.peer, self._tls_context)
            stream.call(hello)

        try:
            stream.version = self._context.membership.state.cap
            await stream.run(connect)
        except BaseException:
            stream.close()
            raise
        return stream

    @contextlib.contextmanager
    def reserve_bandwidth(self) -> Iterator[None]:
        """Give the whole link to a paused guest. The caller holds `switchover_lock`."""
        self._available.clear()
        try:
            yield
        finally:
            self._available.set()

    def wait_until_available(self) -> None:
        """Block a stream's thread while another migration has reserved the link."""
        self._available.wait()
