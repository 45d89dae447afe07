"""The page's commands. Each is refused if the operation has changed since it was confirmed."""

import hashlib
import time

from hitless.orchestrator.model.errors import RefusedError
from hitless.orchestrator.model.policy import Duration, HostCount, Policy
from hitless.orchestrator.model.state import Operation
from hitless.protocol.configuration import Strict
from hitless.server.api.messages import Text
from hitless.server.api.routing import Call, SequenceNumber


class ConfirmedPause(Strict, frozen=True):
    operation_id: SequenceNumber
    comment: Text = ""


class ConfirmedResume(Strict, frozen=True):
    operation_id: SequenceNumber
    pause_digest: Text  # Of the snapshot whose blockers the operator has read.
    window_s: Duration | None = None  # From now. By default, the window keeps its end.


class ConfirmedRollback(Strict, frozen=True):
    operation_id: SequenceNumber
    max_hosts_in_maintenance: HostCount = 1
    window_s: Duration | None = None  # From now. By default, the window keeps its end.


def compute_pause_digest(operation: Operation | None) -> str:
    if operation is None or operation.pause is None:
        return ""
    blockers = sorted((item.reason, item.subject) for item in operation.pause.blockers)
    shown = (operation.paused_at, blockers, operation.window_end)
    return hashlib.sha256(repr(shown).encode()).hexdigest()[:16]


def get_confirmed_operation(call: Call) -> Operation:
    operation = call.term.orchestrator.state.get_unfinished_operation()
    if operation is None or operation.operation_id != call.body.operation_id:
        raise RefusedError(f"operation {call.body.operation_id} has finished or was replaced")
    return operation


def _get_window_s(call: Call) -> float:
    window_s: float | None = call.body.window_s
    if window_s is None:
        window_s = get_confirmed_operation(call).window_end - time.time()
    if window_s <= 0:
        raise RefusedError("the window has ended; choose a new one")
    return window_s


async def pause_confirmed_operation(call: Call) -> None:
    """Pause the operation `operation_id`."""

    def check_hold() -> None:
        """A pause has one hold for each user, so a second comment would be dropped."""
        pause = get_confirmed_operation(call).pause
        for blocker in pause.blockers if pause and call.body.comment else ():
            is_own = (blocker.reason, blocker.subject) == ("operator_hold", call.actor)
            if is_own and blocker.detail != call.body.comment:
                raise RefusedError(f"you have paused it already: {blocker.detail}")

    await call.term.orchestrator.pause(
        actor=call.actor, comment=call.body.comment, precondition=check_hold
    )


async def resume_confirmed_operation(call: Call) -> None:
    """Resume the operation `operation_id`, if its pause still has `pause_digest`."""
    body: ConfirmedResume = call.body

    def check_pause() -> None:
        """A resume accepts every blocker, so it must not cover one that was not shown."""
        if compute_pause_digest(get_confirmed_operation(call)) != body.pause_digest:
            raise RefusedError(
                "the pause has ended, or its window or blockers have changed; review them"
            )

    await call.term.orchestrator.resume(
        actor=call.actor, changes={"window_s": _get_window_s(call)}, precondition=check_pause
    )


async def roll_back_confirmed_operation(call: Call) -> None:
    """Roll back the upgrade `operation_id`, with its limit for each rack."""
    rack_limit = get_confirmed_operation(call).policy.max_hosts_in_maintenance_per_rack
    policy = Policy(
        call.body.max_hosts_in_maintenance, rack_limit, soak_s=0, window_s=_get_window_s(call)
    )
    await call.term.orchestrator.roll_back(
        policy, actor=call.actor, precondition=lambda: get_confirmed_operation(call)
    )
