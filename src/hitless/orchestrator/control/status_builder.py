"""Turns the journal's state into the status that operators read."""

import collections
from collections.abc import Iterable

from hitless.orchestrator.control.fleet import Backlog
from hitless.orchestrator.control.limits import get_occupancy
from hitless.orchestrator.control.soaks import get_soak_s
from hitless.orchestrator.driver import Blocker, CloudVersion
from hitless.orchestrator.model import records
from hitless.orchestrator.model.analysis import Comparison
from hitless.orchestrator.model.boundary import find_rollback_obstacle
from hitless.orchestrator.model.parts import get_role_name
from hitless.orchestrator.model.state import JournalState, Maintenance, Operation
from hitless.orchestrator.model.status import (
    BlockerStatus,
    DeferralStatus,
    MaintenanceStatus,
    RetryStatus,
    Status,
    StepStatus,
    WaitStatus,
    describe_blockers,
)
from hitless.orchestrator.planning.schedule import compute_ramp_interval_s, compute_remaining_ramp_s

_MAX_COMPARISON_COUNT = 20


class LiveProgress:
    """The latest notices. They are not journaled, so a new leader learns them again."""

    def __init__(self) -> None:
        self.steps: dict[str, records.StepProgress] = {}
        self.upcoming: dict[str, tuple[str, ...]] = {}

    def apply_event(self, event: records.Event) -> None:
        if isinstance(event, records.StepProgress):
            self.steps[event.step] = event
        elif isinstance(event, records.UpcomingNodes):
            self.upcoming[event.role] = event.nodes
        elif isinstance(event, records.Entry) and isinstance(
            event.record, records.OperationStarted
        ):
            self.steps.clear()
            self.upcoming.clear()


def build_status(
    state: JournalState,
    progress: LiveProgress,
    *,
    sequence: int,
    epoch: int,
    now: float,
    version: CloudVersion | None,
    findings: Iterable[Blocker],
    job_blockers: Iterable[BlockerStatus],
    removed_nodes: Iterable[str],
    comparisons: Iterable[Comparison] = (),
    backlogs: Iterable[Backlog] = (),
) -> Status:
    """`findings` are those of the health monitor, which are shown while the upgrade holds."""
    deferred_hosts = tuple(sorted(state.deferred_hosts))
    pending_reboots = tuple(sorted(state.pending_reboots.keys() - removed_nodes))
    in_maintenance = tuple(
        _describe_maintenance(item)
        for node, item in state.maintenances.items()
        if item.has_slot or node not in state.deferred_hosts
    )
    deferrals = tuple(_describe_deferral(state, host) for host in deferred_hosts)
    if (operation := state.operation) is None:
        next_command = "hitless plan --to RELEASE"
        return Status(
            "idle", sequence, epoch, now, version, tuple(job_blockers), False, next_command,
            in_maintenance=in_maintenance, deferred_hosts=deferred_hosts,
            pending_reboots=pending_reboots, deferrals=deferrals,
        )  # fmt: skip
    plan, pause, soak_ends = operation.plan, operation.pause, _compute_soak_ends(operation)
    tested = [item for item in comparisons if item.block_count and not operation.result]
    findings = findings if operation.state == "ready_to_finalize" else ()
    blockers = pause.blockers if pause else findings
    can_roll_back = not (
        operation.result or operation.is_rollback or find_rollback_obstacle(operation, version)
    )
    resume = "resume --window DURATION" if operation.needs_new_window(now) else "resume"
    next_window = None if operation.result else operation.find_next_window(now)
    statuses = describe_blockers(
        blockers, can_roll_back=can_roll_back, resume_command=resume, is_scheduled=bool(next_window)
    )
    planned_hosts = {node.name for node in plan.nodes if node.runs_guests}
    return Status(
        state=operation.state,
        sequence=sequence,
        epoch=epoch,
        time=now,
        version=version,
        blockers=(*statuses, *job_blockers),
        needs_resume=bool(pause and pause.needs_resume),
        next_command=_choose_next_command(operation, now),
        can_roll_back=can_roll_back,
        is_finalize_pending=can_roll_back and operation.may_finalize,
        operation_id=operation.operation_id,
        direction=plan.direction,
        source_release=plan.source_release,
        target_release=plan.target_release,
        replaced_releases=plan.replaced_releases,
        policy=operation.policy,
        ticket=operation.ticket,
        comment=operation.comment,
        steps=_describe_steps(operation, progress, now),
        host_count=len(planned_hosts | operation.completed_hosts),
        completed_host_count=len(operation.completed_hosts),
        in_maintenance=in_maintenance,
        upcoming_nodes=tuple(node for nodes in progress.upcoming.values() for node in nodes),
        deferred_hosts=deferred_hosts,
        deferrals=deferrals,
        deferral_limit=operation.get_deferral_limit(),
        retries=tuple(
            RetryStatus(
                host,
                operation.retry_counts[host],
                item.blockers[0].detail,
                host in operation.noisy_hosts,
            )
            for host, item in operation.retries.items()
        ),
        wave_index=operation.wave_index,
        wave_count=len(plan.wave_sizes),
        soak_end=max(soak_ends.values(), default=None),
        soaks=soak_ends,
        ramp_end=_compute_ramp_end(state, operation, now),
        comparisons=tuple(tested[:_MAX_COMPARISON_COUNT]),
        comparison_count=len(tested),
        copy_ahead_hosts=tuple(state.copies_ahead),
        waits=tuple(
            WaitStatus(node, wait.reason, wait.detail, wait.until)
            for backlog in backlogs
            for node, wait in backlog.waiting.waits.items()
        ),
        running_migration_count=len(state.migrations),
        migrated_mib=operation.migrated_mib,
        started_at=operation.started_at,
        finished_at=operation.finished_at,
        window_end=operation.window_end,
        next_window=next_window,
        paused_s=operation.paused_s + (now - operation.paused_at if pause else 0),
        soak_s=operation.soak_s,
        pending_reboots=pending_reboots,
    )


def _compute_soak_ends(operation: Operation) -> dict[str, float]:
    start_times = dict(operation.soaks.start_times)
    if operation.soak_started_at is not None:
        start_times[f"wave:{operation.wave_index + 1}"] = operation.soak_started_at
    return {name: time + get_soak_s(operation, name) for name, time in start_times.items()}


def _compute_ramp_end(state: JournalState, operation: Operation, now: float) -> float | None:
    plan, policy = operation.plan, operation.policy
    count = len(operation.completed_hosts) + get_occupancy(state, "", runs_guests=True).active_count
    if operation.result or operation.wave_index == 0:
        return None
    if not compute_remaining_ramp_s(plan, policy, count):
        return None
    next_start = max(operation.host_started_at + compute_ramp_interval_s(plan, policy, count), now)
    return next_start + compute_remaining_ramp_s(plan, policy, count + 1)


def _choose_next_command(operation: Operation, now: float) -> str:
    if operation.result:
        return "hitless plan --to RELEASE"
    if operation.pause and operation.pause.needs_resume:
        is_closing = operation.is_window_closed and not operation.find_next_window(now)
        needs_window = is_closing or operation.needs_new_window(now)
        return "hitless resume --window DURATION" if needs_window else "hitless resume"
    return (
        "hitless finalize" if operation.state == "ready_to_finalize" else "hitless status --watch"
    )


def _describe_steps(
    operation: Operation, progress: LiveProgress, now: float
) -> tuple[StepStatus, ...]:
    node_counts = collections.Counter(f"role:{node.role}" for node in operation.plan.nodes)
    # A new leader may publish no progress until the maintenances that it has adopted end.
    completed_counts = collections.Counter(
        f"role:{node.role}"
        for node in operation.plan.nodes
        if node.name in operation.completed_hosts
    )
    steps = []
    for name in (step.name for step in operation.plan.steps):
        counts = progress.steps.get(name) or records.StepProgress(
            name, completed_counts[name], node_counts[get_role_name(name)]
        )
        if (started_at := operation.started_steps.get(name)) is None:
            steps.append(StepStatus(name, "pending", 0, counts.total_count))
        elif (finished_at := operation.finished_steps.get(name)) is None:
            completed_count, total_count = counts.completed_count, counts.total_count
            steps.append(
                StepStatus(name, "running", completed_count, total_count, now - started_at)
            )
        else:
            count = counts.total_count
            steps.append(StepStatus(name, "finished", count, count, finished_at - started_at))
    return tuple(steps)


def _describe_deferral(state: JournalState, host: str) -> DeferralStatus:
    operation, loss = state.get_unfinished_operation(), state.lost_hosts.get(host)
    lost_at, detail = (loss.time, loss.detail) if loss else (None, "deferred by an operator")
    if host in state.maintenances:
        return DeferralStatus(host, "in_maintenance", lost_at, detail)
    is_completed = operation is not None and host in operation.completed_hosts
    return DeferralStatus(host, "completed" if is_completed else "unchanged", lost_at, detail)


def _describe_maintenance(maintenance: Maintenance) -> MaintenanceStatus:
    start = maintenance.start
    activity = "gate" if maintenance.has_actions else "drain"
    if not maintenance.has_slot:
        activity = "waiting for a slot"
    elif maintenance.pending:
        activity = maintenance.pending.action
    elif maintenance.is_early:
        activity = "early drain"
    return MaintenanceStatus(
        start.node, start.role, start.strategy, activity, maintenance.started_at
    )
