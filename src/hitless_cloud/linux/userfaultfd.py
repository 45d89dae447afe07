"""Tracks another process's writes to a mapping: asynchronous write protection and PAGEMAP_SCAN."""

import array
import ctypes
import fcntl
import mmap
import struct

PAGE_SIZE = 4096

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

        Raises PermissionError if write tracking is not enabled.
        """
        flags = _SCAN_CHECK_WPASYNC | (_SCAN_WP_MATCHING if reset else 0)
        output = (self._regions_address, self._capacity)
        masks = (0, _PAGE_IS_WRITTEN, 0, _PAGE_IS_WRITTEN)
        header = (_SCAN_ARGUMENT.size, flags, start, end, 0)
        argument = _SCAN_ARGUMENT.pack(*header, *output, 0, *masks)
        count = fcntl.ioctl(self._pagemap, _PAGEMAP_SCAN, bytearray(argument))
        boundaries = array.array("Q", self._regions[: _REGION_SIZE * count])
        del boundaries[2::3]
        return boundaries
