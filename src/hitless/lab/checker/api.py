"""A1 and A2: every request is answered or refused, and accepted work is done."""

import math
from collections import Counter
from collections.abc import Iterator

from hitless.lab.checker.faults import FaultModel, overlaps_any
from hitless.lab.checker.findings import MISSING_EVIDENCE, Finding
from hitless.lab.checker.history import ApiCall, Attempt
from hitless.lab.checker.limits import (
    MAX_CREATE_DURATION_S,
    MAX_FAILOVER_OUTAGE_S,
    MAX_RETRY_DURATION_S,
    MAX_WRITE_OUTAGE_S,
)
from hitless.lab.checker.timeline import Interval, Timeline
from hitless.lab.report import ApiFigures, get_percentile

_WRITE_KINDS = ("update", "replay", "delete", "put_rules", "create")
_LOAD_KINDS = ("get", "list", "update")
_UNKNOWN_OUTCOME_STATUSES = (0, 502, 503, 504)


def _get_class(call: ApiCall) -> str:
    return (
        "creates" if call.kind == "create" else "writes" if call.kind in _WRITE_KINDS else "reads"
    )


def _is_valid(call: ApiCall, attempt: Attempt, faults: FaultModel) -> bool:
    if attempt.status == 404:
        return call.kind not in ("list", "create")
    if attempt.answered or attempt.refused:
        return True
    return attempt.status in _UNKNOWN_OUTCOME_STATUSES and overlaps_any(
        faults.api_windows, attempt.sent, attempt.finished
    )


def check_requests(timeline: Timeline, faults: FaultModel) -> Iterator[Finding]:
    """A1."""
    totals, successes = Counter[str](), Counter[str]()
    for call in timeline.history.calls:
        for attempt in call.attempts:
            if not _is_valid(call, attempt, faults):
                outcome = f"{attempt.status or 'no response'} {attempt.code}".strip()
                yield Finding("A1", attempt.finished, f"a {call.kind} request ended with {outcome}")
                break
        if call.kind == "feature":
            continue
        totals[_get_class(call)] += 1
        successes[_get_class(call)] += call.attempts[0].answered
        late = call.finished - call.scheduled > MAX_RETRY_DURATION_S
        if late and not overlaps_any(faults.quorum_loss_windows, call.scheduled, call.finished):
            detail = f"a {call.kind} request did not succeed within {MAX_RETRY_DURATION_S:g} s"
            yield Finding("A1", call.finished, detail)
    required = timeline.run.scenario.expected.min_first_attempt_success_ratio
    for name, total in totals.items():
        if successes[name] < required * total:
            detail = f"{successes[name]} of {total} {name} succeeded at the first attempt"
            yield Finding("A1", timeline.run.finished, f"{detail}, below {required:.1%}")
    for outage in _find_write_outages(timeline):
        lost_node = overlaps_any(faults.failover_windows, *outage)
        limit_s = MAX_FAILOVER_OUTAGE_S if lost_node else MAX_WRITE_OUTAGE_S
        duration_s = outage.end - outage.start
        if duration_s > limit_s and not overlaps_any(faults.quorum_loss_windows, *outage):
            yield Finding(
                "A1", outage.start + limit_s, f"no write succeeded for {duration_s:.1f} s"
            )
    yield from _check_offered_load(timeline)


def _find_write_outages(timeline: Timeline) -> Iterator[Interval]:
    """Yield each time from the sending of a write that failed until the next success."""
    events = sorted(
        (attempt.finished, True) if attempt.answered else (attempt.sent, False)
        for call in timeline.history.calls
        if call.kind in _WRITE_KINDS
        for attempt in call.attempts
    )
    start = None
    for time, succeeded in events:
        if succeeded and start is not None:
            yield Interval(start, time)
            start = None
        elif not succeeded and start is None:
            start = time
    if start is not None:
        yield Interval(start, events[-1][0])


def _check_offered_load(timeline: Timeline) -> Iterator[Finding]:
    scenario = timeline.run.scenario
    rates = [scenario.api.requests_per_s]
    rates += [item.requests_per_s for item in scenario.faults if item.requests_per_s is not None]
    if timeline.operations and any(guest.initial for guest in timeline.guests.values()):
        end = min(timeline.operations[-1].end, timeline.run.load_stopped)
        period = Interval(timeline.operations[0].start, end)
        calls = timeline.history.calls
        count = sum(call.kind in _LOAD_KINDS and period.contains(call.scheduled) for call in calls)
        expected = min(rates) * max(period.end - period.start, 0)
        if count < expected - 6 * math.sqrt(expected) - 1:
            detail = f"{count} API requests were offered, expected about {expected:.0f}"
            yield Finding(MISSING_EVIDENCE, period.end, detail)


def check_accepted_work(timeline: Timeline, faults: FaultModel) -> Iterator[Finding]:
    """A2: creates start in time, and records, processes and reserved memory agree at the end."""
    history, end = timeline.history, timeline.run.finished
    for call in history.calls:
        if call.kind == "create" and (evidence := timeline.evidence.get(call.server_id)):
            hosts = {item.node for item in timeline.guest_processes.get(call.server_id, [])}
            answered = evidence.first_reply_at or evidence.stopped_at
            windows = faults.get_isolation_windows(hosts or set(timeline.run.hosts))
            ends = [item.end for item in windows if item.overlaps(call.finished, answered)]
            if answered - max([call.finished, *ends]) > MAX_CREATE_DURATION_S:
                detail = (
                    f"created guest {call.server_id} did not answer in {MAX_CREATE_DURATION_S:g} s"
                )
                yield Finding("A2", call.finished + MAX_CREATE_DURATION_S, detail, call.server_id)
    deletes = {call.server_id: call for call in history.calls if call.kind == "delete"}
    placements = {item.id: item for item in history.placements}
    for guest_id in placements.keys() | timeline.guests.keys() | timeline.guest_processes.keys():
        processes = timeline.guest_processes.get(guest_id, [])
        hosts_running = [item.node for item in processes if item.exited is None]
        placement, guest = placements.get(guest_id), timeline.guests.get(guest_id)
        if guest is not None and guest_id not in deletes:
            expected = ("running", guest.memory_mib, hosts_running)
            if placement and (placement.status, placement.memory_mib, [placement.host]) == expected:
                continue
        elif not (placement or hosts_running) or (guest and not deletes[guest_id].succeeded):
            continue
        involved_hosts = {
            *hosts_running,
            *([placement.host] if placement and placement.host else []),
        }
        if (
            placement
            and guest
            and overlaps_any(faults.get_delivery_windows(involved_hosts), end, end)
            and (placement.status != "running" or len(hosts_running) > 1)
        ):
            continue  # The fault still holds up its create, delete or migration.
        state = "deleted" if guest_id in deletes else "acknowledged" if guest else "unknown"
        record = f"the record {placement.status} on {placement.host}" if placement else "no record"
        detail = f"{state} guest {guest_id} has {record}, and processes on {hosts_running}"
        yield Finding("A2", end, detail, guest_id)
    if (
        history.schema_samples
        and timeline.run.final_state != "paused"
        and (count := history.schema_samples[-1].reservation_count)
    ):
        yield Finding("A2", end, f"{count} guests still reserve memory on a second host")


def summarize_requests(timeline: Timeline) -> ApiFigures:
    calls = [call for call in timeline.history.calls if call.kind != "feature"]
    periods = [Interval(item.start, item.end) for item in timeline.operations]
    baseline, upgrade = list[float](), list[float]()
    for call in calls:
        if call.scheduled < timeline.baseline_end:
            baseline.append(call.finished - call.scheduled)
        elif overlaps_any(periods, call.scheduled, call.scheduled):
            upgrade.append(call.finished - call.scheduled)

    def get_latency_ms(latencies_s: list[float], ratio: float) -> float | None:
        return round(get_percentile(sorted(latencies_s), ratio) * 1000, 2) if latencies_s else None

    attempts = [attempt for call in calls for attempt in call.attempts if not attempt.answered]
    outages_s = (item.end - item.start for item in _find_write_outages(timeline))
    return ApiFigures(
        request_count=len(calls),
        first_attempt_success_ratio=(
            sum(call.attempts[0].answered for call in calls) / len(calls) if calls else None
        ),
        p99_ms=get_latency_ms(upgrade, 0.99),
        baseline_p99_ms=get_latency_ms(baseline, 0.99),
        p50_ms=get_latency_ms(upgrade, 0.5),
        refused_count=sum(attempt.refused for attempt in attempts),
        unknown_outcome_count=sum(not attempt.refused for attempt in attempts),
        longest_write_outage_s=round(max(outages_s, default=0), 3),
    )
