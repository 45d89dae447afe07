"""Copies ranges of a guest's RAM through a stream. Call this in the stream's thread."""

import contextlib
import mmap
import os
from collections.abc import Iterable, Iterator

from hitless_cloud.services.hypervisor.guest import Guest
from hitless_cloud.services.hypervisor.migration.allocation import MemoryAllocator
from hitless_cloud.services.hypervisor.migration.messages import EndRound, Pages
from hitless_cloud.services.hypervisor.migration.stream import Stream

Range = tuple[int, int]  # Offset and size in bytes.

MAX_BATCH_BYTES = 1 << 20


def create_buffer() -> memoryview:
    """Return memory for one batch. Each page is allocated when it is first used."""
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


def receive_rounds(stream: Stream, guest: Guest) -> object:
    """Accept the Hello, write pages to the RAM, and return the first request of another kind."""
    with contextlib.closing(MemoryAllocator(guest.memory)) as allocator:
        request = stream.accept_and_receive()
        while isinstance(request, Pages):
            for offset, size in _check_ranges(guest, request):
                stream.receive_into(allocator.map_range(offset, size))
            request = stream.receive()
    # Later rounds overwrite scattered pages, for which `pwrite` is faster than a page fault.
    buffer = create_buffer()
    while isinstance(request, Pages | EndRound):
        if isinstance(request, EndRound):
            request = stream.accept_and_receive()
            continue
        for offset, size in _check_ranges(guest, request):
            stream.receive_into(buffer[:size])
            if (written_size := os.pwrite(guest.memory, buffer[:size], offset)) != size:
                raise OSError(f"wrote {written_size} of {size} bytes of RAM at offset {offset}")
        request = stream.receive()
    return request


def _check_ranges(guest: Guest, pages: Pages) -> list[Range]:
    if guest.state != "incoming":
        raise ValueError(f"received Pages for a guest in state {guest.state}")
    memory_size = guest.spec.memory_mib << 20
    for offset, size in pages.ranges:
        if offset < 0 or not 0 < size <= min(MAX_BATCH_BYTES, memory_size - offset):
            raise ValueError(f"invalid range: {offset=}, {size=}, {memory_size=}")
    return pages.ranges
