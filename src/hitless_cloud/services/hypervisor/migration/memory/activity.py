"""Measures how fast a guest writes, to how much of its RAM, and how much of each page."""

import contextlib
import itertools
import os
import random
import time
from collections.abc import Sequence
from typing import NamedTuple

from hitless_cloud.linux.userfaultfd import PAGE_SIZE
from hitless_cloud.services.hypervisor.migration.memory.deltas import compute_encoded_size
from hitless_cloud.services.hypervisor.migration.memory.ranges import MIB, PageSet
from hitless_cloud.services.hypervisor.migration.memory.tracking import SLICE_BYTES, WriteTracker

# A page written twice counts once, so only a short window shows the rate of a fast writer.
WINDOWS_S = (0.01, 0.04, 0.16, 0.64)
IDLE_MIB = 1.0  # A guest that writes less between two samples needs no short windows.
WORKING_SET_HORIZON_S = 30.0  # About the first round of a large guest.
_SATURATION_RATIO = 1.2  # Pages that grow by less after the last window are the whole working set.
_PROBE_COUNT = 1024
_MIN_PROBE_HIT_COUNT = 32  # A sampling error of under 20%.
_SNAPSHOT_COUNT = 128
_MIN_CHANGED_SNAPSHOT_COUNT = 8
_MIN_SNAPSHOT_MIB = 4.0  # Of writes between two samples. Deltas gain nothing below that.


class Activity(NamedTuple):
    dirty_mib_per_s: float
    working_set_mib: float
    delta_ratio: float = 1.0  # The size of a written page as a delta, over its whole size.


def estimate_activity(samples: Sequence[tuple[float, float]], long_term_mib: float = 0) -> Activity:
    """`samples` holds the seconds since a reset and the MiB written by then, in time order."""
    elapsed_s, written_mib = samples[-1]
    working_set_mib = max(written_mib, long_term_mib)
    if written_mib < IDLE_MIB:
        return Activity(written_mib / elapsed_s, working_set_mib)
    # A scan takes time, so a window's length is inexact. The time between two is exact.
    (first_s, first_mib), rate = samples[0], samples[0][1] / samples[0][0]
    later_mibs = [*(mib for _, mib in samples[2:]), 0]
    previous_slope = 0.0
    for (window_s, window_mib), later_mib in zip(samples[1:], later_mibs, strict=True):
        slope = (window_mib - first_mib) / (window_s - first_s)
        # Random writes hit a written page again with a probability of its share of the working set.
        if window_mib <= working_set_mib / 5 or window_mib <= later_mib / 3:
            random_rate = slope / (1 - (first_mib + window_mib) / 2 / working_set_mib)
            # A shorter window misses fewer writes, but is noisier, so it only confirms that rate.
            rate = max(slope, min(previous_slope, random_rate))
        previous_slope = slope
    return Activity(max(rate, written_mib / elapsed_s), working_set_mib)


class ActivityMeter:
    """The samples of one guest. Its methods block."""

    def __init__(self, tracker: WriteTracker) -> None:
        self.tracker = tracker
        self.activity: Activity | None = None
        self._windows: list[tuple[float, float]] = []
        self._interval_mib = 0.0  # Written between the last two resets.
        # One reset in each sample hides a working set that takes longer to write. So these random
        # pages, by offset, remember the time of their last write.
        self._probe_times: dict[int, float] = {}
        self._probed_size = 0
        self._snapshots: dict[int, bytes] = {}  # By offset, until the page changes.
        self._encoded_sizes: list[int] = []  # Of the latest changes to snapshots.

    def start_sample(self, measures_deltas: bool) -> bool:
        """Reset the tracker. Return whether the sample needs `WINDOWS_S`."""
        self._windows.clear()
        self._interval_mib = 0
        if (sample := self.tracker.sample(reset=True)) is None:
            return self.tracker.reset_time is not None and not self.tracker.reserved
        elapsed_s, pages = sample
        self._interval_mib = pages.data_size / MIB
        if self._interval_mib < IDLE_MIB:
            self.activity = estimate_activity([(elapsed_s, self._interval_mib)])
            self._probe_times, self._probed_size, self._snapshots = {}, 0, {}
            return False
        self._update_probes(pages)
        self._compare_snapshots()
        if measures_deltas and self._interval_mib >= _MIN_SNAPSHOT_MIB:
            self._take_snapshots(pages)
        return True

    def add_window(self) -> None:
        if (sample := self.tracker.sample(reset=False)) is not None:
            self._windows.append((sample[0], sample[1].data_size / MIB))
            self._compare_snapshots()

    def finish_sample(self) -> None:
        if len(self._windows) < len(WINDOWS_S):
            return
        long_term_mib, is_growing = (
            self._interval_mib,
            self._windows[-1][1] > 2 * self._windows[-2][1],
        )
        if not long_term_mib and is_growing and self._windows[-1][1] >= IDLE_MIB:
            long_term_mib = (
                self.tracker.resident_size / MIB
            )  # The worst case, until the next sample.
        elif long_term_mib > _SATURATION_RATIO * self._windows[-1][1]:
            start_time = time.monotonic() - WORKING_SET_HORIZON_S
            hit_count = sum(write_time > start_time for write_time in self._probe_times.values())
            if hit_count >= _MIN_PROBE_HIT_COUNT:
                probed_mib = hit_count / len(self._probe_times) * self._probed_size / MIB
                long_term_mib = max(long_term_mib, probed_mib)
        self.activity = estimate_activity(self._windows, long_term_mib)
        if len(sizes := self._encoded_sizes) >= _MIN_CHANGED_SNAPSHOT_COUNT:
            self.activity = self.activity._replace(delta_ratio=sum(sizes) / len(sizes) / PAGE_SIZE)

    def _update_probes(self, pages: PageSet) -> None:
        if not (slices := self.tracker.tracked_slices):
            return
        size = len(slices) * SLICE_BYTES - max(0, slices[-1] + SLICE_BYTES - self.tracker.size)
        if size != self._probed_size:
            # One in each equal part, which makes the estimate of a contiguous set almost exact.
            positions = (
                int((i + random.random()) * size / _PROBE_COUNT) for i in range(_PROBE_COUNT)
            )
            offsets = (slices[item // SLICE_BYTES] + item % SLICE_BYTES for item in positions)
            self._probe_times = dict.fromkeys(offsets, -WORKING_SET_HORIZON_S)
            self._probed_size = size
        written_offsets = filter(pages.has_offset, self._probe_times)
        self._probe_times |= dict.fromkeys(written_offsets, time.monotonic())

    def _take_snapshots(self, pages: PageSet) -> None:
        """Choose among `pages` by the probes, or by their ranges if those hit too few."""
        offsets = list(filter(pages.has_offset, self._probe_times))
        if len(offsets) < _MIN_PROBE_HIT_COUNT:
            step = 2 * (len(pages.boundaries) // (2 * _PROBE_COUNT) + 1)
            pairs = zip(pages.boundaries[0::step], pages.boundaries[1::step], strict=True)
            ranges = [range(start, end, PAGE_SIZE) for start, end in pairs]
            chosen = random.choices(ranges, list(map(len, ranges)), k=_SNAPSHOT_COUNT)
            offsets = [random.choice(addresses) - pages.base_address for addresses in chosen]
        offsets = random.sample(offsets, min(len(offsets), _SNAPSHOT_COUNT))
        self._snapshots = self._read_pages(offsets)

    def _compare_snapshots(self) -> None:
        """Only a page's first change counts: the last rounds of a migration are short."""
        for offset, page in self._read_pages(list(self._snapshots)).items():
            if page != self._snapshots.get(offset, page):
                self._encoded_sizes.append(compute_encoded_size(self._snapshots.pop(offset), page))
        del self._encoded_sizes[:-_SNAPSHOT_COUNT]

    def _read_pages(self, offsets: list[int]) -> dict[int, bytes]:
        if offsets:
            with contextlib.suppress(OSError), self.tracker.open_memory() as memory:
                return {offset: os.pread(memory, PAGE_SIZE, offset) for offset in offsets}
        return {}


def measure_activity(meters: Sequence[ActivityMeter], *, measures_deltas: bool) -> None:
    """Sample each guest once, and then the busy and the new ones in `WINDOWS_S`. Blocks."""
    busy_meters = [meter for meter in meters if meter.start_sample(measures_deltas)]
    # Each wait follows the scans, so the windows stay apart however long those take.
    for earlier_s, window_s in itertools.pairwise((0, *WINDOWS_S) if busy_meters else ()):
        time.sleep(window_s - earlier_s)
        for meter in busy_meters:
            meter.add_window()
    for meter in busy_meters:
        meter.finish_sample()
