"""Estimates a virtual machine's dirty rate and working set from a sample of its pages.

QEMU's own `calc-dirty-rate` gives no working set, and its reads would allocate untouched pages.
"""

import asyncio
import contextlib
import os
import random
import time
import weakref
import zlib

from hitless_cloud.linux.userfaultfd import PAGE_SIZE
from hitless_cloud.services.hypervisor.guest import Guest
from hitless_cloud.services.hypervisor.guests import GuestTable
from hitless_cloud.services.hypervisor.migration.memory.activity import Activity, estimate_activity
from hitless_cloud.services.hypervisor.migration.memory.monitor import report_activity
from hitless_cloud.services.hypervisor.migration.memory.ranges import MIB

SAMPLE_INTERVAL_S = 5.0
_WINDOWS_S = (0.04, 0.16, 0.64)
_MIN_PAGE_COUNT, _MAX_PAGE_COUNT = 1024, 4096
_BYTES_PER_SAMPLED_PAGE = 4 * MIB
_MIN_BUSY_PAGE_COUNT = 8  # With fewer changed pages, the short windows would show only noise.
_MAX_CPU_SHARE = 0.02


class PageSample:
    """One random page of each equal part of a RAM. Its methods block."""

    def __init__(self, memory: int) -> None:
        size = os.fstat(memory).st_size
        count = min(max(size // _BYTES_PER_SAMPLED_PAGE, _MIN_PAGE_COUNT), _MAX_PAGE_COUNT)
        self._part_mib = size / count / MIB
        positions = (int((index + random.random()) * size / count) for index in range(count))
        self._offsets = [position & -PAGE_SIZE for position in positions]
        self._reset(memory)

    def measure_activity(self, memory: int) -> Activity:
        """Return the writes since the previous call. It takes `_WINDOWS_S` for a busy guest."""
        elapsed_s, changed_mib = self._count_changes(memory)
        self._reset(memory)
        if changed_mib < _MIN_BUSY_PAGE_COUNT * self._part_mib:
            return Activity(changed_mib / elapsed_s, changed_mib)
        windows = []
        for window_s in _WINDOWS_S:
            time.sleep(max(0, self._reset_time + window_s - time.monotonic()))
            windows.append(self._count_changes(memory))
        return estimate_activity(windows, changed_mib)

    def _reset(self, memory: int) -> None:
        self._reset_time, self._checksums = time.monotonic(), self._read_checksums(memory)

    def _count_changes(self, memory: int) -> tuple[float, float]:
        """Return the seconds since the reset, and the estimated MiB that have changed."""
        elapsed_s = time.monotonic() - self._reset_time
        count = sum(map(int.__ne__, self._checksums, self._read_checksums(memory)))
        return elapsed_s, count * self._part_mib

    def _read_checksums(self, memory: int) -> list[int]:
        return [zlib.crc32(os.pread(memory, PAGE_SIZE, offset)) for offset in self._offsets]


async def monitor_machines(table: GuestTable) -> None:
    """Keep the activity of the running guests up to date, until cancelled."""
    samples = weakref.WeakKeyDictionary[Guest, PageSample]()
    cpu_s = 0.0

    def measure_guest(guest: Guest, memory: int) -> Activity | None:
        nonlocal cpu_s
        with contextlib.ExitStack() as stack:
            stack.callback(os.close, memory)
            start_time, activity = time.thread_time(), None
            if guest in samples:
                activity = samples[guest].measure_activity(memory)
            else:
                samples[guest] = PageSample(memory)
            cpu_s += time.thread_time() - start_time
            return activity

    while True:
        await asyncio.sleep(max(SAMPLE_INTERVAL_S if samples else 1, cpu_s / _MAX_CPU_SHARE))
        cpu_s = 0
        for guest in list(table.guests.values()):
            if guest.state == "running" and not guest.deleting:
                # The guest's own descriptor may be closed meanwhile.
                measurement = asyncio.to_thread(measure_guest, guest, os.dup(guest.memory))
                if (activity := await asyncio.shield(measurement)) is not None:
                    report_activity(table, guest, activity)
