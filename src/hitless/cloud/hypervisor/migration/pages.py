"""Copies ranges of a guest's RAM through a stream. Call this in the stream's thread."""

import os
from collections.abc import Iterable, Iterator
from concurrent.futures import Future, ThreadPoolExecutor
from typing import Self

from hitless.cloud.hypervisor.migration.messages import Pages
from hitless.cloud.hypervisor.migration.stream import Stream

Range = tuple[int, int]  # Offset and size in bytes.

MAX_BATCH_BYTES = 1 << 20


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
    """Writes one batch in a second thread while it decrypts the next.

    Allocating the RAM takes about half as long as decrypting it.
    """

    def __init__(self, stream: Stream, memory: int) -> None:
        self._stream = stream
        self._memory = memory
        self._memory_size = os.fstat(memory).st_size
        self._buffers = [memoryview(bytearray(MAX_BATCH_BYTES)) for _ in range(2)]
        self._executor = ThreadPoolExecutor(1, "migration-pages")
        self._pending_write: Future[None] | None = None

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception: object) -> None:
        self._executor.shutdown()

    def receive_pages(self, pages: Pages) -> None:
        for offset, size in pages.ranges:
            if offset < 0 or not 0 < size <= self._memory_size - offset:
                raise ValueError(f"invalid range: {offset=}, {size=}, RAM={self._memory_size}")
        if (batch_size := sum(size for _, size in pages.ranges)) > MAX_BATCH_BYTES:
            raise ValueError(f"a batch of {batch_size} bytes exceeds {MAX_BATCH_BYTES}")
        self._buffers.reverse()
        content = self._buffers[0][:batch_size]
        self._stream.receive_into(content)
        self.flush()
        self._pending_write = self._executor.submit(self._write_ranges, pages.ranges, content)

    def flush(self) -> None:
        if self._pending_write is not None:
            self._pending_write.result()

    def _write_ranges(self, ranges: list[Range], content: memoryview) -> None:
        for offset, size in ranges:
            if (written_size := os.pwrite(self._memory, content[:size], offset)) != size:
                raise OSError(f"wrote {written_size} of {size} bytes of RAM at offset {offset}")
            content = content[size:]
