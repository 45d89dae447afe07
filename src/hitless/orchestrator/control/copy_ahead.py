"""Decides for which hosts the drain planner may copy ahead."""

from collections.abc import Mapping

from hitless.orchestrator.control.fleet import FleetCache
from hitless.orchestrator.control.limits import is_halted
from hitless.orchestrator.control.observations import JobObservations
from hitless.orchestrator.model.drain_protocol import DrainScope
from hitless.orchestrator.model.state import JournalState


def get_waiting_hosts(
    state: JournalState, fleet: FleetCache, jobs: JobObservations
) -> Mapping[str, DrainScope]:
    """Return the hosts that a running step will drain; none in a pause. A soak is no pause."""
    operation = fleet.operation
    if operation.pause or is_halted(state, operation, jobs):
        return {}
    backlogs = (b for b in fleet.backlogs.values() if f"role:{b.part}" in operation.started_steps)
    return next((backlog.drain_scopes for backlog in backlogs if backlog.drain_scopes), {})
