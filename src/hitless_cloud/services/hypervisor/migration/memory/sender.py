"""Reads one stream's part of each round, and passes it to the encoder of that stream's format."""

import mmap
import os
import select
import time
from collections.abc import Callable, Iterator
from typing import NamedTuple, Protocol

from hitless_cloud.linux.sparse_files import find_data
from hitless_cloud.linux.userfaultfd import PAGE_SIZE
from hitless_cloud.services.hypervisor.migration.memory.ranges import (
    STRIPE_BYTES,
    PageSet,
    Range,
    list_page_offsets,
    merge_pages,
    split_into_batches,
)

ZERO_PAGE = bytes(PAGE_SIZE)
_PROGRESS_INTERVAL_S = 0.1
_WAIT_REPORT_INTERVAL_MS = 1000
_MARKS = b"\1" * (STRIPE_BYTES // PAGE_SIZE)


class RoundOptions(NamedTuple):
    batch_size: int  # Divides `STRIPE_BYTES`.
    write_size: int  # The most bytes to send between two checks of the link.
    yields_link: bool  # To the last round of another guest.
    needs_acknowledgement: bool = True
    cache_size: int = 0  # For this stream's deltas, if its format has them.


class Pacer:
    """Cuts a stream's content into writes, waits for the link before each, and counts them."""

    def __init__(self, link_event: int, report_progress: Callable[[int], None]) -> None:
        """`report_progress` receives the number of bytes sent since its previous call."""
        self.options = RoundOptions(STRIPE_BYTES, STRIPE_BYTES, yields_link=False)
        self._link = select.poll()
        self._link.register(link_event, select.POLLIN)
        self._report_progress = report_progress
        self._size, self._report_time = 0, time.monotonic()

    def split_content(self, content: memoryview) -> Iterator[memoryview]:
        for start in range(0, len(content), self.options.write_size):
            while self.options.yields_link and not self._link.poll(_WAIT_REPORT_INTERVAL_MS):
                self.report()  # The hypervisor kills a copy process that is silent.
            yield (part := content[start : start + self.options.write_size])
            self._size += len(part)
            self.report_if_due()

    def report_if_due(self) -> None:
        if time.monotonic() - self._report_time > _PROGRESS_INTERVAL_S:
            self.report()

    def report(self) -> None:
        self._report_progress(self._size)
        self._size, self._report_time = 0, time.monotonic()


class PageEncoder(Protocol):
    def start_round(self, options: RoundOptions) -> None: ...

    def write_pages(self, ranges: list[Range], content: memoryview) -> None: ...

    def write_zeros(self, ranges: list[Range]) -> None: ...

    def end_round(self, options: RoundOptions) -> None:
        """With `options.needs_acknowledgement`, return once the destination's RAM has the round."""


class PageSender:
    """Omits each hole and zero page of which the destination has no other version."""

    def __init__(
        self, memory: int, encoder: PageEncoder, pacer: Pacer, stream_index: int, stream_count: int
    ) -> None:
        """`memory` is from `open_for_copy`. It is never mapped: that would allocate its holes."""
        self._memory = memory
        self._encoder = encoder
        self._pacer = pacer
        self._stripes = (stream_index, stream_count)
        self._buffer = create_buffer(STRIPE_BYTES)
        self._view = memoryview(self._buffer)
        # A byte for each page: 1 if the destination's version may differ from zero.
        self._sent_pages = create_buffer(os.fstat(memory).st_size // PAGE_SIZE)

    def send_round(self, pages: PageSet, options: RoundOptions) -> None:
        self._pacer.options = options
        self._encoder.start_round(options)
        for batch in split_into_batches(pages, options.batch_size, *self._stripes):
            if len(batch) == 1 and self._is_hole(*batch[0]):
                self._send_zeros(batch)
            else:
                self._send_batch(batch)
            self._pacer.report_if_due()
        self._encoder.end_round(options)
        self._pacer.report()

    def _is_hole(self, offset: int, size: int) -> bool:
        data_offset = find_data(self._memory, offset)
        return data_offset is None or data_offset >= offset + size

    def _send_batch(self, ranges: list[Range]) -> None:
        memory, view, end = self._memory, self._view, 0
        for offset, size in ranges:
            if os.preadv(memory, [view[end : (end := end + size)]], offset) != size:
                raise OSError(f"cannot read {size} bytes of RAM at offset {offset}")
        if zero_indexes := self._find_zero_pages(end):
            ranges = self._extract_zero_pages(ranges, zero_indexes)
            end -= len(zero_indexes) * PAGE_SIZE
        for offset, size in ranges:
            first, count = offset // PAGE_SIZE, size // PAGE_SIZE
            self._sent_pages[first : first + count] = _MARKS[:count]
        if ranges:
            self._encoder.write_pages(ranges, view[:end])

    def _find_zero_pages(self, size: int) -> set[int]:
        buffer, indexes, index = self._buffer, set(), -1
        first_bytes = buffer[0:size:PAGE_SIZE]
        while (index := first_bytes.find(0, index + 1)) >= 0:
            if buffer[index * PAGE_SIZE : (index + 1) * PAGE_SIZE] == ZERO_PAGE:
                indexes.add(index)
        return indexes

    def _extract_zero_pages(self, ranges: list[Range], zero_indexes: set[int]) -> list[Range]:
        """Send the zero pages, move the others to the buffer's start, and return their ranges."""
        data_offsets: list[int] = []
        zero_offsets = []
        for index, offset in enumerate(list_page_offsets(ranges)):
            if index in zero_indexes:
                zero_offsets.append(offset)
            else:
                self._buffer.move(len(data_offsets) * PAGE_SIZE, index * PAGE_SIZE, PAGE_SIZE)
                data_offsets.append(offset)
        self._send_zeros(merge_pages(zero_offsets))
        return merge_pages(data_offsets)

    def _send_zeros(self, ranges: list[Range]) -> None:
        offsets = []
        for offset, size in ranges:
            index, end_index = offset // PAGE_SIZE, (offset + size) // PAGE_SIZE
            while (index := self._sent_pages.find(b"\1", index, end_index)) >= 0:
                self._sent_pages[index] = 0
                offsets.append(index * PAGE_SIZE)
        if offsets:
            self._encoder.write_zeros(merge_pages(offsets))


def create_buffer(size: int) -> mmap.mmap:
    """Return `size` zero bytes. Each page is allocated when it is first written."""
    return mmap.mmap(-1, size, flags=mmap.MAP_PRIVATE)
