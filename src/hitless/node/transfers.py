"""Sends bundles to node agents in chunks, resumably, at a rate that the links can carry.

    leader  upload(digest, offset=0, no data)     node: how many bytes it has already
    leader  upload(digest, offset, data) ...      node: how many bytes it has now
    leader  upload(digest, offset, source) ...    the same, after it has read from that node
    leader  stage(name=digest)                    or another method that takes a bundle

See journal/design/slow-is-not-dead.md.
"""

import asyncio
import collections
import contextlib
from collections.abc import AsyncIterator, Awaitable, Callable

from hitless.protocol.bundle import Bundle
from hitless.protocol.node_api import NodeRefusedError, NodeUnreachableError
from hitless.protocol.node_messages import MAX_CHUNK_BYTES, BundleChunk, ChunkSource

MIN_CONCURRENCY, INITIAL_CONCURRENCY, MAX_CONCURRENCY = 2, 4, 32
CHUNK_BYTES_PER_SLOT = MAX_CHUNK_BYTES // MAX_CONCURRENCY  # So a chunk has 128 KiB to 2 MiB.
# A chunk that takes longer than at this rate, plus the allowance, shows congestion.
MIN_BYTES_PER_S, LATENCY_ALLOWANCE_S = 128 << 10, 1.0
RESUME_TIMEOUT_S = 10.0  # Without progress. Covers the restart of a node agent.
_RESUME_INTERVAL_S = 0.25
_MAX_RESTART_COUNT = 1
# A node is a source while its chunks take no longer than at this rate, plus the allowance.
_SOURCE_BYTES_PER_S, _SOURCE_ALLOWANCE_S = 1 << 20, 0.25
_MAX_SOURCE_COUNT = 256
MAX_FETCH_FAILURE_COUNT = 16  # In a row, as behind a firewall. The leader then sends the chunks,
FETCH_RETRY_CHUNK_COUNT = 128  # except one of this many, whose success ends that.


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


class BundleSources:
    """The nodes that can pass one bundle on, each to one other node at a time, in rotation."""

    def __init__(self) -> None:
        self.failure_count = 0  # Of consecutive fetches.
        self._idle = collections.deque[tuple[str, str]](maxlen=_MAX_SOURCE_COUNT)
        self._skipped_count = 0  # Of the chunks after MAX_FETCH_FAILURE_COUNT failures.
        self._excluded_nodes: set[str] = set()

    def add_source(self, node: str, address: str) -> None:
        if node not in self._excluded_nodes:
            self._idle.append((node, address))

    def exclude_sources(self, nodes: set[str]) -> None:
        """Only a whole bundle has a digest, so any of the `nodes` that sent one may be damaged."""
        self._excluded_nodes |= nodes
        remaining = (item for item in self._idle if item[0] not in nodes)
        self._idle = collections.deque(remaining, _MAX_SOURCE_COUNT)

    def take_source(self, chunk_bytes: int) -> ChunkSource | None:
        if self.failure_count >= MAX_FETCH_FAILURE_COUNT:
            self._skipped_count += 1
            if self._skipped_count % FETCH_RETRY_CHUNK_COUNT:
                return None
        return ChunkSource(*self._idle.popleft(), chunk_bytes) if self._idle else None


class BundleTransfer:
    """To one node. `send_chunk` returns how many bytes the node has."""

    def __init__(
        self,
        bundle: Bundle,
        send_chunk: Callable[[BundleChunk], Awaitable[int]],
        window: TransferWindow,
        sources: BundleSources,
    ) -> None:
        self.is_fast = True  # So far, so the node can be a source.
        self._bundle = bundle
        self._send_chunk = send_chunk
        self._window = window
        self._sources = sources
        self._uses_sources = True
        self._source_nodes: set[str] = set()  # Of the bytes that the node has.

    async def upload_bundle(self, offset: int) -> None:
        """Send the bytes from `offset` on."""
        loop, size = asyncio.get_running_loop(), len(self._bundle.content)
        restart_count, resume_deadline = 0, None
        while offset < size:
            try:
                async with self._window.acquire_slot() as chunk_bytes:
                    stored_bytes = await self._copy_range(offset, min(chunk_bytes, size - offset))
            except NodeUnreachableError:
                resume_deadline = resume_deadline or loop.time() + RESUME_TIMEOUT_S
                if loop.time() >= resume_deadline:
                    raise
                await asyncio.sleep(_RESUME_INTERVAL_S)
                continue
            if stored_bytes <= offset:
                restart_count += not self._source_nodes  # Or one of them has sent wrong data.
                self._sources.exclude_sources(self._source_nodes)
                self._uses_sources, self._source_nodes = False, set()
            if restart_count > _MAX_RESTART_COUNT:
                raise NodeRefusedError(
                    f"the node has lost or damaged release {self._bundle.manifest.release}"
                    f" {restart_count} times during its transfer, the last time at offset {offset};"
                    " check its disk"
                )
            offset, resume_deadline = stored_bytes, None

    async def _copy_range(self, offset: int, chunk_bytes: int) -> int:
        bundle, sources, loop = self._bundle, self._sources, asyncio.get_running_loop()
        source = sources.take_source(chunk_bytes) if self._uses_sources else None
        data = b"" if source else bundle.content[offset : offset + chunk_bytes]
        due_at = loop.time() + chunk_bytes / _SOURCE_BYTES_PER_S + _SOURCE_ALLOWANCE_S
        try:
            chunk = BundleChunk(bundle.digest, len(bundle.content), offset, data, source)
            stored_bytes = await self._send_chunk(chunk)
        except NodeRefusedError:
            if source is None:
                raise
            sources.failure_count += 1
            self._uses_sources = False
            return await self._copy_range(offset, chunk_bytes)
        if source:
            self._source_nodes.add(source.node)
        if loop.time() > due_at:
            self.is_fast = False
        elif source:
            sources.failure_count = 0
            sources.add_source(source.node, source.address)
        return stored_bytes
