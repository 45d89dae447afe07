"""Tracks another process's writes to a mapping: asynchronous write protection and PAGEMAP_SCAN."""

import array
import ctypes
import fcntl
import functools
import heapq
import mmap
import os
import struct

from hitless_cloud.linux import libc

PAGE_SIZE = 4096

_PAGE_TABLE_BYTES = 2 << 20  # The range that one page table maps.
_SYS_USERFAULTFD = 323 if os.uname().machine == "x86_64" else 282
_UFFD_USER_MODE_ONLY = 1
_UFFDIO_API = 0xC018AA3F
_UFFDIO_REGISTER = 0xC020AA00
_UFFDIO_WRITEPROTECT = 0xC018AA06
_UFFD_API = 0xAA
_FEATURES = 1 << 12 | 1 << 13 | 1 << 15  # WP_HUGETLBFS_SHMEM, WP_UNPOPULATED, WP_ASYNC.
_REGISTER_MODE_WP = 2
_WRITEPROTECT_MODE_WP = 1
_PAGEMAP_SCAN = 0xC0606610
_SCAN_WP_MATCHING = 1
_SCAN_CHECK_WPASYNC = 2
_PAGE_IS_WRITTEN = 2
_PAGE_HAS_ENTRY = (
    8 | 16
)  # PAGE_IS_PRESENT, PAGE_IS_SWAPPED. The second includes protection markers.
# The categories to invert, to require, to require one of, and to return.
_WRITTEN_MASKS = (0, _PAGE_IS_WRITTEN, 0, _PAGE_IS_WRITTEN)
_NO_ENTRY_MASKS = (_PAGE_HAS_ENTRY, _PAGE_HAS_ENTRY, 0, _PAGE_HAS_ENTRY)
_REGION_SIZE = 24  # page_region: start, end, categories.
# pm_scan_arg: size, flags, start, end, walk_end, vec, vec_len, max_pages, then four category masks.
_SCAN_ARGUMENT = struct.Struct("=12Q")


def enable_write_tracking(userfault_descriptor: int, address: int, size: int) -> None:
    """Register a range of the process that opened the descriptor. Every page starts as written."""
    fcntl.ioctl(userfault_descriptor, _UFFDIO_API, struct.pack("=3Q", _UFFD_API, _FEATURES, 0))
    request = struct.pack("=4Q", address, size, _REGISTER_MODE_WP, 0)
    fcntl.ioctl(userfault_descriptor, _UFFDIO_REGISTER, request)


def protect_pages(userfault_descriptor: int, address: int, size: int) -> None:
    """Mark a registered range as unwritten, and split its huge mappings.

    A scan leaves them whole, and then reports 2 MiB for each write.
    """
    request = struct.pack("=3Q", address, size, _WRITEPROTECT_MODE_WP)
    fcntl.ioctl(userfault_descriptor, _UFFDIO_WRITEPROTECT, request)


class PageScanner:
    """Scans up to `max_size` bytes at a time through `pagemap`, a process's open pagemap file."""

    def __init__(self, pagemap: int, max_size: int) -> None:
        self._pagemap = pagemap
        # Room for a range in which every other page is written, so no scan ends early: the kernel's
        # walk_end can precede the last range that it reported and reset.
        self._capacity = max_size // PAGE_SIZE // 2 + 1
        self._regions = mmap.mmap(-1, _REGION_SIZE * self._capacity, flags=mmap.MAP_PRIVATE)
        self._regions_address = ctypes.addressof(ctypes.c_char.from_buffer(self._regions))

    def scan_written_pages(self, start: int, end: int, *, reset: bool) -> "array.array[int]":
        """Return the start and end address of each range written since the last `reset`.

        A page that has lost its protection counts as written, also with its whole page table.
        Raises PermissionError if write tracking is not enabled.
        """
        boundaries = self._scan_pages(start, end, _WRITTEN_MASKS, reset=reset)
        if reports_absent_page_tables():
            return boundaries
        return unite_ranges(boundaries, self._scan_pages(start, end, _NO_ENTRY_MASKS, reset=reset))

    def _scan_pages(
        self, start: int, end: int, masks: tuple[int, int, int, int], *, reset: bool
    ) -> "array.array[int]":
        flags = _SCAN_CHECK_WPASYNC | (_SCAN_WP_MATCHING if reset else 0)
        output = (self._regions_address, self._capacity)
        header = (_SCAN_ARGUMENT.size, flags, start, end, 0)
        argument = _SCAN_ARGUMENT.pack(*header, *output, 0, *masks)
        count = fcntl.ioctl(self._pagemap, _PAGEMAP_SCAN, bytearray(argument))
        boundaries = array.array("Q", self._regions[: _REGION_SIZE * count])
        del boundaries[2::3]
        return boundaries


@functools.cache
def reports_absent_page_tables() -> bool:
    """Return whether this kernel reports a range without a page table as written.

    With CONFIG_PT_RECLAIM, MADV_DONTNEED frees page tables, and with them the record of writes.
    """
    result = libc.library.syscall(_SYS_USERFAULTFD, os.O_CLOEXEC | _UFFD_USER_MODE_ONLY)
    with (
        open(libc.check_result(result, "userfaultfd"), "rb", buffering=0) as userfault,
        open("/proc/self/pagemap", "rb", buffering=0) as pagemap,
        mmap.mmap(-1, 2 * _PAGE_TABLE_BYTES) as mapping,
    ):
        address = ctypes.addressof(ctypes.c_char.from_buffer(mapping))
        enable_write_tracking(userfault.fileno(), address, len(mapping))
        start = address + -address % _PAGE_TABLE_BYTES
        end = start + _PAGE_TABLE_BYTES
        scanner = PageScanner(pagemap.fileno(), _PAGE_TABLE_BYTES)
        return list(scanner._scan_pages(start, end, _WRITTEN_MASKS, reset=False)) == [start, end]


def unite_ranges(first: "array.array[int]", second: "array.array[int]") -> "array.array[int]":
    """The arguments and the result hold the start and end of each range, ascending."""
    if not first or not second:
        return first or second
    union = array.array("Q")
    ranges = (zip(part[0::2], part[1::2], strict=True) for part in (first, second))
    for start, end in heapq.merge(*ranges):
        if union and start <= union[-1]:
            union[-1] = max(union[-1], end)
        else:
            union.extend((start, end))
    return union
