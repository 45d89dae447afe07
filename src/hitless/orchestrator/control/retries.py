"""Decides whether a host's failed change is local, and when the restored host is retried.

A fault of the machine passes, or else also shows on the previous release. A defect recurs, and the
restore cures it. So a retry and a *control*, which probes the restored host's guests, tell them
apart before a defect has reached many hosts (journal/design/local-failures.md).
"""

import math
from collections.abc import Collection

from hitless.orchestrator.control import actions
from hitless.orchestrator.control.builder import DecisionBuilder
from hitless.orchestrator.control.failure_budget import is_canary, is_correlated
from hitless.orchestrator.driver import Blocker
from hitless.orchestrator.model.blockers import get_subject_node
from hitless.orchestrator.model.state import JournalState, Maintenance, Operation

_RETRY_DELAY_S = 10.0  # For each failure of the host. Its control lasts as long.
_MAX_RETRY_COUNT = 1  # After a failure that may have harmed guests.
_MAX_SWITCH_RETRY_COUNT = 4  # The previous release has kept serving.
_MAX_NOISY_RETRY_COUNT = 10  # The host loses packets on either release.
_MAX_WAITING_HOST_COUNT = 2  # Beyond it, all but the noisy ones are retried at once.
_MAX_LOSSY_RACK_COUNT = 2  # At a time. Loss in more racks implicates the release or the migration.


def is_proven(state: JournalState, operation: Operation, maintenance: Maintenance) -> bool:
    """Whether the maintenance changes a host, as others have before it in the same class."""
    start = maintenance.start
    has_soaked = not operation.is_analyzed or operation.soaks.has_soaked(
        start.role, start.node, start.strategy
    )
    return start.runs_guests and has_soaked and not is_canary(state, operation, start.node, ())


def is_local_failure(
    state: JournalState,
    operation: Operation,
    maintenance: Maintenance,
    blockers: Collection[Blocker],
) -> bool:
    """Whether the host is restored without a pause. Its control may still cause one."""
    host, is_reboot = maintenance.start.node, maintenance.start.strategy == "reboot"
    if state.is_format_limited() or not is_proven(state, operation, maintenance):
        return False
    if _has_packet_loss(blockers):
        if is_reboot:
            return False  # Its guests have left, so neither a restore nor a retry concerns them.
        is_noisy = host in operation.noisy_hosts
        max_count = _MAX_NOISY_RETRY_COUNT if is_noisy else _MAX_RETRY_COUNT + 1
    elif is_reboot or ("switch", operation.plan.target_release) in maintenance.succeeded:
        max_count = _MAX_RETRY_COUNT
    else:
        max_count = _MAX_SWITCH_RETRY_COUNT
    if operation.retry_counts.get(host, 0) >= max_count:
        return False
    get_class, indexes = operation.soaks.get_class, operation.change_indexes
    failed = {host, *operation.retries} & indexes.keys()  # Noisy too: a defect's harm can linger.
    return not is_correlated(indexes[name] for name in failed if get_class(name) == get_class(host))


def list_lossy_hosts(state: JournalState) -> set[str]:
    """Return the hosts that the latest LossFound of an open maintenance names."""
    blockers = (item for maintenance in state.maintenances.values() for item in maintenance.losses)
    return set(map(get_subject_node, blockers))


def is_local_loss(
    state: JournalState,
    operation: Operation,
    maintenance: Maintenance,
    blockers: Collection[Blocker],
) -> bool:
    """Whether an overloaded rack could explain `blockers`, each of which names another node."""
    hosts = list_lossy_hosts(state).union(map(get_subject_node, blockers))
    if state.is_format_limited() or not is_proven(state, operation, maintenance):
        return False
    racks = {node.rack for node in operation.plan.nodes if node.name in hosts}
    return hosts <= operation.planned_hosts and len(racks) <= _MAX_LOSSY_RACK_COUNT


def get_remaining_delay_s(operation: Operation, host: str, unix_s: float) -> float:
    """Return how long `host` still waits for its retry. Not positive if it does not."""
    if (retry := operation.retries.get(host)) is None:
        return 0
    if _awaits_verdict(operation, host):
        return math.inf
    unexplained = operation.retries.keys() - operation.noisy_hosts
    if host in unexplained and len(unexplained) > _MAX_WAITING_HOST_COUNT:
        return 0
    elapsed_s = abs(unix_s - retry.time)  # The wall clock can jump back.
    return _RETRY_DELAY_S * operation.retry_counts[host] - elapsed_s


def run_controls(builder: DecisionBuilder) -> bool:
    """Probe the restored hosts. Return whether the release is suspect, so admission waits."""
    state, operation = builder.state, builder.operation
    is_suspected = False
    for host in operation.retries:
        if maintenance := state.maintenances.get(host):  # Its harm has yet to prove reversible.
            has_guests = maintenance.start.strategy != "reboot"
            is_suspected |= maintenance.is_retried and maintenance.has_slot and has_guests
        elif host not in state.deferred_hosts and _needs_control(operation, host):
            count, is_decisive = operation.retry_counts[host], _awaits_verdict(operation, host)
            action = actions.ProbeRestoredHost(host, count, _RETRY_DELAY_S * count, is_decisive)
            if builder.observe(action) and is_decisive:
                builder.start(action)  # A manual job has interrupted it.
            is_suspected |= is_decisive
    return is_suspected


def _has_packet_loss(blockers: Collection[Blocker]) -> bool:
    return any(item.reason == "guest_probe_failed" for item in blockers)


def _needs_control(operation: Operation, host: str) -> bool:
    retry = operation.retries[host]
    is_explained = retry.is_accepted or host in operation.noisy_hosts
    return not is_explained and _has_packet_loss(retry.blockers)


def _awaits_verdict(operation: Operation, host: str) -> bool:
    """Whether the host has failed its retry, so that a control without loss pauses the upgrade."""
    return operation.retry_counts[host] > _MAX_RETRY_COUNT and _needs_control(operation, host)
