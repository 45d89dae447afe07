"""Decides which node enters maintenance next, within the limits, the wave and the window."""

import itertools
from collections.abc import Mapping

from hitless.orchestrator.control import actions, canaries, soaks, waves
from hitless.orchestrator.control.actions import Baseline, DrainChoice
from hitless.orchestrator.control.builder import DecisionBuilder
from hitless.orchestrator.control.fleet import Backlog
from hitless.orchestrator.control.limits import (
    Occupancy,
    estimate_change_s,
    find_suspended_node,
    find_window_blocker,
    get_occupancy,
)
from hitless.orchestrator.control.pauses import (
    CHECK_INTERVAL_S,
    get_health,
    is_restoring_dependencies,
)
from hitless.orchestrator.driver import Blocker
from hitless.orchestrator.model import records
from hitless.orchestrator.model.drain_protocol import DRAIN_SCOPES, DrainScope
from hitless.orchestrator.model.parts import get_role_name
from hitless.orchestrator.model.plan import NodePlan

_EARLY_BASELINE_COUNT = 3
_MAX_BASELINE_AGE_S = 5.0
_RESELECT_INTERVAL_S = 1.0
_FOLLOW_MIGRATIONS = actions.FollowMigrations("drain planner")


def adopt_maintenances(builder: DecisionBuilder) -> None:
    """Continue each maintenance that no action runs, also during a pause: it has its slot."""
    state = builder.state
    for node, maintenance in state.maintenances.items():
        start, action = maintenance.start, actions.MaintainNode(node)
        if maintenance.job or builder.is_running(action):
            continue
        if _waits_for_dependencies(builder, get_role_name(start.role)):
            continue
        if start.runs_guests and start.strategy in DRAIN_SCOPES:
            builder.observe(_FOLLOW_MIGRATIONS)
        is_deferred = node in state.deferred_hosts
        if maintenance.is_suspended and (maintenance.has_actions or not is_deferred):
            continue
        if is_deferred:
            builder.repeat(action, CHECK_INTERVAL_S)
        else:
            builder.observe(action)


def prestart_successors(builder: DecisionBuilder) -> None:
    """Start idle successors on the next nodes of every part, even before the part's step.

    An idle successor runs the new release's code, so it waits for the soak of its node's class.
    """
    if not builder.may_start:
        return
    operation = builder.operation
    ahead_count, concurrency = operation.policy.get_prepare_limits()
    for backlog in builder.observed.backlogs.values():
        free_count = concurrency - backlog.running_prestart_count
        uses_canaries = canaries.uses_canaries(operation, backlog.part)
        for node in itertools.islice(backlog.queue.values(), ahead_count):
            if free_count <= 0:
                break
            if uses_canaries and not operation.soaks.has_soaked(backlog.part, node.name):
                continue
            if node.name not in backlog.prestarted and node.strategy != "reboot":
                builder.start(actions.PrestartSuccessors(node.name, backlog.part))
                free_count -= 1


def admit_next_node(builder: DecisionBuilder, backlog: Backlog) -> None:
    """`backlog` has a waiting node, and its step is running."""
    role, operation, fleet = backlog.role, builder.operation, builder.observed.fleet
    occupancy = get_occupancy(builder.state, role.name, runs_guests=role.runs_guests)
    # A reverted node goes first and belongs to its earlier wave: no soak counts without it.
    candidates = sorted(backlog.reverted) or canaries.list_canary_candidates(builder, backlog)
    if candidates is None:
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
    if builder.may_start:
        policy = operation.policy
        count = max(_EARLY_BASELINE_COUNT, policy.max_hosts_in_maintenance // 2)
        count = min(count, policy.get_prepare_limits()[0])
        for name in itertools.islice(backlog.queue, count):
            if name not in backlog.baselined:
                builder.start(actions.RecordBaseline(name, backlog.part))
    if is_wave_full and not occupancy.active_count:
        waves.advance_soak(builder)
    elif suspended_node:
        limit = operation.policy.max_hosts_in_maintenance if role.runs_guests else 1
        if builder.may_start and not is_wave_full and occupancy.active_count < limit:
            builder.propose(records.MaintenanceResumed(suspended_node))
    elif occupancy.is_full:
        _block_if_all_are_deferred(builder, occupancy)
    elif is_wave_full or (role.runs_guests and builder.observed.reserving_hosts):
        pass  # The next drain selection has to see the reservations of the previous one.
    elif not waves.is_last_wave(operation) and fleet.has_returning_node(backlog.part):
        pass  # It keeps its turn, in which it may be a canary.
    elif selection := _select_node(builder, backlog, occupancy, candidates):
        _admit_node(builder, occupancy, *selection)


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


def _block_if_all_are_deferred(builder: DecisionBuilder, occupancy: Occupancy) -> None:
    if not occupancy.active_count:
        detail = "is deferred, but still in maintenance, so it counts against the host limit"
        builder.blockers += (
            Blocker("member_unreachable", m.node, detail) for m in occupancy.occupants
        )


def _select_node(
    builder: DecisionBuilder, backlog: Backlog, occupancy: Occupancy, candidates: list[str]
) -> tuple[NodePlan, float] | None:
    """Return the next node, and the expected duration of its drain in seconds."""
    operation, queue = builder.operation, backlog.queue
    queued_canaries = [queue[name] for name in candidates if name in queue]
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
    if not backlog.rack_counts.keys() <= occupancy.full_racks:
        for node in queued_canaries or queue.values():
            if node.rack not in occupancy.full_racks:
                return (node, 0) if builder.may_start else None
    _block_if_all_are_deferred(builder, occupancy)
    return None


def _select_drain(
    builder: DecisionBuilder,
    backlog: Backlog,
    candidates: Mapping[str, DrainScope],
    occupancy: Occupancy,
    *,
    is_optional: bool,
) -> DrainChoice:
    """A required selection also runs during a pause, as the check that lets the pause end."""
    action = actions.SelectDrain(backlog.part, is_optional, candidates, occupancy.full_racks)
    outcome = builder.get_outcome(action)
    if outcome and outcome.value is None:
        return DrainChoice()  # Its exception has paused the operation.
    choice = outcome.value if outcome and outcome.value else DrainChoice()
    if choice.host and not builder.is_running(action):
        node = backlog.drain_nodes.get(choice.host) if choice.host in candidates else None
        if builder.may_start and node and node.rack not in occupancy.full_racks:
            return choice
        if not builder.operation.pause:
            builder.discarded.append(action)
    if not is_optional:
        builder.blockers += choice.blockers
    if builder.may_start or (builder.operation.pause and not is_optional):
        builder.observe(_FOLLOW_MIGRATIONS)
        builder.repeat(action, _RESELECT_INTERVAL_S)
    return DrainChoice()


def _admit_node(
    builder: DecisionBuilder, occupancy: Occupancy, node: NodePlan, drain_s: float
) -> None:
    operation = builder.operation
    if node.name in builder.observed.fleet.stale:
        return
    duration_s = drain_s + estimate_change_s(operation.plan, node)
    blocker = find_window_blocker(operation, builder.now.unix_s, node.name, duration_s)
    if blocker and not operation.awaits_finalize:  # A reverted host is repaired at any time.
        if not occupancy.active_count:
            builder.blockers.append(blocker)
        builder.discarded += (
            actions.SelectDrain(node.role, flag, {}, ()) for flag in (False, True)
        )
        return
    if (node.strategy == "reboot" or _require_successors(builder, node)) and (
        baseline := _require_baseline(builder, node)
    ):
        start = records.MaintenanceStarted(
            node.name,
            node.role,
            node.strategy,
            baseline.content,
            node.runs_guests,
            node.rack,
            baseline.known_blockers,
        )
        builder.propose(start, actions.MaintainNode(node.name, node))


def _require_successors(builder: DecisionBuilder, node: NodePlan) -> bool:
    """A speculative attempt's failure may be an old one, so only a second attempt's counts."""
    speculative = actions.PrestartSuccessors(node.name, node.role)
    if builder.require(speculative):
        return True
    required = actions.PrestartSuccessors(node.name, node.role, is_required=True)
    return bool(builder.get_outcome(speculative) and builder.require(required))


def _require_baseline(builder: DecisionBuilder, node: NodePlan) -> Baseline | None:
    speculative = actions.RecordBaseline(node.name, node.role)
    required = actions.RecordBaseline(node.name, node.role, is_required=True)
    if builder.is_running(speculative) or builder.is_running(required):
        return None
    if (outcome := builder.get_outcome(required)) and outcome.value is None:
        return None  # Its blockers have paused the operation.
    outcome = outcome or builder.get_outcome(speculative)
    if (
        outcome
        and outcome.value
        and builder.now.monotonic_s - outcome.finished_s <= _MAX_BASELINE_AGE_S
    ):
        return outcome.value
    builder.start(required)
    return None
