"""Pure functions from the fleet's header to the cloud's version and the operation to adopt."""

from typing import NamedTuple

from hitless.orchestrator.driver import CloudVersion
from hitless.orchestrator.model.state import JournalState
from hitless.orchestrator.runtime.recovery.comparison import DisagreementError
from hitless.protocol.headers import FleetHeader, OperationHeader
from hitless.protocol.installation import is_hitless_release


class ExpectedVersion(NamedTuple):
    contracted_releases: tuple[str, ...]
    active_release: str = ""  # The cap and the floor. Empty while a step may be changing them.


def derive_expected_version(state: JournalState) -> ExpectedVersion | None:
    """Return None before the first upgrade, and until a recovery has ended."""
    if not (state.cloud_release and state.is_recovered):
        return None
    operation = state.get_unfinished_operation()
    if operation is None or is_hitless_release(operation.newer_release):
        return ExpectedVersion((state.cloud_release,), state.cloud_release)
    old, new, finished = operation.older_release, operation.newer_release, operation.finished_steps
    if operation.is_rollback:
        return ExpectedVersion((old,), old if "deactivate" in finished else "")
    if "commit_contract" in finished:
        return ExpectedVersion((new,), new)
    if not ("activate" in state.attempted_steps or operation.is_irreversible):
        return ExpectedVersion((old,), old)
    is_active = "activate" in finished and "activate" not in operation.soaks.harmful_steps
    return ExpectedVersion((old, new), new if is_active else "")


def has_version_conflict(state: JournalState, version: CloudVersion) -> bool:
    if (expected := derive_expected_version(state)) is None:
        return False
    active = expected.active_release
    return version.contracted not in expected.contracted_releases or (
        bool(active) and (version.cap, version.floor) != (active, active)
    )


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
    operation, backup = fleet.operation, state.discarded_operation
    if operation and (
        not operation.is_finished
        or (backup and backup.newer_release in operation.list_new_releases())
    ):
        return operation
    lost = _derive_lost_operation(fleet, version)
    if lost and operation and operation.new_release == lost.new_release:
        return operation  # It has the policy too.
    return lost


def _derive_lost_operation(fleet: FleetHeader, version: CloudVersion) -> OperationHeader | None:
    """Take it from the release history, since a later operation may have replaced its header."""
    current = fleet.cloud_release
    if version.contracted != current:
        name, steps = current, ("activate", "commit_contract")
    elif version.cap != current or version.floor != current:
        name = version.floor if version.cap == current else version.cap
        steps = ("deactivate", "verify")
    else:
        return None
    release, is_rollback = fleet.releases.get(name), name != current
    if release is None or release.source_release != version.contracted:
        return None
    return OperationHeader(
        version.contracted,
        name,
        release.replaced_releases,
        is_rollback,
        is_finished=True,
        finished_steps=frozenset(steps),
        is_irreversible=not is_rollback,
    )


def check_version(
    fleet: FleetHeader, operation: OperationHeader | None, version: CloudVersion
) -> None:
    """Raise DisagreementError unless `version` is consistent with the adoption of `operation`."""
    current, contracted = fleet.cloud_release, version.contracted
    if operation and not is_hitless_release(operation.new_release):
        is_committed = contracted == operation.new_release and not operation.is_rollback
        is_consistent = is_committed or operation.old_release in (contracted, "")
    else:
        sources = {item.source_release for item in fleet.releases.values()}
        is_consistent = version.cap == version.floor == contracted and (
            current in ("", contracted) or not (operation or contracted in sources)
        )
    if not is_consistent:
        raise DisagreementError(
            f"has the cloud on release {current or contracted}, and no operation that leads there"
            f" from the cloud's cap={version.cap}, floor={version.floor}, contracted={contracted};"
            " restore a later backup of whichever is older, the journal or the cloud's database"
        )


def describe_operation(operation: OperationHeader) -> str:
    text = "the rollback of the upgrade" if operation.is_rollback else "the upgrade"
    text += f" from release {operation.old_release} to {operation.new_release}"
    if operation.replaced_releases:
        text += f", which replaces {', '.join(operation.replaced_releases)}"
    if operation.pause_cause:  # A resume accepts it too, and no harmed canary is restored any more.
        text += f", which was paused for {operation.pause_cause}"
    return f"is restored, and has lost the progress of {text}"


def has_lost_upgrade(state: JournalState, fleet: FleetHeader, version: CloudVersion) -> bool:
    """Whether an upgrade of the cloud has started after the end of the restored journal."""
    targets = {name for name, item in fleet.releases.items() if item.source_release}
    has_new_target = not all(map(is_hitless_release, targets - state.source_releases.keys()))
    return has_new_target or state.cloud_release not in ("", version.contracted)
