"""Pure functions from the fleet's header to the cloud's version and the operation to adopt."""

from hitless.orchestrator.driver import CloudVersion
from hitless.orchestrator.model.state import JournalState
from hitless.protocol.headers import FleetHeader, OperationHeader
from hitless.protocol.installation import is_hitless_release


def derive_version(fleet: FleetHeader) -> CloudVersion | None:
    """Return None before the first upgrade."""
    cap = contracted = fleet.cloud_release
    operation = fleet.operation
    if operation and not (operation.is_rollback or is_hitless_release(operation.new_release)):
        cap = operation.new_release if "activate" in operation.finished_steps else cap
        if "commit_contract" in operation.finished_steps:
            cap = contracted = operation.new_release
    return CloudVersion(cap, cap, contracted) if contracted else None


def select_operation(
    state: JournalState, fleet: FleetHeader, version: CloudVersion
) -> OperationHeader | None:
    """Return the operation that the journal has yet to finish, or whose end the cloud has lost."""
    if (operation := fleet.operation) is None or not operation.is_finished:
        return operation
    backup = state.discarded_operation
    if backup and backup.newer_release in operation.list_new_releases():
        return operation
    target = operation.old_release if operation.is_rollback else operation.new_release
    is_settled = is_hitless_release(target) or version == CloudVersion(target, target, target)
    return None if is_settled else operation


def describe_operation(operation: OperationHeader) -> str:
    text = "the rollback of the upgrade" if operation.is_rollback else "the upgrade"
    text += f" from release {operation.old_release} to {operation.new_release}"
    if operation.replaced_releases:
        text += f", which replaces {', '.join(operation.replaced_releases)}"
    if operation.pause_cause:  # A resume accepts it too, and no harmed canary is restored any more.
        text += f", which was paused for {operation.pause_cause}"
    return f"is restored, and has lost the progress of {text}"
