"""For each kind of metric: how one node's samples are summarized, and graded in blocks."""

import abc
import collections
import math
from collections.abc import Iterable, Sequence
from typing import NamedTuple

from hitless.orchestrator.control.analysis.sequential import Grade
from hitless.orchestrator.driver import Metric, Sample

_RECENT_POINT_COUNT = 10
_HISTORY_POINT_COUNT = 120
_SEVERE_FAILURE_RATIO = 0.5
_MIN_GAUGE_BLOCK_S = 2.0
_MAX_GAUGE_BLOCK_S = 10.0


class Point(NamedTuple):
    monotonic_s: float
    value: float
    trial_count: int


def compute_quantile(values: Iterable[float], ratio: float) -> float:
    ordered = sorted(values)
    return ordered[round(ratio * (len(ordered) - 1))]


def reduce_values(metric: Metric, values: Sequence[float]) -> tuple[float, ...]:
    """Return the one value of a sample that the analysis uses, if it has any."""
    if not (values := [value for value in values if math.isfinite(value)]):
        return ()
    return (compute_quantile(values, metric.quantile) if metric.kind == "latency" else values[-1],)


class Series(abc.ABC):
    def __init__(self, metric: Metric, journaled_past: float | None) -> None:
        self.metric = metric
        self.recent: collections.deque[Point] = collections.deque(maxlen=_RECENT_POINT_COUNT)
        self._history: collections.deque[Point] = collections.deque(maxlen=_HISTORY_POINT_COUNT)
        self._latest: collections.deque[Point] = collections.deque(maxlen=_HISTORY_POINT_COUNT)
        self._past = journaled_past
        self._min_history_count = 1 if journaled_past is None else _RECENT_POINT_COUNT
        self._is_past_outdated = False
        self.restart_block()

    def add_sample(self, sample: Sample, monotonic_s: float) -> bool:
        """Return whether `sample` has a measurement."""
        if (value := self._read_value(sample)) is not None:
            self.recent.append(Point(monotonic_s, value, sample.trial_count))
        return value is not None

    def extend_history(self) -> None:
        self._history.append(self.recent[-1])
        self._is_past_outdated = len(self._history) >= self._min_history_count

    def extend_latest(self) -> None:
        """Unlike the history, the latest points include those after the node's change."""
        self._latest.append(self.recent[-1])

    def replace_history_with_latest(self) -> None:
        if len(self._latest) >= self._min_history_count:
            self._history, self._is_past_outdated = self._latest.copy(), True

    def get_past(self) -> float | None:
        if self._is_past_outdated:
            self._past, self._is_past_outdated = self._summarize_history(self._history), False
        return self._past

    def get_reference(self) -> float:
        """Return what the latest sample lets a test expect of another node."""
        return self.recent[-1].value

    def restart_block(self) -> None:  # noqa: B027
        """Only a block of several samples has state."""

    def _read_value(self, sample: Sample) -> float | None:
        return next(iter(reduce_values(self.metric, sample.values)), None)

    def _summarize_history(self, points: Sequence[Point]) -> float:
        return self.summarize_points(points)

    @abc.abstractmethod
    def summarize_points(self, points: Sequence[Point]) -> float: ...

    @abc.abstractmethod
    def grade_block(self, expected: float, *, has_reference: bool) -> Grade | None:
        """Add the latest sample to the block, and return the block's grade if it is complete."""


class RatioSeries(Series):
    """A block ends at an excess of failures, or has enough trials to show the minimum effect."""

    def _read_value(self, sample: Sample) -> float | None:
        return sample.failure_count / sample.trial_count if sample.trial_count > 0 else None

    def summarize_points(self, points: Sequence[Point]) -> float:
        failure_count = sum(point.value * point.trial_count for point in points)
        return failure_count / sum(point.trial_count for point in points)

    def _summarize_history(self, points: Sequence[Point]) -> float:
        """Omits the worst tenth, since one outage would otherwise hide a small, steady loss."""
        ordered = sorted(points, key=lambda point: point.value)
        return self.summarize_points(ordered[: len(ordered) - len(ordered) // 10])

    def restart_block(self) -> None:
        self._trial_count = self._failure_count = self._expected_count = 0.0

    def grade_block(self, expected: float, *, has_reference: bool) -> Grade | None:
        _, ratio, trial_count = self.recent[-1]
        self._trial_count += trial_count
        self._failure_count += ratio * trial_count
        self._expected_count += expected * trial_count
        effect_count = self.metric.min_effect * self._trial_count
        sampling_error = 2 * math.sqrt(self._expected_count)
        if self._failure_count > self._expected_count + effect_count + sampling_error:
            is_severe = has_reference and ratio - expected >= _SEVERE_FAILURE_RATIO
            return Grade.SEVERE if is_severe else Grade.WORSE
        return None if 0 < effect_count < 0.5 else Grade.NORMAL


class BurstSeries(RatioSeries):
    """Its failures are rare, so the past omits none of them."""

    def _summarize_history(self, points: Sequence[Point]) -> float:
        return self.summarize_points(points)


class LatencySeries(Series):
    """Each sample is a block."""

    def summarize_points(self, points: Sequence[Point]) -> float:
        return compute_quantile((point.value for point in points), 0.5)

    def _summarize_history(self, points: Sequence[Point]) -> float:
        return compute_quantile((point.value for point in points), 0.75)

    def grade_block(self, expected: float, *, has_reference: bool) -> Grade | None:
        limit = expected * self.metric.min_factor + self.metric.min_effect
        return Grade.WORSE if self.recent[-1].value > limit else Grade.NORMAL


class GaugeSeries(Series):
    """Grades the growth of the maximum, which a level that rises and falls does not raise."""

    _start: Point | None = None  # Of the block, with the maximum until then.
    _maximum = 0.0

    def summarize_points(self, points: Sequence[Point]) -> float:
        duration_s = max(points[-1].monotonic_s - points[0].monotonic_s, _MAX_GAUGE_BLOCK_S)
        return max(points[-1].value - points[0].value, 0) / duration_s

    def get_reference(self) -> float:
        return self.summarize_points(self.recent)  # The growth, not the level.

    def restart_block(self) -> None:
        self._start = self.recent[-1]._replace(value=self._maximum) if self.recent else None

    def grade_block(self, expected: float, *, has_reference: bool) -> Grade | None:
        point = self.recent[-1]
        if self._start is None:
            self._start, self._maximum = point, point.value
        self._maximum = max(self._maximum, point.value)
        duration_s = point.monotonic_s - self._start.monotonic_s
        limit = (expected + self.metric.min_effect) * max(duration_s, _MAX_GAUGE_BLOCK_S)
        if duration_s >= _MIN_GAUGE_BLOCK_S and self._maximum - self._start.value > limit:
            return Grade.WORSE
        return Grade.NORMAL if duration_s >= _MAX_GAUGE_BLOCK_S else None


class EventSeries(Series):
    """Each sample with more events than expected is a block."""

    def _read_value(self, sample: Sample) -> float | None:
        return sample.failure_count

    def summarize_points(self, points: Sequence[Point]) -> float:
        return sum(point.value for point in points)

    def _summarize_history(self, points: Sequence[Point]) -> float:
        return self.summarize_points(points) / len(points)

    def grade_block(self, expected: float, *, has_reference: bool) -> Grade | None:
        return Grade.WORSE if self.recent[-1].value > expected else None


SERIES_TYPES: dict[str, type[Series]] = {
    "ratio": RatioSeries,
    "burst": BurstSeries,
    "latency": LatencySeries,
    "gauge": GaugeSeries,
    "event": EventSeries,
}
