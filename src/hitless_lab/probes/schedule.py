"""Monotonic times of periodic probes, which keep their phase."""

import time


def align_time(earliest: float, interval_s: float, phase_s: float) -> float:
    """Return the first time from `earliest` on that is `phase_s` modulo `interval_s`."""
    return earliest + (phase_s - earliest) % interval_s


def compute_next_due(due: float, interval_s: float) -> float:
    """After a delay, at most one period is made up."""
    return max(due + interval_s, align_time(time.monotonic() - interval_s, interval_s, due))
