"""Says which timing findings the control probe shared. It never excuses one."""

import bisect
import functools
import itertools
import random
from collections import defaultdict

from hitless_lab.checker.findings import Delay, Finding, ProbePath
from hitless_lab.checker.history import ControlRecord
from hitless_lab.checker.limits import MAX_HANDOFF_PAUSE_S, PING_TIMEOUT_S
from hitless_lab.checker.timeline import Interval, Timeline, get_lifetime, merge_intervals
from hitless_lab.report import ControlFigures

# Of a delay. A short stall beside a long pause does not explain it, but the control can notice a
# stall one interval late (journal/design/control-probe.md).
MIN_SHARED_RATIO = 0.75
_LOSS_MARGIN_S = PING_TIMEOUT_S / 2
_TRIAL_COUNT, _TRIAL_PAUSE_S = 1000, 0.25


class _Intervals:
    def __init__(self, intervals: list[tuple[float, float]]) -> None:
        merged = merge_intervals(map(Interval._make, intervals))
        self._starts, self._ends = [x.start for x in merged], [x.end for x in merged]
        self._totals_s = [0, *itertools.accumulate(x.end - x.start for x in merged)]

    def measure_overlap(self, start: float, end: float) -> float:
        first, last = bisect.bisect(self._ends, start), bisect.bisect(self._starts, end)
        if first >= last:
            return 0
        outside_s = max(start - self._starts[first], 0) + max(self._ends[last - 1] - end, 0)
        return self._totals_s[last] - self._totals_s[first] - outside_s


class _Probe:
    """One CPU or one link."""

    def __init__(self, record: ControlRecord) -> None:
        self._outages = _Intervals(record.stalls + record.losses)
        self._losses = _Intervals(record.losses)

    def shares_delay(self, delay: Delay) -> bool:
        """Whether the delay would have kept its limit without this probe's outage."""
        start, end, duration_s, limit_s, *_ = delay
        required_s = max(duration_s - limit_s, MIN_SHARED_RATIO * duration_s)
        return self._outages.measure_overlap(start, end) >= required_s or (
            delay.is_loss
            and self._losses.measure_overlap(start - _LOSS_MARGIN_S, end - _LOSS_MARGIN_S) > 0
        )


class ControlAnalysis:
    def __init__(self, timeline: Timeline) -> None:
        self._timeline = timeline
        # By source and target machine, which are equal for the CPUs.
        self._probes: dict[tuple[int, int], list[_Probe]] = defaultdict(list)
        for record in timeline.history.control_records:
            if record.stalls or record.losses:
                self._probes[record.source, record.target].append(_Probe(record))
        self._list_path_probes = functools.cache(self._find_path_probes)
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
        hosts, evidence = (
            self._find_host_machines(guest_id, delay),
            self._timeline.evidence.get(guest_id),
        )
        if delay.peer_id:
            hosts |= self._find_host_machines(delay.peer_id, delay)
        prober = evidence.machine if evidence and not delay.peer_id else None
        probes = self._list_path_probes(delay.path, frozenset(hosts), prober)
        for index, probe in enumerate(probes):
            if probe.shares_delay(delay):
                # One link explains millions of lost pings, so it is tried first next time.
                probes.insert(0, probes.pop(index))
                return True
        return False

    def _find_path_probes(
        self, path: ProbePath, hosts: frozenset[int], prober: int | None
    ) -> list[_Probe]:
        """Return those of the CPUs and the links that a delayed probe can have passed."""
        machines = self._role_machines
        if path == "api":
            sources = servers = targets = machines["control"] | {0}
        else:
            storage = machines["storage"] if path == "disk" else set()
            sources = {*hosts} if prober is None else {*hosts, prober}
            servers = storage | hosts
            targets = set() if path == "host" else machines["network"] | storage
        pairs = [(machine, machine) for machine in servers]
        pairs += [(a, b) for a in sources for b in targets if a != b]
        return [probe for pair in pairs for probe in self._probes.get(pair, ())]

    def _find_host_machines(self, guest_id: str, delay: Delay) -> set[int]:
        return {
            self._timeline.run.machines.get(process.node, 0)
            for process in self._timeline.guest_processes.get(guest_id, ())
            if get_lifetime(process).overlaps(delay.start, delay.end)
        }
