"""Whether the probes that G4 and G5 require ran during each maintenance.

This is about their rate. `pauses.py` reports each single gap that could hide a violation.
"""

import bisect
from collections import Counter, defaultdict
from collections.abc import Iterable, Iterator

from hitless_lab.checker.faults import FaultModel
from hitless_lab.checker.findings import MISSING_EVIDENCE, Finding
from hitless_lab.checker.history import GuestEvidence
from hitless_lab.checker.limits import (
    DISK_READ_INTERVAL_S,
    MIN_PEER_AGE_S,
    NETWORK_SAMPLE_SIZE,
    PING_TIMEOUT_S,
    SAMPLING_INTERVAL_S,
)
from hitless_lab.checker.timeline import (
    Interval,
    Timeline,
    get_lifetime,
    list_status_periods,
    overlaps_any,
)
from hitless_lab.report import Coverage

NEW_GUEST_GRACE_S = 0.5  # Fast probes of a new guest start within this time of its first reply.
PROBER_ASSIGNMENT_S = 0.15  # Until a guest that needs a prober has one.
MAX_INTERVAL_RATIO = 1.5  # Of a probe's interval to the specified one.
MAX_DISK_READ_INTERVAL_S = MAX_INTERVAL_RATIO * DISK_READ_INTERVAL_S
MAX_MISSING_RATIO = 0.01  # Above it, the 99th percentile of the pauses has no support.
# One delay of an observer affects all guests of a maintenance, and says little about the rate.
MAX_SINGLE_MISSING_RATIO = 0.5

_DESCRIPTIONS = {
    "handoff_pings": "guests in a handoff lacked fast pings from outside",
    "handoff_peer_pings": "guests in a handoff lacked fast pings from another guest",
    "handoff_clock_samples": "guests in a handoff lacked clock samples",
    "handoff_disk_reads": "guests in a handoff lacked disk reads",
    "network_pings": "guests of a network node's sample lacked fast pings from outside",
    "network_peer_pings": "guests of a network node's sample lacked fast pings from another guest",
}


class ProbeCoverage:
    """Counts, for each kind of probe, the guests that needed it and those that lacked it."""

    def __init__(self, timeline: Timeline, faults: FaultModel) -> None:
        self.ping_intervals_s: list[float] = []  # The mean, for each guest in each handoff.
        self._timeline = timeline
        self._faults = faults
        declared_s = timeline.run.scenario.probes.fast_interval_ms / 1000
        self.interval_s = max(declared_s, SAMPLING_INTERVAL_S)
        self.max_interval_s = MAX_INTERVAL_RATIO * self.interval_s
        self._findings: list[Finding] = []
        self._expected_counts = Counter[str]()
        # By kind, and then by the maintenance's start and node.
        self._missing_counts: dict[str, Counter[tuple[float, str]]] = defaultdict(Counter)
        self._peer_periods: dict[str, list[Interval]] = defaultdict(list)  # By the probed guest.
        self._prober_deletes: dict[str, list[float]] = defaultdict(list)  # Likewise.
        for evidence in timeline.evidence.values():
            self._add_peer_periods(evidence)
        for maintenance in timeline.list_maintenances("network"):
            self._add_network_maintenance(maintenance.node, maintenance.interval)

    def add_handoff(
        self, host: str, evidence: GuestEvidence, handoff: Interval, maintenance: Interval
    ) -> None:
        """`maintenance` is limited to the time in which the guest could be probed."""
        self.ping_intervals_s.append(interval_s := _get_ping_interval(evidence, handoff))
        interval_s = max(interval_s, _get_ping_interval(evidence, maintenance))
        sampled_periods = (
            period
            for period, _, sample in list_status_periods(evidence.statuses)
            if sample.sampled and sample.max_gap_s > 0
        )
        results = {
            "handoff_pings": interval_s <= self.max_interval_s,
            "handoff_clock_samples": _is_covered(maintenance, sampled_periods),
        }
        if self._can_have_prober(evidence, maintenance):
            peer_periods = self._peer_periods[evidence.guest_id]
            results["handoff_peer_pings"] = _is_covered(maintenance, peer_periods)
        if not overlaps_any(self._faults.get_disk_windows(evidence.guest_id), *maintenance):
            interval_s = _get_disk_interval(evidence, maintenance)
            results["handoff_disk_reads"] = interval_s <= MAX_DISK_READ_INTERVAL_S
        for kind, is_present in results.items():
            self._add_counts(kind, 1, is_present, maintenance.start, host)

    def summarize_counts(self) -> dict[str, Coverage]:
        return {
            kind: Coverage(self._expected_counts[kind], self._missing_counts[kind].total())
            for kind in _DESCRIPTIONS
            if self._expected_counts[kind]
        }

    def list_findings(self) -> Iterator[Finding]:
        yield from self._findings
        for kind, item in self.summarize_counts().items():
            maintenances = self._missing_counts[kind]
            limit = MAX_MISSING_RATIO if len(maintenances) > 1 else MAX_SINGLE_MISSING_RATIO
            if item.missing_count > limit * item.expected_count:
                time, node = min(maintenances)
                detail = (
                    f"{item.missing_count} of {item.expected_count} {_DESCRIPTIONS[kind]},"
                    f" first for {node} (limit {limit:.0%})"
                )
                yield Finding(MISSING_EVIDENCE, time, detail)

    def _add_counts(
        self, kind: str, expected_count: int, present_count: int, time: float, node: str
    ) -> None:
        self._expected_counts[kind] += expected_count
        if present_count < expected_count:
            self._missing_counts[kind][time, node] += expected_count - present_count

    def _add_peer_periods(self, prober: GuestEvidence) -> None:
        """A sample follows each change of peer, so a period's peer is that of its first sample."""
        chain = self._timeline.guest_chains.get(prober.guest_id, [])
        replacement_times = [get_lifetime(item).end for item in chain[:-1]]
        for period, before, after in list_status_periods(prober.statuses):
            duration_s = after.clock_s - before.clock_s
            if any(map(period.widen(self._timeline.tolerance_s).contains, replacement_times)):
                duration_s -= after.max_gap_s  # Its own pause, which G4 or G7 permits and limits.
            sent_count = after.peer_sent_count - before.peer_sent_count
            mean_interval_s = duration_s / (sent_count + 1)
            if before.peer_id and (
                mean_interval_s <= self.max_interval_s
                or (sent_count and self._faults.get_speed_ratio(prober.guest_id, period) < 1)
            ):
                self._peer_periods[before.peer_id].append(period)
                if period.contains(prober.stopped_at):
                    self._prober_deletes[before.peer_id].append(prober.stopped_at)

    def _can_have_prober(self, evidence: GuestEvidence, window: Interval) -> bool:
        """Not if the guest is too new, or if the scenario deleted the guest that probed it."""
        ready_times = list(self._prober_deletes[evidence.guest_id])
        if not self._timeline.guests[evidence.guest_id].initial:
            ready_times.append((evidence.first_reply_at or 0) + MIN_PEER_AGE_S)
            if ready_times[-1] > window.start:
                return False
        return len(self._timeline.evidence) > 1 and not any(
            window.overlaps(time, time + PROBER_ASSIGNMENT_S) for time in ready_times
        )

    def _add_network_maintenance(self, node: str, window: Interval) -> None:
        guests = [
            item
            for item in self._timeline.evidence.values()
            if item.first_reply_at is not None
            and item.first_reply_at + NEW_GUEST_GRACE_S < window.start
            and item.stopped_at > window.end
            and not overlaps_any(self._faults.get_network_windows(item.guest_id), *window)
        ]
        pinged = [_get_ping_interval(item, window) <= self.max_interval_s for item in guests]
        if sum(pinged) < min(len(guests), NETWORK_SAMPLE_SIZE) * (1 - MAX_SINGLE_MISSING_RATIO):
            detail = f"only {sum(pinged)} guests got fast pings while {node} was in maintenance"
            self._findings.append(Finding(MISSING_EVIDENCE, window.start, detail))
        peer_pinged = [
            _is_covered(window, self._peer_periods[item.guest_id])
            for item in guests
            if self._can_have_prober(item, window)
        ]
        for kind, results in (("network_pings", pinged), ("network_peer_pings", peer_pinged)):
            expected_count = min(len(results), NETWORK_SAMPLE_SIZE)
            self._add_counts(kind, expected_count, sum(results), window.start, node)


def _get_ping_interval(evidence: GuestEvidence, window: Interval) -> float:
    """Return the mean, from the ping before `window` to the one after it.

    Fast probes may end with `window`, so the ping after it counts as at most one interval later.
    """
    times = evidence.get_pings()[0]
    times = times[
        max(bisect.bisect_left(times, window.start) - 1, 0) : bisect.bisect(times, window.end) + 1
    ]
    if len(times) < 2:
        return PING_TIMEOUT_S
    return (min(times[-1], window.end + SAMPLING_INTERVAL_S) - times[0]) / (len(times) - 1)


def _get_disk_interval(evidence: GuestEvidence, window: Interval) -> float:
    """Return the mean length of the periods of `window` without an outstanding disk request."""
    idle_s, period_count = window.end - window.start, 1
    for item in evidence.get_disk_requests():
        if window.overlaps(item.sent, finished := item.sent + item.latency_s):
            idle_s -= min(finished, window.end) - max(item.sent, window.start)
            period_count += 1
    return idle_s / period_count


def _is_covered(window: Interval, periods: Iterable[Interval]) -> bool:
    """A period may start one interval late, as no probe is missing then."""
    covered_until = window.start
    for period in sorted(periods):
        if period.start <= min(covered_until + SAMPLING_INTERVAL_S, window.end):
            covered_until = max(covered_until, period.end)
    return covered_until >= window.end
