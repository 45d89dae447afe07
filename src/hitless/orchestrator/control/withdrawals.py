"""Decides when a node that has not begun its change leaves its maintenance, and serves again."""

from hitless.orchestrator.control import actions
from hitless.orchestrator.control.builder import DecisionBuilder
from hitless.orchestrator.model import records
from hitless.orchestrator.model.state import Maintenance


def may_withdraw(builder: DecisionBuilder, maintenance: Maintenance) -> bool:
    """A restore, a job and the maintenance of an upgrade that is being rolled back stay."""
    return maintenance.operation_id == builder.operation.operation_id and not (
        maintenance.has_actions
        or maintenance.failure
        or maintenance.is_withdrawn
        or builder.state.is_format_limited()
    )


def withdraw_node(builder: DecisionBuilder, maintenance: Maintenance, detail: str) -> None:
    if may_withdraw(builder, maintenance):
        builder.propose(records.NodeWithdrawn(maintenance.start.node, detail))


def is_leaving(maintenance: Maintenance) -> bool:
    return maintenance.is_withdrawn and not maintenance.has_actions


def has_leaving_node(builder: DecisionBuilder) -> bool:
    """Whether the drain of a withdrawn node may still be running."""
    return any(
        is_leaving(item) and builder.is_running(actions.MaintainNode(node))
        for node, item in builder.state.maintenances.items()
        if node not in builder.state.deferred_hosts
    )


def withdraw_unselected_hosts(builder: DecisionBuilder, *, is_listed: bool) -> None:
    """The operator may have narrowed the selection since their admission."""
    constraints, survey = builder.observed.constraints, builder.get_outcome(actions.SURVEY_FLEET)
    if not (builder.operation.policy.hosts and survey and survey.value):
        return
    for node, item in builder.state.maintenances.items():
        is_known = is_listed or not constraints.has_missing_label
        if is_known and item.start.runs_guests and not constraints.is_selected(node):
            withdraw_node(builder, item, "it is no longer selected")
