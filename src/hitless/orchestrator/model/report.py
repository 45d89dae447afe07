"""Summarizes each operation in the journal."""

from collections.abc import Iterable

import msgspec

from hitless.orchestrator.model import records
from hitless.orchestrator.model.analysis import Comparison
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


def build_reports(entries: Iterable[records.Entry]) -> list[list[Report]]:
    """Return one list for each upgrade: its report, and those of its replacements and rollback."""
    state, epoch = JournalState(), 0
    upgrades: list[list[Report]] = []
    open_maintenances: dict[str, MaintenanceSpan] = {}
    timers: list[tuple[Report, OperationTimer]] = []
    for entry in entries:
        apply_entry(state, entry)
        if timers:
            timers[-1][1].add_entry(entry)
        if isinstance(entry.record, records.OperationStarted):
            _start_report(upgrades, entry.record, entry.time)
            timers.append((upgrades[-1][-1], OperationTimer(entry.record, entry.time)))
        elif not upgrades or upgrades[-1][-1].finished_at is not None:
            continue
        else:
            upgrades[-1][-1].leader_change_count += entry.epoch != epoch
        epoch = entry.epoch
        _add_entry(upgrades[-1][-1], entry, open_maintenances)
        if state.operation is not None:
            _copy_totals(upgrades[-1][-1], state.operation)
    for report, timer in timers:
        report.timing = timer.summarize()
    return upgrades


def select_reports(upgrades: list[list[Report]], release: str | None) -> list[Report]:
    """Return the reports of every attempt to reach `release`, or else of the latest upgrade."""
    if release is None:
        selected = upgrades[-1:]
    else:
        selected = [
            reports
            for reports in upgrades
            if any((r.direction, r.target_release) == ("upgrade", release) for r in reports)
        ]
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


def _end_pause(report: Report, time: float) -> None:
    if report.pauses and report.pauses[-1].finished_at is None:
        report.pauses[-1].finished_at = time


def _copy_totals(report: Report, operation: Operation) -> None:
    report.state, report.finished_at = operation.state, operation.finished_at
    report.paused_s, report.soak_s = operation.paused_s, operation.soak_s
    report.policy, report.migrated_mib = operation.policy, operation.migrated_mib
