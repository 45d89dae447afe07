"""Selects one of the waiting nodes: from the queue, or through the drain planner."""

import itertools
from collections.abc import Mapping

from hitless.orchestrator.control import actions, waves
from hitless.orchestrator.control.actions import DrainChoice
from hitless.orchestrator.control.builder import DecisionBuilder
from hitless.orchestrator.control.fleet import Backlog
from hitless.orchestrator.control.limits import (
    Occupancy,
)
from hitless.orchestrator.driver import Blocker
from hitless.orchestrator.model.drain_protocol import DrainScope
from hitless.orchestrator.model.plan import NodePlan

_RESELECT_INTERVAL_S = 1.0
FOLLOW_MIGRATIONS = actions.FollowMigrations("drain planner")


def select_node(
    builder: DecisionBuilder, backlog: Backlog, occupancy: Occupancy, candidates: list[str]
) -> tuple[NodePlan, float] | None:
    """Return the next node, and the expected duration of its drain in seconds."""
    operation, queue = builder.operation, backlog.queue
    queued_canaries = [name for name in candidates if name in queue]
    if not queue or (candidates and not queued_canaries):
        scopes = backlog.drain_scopes
        if candidates:
            scopes = {name: scopes[name] for name in candidates}
        choice = _select_drain(builder, backlog, scopes, occupancy, is_optional=False)
        return (backlog.drain_nodes[choice.host], choice.duration_s) if choice.host else None
    # In the last wave drains go first: they take longest, and creates use up spare memory.
    if backlog.drain_nodes and not candidates and waves.is_last_wave(operation):
        choice = _select_drain(builder, backlog, backlog.drain_scopes, occupancy, is_optional=True)
        if choice.host:
            return backlog.drain_nodes[choice.host], choice.duration_s
        if builder.is_running(actions.SelectDrain(backlog.part, True, {}, ())):
            return None
    if any(rack not in occupancy.full_racks for rack in backlog.rack_counts):
        blocked_nodes = builder.observed.constraints.blocked_nodes
        for name in itertools.filterfalse(blocked_nodes.__contains__, queued_canaries or queue):
            if (node := queue[name]).rack not in occupancy.full_racks:
                return (node, 0) if builder.may_start else None
    block_if_all_are_deferred(builder, occupancy)
    return None


def select_early_drain(
    builder: DecisionBuilder, backlog: Backlog, occupancy: Occupancy
) -> tuple[NodePlan, float] | None:
    """A switch is not prepared early, since its idle successors would run the new release."""
    choice = _select_drain(builder, backlog, backlog.drain_scopes, occupancy, is_optional=True)
    node = backlog.drain_nodes[choice.host] if choice.host else None
    return (node, choice.duration_s) if node and node.strategy == "reboot" else None


def _select_drain(
    builder: DecisionBuilder,
    backlog: Backlog,
    candidates: Mapping[str, DrainScope],
    occupancy: Occupancy,
    *,
    is_optional: bool,
) -> DrainChoice:
    """A required selection also runs during a pause, as the check that lets the pause end."""
    blocked, full_racks = builder.observed.constraints.blocked_nodes, occupancy.full_racks
    action = actions.SelectDrain(backlog.part, is_optional, candidates, full_racks, blocked)
    outcome = builder.get_outcome(action)
    if outcome and outcome.value is None:
        return DrainChoice()  # Its exception has paused the operation.
    choice = outcome.value if outcome and outcome.value else DrainChoice()
    if choice.host and not builder.is_running(action):
        node = backlog.drain_nodes.get(choice.host) if choice.host in candidates else None
        if builder.may_start and node and node.rack not in full_racks and node.name not in blocked:
            return choice
        if not builder.operation.pause:
            builder.discarded.append(action)
    may_pause = choice.blockers and not builder.operation.pause
    if may_pause and builder.observed.fleet.has_returning_node(backlog.part):
        builder.discarded.append(action)  # The host that was abandoned was no candidate.
        return DrainChoice()
    if not is_optional:
        builder.blockers += choice.blockers
    if builder.may_start or (builder.operation.pause and not is_optional):
        builder.observe(FOLLOW_MIGRATIONS)
        builder.repeat(action, _RESELECT_INTERVAL_S)
    return DrainChoice()


def block_if_all_are_deferred(builder: DecisionBuilder, occupancy: Occupancy) -> None:
    if not occupancy.active_count:
        detail = "is deferred, but still in maintenance, so it counts against the host limit"
        builder.blockers += (
            Blocker("member_unreachable", start.node, detail)
            for start in occupancy.occupants
            if start.node not in builder.state.lost_hosts  # It is about to give up its slot.
        )
