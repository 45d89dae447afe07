"""Pure functions from the headers to each node's platform and pending reboots."""

from collections.abc import Collection

from hitless.orchestrator.model.plan import Plan
from hitless.orchestrator.model.records import RebootPending
from hitless.orchestrator.model.state import JournalState, Platform
from hitless.orchestrator.planning.survey import Survey
from hitless.orchestrator.runtime.recovery.comparison import Finding
from hitless.protocol.headers import FleetHeader, NodeHeader, OperationHeader, RebootHeader


def list_installed_nodes(
    state: JournalState, finding: Finding, operation: OperationHeader
) -> set[str]:
    """Return the nodes whose install has started, according to other nodes or the backup."""
    releases, names = operation.list_new_releases(), set(operation.latest_installs)
    for header in finding.headers.values():
        if header.node.release in releases:
            names.update(header.node.previous_installs or ())
    for node, installed in state.installed_releases.items():
        own = finding.headers.get(node)
        is_superseded = own and state.recovery.is_ahead(node, own.position)
        if state.discarded_operation and not is_superseded and set(installed) & set(releases):
            names.add(node)
    return names


def find_platform(
    plan: Plan, survey: Survey, node: str, header: NodeHeader | None, *, is_installed: bool
) -> Platform:
    """`plan` is the upgrade. A node's own `header` is missing or behind after it lost a disk."""
    releases = {*plan.replaced_releases, plan.target_release}
    current = {plan.target_release, *(plan.replaced_releases[-1:] if plan.keeps_platform else ())}
    if header and header.release in releases:
        if header.platform == "old":
            return "changing" if is_installed and header.previous_installs is None else "old"
        return header.platform if header.release in current else "changing"
    running: Collection[str] = {member.release for member in survey.members.get(node, ())}
    if status := survey.statuses.get(node):
        running = status.selected.values()
    if running and current.issuperset(running):
        return "new"  # A node boots a release and its platform together. `finalize` verifies that.
    return "changing" if is_installed or releases.intersection(running) else "old"


def find_reboots(
    fleet: FleetHeader, node: str, header: NodeHeader
) -> tuple[RebootPending | None, RebootPending | None]:
    """Return the node's pending reboot before the unfinished operation of `fleet`, and now."""
    pending, operation = _convert_reboot(node, header.pending_reboot), fleet.operation
    if operation and not operation.is_finished:
        if header.release not in operation.list_new_releases():
            return pending, pending
        if pending and not pending.is_undo and pending.release in operation.replaced_releases:
            pending = RebootPending(node, operation.new_release, False, pending.is_automatic)
        return _convert_reboot(node, header.earlier_reboot), pending
    release = fleet.releases.get(header.release or (pending.release if pending else ""))
    is_undo = release is not None and release.is_rolled_back
    if is_undo and pending and not pending.is_undo:
        pending = _convert_reboot(node, header.earlier_reboot)
    # The node has missed the end of that operation.
    has_platform = header.platform == ("old" if is_undo else "new")
    is_postponed = pending and (pending.release, pending.is_undo) == (header.release, is_undo)
    if header.release and not (has_platform or is_postponed):
        pending = RebootPending(node, header.release, is_undo, is_automatic=True)
    return pending, pending


def _convert_reboot(node: str, reboot: RebootHeader | None) -> RebootPending | None:
    if reboot is None:
        return None
    return RebootPending(node, reboot.release, reboot.is_undo, reboot.is_automatic)
