"""Decides when evidence is collected, when a soak may end, and how harm is reverted.

Apart from the waves, a soak follows:

    stage           briefly, to measure the past before anything changes
    expand          after the last such step, together with the next role's canaries
    role:PART       after one node of each hardware class, before any second one
    activate        before the hold
"""

import math

import msgspec

from hitless.orchestrator.control import actions
from hitless.orchestrator.control.analysis.analyzer import MAX_SAMPLE_AGE_S
from hitless.orchestrator.control.budgets import are_members_known
from hitless.orchestrator.control.builder import DecisionBuilder
from hitless.orchestrator.control.limits import Occupancy, forbids_restores, get_occupancy
from hitless.orchestrator.control.pauses import get_health
from hitless.orchestrator.control.signals import monitor_soak_signals
from hitless.orchestrator.control.withdrawals import has_leaving_node, withdraw_node
from hitless.orchestrator.driver import Blocker
from hitless.orchestrator.model import records
from hitless.orchestrator.model.blockers import get_subject_node
from hitless.orchestrator.model.parts import get_role_name
from hitless.orchestrator.model.plan import PlanStep
from hitless.orchestrator.model.policy import MAX_BASELINE_S
from hitless.orchestrator.model.state import JournalState, Operation
from hitless.orchestrator.planning.schedule import overlaps_next_canaries

EVIDENCE_INTERVAL_S = 1.0
_MISSING_EVIDENCE_TIMEOUT_S = 25.0
_INCONCLUSIVE_EVIDENCE_TIMEOUT_S = 60.0
_UNDECIDED_EVIDENCE_TIMEOUT_S = 300.0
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
            nodes = frozenset((*map(get_subject_node, blockers), *builder.observed.suspect_hosts))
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
    """Return whether the steps that follow the finished `step` may start."""
    operation = builder.operation
    if not is_soak_due(operation, step):
        return step.kind != "role" or not _awaits_expansion(operation, step.name)
    advance_step_soak(builder, step.name)
    is_soaking = step.name in operation.soaks.start_times
    return is_soaking and overlaps_next_canaries(operation.plan, step)


def _awaits_expansion(operation: Operation, name: str) -> bool:
    """Whether an expansion is soaking, which the step or wave `name` has not finished before."""
    is_earlier = name in operation.soaks.soaked_steps or name.startswith("expand:")
    return not is_earlier and any(s.startswith("expand:") for s in operation.soaks.start_times)


def is_soak_due(operation: Operation, step: PlanStep) -> bool:
    """Whether `step` affects all nodes at once, and its soak has not finished."""
    if step.kind not in ("stage", "expand", "activate"):
        return False
    if step.name in operation.soaks.start_times:
        return True
    if not operation.is_analyzed or step.name in operation.soaks.soaked_steps:
        return False
    if step.kind == "expand" and step.name in operation.soaks.attempted_steps:
        return True  # Harm has cancelled its soak, beside which the next step has started.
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
    # Only a server that has started during the soak needs the wall clock, which can jump.
    start_s = outcome.started.monotonic_s - max(outcome.started.unix_s - started_at, 0)
    start_s = builder.observed.soak_starts_s.get(started_at, start_s)
    end_s = start_s + get_soak_s(builder.operation, name)
    checked_s = math.inf
    is_elapsed = builder.is_due(end_s) and not _awaits_expansion(builder.operation, name)
    if is_elapsed and _require_evidence(builder, name, started_at):
        checked_s = _require_node_check(builder, check)
    elif (result := builder.get_outcome(check)) and result.value == ():  # The soak is extended.
        is_outdated = builder.now.monotonic_s - result.finished_s > _MAX_CHECK_AGE_S
        builder.discarded += [check] * is_outdated
    return monitor_soak_signals(builder, f"soak {name}", checked_s) and checked_s < math.inf


def _require_node_check(
    builder: DecisionBuilder, check: actions.Action[actions.NodeCheck]
) -> float:
    """Return when `check` has passed, or infinity."""
    fleet = builder.observed.fleet
    if all(map(fleet.is_unchanged_host, fleet.stale)):  # Any other node may have reverted.
        builder.require(check)
    outcome = builder.get_outcome(check)
    return outcome.finished_s if outcome and outcome.value == () else math.inf


def has_clear_evidence(builder: DecisionBuilder) -> bool:
    """Whether the evidence is recent and complete, and no test is undecided."""
    outcome = builder.get_outcome(_COLLECT)
    if outcome is None or (evidence := outcome.value) is None:
        return False
    for (node, metric), missing_s in evidence.missing_durations_s.items():
        if missing_s >= _MISSING_EVIDENCE_TIMEOUT_S:
            remedy = "`hitless set --soak 0s` skips all soaks"
            if owners := evidence.cordons.get(node):
                remedy = f"it is cordoned by {', '.join(owners)}, so uncordon or defer it"
            detail = f"the soak has no sample of {metric}; {remedy}"
            builder.blockers.append(Blocker("precondition_failed", f"{node}/{metric}", detail))
    for (node, metric), duration_s in evidence.undecided_durations_s.items():
        if duration_s >= _UNDECIDED_EVIDENCE_TIMEOUT_S:
            detail = (
                f"{metric} has been worse too often to pass, and too rarely to prove harm; wait,"
                " or roll back; `hitless set --soak 0s` skips all soaks"
            )
            builder.blockers.append(Blocker("precondition_failed", f"{node}/{metric}", detail))
    is_recent = builder.now.monotonic_s - outcome.finished_s <= MAX_SAMPLE_AGE_S
    return is_recent and not (evidence.missing_durations_s or evidence.undecided_durations_s)


def _require_evidence(builder: DecisionBuilder, name: str, started_at: float) -> bool:
    """Return whether the evidence lets the elapsed soak end, and is journaled."""
    if not builder.operation.is_analyzed:
        return True
    if (evidence := get_evidence(builder)) is None:
        return False
    is_clear = has_clear_evidence(builder)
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
        and is_clear
        and not evidence.inconclusive_durations_s
        and builder.require(actions.RecordEvidence(name, started_at))
    )


def revert_regression(builder: DecisionBuilder) -> bool:
    """Restore the harmed nodes and undo the harmful steps. Return whether any remains."""
    state, soaks = builder.state, builder.operation.soaks
    nodes = [node for node in soaks.list_nodes_to_restore() if node not in state.deferred_hosts]
    restoring = {node for node, item in state.maintenances.items() if item.harm and item.has_slot}
    awaited = (*nodes, *(restoring - state.deferred_hosts))
    is_rolling_back = not builder.operation.rolled_back_hosts.isdisjoint(awaited)
    # A restore lifts the halt of every drain, and a halted maintenance would keep its slot.
    if is_rolling_back or (builder.operation.is_halted and (nodes or restoring)):
        _withdraw_unchanged_nodes(builder)
    if not (soaks.harmed_nodes or soaks.harmful_steps):
        return is_rolling_back
    step = soaks.harmful_steps[0] if soaks.harmful_steps else None
    users = _list_schema_users(state) if step and step.startswith("expand:") else set()
    if users - {*nodes, *(state.maintenances.keys() - state.deferred_hosts)}:
        step = None  # A node that cannot be restored needs the expansion.
    if not forbids_restores(builder.operation):
        # The old release needs the old cap.
        if step != "activate" and not has_leaving_node(builder):
            _restore_next_node(builder, nodes)
        if step and not users:
            undo = actions.UndoStep(step)
            if builder.observe(undo):
                builder.propose(records.StepUndone(undo.subject))
            else:
                builder.repeat(undo, EVIDENCE_INTERVAL_S)
    return bool(nodes or step or is_rolling_back)


def _withdraw_unchanged_nodes(builder: DecisionBuilder) -> None:
    """Harm withdraws them without a record, until the operator resumes."""
    if not (builder.operation.soaks.has_harm or forbids_restores(builder.operation)):
        for maintenance in builder.state.maintenances.values():
            withdraw_node(builder, maintenance, "another node has to be restored")


def _list_schema_users(state: JournalState) -> set[str]:
    """Return the nodes that run the new release, or may."""
    return {node for node, _ in state.completed_releases} | state.maintenances.keys()


def _restore_next_node(builder: DecisionBuilder, nodes: list[str]) -> None:
    state, operation, constraints = builder.state, builder.operation, builder.observed.constraints
    if operation.policy.budgets and not are_members_known(builder):
        return
    occupancies: dict[str, Occupancy] = {}  # By part.
    for node in nodes:
        change = operation.soaks.find_restorable_change(node)
        assert change is not None
        if change.role not in occupancies:
            role = get_role_name(change.role)
            occupancies[change.role] = get_occupancy(state, role, runs_guests=change.runs_guests)
        occupancy = occupancies[change.role]
        if occupancy.is_full or change.rack in occupancy.full_racks or node in state.maintenances:
            continue
        strategy = state.get_restore_strategy(change)
        if strategy == "reboot" and node in operation.rolled_back_hosts and occupancy.active_count:
            continue  # No planner has found room for several drains.
        if wait := constraints.find_budget_wait(node):
            builder.blockers.append(wait.build_blocker(node))
        elif node not in constraints.blocked_nodes:
            builder.propose(msgspec.structs.replace(change, strategy=strategy, is_early=False))
            return


def _needs_evidence(builder: DecisionBuilder) -> bool:
    """A pause can last for hours, so canaries stay observed in it until harm restores them."""
    state, operation = builder.state, builder.operation
    finished_steps = operation.finished_steps
    if (pause := operation.pause) and (pause.needs_resume or operation.awaits_window):
        forbids_restore = any(item.reason in _REASONS_WITHOUT_EVIDENCE for item in pause.blockers)
        if (
            forbids_restore
            or operation.soaks.has_harm
            or not any(operation.soaks.canaries.values())
        ):
            return False
    waits_for_hosts = pause and all(  # That can take days, and no other host changes meanwhile.
        item.reason in ("host_waiting", "reboots_postponed")
        or (item.reason == "member_version_mismatch" and item.subject in state.deferred_hosts)
        for item in pause.blockers
    )
    if waits_for_hosts and not any(operation.soaks.canaries.values()):
        return False
    if not operation.is_analyzed or operation.awaits_finalize or "stage" not in finished_steps:
        return False
    return any(
        (step.kind == "role" and step.name not in finished_steps) or is_soak_due(operation, step)
        for step in operation.plan.steps
    )
