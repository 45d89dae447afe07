"""Decides when a lost host is deferred, when it gives up its slot, and when it is readmitted.

    lost      HostDeferred without an actor. A maintenance without actions is withdrawn.
    blocked   SlotReleased. The maintenance stays open and the host cordoned, and nothing runs.
    returned  HostDeferred is undone, and SlotAcquired follows once the host limit has room.

An operator's deferral takes the same path, except that only an operator undoes it.
"""

from collections.abc import Iterable

import msgspec

from hitless.orchestrator.control import actions
from hitless.orchestrator.control.builder import DecisionBuilder
from hitless.orchestrator.control.failure_budget import find_refusal
from hitless.orchestrator.control.limits import (
    estimate_change_s,
    find_window_blocker,
    get_occupancy,
)
from hitless.orchestrator.control.observations import Failure
from hitless.orchestrator.control.tenants import find_blackout_wait
from hitless.orchestrator.driver import Blocker
from hitless.orchestrator.model import records
from hitless.orchestrator.model.blockers import get_subject_node
from hitless.orchestrator.model.parts import get_role_name
from hitless.orchestrator.model.plan import NodePlan
from hitless.orchestrator.model.state import Maintenance

# How long a host's members are silent before its deferral. Everything else goes on meanwhile.
_CONFIRMATION_S = 10.0
_RETURN_CHECK_INTERVAL_S = 2.0
# From a loss to the earliest readmission. It doubles with each loss of the same host.
_MIN_READMISSION_DELAY_S = 5.0
_MAX_READMISSION_DOUBLING_COUNT = 7
_REFUSAL_SEPARATOR = "; not deferred: "


def decide_deferral(
    builder: DecisionBuilder, failures: Iterable[Failure]
) -> records.HostDeferred | None:
    """Defer one host that `failures` or the pause name, or that has been silent too long."""
    observed, pause = builder.observed, builder.operation.pause
    blockers = [item for failure in failures for item in failure.blockers]
    for item in pause.blockers if pause else ():
        if get_subject_node(item) not in observed.readmitted_hosts:
            blockers.append(item)
    confirmed = [
        item.blocker
        for item in observed.suspect_hosts.values()
        if builder.is_due(item.since_s + _CONFIRMATION_S)
    ]
    hosts = observed.select_deferrable_hosts((*blockers, *confirmed))
    if not hosts or find_refusal(builder.state, builder.operation, hosts):
        return None
    host = min(hosts)
    return records.HostDeferred(host, True, _get_finding(hosts[host]))


def add_refusal(builder: DecisionBuilder, pause: records.Paused) -> records.Paused:
    """Say why the failure budget does not cover the unreachable hosts of `pause`."""
    hosts = builder.observed.select_deferrable_hosts(pause.blockers)
    if not (hosts and (refusal := find_refusal(builder.state, builder.operation, hosts))):
        return pause
    blockers = tuple(
        msgspec.structs.replace(item, detail=_get_finding(item) + _REFUSAL_SEPARATOR + refusal)
        if hosts.get(get_subject_node(item)) == item
        else item
        for item in pause.blockers
    )
    return records.Paused(blockers, pause.needs_resume)


def _get_finding(blocker: Blocker) -> str:
    return blocker.detail.partition(_REFUSAL_SEPARATOR)[0]


def manage_deferred_hosts(builder: DecisionBuilder) -> None:
    """Call it before admission, so that a host that has returned gets the next free slot."""
    state = builder.state
    waiting = [node for node, item in state.maintenances.items() if not item.has_slot]
    for node in state.maintenances:
        if needs_slot_release(builder, node):
            builder.propose(records.SlotReleased(node))
    if not (waiting or state.lost_hosts):
        return
    builder.repeat(actions.FIND_RETURNED_HOSTS, _RETURN_CHECK_INTERVAL_S)
    outcome = builder.get_outcome(actions.FIND_RETURNED_HOSTS)
    if outcome is None or (returned := outcome.value) is None:
        return
    for host in returned:
        if host in state.lost_hosts and _is_readmission_due(builder, host):
            builder.propose(records.HostDeferred(host, False))
    for host in waiting:
        if host in returned and host not in state.lost_hosts:
            _acquire_slot(builder, state.maintenances[host])
        elif host not in state.deferred_hosts:
            detail = "has stopped answering again, while it waits for a slot"
            builder.blockers.append(Blocker("member_unreachable", host, detail))


def _acquire_slot(builder: DecisionBuilder, maintenance: Maintenance) -> None:
    """Hours may have passed, so a change that continues needs what an admission would."""
    operation, start = builder.operation, maintenance.start
    if not (maintenance.failure or maintenance.harm):
        if operation.pause and operation.pause.needs_resume:
            return
        node = NodePlan(start.node, start.role, start.strategy, start.runs_guests)
        now, change_s = builder.now.unix_s, estimate_change_s(operation.plan, node)
        if blocker := find_window_blocker(operation, now, start.node, change_s):
            builder.blockers.append(blocker)
            return
        if find_blackout_wait(builder.observed, node, now, change_s):
            return
    occupancy = get_occupancy(builder.state, "", runs_guests=True)
    if not (occupancy.is_full or start.rack in occupancy.full_racks):
        builder.propose(records.SlotAcquired(start.node))


def needs_slot_release(builder: DecisionBuilder, node: str) -> bool:
    """Whether only the return of the deferred `node` can advance its maintenance."""
    state = builder.state
    if node not in state.deferred_hosts or state.is_format_limited():
        return False
    maintenance = state.maintenances[node]
    if not maintenance.has_slot or maintenance.job or maintenance.is_removed:
        return False
    if get_role_name(maintenance.start.role) in builder.operation.plan.single_rack_roles:
        return False  # Its rack has to remain the only one that is down.
    return not builder.is_running(actions.MaintainNode(node)) and (
        node in builder.observed.stalled_nodes
        or (node in state.lost_hosts and maintenance.has_actions)
    )


def _is_readmission_due(builder: DecisionBuilder, host: str) -> bool:
    doubling_count = max(builder.operation.loss_counts.get(host, 0) - 1, 0)
    delay_s = _MIN_READMISSION_DELAY_S * 2 ** min(doubling_count, _MAX_READMISSION_DOUBLING_COUNT)
    elapsed_s = abs(builder.now.unix_s - builder.state.lost_hosts[host].time)  # It can jump back.
    return elapsed_s >= delay_s and not builder.is_running(actions.MaintainNode(host))
