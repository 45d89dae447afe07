"""The limits on maintenance. Operations, manual commands and returning nodes share them."""

import collections
import dataclasses

from hitless.orchestrator.control.actions import DrainHost, RebalanceHosts
from hitless.orchestrator.control.observations import JobObservations
from hitless.orchestrator.driver import Blocker
from hitless.orchestrator.model.parts import get_role_name
from hitless.orchestrator.model.plan import NodePlan, Plan
from hitless.orchestrator.model.policy import Policy
from hitless.orchestrator.model.records import MaintenanceStarted
from hitless.orchestrator.model.state import JournalState, Operation
from hitless.protocol.manifest import Role


@dataclasses.dataclass(frozen=True)
class Occupancy:
    occupants: list[MaintenanceStarted]  # The maintenances that count against the limit.
    active_count: int  # Of `occupants`, without the deferred and the suspended ones.
    is_full: bool
    full_racks: frozenset[str]


def get_occupancy(
    state: JournalState, role: str, *, runs_guests: bool, excluded_node: str = ""
) -> Occupancy:
    """All hosts share the policy's limits. Any other role changes one node at a time."""
    occupants = [
        item.start
        for node, item in state.maintenances.items()
        if node != excluded_node
        and (item.start.runs_guests if runs_guests else get_role_name(item.start.role) == role)
    ]
    active_count = sum(
        start.node not in state.deferred_hosts and not state.maintenances[start.node].is_suspended
        for start in occupants
    )
    if not runs_guests:
        return Occupancy(occupants, active_count, bool(occupants), frozenset())
    operation = state.get_unfinished_operation()
    policy = operation.policy if operation else Policy()
    full_racks: frozenset[str] = frozenset()
    if rack_limit := policy.max_hosts_in_maintenance_per_rack:
        counts = collections.Counter(start.rack for start in occupants)
        full_racks = frozenset(rack for rack, count in counts.items() if count >= rack_limit)
    is_full = len(occupants) >= policy.max_hosts_in_maintenance
    return Occupancy(occupants, active_count, is_full, full_racks)


def find_suspended_node(state: JournalState, role: Role) -> str | None:
    """Return a node that a replaced upgrade has left in one of the slots of `role`."""
    occupants = get_occupancy(state, role.name, runs_guests=role.runs_guests).occupants
    names = (start.node for start in occupants if start.node not in state.deferred_hosts)
    return next((name for name in names if state.maintenances[name].is_suspended), None)


def estimate_change_s(plan: Plan, node: NodePlan) -> float:
    """Return how long the manifest expects the switch or the reboot of `node` to take."""
    switch_s = plan.expected_durations_s.get(f"role:{node.role}", 0)
    return switch_s + (plan.reboot_duration_s if node.strategy == "reboot" else 0)


def find_window_blocker(
    operation: Operation, unix_s: float, subject: str, duration_s: float = 0
) -> Blocker | None:
    remaining_s = operation.window_end - unix_s
    if duration_s <= remaining_s:
        return None
    detail = (
        f"needs {duration_s:.0f} s, and the window ends in {remaining_s:.0f} s"
        if remaining_s > 0
        else f"the window ended {-remaining_s:.0f} s ago"
    )
    return Blocker("window_closing", subject, detail)


def has_active_job(state: JournalState, jobs: JobObservations) -> bool:
    """Whether the operation has to wait. A stalled job of a deferred host only holds a slot."""
    return any(isinstance(action, DrainHost | RebalanceHosts) for action in jobs.running) or any(
        maintenance.job and not (node in jobs.stalled and node in state.deferred_hosts)
        for node, maintenance in state.maintenances.items()
    )


def is_paused_by_operator(operation: Operation) -> bool:
    """Whether the operator has stopped the operation, which also stops the reversal of harm."""
    blockers = operation.pause.blockers if operation.pause else ()
    return any(blocker.reason == "operator_hold" for blocker in blockers)


def is_halted(state: JournalState, operation: Operation, jobs: JobObservations) -> bool:
    """Whether a drain in progress must start no migration or reboot.

    A closing window stops admission only: a host in maintenance was admitted because it fits.
    """
    if has_active_job(state, jobs) or operation.rollback_requested_by is not None:
        return True
    if any(maintenance.harm for maintenance in state.maintenances.values()):
        return is_paused_by_operator(
            operation
        )  # The restore of a rebooted host has to drain it in the pause.
    blockers = operation.pause.blockers if operation.pause else ()
    return any(blocker.reason != "window_closing" for blocker in blockers)
