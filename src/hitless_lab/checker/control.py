"""Says which timing findings the control probe shared. It never excuses one."""

import bisect
import random
from collections import defaultdict
from collections.abc import Iterator

from hitless_lab.checker.findings import Delay, Finding
from hitless_lab.checker.limits import MAX_HANDOFF_PAUSE_S, PING_TIMEOUT_S
from hitless_lab.checker.timeline import Interval, Timeline, get_lifetime, merge_intervals
from hitless_lab.report import ControlFigures

# Of a delay. A short stall beside a long pause does not explain it, but the control can notice a
# stall one interval late (journal/design/control-probe.md).
MIN_SHARED_RATIO = 0.75
_LOSS_MARGIN_S = PING_TIMEOUT_S / 2
_TRIAL_COUNT, _TRIAL_PAUSE_S = 1000, 0.25


def _measure_overlap(intervals: list[Interval], start: float, end: float) -> float:
    """`intervals` are sorted and disjoint."""
    first = bisect.bisect(intervals, start, key=lambda item: item.end)
    last = bisect.bisect(intervals, end, first, key=lambda item: item.start)
    return sum(min(item.end, end) - max(item.start, start) for item in intervals[first:last])


class _Probe:
    """One CPU or one link."""

    def __init__(self, stalls: list[tuple[float, float]], losses: list[tuple[float, float]]):
        self.outages = merge_intervals(map(Interval._make, stalls + losses))
        self.losses = merge_intervals(map(Interval._make, losses))

    def shares_delay(self, delay: Delay) -> bool:
        """Whether the delay would have kept its limit without this probe's outage."""
        if delay.is_loss and _measure_overlap(
            self.losses, delay.start - _LOSS_MARGIN_S, delay.end - _LOSS_MARGIN_S
        ):
            return True
        required_s = max(delay.duration_s - delay.limit_s, MIN_SHARED_RATIO * delay.duration_s)
        return _measure_overlap(self.outages, delay.start, delay.end) >= required_s


class ControlAnalysis:
    def __init__(self, timeline: Timeline) -> None:
        self._timeline = timeline
        # By source and target machine, which are equal for the CPUs.
        self._probes: dict[tuple[int, int], list[_Probe]] = defaultdict(list)
        for record in timeline.history.control_records:
            if record.stalls or record.losses:
                probe = _Probe(record.stalls, record.losses)
                self._probes[record.source, record.target].append(probe)
        self._role_machines: dict[str, set[int]] = defaultdict(set)
        for node, role in timeline.run.roles.items():
            self._role_machines[role].add(timeline.run.machines.get(node, 0))

    def is_shared(self, finding: Finding) -> bool:
        """Whether the control shared every delay of a timing finding."""
        return bool(finding.delays) and all(
            self._is_delay_shared(finding.guest_id, delay) for delay in finding.delays
        )

    def summarize_probes(self) -> ControlFigures:
        timeline, records = self._timeline, self._timeline.history.control_records
        end = min(timeline.run.load_stopped, timeline.run.finished)
        start = min(timeline.baseline_end, end)
        generator, guest_ids = random.Random(0), sorted(timeline.evidence)
        shared_count = 0
        for _ in range(_TRIAL_COUNT if guest_ids else 0):
            time = generator.uniform(start, end)
            delay = Delay.from_duration(time, _TRIAL_PAUSE_S, MAX_HANDOFF_PAUSE_S, "network")
            shared_count += self._is_delay_shared(generator.choice(guest_ids), delay)
        stalls_s = [b - a for item in records for a, b in item.stalls if start < b and a < end]
        return ControlFigures(
            sent_count=sum(item.sent_count for item in records),
            stall_count=len(stalls_s),
            longest_stall_ms=round(max(stalls_s, default=0) * 1000, 1),
            loss_count=sum(start < a < end for item in records for a, _ in item.losses),
            coincidence_ratio=shared_count / _TRIAL_COUNT,
        )

    def _is_delay_shared(self, guest_id: str, delay: Delay) -> bool:
        return any(
            probe.shares_delay(delay)
            for pair in self._list_machine_pairs(guest_id, delay)
            for probe in self._probes.get(pair, ())
        )

    def _list_machine_pairs(self, guest_id: str, delay: Delay) -> Iterator[tuple[int, int]]:
        """Yield the CPUs and the links that the delayed probe can have passed."""
        if delay.path == "api":
            sources = servers = targets = self._role_machines["control"] | {0}
        else:
            sources = servers = self._find_host_machines(guest_id, delay)
            targets = set() if delay.path == "host" else self._role_machines["network"]
            if delay.peer_id:
                sources = servers = servers | self._find_host_machines(delay.peer_id, delay)
            elif evidence := self._timeline.evidence.get(guest_id):
                sources = sources | {evidence.machine}
            if delay.path == "disk":
                servers = servers | self._role_machines["storage"]
                targets = targets | self._role_machines["storage"]
        yield from ((machine, machine) for machine in servers)
        yield from ((a, b) for a in sources for b in targets if a != b)

    def _find_host_machines(self, guest_id: str, delay: Delay) -> set[int]:
        return {
            self._timeline.run.machines.get(process.node, 0)
            for process in self._timeline.guest_processes.get(guest_id, ())
            if get_lifetime(process).overlaps(delay.start, delay.end)
        }
