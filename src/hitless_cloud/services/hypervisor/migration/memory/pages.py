"""Copies ranges of a guest's RAM through a stream. Call this in the stream's thread."""

import contextlib
import itertools
import math
import mmap
import os
import select
import time
from collections.abc import Callable, Iterable, Iterator
from typing import NamedTuple

from hitless_cloud.linux.userfaultfd import PackedRanges
from hitless_cloud.services.hypervisor.migration.memory.allocation import MemoryAllocator
from hitless_cloud.services.hypervisor.migration.protocol.messages import EndRound, Pages
from hitless_cloud.services.hypervisor.migration.protocol.stream import Stream

Range = tuple[int, int]  # Offset and size in bytes.

MAX_BATCH_BYTES = 1 << 20
_PROGRESS_INTERVAL_S = 0.1


class Share(NamedTuple):
    """One stream's contiguous part of a round: the destination allocates RAM ahead of it."""

    memory: int  # The descriptor of the RAM.
    ranges: PackedRanges  # Of the whole round.
    batch_size: int
    stream_index: int
    stream_count: int
    link_event: int | None  # Each batch waits until this descriptor is readable.
    needs_acknowledgement: bool = True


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


def send_share(stream: Stream, share: Share, report_progress: Callable[[int], None]) -> None:
    """`report_progress` receives the number of bytes sent since its previous call."""
    length = math.ceil(share.ranges.total_size / share.batch_size / share.stream_count)
    batches = split_into_batches(share.ranges, share.batch_size)
    first_index = share.stream_index * length
    link = select.poll()
    if share.link_event is not None:
        link.register(share.link_event, select.POLLIN)
    buffer, size, report_time = create_buffer(), 0, time.monotonic()
    with stream.coalesce_writes():
        for batch in itertools.islice(batches, first_index, first_index + length):
            if share.link_event is not None:
                link.poll()
            size += _send_batch(stream, share.memory, batch, buffer)
            if time.monotonic() - report_time > _PROGRESS_INTERVAL_S:
                report_progress(size)
                size, report_time = 0, time.monotonic()
    report_progress(size)
    if share.needs_acknowledgement:
        stream.call(EndRound())


def _send_batch(stream: Stream, memory: int, batch: list[Range], buffer: memoryview) -> int:
    end = 0
    for offset, size in batch:
        end += os.preadv(memory, [buffer[end : end + size]], offset)
    stream.send(Pages(batch))
    stream.send_bytes(buffer[:end])
    return end


def receive_rounds(stream: Stream, memory: int, get_state: Callable[[], str]) -> object:
    """Accept the Hello, write pages to the RAM, and return the first request of another kind."""
    memory_size = os.fstat(memory).st_size
    with contextlib.closing(MemoryAllocator(memory)) as allocator:
        request = stream.accept_and_receive()
        while isinstance(request, Pages):
            for offset, size in _check_ranges(get_state(), memory_size, request):
                stream.receive_into(allocator.map_range(offset, size))
            request = stream.receive()
    # Later rounds overwrite scattered pages, for which `pwrite` is faster than a page fault.
    buffer = create_buffer()
    while isinstance(request, Pages | EndRound):
        if isinstance(request, EndRound):
            request = stream.accept_and_receive()
            continue
        for offset, size in _check_ranges(get_state(), memory_size, request):
            stream.receive_into(buffer[:size])
            if (written_size := os.pwrite(memory, buffer[:size], offset)) != size:
                raise OSError(f"wrote {written_size} of {size} bytes of RAM at offset {offset}")
        request = stream.receive()
    return request


def _check_ranges(state: str, memory_size: int, pages: Pages) -> list[Range]:
    if state != "incoming":
        raise ValueError(f"received Pages for a guest in state {state}")
    for offset, size in pages.ranges:
        if offset < 0 or not 0 < size <= min(MAX_BATCH_BYTES, memory_size - offset):
            raise ValueError(f"invalid range: {offset=}, {size=}, {memory_size=}")
    return pages.ranges
