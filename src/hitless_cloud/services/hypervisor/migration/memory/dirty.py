"""Finds the pages that a guest writes, and measures every guest's dirty rate and working set."""

import asyncio
import contextlib
import os
import threading
import time
import weakref
from collections.abc import Sequence
from concurrent.futures import Executor
from pathlib import Path
from typing import NamedTuple

from hitless.protocol.guest import USERFAULT_DESCRIPTOR
from hitless_cloud.linux import libc, userfaultfd
from hitless_cloud.services.hypervisor.guest import Guest
from hitless_cloud.services.hypervisor.guests import GuestTable
from hitless_cloud.services.hypervisor.migration.memory.untracked import UntrackedWrites
from hitless_cloud.services.hypervisor.priority import start_real_time_executor

MIB = 1 << 20
SAMPLE_INTERVAL_S = 3.0
IDLE_SAMPLE_INTERVAL_S = 15.0  # For a guest that writes less than `_IDLE_MIB` in this time.
# A page written twice counts once, so only a short window shows the rate of a fast writer.
WINDOWS_S = (0.01, 0.04, 0.16, 0.64)
_IDLE_MIB = 1.0  # A guest that writes less between two samples needs no short windows.
_WATCH_LINGER_S = 2.0  # Closing a host's last watch takes 0.1 s, which would delay the next one.
_MAX_CPU_SHARE = 0.02  # Scans take up to 17 ms for each GiB, so large hosts sample less often.


class Activity(NamedTuple):
    dirty_mib_per_s: float
    working_set_mib: float


def estimate_activity(samples: Sequence[tuple[float, float]]) -> Activity:
    """`samples` holds the seconds since a reset and the MiB written by then, in time order."""
    elapsed_s, working_set_mib = samples[-1]
    if working_set_mib < _IDLE_MIB:
        return Activity(working_set_mib / elapsed_s, working_set_mib)
    unsaturated = [sample for sample in samples if sample[1] <= working_set_mib / 2]
    window_s, written_mib = unsaturated[-1] if unsaturated else samples[0]
    return Activity(max(written_mib / window_s, working_set_mib / elapsed_s), working_set_mib)


def is_sample_due(dirty_mib_per_s: float | None, sample_age_s: float) -> bool:
    is_idle = dirty_mib_per_s is not None and dirty_mib_per_s * IDLE_SAMPLE_INTERVAL_S < _IDLE_MIB
    return not is_idle or sample_age_s >= IDLE_SAMPLE_INTERVAL_S


class WriteTracker:
    """The kernel keeps one record of written pages for each guest. Its methods block."""

    def __init__(self, guest: Guest) -> None:
        self.reserved = False  # By a migration, which would miss the pages that a sample reset.
        self.reset_time: float | None = None
        self.dirty_mib_per_s = guest.dirty_mib_per_s  # The last measurement, reported or not.
        self._pid = guest.pid
        self._size = guest.spec.memory_mib * MIB
        self._inode = str(os.fstat(guest.memory).st_ino)
        self._address: int | None = None
        self._lock = threading.RLock()
        self._untracked: UntrackedWrites | None = None
        self.untracked_cause = ""  # Why the last scan returned all of the RAM.

    def watch_untracked_writes(self, memory: int) -> None:
        """From now on, a write that bypasses the tracked mapping counts as one to all RAM."""
        with self._lock:
            self._untracked = UntrackedWrites(self._pid, memory, self._get_address())

    def end_watch(self) -> None:
        """Call this in the event loop, when no migration scans."""
        untracked, self._untracked = self._untracked, None
        if untracked is not None:
            loop = asyncio.get_running_loop()
            loop.call_later(_WATCH_LINGER_S, loop.run_in_executor, None, untracked.close)

    def scan(self, *, reset: bool) -> userfaultfd.PackedRanges:
        """Return the ranges written since the last reset. Raises OSError if that is unknown."""
        with self._lock:
            address = self._get_address()
            try:
                ranges = userfaultfd.scan_written_pages(self._pid, address, self._size, reset=reset)
            except PermissionError:
                self._enable_tracking(address)
                ranges = userfaultfd.scan_written_pages(self._pid, address, self._size, reset=reset)
            if reset:
                self.reset_time = time.monotonic()
            if self._untracked is not None:
                self.untracked_cause = self._untracked.find_cause(reset=reset)
                if self.untracked_cause:
                    return userfaultfd.PackedRanges([(0, self._size)])
            return ranges

    def get_written_size(self) -> int:
        return self.scan(reset=False).total_size

    def sample(self, *, reset: bool) -> tuple[float, float] | None:
        """Return the seconds and MiB since the last reset, or None if they are unavailable."""
        with self._lock, contextlib.suppress(OSError):
            if not self.reserved:
                start_time = self.reset_time
                written_mib = self.scan(reset=reset).total_size / MIB
                if start_time is not None:
                    return time.monotonic() - start_time, written_mib
        return None

    def _get_address(self) -> int:
        self._address = self._address or self._find_mapping()
        return self._address

    def _find_mapping(self) -> int:
        for line in Path(f"/proc/{self._pid}/maps").read_text(errors="replace").splitlines():
            addresses, permissions, _, _, inode, *_ = line.split()
            start, end = (int(address, 16) for address in addresses.split("-"))
            if (inode, permissions, end - start) == (self._inode, "rw-s", self._size):
                return start
        raise OSError(f"process {self._pid} has no shared mapping of its {self._size} bytes of RAM")

    def _enable_tracking(self, address: int) -> None:
        # Closing a copy of any other file could block, for example on the guest's volume.
        target = os.readlink(f"/proc/{self._pid}/fd/{USERFAULT_DESCRIPTOR}")
        if target != "anon_inode:[userfaultfd]":
            raise OSError(f"descriptor {USERFAULT_DESCRIPTOR} is {target}, not a userfaultfd")
        with contextlib.ExitStack() as stack:
            process = os.pidfd_open(self._pid)
            stack.callback(os.close, process)
            userfault = libc.pidfd_getfd(process, USERFAULT_DESCRIPTOR)
            stack.callback(os.close, userfault)
            userfaultfd.enable_write_tracking(userfault, address, self._size)


def measure_activity(trackers: Sequence[WriteTracker]) -> dict[WriteTracker, Activity]:
    """Sample each tracker once, and then the busy and the new ones in `WINDOWS_S`. Blocks."""
    activities = {}
    windows: dict[WriteTracker, list[tuple[float, float] | None]] = {}
    for tracker in trackers:
        sample = tracker.sample(reset=True)
        if sample is not None and sample[1] < _IDLE_MIB:
            activities[tracker] = estimate_activity([sample])
        elif tracker.reset_time is not None and not tracker.reserved:
            windows[tracker] = []
    start_time = time.monotonic()
    for window_s in WINDOWS_S if windows else ():
        time.sleep(max(0, start_time + window_s - time.monotonic()))
        for tracker, samples in windows.items():
            samples.append(tracker.sample(reset=False))
    for tracker, samples in windows.items():
        if None not in samples:
            activities[tracker] = estimate_activity([sample for sample in samples if sample])
    return activities


class ActivityMonitor:
    """Keeps `dirty_mib_per_s` and `working_set_mib` of the running guests up to date."""

    def __init__(self, table: GuestTable) -> None:
        self._table = table
        self._executor = start_real_time_executor()
        self._trackers: weakref.WeakKeyDictionary[Guest, WriteTracker] = weakref.WeakKeyDictionary()

    def get_tracker(self, guest: Guest) -> WriteTracker:
        if guest not in self._trackers:
            self._trackers[guest] = WriteTracker(guest)
        return self._trackers[guest]

    async def run(self) -> None:
        interval_s, start_time = SAMPLE_INTERVAL_S / 2, time.monotonic()

        def is_due(guest: Guest) -> bool:
            tracker = self.get_tracker(guest)
            sample_age_s = time.monotonic() - (tracker.reset_time or start_time)
            return is_sample_due(tracker.dirty_mib_per_s, sample_age_s)

        while True:
            await asyncio.sleep(interval_s)
            guests = [guest for guest in self._table.guests.values() if guest.state == "running"]
            guests = list(filter(is_due, guests))
            cpu_s = await self.update_guests(guests, self._executor) if guests else 0
            interval_s = max(SAMPLE_INTERVAL_S, cpu_s / _MAX_CPU_SHARE)

    async def update_guests(
        self, guests: Sequence[Guest], executor: Executor | None = None
    ) -> float:
        """Measure `guests` now, and return the CPU time that this took."""
        guests_by_tracker = {self.get_tracker(guest): guest for guest in guests}

        def measure_guests() -> tuple[dict[WriteTracker, Activity], float]:
            start_time = time.thread_time()
            return measure_activity(list(guests_by_tracker)), time.thread_time() - start_time

        loop = asyncio.get_running_loop()
        activities, cpu_s = await loop.run_in_executor(executor, measure_guests)
        for tracker, activity in activities.items():
            tracker.dirty_mib_per_s = activity.dirty_mib_per_s
            self.record_activity(guests_by_tracker[tracker], activity)
        return cpu_s

    def record_activity(self, guest: Guest, activity: Activity) -> None:
        """Report `activity` if it differs much from the last report, which is a database write."""
        pairs = zip((guest.dirty_mib_per_s, guest.working_set_mib), activity, strict=True)
        if any(old is None or abs(new - old) > 1 + 0.15 * old for old, new in pairs):
            guest.dirty_mib_per_s, guest.working_set_mib = (round(value, 3) for value in activity)
            self._table.context.report_change()

    def close(self) -> None:
        """Stop a sample in progress, since another process may now migrate these guests."""
        for tracker in self._trackers.values():
            tracker.reserved = True
        self._executor.shutdown(wait=False)
