"""Lists the work that the latest operation has left, as far as the journal knows it."""

from collections.abc import Iterable
from typing import Literal

import msgspec

from hitless.orchestrator.driver import Blocker
from hitless.orchestrator.model.reboot_state import list_unrebooted_nodes
from hitless.orchestrator.model.state import JournalState, Operation
from hitless.orchestrator.model.status import REMEDIES
from hitless.protocol.installation import is_hitless_release

OutstandingKind = Literal[
    "removed",  # It left the fleet without the target.
    "lost",  # The failure budget has deferred it.
    "deferred",  # By an operator.
    "blocked",  # The pause names it, or one of its members.
    "failed",
    "in_maintenance",
    "rolled_back",  # By an operator, while the upgrade goes on.
    "unchanged",
    "reboot",  # It runs the target's services on another platform.
    "step",  # The subject is a step of the plan.
]
_NODE_REASONS = ("member_unreachable", "member_version_mismatch", "host_waiting")


class OutstandingItem(msgspec.Struct, frozen=True):
    kind: OutstandingKind
    subject: str  # A node, unless `kind` is "step". Each node has at most one item.
    detail: str
    remedy: str = ""  # Empty if the operation does it without an operator.


class OutstandingGroup(msgspec.Struct, frozen=True):
    kind: OutstandingKind
    subjects: list[str]
    detail: str
    remedy: str


def list_outstanding(state: JournalState) -> list[OutstandingItem]:
    """Return the nodes in the order of their names, and then the steps in the plan's order."""
    if (operation := state.operation) is None:
        return []
    unchanged_nodes = _list_unchanged_nodes(state, operation)
    blockers = {
        item.subject.partition("/")[0]: item
        for item in (operation.pause.blockers if operation.pause else ())
        if item.reason in _NODE_REASONS
        and not (item.reason == "host_waiting" and item.subject in operation.rolled_back_hosts)
    }
    items = {item.subject: item for item in _list_reboots(state)}
    target = operation.plan.target_release
    for node in unchanged_nodes:
        items[node] = OutstandingItem("unchanged", node, f"has not changed to release {target}")
    items |= {item.subject: item for item in _list_waiting_nodes(state, operation)}
    for node in {*state.maintenances, *state.job_failures, *state.deferred_hosts, *blockers}.union(
        () if operation.result else operation.retries
    ):
        items[node] = _describe_node(state, operation, node, blockers.get(node))
    for node in state.absent_nodes:
        items.pop(node, None)
    items |= {item.subject: item for item in _list_removed_nodes(state, operation)}
    return [*(items[node] for node in sorted(items)), *_list_steps(operation)]


def group_outstanding(items: Iterable[OutstandingItem]) -> list[OutstandingGroup]:
    """Merge the items that differ only in their subject."""
    groups: dict[tuple[OutstandingKind, str, str], list[str]] = {}
    for item in items:
        groups.setdefault((item.kind, item.detail, item.remedy), []).append(item.subject)
    return [OutstandingGroup(kind, subjects, *texts) for (kind, *texts), subjects in groups.items()]


def _list_unchanged_nodes(state: JournalState, operation: Operation) -> set[str]:
    """A role's step ends with a survey, which also confirms the nodes that have no record.

    It omits a removed node, which can still be in a plan that was being built meanwhile.
    """
    target, platform = operation.plan.target_release, "old" if operation.is_rollback else "new"
    nodes = {
        node.name
        for node in operation.plan.nodes
        if (node.name, node.role) not in operation.completed_parts
        and (
            f"role:{node.role}" not in operation.finished_steps or node.name in state.removed_nodes
        )
    }
    if operation.is_rollback:
        nodes -= state.unchanged_nodes  # Restored after a failure, or never touched.
    for node, release in () if is_hitless_release(target) else state.job_releases.items():
        (nodes.discard if release == target else nodes.add)(node)
    unbooted_nodes = {node for node, item in state.platforms.items() if item != platform}
    return nodes | (unbooted_nodes - state.pending_reboots.keys())


def _list_waiting_nodes(state: JournalState, operation: Operation) -> Iterable[OutstandingItem]:
    is_postponing = operation.postpones_reboots and not operation.result
    for host in list_unrebooted_nodes(state, operation) if is_postponing else ():
        if host in operation.completed_hosts:
            detail = f"needs a reboot for release {operation.newer_release}"
            yield OutstandingItem("reboot", host, detail, REMEDIES["reboots_postponed"])
    for host in () if operation.result else operation.rolled_back_hosts:
        detail = f"rolled back, or kept from release {operation.newer_release}, by an operator"
        yield OutstandingItem(
            "rolled_back", host, detail, "Run `hitless host rollback --undo HOST`."
        )


def _list_reboots(state: JournalState) -> Iterable[OutstandingItem]:
    for node, reboot in state.pending_reboots.items():
        action = "to undo" if reboot.is_undo else "for"
        detail = f"needs a reboot {action} release {reboot.release}"
        detail += f": {reboot.detail}" * bool(reboot.detail)
        remedy = "" if reboot.is_automatic else "Run `hitless host reboot HOST`."
        yield OutstandingItem("reboot", node, detail, remedy)


def _describe_node(
    state: JournalState, operation: Operation, node: str, blocker: Blocker | None
) -> OutstandingItem:
    maintenance = state.maintenances.get(node)
    if node in state.deferred_hosts:
        time = "in" if maintenance else "after" if node in operation.completed_hosts else "before"
        if loss := state.lost_hosts.get(node):
            detail = f"lost {time} its maintenance: {loss.detail}"
            remedy = "Repair it, or run `hitless host remove HOST`."
            return OutstandingItem("lost", node, detail, remedy)
        detail = f"deferred {time} its maintenance"
        return OutstandingItem("deferred", node, detail, "Run `hitless host defer --undo HOST`.")
    if blocker:
        detail = f"{blocker.reason}: {blocker.detail}"
        return OutstandingItem("blocked", node, detail, "See `hitless status`.")
    if maintenance and maintenance.failure:
        return OutstandingItem("failed", node, maintenance.failure[0].detail)
    if maintenance:
        return OutstandingItem("in_maintenance", node, "its maintenance has not ended")
    if failure := state.job_failures.get(node):
        return OutstandingItem("failed", node, failure[0].detail, "See `hitless status`.")
    return OutstandingItem("failed", node, operation.retries[node].blockers[0].detail)


def _list_removed_nodes(state: JournalState, operation: Operation) -> Iterable[OutstandingItem]:
    planned_nodes = {node.name for node in operation.plan.nodes}
    nodes = _list_unchanged_nodes(state, operation)
    nodes |= planned_nodes & state.pending_reboots.keys()
    if operation.is_rollback:
        nodes |= state.recently_removed_nodes - state.unchanged_nodes
        nodes |= {
            node
            for node, bundles in state.unrestored_nodes.items()
            if any(release == operation.newer_release for release, _ in bundles)
        }
    detail = f"removed, and not confirmed on release {operation.plan.target_release}"
    return (OutstandingItem("removed", node, detail) for node in nodes & state.absent_nodes)


def _list_steps(operation: Operation) -> Iterable[OutstandingItem]:
    for step in () if operation.result else operation.plan.steps:
        if step.name in operation.finished_steps:
            continue
        if step.kind == "hold" and not operation.may_finalize:
            remedy = "Run `hitless finalize` once the state is ready_to_finalize."
            yield OutstandingItem("step", step.name, "the upgrade is not finalized", remedy)
        else:
            detail = "unfinished" if step.name in operation.started_steps else "not started"
            yield OutstandingItem("step", step.name, detail)
