"""A TCP relay on loopback with a limited rate, which all of its connections share."""

import asyncio
import contextlib
import socket

from hitless.rpc.peer import split_address

_BLOCK_BYTES = 8 << 10


class SlowLink:
    def __init__(self, target_address, bytes_per_s):
        self.bytes_per_s = bytes_per_s
        self.sent_bytes = 0  # Towards the target.
        self.is_open = asyncio.Event()
        self.is_open.set()
        self._target = split_address(target_address)
        self._writers = []
        self._lock = asyncio.Lock()

    async def __aenter__(self):
        listener = socket.create_server(("127.0.0.1", 0))
        # As on a real link, the sender's kernel then holds the backlog.
        listener.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 2 * _BLOCK_BYTES)
        self.address = f"127.0.0.1:{listener.getsockname()[1]}"
        self._server = await asyncio.start_server(self._relay, sock=listener, limit=_BLOCK_BYTES)
        return self

    async def __aexit__(self, *_):
        self._server.close()
        self.reset_connections()
        self.is_open.set()

    def reset_connections(self):
        while self._writers:
            self._writers.pop().transport.abort()

    async def _relay(self, reader, writer):
        with contextlib.closing(writer), contextlib.suppress(OSError):
            target_reader, target_writer = await asyncio.open_connection(*self._target)
            self._writers += (writer, target_writer)
            await asyncio.gather(
                self._copy(reader, target_writer, 1), self._copy(target_reader, writer, 0)
            )

    async def _copy(self, reader, writer, counted_share):
        with contextlib.closing(writer), contextlib.suppress(OSError):
            while (block := await reader.read(_BLOCK_BYTES)) and not writer.is_closing():
                await self.is_open.wait()
                async with self._lock:
                    await asyncio.sleep(len(block) / self.bytes_per_s)
                self.sent_bytes += counted_share * len(block)
                writer.write(block)
                await writer.drain()
