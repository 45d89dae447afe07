"""`lab time-table`: where the time of a run went."""

import statistics
from collections import Counter, defaultdict
from collections.abc import Iterator, Sequence

from hitless.cli.formatting import format_count, format_table
from hitless.cli.timing_view import format_timing
from hitless.orchestrator.model.timing import Timing
from hitless.protocol.escaping import escape_controls
from hitless_lab.checker.machines import get_p90_done_s
from hitless_lab.report import MachineUsage, Report

_LISTED_PROGRAM_COUNT = 5


def format_time_table(report: Report) -> str:
    if (timing := report.timing) is None:
        return "The run started no operation."
    sections = {"Run": list(_describe_run(report, timing)), **format_timing(timing)}
    sections["Single requests"] = _format_requests(report)
    machines_by_role = defaultdict(list)
    for item in report.machines:
        machines_by_role[item.role].append(item)
    end_s = get_p90_done_s(timing, report.host_count)
    heading = f"Machines up to {end_s:.1f} s: the mean of each role, and its largest value"
    sections[heading] = _format_machines(machines_by_role)
    sections["CPUs that a role's busiest programs used, for each machine"] = [
        f"{role}: {_format_programs(items)}" for role, items in machines_by_role.items()
    ]
    if len(report.machines) > 1:
        sections["Machines of the slowest and last nodes"] = _format_late_nodes(report, timing)
    return "\n\n".join(
        "\n".join([heading, *(f"  {escape_controls(line)}" for line in lines)])
        for heading, lines in sections.items()
        if lines
    )


def _describe_run(report: Report, timing: Timing) -> Iterator[str]:
    machine_count, cpu_count = len(report.machines), sum(m.cpu_count for m in report.machines)
    hardware = f"{format_count(machine_count, 'machine')}, {format_count(cpu_count, 'CPU')}"
    hardware = "simulated" if report.simulated else hardware
    yield f"{report.scenario}: {report.host_count} hosts, {report.guest_count} guests; {hardware}"
    yield f"{report.result}, {report.final_state} after {timing.duration_s:.1f} s"
    if (bound_s := report.lower_bound_s) and report.final_state != "paused":
        yield (
            f"{timing.duration_s / bound_s:.2f} times the limit of {bound_s:.1f} s: each rebooted"
            " host's memory at its link's rate, plus its reboot, divided by the host limit"
        )


def _format_requests(report: Report) -> list[str]:
    rows: list[tuple[object, ...]] = [
        (name, item.count, item.p50, item.p99, item.max)
        for name, item in (
            ("Handoff pause", report.handoff_pause_ms),
            ("Migration pause", report.migration_pause_ms),
        )
        if item and item.count
    ]
    if api := report.api:
        rows.append(("API", api.request_count, api.p50_ms, api.p99_ms, ""))
        rows.append(("API before the operation", "", "", api.baseline_p99_ms, ""))
    return format_table(("MILLISECONDS", "COUNT", "P50", "P99", "MAX"), rows) if rows else []


def _format_range(values: Sequence[float], specification: str) -> str:
    mean = format(statistics.fmean(values), specification)
    return f"{mean} ({max(values):{specification}})" if len(values) > 1 else mean


def _format_machines(machines_by_role: dict[str, list[MachineUsage]]) -> list[str]:
    uses = ("computing", "sending", "disk", "idle", "stolen")
    header = ("ROLE", "CPUS", *map(str.upper, uses), "CPU QUEUE", "DISK QUEUE")
    rows = [
        (
            role,
            f"{len(items)} x {items[0].cpu_count}",
            *(_format_range([m.cpu_time_ratios[use] for m in items], ".0%") for use in uses),
            _format_range([m.cpu_queue_ratio for m in items], ".0%"),
            _format_range([m.disk_queue_ratio for m in items], ".0%"),
            _format_range([m.sent_mbit_per_s for m in items], ",.0f"),
            _format_range([m.sent_packets_per_s for m in items], ",.0f"),
            f"{sum(m.dropped_packet_count for m in items):,}",
        )
        for role, items in machines_by_role.items()
    ]
    return format_table((*header, "MBIT/S", "PACKETS/S", "DROPS"), rows) if rows else []


def _format_programs(machines: Sequence[MachineUsage]) -> str:
    totals = Counter[str]()
    for item in machines:
        totals.update(item.program_cpus)
    busiest = totals.most_common(_LISTED_PROGRAM_COUNT)
    return ", ".join(f"{name} {total / len(machines):.2f}" for name, total in busiest)


def _format_late_nodes(report: Report, timing: Timing) -> list[str]:
    names = dict.fromkeys(item.node for item in (*timing.slowest_nodes, *timing.last_nodes))
    rows = [
        (
            name,
            item.machine,
            *(f"{item.cpu_time_ratios[use]:.0%}" for use in ("idle", "stolen")),
            f"{item.dropped_packet_count:,}",
        )
        for name in names
        for item in report.machines
        if name in item.nodes
    ]
    return format_table(("NODE", "MACHINE", "IDLE", "STOLEN", "DROPS"), rows) if rows else []
