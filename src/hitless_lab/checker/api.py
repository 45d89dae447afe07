"""A1 and A2: every request is answered or refused, and accepted work is done."""

import math
from collections import Counter
from collections.abc import Iterator

from hitless_lab.checker.database import is_isolating
from hitless_lab.checker.faults import API_RECOVERY_S, FaultModel
from hitless_lab.checker.findings import MISSING_EVIDENCE, Delay, Finding, describe_missed_deadline
from hitless_lab.checker.history import ApiCall, Attempt, Placement
from hitless_lab.checker.limits import (
    MAX_CREATE_DURATION_S,
    MAX_FAILOVER_OUTAGE_S,
    MAX_REFUSAL_DURATION_S,
    MAX_RETRY_DURATION_S,
    MIN_SUCCESS_RATIO,
)
from hitless_lab.checker.timeline import (
    STOPPING_ACTIONS,
    Interval,
    Timeline,
    get_fault_end,
    get_fault_window,
    get_lifetime,
    merge_intervals,
    overlaps_any,
)
from hitless_lab.report import ApiFigures, get_percentile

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
    # While the serving process runs, it must answer, if only that the outcome is unknown.
    windows = faults.serving_windows + (faults.database_windows if attempt.status else [])
    return attempt.status in _UNKNOWN_OUTCOME_STATUSES and overlaps_any(
        windows, attempt.sent, attempt.finished
    )


def check_requests(timeline: Timeline, faults: FaultModel) -> Iterator[Finding]:
    """A1."""
    database = faults.database
    for call in timeline.history.calls:
        for attempt in call.attempts:
            if not _is_valid(call, attempt, faults):
                outcome = f"{attempt.status or 'no response'} {attempt.code}".strip()
                yield Finding("A1", attempt.finished, f"a {call.kind} request ended with {outcome}")
                break
        deadline = database.postpone_deadline(call.scheduled, MAX_RETRY_DURATION_S)
        if call.finished > deadline and call.kind != "feature":
            detail = f"a {call.kind} request did not succeed within {MAX_RETRY_DURATION_S:g} s"
            delay = describe_missed_deadline(call.scheduled, deadline, call.finished)
            yield Finding("A1", call.finished, detail, delays=(delay,))
    yield from _check_first_attempts(timeline, faults)
    for scope, outages in (
        ("", _find_write_outages(timeline)),
        (" of one client", _find_client_outages(timeline)),
    ):
        for start, end in outages:
            if end > (deadline := database.get_outage_deadline(start)):
                detail = f"no write{scope} succeeded for {end - start:.1f} s"
                detail += f" (limit {deadline - start:.1f} s)"
                delay = describe_missed_deadline(start, deadline, end)
                yield Finding("A1", deadline, detail, last_time=end, delays=(delay,))
    yield from _check_offered_load(timeline)


def _check_first_attempts(timeline: Timeline, faults: FaultModel) -> Iterator[Finding]:
    """The scenario's ratio applies to the whole run, but only faults may lower it."""

    def exclude_windows(calls: list[ApiCall], windows: list[Interval]) -> list[ApiCall]:
        windows = merge_intervals(windows)
        return [c for c in calls if not overlaps_any(windows, c.scheduled, c.attempts[0].finished)]

    calls = [call for call in timeline.history.calls if call.kind != "feature"]
    calls = exclude_windows(calls, faults.database.suspensions)
    if faults.defect_analysis:
        calls = exclude_windows(calls, faults.defect_analysis.list_harm_windows("A1"))
    scenario_ratio = timeline.run.scenario.expected.min_first_attempt_success_ratio
    for scope, selected, required in (
        ("", calls, scenario_ratio),
        (" outside faults", exclude_windows(calls, faults.refusal_windows), MIN_SUCCESS_RATIO),
    ):
        successes = Counter(_get_class(call) for call in selected if call.attempts[0].answered)
        for name, total in Counter(map(_get_class, selected)).items():
            if successes[name] < required * total:
                detail = (
                    f"{successes[name]} of {total} {name}{scope} succeeded at the first attempt"
                )
                yield Finding("A1", timeline.run.finished, f"{detail}, below {required:.1%}")


def check_refusals(timeline: Timeline, faults: FaultModel) -> Iterator[Finding]:
    """A2: without a quorum, the API refuses promptly and names a node that it waits for."""
    database = faults.database
    control_faults = [f for f in timeline.history.faults if set(f.nodes) & set(database.nodes)]
    detection_windows = [
        Interval(fault.started, fault.started + MAX_FAILOVER_OUTAGE_S) for fault in control_faults
    ]
    # An API that is cut off cannot tell which side of the cut is at fault.
    cuts = [
        get_fault_window(f, API_RECOVERY_S) for f in control_faults if f.peer or is_isolating(f)
    ]
    for call in timeline.history.calls if database.quorum_losses else ():
        for attempt in call.attempts:
            sent, finished = attempt.sent, attempt.finished
            if (
                attempt.answered
                or call.kind == "feature"
                or not any(i.start <= sent and finished <= i.end for i in database.quorum_losses)
                or overlaps_any(detection_windows, sent, finished)
            ):
                continue
            missing_nodes = database.list_missing_nodes(sent)
            starting_nodes = {
                node
                for f in control_faults
                if not f.component
                and (f.action in (*STOPPING_ACTIONS, "reboot") or is_isolating(f))
                and overlaps_any([get_fault_window(f, MAX_FAILOVER_OUTAGE_S)], sent, finished)
                for node in f.nodes
            }
            if missing_nodes == database.nodes == sorted(starting_nodes):
                continue  # No node may be able to answer.
            off_nodes = [
                node
                for f in control_faults
                if f.action == "power_loss" and f.started < sent and finished < get_fault_end(f)
                for node in f.nodes
            ]
            is_cut = overlaps_any(cuts, sent, finished)
            names = database.nodes if is_cut else off_nodes or missing_nodes
            delays: tuple[Delay, ...] = ()
            if not attempt.refused:
                problem = f"ended with {attempt.status or 'no response'} {attempt.code}"
            elif finished - sent > MAX_REFUSAL_DURATION_S:
                problem = f"was refused after {finished - sent:.1f} s"
                delays = (describe_missed_deadline(sent, sent + MAX_REFUSAL_DURATION_S, finished),)
            elif not any(name in attempt.message for name in names):
                problem = f"was refused with {attempt.message!r}, which names none of {names}"
            else:
                continue
            detail = f"without a quorum, a {call.kind} request {problem}"
            yield Finding("A2", finished, detail, delays=delays)
            break


def _find_write_outages(timeline: Timeline) -> Iterator[Interval]:
    """Yield each time without a successful write, from when one was outstanding in it."""
    events = sorted(
        event
        for call in timeline.history.calls
        if call.kind in _WRITE_KINDS
        for attempt in call.attempts
        for event in ((attempt.sent, 1, False), (attempt.finished, -1, attempt.answered))
    )
    start, outstanding_count = None, 0
    for time, change, succeeded in events:
        outstanding_count += change
        start = time if start is None else start
        if succeeded:
            yield Interval(start, time)
            start = time if outstanding_count else None
    if start is not None:
        yield Interval(start, events[-1][0])


def _find_client_outages(timeline: Timeline) -> Iterator[Interval]:
    """Yield how long each write of a keep-alive client failed, while others may have succeeded.

    The backoff before the attempt that succeeds is the client's own delay, and does not count.
    """
    for call in timeline.history.calls:
        if call.is_keep_alive:
            first, last = call.attempts[0], call.attempts[-1]
            has_recovered = last.answered and len(call.attempts) > 1
            backoff_s = last.sent - call.attempts[-2].finished if has_recovered else 0
            yield Interval(first.sent, last.finished - backoff_s)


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
    """A2: creates start in time."""
    for call in timeline.history.calls:
        if call.kind == "create" and (evidence := timeline.evidence.get(call.server_id)):
            hosts = {item.node for item in timeline.guest_processes.get(call.server_id, [])}
            answered = evidence.first_reply_at or evidence.stopped_at
            windows = faults.get_isolation_windows(hosts or set(timeline.run.hosts))
            ends = [item.end for item in windows if item.overlaps(call.finished, answered)]
            if answered - max([call.finished, *ends]) > MAX_CREATE_DURATION_S:
                detail = (
                    f"created guest {call.server_id} did not answer in {MAX_CREATE_DURATION_S:g} s"
                )
                deadline = call.finished + MAX_CREATE_DURATION_S
                delay = describe_missed_deadline(call.finished, deadline, answered)
                yield Finding("A2", deadline, detail, call.server_id, delays=(delay,))


def check_final_records(timeline: Timeline, faults: FaultModel) -> Iterator[Finding]:
    """A2: records, processes and reserved memory agree at the end."""
    history, end = timeline.history, timeline.run.finished
    sample = timeline.get_final_schema_sample()
    if sample and sample.reservation_count and timeline.run.final_state != "paused":
        detail = f"{sample.reservation_count} guests still reserve memory on a second host"
        yield Finding("A2", end, detail)
    if not timeline.run.are_placements_listed:
        yield Finding(MISSING_EVIDENCE, end, "the guests' records could not be listed")
        return
    deletes = {call.server_id: call for call in history.calls if call.kind == "delete"}
    placements = {item.id: item for item in history.placements}
    guest_ids = placements.keys() | timeline.guests.keys() | timeline.guest_processes.keys()
    if timeline.may_end_with_probes:
        guest_ids -= set(history.probe_guest_ids) - timeline.guests.keys()
    lost_nodes = timeline.list_lost_nodes()
    guest_ids -= {  # Only its host can confirm the deletion of a probe guest.
        item.id
        for item in map(placements.get, set(history.probe_guest_ids) - timeline.guests.keys())
        if item and item.status == "deleting" and item.host in lost_nodes
    }
    for guest_id in guest_ids:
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
        if placement and guest and _has_moved_since_listing(timeline, placement):
            detail = f"guest {guest_id} still migrated after its record was listed"
            yield Finding(MISSING_EVIDENCE, end, detail, guest_id)
            continue
        state = "deleted" if guest_id in deletes else "acknowledged" if guest else "unknown"
        record = f"the record {placement.status} on {placement.host}" if placement else "no record"
        detail = f"{state} guest {guest_id} has {record}, and processes on {hosts_running}"
        yield Finding("A2", end, detail, guest_id)


def _has_moved_since_listing(timeline: Timeline, placement: Placement) -> bool:
    """A pause lets open drains finish, which can outlast the wait for the final records."""
    start, end = timeline.run.placements_listed, timeline.run.finished
    processes = timeline.guest_processes.get(placement.id, [])
    return (
        timeline.run.final_state == "paused"
        and overlaps_any(timeline.get_migration_intervals(placement.id), start, end)
        and any(
            p.node == placement.host and get_lifetime(p).overlaps(start, end) for p in processes
        )
    )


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
    outages = (*_find_write_outages(timeline), *_find_client_outages(timeline))
    outages_s = (item.end - item.start for item in outages)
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
