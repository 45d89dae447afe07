"""Decides which steps of the plan run, in dependency order, and what each does next."""

from collections.abc import Callable
from typing import TypeVar

from hitless.orchestrator.control import actions, soaks
from hitless.orchestrator.control.admission import admit_next_node
from hitless.orchestrator.control.canaries import needs_canary_soak
from hitless.orchestrator.control.draft import Draft
from hitless.orchestrator.control.limits import find_suspended_node, find_window_blocker, is_held
from hitless.orchestrator.control.pauses import CHECK_INTERVAL_S, is_healthy
from hitless.orchestrator.control.signals import require_step_signals
from hitless.orchestrator.control.surveys import is_fleet_known
from hitless.orchestrator.driver import Blocker
from hitless.orchestrator.model import records
from hitless.orchestrator.model.parts import get_role_name
from hitless.orchestrator.model.plan import PlanStep, StepKind

T = TypeVar("T")
# None while a step is in progress. Afterwards, the deferred hosts that keep it unfinished.
_Progress = tuple[Blocker, ...] | None
# These steps stay in force once finished: they change whatever differs from the target again.
# The driver repeats a backfill only if a node of the old release may have written behind it.
_NODE_KINDS = ("role", "last_node")
_CONVERGING_KINDS = ("preflight", "stage", *_NODE_KINDS, "migrate")
_KINDS_THAT_NEED_CONVERGENCE = ("activate", "commit_contract", "verify")
_PRECONDITION_INTERVAL_S = 5.0
_CONVERGENCE_INTERVAL_S = 30.0


def advance_steps(draft: Draft) -> None:
    operation = draft.operation
    results: dict[str, tuple[Blocker, ...]] = {}  # Of the steps that have nothing left to do.
    for step in operation.plan.steps:
        if (
            _may_follow(draft, step.after, results)
            and (result := _advance_step(draft, step)) is not None
            and soaks.require_step_soak(draft, step)
        ):
            results[step.name] = result
    if (
        len(results) == len(operation.plan.steps)
        and _may_follow(draft, tuple(results), results)
        and not (soaks.is_evidence_stopping(draft) or is_held(operation))
        and draft.observe(actions.ClearPreferredHosts("operation"))
    ):
        draft.propose(records.OperationFinished(operation.rules.result))


def _may_follow(
    draft: Draft, names: tuple[str, ...], results: dict[str, tuple[Blocker, ...]]
) -> bool:
    blockers: list[Blocker] = []
    for name in names:
        if name not in results:
            return False
        blockers += results[name]
    draft.blockers += blockers
    return not blockers


def _advance_step(draft: Draft, step: PlanStep) -> _Progress:
    finished_steps, name = draft.operation.finished_steps, step.name
    is_recorded = name in finished_steps
    if is_recorded and (step.kind not in _CONVERGING_KINDS or "commit_contract" in finished_steps):
        return ()
    commit = actions.CommitStart(name)
    if (outcome := draft.get_outcome(commit)) is None:
        has_passed = is_recorded or require_step_signals(draft, step)
        if has_passed and draft.may_start and not draft.is_running(commit):
            _start_step(draft, step, commit)
        return None
    result = _STEP_FUNCTIONS[step.kind](draft, step) if outcome.value else None
    if result == () and not is_recorded:
        draft.propose(records.StepFinished(name))
        return None
    return result


def _start_step(draft: Draft, step: PlanStep, commit: actions.CommitStart) -> None:
    operation = draft.operation
    if not _fits_window(draft, step):
        return
    is_changing_nodes = step.kind in _NODE_KINDS and step.name in operation.started_steps
    if _needs_convergence(step) and not is_changing_nodes and not _require_convergence(draft, step):
        return
    if step.name in operation.started_steps:
        draft.start(commit)
    else:
        draft.propose(records.StepStarted(step.name), commit)


def _fits_window(draft: Draft, step: PlanStep) -> bool:
    operation, duration_s = draft.operation, 0.0
    if step.name in operation.finished_steps or step.kind == "hold":
        return True
    if step.kind != "role" and step.name not in operation.started_steps:  # A role's is per node.
        duration_s = operation.plan.expected_durations_s.get(step.name, 0)
    if blocker := find_window_blocker(operation, draft.now.unix_s, step.name, duration_s):
        draft.blockers.append(blocker)
    return blocker is None


def _needs_convergence(step: PlanStep) -> bool:
    return step.ends_rollback or step.kind in _KINDS_THAT_NEED_CONVERGENCE


def _require_convergence(draft: Draft, step: PlanStep) -> bool:
    """Check the whole fleet again. If a node has changed since its step, that step reopens."""
    if not draft.require(actions.CheckHealth(step.name)):
        return False
    if step.ends_rollback and not draft.require(actions.VerifyPlatforms(step.name)):
        return False
    if step.kind not in _KINDS_THAT_NEED_CONVERGENCE:
        return True
    return bool(draft.require(actions.ConfirmFleet(step.name))) and _is_converged(draft)


def _is_converged(draft: Draft) -> bool:
    fleet = draft.observed.fleet
    return not (fleet.remaining or fleet.stale or draft.state.maintenances)


def _advance_preflight(draft: Draft, step: PlanStep) -> _Progress:
    operation = draft.operation
    if not (draft.require(actions.CheckRelease(step.name)) and is_fleet_known(draft)):
        return None
    if operation.is_ready or not operation.rules.requires_whole_fleet:
        return ()
    check = actions.CheckPreconditions(step.name)
    if blockers := draft.observe(check):
        draft.blockers += blockers
        draft.repeat(check, _PRECONDITION_INTERVAL_S)
        return None
    return blockers


def _advance_stage(draft: Draft, step: PlanStep) -> _Progress:
    """One role at a time, so that the first roles' successors start while the others are staged."""
    assert draft.observed.manifest is not None  # CheckRelease has found the bundle.
    for role in draft.observed.manifest.roles:
        if not draft.require(actions.StageRole(step.name, role)):
            return None
    return () if draft.require(actions.PreferChangedHosts(step.name)) else None


def _keeps_last_node(draft: Draft, part: str) -> bool:
    operation = draft.operation
    return f"last_node:{part}" not in operation.started_steps and any(
        step.kind == "last_node" and step.subject == part for step in operation.plan.steps
    )


def _advance_role(draft: Draft, step: PlanStep) -> _Progress:
    """The step ends when a survey finds nothing to do, since nodes can be added or reverted."""
    state, fleet, part = draft.state, draft.observed.fleet, step.subject
    backlog, role = fleet.backlogs[part], get_role_name(part)
    if backlog.waiting_count > _keeps_last_node(draft, part) or find_suspended_node(
        state, backlog.role
    ):
        admit_next_node(draft, backlog)
        return None
    if any(fleet.nodes[node].role == role for node in fleet.stale) or any(
        get_role_name(item.start.role) == role and node not in state.deferred_hosts
        for node, item in state.maintenances.items()
    ):
        return None
    if needs_canary_soak(draft.operation, part):
        soaks.advance_step_soak(draft, f"role:{part}")
    elif draft.observe(actions.SurveyNodes(f"role:{part}", part)):
        return _list_unfinished_nodes(draft, part)
    return None


def _list_unfinished_nodes(draft: Draft, part: str) -> _Progress:
    """The backlog of `part` is empty. Nothing confirms what a deferred host runs."""
    state, fleet, operation = draft.state, draft.observed.fleet, draft.operation

    def is_needed(node: str) -> bool:
        if node not in fleet.nodes or fleet.nodes[node].role != get_role_name(part):
            return False
        is_remaining = part in fleet.remaining.get(node, ()) or node in state.maintenances
        return is_remaining or operation.rules.requires_whole_fleet

    if unreachable := list(filter(is_needed, fleet.unreachable)):
        if not operation.rules.requires_whole_fleet:
            draft.blockers += (item for node in unreachable for item in fleet.unreachable[node])
        return None
    detail = f"is deferred, so release {operation.plan.target_release} is unconfirmed"
    deferred = sorted(filter(is_needed, state.deferred_hosts))
    return tuple(Blocker("member_version_mismatch", node, detail) for node in deferred)


def _advance_hold(draft: Draft, step: PlanStep) -> _Progress:
    if soaks.is_evidence_stopping(draft):
        return None
    if draft.operation.may_finalize:
        return ()
    if not draft.operation.is_ready:
        draft.propose(records.ReadyToFinalize())
    return None


def _advance_cloud(draft: Draft, step: PlanStep) -> _Progress:
    """Repeat the step's action until the driver reports that it is done."""
    action = actions.AdvanceStep(step.name, step)
    if action.is_interruptible and draft.is_running(action):
        # It may be waiting for a lock. The next run finds out whether it has committed.
        draft.is_due(
            draft.now.monotonic_s + max(draft.operation.window_end - draft.now.unix_s, 1e-3)
        )
        draft.ends_run |= not _fits_window(draft, step)
    if (result := draft.require(action)) is None:
        return None
    if result.is_done:
        return ()
    if result.lock_blockers:
        # Only another attempt can show that a lock is free, so attempts go on during the pause.
        draft.blockers += result.lock_blockers
        if not draft.is_running(action) and _may_retry_in_pause(draft, step):
            draft.repeat(action, CHECK_INTERVAL_S)
    elif draft.may_start and not draft.is_running(action) and _fits_window(draft, step):
        draft.start(action)
    return None


def _may_retry_in_pause(draft: Draft, step: PlanStep) -> bool:
    """An attempt can commit the step, so it needs all that the step's start has needed."""
    operation, pause = draft.operation, draft.operation.pause
    if pause is None or pause.needs_resume or operation.rollback_requested_by is not None:
        return False
    has_signals = step.name in operation.finished_steps or require_step_signals(draft, step)
    if not (_fits_window(draft, step) and has_signals and is_healthy(draft.observed)):
        return False
    if any(item.reason != "schema_lock_timeout" for item in pause.blockers):
        return False
    if step.ends_rollback and not _refresh_check(draft, actions.VerifyPlatforms(step.name)):
        return False
    if step.kind not in _KINDS_THAT_NEED_CONVERGENCE:
        return True
    return bool(_refresh_check(draft, actions.ConfirmFleet(step.name))) and _is_converged(draft)


def _refresh_check(draft: Draft, check: actions.Action[T]) -> T | None:
    """Return the value of `check` unless it is being repeated."""
    draft.repeat(check, _CONVERGENCE_INTERVAL_S)
    outcome = draft.get_outcome(check)
    return outcome.value if outcome and not draft.is_running(check) else None


_STEP_FUNCTIONS: dict[StepKind, Callable[[Draft, PlanStep], _Progress]] = {
    "preflight": _advance_preflight,
    "stage": _advance_stage,
    "role": _advance_role,
    "last_node": _advance_role,
    "hold": _advance_hold,
    "verify": lambda draft, step: (),  # Its start has required convergence.
    "expand": _advance_cloud,
    "migrate": _advance_cloud,
    "activate": _advance_cloud,
    "commit_contract": _advance_cloud,
    "contract": _advance_cloud,
    "deactivate": _advance_cloud,
    "undo_schema": _advance_cloud,
}
