"""Chooses the copy processes and the delta cache of a migration (journal/design/page-path.md)."""

import math
import os
from typing import NamedTuple

from hitless.placement.convergence import MAX_COPY_MIB_PER_S
from hitless_cloud.services.hypervisor.migration.memory.activity import Activity

COPY_PROCESS_MIN_MEMORY_MIB = 64  # A smaller guest's pages take a thread of the hypervisor.
MAX_TLS_PROCESS_COUNT = 2  # A hypervisor of release 4 gives a further stream only a thread.
MAX_FRAME_PROCESS_COUNT = 8
MAX_CACHE_MIB = 4096
_PROCESS_MIB_PER_S = 600  # About half of what one process carries of contiguous pages.
_BUSY_PROCESS_MIB_PER_S = 300  # The same of scattered pages.
_DELTA_PROCESS_MIB_PER_S = 450  # What it encodes of them as deltas.
_MIN_RESIDENT_MIB_PER_PROCESS = 64
# For the link beyond a guest's share. Larger guests then get more of it, and do not end last.
_RESIDENT_MIB_PER_SPARE_PROCESS = 384
_MAX_CACHE_TO_MEMORY_RATIO = 0.5
_MAX_DELTA_RATIO = 0.5
_MIN_BUSY_LINK_RATIO = 0.25  # A guest that writes less of its link converges in a few rounds.


class CopyPlan(NamedTuple):
    process_count: int
    cache_mib: float  # 0 for no deltas.


def plan_copy(
    memory_mib: int,
    resident_mib: float,
    activity: Activity,
    admitted_mib_per_s: float,
    host_mib_per_s: float,
    *,
    has_frames: bool,
) -> CopyPlan:
    """A rate of 0 means no limit. A copy takes the host's whole link while no other uses it."""
    if memory_mib < COPY_PROCESS_MIN_MEMORY_MIB:
        return CopyPlan(0, 0)
    admitted_mib_per_s = admitted_mib_per_s or host_mib_per_s or MAX_COPY_MIB_PER_S
    is_busy = activity.dirty_mib_per_s >= _MIN_BUSY_LINK_RATIO * admitted_mib_per_s
    process_mib_per_s = _BUSY_PROCESS_MIB_PER_S if is_busy else _PROCESS_MIB_PER_S
    spare_count = math.ceil(host_mib_per_s / process_mib_per_s)
    if not is_busy:
        spare_count = min(spare_count, round(resident_mib / _RESIDENT_MIB_PER_SPARE_PROCESS))
    count = max(math.ceil(admitted_mib_per_s / process_mib_per_s), spare_count)
    cache_mib = _choose_cache_mib(memory_mib, activity, admitted_mib_per_s) if has_frames else 0
    if cache_mib:  # Rounds halve if the processes encode twice as fast as the guest writes.
        count = max(count, math.ceil(2 * activity.dirty_mib_per_s / _DELTA_PROCESS_MIB_PER_S))
    max_count = _get_max_frame_process_count() if has_frames else MAX_TLS_PROCESS_COUNT
    count = min(count, max_count, int(resident_mib / _MIN_RESIDENT_MIB_PER_PROCESS))
    return CopyPlan(max(count, 1), cache_mib)


def discount_deltas(memory_mib: int, activity: Activity, link_mib_per_s: float) -> Activity:
    """Return the writes of whole pages that would take as long to copy as `activity` as deltas."""
    link_mib_per_s = link_mib_per_s or MAX_COPY_MIB_PER_S
    if not (cache_mib := _choose_cache_mib(memory_mib, activity, link_mib_per_s)):
        return activity
    hit_ratio = min(1, cache_mib / activity.working_set_mib)
    encoded_mib_per_s = _get_max_frame_process_count() * _DELTA_PROCESS_MIB_PER_S
    ratio = max(1 - hit_ratio * (1 - activity.delta_ratio), link_mib_per_s / encoded_mib_per_s)
    ratio = min(ratio, 1)
    return Activity(activity.dirty_mib_per_s * ratio, activity.working_set_mib * ratio)


def _choose_cache_mib(memory_mib: int, activity: Activity, link_mib_per_s: float) -> float:
    """Return a limit: the cache holds only pages that are sent after the first round."""
    if (
        memory_mib < COPY_PROCESS_MIN_MEMORY_MIB
        or activity.delta_ratio > _MAX_DELTA_RATIO
        or activity.dirty_mib_per_s < _MIN_BUSY_LINK_RATIO * link_mib_per_s
    ):
        return 0
    return min(MAX_CACHE_MIB, memory_mib * _MAX_CACHE_TO_MEMORY_RATIO, _read_available_mib() / 4)


def _get_max_frame_process_count() -> int:
    return min(MAX_FRAME_PROCESS_COUNT, max(2, len(os.sched_getaffinity(0)) // 2))


def _read_available_mib() -> float:
    with open("/proc/meminfo") as file:
        return int(file.read().partition("MemAvailable:")[2].split()[0]) / 1024
