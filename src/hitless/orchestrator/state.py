"""The state that the journal describes. `apply_entry` serves both recording and replay."""

import dataclasses
from typing import Literal

from hitless.orchestrator import records
from hitless.orchestrator.driver import Blocker
from hitless.orchestrator.plan import Plan
from hitless.orchestrator.policy import Policy
from hitless.orchestrator.status import State

# What the manifest's reboot commands have installed on a node.
Platform = Literal["old", "changing", "new"]


class JournalError(Exception):
    """An entry does not fit the entries before it."""


@dataclasses.dataclass
class Maintenance:
    start: records.MaintenanceStarted
    operation_id: int
    started_at: float
    baseline: bytes
    pending: records.ActionStarted | None = None
    pending_since: float = 0
    succeeded: set[tuple[records.NodeAction, str]] = dataclasses.field(default_factory=set)
    has_actions: bool = False
    failure: tuple[Blocker, ...] = ()


@dataclasses.dataclass
class Operation:
    operation_id: int
    plan: Plan
    policy: Policy
    window_end: float
    started_at: float
    finished_at: float | None = None
    result: Literal["finalized", "rolled_back"] | None = None
    started_steps: dict[str, float] = dataclasses.field(default_factory=dict)
    finished_steps: dict[str, float] = dataclasses.field(default_factory=dict)
    completed_hosts: set[str] = dataclasses.field(default_factory=set)
    baselines: dict[str, bytes] = dataclasses.field(default_factory=dict)  # Of completed hosts.
    wave_index: int = 0
    soak_started_at: float | None = None
    soak_s: float = 0
    pause: records.Paused | None = None
    paused_at: float = 0
    paused_s: float = 0
    automatic_resume_count: int = 0  # Since the last progress or operator's resume.
    is_ready: bool = False
    is_finalize_requested: bool = False
    migrated_mib: float = 0

    @property
    def is_rollback(self) -> bool:
        return self.plan.direction == "rollback"

    @property
    def may_finalize(self) -> bool:
        return self.is_finalize_requested or self.policy.finalize

    @property
    def is_holding(self) -> bool:
        return self.is_ready and not self.may_finalize

    @property
    def is_activated(self) -> bool:
        return "activate" in self.finished_steps

    @property
    def state(self) -> State:
        if self.result:
            return self.result
        if self.pause:
            return "paused"
        if self.is_holding:
            return "ready_to_finalize"
        return "rolling_back" if self.is_rollback else "running"

    def end_pause(self, time: float) -> None:
        if self.pause:
            self.paused_s += time - self.paused_at
            self.pause = None


@dataclasses.dataclass
class JournalState:
    sequence: int = 0
    operation: Operation | None = None  # The latest, finished or not.
    # The following outlive an upgrade that turns into a rollback.
    maintenances: dict[str, Maintenance] = dataclasses.field(default_factory=dict)
    migrations: dict[str, records.MigrationStarted] = dataclasses.field(default_factory=dict)
    platforms: dict[str, Platform] = dataclasses.field(default_factory=dict)
    deferred_hosts: set[str] = dataclasses.field(default_factory=set)
    removed_nodes: set[str] = dataclasses.field(default_factory=set)  # They may have rejoined.

    def get_unfinished_operation(self) -> Operation | None:
        return self.operation if self.operation and not self.operation.result else None


def apply_entry(state: JournalState, entry: records.Entry) -> None:
    """Advance `state`, or raise JournalError and leave it unchanged."""
    if entry.sequence != state.sequence + 1:
        raise JournalError(f"entry {entry.sequence} does not follow entry {state.sequence}")
    record = entry.record
    operation = state.get_unfinished_operation()
    match record:
        case records.OperationStarted():
            _start_operation(state, record, entry)
        case records.HostDeferred(node, deferred):
            (state.deferred_hosts.add if deferred else state.deferred_hosts.discard)(node)
        case records.MigrationStarted(move):
            state.migrations[move.migration_id] = record
        case records.MigrationFinished(move, outcome):
            start = state.migrations.pop(move.migration_id, None)
            if operation and start and outcome == "completed":
                operation.migrated_mib += start.memory_mib
        case records.ManualCommand("host remove", node):
            state.removed_nodes.add(node)
        case records.ManualCommand():
            pass
        case _ if operation is None:
            raise JournalError(f"entry {entry.sequence} needs an unfinished operation: {record}")
        case _:
            assert operation is not None
            _apply_to_operation(state, operation, entry)
    state.sequence = entry.sequence


def _start_operation(
    state: JournalState, record: records.OperationStarted, entry: records.Entry
) -> None:
    plan = record.plan
    previous = state.get_unfinished_operation()
    is_upgrade_unfinished = previous is not None and not previous.is_rollback
    if (previous is not None) if plan.direction == "upgrade" else not is_upgrade_unfinished:
        raise JournalError(f"entry {entry.sequence} starts a {plan.direction} out of order")
    if plan.direction == "upgrade":
        state.platforms = {node.name: "old" for node in plan.nodes if node.strategy == "reboot"}
    state.operation = Operation(entry.sequence, plan, plan.policy, record.window_end, entry.time)


def _apply_to_operation(state: JournalState, operation: Operation, entry: records.Entry) -> None:
    record, time = entry.record, entry.time
    match record:
        case records.PolicyChanged(policy, window_end):
            operation.policy, operation.window_end = policy, window_end
        case records.StepStarted(step):
            operation.started_steps[step] = time
        case records.StepFinished(step):
            operation.finished_steps[step] = time
            operation.automatic_resume_count = 0
        case records.SoakStarted():
            operation.soak_started_at = time
        case records.SoakFinished(wave_index):
            if operation.soak_started_at is not None:
                operation.soak_s += time - operation.soak_started_at
            operation.wave_index, operation.soak_started_at = wave_index + 1, None
        case records.Paused():
            operation.paused_at = operation.paused_at if operation.pause else time
            operation.pause = record
        case records.Resumed(window_end):
            operation.automatic_resume_count += 1
            if entry.actor:
                operation.automatic_resume_count = 0
                operation.baselines.clear()  # The operator accepts the guests as they are.
            operation.end_pause(time)
            operation.window_end = window_end
        case records.ReadyToFinalize():
            operation.is_ready = True
        case records.FinalizeRequested(window_end):
            operation.is_finalize_requested, operation.window_end = True, window_end
        case records.OperationFinished(result):
            operation.end_pause(time)
            operation.result, operation.finished_at = result, time
            state.deferred_hosts.clear()
        case records.MaintenanceStarted(node):
            if node in state.maintenances:
                raise JournalError(f"entry {entry.sequence}: {node} is in maintenance already")
            state.maintenances[node] = Maintenance(
                record, operation.operation_id, time, record.baseline
            )
        case records.BaselineRecorded(node, baseline) if node not in state.maintenances:
            operation.baselines[node] = baseline
        case _:
            _apply_to_maintenance(state, operation, entry)


def _apply_to_maintenance(state: JournalState, operation: Operation, entry: records.Entry) -> None:
    record = entry.record
    node = getattr(record, "node", "")
    if (maintenance := state.maintenances.get(node)) is None:
        raise JournalError(f"entry {entry.sequence} needs {node} in maintenance: {record}")
    match record:
        case records.BaselineRecorded(_, baseline):
            maintenance.baseline = baseline
        case records.ActionStarted(_, action):
            if maintenance.pending:
                raise JournalError(f"entry {entry.sequence}: {maintenance.pending} is unfinished")
            maintenance.pending, maintenance.pending_since = record, entry.time
            maintenance.has_actions = True
            if action in ("install", "undo"):
                state.platforms[node] = "changing"
        case records.ActionFinished(_, action, step_id, outcome):
            if maintenance.pending is None or maintenance.pending.step_id != step_id:
                raise JournalError(f"entry {entry.sequence}: step {step_id} was not started")
            if outcome == "succeeded":
                maintenance.succeeded.add((action, maintenance.pending.release))
                if action in ("verify", "verify_undo"):
                    state.platforms[node] = "new" if action == "verify" else "old"
            maintenance.pending = None
        case records.NodeFailed(_, blockers):
            maintenance.failure = blockers
        case records.MaintenanceEnded(_, result):
            del state.maintenances[node]
            if result == "completed":
                operation.automatic_resume_count = 0
            if result == "completed" and maintenance.start.runs_guests:
                operation.completed_hosts.add(node)
                if maintenance.start.strategy != "reboot":
                    operation.baselines[node] = maintenance.baseline
