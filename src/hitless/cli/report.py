"""`hitless report`: a self-contained record of an upgrade, for the change ticket."""

import collections
import statistics
import textwrap
from collections.abc import Iterator, Sequence
from typing import BinaryIO

import click
import msgspec

from hitless.cli.client import OperatorClient
from hitless.cli.formatting import (
    format_duration,
    format_exact_duration,
    format_memory,
    format_table,
    format_time,
)
from hitless.cli.options import json_option
from hitless.cli.progress import format_entry
from hitless.cli.session import pass_client, print_json, print_lines
from hitless.cli.timing_view import format_timing
from hitless.orchestrator.model.outstanding import group_outstanding
from hitless.orchestrator.model.report import Report, ReportSelector, build_reports, select_reports

_MAX_SUBJECT_COUNT = 40  # For each group of outstanding work.


@click.command("report")
@click.option(
    "--to",
    "release",
    metavar="RELEASE",
    help="Every attempt to reach it. Default: the latest upgrade.",
)
@click.option("--ticket", metavar="ID", help="Every attempt under this ticket.")
@click.option("--all", "selects_all", is_flag=True, help="Every attempt in the journal.")
@click.option("--summary", is_flag=True, help="Print one line for each attempt.")
@click.option(
    "--recording",
    type=click.File("wb"),
    help="Write the leader's latest samples of the analysis to this file instead, as JSON.",
)
@json_option
@pass_client
async def show_report(
    client: OperatorClient,
    release: str | None,
    ticket: str | None,
    selects_all: bool,
    summary: bool,
    recording: BinaryIO | None,
    as_json: bool,
) -> None:
    """Print what an upgrade and its rollback did, on whose command, and what is left."""
    if recording:
        recording.write(msgspec.json.encode(await client.get_recording()))
        return
    selector = ReportSelector(release, ticket, selects_all)
    if not (reports := select_reports(build_reports(await client.get_history()), selector)):
        target = f" to release {release}" if release else ""
        target += f" with the ticket {ticket!r}" if ticket is not None else ""
        raise click.ClickException(f"the journal has no upgrade{target}")
    if as_json:
        print_json(reports)
    elif summary:
        print_lines(_format_summary(reports))
    else:
        print_lines(line for report in reports for line in format_report(report))


def _format_summary(reports: list[Report]) -> list[str]:
    rows = [
        (
            item.operation_id,
            format_time(item.started_at),
            f"{item.direction} {item.source_release} -> {item.target_release}",
            item.actor,
            item.ticket,
            sum(left.kind != "step" for left in item.outstanding),
            item.state,
        )
        for item in reports
    ]
    return format_table(("ID", "START", "OPERATION", "BY", "TICKET", "NODES LEFT", "STATE"), rows)


def _format_outstanding(report: Report) -> Iterator[str]:
    for group in group_outstanding(report.outstanding):
        yield f"{group.kind} ({len(group.subjects)}): {group.detail}"
        names = ", ".join(group.subjects[:_MAX_SUBJECT_COUNT])
        if (hidden_count := len(group.subjects) - _MAX_SUBJECT_COUNT) > 0:
            names += f" and {hidden_count} more, which --json lists"
        for text in (names, group.remedy if report.is_latest else ""):
            lines = textwrap.wrap(text, 96, break_long_words=False, break_on_hyphens=False)
            yield from (f"  {line}" for line in lines)


def format_report(report: Report) -> Iterator[str]:
    title = f"{report.direction.capitalize()} from release {report.source_release}"
    yield f"{title} to {report.target_release}: {report.state}"
    yield from (f"  {name:20}{value}" for name, value in _list_facts(report))
    step_rows = [
        (step.name, format_time(step.started_at), _format_span(step.started_at, step.finished_at))
        for step in report.steps
    ]
    pause_rows = [
        (format_time(item.started_at), _format_span(item.started_at, item.finished_at), item.name)
        for item in report.pauses
    ]
    node_rows = [
        (
            item.name,
            format_time(item.started_at),
            _format_span(item.started_at, item.finished_at),
            item.strategy,
            item.result,
        )
        for item in report.maintenances
    ]
    analysis_rows = [
        (
            format_time(result.time),
            result.soak,
            result.comparison_count,
            "harm" if item.is_harmful else "passed",
            f"{item.node}: {item.format_values()}",
        )
        for result in report.analyses
        for item in result.comparisons
    ]
    incident_rows = [
        (
            item.name,
            item.kind,
            format_time(item.started_at),
            _format_span(item.started_at, item.finished_at),
            item.detail,
        )
        for item in report.host_incidents
    ]
    heading = "Outstanding" if report.is_latest else "Outstanding when it was superseded"
    sections = {
        heading: list(_format_outstanding(report)),
        **(format_timing(report.timing) if report.timing else {}),
        "Commands": [format_entry(entry) for entry in report.commands],
        "Pauses": _format_rows(("START", "DURATION", "CAUSE"), pause_rows),
        "Deferrals and retries": _format_rows(
            ("HOST", "ACTION", "START", "DURATION", "CAUSE"), incident_rows
        ),
        "Analysis": _format_rows(("TIME", "SOAK", "TESTS", "RESULT", "WORST"), analysis_rows),
        "Steps": _format_rows(("STEP", "START", "DURATION"), step_rows),
        "Nodes": _format_rows(("NODE", "START", "DURATION", "STRATEGY", "RESULT"), node_rows),
    }
    for heading, lines in sections.items():
        yield from ("", heading, *(f"  {line}" for line in lines or ["none"]))
    yield ""


def _list_facts(report: Report) -> Iterator[tuple[str, str]]:
    notes = ("Ticket", report.ticket), ("Comment", report.comment), ("Started by", report.actor)
    yield from (note for note in notes if note[1])
    yield "Started", format_time(report.started_at)
    yield "Duration", _format_span(report.started_at, report.finished_at)
    yield "Paused", format_duration(report.paused_s)
    yield "Soak", format_duration(report.soak_s)
    yield "Plan", report.plan_fingerprint
    yield "Host limit", str(report.policy.max_hosts_in_maintenance)
    results = collections.Counter(item.result for item in report.maintenances)
    yield "Nodes", ", ".join(f"{count} {result}" for result, count in results.items()) or "none"
    if pauses := report.handoff_pauses_ms:
        summary = f"median {statistics.median(pauses):.1f} ms, longest {max(pauses):.1f} ms"
        yield "Handoffs", f"{len(pauses)}; {summary}, as timed by the node agents"
    if report.migration_count or report.aborted_migration_count:
        summary = f"{report.migration_count} completed ({format_memory(report.migrated_mib)})"
        yield "Migrations", f"{summary}, {report.aborted_migration_count} aborted"
    if report.copy_ahead_count or report.dropped_copy_count:
        dropped = f"{report.dropped_copy_count} dropped ({format_memory(report.dropped_mib)})"
        yield "Hosts copied ahead", f"{report.copy_ahead_count} started, {dropped}"
    yield "Leader changes", str(report.leader_change_count)


def _format_rows(header: Sequence[str], rows: Sequence[Sequence[object]]) -> list[str]:
    return format_table(header, rows) if rows else []


def _format_span(started_at: float, finished_at: float | None) -> str:
    if finished_at is None:
        return "unfinished"
    return format_exact_duration(finished_at - started_at)
