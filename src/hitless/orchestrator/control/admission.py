"""Decides which node enters maintenance next, within the limits, the wave and the window."""

from hitless.orchestrator.control import actions, canaries, early_drains, ramp, soaks, waves
from hitless.orchestrator.control.builder import DecisionBuilder
from hitless.orchestrator.control.fleet import Backlog
from hitless.orchestrator.control.limits import (
    Occupancy,
    estimate_change_s,
    find_suspended_node,
    find_window_blocker,
    get_occupancy,
)
from hitless.orchestrator.control.preparation import (
    record_early_baselines,
    require_baseline,
    require_successors,
)
from hitless.orchestrator.control.selection import (
    block_if_all_are_deferred,
    select_early_drain,
    select_node,
)
from hitless.orchestrator.control.waits import find_last_node_wait, find_wait
from hitless.orchestrator.control.withdrawals import is_leaving, may_withdraw, withdraw_node
from hitless.orchestrator.model import records
from hitless.orchestrator.model.plan import NodePlan
from hitless.protocol.manifest import Role


def admit_next_node(builder: DecisionBuilder, backlog: Backlog) -> None:
    """`backlog` has a node that may start, and its step is running."""
    role, operation, fleet = backlog.role, builder.operation, builder.observed.fleet
    occupancy = get_occupancy(builder.state, role.name, runs_guests=role.runs_guests)
    # A reverted node goes first and belongs to its earlier wave: no soak counts without it.
    candidates = sorted(backlog.reverted) or canaries.list_canary_candidates(builder, backlog)
    if candidates is None:
        return
    early_hosts = early_drains.list_early_hosts(builder.state) if role.runs_guests else []
    if early_hosts and (host := early_drains.find_early_canary(builder, backlog.part)):
        if _fits_window(builder, occupancy, host, _estimate_reboot_s(builder, backlog.part)):
            _resume_node(builder, role, occupancy, host)
        return
    suspended_node = find_suspended_node(builder.state, role)
    has_canary = bool(
        canaries.needs_canary_soak(operation, backlog.part)
        or canaries.list_changing_canaries(builder, backlog.part)
    )
    # A suspended node holds a slot, so it goes first. No canary can join while one remains.
    needs_canary = not has_canary if suspended_node else bool(candidates)
    is_first_wave = role.runs_guests and waves.is_canary_wave(operation)
    if has_canary and not (needs_canary or is_first_wave):
        if not occupancy.active_count:
            soaks.advance_step_soak(builder, f"role:{backlog.part}")
        return
    free_count = waves.count_free_slots(builder, needs_canary=needs_canary)
    is_wave_full = (
        role.runs_guests and free_count <= occupancy.active_count and not backlog.reverted
    )
    record_early_baselines(builder, backlog)
    waits_for_ramp = role.runs_guests and ramp.advance_ramp(builder, backlog.part, occupancy)
    if is_wave_full and not occupancy.active_count:
        waves.advance_soak(builder)
    elif suspended_node:
        start = builder.state.maintenances[suspended_node].start
        node = NodePlan(start.node, backlog.part, start.strategy, start.runs_guests)
        change_s = estimate_change_s(operation.plan, node)
        if not is_wave_full and _fits_window(builder, occupancy, suspended_node, change_s):
            _resume_node(builder, role, occupancy, suspended_node)
    elif early_hosts and not (is_wave_full or candidates):
        reboot_s = _estimate_reboot_s(builder, backlog.part)
        if _fits_window(builder, occupancy, early_hosts[0], reboot_s) and not waits_for_ramp:
            _resume_node(builder, role, occupancy, early_hosts[0])
    elif occupancy.is_full:
        block_if_all_are_deferred(builder, occupancy)
    elif is_wave_full:
        if early_drains.may_drain_early(builder, backlog) and (
            selection := select_early_drain(builder, backlog, occupancy)
        ):
            _admit_node(builder, occupancy, *selection, is_early=True)
    elif not waves.is_last_wave(operation) and fleet.has_returning_node(backlog.part):
        pass  # It keeps its turn, in which it may be a canary.
    elif not waits_for_ramp and (selection := select_node(builder, backlog, occupancy, candidates)):
        _admit_node(builder, occupancy, *selection)


def _fits_window(
    builder: DecisionBuilder, occupancy: Occupancy, node: str, duration_s: float
) -> bool:
    """A node that does not fit pauses the operation once the others have finished."""
    operation = builder.operation
    blocker = find_window_blocker(operation, builder.now.unix_s, node, duration_s)
    if blocker is None or operation.awaits_finalize:  # A reverted host is repaired at any time.
        return True
    if not occupancy.active_count:
        builder.blockers.append(blocker)
    return False


def _estimate_reboot_s(builder: DecisionBuilder, part: str) -> float:
    return estimate_change_s(builder.operation.plan, NodePlan("", part, "reboot", runs_guests=True))


def _resume_node(builder: DecisionBuilder, role: Role, occupancy: Occupancy, node: str) -> None:
    """`node` has its slot already, but the operator may have lowered the limit."""
    limit = builder.operation.policy.max_hosts_in_maintenance if role.runs_guests else 1
    maintenance = builder.state.maintenances[node]
    if is_leaving(maintenance) or not (builder.may_start and occupancy.active_count < limit):
        return
    start = maintenance.start
    plan = NodePlan(node, start.role, start.strategy, start.runs_guests)
    change_s = estimate_change_s(builder.operation.plan, plan)
    wait = find_wait(builder.observed, plan, builder.now.unix_s, change_s)
    is_announced = wait is not None and wait.reason == "notice" and maintenance.is_announced
    if wait and not is_announced and may_withdraw(builder, maintenance):
        withdraw_node(builder, maintenance, wait.detail)
    else:
        builder.propose(records.MaintenanceResumed(node))


def _admit_node(
    builder: DecisionBuilder,
    occupancy: Occupancy,
    node: NodePlan,
    drain_s: float,
    *,
    is_early: bool = False,
) -> None:
    operation = builder.operation
    if node.name in builder.observed.fleet.stale:
        return
    change_s = estimate_change_s(operation.plan, node)
    duration_s = max(drain_s, is_early * (change_s + operation.policy.soak_s)) + change_s
    wait = find_last_node_wait(builder.observed, node)
    if wait := wait or find_wait(builder.observed, node, builder.now.unix_s, duration_s):
        builder.waits[node] = wait
    if wait or not _fits_window(builder, occupancy, node.name, duration_s):
        builder.discarded += (
            actions.SelectDrain(node.role, flag, {}, ()) for flag in (False, True)
        )
        return
    if (node.strategy == "reboot" or require_successors(builder, node)) and (
        baseline := require_baseline(builder, node)
    ):
        start = records.MaintenanceStarted(
            node.name,
            node.role,
            node.strategy,
            baseline.content,
            node.runs_guests,
            node.rack,
            baseline.known_blockers,
            is_early,
        )
        builder.propose(start, actions.MaintainNode(node.name, node))
