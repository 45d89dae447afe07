"""Pure functions that derive which job a node needs."""

from collections.abc import Iterable, Mapping

from hitless.orchestrator.driver import Blocker, Member
from hitless.orchestrator.model.records import RebootPending
from hitless.orchestrator.model.state import JournalState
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


def find_outdated_releases(
    state: JournalState, bundles: Mapping[str, Bundle], floor: str
) -> set[str]:
    return (find_older_releases(state, bundles, floor) | state.rolled_back_releases) - {floor}


def select_later_members(
    state: JournalState, bundles: Mapping[str, Bundle], release: str, members: Iterable[Member]
) -> list[Member]:
    """Return those that run neither `release` nor an outdated one, and had no manual switch."""
    others = [
        member
        for member in members
        if member.release != release and member.node not in state.manually_switched_nodes
    ]
    outdated = find_outdated_releases(state, bundles, release) if others else set()
    return [member for member in others if member.release not in outdated]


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
    if is_registered and status.name in state.manually_switched_nodes:
        return bool(releases & find_older_releases(state, bundles, floor))
    return bool(releases & find_outdated_releases(state, bundles, floor))


def find_digest_mismatch(state: JournalState, status: NodeStatus) -> Blocker | None:
    """Report a node that runs a rejected bundle whose name a corrected bundle has reused."""
    for release in sorted(state.reused_releases.intersection(status.selected.values())):
        expected, digest = state.bundle_digests.get(release), status.staged.get(release, "")
        if expected and digest != expected:
            detail = f"runs release {release} with digest {digest[:12]}, expected {expected[:12]}"
            return Blocker("member_version_mismatch", status.name, detail)
    return None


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
    node, selected = status.name, set(status.selected.values())
    if not selected & find_outdated_releases(state, bundles, floor):
        return None
    lineage = list_lineage(state, bundles, floor)
    rejected = selected.intersection(state.rolled_back_releases).difference(lineage)
    releases = {state.source_releases.get(r, r) if r in rejected else r for r in selected}
    for release in lineage:
        releases.discard(release)
        if releases and release in bundles and bundles[release].manifest.requires_reboot(node):
            pending = state.pending_reboots.get(node)
            if pending and (pending.release, pending.is_undo) == (release, False):
                return pending  # The operator may have postponed it.
            return RebootPending(node, release, is_automatic=True)
    if node in state.unrestored_nodes or node in state.pending_reboots:
        return None  # The rollback has recorded what its platform needs.
    for release in sorted(rejected):  # An old disk has the rejected platform too.
        if release in bundles and bundles[release].manifest.requires_reboot(node):
            return RebootPending(node, release, is_undo=True, is_automatic=True)
    return None


def find_corrected_reboot(state: JournalState, bundle: Bundle, node: str) -> RebootPending | None:
    """The rejected bundle of that name may have installed another platform."""
    if node in state.pending_reboots or not bundle.manifest.requires_reboot(node):
        return None
    return RebootPending(node, bundle.manifest.release, is_automatic=True)


def supersede_reboot(
    state: JournalState, bundles: Mapping[str, Bundle], reboot: RebootPending, release: str
) -> RebootPending:
    """Return the reboot of the latest release up to `release` that is later than `reboot`'s."""
    lineage = list_lineage(state, bundles, release)
    source = state.source_releases.get(reboot.release)
    bases = [
        item for item in (None if reboot.is_undo else reboot.release, source) if item in lineage
    ]
    for later in lineage[: lineage.index(bases[0])] if bases else ():
        if later in bundles and bundles[later].manifest.requires_reboot(reboot.node):
            return RebootPending(reboot.node, later, is_automatic=reboot.is_automatic)
    return reboot


def list_due_reboots(state: JournalState, removed_nodes: Iterable[str]) -> list[RebootPending]:
    """A drain waits for the operation's own drains, and does not override a pause."""
    if (operation := state.get_unfinished_operation()) and operation.state != "ready_to_finalize":
        return []
    if state.is_restored:  # The node may have had that reboot, or a later one.
        return []
    skipped = state.deferred_hosts.union(removed_nodes, state.job_failures, state.maintenances)
    reboots = state.pending_reboots.values()
    return [reboot for reboot in reboots if reboot.is_automatic and reboot.node not in skipped]
