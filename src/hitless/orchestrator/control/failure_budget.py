"""The failure budget: which lost hosts an operation may defer, and which implicate its release."""

import collections
import math
from collections.abc import Collection, Iterable

from hitless.orchestrator.driver import Blocker
from hitless.orchestrator.model.blockers import get_subject_node
from hitless.orchestrator.model.parts import get_role_name
from hitless.orchestrator.model.plan import NodePlan
from hitless.orchestrator.model.policy import EXPECTED_LOSS_RATIO, Policy
from hitless.orchestrator.model.state import LONGEST_REBOOT_COUNT, JournalState, Operation

# A CUSUM test of two failure rates over the changes of one hardware class. The threshold takes
# five failures among eight consecutive changes (journal/design/failure-budget.md).
_CORRELATED_FAILURE_RATIO = 0.5
_MAX_LOG_LIKELIHOOD_RATIO = 14.0
_FAILURE_WEIGHT = math.log(_CORRELATED_FAILURE_RATIO / EXPECTED_LOSS_RATIO)
_SUCCESS_WEIGHT = math.log((1 - _CORRELATED_FAILURE_RATIO) / (1 - EXPECTED_LOSS_RATIO))
# A reboot is overdue above both: multiples of the manifest's duration, and of the measured ones.
_OVERDUE_EXPECTED_FACTOR = 2.0
_OVERDUE_MEASURED_FACTOR = 1.5
_MIN_OVERDUE_DELAY_S = 60.0  # Beyond the measured ones, since a stall can double a short reboot.


def is_correlated(failure_indexes: Iterable[int]) -> bool:
    """Whether the failures are too dense for chance. Each index counts the earlier changes.

    A failure shows later than a success, so the order of their detection would form false runs.
    """
    score, previous_index = 0.0, -1
    for index in sorted(failure_indexes):
        score = max(score + (index - previous_index - 1) * _SUCCESS_WEIGHT, 0) + _FAILURE_WEIGHT
        if score > _MAX_LOG_LIKELIHOOD_RATIO:
            return True
        previous_index = index
    return False


def is_canary(state: JournalState, operation: Operation, host: str, lost: Collection[str]) -> bool:
    """Whether nothing shows that the hardware class of `host` survives the change."""
    soaks, hardware_class = operation.soaks, operation.soaks.get_class(host)
    if operation.is_analyzed and any(host in canaries for canaries in soaks.canaries.values()):
        return True
    return host in operation.policy.canary_hosts or not any(
        soaks.get_class(name) == hardware_class
        and not (name in lost or name in state.deferred_hosts)
        for name in operation.completed_hosts
    )


def has_failure_budget(operation: Operation) -> bool:
    """From activation on, every remaining step needs all hosts."""
    return bool(operation.policy.max_deferred_hosts) and "activate" not in operation.started_steps


def find_refusal(state: JournalState, operation: Operation, hosts: Collection[str]) -> str | None:
    """Return why the unreachable `hosts` must pause the operation, or None to defer them all."""
    limit = operation.get_deferral_limit()
    if (count := len(state.deferred_hosts.union(hosts))) > limit:
        return f"{count} deferred hosts would exceed the failure budget of {limit}"
    if roles := operation.plan.single_rack_roles:
        nodes = (node for node in operation.plan.nodes if get_role_name(node.role) in roles)
        if host := next((node.name for node in nodes if node.name in hosts), None):
            return f"the role of {host} may have only one rack down"
    changed = [host for host in sorted(hosts) if _is_changed(state, operation, host)]
    if not changed:
        return None
    if state.is_format_limited():
        return "the previous version of hitless could not read the deferral of a changed host"
    indexes = collections.defaultdict(list)
    for host in {*changed, *state.lost_hosts} & operation.change_indexes.keys():
        if _is_changed(state, operation, host):
            indexes[operation.soaks.get_class(host)].append(operation.change_indexes[host])
    for host in changed:
        is_first_loss = len(indexes[operation.soaks.get_class(host)]) <= 1
        if is_canary(state, operation, host, hosts) and not (
            is_first_loss and _is_replaceable_canary(state, operation, host, hosts)
        ):
            return f"{host} is a canary, so the release may be at fault"
    for hardware_class in sorted(set(map(operation.soaks.get_class, changed))):
        if is_correlated(indexes[hardware_class]):
            return (
                f"{len(indexes[hardware_class])} changed hosts of the hardware class"
                f" {hardware_class!r} are lost, too close together for chance"
            )
    return None


def may_defer_early(state: JournalState, host: str, reboot_s: float) -> bool:
    """Whether `host`, silent for `reboot_s`, may give up its slot before its reboot's timeout.

    That must cause no pause, and leaves half of the budget to the hosts that reach a timeout.
    """
    operation = state.get_unfinished_operation()
    if operation is None or operation.pause or not has_failure_budget(operation):
        return False
    longest_s = operation.longest_reboots_s.get(operation.soaks.get_class(host), [])
    if not (
        len(longest_s) == LONGEST_REBOOT_COUNT
        and reboot_s > _OVERDUE_MEASURED_FACTOR * longest_s[-1]
        and reboot_s > longest_s[-1] + _MIN_OVERDUE_DELAY_S
        and reboot_s > _OVERDUE_EXPECTED_FACTOR * operation.plan.reboot_duration_s
        and host in operation.planned_hosts
        and 2 * len(state.deferred_hosts | {host}) <= operation.get_deferral_limit()
    ):
        return False
    # The budget has to cover every reboot that is late by now, or a defect would get further slots.
    late_since = state.maintenances[host].pending_since + reboot_s - longest_s[-1]
    late_hosts = [
        node
        for node, item in state.maintenances.items()
        if item.pending and item.pending.action == "reboot" and item.pending_since <= late_since
    ]
    return find_refusal(state, operation, {host, *late_hosts}) is None


def covers_preflight(
    state: JournalState, policy: Policy, nodes: Iterable[NodePlan], blockers: Collection[Blocker]
) -> bool:
    """Whether each blocker is an unreachable host among `nodes`, which the budget will defer."""
    hosts = {node.name for node in nodes if node.runs_guests}
    names = set(map(get_subject_node, blockers))
    return (
        all(item.reason == "member_unreachable" for item in blockers)
        and names <= hosts
        and len(names | state.deferred_hosts) <= policy.get_deferral_limit(len(hosts))
    )


def _is_replaceable_canary(
    state: JournalState, operation: Operation, host: str, lost: Collection[str]
) -> bool:
    """Whether `host` is empty, and the release has booted in another class.

    A second canary then costs no guest anything, and tells a dead machine from a defect.
    """
    maintenance = state.maintenances.get(host)
    is_empty = maintenance is not None and maintenance.start.strategy == "reboot"
    return (is_empty and host not in operation.policy.canary_hosts) and any(
        operation.soaks.changes[name].strategy == "reboot"
        and not (name in lost or name in state.deferred_hosts)
        for name in operation.completed_hosts
    )


def _is_changed(state: JournalState, operation: Operation, host: str) -> bool:
    maintenance = state.maintenances.get(host)
    return host in operation.completed_hosts or bool(maintenance and maintenance.has_actions)
