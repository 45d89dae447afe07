"""Measures the rate of a host's link from the byte counters of Nova's migrations.

Nova saves a counter every 5 s, and never the final one, so a shorter copy gives no sample.
"""

import collections
import math
import statistics
from typing import NamedTuple

from hitless.orchestrator.driver import Move

MIN_COPY_S = 20.0  # Of one source. The times of its counters are known to about 1 s.
# Each change gives all hosts a new revision, so a smaller one is ignored.
_MIN_CHANGE_RATIO = 0.1
_MAX_SOURCE_COUNT = 32
_MAX_INTERVAL_COUNT = 256  # Of one source.


class _Interval(NamedTuple):
    start_time: float
    end_time: float
    copied_mib: float


class Throughput:
    """`mib_per_s` is the median of the latest sources, so that one slow host does not change it."""

    def __init__(self, configured_mib_per_s: float) -> None:
        self.mib_per_s = configured_mib_per_s
        self._counters: dict[str, tuple[float, float]] = {}  # Time and MiB, by migration ID.
        self._intervals: dict[str, collections.deque[_Interval]] = {}  # By source, newest last.
        self._rates: dict[str, float] = {}  # By source.

    def add_progress(self, move: Move, copied_mib: float, now: float) -> None:
        start_time, previous_mib = self._counters.get(move.migration_id, (now, 0))
        if copied_mib <= previous_mib:
            return
        self._counters[move.migration_id] = (now, copied_mib)
        if not previous_mib:
            return
        intervals = self._intervals.pop(move.source, collections.deque(maxlen=_MAX_INTERVAL_COUNT))
        intervals.append(_Interval(start_time, now, copied_mib - previous_mib))
        self._intervals[move.source] = intervals
        for source in list(self._intervals)[:-_MAX_SOURCE_COUNT]:
            del self._intervals[source]
            self._rates.pop(source, None)
        if (copy_s := _measure_union_s(intervals)) >= MIN_COPY_S:
            self._rates[move.source] = sum(item.copied_mib for item in intervals) / copy_s
            median = statistics.median(self._rates.values())
            if abs(median - self.mib_per_s) > _MIN_CHANGE_RATIO * self.mib_per_s:
                self.mib_per_s = median

    def remove_migration(self, migration_id: str) -> None:
        self._counters.pop(migration_id, None)


def _measure_union_s(intervals: collections.deque[_Interval]) -> float:
    """Concurrent migrations share the link, so their common time counts once."""
    total_s, covered_until = 0.0, -math.inf
    for start_time, end_time, _ in sorted(intervals):
        total_s += max(end_time - max(start_time, covered_until), 0)
        covered_until = max(covered_until, end_time)
    return total_s
