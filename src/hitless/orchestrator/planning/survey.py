"""Compares what the nodes run with an operation's target."""

import dataclasses
from collections.abc import Collection, Iterable, Mapping

import msgspec

from hitless.orchestrator.driver import Blocker, Member, Node
from hitless.orchestrator.model.parts import get_role_name, list_excluded_components
from hitless.orchestrator.model.plan import NodePlan, Strategy
from hitless.orchestrator.model.records import Platform, RebootPending
from hitless.orchestrator.model.transition import Transition
from hitless.placement.model import Guest, Host
from hitless.protocol.bundle import Bundle
from hitless.protocol.manifest import Manifest
from hitless.protocol.node_api import NodeStatus


@dataclasses.dataclass(frozen=True)
class Survey:
    nodes: dict[str, Node]
    members: dict[str, list[Member]]  # By node.
    statuses: dict[str, NodeStatus]  # Lacks nodes that are unreachable, deferred or in maintenance.
    unreachable: dict[str, tuple[Blocker, ...]]


def is_on_release(status: NodeStatus, manifest: Manifest, excluded: Collection[str] = ()) -> bool:
    """Whether the node runs nothing of another release, idle successors and `excluded` aside."""
    components = {item.name for item in manifest.get_components(status.role)} - set(excluded)
    selected = {name: release for name, release in status.selected.items() if name not in excluded}
    return selected == dict.fromkeys(components, manifest.release) and all(
        process.release == manifest.release or process.phase in ("starting", "idle")
        for process in status.processes
        if process.component not in excluded
    )


def _is_switched(
    survey: Survey, node: str, target: Manifest, excluded: Collection[str] = ()
) -> bool:
    if status := survey.statuses.get(node):
        return is_on_release(status, target, excluded)
    members = survey.members.get(node, ())  # A driver may have none, which confirms nothing.
    return bool(members) and all(
        item.release == target.release for item in members if item.component not in excluded
    )


def is_reboot_postponed(transition: Transition, reboot: RebootPending | None) -> bool:
    """Whether the pending `reboot` is the one that `transition` would perform."""
    expected = (transition.new.manifest.release, transition.direction == "rollback")
    return reboot is not None and (reboot.release, reboot.is_undo) == expected


def find_remaining_nodes(
    transition: Transition,
    survey: Survey,
    platforms: Mapping[str, Platform],
    hosts: Mapping[str, Host],
    pending_reboots: Mapping[str, RebootPending],
    *,
    postpones_reboots: bool = False,
) -> list[NodePlan]:
    """Return the nodes that differ from the target, each with its strategy."""
    manifest, target = transition.new.manifest, transition.target.manifest
    guest_roles = {role.name for role in manifest.roles if role.runs_guests}
    target_platform = "new" if transition.direction == "upgrade" else "old"
    remaining = []
    for name, node in sorted(survey.nodes.items()):
        is_done = _is_switched(survey, name, target)
        # A node that joined during the operation has the platform of the release that it runs.
        has_platform = platforms[name] == target_platform if name in platforms else is_done
        guests = hosts[name].guests if name in hosts else ()
        strategy: Strategy
        is_postponed = is_reboot_postponed(transition, pending_reboots.get(name))
        if postpones_reboots and node.role in guest_roles and target_platform == "new":
            is_postponed |= platforms.get(name) == "old"
        if not (has_platform or is_postponed) and manifest.requires_reboot(name):
            strategy = "reboot"
        elif is_done:
            continue
        else:
            strategy = "switch" if all(guest.handoff for guest in guests) else "partial_drain"
        runs_guests = node.role in guest_roles
        remaining.append(NodePlan(name, node.role, strategy, runs_guests, node.rack, len(guests)))
    return remaining


def select_part(
    transition: Transition, survey: Survey, remaining: list[NodePlan], part: str
) -> list[NodePlan]:
    """Return what the step of `part` has to change in the `remaining` nodes."""
    excluded, target = list_excluded_components(transition, part), transition.target.manifest
    nodes = []
    for node in remaining:
        if node.role != get_role_name(part):
            continue
        if part == node.role and (node.strategy == "reboot" or not excluded):
            nodes.append(node)
        elif not _is_switched(survey, node.name, target, excluded):
            nodes.append(msgspec.structs.replace(node, role=part, strategy="switch"))
    return nodes


def find_survey_blockers(transition: Transition, survey: Survey) -> list[Blocker]:
    """Unreachable node agents, and nodes and members that the manifest does not cover."""
    blockers = [item for items in survey.unreachable.values() for item in items]
    roles = {role.name for role in transition.new.manifest.roles}
    releases = [bundle.manifest.release for bundle in transition.list_bundles()]
    for name, node in survey.nodes.items():
        if node.role not in roles:
            detail = f"release {releases[-1]} does not declare the role {node.role!r}"
            blockers.append(Blocker("member_version_mismatch", name, detail))
        for member in survey.members.get(name, ()):
            if member.release not in releases:
                detail = f"runs release {member.release}, expected one of {releases}"
                subject = f"{name}/{member.component}"
                blockers.append(Blocker("member_version_mismatch", subject, detail))
    return blockers


def has_other_successors(status: NodeStatus, release: str) -> bool:
    """Whether the node has an idle successor of a release other than `release` and its own."""
    return any(
        process.phase in ("starting", "idle")
        and process.release not in (release, status.selected.get(process.component))
        for process in status.processes
    )


def has_selected(status: NodeStatus, manifest: Manifest, excluded: Collection[str]) -> bool:
    """Whether the node's switch to `manifest` is in effect, whatever its processes do."""
    selected = (release for name, release in status.selected.items() if name not in excluded)
    return all(release == manifest.release for release in selected)


def runs_other_bundle(status: NodeStatus, bundle: Bundle) -> bool:
    """Such a node refuses to stage `bundle`, and a switch would leave its processes alone."""
    release = bundle.manifest.release
    return release in status.selected.values() and status.staged.get(release) != bundle.digest


def find_handoff_blockers(node: str, guests: Iterable[Guest]) -> list[Blocker]:
    detail = f"does not allow a handoff, which a switch of {node} in place needs"
    return [
        Blocker("guest_not_migratable", guest.guest_id, detail)
        for guest in guests
        if not guest.handoff
    ]
