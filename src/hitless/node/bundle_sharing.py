"""One node reads a part of a staged bundle from another, which spares the leader's CPU and link.

The leader names the source of each part, and the reader verifies the whole bundle's digest and
signature. See journal/design/shared-staging.md.
"""

import asyncio
import contextlib
import ssl
from collections.abc import Callable

import msgspec

from hitless.protocol.node_api import NodeRefusedError
from hitless.protocol.node_messages import NODE_API_VERSION, BundleChunk, BundleRange, ChunkSource
from hitless.rpc.peer import RemoteError, connect_tls

READ_METHOD = "read_bundle"
FETCH_TIMEOUT_S = 2.0  # Whatever the progress, since the leader can send the part itself.


async def fetch_chunk(
    chunk: BundleChunk, source: ChunkSource, context: ssl.SSLContext
) -> BundleChunk:
    """Return `chunk` with the data of `source`. Raises NodeRefusedError."""
    request = msgspec.msgpack.encode(BundleRange(chunk.digest, chunk.offset, source.size))
    try:
        async with asyncio.timeout(FETCH_TIMEOUT_S):
            with contextlib.closing(
                await connect_tls(source.address, source.node, context)
            ) as peer:
                data = await peer.call(
                    READ_METHOD, request, version=NODE_API_VERSION, timeout_s=FETCH_TIMEOUT_S
                )
    except (OSError, RemoteError) as error:
        raise NodeRefusedError(f"cannot read the bundle from {source.node}: {error!r}") from None
    if len(data) != source.size:
        raise NodeRefusedError(f"{source.node} sent {len(data)} bytes, expected {source.size}")
    return msgspec.structs.replace(chunk, data=data, source=None)


class BundleServer:
    """Answers any node that knows a staged bundle's digest, one request at a time."""

    def __init__(self, read_range: Callable[[BundleRange], bytes]) -> None:
        self._read_range = read_range
        self._lock = asyncio.Lock()

    async def answer_read(self, body: bytes) -> bytes:
        request = msgspec.msgpack.decode(body, type=BundleRange)
        if self._lock.locked():  # A queue would delay this node's own steps, in the same thread.
            raise NodeRefusedError("another node is reading a bundle")
        async with self._lock:
            return await asyncio.to_thread(self._read_range, request)
