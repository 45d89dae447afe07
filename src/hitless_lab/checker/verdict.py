"""Runs every check on a history, and builds the report."""

import math
from collections import Counter

from hitless_lab.checker import (
    api,
    bulk,
    calendar,
    capacity,
    copies_ahead,
    deferrals,
    guests,
    linearizability,
    machines,
    orchestration,
    probe_guests,
    rules,
    stolen_time,
    versions,
)
from hitless_lab.checker.control import ControlAnalysis
from hitless_lab.checker.faults import FaultModel
from hitless_lab.checker.findings import MISSING_EVIDENCE
from hitless_lab.checker.history import ExchangeKind, History
from hitless_lab.checker.limits import MAX_WATCHER_DELAY_S
from hitless_lab.checker.pauses import PauseAnalysis
from hitless_lab.checker.timeline import Interval, Timeline
from hitless_lab.checker.violations import list_violations
from hitless_lab.report import Operation, Pause, Report, decide_result, summarize_values

CHECKS = (
    guests.check_executions,
    guests.check_contents,
    guests.check_pings,
    guests.check_connections,
    bulk.check_bulk_load,
    bulk.check_neighbours,
    rules.check_rules,
    api.check_requests,
    api.check_refusals,
    api.check_accepted_work,
    api.check_final_records,
    linearizability.check_linearizability,
    versions.check_messages,
    versions.check_rows,
    versions.check_features,
    orchestration.check_effects,
    orchestration.check_takeovers,
    orchestration.check_order,
    orchestration.check_pauses,
    deferrals.check_deferrals,
    deferrals.check_slot_releases,
    orchestration.check_outcome,
    calendar.check_calendar,
    capacity.check_capacity,
    copies_ahead.check_copies_ahead,
    probe_guests.check_probe_guests,
)


def build_report(history: History) -> Report:
    if (run := history.run) is None:
        raise ValueError("the history has no run record; the observation did not finish")
    timeline = Timeline(history, run)
    faults = FaultModel(timeline)
    pauses = PauseAnalysis(timeline, faults)
    findings = [
        finding
        for finding in (*pauses.findings, *(f for check in CHECKS for f in check(timeline, faults)))
        if finding.time < faults.lost_guests.get(finding.guest_id, math.inf)
    ]
    handoff_pause_ms = summarize_values(item * 1000 for item in pauses.handoff_pauses_s)
    findings += bulk.check_handoff_pauses(timeline, handoff_pause_ms)
    defect_figures = {}
    if analysis := faults.defect_analysis:
        findings = [finding for finding in findings if not analysis.is_excused(finding)]
        findings += analysis.list_findings()
        defect_figures = analysis.summarize_figures()
    control = ControlAnalysis(timeline)
    violations, counts = list_violations(timeline, control, findings)
    invalid_reasons = [item.detail for item in violations if item.promise == MISSING_EVIDENCE]
    invalid_reasons += history.observer_errors
    if (delay_s := max(history.watcher_delays_s, default=0)) > MAX_WATCHER_DELAY_S:
        invalid_reasons.append(f"the process watcher did not run for {delay_s:.1f} s")
    violations = [item for item in violations if item.promise != MISSING_EVIDENCE]
    result = decide_result(violations, invalid_reasons)
    early = {f.promise for f in findings if f.time < timeline.baseline_end} - {MISSING_EVIDENCE}
    if early:
        result = "invalid"
        invalid_reasons.append(f"{', '.join(sorted(early))} broke before the upgrade began")
    operations, takeovers = timeline.operations, orchestration.list_takeovers(timeline, faults)
    maintenances = timeline.list_maintenances("host")
    neighbours = bulk.list_neighbour_round_trips(timeline, faults) if history.bulk else ()
    timing, usages = None, []
    if summary := machines.summarize_first_operation(timeline):
        start, timing = summary
        end = start + machines.get_p90_done_s(timing, len(run.hosts))
        usages = machines.measure_machines(timeline, Interval(start, end))
    return Report(
        result=result,
        final_state=run.final_state,
        host_count=len(run.hosts),
        guest_count=sum(guest.initial for guest in history.guests),
        makespan_s=round(operations[-1].end - operations[0].start, 3) if operations else None,
        soak_s=round(timeline.soak_s, 3),
        paused_s=round(sum(item.end - item.start for item in timeline.pauses), 3),
        lower_bound_s=capacity.get_lower_bound_s(timeline),
        eligible_hosts_done_s=timing.hosts_done_s if timing else None,
        slot_time_ratios=timing.slot_time_ratios if timing else None,
        timing=timing,
        machines=usages,
        violations=violations,
        violation_counts=dict(counts),
        unshared_violation_count=counts.total() - counts["shared_timing"],
        invalid_reasons=invalid_reasons,
        pauses=[
            Pause(reason, subject, round(item.end - reported, 3))
            for item in timeline.pauses
            for (reason, subject), reported in item.blockers.items()
        ],
        faults=run.fault_outcomes,
        operations=[
            Operation(item.direction, item.release, round(item.end - item.start, 3))
            for item in operations
        ],
        handoff_pause_ms=handoff_pause_ms,
        probe_interval_ms=summarize_values(
            item * 1000 for item in pauses.coverage.ping_intervals_s
        ),
        probe_coverage=pauses.coverage.summarize_counts(),
        migration_pause_ms=summarize_values(item * 1000 for item in pauses.migration_pauses_s),
        host_maintenance_ms=summarize_values((m.end - m.start) * 1000 for m in maintenances),
        pings=guests.count_pings(timeline, faults),
        api=api.summarize_requests(timeline),
        control=control.summarize_probes(),
        stolen_periods=stolen_time.list_longest_periods(timeline),
        bulk_loads=bulk.summarize_loads(timeline),
        max_neighbour_round_trip_ms=max((round(item[0], 3) for item in neighbours), default=None),
        migrated_to_drained_memory_ratio=capacity.get_migrated_ratio(timeline),
        probe_counts=_count_probes(timeline),
        extra={
            **defect_figures,
            "watcher_delay_ms": round(delay_s * 1000, 1),
            "database_recovery_s": round(faults.database.get_recovery_s(), 2),
            "longest_takeover_s": round(
                max((end - start for start, end in takeovers), default=0), 2
            ),
        },
        scenario=run.scenario.name,
        seed=run.scenario.seed,
    )


def _count_probes(timeline: Timeline) -> dict[str, int]:
    history, counts = timeline.history, Counter[str]()
    kinds = Counter(item.kind for guest in history.evidence for item in guest.get_exchanges())
    for evidence in history.evidence:
        counts["outside_pings"] += len(evidence.get_pings()[0])
        counts["denied_probes"] += evidence.denied_probe_count
        counts["clock_samples"] += sum(item.sampled for item in evidence.statuses)
        if statuses := evidence.statuses:
            counts["peer_pings"] += statuses[-1].peer_sent_count - statuses[0].peer_sent_count
    messages = history.messages
    return {
        **counts,
        **{f"{kind.name.lower()}_requests": kinds[kind] for kind in ExchangeKind},
        "created_guests": sum(not guest.initial for guest in history.guests),
        "deleted_guests": sum(call.kind == "delete" for call in history.calls),
        "records_read": sum(len(call.states) for call in history.calls),
        "feature_probes": sum(call.kind == "feature" for call in history.calls),
        "probe_guests": len(timeline.probe_processes),
        "rule_changes": len(history.rule_changes),
        "installed_rules": sum(len(item.installed) for item in history.installed_rules),
        "processes": len(history.processes),
        "process_successions": sum(1 for _ in timeline.list_service_successions()),
        "migrations": len(timeline.migrations),
        "reboots": sum(event.event == "reboot" for event in history.power_events),
        "rows_compared": sum(item.row_count for item in history.row_comparisons),
        "messages_decoded": len(messages),
        "messages_between_releases": sum(m.is_between_releases for m in messages),
    }
