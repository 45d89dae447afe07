"""G4 and G7: how long handoffs and migrations paused each guest, as seen from outside."""

import bisect
import itertools
import math
import statistics
from collections.abc import Iterator, Sequence

from hitless.lab.checker.faults import FaultModel, overlaps_any
from hitless.lab.checker.findings import MISSING_EVIDENCE, Finding
from hitless.lab.checker.history import UNANSWERED, ExchangeKind, GuestEvidence, StatusSample
from hitless.lab.checker.limits import (
    MAX_HANDOFF_PAUSE_S,
    MAX_MIGRATION_PAUSE_S,
    MIN_WORK_RATIO,
    PING_TIMEOUT_S,
    SAMPLING_INTERVAL_S,
    WORK_WINDOW_S,
)
from hitless.lab.checker.timeline import Interval, Succession, Timeline, get_lifetime

STALL_THRESHOLD_S = 0.02  # Shorter round trips are scheduling noise, and are not summed.
MAX_HANDOFF_DURATION_S = 2.0  # How far before the predecessor's exit a handoff can begin.
# A QEMU handoff includes the replacement of the process, which follows the switch.
MAX_REPLACEMENT_DELAY_S = 15.0
REPLACEMENT_WARM_UP_S = 0.05
NEW_GUEST_GRACE_S = 0.5  # Fast probes of a new guest start within this time of its first reply.
MAX_PROBE_INTERVAL_RATIO = 1.5  # Of the median handoff's interval to the scenario's.


def sum_stalls(times: Sequence[float], round_trips: Sequence[float]) -> float:
    """Return the longest round trip, or the total time in which any slow probe was outstanding."""
    total_s = longest_s = covered_until = 0.0
    for sent, round_trip_s in zip(times, round_trips, strict=True):
        longest_s = max(longest_s, round_trip_s)
        if round_trip_s > STALL_THRESHOLD_S and sent + round_trip_s > covered_until:
            total_s += sent + round_trip_s - max(sent, covered_until)
            covered_until = sent + round_trip_s
    return max(total_s, longest_s)


def _get_mean_interval(evidence: GuestEvidence, window: Interval) -> float:
    """Includes the pings on both sides of `window`. A burst of late pings does not shorten it."""
    times = evidence.get_pings()[0]
    times = times[
        max(bisect.bisect_left(times, window.start) - 1, 0) : bisect.bisect(times, window.end) + 1
    ]
    return (times[-1] - times[0]) / (len(times) - 1) if len(times) > 1 else PING_TIMEOUT_S


class PauseAnalysis:
    def __init__(self, timeline: Timeline, faults: FaultModel) -> None:
        self.findings: list[Finding] = []
        self.handoff_pauses_s: list[float] = []
        self.migration_pauses_s: list[float] = []
        self.probe_intervals_s: list[float] = []  # The mean, for each guest in each handoff.
        self._timeline = timeline
        self._faults = faults
        self._peer_samples: dict[str, list[tuple[str, Interval, float]]] = {}
        for guest_id, evidence in timeline.evidence.items():
            for interval, _, sample in _list_periods(evidence.statuses):
                if sample.peer_max_round_trip_s > MAX_HANDOFF_PAUSE_S:
                    entry = (guest_id, interval, sample.peer_max_round_trip_s)
                    self._peer_samples.setdefault(sample.peer_id, []).append(entry)
        for host in timeline.host_processes:
            self._analyze_host(host)
        for guest_id in timeline.evidence:
            self._analyze_migrations(guest_id)
        self._check_network_coverage()
        self._check_probe_rate()

    def _list_handoffs(self, host: str) -> list[Interval]:
        """Return each requested switch, aborted ones too, and any other that the processes show."""
        timeline = self._timeline
        chain = timeline.service_chains.get((host, "hypervisor"), [])
        overlaps = [
            item.overlap
            for item in map(Succession, chain, chain[1:])
            if item.overlap.start < item.overlap.end
            and item.predecessor.release != item.successor.release
        ]
        handoffs = []
        for maintenance in timeline.maintenances.get(host, []):
            for call in maintenance.switches:
                if item := next(
                    (o for o in overlaps if call.widen(timeline.tolerance_s).contains(o.end)), None
                ):
                    overlaps.remove(item)
                    start = max(call.start, item.end - MAX_HANDOFF_DURATION_S)
                    call = Interval(min(start, item.end, call.end), min(call.end, item.end))
                handoffs.append(call)
        # The successor of an unplanned switch needs most of its time to start.
        return handoffs + [
            Interval(max((start + end) / 2, end - MAX_HANDOFF_DURATION_S), end)
            for start, end in overlaps
        ]

    def _analyze_host(self, host: str) -> None:
        timeline, handoffs = self._timeline, self._list_handoffs(host)
        maintenances = [item.interval for item in timeline.maintenances.get(host, [])]
        for process in timeline.host_processes[host]:
            guest_id, evidence = process.guest_id, timeline.evidence.get(process.guest_id)
            if evidence is None or evidence.first_reply_at is None:
                continue
            lifetime = get_lifetime(process)
            present = Interval(lifetime.start, min(lifetime.end, evidence.stopped_at))
            migrations = [
                item.widen(timeline.tolerance_s)
                for item in timeline.get_migration_intervals(guest_id)
            ]
            exempt = self._faults.get_network_windows(guest_id) + migrations
            probed = Interval(
                max(present.start, evidence.first_reply_at + NEW_GUEST_GRACE_S), present.end
            )
            worst = (0.0, 0.0, "")
            chain = timeline.guest_chains[guest_id]
            is_replaced = any(a is process and b.node == host for a, b in itertools.pairwise(chain))
            for handoff in handoffs:
                covered = probed.contains(handoff.start) and probed.contains(handoff.end)
                if covered and not overlaps_any(exempt, *handoff):
                    if is_replaced and present.end < handoff.end + MAX_REPLACEMENT_DELAY_S:
                        handoff = Interval(handoff.start, present.end + REPLACEMENT_WARM_UP_S)
                    pause_s = sum_stalls(*self._get_probes(guest_id, handoff, MAX_HANDOFF_PAUSE_S))
                    self.probe_intervals_s.append(_get_mean_interval(evidence, handoff))
                    if self._has_finest_probes(guest_id, handoff):
                        self.handoff_pauses_s.append(pause_s)
                    worst = max(worst, (pause_s, handoff.start, "pings"))
            for item in (*maintenances, *handoffs):
                if present.overlaps(*item):
                    window = Interval(max(item.start, present.start), min(item.end, present.end))
                    worst = max([worst, *self._list_long_stalls(guest_id, window, exempt)])
            if worst[0] > MAX_HANDOFF_PAUSE_S:
                detail = f"guest {guest_id} on {host} was paused for {worst[0] * 1000:.0f} ms"
                self.findings.append(Finding("G4", worst[1], f"{detail} ({worst[2]})", guest_id))

    def _has_finest_probes(self, guest_id: str, handoff: Interval) -> bool:
        """Coarser probes understate a short pause, and would dilute the percentiles."""
        if self._timeline.run.scenario.probes.fast_interval_ms / 1000 > SAMPLING_INTERVAL_S / 2:
            return True
        times, (start, end) = self._timeline.evidence[guest_id].get_pings()[0], handoff.widen(0.02)
        count = bisect.bisect(times, end) - bisect.bisect(times, start)
        return count > 1.5 * (end - start) / SAMPLING_INTERVAL_S

    def _analyze_migrations(self, guest_id: str) -> None:
        timeline, evidence = self._timeline, self._timeline.evidence[guest_id]
        exempt = self._faults.get_network_windows(guest_id)
        switchovers = {item.exited for item in timeline.guest_chains.get(guest_id, [])[:-1]}
        for window in timeline.get_migration_intervals(guest_id):
            if evidence.first_reply_at is None or window.end > evidence.stopped_at:
                continue
            stalls = list(
                self._list_long_stalls(guest_id, window.widen(timeline.tolerance_s), exempt)
            )
            if not overlaps_any(exempt, *window):
                probed = Interval(
                    max(window.start, evidence.first_reply_at + NEW_GUEST_GRACE_S), window.end
                )
                if probed.start < probed.end:  # A virtual machine may migrate while it boots.
                    round_trips = self._get_probes(guest_id, probed, MAX_MIGRATION_PAUSE_S)[1]
                    if window.end in switchovers and round_trips:
                        self.migration_pauses_s.append(max(round_trips))
                self._check_work(guest_id, window)
            if stalls and (worst := max(stalls))[0] > MAX_MIGRATION_PAUSE_S:
                detail = f"a migration paused guest {guest_id} for {worst[0] * 1000:.0f} ms"
                self.findings.append(Finding("G7", worst[1], f"{detail} ({worst[2]})", guest_id))

    def _get_probes(
        self, guest_id: str, window: Interval, limit_s: float
    ) -> tuple[Sequence[float], Sequence[float]]:
        """Return the pings of `window`, and report a gap that could hide a pause of `limit_s`."""
        times, round_trips = self._timeline.evidence[guest_id].get_pings()
        first = max(bisect.bisect_left(times, window.start) - 1, 0)
        last = bisect.bisect_right(times, window.end)
        sent_times = times[first:last]
        delays = [value if value >= 0 else PING_TIMEOUT_S for value in round_trips[first:last]]
        previous = min(sent_times[0], window.start) if sent_times else -math.inf
        for sent, delay_s in zip([*sent_times, window.end], [*delays, 0], strict=True):
            if sent - previous > limit_s / 2 and sent - previous + delay_s > limit_s:
                detail = f"guest {guest_id} got no fast probe for {(sent - previous) * 1000:.0f} ms"
                self.findings.append(Finding(MISSING_EVIDENCE, sent, detail, guest_id))
                break
            previous = sent
        return sent_times, delays

    def _list_long_stalls(
        self, guest_id: str, window: Interval, exempt: list[Interval]
    ) -> Iterator[tuple[float, float, str]]:
        """Yield the duration, time and source of each stall above the handoff limit."""
        evidence, limit_s = self._timeline.evidence[guest_id], MAX_HANDOFF_PAUSE_S
        times, round_trips = evidence.get_pings()
        # A probe that was still outstanding when the window began counts too.
        first = bisect.bisect_left(times, window.start - PING_TIMEOUT_S)
        for index in range(first, bisect.bisect(times, window.end)):
            sent, delay_s = times[index], round_trips[index]
            if delay_s == UNANSWERED and sent >= window.start:
                delay_s = PING_TIMEOUT_S
            if (
                delay_s > limit_s
                and sent + delay_s > window.start
                and not overlaps_any(exempt, sent, sent + limit_s)
            ):
                yield delay_s, sent, "pings"
        for period, _, sample in _list_periods(evidence.statuses):
            if (
                sample.sampled
                and sample.max_gap_s > limit_s
                and period.overlaps(*window)
                and not overlaps_any(exempt, *period)
            ):
                yield sample.max_gap_s, period.start, "its own clock"
        for prober_id, period, delay_s in self._peer_samples.get(guest_id, []):
            own_pauses = self._faults.get_network_windows(prober_id)
            own_pauses += self._timeline.get_migration_intervals(prober_id)
            if period.overlaps(*window) and not overlaps_any(exempt + own_pauses, *period):
                yield delay_s, period.start, f"pings from guest {prober_id}"
        disk_exempt = exempt + self._faults.get_disk_windows(guest_id)
        for item in evidence.get_exchanges():
            # Not writes: their latency includes the storage server's own flush.
            if item.latency_s > limit_s and item.kind == ExchangeKind.READ_BLOCK:
                period = Interval(item.sent, item.sent + item.latency_s)
                if period.overlaps(*window) and not overlaps_any(disk_exempt, *period):
                    yield item.latency_s, item.sent, "a disk read"

    def _check_work(self, guest_id: str, window: Interval) -> None:
        """The baseline is one unit of work in each sampling interval, which no guest exceeds."""
        statuses = self._timeline.evidence[guest_id].statuses
        deficits = [
            (
                period,
                after.clock_s
                - before.clock_s
                - (after.work_count - before.work_count) * SAMPLING_INTERVAL_S,
            )
            for period, before, after in _list_periods(statuses)
            if after.sampled and period.overlaps(*window)
        ]
        if (
            not deficits
            and window.start > (statuses[0].time if statuses else 0) + NEW_GUEST_GRACE_S
        ):
            detail = f"guest {guest_id} did not sample its clock during a migration"
            self.findings.append(Finding(MISSING_EVIDENCE, window.start, detail, guest_id))
        for index, (first, _) in enumerate(deficits):
            lost_s = 0.0
            for period, deficit_s in deficits[index:]:
                remaining_s = first.start + WORK_WINDOW_S - period.start
                if remaining_s <= 0:
                    break
                lost_s += deficit_s * min(remaining_s / max(period.end - period.start, 1e-9), 1)
            if (ratio := 1 - lost_s / WORK_WINDOW_S) < MIN_WORK_RATIO:
                detail = f"guest {guest_id} did {ratio:.0%} of its work in {WORK_WINDOW_S:g} s"
                self.findings.append(Finding("G7", first.start, detail, guest_id))
                return

    def _check_probe_rate(self) -> None:
        run = self._timeline.run
        expected_s = max(run.scenario.probes.fast_interval_ms / 1000, SAMPLING_INTERVAL_S)
        median_s = statistics.median(self.probe_intervals_s or [0])
        if median_s > MAX_PROBE_INTERVAL_RATIO * expected_s:
            detail = (
                f"the median probe interval in a handoff was {median_s * 1000:.1f} ms,"
                f" expected {expected_s * 1000:g} ms"
            )
            self.findings.append(Finding(MISSING_EVIDENCE, run.finished, detail))

    def _check_network_coverage(self) -> None:
        for maintenance in self._timeline.list_maintenances("network"):
            window = maintenance.interval.widen(0.05)
            required_count = (window.end - window.start) / SAMPLING_INTERVAL_S / 4
            streams = (item.get_pings()[0] for item in self._timeline.evidence.values())
            if self._timeline.evidence and not any(
                bisect.bisect(times, window.end) - bisect.bisect(times, window.start)
                >= required_count
                for times in streams
            ):
                detail = f"no guest got fast probes while {maintenance.node} was in maintenance"
                self.findings.append(Finding(MISSING_EVIDENCE, maintenance.start, detail))


def _list_periods(
    statuses: list[StatusSample],
) -> Iterator[tuple[Interval, StatusSample, StatusSample]]:
    for before, after in itertools.pairwise(statuses):
        yield Interval(before.time, after.time), before, after
