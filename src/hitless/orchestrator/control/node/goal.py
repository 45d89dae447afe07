"""The desired state of a node in maintenance, as the journal implies it."""

from typing import Literal, NamedTuple

from hitless.orchestrator.model.state import JournalState, Maintenance


class Goal(NamedTuple):
    """A record that changes a node's goal interrupts that node, and no other."""

    # "change": reach the target of the operation or the job. "restore": return to the previous
    # release. "withdraw": leave maintenance as the node is.
    kind: Literal["change", "restore", "withdraw"]
    is_reboot_postponed: bool = False
    is_removed: bool = False


def derive_goal(state: JournalState, maintenance: Maintenance) -> Goal:
    start, operation, is_removed = maintenance.start, state.operation, maintenance.is_removed
    if maintenance.job or operation is None:
        return Goal("withdraw" if is_removed else "change", is_removed=is_removed)
    reboot = state.pending_reboots.get(start.node)
    is_postponed = (
        start.strategy == "reboot"
        and reboot is not None
        and (reboot.release, reboot.is_undo) == (operation.newer_release, operation.is_rollback)
    )
    is_unwanted = start.node in state.deferred_hosts or is_postponed or operation.soaks.has_harm
    is_unwanted |= maintenance.is_withdrawn
    if operation.postpones_reboots and start.runs_guests and start.strategy == "reboot":
        is_unwanted |= state.platforms.get(start.node) == "old"  # The replaced upgrade's drain.
    # A pause that needs a resume can last for hours, in which an empty host should serve.
    is_unwanted |= bool(maintenance.is_early and operation.pause and operation.pause.needs_resume)
    if is_unwanted and not maintenance.has_actions:
        return Goal("withdraw", is_postponed, is_removed)
    is_superseded = maintenance.operation_id != operation.operation_id
    needs_restore = is_superseded or maintenance.failure or maintenance.harm
    return Goal("restore" if needs_restore else "change", is_postponed, is_removed)
