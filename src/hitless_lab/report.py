"""The report of `lab run` and `lab simulate`. A figure that a run did not measure is None."""

import math
from collections.abc import Iterable, Sequence
from pathlib import Path
from typing import Literal

import msgspec

from hitless.orchestrator.model.timing import SlotUse, Timing
from hitless.protocol.escaping import encode_json, escape_controls

Result = Literal["pass", "fail", "invalid"]
# In the order of a report. The control probe stalled with each finding of "shared_timing".
ViolationKind = Literal["data", "operation", "timing", "shared_timing"]
_KIND_HEADINGS: dict[ViolationKind, str] = {
    "data": "Lost or wrong data",
    "operation": "Operation",
    "timing": "Slow answers",
    "shared_timing": "Slow with control",
}
MAX_LISTED_PAUSES = 12  # A failover can name every member. The JSON report has them all.


class Violation(msgspec.Struct, frozen=True):
    promise: str  # "G1" to "S2", or "expected" for the scenario's [expected] table.
    detail: str
    kind: ViolationKind = "operation"


class Pause(msgspec.Struct, frozen=True):
    reason: str
    subject: str
    duration_s: float


class FaultOutcome(msgspec.Struct, frozen=True):
    id: str
    fired: bool


class Distribution(msgspec.Struct, frozen=True):
    count: int = 0
    p50: float | None = None
    p99: float | None = None
    max: float | None = None


class Pings(msgspec.Struct, frozen=True):
    sent: int
    lost: int
    excused: int = 0  # Of `lost`: sent while a fault hit that guest's data path.


class Coverage(msgspec.Struct, frozen=True):
    """Of one kind of probe. A guest counts once for each maintenance that requires the probe."""

    expected_count: int
    missing_count: int


class ApiFigures(msgspec.Struct, frozen=True):
    request_count: int
    first_attempt_success_ratio: float | None
    p99_ms: float | None
    baseline_p99_ms: float | None
    p50_ms: float | None = None
    refused_count: int = 0
    unknown_outcome_count: int = 0
    longest_write_outage_s: float | None = None


class CpuUsage(msgspec.Struct, frozen=True):
    """Mean numbers of the machine's CPUs, from the first operation to the end of the load."""

    busy_count: float
    idle_count: float
    stolen_count: float  # Waiting for the physical host of a virtual machine.


class StolenPeriod(msgspec.Struct, frozen=True):
    """In a report, the times count from the start of the load."""

    start_s: float
    end_s: float
    cpu_count: int  # That lost 20 ms or more.
    max_stolen_ms: int  # From one CPU. It can have begun before `start_s`.
    machine: int = 0


class ControlFigures(msgspec.Struct, frozen=True):
    """Of the control probe. All but `sent_count` cover the first operation to the load's end."""

    sent_count: int
    stall_count: int
    longest_stall_ms: float
    loss_count: int  # Consecutive losses count once.
    # Of pauses of 250 ms, at random times and guests, that the control would have shared.
    coincidence_ratio: float


class MachineUsage(msgspec.Struct, frozen=True):
    """Means from the first operation's start until 90% of the hosts were done."""

    machine: int
    role: str  # Of its nodes, or "client" or "probes".
    nodes: list[str]
    cpu_count: int
    # "computing", "sending" (in interrupts), "disk" (idle with a request open), "idle", "stolen".
    cpu_time_ratios: dict[str, float]
    cpu_queue_ratio: float  # Of the time in which some task waited for a CPU.
    disk_queue_ratio: float
    sent_mbit_per_s: float  # To the other machines.
    sent_packets_per_s: int
    dropped_packet_count: int
    program_cpus: dict[str, float]  # Of the busiest components and programs.


class BulkFigures(msgspec.Struct, frozen=True):
    guest_id: str
    kind: str
    mbit_per_s: float  # Of payload, in one direction.
    migration_count: int
    datagram_count: int
    lost_count: int
    reordered_count: int


class Operation(msgspec.Struct, frozen=True):
    """One upgrade or rollback, from its command to the last state that it reached."""

    kind: Literal["upgrade", "rollback"]
    release: int | str  # The release that it moves the cloud to.
    duration_s: float


class Report(msgspec.Struct, kw_only=True):
    result: Result
    final_state: str
    host_count: int
    guest_count: int
    makespan_s: float | None = None
    soak_s: float | None = None
    paused_s: float | None = None
    lower_bound_s: float | None = None
    eligible_hosts_done_s: float | None = None  # When every host that can finish had finished.
    slot_time_ratios: dict[SlotUse, float] | None = None  # Of the hosts' maintenance slots.
    violations: list[Violation] = []
    violation_counts: dict[ViolationKind, int] = {}  # With those that `violations` omits.
    unshared_violation_count: int | None = None  # Omits timing findings that the control shared.
    invalid_reasons: list[str] = []
    pauses: list[Pause] = []
    faults: list[FaultOutcome] = []
    operations: list[Operation] = []
    handoff_pause_ms: Distribution | None = None  # One sample for each guest in each handoff.
    probe_interval_ms: Distribution | None = None  # The mean of each guest in each handoff.
    probe_coverage: dict[str, Coverage] = {}
    migration_pause_ms: Distribution | None = None
    host_maintenance_ms: Distribution | None = None
    pings: Pings | None = None
    api: ApiFigures | None = None
    timing: Timing | None = None  # Of the first operation, as in `hitless report --json`.
    machines: list[MachineUsage] = []
    cpus: CpuUsage | None = None
    control: ControlFigures | None = None
    stolen_periods: list[StolenPeriod] = []  # The longest, in descending order.
    bulk_loads: list[BulkFigures] = []
    max_neighbour_round_trip_ms: float | None = None
    migrated_to_drained_memory_ratio: float | None = None
    probe_counts: dict[str, int] = {}  # How much evidence of each kind the result rests on.
    extra: dict[str, float] = {}  # Figures that only one kind of run has.
    scenario: str = ""
    seed: int | None = None
    simulated: bool = False
    format_version: Literal[1] = 1


def get_percentile(sorted_values: Sequence[float], ratio: float) -> float:
    """Return the nearest-rank percentile of the non-empty `sorted_values`."""
    return sorted_values[max(math.ceil(ratio * len(sorted_values)) - 1, 0)]


def summarize_values(values: Iterable[float]) -> Distribution:
    ordered = sorted(values)
    if not ordered:
        return Distribution()
    p50, p99, maximum = (round(get_percentile(ordered, ratio), 3) for ratio in (0.5, 0.99, 1))
    return Distribution(len(ordered), p50, p99, maximum)


def decide_result(violations: Sequence[Violation], invalid_reasons: Sequence[str]) -> Result:
    """A violation is evidence even when other data is missing, so it takes precedence."""
    return "fail" if violations else "invalid" if invalid_reasons else "pass"


def write_report(report: Report, path: str | Path) -> None:
    Path(path).write_bytes(msgspec.json.format(encode_json(report)) + b"\n")


def load_report(path: Path) -> Report:
    """Raises OSError and msgspec.DecodeError."""
    return msgspec.json.decode(path.read_bytes(), type=Report)


def format_report(report: Report) -> str:
    """Return a summary for a terminal."""
    label = " (simulated)" if report.simulated else ""
    rows = [
        ("Result", f"{report.result}{label}"),
        ("Final state", report.final_state),
        ("Fleet", f"{report.host_count} hosts, {report.guest_count} guests"),
    ]
    if report.makespan_s is not None:
        rows.append(("Makespan", f"{report.makespan_s:.1f} s"))
    rows += [
        (item.kind.capitalize(), f"to release {item.release} in {item.duration_s:.1f} s")
        for item in report.operations
    ]
    for name, item in (
        ("Handoff pause", report.handoff_pause_ms),
        ("Probe interval", report.probe_interval_ms),
        ("Migration pause", report.migration_pause_ms),
        ("Host maintenance", report.host_maintenance_ms),
    ):
        if item and item.count:
            figures = f"p50 {item.p50:.1f} ms, p99 {item.p99:.1f} ms, max {item.max:.1f} ms"
            rows.append((name, f"{figures} ({item.count:,} samples)"))
    rows += [
        ("Missing probes", f"{kind}: {item.missing_count:,} of {item.expected_count:,}")
        for kind, item in report.probe_coverage.items()
        if item.missing_count
    ]
    if report.pings:
        excused = f" ({report.pings.excused:,} under a fault)" if report.pings.excused else ""
        rows.append(("Pings", f"{report.pings.sent:,} sent, {report.pings.lost:,} lost{excused}"))
    for load in report.bulk_loads:
        text = f"{load.mbit_per_s:,.0f} Mbit/s through {load.migration_count} migrations"
        if load.datagram_count:
            text += f", {load.datagram_count:,} datagrams, {load.lost_count:,} lost"
            text += f", {load.reordered_count:,} reordered"
        rows.append((f"Bulk {load.kind}", text))
    if report.max_neighbour_round_trip_ms is not None:
        rows.append(("Neighbours", f"longest ping {report.max_neighbour_round_trip_ms:.1f} ms"))
    if api := report.api:
        latency = f"p99 {api.p99_ms} ms (baseline {api.baseline_p99_ms} ms)"
        rows.append(
            ("API", f"{api.request_count:,} requests, {api.refused_count} refused, {latency}")
        )
    if cpus := report.cpus:
        usage = f"{cpus.busy_count} busy, {cpus.idle_count} idle, {cpus.stolen_count} stolen"
        if report.stolen_periods:
            usage += f", for up to {report.stolen_periods[0].max_stolen_ms} ms"
        rows.append(("CPUs", usage))
    if (control := report.control) and control.stall_count + control.loss_count:
        text = f"{control.stall_count:,} stalls, for up to {control.longest_stall_ms:.0f} ms"
        text += f"; {control.loss_count:,} losses; would share {control.coincidence_ratio:.1%}"
        rows.append(("Control probe", f"{text} of random pauses"))
    pauses = report.pauses[:MAX_LISTED_PAUSES]
    rows += [("Pause", f"{p.reason} of {p.subject}, {p.duration_s:.1f} s") for p in pauses]
    if omitted_count := len(report.pauses) - len(pauses):
        rows.append(("Pause", f"and {omitted_count} more"))
    if report.result == "pass":
        rows.append(("Promises", "no violation; docs/guarantees.md lists them"))
    for kind, heading in _KIND_HEADINGS.items():
        if count := report.violation_counts.get(kind):
            rows.append((heading, f"{count:,} findings"))
        violations = (item for item in report.violations if item.kind == kind)
        rows += [(f"Violation {item.promise}", item.detail) for item in violations]
    rows += [("Invalid", reason) for reason in report.invalid_reasons]
    return "\n".join(escape_controls(f"{name:<19}{text}") for name, text in rows)
