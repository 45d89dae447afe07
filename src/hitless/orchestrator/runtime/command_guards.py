"""Binds a command to the state that its operator saw, across a prompt or a retry."""

from collections.abc import Mapping
from typing import NamedTuple

from msgspec.structs import replace

from hitless.orchestrator.model.errors import RefusedError
from hitless.orchestrator.model.state import JournalState, Operation
from hitless.orchestrator.model.window_changes import apply_policy_changes

_WINDOW_TOLERANCE_S = 60.0  # A retry of a relative window ends later than its first attempt.
_OPPOSITE_COMMANDS = {
    "host cordon": ("host uncordon",),
    "host drain": ("host uncordon",),
    "host uncordon": ("host cordon", "host drain"),
    "host defer": ("host defer --undo",),
    "host defer --undo": ("host defer",),
}


class Observed(NamedTuple):
    """The fields of a status."""

    operation_id: int
    sequence: int  # 0 if the command refers to the operation alone.


def require_operation(state: JournalState, observed: Observed | None) -> None:
    operation = state.operation
    if observed is None or observed.operation_id == (operation.operation_id if operation else 0):
        return
    current = "there is none now"
    if operation:
        plan = operation.plan
        current = (
            f"the {plan.direction} from release {plan.source_release} to {plan.target_release}"
            f" is {operation.state}"
        )
    raise RefusedError(
        f"the operation has changed since this command began: {current}; see `hitless status`"
    )


def require_no_later_opposite(
    state: JournalState, command: str, host: str, observed: Observed | None
) -> None:
    """A request can arrive after its own retry, and after the operator's next command."""
    for opposite in _OPPOSITE_COMMANDS[command]:
        if observed and state.command_sequences.get((opposite, host), 0) > observed.sequence:
            raise RefusedError(
                f"`{opposite}` has run for {host} since this command began; see `hitless host list`"
            )


def get_successor(state: JournalState, observed: Observed | None) -> Operation | None:
    """Return the latest operation if an earlier attempt of the command may have started it."""
    operation = state.operation
    if observed and operation and operation.previous_operation_id == observed.operation_id:
        return operation
    return None


def is_pause_observed(operation: Operation, observed: Observed | None) -> bool:
    """False if a resume has ended that pause. A resume accepts all blockers, so none may be new."""
    if observed is None:
        return True
    if operation.resume_sequence > observed.sequence:
        return False
    if operation.pause and operation.blocker_sequence > observed.sequence:
        raise RefusedError(
            "the pause has a blocker that appeared after this command began; see `hitless status`"
        )
    return True


def has_pause_changed(operation: Operation, observed: Observed | None) -> bool:
    """Whether an operator has ended a pause since `observed`, or one that needs a resume began."""
    if observed is None or not observed.sequence:
        return False
    return max(operation.resume_sequence, operation.pause_sequence) > observed.sequence


def require_same_pause(operation: Operation, observed: Observed | None) -> None:
    if has_pause_changed(operation, observed):
        raise RefusedError(
            "the operation was paused or resumed since this command began; see `hitless status`"
        )


def require_finalizable(operation: Operation, observed: Observed | None) -> None:
    """A stored request would make the next `resume`, which asks nothing, end the rollback."""
    if not operation.is_ready:
        raise RefusedError(f"cannot finalize in the state {operation.state}")
    require_same_pause(operation, observed)
    if observed and operation.hold_sequence > observed.sequence > 0:
        raise RefusedError("the hold has begun after this command; see `hitless status`")
    if operation.rollback_requested_by is not None:
        raise RefusedError(f"cannot finalize: {operation.rollback_requested_by} is rolling back")
    if operation.pause and operation.pause.needs_resume:
        raise RefusedError(
            "cannot finalize in a pause that needs `hitless resume`; see `hitless status`"
        )


def require_applied_changes(
    operation: Operation, changes: Mapping[str, object], now: float
) -> None:
    """The command's pause has changed, so it may only repeat an attempt that has taken effect."""
    change = apply_policy_changes(operation, changes, now)
    policy = replace(change.policy, window_s=operation.policy.window_s)
    is_same_window = abs(change.window_end - operation.window_end) <= _WINDOW_TOLERANCE_S
    if not (is_same_window and policy == operation.policy):
        raise RefusedError(
            "the operation was paused or resumed since this command began, so its changes are not"
            " applied; see `hitless status`"
        )


def require_same_ticket(operation: Operation, ticket: str) -> None:
    """A repeated command records nothing, so another `ticket` would be lost."""
    if ticket not in ("", operation.ticket):
        recorded = f"the ticket {operation.ticket!r}" if operation.ticket else "no ticket"
        raise RefusedError(
            f"the {operation.plan.direction} to release {operation.plan.target_release} has"
            f" started with {recorded}, so it cannot take the ticket {ticket!r}"
        )
