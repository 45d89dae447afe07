"""Sends bundles to node agents in chunks, resumably, at a rate that the links can carry.

    leader  upload(digest, offset=0, no data)     node: how many bytes it has already
    leader  upload(digest, offset, data) ...      node: how many bytes it has now
    leader  stage(name=digest)                    or another method that takes a bundle

See journal/design/slow-is-not-dead.md.
"""

import asyncio
import contextlib
from collections.abc import AsyncIterator, Awaitable, Callable

from hitless.protocol.bundle import Bundle
from hitless.protocol.node_api import NodeRefusedError, NodeUnreachableError
from hitless.protocol.node_messages import BundleChunk

MIN_CONCURRENCY, INITIAL_CONCURRENCY, MAX_CONCURRENCY = 2, 4, 32
CHUNK_BYTES_PER_SLOT = 64 << 10  # So a chunk has 128 KiB to 2 MiB.
# A chunk that takes longer than at this rate, plus the allowance, shows congestion.
MIN_BYTES_PER_S, LATENCY_ALLOWANCE_S = 128 << 10, 1.0
RESUME_TIMEOUT_S = 10.0  # Without progress. Covers the restart of a node agent.
_RESUME_INTERVAL_S = 0.25
_MAX_RESTART_COUNT = 1


class TransferWindow:
    """Limits the chunks in flight to all nodes, by additive increase and multiplicative decrease.

    The chunks of fast nodes raise the limit faster than one slow node lowers it.
    """

    def __init__(self) -> None:
        self.limit = INITIAL_CONCURRENCY
        self._active_count = 0
        self._decrease_count = 0
        self._turn = asyncio.Lock()  # First come, first served.
        self._slot_released = asyncio.Event()

    @contextlib.asynccontextmanager
    async def acquire_slot(self) -> AsyncIterator[int]:
        """Yield the size of the chunk that the block sends."""
        async with self._turn:
            while self._active_count >= self.limit:
                self._slot_released.clear()
                await self._slot_released.wait()
            self._active_count += 1
        loop, decrease_count = asyncio.get_running_loop(), self._decrease_count
        chunk_bytes = self.limit * CHUNK_BYTES_PER_SLOT

        def decrease_limit() -> None:
            if decrease_count == self._decrease_count:  # Once for the chunks of one window.
                self._decrease_count += 1
                self.limit = max(MIN_CONCURRENCY, self.limit // 2)

        due_at = loop.time() + chunk_bytes / MIN_BYTES_PER_S + LATENCY_ALLOWANCE_S
        timer = loop.call_at(due_at, decrease_limit)
        try:
            yield chunk_bytes
            if loop.time() < due_at and decrease_count == self._decrease_count:
                self.limit = min(MAX_CONCURRENCY, self.limit + 1)
        finally:
            timer.cancel()
            self._active_count -= 1
            self._slot_released.set()


async def upload_bundle(
    bundle: Bundle,
    offset: int,
    send_chunk: Callable[[BundleChunk], Awaitable[int]],
    window: TransferWindow,
) -> None:
    """Send the bytes from `offset` on. `send_chunk` returns how many bytes the node has."""
    loop, size = asyncio.get_running_loop(), len(bundle.content)
    restart_count, resume_deadline = 0, None
    while offset < size:
        try:
            async with window.acquire_slot() as chunk_bytes:
                data = bundle.content[offset : offset + chunk_bytes]
                stored_bytes = await send_chunk(BundleChunk(bundle.digest, size, offset, data))
        except NodeUnreachableError:
            resume_deadline = resume_deadline or loop.time() + RESUME_TIMEOUT_S
            if loop.time() >= resume_deadline:
                raise
            await asyncio.sleep(_RESUME_INTERVAL_S)
            continue
        restart_count += stored_bytes <= offset
        if restart_count > _MAX_RESTART_COUNT:
            raise NodeRefusedError(
                f"the node has lost or damaged release {bundle.manifest.release} {restart_count}"
                f" times during its transfer, the last time at offset {offset}; check its disk"
            )
        offset, resume_deadline = stored_bytes, None
