"""The limits on maintenance. Operations, manual commands and returning nodes share them."""

import dataclasses
from collections.abc import Container

from hitless.orchestrator.control.actions import DrainHost, RebalanceHosts
from hitless.orchestrator.control.observations import JobObservations
from hitless.orchestrator.driver import Blocker
from hitless.orchestrator.model.blockers import LastingBlocker
from hitless.orchestrator.model.parts import get_role_name
from hitless.orchestrator.model.plan import NodePlan, Plan
from hitless.orchestrator.model.policy import Policy
from hitless.orchestrator.model.racks import find_full_racks
from hitless.orchestrator.model.records import MaintenanceStarted
from hitless.orchestrator.model.state import JournalState, Operation
from hitless.protocol.manifest import Role

_COMPARED_WINDOW_COUNT = 32
_OPENING_S = 30.0  # From a window's start until the first admission, at the most.
_WINDOW_START_RATIO = 0.9  # A window is at its start while this share of the longest remains.


@dataclasses.dataclass(frozen=True)
class Occupancy:
    occupants: list[MaintenanceStarted]  # The maintenances that count against the limit.
    active_count: int  # Of `occupants`, without the deferred, suspended and early ones.
    is_full: bool
    full_racks: Container[str]


def get_occupancy(
    state: JournalState, role: str, *, runs_guests: bool, excluded_node: str = ""
) -> Occupancy:
    """All hosts share the policy's limits. Any other role changes one node at a time."""
    occupants = [
        item.start
        for node, item in state.maintenances.items()
        if node != excluded_node
        and item.has_slot
        and (item.start.runs_guests if runs_guests else get_role_name(item.start.role) == role)
    ]
    active_count = sum(
        not (item.start.node in state.deferred_hosts or item.is_suspended or item.is_early)
        for item in (state.maintenances[start.node] for start in occupants)
    )
    if not runs_guests:
        return Occupancy(occupants, active_count, bool(occupants), frozenset())
    operation = state.get_unfinished_operation()
    policy = operation.policy if operation else Policy()
    is_single_rack = operation and role in operation.plan.single_rack_roles
    full_racks = find_full_racks(
        occupants, policy.max_hosts_in_maintenance_per_rack, role if is_single_rack else None
    )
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
    duration_s += operation.window_margin_s
    if duration_s <= remaining_s:
        return None
    # Later in a window, the node may only be the one that was tried last.
    longest_s = _find_longest_window_s(operation, unix_s) if remaining_s > 0 else 0
    if 0 < _WINDOW_START_RATIO * longest_s <= remaining_s and duration_s > longest_s - _OPENING_S:
        detail = (
            f"needs {duration_s:.0f} s, but no coming window is longer than {longest_s:.0f} s;"
            " run `hitless resume` with a longer --schedule or --window"
        )
        return LastingBlocker("precondition_failed", subject, detail)
    detail = (
        f"needs {duration_s:.0f} s, and the window ends in {remaining_s:.0f} s"
        if remaining_s > 0
        else f"the window ended {-remaining_s:.0f} s ago"
    )
    return Blocker("window_closing", subject, detail)


def _find_longest_window_s(operation: Operation, unix_s: float) -> float:
    """Return 0 if no scheduled window follows."""
    longest_s, end = 0.0, operation.window_end
    for _ in range(_COMPARED_WINDOW_COUNT):
        if window := operation.policy.find_window(unix_s, end):
            longest_s, end = max(longest_s, window.end - window.start), window.end
    return longest_s


def has_active_job(state: JournalState, jobs: JobObservations) -> bool:
    """Whether the operation has to wait. A stalled job of a deferred host only holds a slot."""
    return any(isinstance(action, DrainHost | RebalanceHosts) for action in jobs.running) or any(
        maintenance.job and not (node in jobs.stalled and node in state.deferred_hosts)
        for node, maintenance in state.maintenances.items()
    )


def is_paused_by_operator(operation: Operation) -> bool:
    blockers = operation.pause.blockers if operation.pause else ()
    return any(blocker.reason == "operator_hold" for blocker in blockers)


def forbids_restores(operation: Operation) -> bool:
    """An operator's pause also stops the reversal of harm, until a host's rollback is requested."""
    return is_paused_by_operator(operation) and not operation.allows_restores


def is_halted(state: JournalState, operation: Operation, jobs: JobObservations) -> bool:
    """Whether a drain in progress must start no migration or reboot.

    A closing window stops admission only: a host in maintenance was admitted because it fits.
    That is no longer known once the same pause has halted it for another reason.
    """
    if has_active_job(state, jobs) or operation.rollback_requested_by is not None:
        return True
    if any(item.harm and item.has_slot for item in state.maintenances.values()):
        return forbids_restores(operation)  # A rebooted host has to be drained in the pause.
    return operation.is_halted
