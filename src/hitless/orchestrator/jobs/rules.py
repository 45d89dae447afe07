"""Pure functions that derive which job a node needs."""

from collections.abc import Iterable, Mapping

from hitless.orchestrator.driver import Blocker, Member
from hitless.orchestrator.records import RebootPending
from hitless.orchestrator.state import JournalState
from hitless.placement.model import Guest
from hitless.protocol.bundle import Bundle
from hitless.protocol.node_api import NodeStatus


def list_lineage(state: JournalState, bundles: Mapping[str, Bundle], release: str) -> list[str]:
    """Return `release` and the releases that the cloud ran before it, newest first."""
    lineage: list[str] = []
    while release and release not in lineage:
        lineage.append(release)
        sources = bundles[release].manifest.upgrades_from if release in bundles else ()
        release = state.source_releases.get(release) or next(iter(sources), "")
    return lineage


def find_older_releases(state: JournalState, bundles: Mapping[str, Bundle], floor: str) -> set[str]:
    """An unknown release is not among them: the journal may be a backup that predates it."""
    lineage = list_lineage(state, bundles, floor)
    manifests = [bundles[release].manifest for release in lineage if release in bundles]
    replaced = [state.replaced_releases.get(release, ()) for release in lineage]
    return set(lineage).union(*replaced, *(item.upgrades_from for item in manifests)) - {floor}


def needs_update(
    state: JournalState,
    bundles: Mapping[str, Bundle],
    floor: str,
    status: NodeStatus,
    *,
    is_registered: bool,
) -> bool:
    """Whether a job has to switch the node to `floor`, because no step of a plan will."""
    releases = set(status.selected.values())
    if operation := state.get_unfinished_operation():
        plan = operation.plan
        if is_registered and releases <= set(plan.list_releases()):
            return False
        if operation.is_rollback and floor != plan.target_release:
            return False
    if status.name in state.unrestored_nodes:
        return releases != {floor}
    return bool(releases & find_older_releases(state, bundles, floor))


def can_rejoin(
    bundles: Mapping[str, Bundle], status: NodeStatus, members: Iterable[Member]
) -> bool:
    """Whether the node has a fenced component, and runs one release that can replace it."""
    releases = set(status.selected.values())
    if len(releases) != 1 or (bundle := bundles.get(releases.pop())) is None:
        return False
    registered = {member.component for member in members if member.node == status.name}
    has_command = any(command.name == "rejoin" for command in bundle.manifest.commands)
    return has_command and not registered.issuperset(status.selected)


def find_missed_reboot(
    state: JournalState, bundles: Mapping[str, Bundle], floor: str, status: NodeStatus
) -> RebootPending | None:
    """Return the latest reboot between the node's release and `floor`; it supersedes the others."""
    node, releases = status.name, set(status.selected.values())
    if not (
        node in state.unrestored_nodes or releases & find_older_releases(state, bundles, floor)
    ):
        return None
    for release in list_lineage(state, bundles, floor):
        releases.discard(release)
        if releases and release in bundles and bundles[release].manifest.requires_reboot(node):
            pending = state.pending_reboots.get(node)
            if pending and (pending.release, pending.is_undo) == (release, False):
                return pending  # The operator may have postponed it.
            return RebootPending(node, release, is_automatic=True)
    return None


def list_due_reboots(state: JournalState, removed_nodes: Iterable[str]) -> list[RebootPending]:
    """A drain waits for the operation's own drains, and does not override a pause."""
    if (operation := state.get_unfinished_operation()) and operation.state != "ready_to_finalize":
        return []
    skipped = state.deferred_hosts.union(removed_nodes, state.job_failures, state.maintenances)
    reboots = state.pending_reboots.values()
    return [reboot for reboot in reboots if reboot.is_automatic and reboot.node not in skipped]


def find_handoff_blockers(node: str, guests: Iterable[Guest]) -> list[Blocker]:
    detail = f"does not allow a handoff, which a switch of {node} in place needs"
    return [
        Blocker("guest_not_migratable", guest.guest_id, detail)
        for guest in guests
        if not guest.handoff
    ]
