"""Decides when evidence is collected, when a soak may end, and how harm is reverted.

Apart from the waves, a soak follows:

    stage           briefly, to measure the past before anything changes
    expand          after the last such step, since the schema is shared by all nodes
    role:PART       after one node of each hardware class, before any second one
    activate        before the hold
"""

import math

import msgspec

from hitless.orchestrator.control import actions
from hitless.orchestrator.control.draft import Draft
from hitless.orchestrator.control.limits import get_occupancy, is_held
from hitless.orchestrator.control.pauses import get_health
from hitless.orchestrator.control.signals import monitor_soak_signals
from hitless.orchestrator.driver import Blocker
from hitless.orchestrator.model import records
from hitless.orchestrator.model.blockers import get_subject_node
from hitless.orchestrator.model.parts import get_role_name
from hitless.orchestrator.model.plan import PlanStep
from hitless.orchestrator.model.policy import MAX_BASELINE_S
from hitless.orchestrator.model.state import Operation

EVIDENCE_INTERVAL_S = 1.0
_MISSING_EVIDENCE_TIMEOUT_S = 25.0
_INCONCLUSIVE_EVIDENCE_TIMEOUT_S = 60.0
# A new leader has none of the earlier samples, so it observes this much of a soak itself.
_MIN_OBSERVATION_S = 60.0
_RETRY_INTERVAL_S = 5.0
_MAX_CHECK_AGE_S = 15.0
_REASONS_WITHOUT_EVIDENCE = ("operator_hold", "journal_restored")
_COLLECT = actions.CollectEvidence("analysis")
_STOP = actions.StopEvidence("analysis")


def get_soak_s(operation: Operation, step: str) -> float:
    soak_s = operation.policy.soak_s
    return min(soak_s, MAX_BASELINE_S) if step == "stage" else soak_s


def get_evidence(draft: Draft) -> actions.Evidence | None:
    outcome = draft.get_outcome(_COLLECT)
    return outcome.value if outcome else None


def monitor_evidence(draft: Draft) -> None:
    if _needs_evidence(draft):
        if draft.get_outcome(_STOP):
            draft.discarded.append(_STOP)
        if not draft.is_running(_STOP):
            health = get_health(draft.observed) or actions.Health()
            blockers = (item for item in health.blockers if item.reason == "member_unreachable")
            nodes = frozenset(map(get_subject_node, blockers))
            action = actions.CollectEvidence(_COLLECT.subject, nodes, health.kind == "outage")
            draft.repeat(action, EVIDENCE_INTERVAL_S)
    elif draft.state.may_have_probes and not draft.is_running(_COLLECT):
        outcome = draft.get_outcome(_STOP)
        if not (outcome and outcome.value):
            draft.repeat(_STOP, _RETRY_INTERVAL_S)


def is_evidence_stopping(draft: Draft) -> bool:
    is_running = draft.is_running(_COLLECT) or draft.is_running(_STOP)
    return is_running and not _needs_evidence(draft)


def require_step_soak(draft: Draft, step: PlanStep) -> bool:
    """Return whether the finished `step` needs no further soak."""
    if is_soak_due(draft.operation, step):
        advance_step_soak(draft, step.name)
        return False
    return True


def is_soak_due(operation: Operation, step: PlanStep) -> bool:
    """Whether `step` affects all nodes at once, and its soak has not finished."""
    if step.kind not in ("stage", "expand", "activate"):
        return False
    if step.name in operation.soaks.start_times:
        return True
    if not operation.is_analyzed or step.name in operation.soaks.soaked_steps:
        return False
    # A later step has started if the operation passed this one without soaks.
    return not any(
        other.name in operation.started_steps or other.kind == step.kind
        for other in operation.plan.steps
        if step.name in other.after
    )


def advance_step_soak(draft: Draft, step: str) -> None:
    started_at = draft.operation.soaks.start_times.get(step)
    if started_at is None:
        if draft.may_start:
            draft.propose(records.StepSoakStarted(step))
    elif may_end_soak(draft, step, started_at, actions.CheckChangedNodes(step, started_at)):
        draft.propose(records.StepSoakFinished(step))


def may_end_soak(
    draft: Draft, name: str, started_at: float, check: actions.Action[actions.NodeCheck]
) -> bool:
    """Every soak ends on its time, then the evidence, then `check`, then fresh signals."""
    commit = actions.CommitSoakStart(name, started_at)
    if not (draft.require(commit) and (outcome := draft.get_outcome(commit))):
        return False
    # Only the part before this leader is measured by the wall clock, which can jump.
    earlier_s = max(outcome.started.unix_s - started_at, 0)
    end_s = outcome.started.monotonic_s - earlier_s + get_soak_s(draft.operation, name)
    checked_s = math.inf
    if draft.is_due(end_s) and _require_evidence(draft, name, started_at):
        checked_s = _require_node_check(draft, check)
    elif (result := draft.get_outcome(check)) and result.value == ():  # The soak is extended.
        is_outdated = draft.now.monotonic_s - result.finished_s > _MAX_CHECK_AGE_S
        draft.discarded += [check] * is_outdated
    return monitor_soak_signals(draft, f"soak {name}", checked_s) and checked_s < math.inf


def _require_node_check(draft: Draft, check: actions.Action[actions.NodeCheck]) -> float:
    """Return when `check` has passed, or infinity."""
    if not draft.observed.fleet.stale:  # One of them may have reverted.
        draft.require(check)
    outcome = draft.get_outcome(check)
    return outcome.finished_s if outcome and outcome.value == () else math.inf


def _require_evidence(draft: Draft, name: str, started_at: float) -> bool:
    """Return whether the evidence lets the elapsed soak end, and is journaled."""
    if not draft.operation.is_analyzed:
        return True
    if (evidence := get_evidence(draft)) is None:
        return False
    for (node, metric), missing_s in evidence.missing_durations_s.items():
        if missing_s >= _MISSING_EVIDENCE_TIMEOUT_S:
            remedy = "`hitless set --soak 0s` skips all soaks"
            if owners := evidence.cordons.get(node):
                remedy = f"it is cordoned by {', '.join(owners)}, so uncordon or defer it"
            detail = f"the soak has no sample of {metric}; {remedy}"
            draft.blockers.append(Blocker("precondition_failed", f"{node}/{metric}", detail))
    for (node, metric), duration_s in evidence.inconclusive_durations_s.items():
        if duration_s >= _INCONCLUSIVE_EVIDENCE_TIMEOUT_S:
            detail = (
                f"{metric} is too noisy to tell a gross defect from load; reduce the load,"
                " or roll back; `hitless set --soak 0s` skips all soaks"
            )
            draft.blockers.append(Blocker("precondition_failed", f"{node}/{metric}", detail))
    min_observation_s = min(get_soak_s(draft.operation, name), _MIN_OBSERVATION_S)
    return bool(
        draft.may_start
        and evidence.observed_s >= min_observation_s
        and evidence.sampled_durations_s.get(started_at, math.inf) >= min_observation_s
        and not (evidence.missing_durations_s or evidence.is_undecided)
        and not evidence.inconclusive_durations_s
        and draft.require(actions.RecordEvidence(name, started_at))
    )


def revert_harm(draft: Draft) -> bool:
    """Restore the harmed nodes and undo the harmful steps. Return whether any remains."""
    state, soaks = draft.state, draft.operation.soaks
    if not (soaks.harmed_nodes or soaks.harmful_steps):
        return False
    nodes = [node for node in soaks.list_nodes_to_restore() if node not in state.deferred_hosts]
    if not is_held(draft.operation):
        for node in nodes:
            _restore_node(draft, soaks.changes[node])
        if soaks.harmful_steps:
            undo = actions.UndoStep(soaks.harmful_steps[0])
            if draft.observe(undo):
                draft.propose(records.StepUndone(undo.subject))
            else:
                draft.repeat(undo, EVIDENCE_INTERVAL_S)
    return bool(nodes or soaks.harmful_steps)


def _restore_node(draft: Draft, change: records.MaintenanceStarted) -> None:
    role = get_role_name(change.role)
    occupancy = get_occupancy(draft.state, role, runs_guests=change.runs_guests)
    has_slot = not (occupancy.is_full or change.rack in occupancy.full_racks)
    if has_slot and change.node not in draft.state.maintenances:
        if change.runs_guests and change.strategy == "switch":  # Any guest may have arrived since.
            change = msgspec.structs.replace(change, strategy="partial_drain")
        draft.propose(change)


def _needs_evidence(draft: Draft) -> bool:
    """A pause can last for hours, so canaries stay observed in it until harm restores them."""
    operation, finished_steps = draft.operation, draft.operation.finished_steps
    if (pause := operation.pause) and pause.needs_resume:
        forbids_restore = any(item.reason in _REASONS_WITHOUT_EVIDENCE for item in pause.blockers)
        if (
            forbids_restore
            or operation.soaks.has_harm
            or not any(operation.soaks.canaries.values())
        ):
            return False
    if not operation.is_analyzed or operation.is_holding or "stage" not in finished_steps:
        return False
    return any(
        (step.kind == "role" and step.name not in finished_steps) or is_soak_due(operation, step)
        for step in operation.plan.steps
    )
