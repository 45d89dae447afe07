"""Copies ranges of a guest's RAM through a stream. Call this in the stream's thread."""

import mmap
import os
from collections.abc import Iterable, Iterator

from hitless.cloud.hypervisor.migration.messages import EndRound, Pages
from hitless.cloud.hypervisor.migration.stream import Stream

Range = tuple[int, int]  # Offset and size in bytes.

MAX_BATCH_BYTES = 1 << 20
# Writes to a memfd exclude each other, so larger ranges are decrypted straight into a mapping.
_MIN_MAPPED_BYTES = 256 << 10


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


def receive_rounds(stream: Stream, memory: int) -> object:
    """Accept the Hello, write pages to `memory`, and return the first request of another kind."""
    buffer = memoryview(bytearray(MAX_BATCH_BYTES))
    request = stream.accept_and_receive()
    while isinstance(request, Pages | EndRound):
        if isinstance(request, Pages):
            _receive_pages(stream, memory, request, buffer)
            request = stream.receive()
        else:
            request = stream.accept_and_receive()
    return request


def _receive_pages(stream: Stream, memory: int, pages: Pages, buffer: memoryview) -> None:
    memory_size = os.fstat(memory).st_size
    for offset, size in pages.ranges:
        if offset < 0 or not 0 < size <= min(len(buffer), memory_size - offset):
            raise ValueError(f"invalid range: {offset=}, {size=}, {memory_size=}")
        if size >= _MIN_MAPPED_BYTES:
            flags = mmap.MAP_SHARED | mmap.MAP_POPULATE
            stream.receive_into(memoryview(mmap.mmap(memory, size, flags, offset=offset)))
            continue
        stream.receive_into(buffer[:size])
        if (written_size := os.pwrite(memory, buffer[:size], offset)) != size:
            raise OSError(f"wrote {written_size} of {size} bytes of RAM at offset {offset}")
