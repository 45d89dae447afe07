"""Writes one stream's pages to an incoming guest's RAM.

Allocating a page can take five times as long as receiving it, above all in a virtual machine whose
own host must supply it. So threads allocate and fill new ranges while the stream receives the next
(journal/design/page-path.md).
"""

import collections
import contextlib
import ctypes
import mmap
import os
from collections.abc import Callable, Iterable
from concurrent.futures import Future, ThreadPoolExecutor

from hitless_cloud.linux import libc
from hitless_cloud.linux.userfaultfd import PAGE_SIZE
from hitless_cloud.services.hypervisor.migration.memory.ranges import (
    MIB,
    STRIPE_BYTES,
    Range,
    merge_ranges,
)
from hitless_cloud.services.hypervisor.migration.memory.sender import create_buffer

HUGE_PAGE_SIZE = 2 * MIB
_MADV_COLLAPSE = 25
_THREAD_COUNT = 3
_MIN_BACKGROUND_BYTES = 256 << 10


class MemoryWriter:
    """Uses a mapping for the bulk: `pwrite` and `fallocate` allocate under the file's lock.

    A failed allocation raises OSError, where a plain store to the mapping would raise SIGBUS.
    """

    def __init__(self, memory: int) -> None:
        self._memory = memory
        self._size = os.fstat(memory).st_size
        self._mapping = libc.map_aligned(memory, self._size, HUGE_PAGE_SIZE)
        self._view = memoryview(self._mapping).cast("B")
        self._address = ctypes.addressof(self._mapping)
        self._allocated_pages = create_buffer(self._size // PAGE_SIZE)  # A byte for each.
        self._executor = ThreadPoolExecutor(_THREAD_COUNT, "migration-memory")
        self._writes: collections.deque[Future[mmap.mmap]] = collections.deque()
        self._free_buffers: list[mmap.mmap] = []

    def check_ranges(self, ranges: Iterable[Range]) -> int:
        """Return the total size of `ranges`. Raises ValueError unless they form a valid batch."""
        total_size = 0
        for offset, size in ranges:
            if offset < 0 or not 0 < size <= self._size - offset or (offset | size) % PAGE_SIZE:
                raise ValueError(f"invalid range: {offset=}, {size=}, memory_size={self._size}")
            total_size += size
        if total_size > STRIPE_BYTES:
            raise ValueError(f"a batch has {total_size} bytes, and the limit is {STRIPE_BYTES}")
        return total_size

    def write_pages(self, ranges: list[Range], receive_into: Callable[[memoryview], None]) -> None:
        """Write the bytes with which `receive_into` fills a buffer. `flush` completes this."""
        total_size, buffer = self.check_ranges(ranges), self._take_buffer()
        receive_into(content := memoryview(buffer)[:total_size])
        if total_size >= _MIN_BACKGROUND_BYTES and len(merge_ranges(ranges)) == 1:
            offset = ranges[0][0]
            if not self._has_page(b"\1", offset, total_size):
                self._mark_pages(b"\1", offset, total_size)
                write = self._executor.submit(self._fill_new_range, offset, total_size, buffer)
                self._writes.append(write)
                return
        self.flush()
        view, end = self._view, 0
        for offset, size in ranges:
            if self._has_page(b"\0", offset, size):
                libc.madvise(self._address + offset, size, libc.MADV_POPULATE_WRITE)
                self._mark_pages(b"\1", offset, size)
            view[offset : offset + size] = content[end : (end := end + size)]
        self._free_buffers.append(buffer)

    def update_pages(self, ranges: list[Range]) -> memoryview:
        """Return the RAM, for changes to `ranges`. Raises ValueError if one has no content yet."""
        self.check_ranges(ranges)
        self.flush()
        for offset, size in ranges:
            if self._has_page(b"\0", offset, size):
                raise ValueError(f"received a delta for an absent page: {offset=}, {size=}")
        return self._view

    def remove_pages(self, ranges: list[Range]) -> None:
        """Replace `ranges` by holes."""
        self.check_ranges(ranges)
        self.flush()
        for offset, size in ranges:
            libc.punch_hole(self._memory, offset, size)
            self._mark_pages(b"\0", offset, size)

    def flush(self) -> None:
        """Return once every earlier write has reached the RAM."""
        while self._writes:
            self._free_buffers.append(self._writes.popleft().result())

    def close(self) -> None:
        self._executor.shutdown(cancel_futures=True)
        self._view.release()
        libc.unmap(self._address, self._size)

    def _take_buffer(self) -> mmap.mmap:
        if self._writes and (len(self._writes) > _THREAD_COUNT or self._writes[0].done()):
            return self._writes.popleft().result()
        return self._free_buffers.pop() if self._free_buffers else create_buffer(STRIPE_BYTES)

    def _has_page(self, mark: bytes, offset: int, size: int) -> bool:
        first_index = offset // PAGE_SIZE
        return self._allocated_pages.find(mark, first_index, first_index + size // PAGE_SIZE) >= 0

    def _mark_pages(self, mark: bytes, offset: int, size: int) -> None:
        first_index, count = offset // PAGE_SIZE, size // PAGE_SIZE
        self._allocated_pages[first_index : first_index + count] = mark * count

    def _fill_new_range(self, offset: int, size: int, buffer: mmap.mmap) -> mmap.mmap:
        address = self._address + offset
        if (offset | size) % HUGE_PAGE_SIZE == 0:
            # The kernel collapses no range that is only a hole. A page that was mapped for that
            # would cost two TLB flushes on each CPU of this process.
            for page_offset in range(offset, offset + size, HUGE_PAGE_SIZE):
                libc.reserve_space(self._memory, page_offset, PAGE_SIZE)
            with contextlib.suppress(OSError):  # No huge page is free, or the host denies them.
                libc.madvise(address, size, _MADV_COLLAPSE)
        libc.madvise(address, size, libc.MADV_POPULATE_WRITE)
        ctypes.memmove(address, ctypes.addressof(ctypes.c_char.from_buffer(buffer)), size)
        return buffer
