"""Decides which nodes are observed, and which findings about them block the operation."""

from hitless.orchestrator.control import actions
from hitless.orchestrator.control.builder import DecisionBuilder
from hitless.orchestrator.control.pauses import CHECK_INTERVAL_S, get_health, is_healthy
from hitless.orchestrator.control.retries import get_remaining_delay_s
from hitless.orchestrator.driver import Blocker

# A listing is one request to the driver. It finds the nodes that have joined or reverted.
_RUNNING_LISTING_INTERVAL_S = 30.0
_IDLE_LISTING_INTERVAL_S = 5.0


def observe_fleet(builder: DecisionBuilder) -> None:
    """Survey the fleet once. From then on, ask only the stale and the unreachable nodes."""
    operation, fleet, health = (
        builder.operation,
        builder.observed.fleet,
        get_health(builder.observed),
    )
    if (outcome := builder.get_outcome(actions.SURVEY_FLEET)) is None:
        is_stopped = operation.pause is not None and operation.pause.needs_resume
        is_stopped &= not (operation.policy.budgets and operation.soaks.harmed_nodes)
        if health and health.kind == "findings" and not is_stopped:
            builder.start(actions.SURVEY_FLEET)
        return
    if outcome.value is None:
        return
    is_idle = operation.pause or operation.awaits_finalize
    interval_s = _IDLE_LISTING_INTERVAL_S if is_idle else _RUNNING_LISTING_INTERVAL_S
    builder.repeat(actions.LIST_MEMBERS, interval_s)
    if names := tuple(
        node
        for node, is_requested in fleet.stale.items()
        if not (is_requested or builder.is_running(actions.MaintainNode(node)))
        and node not in builder.observed.suspect_hosts
        and _is_retry_due(builder, node)
    ):
        builder.start(actions.ObserveNodes("survey", fleet.revision, names))
    if fleet.unreachable:
        retry = actions.ObserveNodes("survey", None, tuple(fleet.unreachable))
        builder.repeat(retry, CHECK_INTERVAL_S)
    if is_healthy(builder.observed):  # Otherwise the members' findings name the cause.
        builder.blockers += list_fleet_blockers(builder)


def _is_retry_due(builder: DecisionBuilder, node: str) -> bool:
    """A restored host stays stale until then, which keeps it out of its backlog."""
    delay_s = get_remaining_delay_s(builder.operation, node, builder.now.unix_s)
    return builder.is_due(builder.now.monotonic_s + delay_s)


def is_fleet_known(builder: DecisionBuilder) -> bool:
    """Whether the fleet is surveyed, listed since the latest resume, and blocks nothing."""
    survey = builder.get_outcome(actions.SURVEY_FLEET)
    is_listed = builder.get_outcome(actions.LIST_MEMBERS) is not None
    return bool(survey and survey.value and is_listed and not list_fleet_blockers(builder))


def list_fleet_blockers(builder: DecisionBuilder) -> list[Blocker]:
    operation, fleet = builder.operation, builder.observed.fleet
    is_committed = "commit_contract" in operation.finished_steps
    if not operation.rules.requires_whole_fleet or operation.awaits_finalize or is_committed:
        return []
    groups = (*fleet.unreachable.values(), *fleet.mismatches.values())
    return [blocker for blockers in groups for blocker in blockers]
