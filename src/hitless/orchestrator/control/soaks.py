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
from hitless.orchestrator.control.builder import DecisionBuilder
from hitless.orchestrator.control.limits import get_occupancy, is_paused_by_operator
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


def get_evidence(builder: DecisionBuilder) -> actions.Evidence | None:
    outcome = builder.get_outcome(_COLLECT)
    return outcome.value if outcome else None


def monitor_evidence(builder: DecisionBuilder) -> None:
    if _needs_evidence(builder):
        if builder.get_outcome(_STOP):
            builder.discarded.append(_STOP)
        if not builder.is_running(_STOP):
            health = get_health(builder.observed) or actions.Health()
            blockers = (item for item in health.blockers if item.reason == "member_unreachable")
            nodes = frozenset(map(get_subject_node, blockers))
            action = actions.CollectEvidence(_COLLECT.subject, nodes, health.kind == "outage")
            builder.repeat(action, EVIDENCE_INTERVAL_S)
    elif builder.state.may_have_probes and not builder.is_running(_COLLECT):
        outcome = builder.get_outcome(_STOP)
        if not (outcome and outcome.value):
            builder.repeat(_STOP, _RETRY_INTERVAL_S)


def is_evidence_stopping(builder: DecisionBuilder) -> bool:
    is_running = builder.is_running(_COLLECT) or builder.is_running(_STOP)
    return is_running and not _needs_evidence(builder)


def require_step_soak(builder: DecisionBuilder, step: PlanStep) -> bool:
    """Return whether the finished `step` needs no further soak."""
    if is_soak_due(builder.operation, step):
        advance_step_soak(builder, step.name)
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


def advance_step_soak(builder: DecisionBuilder, step: str) -> None:
    started_at = builder.operation.soaks.start_times.get(step)
    if started_at is None:
        if builder.may_start:
            builder.propose(records.StepSoakStarted(step))
    elif may_end_soak(builder, step, started_at, actions.CheckChangedNodes(step, started_at)):
        builder.propose(records.StepSoakFinished(step))


def may_end_soak(
    builder: DecisionBuilder, name: str, started_at: float, check: actions.Action[actions.NodeCheck]
) -> bool:
    """Every soak ends on its time, then the evidence, then `check`, then fresh signals."""
    commit = actions.CommitSoakStart(name, started_at)
    if not (builder.require(commit) and (outcome := builder.get_outcome(commit))):
        return False
    # Only the part before this leader is measured by the wall clock, which can jump.
    earlier_s = max(outcome.started.unix_s - started_at, 0)
    end_s = outcome.started.monotonic_s - earlier_s + get_soak_s(builder.operation, name)
    checked_s = math.inf
    if builder.is_due(end_s) and _require_evidence(builder, name, started_at):
        checked_s = _require_node_check(builder, check)
    elif (result := builder.get_outcome(check)) and result.value == ():  # The soak is extended.
        is_outdated = builder.now.monotonic_s - result.finished_s > _MAX_CHECK_AGE_S
        builder.discarded += [check] * is_outdated
    return monitor_soak_signals(builder, f"soak {name}", checked_s) and checked_s < math.inf


def _require_node_check(
    builder: DecisionBuilder, check: actions.Action[actions.NodeCheck]
) -> float:
    """Return when `check` has passed, or infinity."""
    if not builder.observed.fleet.stale:  # One of them may have reverted.
        builder.require(check)
    outcome = builder.get_outcome(check)
    return outcome.finished_s if outcome and outcome.value == () else math.inf


def _require_evidence(builder: DecisionBuilder, name: str, started_at: float) -> bool:
    """Return whether the evidence lets the elapsed soak end, and is journaled."""
    if not builder.operation.is_analyzed:
        return True
    if (evidence := get_evidence(builder)) is None:
        return False
    for (node, metric), missing_s in evidence.missing_durations_s.items():
        if missing_s >= _MISSING_EVIDENCE_TIMEOUT_S:
            remedy = "`hitless set --soak 0s` skips all soaks"
            if owners := evidence.cordons.get(node):
                remedy = f"it is cordoned by {', '.join(owners)}, so uncordon or defer it"
            detail = f"the soak has no sample of {metric}; {remedy}"
            builder.blockers.append(Blocker("precondition_failed", f"{node}/{metric}", detail))
    for (node, metric), duration_s in evidence.inconclusive_durations_s.items():
        if duration_s >= _INCONCLUSIVE_EVIDENCE_TIMEOUT_S:
            detail = (
                f"{metric} is too noisy to tell a gross defect from load; reduce the load,"
                " or roll back; `hitless set --soak 0s` skips all soaks"
            )
            builder.blockers.append(Blocker("precondition_failed", f"{node}/{metric}", detail))
    min_observation_s = min(get_soak_s(builder.operation, name), _MIN_OBSERVATION_S)
    return bool(
        builder.may_start
        and evidence.observed_s >= min_observation_s
        and evidence.sampled_durations_s.get(started_at, math.inf) >= min_observation_s
        and not (evidence.missing_durations_s or evidence.is_undecided)
        and not evidence.inconclusive_durations_s
        and builder.require(actions.RecordEvidence(name, started_at))
    )


def revert_regression(builder: DecisionBuilder) -> bool:
    """Restore the harmed nodes and undo the harmful steps. Return whether any remains."""
    state, soaks = builder.state, builder.operation.soaks
    if not (soaks.harmed_nodes or soaks.harmful_steps):
        return False
    nodes = [node for node in soaks.list_nodes_to_restore() if node not in state.deferred_hosts]
    if not is_paused_by_operator(builder.operation):
        for node in nodes:
            _restore_node(builder, soaks.changes[node])
        if soaks.harmful_steps:
            undo = actions.UndoStep(soaks.harmful_steps[0])
            if builder.observe(undo):
                builder.propose(records.StepUndone(undo.subject))
            else:
                builder.repeat(undo, EVIDENCE_INTERVAL_S)
    return bool(nodes or soaks.harmful_steps)


def _restore_node(builder: DecisionBuilder, change: records.MaintenanceStarted) -> None:
    role = get_role_name(change.role)
    occupancy = get_occupancy(builder.state, role, runs_guests=change.runs_guests)
    has_slot = not (occupancy.is_full or change.rack in occupancy.full_racks)
    if has_slot and change.node not in builder.state.maintenances:
        if change.runs_guests and change.strategy == "switch":  # Any guest may have arrived since.
            change = msgspec.structs.replace(change, strategy="partial_drain")
        builder.propose(change)


def _needs_evidence(builder: DecisionBuilder) -> bool:
    """A pause can last for hours, so canaries stay observed in it until harm restores them."""
    operation, finished_steps = builder.operation, builder.operation.finished_steps
    if (pause := operation.pause) and pause.needs_resume:
        forbids_restore = any(item.reason in _REASONS_WITHOUT_EVIDENCE for item in pause.blockers)
        if (
            forbids_restore
            or operation.soaks.has_harm
            or not any(operation.soaks.canaries.values())
        ):
            return False
    if not operation.is_analyzed or operation.awaits_finalize or "stage" not in finished_steps:
        return False
    return any(
        (step.kind == "role" and step.name not in finished_steps) or is_soak_due(operation, step)
        for step in operation.plan.steps
    )
