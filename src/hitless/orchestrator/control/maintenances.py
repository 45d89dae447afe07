"""Decides when an open maintenance without a running action continues."""

from hitless.orchestrator.control import actions
from hitless.orchestrator.control.builder import DecisionBuilder
from hitless.orchestrator.control.deferrals import needs_slot_release
from hitless.orchestrator.control.pauses import (
    CHECK_INTERVAL_S,
    get_health,
    is_restoring_dependencies,
)
from hitless.orchestrator.control.selection import FOLLOW_MIGRATIONS
from hitless.orchestrator.model.drain_protocol import DRAIN_SCOPES
from hitless.orchestrator.model.parts import get_role_name

_RESTORE_RETRY_INTERVAL_S = 15.0


def adopt_maintenances(builder: DecisionBuilder) -> None:
    """Continue each maintenance that no action runs, also during a pause: it has its slot."""
    state, blocked_restores = builder.state, builder.observed.blocked_restores
    for node in sorted(blocked_restores.keys() - state.deferred_hosts):
        builder.blockers += blocked_restores[node]
    if state.copies_ahead:
        builder.observe(FOLLOW_MIGRATIONS)
    for node, maintenance in state.maintenances.items():
        start, action = maintenance.start, actions.MaintainNode(node)
        if maintenance.job or builder.is_running(action):
            continue
        if not maintenance.has_slot or needs_slot_release(builder, node):
            continue
        if _waits_for_dependencies(builder, get_role_name(start.role)):
            continue
        if start.runs_guests and start.strategy in DRAIN_SCOPES:
            builder.observe(FOLLOW_MIGRATIONS)
        is_deferred = node in state.deferred_hosts
        is_leaving = (is_deferred or maintenance.is_withdrawn) and not maintenance.has_actions
        if maintenance.is_suspended and not is_leaving:
            continue
        if is_deferred:
            builder.repeat(action, CHECK_INTERVAL_S)
        elif node in blocked_restores:
            builder.repeat(action, _RESTORE_RETRY_INTERVAL_S)
        else:
            builder.observe(action)


def _waits_for_dependencies(builder: DecisionBuilder, role: str) -> bool:
    manifest, health = builder.observed.manifest, get_health(builder.observed)
    if not (builder.operation.rules.tolerates_source_failures and manifest):
        return False
    return any(item.name == role and item.after for item in manifest.roles) and (
        health is None
        or health.kind != "findings"
        or health.has_failed_dependency
        or is_restoring_dependencies(builder.operation)
    )
