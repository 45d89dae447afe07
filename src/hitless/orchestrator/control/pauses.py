"""Decides when the health is checked, when blockers become a pause, and when a pause ends."""

import collections
from collections.abc import Collection, Container, Iterable

from hitless.orchestrator.control.actions import CheckHealth, Health
from hitless.orchestrator.control.builder import DecisionBuilder
from hitless.orchestrator.control.deferrals import add_refusal, decide_deferral
from hitless.orchestrator.control.limits import has_active_job
from hitless.orchestrator.control.observations import Failure, JobObservations, RunObservations
from hitless.orchestrator.driver import Blocker, Member, PauseReason
from hitless.orchestrator.model import records
from hitless.orchestrator.model.blockers import LastingBlocker, get_subject_node
from hitless.orchestrator.model.policy import CLOUD_RETRY_S
from hitless.orchestrator.model.state import JournalState, Operation
from hitless.orchestrator.planning.planner import build_rollback_steps

CHECK_INTERVAL_S = 1.0
MAX_BLOCKER_COUNT = 200  # In one pause.
MAX_AUTOMATIC_RESUME_COUNT = 8  # Without progress in between.
MONITOR_HEALTH = CheckHealth("health monitor")
# How long a finding must last to become a pause. Nothing new starts meanwhile. After a database
# failover the API and all members need some seconds to reconnect, which is no reason to pause.
_SINGLE_NODE_CONFIRMATION_S = 2.0
_CLOUD_CONFIRMATION_S = 10.0
_MIN_OUTAGE_RETRY_INTERVAL_S = 0.02
# Longer than a member stays "reachable" after its last heartbeat, so that a pause does not flap.
_MIN_PAUSE_S = 5.0
_ROLLBACK_RETRY_TIMEOUT_S = 20.0  # For the operator's client, which repeats a failed command.
_REASONS_THAT_NEED_RESUME: frozenset[PauseReason] = frozenset(
    ("step_failed", "guest_probe_failed", "operator_hold", "journal_restored")
)


def get_health(observed: RunObservations) -> Health | None:
    return observed.health.value if observed.health else None


def is_healthy(observed: RunObservations) -> bool:
    health = get_health(observed)
    return health is not None and not health.blockers


def list_findings(observed: RunObservations) -> tuple[Blocker, ...]:
    """Return the health check's blockers, except those of an outage that may be a failover."""
    health = get_health(observed)
    if health is None or (health.kind == "outage" and not _is_confirmed(observed)):
        return ()
    return health.blockers


def is_restoring_dependencies(operation: Operation) -> bool:
    """Whether a reordered rollback has yet to restore the roles that the others depend on."""
    return operation.is_reordered and any(
        step.after == ("deactivate",) and step.name not in operation.finished_steps
        for step in operation.plan.steps
    )


def is_exempt(
    state: JournalState, operation: Operation, member: Member, changing_nodes: set[str]
) -> bool:
    """Whether the unreachable `member` is no reason to pause."""
    plan, pause = operation.plan, operation.pause
    if member.node in state.deferred_hosts or is_restoring_dependencies(operation):
        return True
    subject = f"{member.node}/{member.component}"
    if pause and any(blocker.subject == subject for blocker in pause.blockers):
        return False  # A step needs it, so the pause lasts until it is back.
    if member.node in changing_nodes or member.release in plan.replaced_releases:
        return True
    return operation.rules.tolerates_source_failures and (
        member.release == plan.source_release
        or any(get_subject_node(blocker) == member.node for blocker in plan.blockers)
    )


def get_pause_to_check(operation: Operation, unix_s: float) -> records.Paused | None:
    """Return the pause if a health check that starts at `unix_s` may end it."""
    pause = operation.pause
    is_old = abs(unix_s - operation.paused_at) >= _MIN_PAUSE_S  # The wall clock can jump back.
    return pause if pause and not pause.needs_resume and is_old else None


def merge_failures(operation: Operation, failures: Iterable[Failure]) -> records.Paused | None:
    """Return the pause that includes `failures`, or None if the current one does."""
    current = operation.pause or records.Paused((), needs_resume=False)
    merged = _index_blockers(current.blockers)
    needs_resume, lasting = current.needs_resume, list[Blocker]()
    for failure in failures:
        needs_resume |= failure.needs_operator
        for blocker in failure.blockers:
            needs_resume |= blocker.reason in _REASONS_THAT_NEED_RESUME
            if blocker.reason == "window_closing":
                needs_resume |= operation.find_next_window(operation.window_end) is None
            needs_resume |= isinstance(blocker, LastingBlocker)
            key = blocker.reason, blocker.subject
            merged.setdefault(key, Blocker(*key, blocker.detail))
            if failure.needs_operator or isinstance(blocker, LastingBlocker):
                lasting.append(merged[key])
    pause = records.Paused(_limit_blockers(merged.values(), set(lasting)), needs_resume)
    return pause if pause != current else None


def _limit_blockers(
    blockers: Collection[Blocker], lasting: Container[Blocker] = ()
) -> tuple[Blocker, ...]:
    """Keep every reason, and those that need an operator before any that may end by itself."""
    if len(blockers) <= MAX_BLOCKER_COUNT:
        return tuple(blockers)

    def is_transient(item: Blocker) -> bool:
        return item.reason not in _REASONS_THAT_NEED_RESUME and item not in lasting

    ranks, counts = {}, collections.Counter[str]()
    for item in sorted(blockers, key=is_transient):
        index = counts[item.reason]
        ranks[item] = index > 0, is_transient(item), index
        counts[item.reason] += 1
    kept = set(sorted(ranks, key=ranks.__getitem__)[:MAX_BLOCKER_COUNT])
    return tuple(item for item in ranks if item in kept)


def monitor_health(builder: DecisionBuilder) -> None:
    observed, interval_s = builder.observed, CHECK_INTERVAL_S
    if (outcome := builder.get_outcome(MONITOR_HEALTH)) and outcome.value is None:
        return  # Its exception has paused the operation.
    if outcome and (health := get_health(observed)) and health.blockers:
        interval_s /= 2
        if health.kind == "outage":  # An exponential backoff.
            outage_s = outcome.finished_s - observed.unhealthy_since_s
            interval_s = min(max(outage_s, _MIN_OUTAGE_RETRY_INTERVAL_S), interval_s)
    builder.repeat(MONITOR_HEALTH, interval_s)


def decide_pause(builder: DecisionBuilder, jobs: JobObservations) -> records.Record | None:
    """Return the record that starts, changes or ends the pause. Call it after the steps."""
    operation, observed = builder.operation, builder.observed
    # `roll_back` suspends the run meanwhile, so the command has failed, or its leader.
    actor = operation.rollback_requested_by
    if actor is not None and builder.is_due(observed.started_s + _ROLLBACK_RETRY_TIMEOUT_S):
        detail = "requested a rollback, which did not start; repeat `hitless rollback`"
        builder.blockers.append(Blocker("operator_hold", actor, detail))
    health, findings = get_health(observed), tuple[Blocker, ...]()
    if health and _is_confirmed(observed) and not operation.awaits_finalize:
        if health.has_failed_dependency and observed.manifest and not observed.failures:
            # A successor cannot register through a failed role, so its dependents cannot switch.
            steps = build_rollback_steps(
                observed.manifest,
                dependencies_first=True,
                attempted_steps=builder.state.attempted_steps,
            )
            names = {step.name for step in operation.plan.steps}  # It may have no schema step.
            return records.StepsReordered(tuple(step for step in steps if step.name in names))
        findings = health.blockers[:MAX_BLOCKER_COUNT]
    pause, failures = None, list[Failure]()
    if findings or builder.blockers or observed.failures:
        failures = [*observed.failures, Failure((*findings, *builder.blockers))]
        pause = merge_failures(operation, failures)
    merged = pause or operation.pause
    is_stopped = merged and merged.needs_resume
    if not is_stopped and (deferral := decide_deferral(builder, failures)):
        return deferral  # The next decision has the other hosts.
    if pause:
        return add_refusal(builder, pause)
    if health and operation.pause and health.checked_pause is operation.pause:
        return _decide_transient_pause(builder, operation.pause, health, jobs)
    return None


def _decide_transient_pause(
    builder: DecisionBuilder, pause: records.Paused, health: Health, jobs: JobObservations
) -> records.Record | None:
    operation = builder.operation
    is_last_window = operation.find_next_window(builder.now.unix_s) is None
    if operation.is_window_closed and is_last_window:  # The schedule has changed, or has passed.
        return records.Paused(pause.blockers, needs_resume=True)
    blockers = (
        *health.blockers[:MAX_BLOCKER_COUNT],
        *builder.blockers,
        *health.node_agent_blockers,
    )
    if current := _index_blockers(_limit_blockers(_index_blockers(blockers).values())):
        if current.keys() == _index_blockers(pause.blockers).keys():
            return None
        return add_refusal(builder, records.Paused(tuple(current.values()), needs_resume=False))
    if has_active_job(builder.state, jobs):
        return None
    if operation.automatic_resume_count >= MAX_AUTOMATIC_RESUME_COUNT:
        return records.Paused(pause.blockers, needs_resume=True)
    if builder.now.unix_s > operation.window_end and not operation.awaits_finalize:
        closed = Blocker("window_closing", "window", "the window ended during the pause")
        return records.Paused((closed,), needs_resume=is_last_window)
    return records.Resumed(operation.window_end)


def _is_confirmed(observed: RunObservations) -> bool:
    """Whether the latest health check has blockers, and they have lasted long enough."""
    outcome = observed.health
    if not (outcome and (health := outcome.value) and health.blockers):
        return False
    node = get_subject_node(health.blockers[0])
    if health.kind != "findings":
        delay_s = CLOUD_RETRY_S if health.kind == "outage" else 0
    elif all(
        item.reason == "member_unreachable" and get_subject_node(item) == node
        for item in health.blockers
    ):
        delay_s = _SINGLE_NODE_CONFIRMATION_S
    else:
        delay_s = _CLOUD_CONFIRMATION_S
    return outcome.finished_s - observed.unhealthy_since_s >= delay_s


def _index_blockers(blockers: Iterable[Blocker]) -> dict[tuple[PauseReason, str], Blocker]:
    return {(item.reason, item.subject): item for item in blockers}
