"""G4 and G7: how long handoffs and migrations paused each guest, as seen from outside."""

import bisect
import itertools
import math
from collections.abc import Iterator, Sequence
from typing import NamedTuple

from hitless_lab.checker.copies_ahead import list_copy_periods
from hitless_lab.checker.coverage import MAX_DISK_READ_INTERVAL_S, NEW_GUEST_GRACE_S, ProbeCoverage
from hitless_lab.checker.faults import FaultModel
from hitless_lab.checker.findings import MISSING_EVIDENCE, Delay, Finding
from hitless_lab.checker.history import UNANSWERED, ExchangeKind, GuestEvidence
from hitless_lab.checker.limits import (
    MAX_HANDOFF_PAUSE_S,
    MAX_MIGRATION_PAUSE_S,
    MIN_WORK_RATIO,
    PING_TIMEOUT_S,
    SAMPLING_INTERVAL_S,
    STALL_THRESHOLD_S,
    WORK_WINDOW_S,
)
from hitless_lab.checker.timeline import (
    Interval,
    Succession,
    Timeline,
    get_lifetime,
    list_status_periods,
    overlaps_any,
)

MAX_HANDOFF_DURATION_S = 2.0  # How far before the predecessor's exit a handoff can begin.
# A QEMU handoff includes the replacement of the process, which follows the switch.
MAX_REPLACEMENT_DELAY_S = 15.0
REPLACEMENT_WARM_UP_S = 0.05


class _Stall(NamedTuple):
    duration_s: float
    time: float
    source: str
    delay: Delay


def _create_stall(delay: Delay, source: str) -> _Stall:
    return _Stall(delay.duration_s, delay.start, source, delay)


def _describe_handoff_pause(evidence: GuestEvidence, handoff: Interval, pause_s: float) -> _Stall:
    """Its delay lasts from the first to the last slow ping, if the pause is over the limit."""
    start, end = handoff
    if pause_s > MAX_HANDOFF_PAUSE_S:
        pings = zip(*_get_pings(evidence, handoff), strict=True)
        slow = [(sent, sent + delay_s) for sent, delay_s in pings if delay_s > STALL_THRESHOLD_S]
        start, end = slow[0][0], max(received for _, received in slow)
    delay = Delay(start, end, pause_s, MAX_HANDOFF_PAUSE_S, "network")
    is_loss = pause_s >= PING_TIMEOUT_S and any(
        round_trip_s == UNANSWERED and start <= sent <= end
        for sent, round_trip_s in zip(*evidence.get_pings(), strict=True)
    )
    return _Stall(pause_s, handoff.start, "pings", delay._replace(is_loss=is_loss))


def sum_stalls(times: Sequence[float], round_trips: Sequence[float]) -> float:
    """Return the longest round trip, or the total time in which any slow probe was outstanding."""
    total_s = longest_s = covered_until = 0.0
    for sent, round_trip_s in zip(times, round_trips, strict=True):
        longest_s = max(longest_s, round_trip_s)
        if round_trip_s > STALL_THRESHOLD_S and sent + round_trip_s > covered_until:
            total_s += sent + round_trip_s - max(sent, covered_until)
            covered_until = sent + round_trip_s
    return max(total_s, longest_s)


def _get_pings(evidence: GuestEvidence, window: Interval) -> tuple[list[float], list[float]]:
    """Return the send times and round trips of the pings in `window` and of the one before it."""
    times, round_trips = evidence.get_pings()
    first = max(bisect.bisect_left(times, window.start) - 1, 0)
    last = bisect.bisect_right(times, window.end)
    delays_s = [value if value >= 0 else PING_TIMEOUT_S for value in round_trips[first:last]]
    return list(times[first:last]), delays_s


def _include_gaps(
    times: list[float], delays_s: list[float], window: Interval, max_interval_s: float
) -> tuple[list[float], list[float]]:
    """Return the pings as if the guest had been stalled in each gap over `max_interval_s`."""
    starts, durations_s = [], []
    previous = min([*times[:1], window.start])
    for sent, delay_s in zip([*times, window.end], [*delays_s, 0], strict=True):
        starts.append(previous if sent - previous > max_interval_s else sent)
        durations_s.append(sent + delay_s - starts[-1])
        previous = sent
    return starts, durations_s


def _get_disk_stall_bound(evidence: GuestEvidence, window: Interval) -> float:
    """Return the longest gap of the disk requests in `window`, with the read that ends it."""
    bound_s, idle_since = 0.0, window.start
    for item in evidence.get_disk_requests():
        if item.sent > window.end:
            break
        if item.sent - idle_since > MAX_DISK_READ_INTERVAL_S:
            delay_s = item.latency_s if item.kind == ExchangeKind.READ_BLOCK else 0
            bound_s = max(bound_s, item.sent + delay_s - idle_since)
        idle_since = max(idle_since, item.sent + item.latency_s)
    return max(bound_s, window.end - idle_since)


class PauseAnalysis:
    def __init__(self, timeline: Timeline, faults: FaultModel) -> None:
        self.findings: list[Finding] = []
        self.handoff_pauses_s: list[float] = []
        self.migration_pauses_s: list[float] = []
        self.coverage = ProbeCoverage(timeline, faults)
        self._timeline = timeline
        self._faults = faults
        self._copy_periods = list_copy_periods(timeline)
        self._peer_samples: dict[str, list[tuple[str, Interval, float]]] = {}
        for guest_id, evidence in timeline.evidence.items():
            for interval, _, sample in list_status_periods(evidence.statuses):
                if sample.peer_max_round_trip_s > MAX_HANDOFF_PAUSE_S:
                    entry = (guest_id, interval, sample.peer_max_round_trip_s)
                    self._peer_samples.setdefault(sample.peer_id, []).append(entry)
        for host in timeline.host_processes:
            self._analyze_host(host)
        for guest_id in timeline.evidence:
            self._analyze_migrations(guest_id)
        self.findings += self.coverage.list_findings()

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
            pauses: list[_Stall] = []
            chain = timeline.guest_chains[guest_id]
            is_replaced = any(a is process and b.node == host for a, b in itertools.pairwise(chain))
            for handoff in handoffs:
                covered = probed.contains(handoff.start) and probed.contains(handoff.end)
                if covered and not overlaps_any(exempt, *handoff):
                    if is_replaced and present.end < handoff.end + MAX_REPLACEMENT_DELAY_S:
                        handoff = Interval(handoff.start, present.end + REPLACEMENT_WARM_UP_S)
                    if timeline.guests[guest_id].coarse_probes:
                        pause_s = self._measure_coarsely(guest_id, handoff)
                        pauses.append(_describe_handoff_pause(evidence, handoff, pause_s))
                        continue
                    pause_s = self._measure_handoff(guest_id, handoff)
                    window = next((m for m in maintenances if m.overlaps(*handoff)), handoff)
                    window = Interval(
                        max(min(window.start, handoff.start), probed.start),
                        min(window.end, evidence.stopped_at),
                    )
                    self.coverage.add_handoff(host, evidence, handoff, window)
                    if self._has_finest_probes(guest_id, handoff):
                        self.handoff_pauses_s.append(pause_s)
                    pauses.append(_describe_handoff_pause(evidence, handoff, pause_s))
            for item in (*maintenances, *handoffs):
                if present.overlaps(*item):
                    window = Interval(max(item.start, present.start), min(item.end, present.end))
                    pauses += self._list_long_stalls(guest_id, window, exempt)
            for item in self._copy_periods[host]:  # No switchover excuses a pause before the drain.
                if probed.overlaps(*item):
                    window = Interval(max(item.start, probed.start), min(item.end, probed.end))
                    excuses = self._faults.get_network_windows(guest_id)
                    excuses += [m for m in migrations if m.contains(present.start)]  # Its arrival.
                    excuses.append(Interval(item.end, math.inf))
                    pauses += self._list_long_stalls(guest_id, window, excuses)
            if pauses := [item for item in pauses if item.duration_s > MAX_HANDOFF_PAUSE_S]:
                pause_s, time, source, _ = max(pauses)
                last_time, delays = max(x.time for x in pauses), tuple(x.delay for x in pauses)
                detail = f"guest {guest_id} on {host} was paused for {pause_s * 1000:.0f} ms"
                detail += f" ({source})"
                self.findings.append(Finding("G4", time, detail, guest_id, last_time, delays))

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
                    pause_s = self._measure_migration(guest_id, probed)
                    if window.end in switchovers and pause_s is not None:
                        self.migration_pauses_s.append(pause_s)
                self._check_work(guest_id, window)
            if stalls := [item for item in stalls if item.duration_s > MAX_MIGRATION_PAUSE_S]:
                pause_s, time, source, _ = max(stalls)
                detail = f"a migration paused guest {guest_id} for {pause_s * 1000:.0f} ms"
                delays = tuple(x.delay._replace(limit_s=MAX_MIGRATION_PAUSE_S) for x in stalls)
                finding = Finding("G7", time, f"{detail} ({source})", guest_id, delays=delays)
                self.findings.append(finding)

    def _measure_handoff(self, guest_id: str, handoff: Interval) -> float:
        """Return the pause that the pings show, and report gaps that could hide a violation."""
        evidence = self._timeline.evidence[guest_id]
        times, delays_s = _get_pings(evidence, handoff)
        pause_s = sum_stalls(times, delays_s)
        longest_s = max(_include_gaps(times, delays_s, handoff, self.coverage.max_interval_s)[1])
        # A stall that fits into a shorter gap could be below the threshold with punctual pings too.
        min_gap_s = self.coverage.interval_s + STALL_THRESHOLD_S
        total_s = sum_stalls(*_include_gaps(times, delays_s, handoff, min_gap_s))
        if pause_s <= MAX_HANDOFF_PAUSE_S < (bound_s := max(longest_s, total_s)):
            self._report_gaps(guest_id, handoff, "fast pings", bound_s)
        if not overlaps_any(self._faults.get_disk_windows(guest_id), *handoff):
            bound_s = _get_disk_stall_bound(evidence, handoff)
            if bound_s > MAX_HANDOFF_PAUSE_S:
                self._report_gaps(guest_id, handoff, "disk reads", bound_s)
        return pause_s

    def _measure_coarsely(self, guest_id: str, handoff: Interval) -> float:
        """Return the pause that the pings show, and record the longest that they could hide."""
        times, delays_s = _get_pings(self._timeline.evidence[guest_id], handoff)
        bound_s = max(_include_gaps(times, delays_s, handoff, 0)[1])
        if max(delays_s, default=0) <= MAX_HANDOFF_PAUSE_S < bound_s:
            self._report_gaps(guest_id, handoff, "coarse pings", bound_s)
        pause_s = sum_stalls(times, delays_s)
        self.handoff_pauses_s.append(max(pause_s, bound_s))
        return pause_s

    def _measure_migration(self, guest_id: str, window: Interval) -> float | None:
        """Return the longest round trip, and report a gap that could hide a violation."""
        times, delays_s = _get_pings(self._timeline.evidence[guest_id], window)
        bounds_s = _include_gaps(times, delays_s, window, self.coverage.max_interval_s)[1]
        if max(delays_s, default=0) <= MAX_MIGRATION_PAUSE_S < max(bounds_s):
            self._report_gaps(guest_id, window, "fast pings", max(bounds_s))
        return max(delays_s, default=None)

    def _report_gaps(self, guest_id: str, window: Interval, probes: str, bound_s: float) -> None:
        detail = f"gaps in the {probes} of guest {guest_id} could hide {bound_s * 1000:.0f} ms"
        self.findings.append(Finding(MISSING_EVIDENCE, window.start, detail, guest_id))

    def _list_long_stalls(
        self, guest_id: str, window: Interval, exempt: list[Interval]
    ) -> Iterator[_Stall]:
        """Yield each stall above the handoff limit."""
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
                delay = Delay.from_duration(sent, delay_s, limit_s, "network")
                yield _create_stall(delay._replace(is_loss=round_trips[index] < 0), "pings")
        for period, _, sample in list_status_periods(evidence.statuses):
            if (
                sample.sampled
                and sample.max_gap_s > limit_s
                and period.overlaps(*window)
                and not overlaps_any(exempt, *period)
            ):
                delay = Delay(*period, sample.max_gap_s, limit_s, "host")
                yield _create_stall(delay, "its own clock")
        for prober_id, period, delay_s in self._peer_samples.get(guest_id, []):
            own_pauses = self._faults.get_network_windows(prober_id)
            own_pauses += self._timeline.get_migration_intervals(prober_id)
            if period.overlaps(*window) and not overlaps_any(exempt + own_pauses, *period):
                # The probe can have been sent before the period in which its reply came.
                delay = Delay(
                    period.start - delay_s, period.end, delay_s, limit_s, "network", prober_id
                )
                yield _Stall(delay_s, period.start, f"pings from guest {prober_id}", delay)
        disk_exempt = exempt + self._faults.get_disk_windows(guest_id)
        for item in evidence.get_exchanges():
            # Not writes: their latency includes the storage server's own flush.
            if item.latency_s > limit_s and item.kind == ExchangeKind.READ_BLOCK:
                period = Interval(item.sent, item.sent + item.latency_s)
                if period.overlaps(*window) and not overlaps_any(disk_exempt, *period):
                    delay = Delay(*period, item.latency_s, limit_s, "disk")
                    yield _create_stall(delay, "a disk read")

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
            for period, before, after in list_status_periods(statuses)
            if after.sampled and period.overlaps(*window)
        ]
        if (
            not deficits
            and window.start > (statuses[0].time if statuses else 0) + NEW_GUEST_GRACE_S
        ):
            detail = f"guest {guest_id} did not sample its clock during a migration"
            self.findings.append(Finding(MISSING_EVIDENCE, window.start, detail, guest_id))
        for index, (period, deficit_s) in enumerate(deficits):
            if (ratio := self._faults.get_speed_ratio(guest_id, period)) < 1:
                withheld_s = (1 - ratio) * (period.end - period.start)
                deficits[index] = period, max(deficit_s - withheld_s, 0)
        for index, (first, _) in enumerate(deficits):
            lost_s = 0.0
            for period, deficit_s in deficits[index:]:
                remaining_s = first.start + WORK_WINDOW_S - period.start
                if remaining_s <= 0:
                    break
                lost_s += deficit_s * min(remaining_s / max(period.end - period.start, 1e-9), 1)
            if (ratio := 1 - lost_s / WORK_WINDOW_S) < MIN_WORK_RATIO:
                detail = f"guest {guest_id} did {ratio:.0%} of its work in {WORK_WINDOW_S:g} s"
                limit_s = (1 - MIN_WORK_RATIO) * WORK_WINDOW_S
                delay = Delay(first.start, first.start + WORK_WINDOW_S, lost_s, limit_s, "host")
                self.findings.append(Finding("G7", first.start, detail, guest_id, delays=(delay,)))
                return
