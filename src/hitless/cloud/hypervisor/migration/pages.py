"""Copies ranges of a guest's RAM through a stream. Call this in the stream's thread."""

import collections
import mmap
import os
from collections.abc import Iterable, Iterator
from concurrent.futures import Future, ThreadPoolExecutor
from typing import Self

from hitless.cloud.hypervisor.migration.messages import Pages
from hitless.cloud.hypervisor.migration.stream import Stream
from hitless.linux import libc

Range = tuple[int, int]  # Offset and size in bytes.

MAX_BATCH_BYTES = 1 << 20
_MAX_WRITER_COUNT = 8


def create_buffer() -> memoryview:
    """Return memory for one batch. Its pages are allocated when they are first used."""
    return memoryview(mmap.mmap(-1, MAX_BATCH_BYTES, flags=mmap.MAP_PRIVATE))


def split_into_batches(ranges: Iterable[Range], batch_size: int) -> Iterator[list[Range]]:
    """Yield lists of ranges that cover `ranges` in order, each with at most `batch_size` bytes."""
    batch: list[Range] = []
    free_size = batch_size
    for offset, size in ranges:
        while size:
            part_size = min(size, free_size)
            batch.append((offset, part_size))
            offset, size, free_size = offset + part_size, size - part_size, free_size - part_size
            if not free_size:
                yield batch
                batch, free_size = [], batch_size
    if batch:
        yield batch


def send_pages(stream: Stream, memory: int, batch: list[Range], buffer: memoryview) -> None:
    end = 0
    for offset, size in batch:
        end += os.preadv(memory, [buffer[end : end + size]], offset)
    stream.send(Pages(batch))
    stream.send_bytes(buffer[:end])


class PageReceiver:
    """Decrypts in the stream's thread, while other threads allocate and write the RAM.

    The first write to a page costs up to seven times its decryption if this host is a virtual
    machine, whose own host must supply the page (journal/migration.md).
    """

    def __init__(self, stream: Stream, memory: int) -> None:
        self._stream = stream
        self._memory = memory
        self._mapping = mmap.mmap(memory, 0)
        # Two cores are left for this stream and for the relay.
        thread_count = min(max(len(os.sched_getaffinity(0)) - 2, 1), _MAX_WRITER_COUNT)
        self._executor = ThreadPoolExecutor(thread_count, "migration-pages")
        self._max_pending_count = 3 * thread_count
        self._pending_writes: collections.deque[Future[memoryview]] = collections.deque()
        self._free_buffers: list[memoryview] = []
        self._previous_end = 0  # Of the last range received.
        self._allocated_end = 0

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception: object) -> None:
        self._executor.shutdown(cancel_futures=True)
        self._mapping.close()

    def receive_pages(self, pages: Pages) -> None:
        memory_size = len(self._mapping)
        for offset, size in pages.ranges:
            if offset < 0 or not 0 < size <= memory_size - offset:
                raise ValueError(f"invalid range: {offset=}, {size=}, RAM={memory_size}")
        if (batch_size := sum(size for _, size in pages.ranges)) > MAX_BATCH_BYTES:
            raise ValueError(f"a batch of {batch_size} bytes exceeds {MAX_BATCH_BYTES}")
        buffer = self._take_buffer()
        self._stream.receive_into(buffer[:batch_size])
        new_ranges = []
        for offset, size in pages.ranges:
            if offset < self._previous_end:  # A pending write may hold an older copy of the range.
                self.flush()
            self._previous_end = offset + size
            if offset >= self._allocated_end:
                new_ranges.append((offset, size))
                self._allocated_end = offset + size
        write = self._executor.submit(self._write_batch, pages.ranges, new_ranges, buffer)
        self._pending_writes.append(write)

    def flush(self) -> None:
        while self._pending_writes:
            self._free_buffers.append(self._pending_writes.popleft().result())

    def _take_buffer(self) -> memoryview:
        writes = self._pending_writes
        if writes and (writes[0].done() or len(writes) >= self._max_pending_count):
            return writes.popleft().result()
        return self._free_buffers.pop() if self._free_buffers else create_buffer()

    def _write_batch(
        self, ranges: list[Range], new_ranges: list[Range], buffer: memoryview
    ) -> memoryview:
        """Return `buffer`, for reuse."""
        # `pwrite` would allocate under the file's lock, so in one thread at a time. A copy into
        # the mapping would end this process with SIGBUS if an allocation failed.
        for offset, size in new_ranges:
            libc.allocate_shared_pages(self._mapping, offset, size)
        content = buffer
        for offset, size in ranges:
            if (written_size := os.pwrite(self._memory, content[:size], offset)) != size:
                raise OSError(f"wrote {written_size} of {size} bytes of RAM at offset {offset}")
            content = content[size:]
        return buffer
