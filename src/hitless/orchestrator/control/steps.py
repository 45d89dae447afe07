"""Decides which steps of the plan run, in dependency order, and what each does next."""

from collections.abc import Callable
from typing import TypeVar

from hitless.orchestrator.control import actions, ramp, soaks
from hitless.orchestrator.control.admission import admit_next_node
from hitless.orchestrator.control.builder import DecisionBuilder
from hitless.orchestrator.control.canaries import (
    has_waiting_canary,
    needs_canary_soak,
    require_migration_checks,
)
from hitless.orchestrator.control.early_drains import list_early_hosts
from hitless.orchestrator.control.fleet import Backlog
from hitless.orchestrator.control.limits import (
    find_suspended_node,
    find_window_blocker,
    is_paused_by_operator,
)
from hitless.orchestrator.control.pauses import CHECK_INTERVAL_S, is_healthy
from hitless.orchestrator.control.signals import require_step_signals
from hitless.orchestrator.control.surveys import is_fleet_known
from hitless.orchestrator.control.waits import keeps_last_node, list_waiting_nodes
from hitless.orchestrator.control.withdrawals import may_withdraw, withdraw_node
from hitless.orchestrator.driver import Blocker
from hitless.orchestrator.model import records
from hitless.orchestrator.model.parts import get_role_name
from hitless.orchestrator.model.plan import PlanStep, StepKind
from hitless.orchestrator.model.reboot_state import list_unrebooted_nodes

T = TypeVar("T")
# None while a step is in progress. Afterwards, the deferred or waiting nodes that leave it open.
_Progress = tuple[Blocker, ...] | None
# These steps stay in force once finished: they change whatever differs from the target again.
# The driver repeats a backfill only if a node of the old release may have written behind it.
_NODE_KINDS = ("role", "last_node")
_CONVERGING_KINDS = ("preflight", "stage", *_NODE_KINDS, "migrate")
_KINDS_THAT_NEED_CONVERGENCE = ("activate", "commit_contract", "verify")
_PRECONDITION_INTERVAL_S = 5.0
_CONVERGENCE_INTERVAL_S = 30.0


def advance_steps(builder: DecisionBuilder) -> None:
    operation = builder.operation
    results: dict[str, tuple[Blocker, ...]] = {}  # Of the steps that have nothing left to do.
    for step in operation.plan.steps:
        if (
            _may_follow(builder, step.after, results)
            and (result := _advance_step(builder, step)) is not None
            and soaks.require_step_soak(builder, step)
        ):
            results[step.name] = result
    if (
        len(results) == len(operation.plan.steps)
        and _may_follow(builder, tuple(results), results)
        and not (soaks.is_evidence_stopping(builder) or is_paused_by_operator(operation))
        and not builder.state.copies_ahead
        and builder.observe(actions.ClearPreferredHosts("operation"))
    ):
        builder.propose(records.OperationFinished(operation.rules.result))


def _may_follow(
    builder: DecisionBuilder, names: tuple[str, ...], results: dict[str, tuple[Blocker, ...]]
) -> bool:
    blockers: list[Blocker] = []
    for name in names:
        if name not in results:
            return False
        blockers += results[name]
    builder.blockers += blockers
    return not blockers


def _advance_step(builder: DecisionBuilder, step: PlanStep) -> _Progress:
    finished_steps, name = builder.operation.finished_steps, step.name
    is_recorded = name in finished_steps
    if is_recorded and (step.kind not in _CONVERGING_KINDS or "commit_contract" in finished_steps):
        return ()
    commit = actions.CommitStart(name)
    if (outcome := builder.get_outcome(commit)) is None:
        has_passed = is_recorded or require_step_signals(builder, step)
        if has_passed and builder.may_start and not builder.is_running(commit):
            _start_step(builder, step, commit)
        return None
    result = _STEP_FUNCTIONS[step.kind](builder, step) if outcome.value else None
    if result == () and not is_recorded:
        builder.propose(records.StepFinished(name))
        return None
    return result


def _start_step(builder: DecisionBuilder, step: PlanStep, commit: actions.CommitStart) -> None:
    operation = builder.operation
    if not _fits_window(builder, step):
        return
    is_changing_nodes = step.kind in _NODE_KINDS and step.name in operation.started_steps
    if (
        _needs_convergence(step)
        and not is_changing_nodes
        and not _require_convergence(builder, step)
    ):
        return
    if step.name in operation.started_steps:
        builder.start(commit)
    else:
        builder.propose(records.StepStarted(step.name), commit)


def _fits_window(builder: DecisionBuilder, step: PlanStep) -> bool:
    operation, duration_s = builder.operation, 0.0
    if step.name in operation.finished_steps or step.kind == "hold":
        return True
    if step.kind != "role" and step.name not in operation.started_steps:  # A role's is per node.
        duration_s = operation.plan.expected_durations_s.get(step.name, 0)
    if blocker := find_window_blocker(operation, builder.now.unix_s, step.name, duration_s):
        builder.blockers.append(blocker)
    return blocker is None


def _needs_convergence(step: PlanStep) -> bool:
    return step.ends_rollback or step.kind in _KINDS_THAT_NEED_CONVERGENCE


def _require_convergence(builder: DecisionBuilder, step: PlanStep) -> bool:
    """Check the whole fleet again. If a node has changed since its step, that step reopens."""
    if not builder.require(actions.CheckHealth(step.name)):
        return False
    if step.ends_rollback and not builder.require(actions.VerifyPlatforms(step.name)):
        return False
    if step.kind not in _KINDS_THAT_NEED_CONVERGENCE:
        return True
    return bool(builder.require(actions.ConfirmFleet(step.name))) and _is_converged(builder)


def _is_converged(builder: DecisionBuilder) -> bool:
    fleet = builder.observed.fleet
    return not (fleet.remaining or fleet.stale or builder.state.maintenances)


def _advance_preflight(builder: DecisionBuilder, step: PlanStep) -> _Progress:
    operation = builder.operation
    if not (builder.require(actions.CheckRelease(step.name)) and is_fleet_known(builder)):
        return None
    if operation.is_ready or not operation.rules.requires_whole_fleet:
        return ()
    check = actions.CheckPreconditions(step.name)
    if blockers := builder.observe(check):
        builder.blockers += blockers
        builder.repeat(check, _PRECONDITION_INTERVAL_S)
        return None
    return blockers


def _advance_stage(builder: DecisionBuilder, step: PlanStep) -> _Progress:
    """One role at a time, so that the first roles' successors start while the others are staged."""
    assert builder.observed.manifest is not None  # CheckRelease has found the bundle.
    for role in builder.observed.manifest.roles:
        if not builder.require(actions.StageRole(step.name, role)):
            return None
    return () if builder.require(actions.PreferChangedHosts(step.name)) else None


def _advance_role(builder: DecisionBuilder, step: PlanStep) -> _Progress:
    """The step ends when a survey finds nothing to do, since nodes can be added or reverted."""
    state, fleet, part = builder.state, builder.observed.fleet, step.subject
    backlog, role = fleet.backlogs[part], get_role_name(part)
    if not require_migration_checks(builder, backlog):
        return None
    has_remaining_node = backlog.remaining_count > keeps_last_node(builder.operation, part)
    awaits_canary = has_waiting_canary(builder.operation, backlog)
    if awaits_canary and _release_idle_nodes(builder, backlog):
        return None
    if not awaits_canary and (
        (has_remaining_node and backlog.ready_count)
        or find_suspended_node(state, backlog.role)
        or (backlog.role.runs_guests and list_early_hosts(state))
    ):
        admit_next_node(builder, backlog)
        return None
    if any(fleet.nodes[node].role == role for node in fleet.stale) or any(
        get_role_name(item.start.role) == role
        and node not in state.deferred_hosts
        and not (awaits_canary and item.is_suspended and item.has_actions)
        for node, item in state.maintenances.items()
    ):
        return None
    if backlog.role.runs_guests and ramp.is_rechecking_hosts(builder):
        return None
    if needs_canary_soak(builder.operation, part) and not awaits_canary:
        soaks.advance_step_soak(builder, f"role:{part}")
    elif has_remaining_node:
        return list_waiting_nodes(builder, backlog)
    elif builder.observe(actions.SurveyNodes(f"role:{part}", part)):
        return _list_unfinished_nodes(builder, part)
    return None


def _release_idle_nodes(builder: DecisionBuilder, backlog: Backlog) -> bool:
    """A canary waits, possibly for their budget. Return whether one of them leaves or goes on."""
    state, has_canary = builder.state, builder.operation.soaks.canaries.get(backlog.part)
    for item in state.maintenances.values():
        is_idle = item.start.role == backlog.part and (item.is_early or item.is_suspended)
        if is_idle and may_withdraw(builder, item):
            withdraw_node(builder, item, "a canary has to wait")
            return True
    if not has_canary and find_suspended_node(state, backlog.role):
        admit_next_node(builder, backlog)  # It has begun its change, so it becomes the canary.
        return True
    return False


def _list_unfinished_nodes(builder: DecisionBuilder, part: str) -> _Progress:
    """The backlog of `part` is empty. Nothing confirms what a deferred host runs."""
    state, fleet, operation = builder.state, builder.observed.fleet, builder.operation

    def is_needed(node: str) -> bool:
        if node not in fleet.nodes or fleet.nodes[node].role != get_role_name(part):
            return False
        is_remaining = part in fleet.remaining.get(node, ()) or node in state.maintenances
        return is_remaining or operation.rules.requires_whole_fleet

    if unreachable := list(filter(is_needed, fleet.unreachable)):
        if not operation.rules.requires_whole_fleet:
            builder.blockers += (item for node in unreachable for item in fleet.unreachable[node])
        return None
    detail = f"is deferred, so release {operation.plan.target_release} is unconfirmed"
    deferred = sorted(filter(is_needed, state.deferred_hosts))
    blockers = [Blocker("member_version_mismatch", node, detail) for node in deferred]
    role = fleet.backlogs[part].role
    is_postponing = operation.postpones_reboots and role.runs_guests and part == role.name
    unrebooted = filter(None, map(fleet.nodes.get, list_unrebooted_nodes(state, operation)))
    if is_postponing and any(node.role == role.name for node in unrebooted):
        detail = "the hosts are switched in place, and their reboots are postponed"
        blockers.append(Blocker("reboots_postponed", f"role:{part}", detail))
    return tuple(blockers)


def _advance_hold(builder: DecisionBuilder, step: PlanStep) -> _Progress:
    if soaks.is_evidence_stopping(builder):
        return None
    if builder.operation.may_finalize:
        return ()
    if not builder.operation.is_ready:
        builder.propose(records.ReadyToFinalize())
    return None


def _advance_cloud(builder: DecisionBuilder, step: PlanStep) -> _Progress:
    """Repeat the step's action until the driver reports that it is done."""
    action = actions.AdvanceStep(step.name, step)
    if action.is_interruptible and builder.is_running(action):
        # It may be waiting for a lock. The next run finds out whether it has committed.
        builder.is_due(
            builder.now.monotonic_s + max(builder.operation.window_end - builder.now.unix_s, 1e-3)
        )
        builder.ends_run |= not _fits_window(builder, step)
    if (result := builder.require(action)) is None:
        return None
    if result.is_done:
        return ()
    if result.lock_blockers:
        # Only another attempt can show that a lock is free, so attempts go on during the pause.
        builder.blockers += result.lock_blockers
        if not builder.is_running(action) and _may_retry_in_pause(builder, step):
            builder.repeat(action, CHECK_INTERVAL_S)
    elif builder.may_start and not builder.is_running(action) and _fits_window(builder, step):
        builder.start(action)
    return None


def _may_retry_in_pause(builder: DecisionBuilder, step: PlanStep) -> bool:
    """An attempt can commit the step, so it needs all that the step's start has needed."""
    operation, pause = builder.operation, builder.operation.pause
    if pause is None or pause.needs_resume or operation.rollback_requested_by is not None:
        return False
    has_signals = step.name in operation.finished_steps or require_step_signals(builder, step)
    if not (_fits_window(builder, step) and has_signals and is_healthy(builder.observed)):
        return False
    if any(item.reason != "schema_lock_timeout" for item in pause.blockers):
        return False
    if step.ends_rollback and not _refresh_check(builder, actions.VerifyPlatforms(step.name)):
        return False
    if step.kind not in _KINDS_THAT_NEED_CONVERGENCE:
        return True
    return bool(_refresh_check(builder, actions.ConfirmFleet(step.name))) and _is_converged(builder)


def _refresh_check(builder: DecisionBuilder, check: actions.Action[T]) -> T | None:
    """Return the value of `check` unless it is being repeated."""
    builder.repeat(check, _CONVERGENCE_INTERVAL_S)
    outcome = builder.get_outcome(check)
    return outcome.value if outcome and not builder.is_running(check) else None


_STEP_FUNCTIONS: dict[StepKind, Callable[[DecisionBuilder, PlanStep], _Progress]] = {
    "preflight": _advance_preflight,
    "stage": _advance_stage,
    "role": _advance_role,
    "last_node": _advance_role,
    "hold": _advance_hold,
    "verify": lambda builder, step: (),  # Its start has required convergence.
    "expand": _advance_cloud,
    "migrate": _advance_cloud,
    "activate": _advance_cloud,
    "commit_contract": _advance_cloud,
    "contract": _advance_cloud,
    "deactivate": _advance_cloud,
    "undo_schema": _advance_cloud,
}
