"""Puts stolen CPU time beside the findings. It never excuses one."""

from msgspec.structs import replace

from hitless_lab.checker.timeline import Timeline
from hitless_lab.report import StolenPeriod

MAX_REPORTED_PERIOD_COUNT = 100
_MARGIN_S = 1.0  # The kernel accounts for stolen time once the CPU runs again.


def list_longest_periods(timeline: Timeline) -> list[StolenPeriod]:
    periods = sorted(timeline.history.stolen_periods, key=lambda item: -item.max_stolen_ms)
    origin = timeline.run.started
    return [
        replace(item, start_s=round(item.start_s - origin, 2), end_s=round(item.end_s - origin, 2))
        for item in periods[:MAX_REPORTED_PERIOD_COUNT]
    ]


def describe_stolen_time(timeline: Timeline, time: float) -> str:
    """Return a suffix for the detail of a finding at `time`."""
    if any(timeline.run.machines.values()):  # Among many machines, some CPU is always stolen.
        return ""
    periods = timeline.history.stolen_periods
    times_ms = [p.max_stolen_ms for p in periods if p.start_s - _MARGIN_S <= time <= p.end_s]
    return f" [a CPU was stolen for {max(times_ms)} ms within {_MARGIN_S:g} s]" if times_ms else ""
