"""`hitless report`: a self-contained record of an upgrade, for the change ticket."""

import collections
import statistics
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
from hitless.orchestrator.model.report import Report, build_reports, select_reports


@click.command("report")
@click.option(
    "--to",
    "release",
    metavar="RELEASE",
    help="Every attempt to reach it. Default: the latest upgrade.",
)
@click.option(
    "--recording",
    type=click.File("wb"),
    help="Write the leader's latest samples of the analysis to this file instead, as JSON.",
)
@json_option
@pass_client
async def show_report(
    client: OperatorClient, release: str | None, recording: BinaryIO | None, as_json: bool
) -> None:
    """Print what an upgrade and its rollback did, when, and on whose command."""
    if recording:
        recording.write(msgspec.json.encode(await client.get_recording()))
        return
    if not (reports := select_reports(build_reports(await client.get_history()), release)):
        target = f" to release {release}" if release else ""
        raise click.ClickException(f"the journal has no upgrade{target}")
    if as_json:
        print_json(reports)
    else:
        print_lines(line for report in reports for line in _format_report(report))


def _format_report(report: Report) -> Iterator[str]:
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
    sections = {
        **(format_timing(report.timing) if report.timing else {}),
        "Commands": [format_entry(entry) for entry in report.commands],
        "Pauses": _format_rows(("START", "DURATION", "CAUSE"), pause_rows),
        "Analysis": _format_rows(("TIME", "SOAK", "TESTS", "RESULT", "WORST"), analysis_rows),
        "Steps": _format_rows(("STEP", "START", "DURATION"), step_rows),
        "Nodes": _format_rows(("NODE", "START", "DURATION", "STRATEGY", "RESULT"), node_rows),
    }
    for heading, lines in sections.items():
        yield from ("", heading, *(f"  {line}" for line in lines or ["none"]))
    yield ""


def _list_facts(report: Report) -> Iterator[tuple[str, str]]:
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
    yield "Leader changes", str(report.leader_change_count)


def _format_rows(header: Sequence[str], rows: Sequence[Sequence[object]]) -> list[str]:
    return format_table(header, rows) if rows else []


def _format_span(started_at: float, finished_at: float | None) -> str:
    if finished_at is None:
        return "unfinished"
    return format_exact_duration(finished_at - started_at)
