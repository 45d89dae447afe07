"""The sections of a report that show where an operation's time went."""

from collections.abc import Sequence

from hitless.cli.formatting import format_exact_duration, format_table
from hitless.orchestrator.model.timing import NodeTiming, PhaseTiming, Timing


def format_timing(timing: Timing) -> dict[str, list[str]]:
    """Return the lines of each section, by heading."""
    uses = (f"{use} {format_exact_duration(value)}" for use, value in timing.durations_s.items())
    summary = [f"{format_exact_duration(timing.duration_s)}: {', '.join(uses)}"]
    if ratios := timing.slot_time_ratios:
        shares = ", ".join(f"{use} {ratio:.0%}" for use, ratio in ratios.items())
        summary.append(f"The host limit's slots: {shares}")
    return {
        "Time": summary,
        "Phases": _format_phases(timing.phases),
        "Slowest nodes": _format_nodes(timing.slowest_nodes),
        "Last nodes": _format_nodes(timing.last_nodes),
    }


def _format_phases(phases: Sequence[PhaseTiming]) -> list[str]:
    header = ("ROLE", "PHASE", "NODES", "HALF DONE", "90% DONE", "ALL DONE", "P50", "P99", "MAX")
    rows = [
        (
            item.role,
            item.phase,
            item.node_count,
            *map(format_exact_duration, (item.half_done_s, item.p90_done_s, item.all_done_s)),
            *map(format_exact_duration, (item.p50_s, item.p99_s, item.max_s)),
        )
        for item in phases
    ]
    return format_table(header, rows) if rows else []


def _format_nodes(nodes: Sequence[NodeTiming]) -> list[str]:
    header = ("NODE", "START", "DURATION", "SLOW PHASE", "TOOK", "MEDIAN", "CAUSE")
    rows = [
        (
            item.node if item.is_completed else f"{item.node} (not completed)",
            *map(format_exact_duration, (item.started_s, item.duration_s)),
            item.slow_phase,
            *map(format_exact_duration, (item.slow_phase_s, item.median_phase_s)),
            item.cause,
        )
        for item in nodes
    ]
    return format_table(header, rows) if rows else []
