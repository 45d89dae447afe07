"""The probes of the cloud's API, as a series of bounded length that drops no error, gap or peak."""

import itertools

import msgspec

MAX_SAMPLE_COUNT = 800
_MIN_GAP_S = 2.0
_MIXED_COST_FACTOR = 100  # An outage keeps its bounds for longer than a period of successes.


class ApiSample(msgspec.Struct, frozen=True, array_like=True):
    """One probe, one gap, or several that are merged. It is stored, so fields may only be added."""

    time: float  # Its end.
    latency_ms: float | None  # The largest of the probes that succeeded.
    error_count: int
    start_time: float
    probe_count: int
    gap_s: float  # During which no probe was recorded.
    epoch: int


ApiSeries = dict[int, ApiSample]  # By number, in ascending order.


def add_probe(series: ApiSeries, probe: ApiSample) -> None:
    """Append `probe`, after a gap if it is late or the first of a new leader."""
    number, last = next(reversed(series.items()), (0, None))
    if last is None and probe.error_count:
        return  # A cloud that is still starting has no outage.
    if last is not None:
        gap_s = round(probe.start_time - last.time, 3)
        if gap_s > (_MIN_GAP_S if last.epoch == probe.epoch else 0):
            series[number + 1] = ApiSample(probe.start_time, None, 0, last.time, 0, gap_s, 0)
    series[number + 2] = probe
    while len(series) > MAX_SAMPLE_COUNT:
        _merge_cheapest_pair(series, probe.time)


def _merge_cheapest_pair(series: ApiSeries, now: float) -> None:
    """A sample's duration grows with its age, so recent minutes stay exact after idle months."""

    def compute_cost(numbers: tuple[int, int]) -> float:
        first, second = series[numbers[0]], series[numbers[1]]
        cost = abs(second.time - first.start_time) / (abs(now - second.time) + 1)
        return cost if _classify(first) == _classify(second) else cost * _MIXED_COST_FACTOR

    first_number, second_number = min(itertools.pairwise(series), key=compute_cost)
    first, second = series.pop(first_number), series[second_number]
    latencies_ms = [item.latency_ms for item in (first, second) if item.latency_ms is not None]
    series[second_number] = ApiSample(
        second.time,
        max(latencies_ms, default=None),
        first.error_count + second.error_count,
        first.start_time,
        first.probe_count + second.probe_count,
        round(first.gap_s + second.gap_s, 3),
        second.epoch,
    )


def _classify(sample: ApiSample) -> tuple[bool, bool]:
    return sample.error_count > 0, sample.gap_s > 0
