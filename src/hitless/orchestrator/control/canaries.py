"""Decides which nodes may become canaries: one of each hardware class of a part."""

import collections
from collections.abc import Container

from hitless.orchestrator.control.actions import (
    CheckMigration,
    CheckPatchMigration,
    FindCordonedHosts,
)
from hitless.orchestrator.control.builder import DecisionBuilder
from hitless.orchestrator.control.fleet import Backlog, FleetCache
from hitless.orchestrator.model.drain_protocol import DRAIN_SCOPES
from hitless.orchestrator.model.reboot_state import list_unrebooted_nodes
from hitless.orchestrator.model.soak_state import get_canary_class, is_reboot_class
from hitless.orchestrator.model.state import JournalState, Operation

_RETRY_INTERVAL_S = 1.0


def uses_canaries(operation: Operation, part: str) -> bool:
    return operation.is_analyzed and f"role:{part}" not in operation.finished_steps


def needs_canary_soak(operation: Operation, part: str) -> bool:
    step, soaks = f"role:{part}", operation.soaks
    return step in soaks.start_times or (
        uses_canaries(operation, part) and bool(soaks.canaries.get(part))
    )


def _get_chosen_canaries(operation: Operation) -> tuple[str, ...]:
    is_first = operation.wave_index == 0 or operation.remaining_reboot_canary_count
    return operation.policy.canary_hosts if is_first else ()


def has_waiting_canary(operation: Operation, backlog: Backlog) -> bool:
    """Whether no other node may start, since a reverted or chosen canary has a Wait."""
    waiting = backlog.waiting.nodes
    if any(node in waiting for node in operation.soaks.canaries.get(backlog.part, ())):
        return True
    chosen = [name for name in _get_chosen_canaries(operation) if backlog.get_node(name)]
    return bool(chosen) and all(name in waiting for name in chosen)


def list_changing_canaries(builder: DecisionBuilder, part: str) -> list[str]:
    operation = builder.operation
    return [
        node
        for node, item in builder.state.maintenances.items()
        if item.start.role == part
        and uses_canaries(operation, part)
        and not (item.is_suspended or item.is_early or node in builder.state.deferred_hosts)
        and not operation.soaks.has_soaked(part, node, item.start.strategy)
    ]


def list_covered_classes(builder: DecisionBuilder, part: str) -> set[str]:
    """Return the canary classes that have soaked, or have a canary."""
    soaks, maintenances = builder.operation.soaks, builder.state.maintenances
    changes = (maintenances[node].start for node in list_changing_canaries(builder, part))
    return soaks.list_canary_classes(part).union(
        soaks.soaked_classes.get(part, ()), *map(soaks.list_proven_classes, changes)
    )


def _needs_migration_checks(state: JournalState, operation: Operation, backlog: Backlog) -> bool:
    """Whether any host has yet to be drained, also one that waits or whose reboot is postponed."""
    if not (backlog.role.runs_guests and uses_canaries(operation, backlog.part)):
        return False
    if backlog.drain_nodes or backlog.waiting.drain_count:
        return True
    if any(
        item.start.role == backlog.part and item.start.strategy in DRAIN_SCOPES
        for item in state.maintenances.values()
        if not (item.has_actions or item.job)
    ):
        return True
    if operation.plan.replaced_releases or not operation.postpones_reboots:
        return False  # `_require_patch_check` precedes a patch's reboots.
    return not operation.planned_hosts.isdisjoint(list_unrebooted_nodes(state, operation))


def _require_patch_check(builder: DecisionBuilder, backlog: Backlog) -> bool:
    """Return whether the first drain after a patch in place may start.

    The replaced release may break migrations, so only patched hosts are valid peers.
    """
    operation, part, soaks = builder.operation, backlog.part, builder.operation.soaks
    if not (operation.plan.replaced_releases and backlog.drain_nodes):
        return True
    has_rebooted = any(map(is_reboot_class, soaks.soaked_classes.get(part, ())))
    if has_rebooted or not (uses_canaries(operation, part) and any(soaks.list_changed_nodes(part))):
        return True
    has_passed = builder.require(check := CheckPatchMigration(part))
    if has_passed is False and builder.may_start:
        builder.repeat(check, _RETRY_INTERVAL_S)
    return bool(has_passed)


def require_migration_checks(builder: DecisionBuilder, backlog: Backlog) -> bool:
    """Return whether a probe guest has migrated to and from each canary, or no drain follows."""
    soaks = builder.operation.soaks
    if not (hosts := soaks.canaries.get(backlog.part)):
        return _require_patch_check(builder, backlog)
    if not _needs_migration_checks(builder.state, builder.operation, backlog):
        return True
    peers = collections.ChainMap(backlog.drain_nodes, backlog.queue, backlog.waiting.nodes)
    for host in sorted(hosts):
        check = CheckMigration(host, soaks.attempt_index, peers, backlog.waiting.waits)
        if host in backlog.reverted or (has_passed := builder.require(check)):
            continue
        if has_passed is False and builder.may_start:
            builder.repeat(check, _RETRY_INTERVAL_S)
        return False
    return True


def awaits_migration_check(fleet: FleetCache, checked: Container[tuple[str, int]]) -> bool:
    """Whether a canary could receive a tenant's guest before its check. No migration starts then.

    `checked` has each canary that has passed, with the `attempt_index` of that time.
    """
    state, operation, soaks = fleet.state, fleet.operation, fleet.operation.soaks
    is_restoring = any(
        item.harm or item.failure
        for node, item in state.maintenances.items()
        if not (node in state.deferred_hosts and node in operation.rolled_back_hosts)
    )
    if soaks.has_harm or is_restoring:  # A restore may have to drain, and no check starts before.
        return False
    for part, backlog in fleet.backlogs.items():
        if not uses_canaries(operation, part):
            continue
        hosts = soaks.canaries.get(part, set()) - backlog.reverted
        hosts |= {  # Their uncordon precedes the end of their maintenance.
            node
            for node, item in state.maintenances.items()
            if item.start.role == part
            and not (item.is_suspended or soaks.has_soaked(part, node, item.start.strategy))
            and any(action in ("switch", "verify") for action, _ in item.succeeded)
        }
        hosts -= state.deferred_hosts
        is_unchecked = any((host, soaks.attempt_index) not in checked for host in hosts)
        if is_unchecked and _needs_migration_checks(state, operation, backlog):
            return True
    return False


def list_canary_candidates(builder: DecisionBuilder, backlog: Backlog) -> list[str] | None:
    """Return the operator's waiting canaries, or else the nodes of each class without a canary.

    Return None until the hosts' cordons are known.
    """
    operation, part = builder.operation, backlog.part
    chosen = [
        name
        for name in _get_chosen_canaries(operation)
        if name in backlog.queue or name in backlog.drain_nodes
    ]
    if chosen or not uses_canaries(operation, part):
        return chosen
    covered = list_covered_classes(builder, part)
    classes = [  # A canary that reboots also stands for the nodes that do not.
        nodes
        for key, nodes in backlog.classes.items()
        if key not in covered and get_canary_class(key, "reboot") not in backlog.classes
    ]
    cordoned: frozenset[str] | None = frozenset()
    if classes and backlog.role.runs_guests:
        cordoned = builder.observe(FindCordonedHosts(part, operation.wave_index))
    if cordoned is None:
        return None
    return [name for nodes in classes for name in [n for n in nodes if n not in cordoned] or nodes]
