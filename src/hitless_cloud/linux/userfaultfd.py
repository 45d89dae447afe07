"""Tracks another process's writes to a mapping: asynchronous write protection and PAGEMAP_SCAN."""

import array
import fcntl
import itertools
import os
import struct
from collections.abc import Iterable, Iterator

from hitless.linux.scheduling import iterate_throttled_chunks

PAGE_SIZE = 4096

_UFFDIO_API = 0xC018AA3F
_UFFDIO_REGISTER = 0xC020AA00
_UFFD_API = 0xAA
_FEATURES = 1 << 12 | 1 << 13 | 1 << 15  # WP_HUGETLBFS_SHMEM, WP_UNPOPULATED, WP_ASYNC.
_REGISTER_MODE_WP = 2
_PAGEMAP_SCAN = 0xC0606610
_SCAN_WP_MATCHING = 1
_SCAN_CHECK_WPASYNC = 2
_PAGE_IS_WRITTEN = 2
# pm_scan_arg: size, flags, start, end, walk_end, vec, vec_len, max_pages, then four category masks.
_SCAN_ARGUMENT = struct.Struct("=12Q")
_SLICE_BYTES = 64 << 20


class PackedRanges:
    """Offsets and sizes in one array: pickling or freeing a million tuples would hold the GIL."""

    def __init__(self, ranges: Iterable[tuple[int, int]] = ()) -> None:
        self.total_size = 0
        self._values = array.array("Q")
        self.extend(ranges)

    def __iter__(self) -> Iterator[tuple[int, int]]:
        return zip(self._values[0::2], self._values[1::2], strict=True)

    def extend(self, ranges: Iterable[tuple[int, int]]) -> None:
        values = array.array("Q", itertools.chain.from_iterable(ranges))
        self._values += values
        self.total_size += sum(values[1::2])


def enable_write_tracking(userfault_descriptor: int, address: int, size: int) -> None:
    """Register a range of the process that opened the descriptor. Every page starts as written."""
    fcntl.ioctl(userfault_descriptor, _UFFDIO_API, struct.pack("=3Q", _UFFD_API, _FEATURES, 0))
    request = struct.pack("=4Q", address, size, _REGISTER_MODE_WP, 0)
    fcntl.ioctl(userfault_descriptor, _UFFDIO_REGISTER, request)


def scan_written_pages(pid: int, address: int, size: int, *, reset: bool) -> PackedRanges:
    """Return the ranges written since the last `reset`, as offsets from `address` and sizes.

    Raises PermissionError if write tracking is not enabled.
    """
    flags = _SCAN_CHECK_WPASYNC | (_SCAN_WP_MATCHING if reset else 0)
    # Room for a slice in which every other page is written, so no scan ends early: the kernel's
    # walk_end can precede the last range that it reported and reset.
    capacity = min(size, _SLICE_BYTES) // PAGE_SIZE // 2 + 1
    regions = array.array("Q", bytes(24 * capacity))  # page_region: start, end, categories.
    ranges = PackedRanges()
    pagemap = os.open(f"/proc/{pid}/pagemap", os.O_RDONLY)
    try:
        for start, end in iterate_throttled_chunks(address, address + size, _SLICE_BYTES):
            header = (_SCAN_ARGUMENT.size, flags, start, end, 0, regions.buffer_info()[0], capacity)
            argument = _SCAN_ARGUMENT.pack(*header, 0, 0, _PAGE_IS_WRITTEN, 0, _PAGE_IS_WRITTEN)
            count = fcntl.ioctl(pagemap, _PAGEMAP_SCAN, bytearray(argument))
            pairs = zip(regions[0 : 3 * count : 3], regions[1 : 3 * count : 3], strict=True)
            ranges.extend((first - address, last - first) for first, last in pairs)
    finally:
        os.close(pagemap)
    return ranges
