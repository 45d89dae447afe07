"""Finds the pages that a guest writes.

The RAM is tracked in slices, each from the first reset at which it holds data. Until then a seek
shows that it is still a hole, so untouched memory costs neither page tables nor scan time.
"""

import array
import asyncio
import collections
import contextlib
import os
import threading
import time
from collections.abc import Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from hitless.linux.scheduling import iterate_throttled_chunks
from hitless.protocol.guest import USERFAULT_DESCRIPTOR
from hitless_cloud.linux import libc, userfaultfd
from hitless_cloud.linux.sparse_files import find_data, get_resident_size
from hitless_cloud.services.hypervisor.migration.memory.ranges import (
    MIB,
    PageSet,
    merge_ranges,
    unite_page_sets,
)
from hitless_cloud.services.hypervisor.migration.memory.untracked import (
    UntrackedWrites,
    open_for_copy,
)

SLICE_BYTES = 128 * MIB
_MAX_SCAN_BYTES = 8 * SLICE_BYTES
_MAX_SCAN_THREAD_COUNT = 8
_MIN_SLICES_PER_THREAD = 4  # From 0.3 ms of scanning, if few pages are written, to 10 ms.
_WATCH_LINGER_S = 2.0  # Closing a host's last watch takes 0.1 s, which would delay the next one.
_scan_executor = ThreadPoolExecutor(_MAX_SCAN_THREAD_COUNT, "migration-scan")  # Starts on demand.


class WriteTracker:
    """The kernel keeps one record of written pages for each guest. Its methods block."""

    def __init__(self, pid: int, memory: int) -> None:
        """`memory` is the descriptor of the RAM that process `pid` maps."""
        status = os.fstat(memory)
        self.reserved = False  # By a migration, which would miss the pages that a sample reset.
        self.reset_time: float | None = None  # The middle of the last scan with a reset.
        self.untracked_cause = ""  # Why the last scan returned all of the RAM.
        self.tracked_slices: list[int] = []  # Their offsets, ascending.
        self.size = status.st_size
        self._pid = pid
        self._memory = memory
        self._inode = status.st_ino
        self._address: int | None = None
        self.resident_size = 0  # At the last reset.
        # Untracked slices that a scan has returned. A copy may have their data, even if the guest
        # has since made them holes again.
        self._new_slices: set[int] = set()
        self._repeated_pages: collections.deque[PageSet] = collections.deque()
        self._lock = threading.RLock()
        self._untracked: UntrackedWrites | None = None

    def watch_untracked_writes(self) -> None:
        """From now on, a write that bypasses the tracked mapping counts as one to all RAM."""
        with self._lock:
            self._untracked = UntrackedWrites(self._pid, self._memory, self._get_address())

    def release(self) -> None:
        """End a migration's reservation and watch. Call this in the event loop, after its scans."""
        self.reserved = False
        untracked, self._untracked = self._untracked, None
        if untracked is not None:
            loop = asyncio.get_running_loop()
            loop.call_later(_WATCH_LINGER_S, loop.run_in_executor, None, untracked.close)

    def repeat_pages(self, pages: PageSet) -> None:
        """Make scans return `pages` again, up to the next reset. This does not block."""
        self._repeated_pages.append(pages)

    @contextlib.contextmanager
    def open_memory(self) -> Iterator[int]:
        """Yield a descriptor of the RAM with its own file offset, for reading."""
        memory = open_for_copy(self._memory)
        try:
            if os.fstat(memory).st_ino != self._inode:
                raise OSError(f"the RAM of process {self._pid} has been closed")
            yield memory
        finally:
            os.close(memory)

    def scan(self, *, reset: bool) -> PageSet:
        """Return the pages written since the last reset. Raises OSError if that is unknown."""
        with self._lock, self.open_memory() as memory:
            address, resident_size = self._get_address(), get_resident_size(memory)
            start_time = time.monotonic()
            self._new_slices.update(self._find_new_slices(memory))
            new_slices = sorted(self._new_slices)
            parts = self._scan_tracked_slices(reset)
            data_size = sum(sum(part[1::2]) - sum(part[0::2]) for part in parts)
            if new_slices:
                growth_size = max(0, resident_size - self.resident_size)
                data_size += min(growth_size, len(new_slices) * SLICE_BYTES)
                parts += map(self._get_slice_boundaries, new_slices)
                parts.sort(key=lambda part: part[0])
            page_sets = [PageSet(array.array("Q", b"".join(parts)), address, data_size)]
            for pages in list(self._repeated_pages):
                page_sets.append(pages)
                if reset:
                    self._repeated_pages.popleft()
            if reset:
                self._track_slices(new_slices)
                self._new_slices.clear()
                self.reset_time = (start_time + time.monotonic()) / 2
                self.resident_size = resident_size
            if self._untracked is not None:
                self.untracked_cause = self._untracked.find_cause(reset=reset)
                if self.untracked_cause:
                    return self._list_pages(sorted({*self.tracked_slices, *new_slices}))
            return unite_page_sets(page_sets)

    def list_tracked_pages(self) -> PageSet:
        """Return pages that include all data as of the last reset."""
        return self._list_pages(self.tracked_slices)

    def get_written_size(self) -> int:
        return self.scan(reset=False).data_size

    def sample(self, *, reset: bool) -> tuple[float, PageSet] | None:
        """Return the seconds and pages since the last reset, or None if they are unavailable."""
        with self._lock, contextlib.suppress(OSError):
            if not self.reserved:
                reset_time, start_time = self.reset_time, time.monotonic()
                pages = self.scan(reset=reset)
                if reset_time is not None:
                    return (start_time + time.monotonic()) / 2 - reset_time, pages
        return None

    def _list_pages(self, slices: Sequence[int]) -> PageSet:
        boundaries = array.array("Q", b"".join(map(self._get_slice_boundaries, slices)))
        return PageSet(boundaries, self._get_address(), get_resident_size(self._memory))

    def _get_slice_boundaries(self, offset: int) -> "array.array[int]":
        address = self._get_address()
        return array.array("Q", (address + offset, address + min(offset + SLICE_BYTES, self.size)))

    def _find_new_slices(self, memory: int) -> list[int]:
        """Return the offsets of the untracked slices that hold data."""
        new_slices, offset = [], 0
        for tracked_offset in (*self.tracked_slices, self.size):
            while offset < tracked_offset:
                data_offset = find_data(memory, offset)
                if data_offset is None or data_offset >= tracked_offset:
                    break
                new_slices.append(data_offset - data_offset % SLICE_BYTES)
                offset = new_slices[-1] + SLICE_BYTES
            offset = tracked_offset + SLICE_BYTES
        return new_slices

    def _scan_tracked_slices(self, reset: bool) -> "list[array.array[int]]":
        """Return the written ranges, in ascending parts. Only a migration uses threads."""
        slices = self.tracked_slices
        thread_count = min(len(slices) // _MIN_SLICES_PER_THREAD, _MAX_SCAN_THREAD_COUNT)
        with self._open_pagemap() as pagemap:
            if not self.reserved or thread_count < 2:
                return self._scan_slices(pagemap, slices, reset)
            length = -(-len(slices) // thread_count)
            groups = (slices[index : index + length] for index in range(0, len(slices), length))
            futures = [_scan_executor.submit(self._scan_slices, pagemap, g, reset) for g in groups]
            for future in futures:
                future.exception()  # All must have ended before `pagemap` is closed.
            return [part for future in futures for part in future.result()]

    def _scan_slices(
        self, pagemap: int, slices: Sequence[int], reset: bool
    ) -> "list[array.array[int]]":
        # Threads that scan single slices mostly wait for the GIL. A real-time thread has to sleep.
        max_size = min(self.size, _MAX_SCAN_BYTES if self.reserved else SLICE_BYTES)
        scanner = userfaultfd.PageScanner(pagemap, max_size)
        address, parts = self._get_address(), []
        ranges = [
            (address + start, address + min(start + max_size, offset + size, self.size))
            for offset, size in merge_ranges((item, SLICE_BYTES) for item in slices)
            for start in range(offset, min(offset + size, self.size), max_size)
        ]
        for index, _ in iterate_throttled_chunks(0, len(ranges), 1):
            if part := scanner.scan_written_pages(*ranges[index], reset=reset):
                parts.append(part)
        return parts

    @contextlib.contextmanager
    def _open_pagemap(self) -> Iterator[int]:
        """Enables write tracking first, unless this or an earlier hypervisor has."""
        address = self._get_address()
        with open(f"/proc/{self._pid}/pagemap", "rb", buffering=0) as pagemap:
            try:
                scanner = userfaultfd.PageScanner(pagemap.fileno(), userfaultfd.PAGE_SIZE)
                scanner.scan_written_pages(address, address + userfaultfd.PAGE_SIZE, reset=False)
            except PermissionError:
                with self._open_userfault() as userfault:
                    userfaultfd.enable_write_tracking(userfault, address, self.size)
            yield pagemap.fileno()

    def _track_slices(self, slices: Sequence[int]) -> None:
        if not slices:
            return
        with self._open_userfault() as userfault:
            for index, _ in iterate_throttled_chunks(0, len(slices), 1):
                start, end = self._get_slice_boundaries(slices[index])
                userfaultfd.protect_pages(userfault, start, end - start)
        self.tracked_slices = sorted((*self.tracked_slices, *slices))

    @contextlib.contextmanager
    def _open_userfault(self) -> Iterator[int]:
        # Closing a copy of any other file could block, for example on the guest's volume.
        target = os.readlink(f"/proc/{self._pid}/fd/{USERFAULT_DESCRIPTOR}")
        if target != "anon_inode:[userfaultfd]":
            raise OSError(f"descriptor {USERFAULT_DESCRIPTOR} is {target}, not a userfaultfd")
        with contextlib.ExitStack() as stack:
            process = os.pidfd_open(self._pid)
            stack.callback(os.close, process)
            userfault = libc.pidfd_getfd(process, USERFAULT_DESCRIPTOR)
            stack.callback(os.close, userfault)
            yield userfault

    def _get_address(self) -> int:
        self._address = self._address or self._find_mapping()
        return self._address

    def _find_mapping(self) -> int:
        """`madvise` or `mprotect` of a part of the mapping splits it into several lines."""
        sizes: collections.Counter[int] = collections.Counter()  # By the address of offset 0.
        writable_addresses = set()
        for line in Path(f"/proc/{self._pid}/maps").read_text(errors="replace").splitlines():
            addresses, permissions, offset, _, inode, *_ = line.split()
            if int(inode) == self._inode and permissions[3] == "s":
                start, end = (int(address, 16) for address in addresses.split("-"))
                sizes[base_address := start - int(offset, 16)] += end - start
                if permissions[1] == "w":
                    writable_addresses.add(base_address)
                if sizes[base_address] == self.size and base_address in writable_addresses:
                    return base_address
        raise OSError(f"process {self._pid} has no shared mapping of its {self.size} bytes of RAM")
