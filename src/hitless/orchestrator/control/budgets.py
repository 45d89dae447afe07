"""Decides what the constraints need observed, and what gives way when a member fails."""

from hitless.orchestrator.control import actions
from hitless.orchestrator.control.builder import DecisionBuilder
from hitless.orchestrator.control.placement import needs_guests, needs_hosts
from hitless.orchestrator.control.windows import withdraw_if_late

# A listing finds the guests that tenants have created or deleted, and a host's new pool.
_GUEST_LISTING_INTERVAL_S = 5.0
_HOST_LISTING_INTERVAL_S = 60.0
_RETRY_INTERVAL_S = 1.0


def require_placement(builder: DecisionBuilder) -> bool:
    """Return whether the hosts are listed, if the policy needs that."""
    observed, policy = builder.observed, builder.operation.policy
    if not needs_hosts(policy):
        return True
    interval_s = _GUEST_LISTING_INTERVAL_S if needs_guests(policy) else _HOST_LISTING_INTERVAL_S
    is_listed = observed.placement.node_revision == observed.fleet.node_revision
    if not is_listed:
        outcome = builder.get_outcome(actions.LIST_HOSTS)
        interval_s = 0 if outcome and outcome.value is not None else _RETRY_INTERVAL_S
    builder.repeat(actions.LIST_HOSTS, interval_s)
    return is_listed


def are_members_known(builder: DecisionBuilder) -> bool:
    """Whether the budgets have their members. A restore can start before any step has asked."""
    survey, observed = builder.get_outcome(actions.SURVEY_FLEET), builder.observed
    is_listed = observed.placement.node_revision == observed.fleet.node_revision
    return bool(survey and survey.value and is_listed)


def enforce_budgets(builder: DecisionBuilder) -> None:
    """If a member fails during a drain, a node that has not begun its change returns to service."""
    constraints, maintenances = builder.observed.constraints, builder.state.maintenances
    for group in constraints.exceeded_groups:
        down_members = group.find_lost_members(constraints.down_nodes)
        items = [
            item
            for node, item in maintenances.items()
            if group.members.get(node, down_members) - down_members
        ]
        if not down_members or any(item.is_withdrawn and not item.has_actions for item in items):
            continue
        detail = group.build_wait(constraints.down_nodes | maintenances.keys()).detail
        for item in reversed(items):  # Only the first record counts.
            withdraw_if_late(builder, item, builder.now.unix_s, detail)
