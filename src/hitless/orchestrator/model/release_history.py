"""Tracks which releases and bundles the cloud runs, has rejected, and may have left on a node."""

from hitless.orchestrator.model.plan import Plan
from hitless.orchestrator.model.state import JournalState, Operation
from hitless.protocol.headers import FleetHeader
from hitless.protocol.installation import is_hitless_release


def start_upgrade(state: JournalState, plan: Plan) -> None:
    release = plan.target_release
    state.source_releases[release] = plan.source_release
    state.replaced_releases[release] = plan.replaced_releases
    if state.bundle_digests.get(release, plan.bundle_digest) != plan.bundle_digest:
        state.reused_releases.add(release)
    state.bundle_digests[release] = plan.bundle_digest
    state.rolled_back_releases.difference_update(plan.list_releases())
    if not is_hitless_release(release):
        _set_cloud_release(state, plan.source_release)
        state.postponed_hosts.clear()


def finish_operation(state: JournalState, operation: Operation) -> None:
    plan = operation.plan
    removed_nodes, state.recently_removed_nodes = state.recently_removed_nodes, set()
    state.has_stale_driver_state = False
    if is_hitless_release(plan.target_release):
        return
    _set_cloud_release(state, plan.target_release)
    if not operation.is_rollback:
        state.pending_contract_steps = operation.list_unfinished_contract_steps()
    else:
        releases = (*plan.replaced_releases, operation.newer_release)
        state.rolled_back_releases.update(releases)
        digests = {(r, state.bundle_digests[r]) for r in releases if r in state.bundle_digests}
        for node in removed_nodes | state.requested_removals:
            state.unrestored_nodes.setdefault(node, set()).update(digests)


def replace_history(state: JournalState, fleet: FleetHeader) -> None:
    _set_cloud_release(state, fleet.cloud_release)
    for name, release in fleet.releases.items():
        if release.digest:
            state.bundle_digests[name] = release.digest
        if release.source_release:
            state.source_releases[name] = release.source_release
            state.replaced_releases[name] = release.replaced_releases
        if release.is_reused:
            state.reused_releases.add(name)
    state.rolled_back_releases = {n for n, item in fleet.releases.items() if item.is_rolled_back}


def end_recovery(state: JournalState, release: str, digest: str) -> None:
    """The cloud is in no operation, and runs that bundle. `digest` is empty if it is unknown."""
    state.is_restored, state.discarded_operation, state.has_stale_driver_state = False, None, False
    if digest:
        state.bundle_digests[release] = digest
    elif release != state.cloud_release:
        state.bundle_digests.pop(release, None)
    _set_cloud_release(state, release)
    state.rolled_back_releases.discard(release)


def list_recovered_steps(state: JournalState, plan: Plan) -> list[str]:
    """Return the started schema steps of an adopted upgrade: the backup's, then the headers'."""
    if not state.is_restored:
        return []
    releases, backup = (*plan.replaced_releases, plan.target_release), state.discarded_operation
    names = {step.subject: step.name for step in plan.steps if step.kind in ("expand", "migrate")}
    journaled = state.attempted_steps if backup and backup.newer_release in releases else {}
    runs = (r for r in state.recovery.schema_runs or () if r.release in releases)
    return [
        *(name for name in journaled if name in names.values()),
        *(names[run.step] for run in runs if run.step in names and not run.is_retained),
    ]


def _set_cloud_release(state: JournalState, release: str) -> None:
    if release != state.cloud_release:  # The pending steps are those of the previous release.
        state.cloud_release, state.pending_contract_steps = release, ()
