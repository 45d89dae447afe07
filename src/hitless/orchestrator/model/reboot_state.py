"""Tracks the platform that each node has booted, and the reboots that it still needs."""

from collections.abc import Iterator

import msgspec

from hitless.orchestrator.model import records
from hitless.orchestrator.model.plan import Plan
from hitless.orchestrator.model.state import JournalState, Maintenance, Operation, Platform


def carry_platforms(state: JournalState, *, keeps_platform: bool) -> dict[str, Platform]:
    """Return `state.platforms` as they are for a release that replaces the upgrade's target."""
    return {
        node: platform if keeps_platform or platform == "old" else "changing"
        for node, platform in state.platforms.items()
    }


def carry_reboots(
    state: JournalState, replaced: str, release: str
) -> dict[str, records.RebootPending]:
    """A reboot that was postponed for `replaced` stays postponed for `release`."""
    return {
        node: msgspec.structs.replace(item, release=release) if item.release == replaced else item
        for node, item in state.pending_reboots.items()
    }


def replace_target(state: JournalState, plan: Plan) -> None:
    release = plan.target_release
    state.platforms = carry_platforms(state, keeps_platform=plan.keeps_platform)
    state.pending_reboots = carry_reboots(state, plan.replaced_releases[-1], release)
    for node in state.platforms.keys() - plan.reboot_nodes:
        del state.platforms[node]
        if node in state.earlier_reboots:
            state.pending_reboots[node] = state.earlier_reboots[node]
        elif node in state.pending_reboots and state.pending_reboots[node].release == release:
            del state.pending_reboots[node]
    for node in plan.reboot_nodes:
        if state.platforms.setdefault(node, "old") != "old":  # A restored journal has no installs.
            state.installed_releases.setdefault(node, [plan.replaced_releases[-1]])


def list_valid_reboots(maintenance: Maintenance) -> list[tuple[records.NodeAction, str]]:
    """Return the succeeded reboots, unless an undo has followed them."""
    actions = {action for action, _ in maintenance.succeeded}
    if "undo" in actions or (maintenance.pending and maintenance.pending.action == "undo"):
        return []
    return [item for item in maintenance.succeeded if item[0] == "reboot"]


def add_pending_reboot(state: JournalState, reboot: records.RebootPending) -> None:
    state.pending_reboots[reboot.node] = reboot
    if _is_of_latest_operation(state, reboot):
        state.platforms.setdefault(reboot.node, "new" if reboot.is_undo else "old")


def list_unrebooted_nodes(state: JournalState, operation: Operation) -> Iterator[str]:
    """Yield the nodes whose reboot `operation` has yet to begin, and has not left pending."""
    for node, platform in state.platforms.items():
        is_pending = _is_of_latest_operation(state, state.pending_reboots.get(node))
        if platform == "old" and not is_pending and node not in state.absent_nodes:
            yield node


def settle_reboots(state: JournalState, operation: Operation) -> None:
    """Give each node that lacks the target's platform, such as a removed one, a pending reboot."""
    release, is_undo = operation.newer_release, operation.is_rollback
    for node, platform in state.platforms.items():
        pending = state.pending_reboots.get(node)
        if platform == ("old" if is_undo else "new"):
            if _is_of_latest_operation(state, pending):
                del state.pending_reboots[node]
        elif pending is None or (pending.release, pending.is_undo) != (release, is_undo):
            state.pending_reboots[node] = records.RebootPending(
                node, release, is_undo, is_automatic=True
            )


def set_platform(state: JournalState, maintenance: Maintenance, platform: Platform) -> None:
    if maintenance.job is None or _is_of_latest_operation(state, maintenance.job.reboot):
        state.platforms[maintenance.start.node] = platform


def clear_pending_reboot(state: JournalState, maintenance: Maintenance, *, is_undo: bool) -> None:
    node, job = maintenance.start.node, maintenance.job
    if job or not is_undo:
        state.pending_reboots.pop(node, None)
    if job and not _is_of_latest_operation(state, job.reboot):
        state.earlier_reboots.pop(node, None)


def _is_of_latest_operation(state: JournalState, reboot: records.RebootPending | None) -> bool:
    """A job's reboot keeps its release when a corrected one replaces that."""
    if reboot is None or (operation := state.operation) is None:
        return False
    return reboot.release in (*operation.plan.replaced_releases, operation.newer_release)
