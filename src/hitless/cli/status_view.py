"""Renders the status: blockers first, then progress, then the next command. It fits 100x40."""

import itertools

from hitless.cli.formatting import (
    format_blockers,
    format_duration,
    format_interval,
    format_memory,
    format_names,
    format_time,
    style,
)
from hitless.orchestrator.model.status import State, Status, StepStatus, WaitStatus

_BAR_WIDTH = 30
_MAX_NODE_COUNT = 6
_STATE_COLOURS: dict[State, str] = {
    "paused": "red",
    "running": "cyan",
    "rolling_back": "yellow",
    "ready_to_finalize": "green",
    "finalized": "green",
}


def format_headline(status: Status) -> str:
    state = style(status.state, _STATE_COLOURS.get(status.state), bold=True)
    if status.direction is None:
        return state
    releases = f"release {status.source_release} to {status.target_release}"
    if status.replaced_releases:
        releases += f", replacing {', '.join(status.replaced_releases)}"
    return f"{state}: {status.direction} from {releases}"


def format_status(status: Status) -> list[str]:
    lines = [format_headline(status)]
    if status.blockers:
        lines += ["", *format_blockers(status.blockers, limit=3)]
    if status.state == "paused" and not status.needs_resume:
        lines.append("The pause ends by itself once its cause is gone.")
    if status.steps:
        lines += ["", *(_format_phase(phase) for phase in group_phases(status.steps))]
    facts = [(label, text) for label, text in _list_facts(status) if text]
    return [*lines, "", *(f"{label:<12} {text}" for label, text in facts)]


def group_phases(steps: tuple[StepStatus, ...]) -> list[StepStatus]:
    """Merge the schema steps of each kind into one line."""
    groups: dict[str, list[StepStatus]] = {}
    for step in steps:
        name = step.name if step.name.startswith("role:") else step.name.partition(":")[0]
        groups.setdefault(name, []).append(step)
    phases = []
    for name, group in groups.items():
        states = {step.state for step in group}
        durations = [step.duration_s for step in group if step.duration_s is not None]
        phases.append(
            StepStatus(
                name,
                states.pop() if len(states) == 1 else "running",
                sum(step.completed_count for step in group),
                sum(step.total_count for step in group),
                sum(durations) if durations else None,
            )
        )
    return phases


def _format_phase(phase: StepStatus) -> str:
    colour = {"finished": "green", "running": "cyan"}.get(phase.state)
    duration = "" if phase.duration_s is None else format_duration(phase.duration_s)
    line = f"  {phase.name:<18} {style(phase.state.ljust(8), colour)} {duration:>7}"
    if phase.total_count:
        filled = min(_BAR_WIDTH, _BAR_WIDTH * phase.completed_count // phase.total_count)
        bar = "#" * filled + "." * (_BAR_WIDTH - filled)
        line += f"  [{bar}] {phase.completed_count:,}/{phase.total_count:,}"
    return line.rstrip()


def _list_facts(status: Status) -> list[tuple[str, str]]:
    is_active = status.started_at is not None and status.finished_at is None
    shown_count = _MAX_NODE_COUNT // 2 if status.blockers else _MAX_NODE_COUNT
    nodes = [
        f"{item.node}: {item.activity}, {format_duration(max(0, status.time - item.started_at))}"
        for item in status.in_maintenance[:shown_count]
    ]
    if len(status.in_maintenance) > shown_count:
        nodes.append(f"and {len(status.in_maintenance) - shown_count} more")
    analysis = [f"{status.comparison_count} tests; the worst:"] * bool(status.comparisons)
    analysis += [f"{item.node}: {item.format_values()}" for item in status.comparisons[:2]]
    version = status.version
    return [
        ("Ticket", ": ".join(filter(None, (status.ticket, status.comment)))),
        ("Hosts", _format_hosts(status) if is_active else ""),
        *itertools.zip_longest(["Maintenance"], nodes, fillvalue=""),
        ("Soaking", ", ".join(status.soaks) if is_active else ""),
        *itertools.zip_longest(["Analysis"], [] if status.blockers else analysis, fillvalue=""),
        ("Upcoming", format_names(status.upcoming_nodes[:5]) if is_active else ""),
        ("Copy ahead", format_names(status.copy_ahead_hosts)),
        *itertools.zip_longest(["Deferred"], _format_deferrals(status), fillvalue=""),
        *itertools.zip_longest(["Waiting"], _format_waits(status), fillvalue=""),
        ("Retrying", format_names([item.host for item in status.retries])),
        ("Reboot due", format_names(status.pending_reboots)),
        ("Migrations", _format_migrations(status)),
        ("Time", _format_elapsed(status)),
        ("Window", _format_window(status) if is_active else ""),
        ("Next window", format_interval(status.next_window) if status.next_window else ""),
        ("Version", f"cap {version.cap}, contracted {version.contracted}" if version else ""),
        ("Rollback", _format_rollback(status)),
        ("Next", style(status.next_command, bold=True)),
    ]


def _format_rollback(status: Status) -> str:
    if status.is_finalize_pending:
        return "possible, but finalize is requested and proceeds without another prompt"
    return "possible" if status.can_roll_back else ""


def _format_waits(status: Status) -> list[str]:
    """One line for each reason, with the detail of its first node. A pause shows its own."""
    groups: dict[str, list[WaitStatus]] = {}
    for wait in status.waits:
        groups.setdefault(wait.reason, []).append(wait)
    lines = []
    for reason, waits in groups.items():
        names = format_names([wait.node for wait in waits], 3)
        lines.append(f"{reason}: {names}" + f" ({waits[0].detail})" * (not status.blockers))
    return lines


def _format_deferrals(status: Status) -> list[str]:
    """The names, and then those of the lost hosts by how far they had come."""
    if not status.deferred_hosts:
        return []
    lines = [format_names(status.deferred_hosts)]
    if status.deferral_limit:
        lines[0] += f" ({len(status.deferred_hosts)} of a budget of {status.deferral_limit})"
    for progress, time in (
        ("unchanged", "before"),
        ("in_maintenance", "in"),
        ("completed", "after"),
    ):
        if hosts := [d.host for d in status.deferrals if d.lost_at and d.progress == progress]:
            lines.append(f"lost {time} their maintenance: {format_names(hosts)}")
    return lines


def _format_hosts(status: Status) -> str:
    text = f"{status.completed_host_count:,} of {status.host_count:,} done"
    if status.wave_count > 2:
        text += f", wave {status.wave_index + 1} of {status.wave_count}"
    if status.policy:
        text += f", {status.policy.max_hosts_in_maintenance} at a time"
    if status.soak_end:
        text += f"; soaking until {format_time(status.soak_end, status.time)}"
    if status.ramp_end:
        text += f"; ramping until {format_time(status.ramp_end, status.time)} or later"
    return text


def _format_migrations(status: Status) -> str:
    if not (status.running_migration_count or status.migrated_mib):
        return ""
    return f"{status.running_migration_count} running, {format_memory(status.migrated_mib)} moved"


def _format_elapsed(status: Status) -> str:
    if status.started_at is None:
        return ""
    elapsed_s = max(0, (status.finished_at or status.time) - status.started_at)
    text = f"{format_duration(elapsed_s)} since {format_time(status.started_at, status.time)}"
    return text + (f", {format_duration(status.paused_s)} of it paused" if status.paused_s else "")


def _format_window(status: Status) -> str:
    if status.window_end is None or status.state == "ready_to_finalize":
        return ""
    verb = "ends" if status.window_end > status.time else "ended"
    text = f"{verb} {format_time(status.window_end, status.time)}"
    if status.next_window and status.window_end <= status.time:
        text = "none is open"
    if status.expected_finish is None:
        return text
    margin_s = status.window_end - status.expected_finish
    if status.next_window and margin_s < 0:
        return f"{text}; expected to finish {format_time(status.expected_finish, status.time)}"
    margin = (
        style(f"{format_duration(margin_s)} to spare", "green")
        if margin_s >= 0
        else style(f"{format_duration(-margin_s)} too late", "red")
    )
    return (
        f"{text}; expected to finish {format_time(status.expected_finish, status.time)}, {margin}"
    )
