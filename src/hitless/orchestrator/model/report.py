"""Summarizes each operation in the journal."""

from collections.abc import Iterable
from typing import Literal, NamedTuple

import msgspec

from hitless.orchestrator.model import records
from hitless.orchestrator.model.analysis import Comparison
from hitless.orchestrator.model.outstanding import OutstandingItem, list_outstanding
from hitless.orchestrator.model.plan import Direction
from hitless.orchestrator.model.policy import Policy
from hitless.orchestrator.model.replay import apply_entry
from hitless.orchestrator.model.state import JournalState, Operation
from hitless.orchestrator.model.timing import OperationTimer, Timing


class Span(msgspec.Struct):
    name: str
    started_at: float
    finished_at: float | None = None


class MaintenanceSpan(Span):
    strategy: str = ""
    result: str = "unfinished"


class HostSpan(Span):
    """A deferral until it is undone, or a local failure until its host has completed."""

    kind: Literal["deferred", "retried"] = "deferred"
    detail: str = ""


class AnalysisResult(msgspec.Struct):
    soak: str
    time: float
    comparison_count: int
    comparisons: list[Comparison]  # The harmful ones, or else the one closest to harm.


class Report(msgspec.Struct):
    direction: Direction
    source_release: str
    target_release: str
    plan_fingerprint: str
    policy: Policy
    started_at: float
    state: str = "running"  # A state of the status, or "replaced by ...".
    finished_at: float | None = None
    paused_s: float = 0
    soak_s: float = 0
    leader_change_count: int = 0
    migration_count: int = 0
    aborted_migration_count: int = 0
    migrated_mib: float = 0
    handoff_pauses_ms: list[float] = []
    commands: list[records.Entry] = []
    pauses: list[Span] = []
    steps: list[Span] = []
    maintenances: list[MaintenanceSpan] = []
    analyses: list[AnalysisResult] = []
    timing: Timing | None = None
    host_incidents: list[HostSpan] = []
    copy_ahead_count: int = 0  # Of hosts, with the dropped ones.
    dropped_copy_count: int = 0
    dropped_mib: float = 0
    operation_id: int = 0
    actor: str = ""  # Empty if a recovery has adopted the operation.
    ticket: str = ""
    comment: str = ""
    # As of now if `is_latest`, and otherwise when the next operation or a restore replaced it.
    outstanding: list[OutstandingItem] = []
    is_latest: bool = False


class ReportSelector(NamedTuple):
    """Selects the upgrades that meet every given condition, and without any the latest one."""

    release: str | None = None
    ticket: str | None = None
    selects_all: bool = False


def build_reports(entries: Iterable[records.Entry]) -> list[list[Report]]:
    """Return one list for each upgrade: its report, and those of its replacements and rollback."""
    state, epoch = JournalState(), 0
    upgrades: list[list[Report]] = []
    open_maintenances: dict[str, MaintenanceSpan] = {}
    timers: list[tuple[Report, OperationTimer]] = []
    for entry in entries:
        is_replaced = isinstance(entry.record, records.OperationStarted | records.JournalRestored)
        if is_replaced and state.operation:
            upgrades[-1][-1].outstanding = list_outstanding(state)
        apply_entry(state, entry)
        if timers:
            timers[-1][1].add_entry(entry)
        if isinstance(entry.record, records.OperationStarted):
            _start_report(upgrades, entry.record, entry.time)
            upgrades[-1][-1].operation_id, upgrades[-1][-1].actor = entry.sequence, entry.actor
            timers.append((upgrades[-1][-1], OperationTimer(entry.record, entry.time)))
        elif not upgrades or upgrades[-1][-1].finished_at is not None:
            continue
        else:
            upgrades[-1][-1].leader_change_count += entry.epoch != epoch
        epoch = entry.epoch
        _add_entry(upgrades[-1][-1], entry, open_maintenances)
        _update_host_incidents(upgrades[-1][-1].host_incidents, state, entry)
        if state.operation is not None:
            _copy_totals(upgrades[-1][-1], state.operation)
    for report, timer in timers:
        report.timing = timer.summarize()
    if state.operation:
        upgrades[-1][-1].outstanding, upgrades[-1][-1].is_latest = list_outstanding(state), True
    return upgrades


def select_reports(upgrades: list[list[Report]], selector: ReportSelector) -> list[Report]:
    """Return the reports of each selected upgrade, with its replacements and its rollback."""

    def is_selected(reports: list[Report]) -> bool:
        targets = {item.target_release for item in reports if item.direction == "upgrade"}
        tickets = {item.ticket for item in reports}
        return selector.release in {None, *targets} and selector.ticket in {None, *tickets}

    selected = upgrades[-1:] if selector == ReportSelector() else filter(is_selected, upgrades)
    return [report for reports in selected for report in reports]


def _start_report(
    upgrades: list[list[Report]], record: records.OperationStarted, time: float
) -> None:
    plan = record.plan
    is_replacement = False
    if upgrades and (previous := upgrades[-1][-1]).finished_at is None:
        successor = "an upgrade" if plan.direction == "upgrade" else "a rollback"
        if is_replacement := previous.direction == plan.direction:
            successor = f"the upgrade to {plan.target_release}"
        previous.state, previous.finished_at = f"replaced by {successor}", time
        _end_pause(previous, time)
    if plan.direction == "upgrade" and not is_replacement:
        upgrades.append([])
    releases = plan.source_release, plan.target_release
    upgrades[-1].append(Report(plan.direction, *releases, plan.fingerprint, plan.policy, time))


def _add_entry(
    report: Report, entry: records.Entry, open_maintenances: dict[str, MaintenanceSpan]
) -> None:
    if entry.actor:
        report.commands.append(entry)
    match record := entry.record:
        case records.StepStarted():
            report.steps.append(Span(record.step, entry.time))
        case records.StepFinished():
            for step in report.steps:
                if step.name == record.step and step.finished_at is None:
                    step.finished_at = entry.time
        case records.MaintenanceStarted():
            span = MaintenanceSpan(record.node, entry.time, strategy=record.strategy)
            report.maintenances.append(span)
            open_maintenances[record.node] = span
        case records.MaintenanceEnded() if record.node in open_maintenances:  # Or an earlier job.
            span = open_maintenances.pop(record.node)
            span.finished_at, span.result = entry.time, record.result
        case records.ActionFinished(handoff_pause_ms=float(pause_ms)):
            report.handoff_pauses_ms.append(pause_ms)
        case records.MigrationFinished():
            report.migration_count += record.state == "completed"
            report.aborted_migration_count += record.state == "aborted"
        case records.CopyAheadStarted():
            report.copy_ahead_count += 1
        case records.CopyAheadDropped():
            report.dropped_copy_count += 1
            report.dropped_mib += record.copied_mib
        case records.EvidenceRecorded(soak, comparisons):
            if tested := [item for item in comparisons if item.block_count]:
                shown = [item for item in tested if item.is_harmful] or tested[:1]
                report.analyses.append(AnalysisResult(soak, entry.time, len(tested), shown))
        case records.Paused():
            _end_pause(report, entry.time)
            causes = (f"{item.reason} {item.subject}: {item.detail}" for item in record.blockers)
            report.pauses.append(Span("; ".join(causes), entry.time))
        case records.JournalRestored():
            report.state, report.finished_at = "unknown after a restore", entry.time
        case records.Resumed():
            _end_pause(report, entry.time)


def _update_host_incidents(
    spans: list[HostSpan], state: JournalState, entry: records.Entry
) -> None:
    """`state` has `entry` already."""
    retries = state.operation.retries if state.operation else {}
    match entry.record:
        case records.OperationStarted():  # A rollback inherits the deferrals.
            for host in sorted(state.deferred_hosts):
                loss = state.lost_hosts.get(host)
                spans.append(HostSpan(host, entry.time, detail=loss.detail if loss else ""))
        case records.HostDeferred(host, deferred, detail):
            _end_host_spans(spans, host, "deferred", entry.time)
            if deferred:
                spans.append(HostSpan(host, entry.time, detail=detail or f"by {entry.actor}"))
        case records.RetryScheduled(host):
            detail = retries[host].blockers[0].detail
            spans.append(HostSpan(host, entry.time, None, "retried", detail))
        case records.MaintenanceEnded(host, "completed"):
            _end_host_spans(spans, host, "retried", entry.time)


def _end_host_spans(spans: list[HostSpan], host: str, kind: str, time: float) -> None:
    for span in spans:
        if (span.name, span.kind, span.finished_at) == (host, kind, None):
            span.finished_at = time


def _end_pause(report: Report, time: float) -> None:
    if report.pauses and report.pauses[-1].finished_at is None:
        report.pauses[-1].finished_at = time


def _copy_totals(report: Report, operation: Operation) -> None:
    report.state, report.finished_at = operation.state, operation.finished_at
    report.ticket, report.comment = operation.ticket, operation.comment
    report.paused_s, report.soak_s = operation.paused_s, operation.soak_s
    report.policy, report.migrated_mib = operation.policy, operation.migrated_mib
