"""Corrects the expected durations of maintenances by those that this planner has measured."""

import collections
import statistics

from hitless.orchestrator.planning.drain.chains import HostClass, Job

_MIN_SAMPLE_COUNT = 3  # The median then ignores one late host.
_MAX_SAMPLE_COUNT = 15


class _Median:
    def __init__(self) -> None:
        self._samples: collections.deque[float] = collections.deque(maxlen=_MAX_SAMPLE_COUNT)
        self.value: float | None = None

    def add_sample(self, sample: float) -> None:
        self._samples.append(sample)
        if len(self._samples) >= _MIN_SAMPLE_COUNT:
            self.value = statistics.median(self._samples)


class Durations:
    def __init__(self) -> None:
        self._drain_ratios: dict[HostClass, _Median] = collections.defaultdict(_Median)
        self._changes_s: dict[HostClass, _Median] = collections.defaultdict(_Median)
        self._longest_change_s = 0.0
        self._drain_starts: dict[str, tuple[Job, float]] = {}
        self._change_starts: dict[str, tuple[Job, float]] = {}

    def mark_started(self, job: Job, now: float) -> None:
        self._drain_starts[job.name] = job, now

    def mark_drained(self, name: str, now: float) -> None:
        if start := self._drain_starts.pop(name, None):
            job, start_time = start
            if job.drain_s:
                self._drain_ratios[job.host_class].add_sample((now - start_time) / job.drain_s)
            self._change_starts[name] = job, now

    def mark_ended(self, name: str, now: float) -> None:
        self._drain_starts.pop(name, None)
        if start := self._change_starts.pop(name, None):
            job, start_time = start
            self._changes_s[job.host_class].add_sample(now - start_time)
            self._longest_change_s = max(item.value or 0 for item in self._changes_s.values())

    def needs_sample(self, host_class: HostClass) -> bool:
        """Whether too few hosts of the class have ended, or are about to."""
        if self._changes_s[host_class].value is not None:
            return False
        starts = (*self._drain_starts.values(), *self._change_starts.values())
        return sum(job.host_class == host_class for job, _ in starts) <= _MIN_SAMPLE_COUNT

    def discard_unfinished_samples(self) -> None:
        """They would include a pause."""
        self._drain_starts.clear()
        self._change_starts.clear()

    def estimate_drain_s(self, job: Job) -> float:
        return job.drain_s * (self._drain_ratios[job.host_class].value or 1)

    def estimate_change_s(self, host_class: HostClass, reboot_s: float) -> float:
        """A class without samples counts as the slowest, so that it is not left for the end."""
        if (measured_s := self._changes_s[host_class].value) is not None:
            return measured_s
        return max(reboot_s, self._longest_change_s) if host_class.scope == "all_guests" else 0
