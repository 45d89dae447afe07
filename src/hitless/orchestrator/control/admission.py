"""Decides which node enters maintenance next, within the limits, the wave and the window."""

import itertools
from collections.abc import Mapping

from hitless.orchestrator.control import actions, canaries, soaks, waves
from hitless.orchestrator.control.actions import Baseline, DrainChoice
from hitless.orchestrator.control.draft import Draft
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


def adopt_maintenances(draft: Draft) -> None:
    """Continue each maintenance that no action runs, also during a pause: it has its slot."""
    state = draft.state
    for node, maintenance in state.maintenances.items():
        start, action = maintenance.start, actions.MaintainNode(node)
        if maintenance.job or draft.is_running(action):
            continue
        if _waits_for_dependencies(draft, get_role_name(start.role)):
            continue
        if start.runs_guests and start.strategy in DRAIN_SCOPES:
            draft.observe(_FOLLOW_MIGRATIONS)
        is_deferred = node in state.deferred_hosts
        if maintenance.is_suspended and (maintenance.has_actions or not is_deferred):
            continue
        if is_deferred:
            draft.repeat(action, CHECK_INTERVAL_S)
        else:
            draft.observe(action)


def prestart_successors(draft: Draft) -> None:
    """Start idle successors on the next nodes of every part, even before the part's step.

    An idle successor runs the new release's code, so it waits for the soak of its node's class.
    """
    if not draft.may_start:
        return
    operation, policy = draft.operation, draft.operation.policy
    for backlog in draft.observed.backlogs.values():
        free_count = policy.prepare_concurrency - backlog.running_prestart_count
        uses_canaries = canaries.uses_canaries(operation, backlog.part)
        for node in itertools.islice(backlog.queue.values(), policy.prepare_ahead_count):
            if free_count <= 0:
                break
            if uses_canaries and not operation.soaks.has_soaked(backlog.part, node.name):
                continue
            if node.name not in backlog.prestarted and node.strategy != "reboot":
                draft.start(actions.PrestartSuccessors(node.name, backlog.part))
                free_count -= 1


def admit_next_node(draft: Draft, backlog: Backlog) -> None:
    """`backlog` has a waiting node, and its step is running."""
    role, operation, fleet = backlog.role, draft.operation, draft.observed.fleet
    occupancy = get_occupancy(draft.state, role.name, runs_guests=role.runs_guests)
    # A reverted node goes first and belongs to its earlier wave: no soak counts without it.
    candidates = sorted(backlog.reverted) or canaries.list_canary_candidates(draft, backlog)
    if candidates is None:
        return
    suspended_node = find_suspended_node(draft.state, role)
    has_canary = bool(
        canaries.needs_canary_soak(operation, backlog.part)
        or canaries.list_changing_canaries(draft, backlog.part)
    )
    # A suspended node holds a slot, so it goes first. No canary can join while one remains.
    needs_canary = not has_canary if suspended_node else bool(candidates)
    is_first_wave = role.runs_guests and waves.is_canary_wave(operation)
    if has_canary and not (needs_canary or is_first_wave):
        if not occupancy.active_count:
            soaks.advance_step_soak(draft, f"role:{backlog.part}")
        return
    free_count = waves.count_free_slots(draft, needs_canary=needs_canary)
    is_wave_full = (
        role.runs_guests and free_count <= occupancy.active_count and not backlog.reverted
    )
    if draft.may_start:
        count = min(_EARLY_BASELINE_COUNT, operation.policy.prepare_ahead_count)
        for name in itertools.islice(backlog.queue, count):
            if name not in backlog.baselined:
                draft.start(actions.RecordBaseline(name, backlog.part))
    if is_wave_full and not occupancy.active_count:
        waves.advance_soak(draft)
    elif suspended_node:
        limit = operation.policy.max_hosts_in_maintenance if role.runs_guests else 1
        if draft.may_start and not is_wave_full and occupancy.active_count < limit:
            draft.propose(records.MaintenanceResumed(suspended_node))
    elif occupancy.is_full:
        _block_if_all_are_deferred(draft, occupancy)
    elif is_wave_full or (role.runs_guests and draft.observed.reserving_hosts):
        pass  # The next drain selection has to see the reservations of the previous one.
    elif not waves.is_last_wave(operation) and fleet.has_returning_node(backlog.part):
        pass  # It keeps its turn, in which it may be a canary.
    elif selection := _select_node(draft, backlog, occupancy, candidates):
        _admit_node(draft, occupancy, *selection)


def _waits_for_dependencies(draft: Draft, role: str) -> bool:
    manifest, health = draft.observed.manifest, get_health(draft.observed)
    if not (draft.operation.rules.tolerates_source_failures and manifest):
        return False
    return any(item.name == role and item.after for item in manifest.roles) and (
        health is None
        or health.kind != "findings"
        or health.has_failed_dependency
        or is_restoring_dependencies(draft.operation)
    )


def _block_if_all_are_deferred(draft: Draft, occupancy: Occupancy) -> None:
    if not occupancy.active_count:
        detail = "is deferred, but still in maintenance, so it counts against the host limit"
        draft.blockers += (Blocker("member_unreachable", m.node, detail) for m in occupancy.holders)


def _select_node(
    draft: Draft, backlog: Backlog, occupancy: Occupancy, candidates: list[str]
) -> tuple[NodePlan, float] | None:
    """Return the next node, and the expected duration of its drain in seconds."""
    operation, queue = draft.operation, backlog.queue
    queued_canaries = [queue[name] for name in candidates if name in queue]
    if not queue or (candidates and not queued_canaries):
        scopes = backlog.drain_scopes
        if candidates:
            scopes = {name: scopes[name] for name in candidates}
        choice = _select_drain(draft, backlog, scopes, occupancy, is_optional=False)
        return (backlog.drain_nodes[choice.host], choice.duration_s) if choice.host else None
    # In the last wave drains go first: they take longest, and creates use up spare memory.
    if backlog.drain_nodes and not candidates and waves.is_last_wave(operation):
        choice = _select_drain(draft, backlog, backlog.drain_scopes, occupancy, is_optional=True)
        if choice.host:
            return backlog.drain_nodes[choice.host], choice.duration_s
        if draft.is_running(actions.SelectDrain(backlog.part, True, {}, ())):
            return None
    if not backlog.rack_counts.keys() <= occupancy.full_racks:
        for node in queued_canaries or queue.values():
            if node.rack not in occupancy.full_racks:
                return (node, 0) if draft.may_start else None
    _block_if_all_are_deferred(draft, occupancy)
    return None


def _select_drain(
    draft: Draft,
    backlog: Backlog,
    candidates: Mapping[str, DrainScope],
    occupancy: Occupancy,
    *,
    is_optional: bool,
) -> DrainChoice:
    """A required selection also runs during a pause, as the check that lets the pause end."""
    action = actions.SelectDrain(backlog.part, is_optional, candidates, occupancy.full_racks)
    outcome = draft.get_outcome(action)
    if outcome and outcome.value is None:
        return DrainChoice()  # Its exception has paused the operation.
    choice = outcome.value if outcome and outcome.value else DrainChoice()
    if choice.host and not draft.is_running(action):
        node = backlog.drain_nodes.get(choice.host) if choice.host in candidates else None
        if draft.may_start and node and node.rack not in occupancy.full_racks:
            return choice
        if not draft.operation.pause:
            draft.discarded.append(action)
    if not is_optional:
        draft.blockers += choice.blockers
    if draft.may_start or (draft.operation.pause and not is_optional):
        draft.observe(_FOLLOW_MIGRATIONS)
        draft.repeat(action, _RESELECT_INTERVAL_S)
    return DrainChoice()


def _admit_node(draft: Draft, occupancy: Occupancy, node: NodePlan, drain_s: float) -> None:
    operation = draft.operation
    if node.name in draft.observed.fleet.stale:
        return
    duration_s = drain_s + estimate_change_s(operation.plan, node)
    blocker = find_window_blocker(operation, draft.now.unix_s, node.name, duration_s)
    if blocker and not operation.is_holding:  # A reverted host is repaired at any time.
        if not occupancy.active_count:
            draft.blockers.append(blocker)
        draft.discarded += (actions.SelectDrain(node.role, flag, {}, ()) for flag in (False, True))
        return
    if (node.strategy == "reboot" or _require_successors(draft, node)) and (
        baseline := _require_baseline(draft, node)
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
        draft.propose(start, actions.MaintainNode(node.name, node))


def _require_successors(draft: Draft, node: NodePlan) -> bool:
    """A speculative attempt's failure may be an old one, so only a second attempt's counts."""
    speculative = actions.PrestartSuccessors(node.name, node.role)
    if draft.require(speculative):
        return True
    required = actions.PrestartSuccessors(node.name, node.role, is_required=True)
    return bool(draft.get_outcome(speculative) and draft.require(required))


def _require_baseline(draft: Draft, node: NodePlan) -> Baseline | None:
    speculative = actions.RecordBaseline(node.name, node.role)
    required = actions.RecordBaseline(node.name, node.role, is_required=True)
    if draft.is_running(speculative) or draft.is_running(required):
        return None
    if (outcome := draft.get_outcome(required)) and outcome.value is None:
        return None  # Its blockers have paused the operation.
    outcome = outcome or draft.get_outcome(speculative)
    if (
        outcome
        and outcome.value
        and draft.now.monotonic_s - outcome.finished_s <= _MAX_BASELINE_AGE_S
    ):
        return outcome.value
    draft.start(required)
    return None
