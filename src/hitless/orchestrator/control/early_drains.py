"""Decides which hosts are drained while the canaries reboot and soak, and when each may change.

Such a host is in maintenance, but keeps its release, so the canaries stay the only changed hosts.
"""

from hitless.orchestrator.control import canaries, waves
from hitless.orchestrator.control.builder import DecisionBuilder
from hitless.orchestrator.control.fleet import Backlog
from hitless.orchestrator.model.soak_state import get_canary_class
from hitless.orchestrator.model.state import JournalState
from hitless.orchestrator.planning.schedule import compute_remaining_ramp_s

_MIN_WAITING_COUNT = 2  # The peers of the migration check.


def list_early_hosts(state: JournalState) -> list[str]:
    return [
        node
        for node, item in state.maintenances.items()
        if item.is_early and node not in state.deferred_hosts
    ]


def may_drain_early(builder: DecisionBuilder, backlog: Backlog) -> bool:
    """Only while a canary reboots: its drain has had the links, and it is no destination yet."""
    operation, maintenances = builder.operation, builder.state.maintenances
    changing = (maintenances[n] for n in canaries.list_changing_canaries(builder, backlog.part))
    plan, policy = operation.plan, operation.policy
    turn_s = compute_remaining_ramp_s(plan, policy, 0)
    turn_s -= compute_remaining_ramp_s(plan, policy, len(maintenances) + 1)
    return (
        turn_s <= policy.soak_s  # A slow ramp would keep the host out of service for long.
        and waves.is_canary_wave(operation)
        and not (operation.completed_hosts or builder.state.is_format_limited())
        and len(backlog.drain_nodes) > _MIN_WAITING_COUNT
        and any(item.start.strategy == "reboot" and item.has_actions for item in changing)
        and waves.has_host_probes(builder)  # Otherwise a later drain has to populate the canary.
    )


def find_early_canary(builder: DecisionBuilder, part: str) -> str | None:
    """Return a drained host whose hardware class has lost its canary."""
    hosts, operation = list_early_hosts(builder.state), builder.operation
    if not (hosts and canaries.uses_canaries(operation, part)):
        return None
    covered = canaries.list_covered_classes(builder, part)
    classes = {host: get_canary_class(operation.soaks.get_class(host), "reboot") for host in hosts}
    return next((host for host in hosts if classes[host] not in covered), None)
