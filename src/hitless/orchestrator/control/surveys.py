"""Decides which nodes are observed, and which findings about them block the operation."""

from hitless.orchestrator.control import actions
from hitless.orchestrator.control.draft import Draft
from hitless.orchestrator.control.pauses import CHECK_INTERVAL_S, get_health, is_healthy
from hitless.orchestrator.driver import Blocker

# A listing is one request to the driver. It finds the nodes that have joined or reverted.
_RUNNING_LISTING_INTERVAL_S = 30.0
_IDLE_LISTING_INTERVAL_S = 5.0


def observe_fleet(draft: Draft) -> None:
    """Survey the fleet once. From then on, ask only the stale and the unreachable nodes."""
    operation, fleet, health = draft.operation, draft.observed.fleet, get_health(draft.observed)
    if (outcome := draft.get_outcome(actions.SURVEY_FLEET)) is None:
        is_stopped = operation.pause is not None and operation.pause.needs_resume
        if health and health.kind == "findings" and not is_stopped:
            draft.start(actions.SURVEY_FLEET)
        return
    if outcome.value is None:
        return
    is_idle = operation.pause or operation.is_holding
    interval_s = _IDLE_LISTING_INTERVAL_S if is_idle else _RUNNING_LISTING_INTERVAL_S
    draft.repeat(actions.LIST_MEMBERS, interval_s)
    if names := tuple(
        node
        for node, is_requested in fleet.stale.items()
        if not (is_requested or draft.is_running(actions.MaintainNode(node)))
    ):
        draft.start(actions.ObserveNodes("survey", fleet.revision, names))
    if fleet.unreachable:
        retry = actions.ObserveNodes("survey", None, tuple(fleet.unreachable))
        draft.repeat(retry, CHECK_INTERVAL_S)
    if is_healthy(draft.observed):  # Otherwise the members' findings name the cause.
        draft.blockers += list_fleet_blockers(draft)


def is_fleet_known(draft: Draft) -> bool:
    """Whether the fleet is surveyed, listed since the latest resume, and blocks nothing."""
    survey = draft.get_outcome(actions.SURVEY_FLEET)
    is_listed = draft.get_outcome(actions.LIST_MEMBERS) is not None
    return bool(survey and survey.value and is_listed and not list_fleet_blockers(draft))


def list_fleet_blockers(draft: Draft) -> list[Blocker]:
    operation, fleet = draft.operation, draft.observed.fleet
    is_committed = "commit_contract" in operation.finished_steps
    if not operation.rules.requires_whole_fleet or operation.is_holding or is_committed:
        return []
    groups = (*fleet.unreachable.values(), *fleet.mismatches.values())
    return [blocker for blockers in groups for blocker in blockers]
