"""A probe's timeout, which grows on a cloud that is slow everywhere.

Just below a fixed timeout, a slowdown of a few percent would fail every probe, and pause a good
release (journal/design/canary-analysis.md).
"""

import collections
import statistics

_SAMPLE_COUNT = 30
_MARGIN_FACTOR = 3
_MAX_GROWTH_FACTOR = 6


class AdaptiveTimeout:
    """It follows the median of all nodes, so a slow canary does not extend it."""

    def __init__(self) -> None:
        self._durations_s: collections.deque[float] = collections.deque(maxlen=_SAMPLE_COUNT)

    def record_success(self, duration_s: float) -> None:
        self._durations_s.append(duration_s)

    def get_timeout_s(self, minimum_s: float) -> float:
        timeout_s = _MARGIN_FACTOR * statistics.median_low(self._durations_s or [0])
        return min(max(timeout_s, minimum_s), _MAX_GROWTH_FACTOR * minimum_s)
