"""The page's commands. Each is refused if the operation has changed since it was confirmed."""

import hashlib
import time

from msgspec.structs import replace

from hitless.orchestrator.model.errors import RefusedError
from hitless.orchestrator.model.policy import Duration, HostCount, Policy
from hitless.orchestrator.model.state import Operation
from hitless.orchestrator.runtime.command_guards import Observed
from hitless.orchestrator.runtime.host_rollback import roll_back_hosts
from hitless.protocol.configuration import Name, Strict
from hitless.server.api.messages import HostsRequest, LabelsRequest, PolicyChange, Text
from hitless.server.api.routing import Call, SequenceNumber


class ConfirmedApply(Strict, frozen=True):
    operation_id: SequenceNumber  # Of the latest operation, or 0.
    release: Name
    policy: Policy
    fingerprint: Text  # Of the plan that the operator has read.
    ticket: Text = ""
    comment: Text = ""


class ConfirmedLimits(Strict, frozen=True):
    operation_id: SequenceNumber
    changes: PolicyChange


class ConfirmedLabels(LabelsRequest, frozen=True):
    operation_id: SequenceNumber = 0  # Ignored, since labels outlast operations.


class ConfirmedHostRollback(HostsRequest, frozen=True):
    operation_id: SequenceNumber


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
    # From now. By default, the window keeps its end, or the rollback waits for the next one.
    window_s: Duration | None = None
    ticket: Text = ""
    comment: Text = ""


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


async def apply_confirmed_plan(call: Call) -> None:
    """Start an upgrade, if `operation_id` is still the latest operation."""
    body: ConfirmedApply = call.body
    await call.term.orchestrator.apply(
        body.release,
        body.policy,
        actor=call.actor,
        fingerprint=body.fingerprint,
        ticket=body.ticket,
        comment=body.comment,
        observed=Observed(body.operation_id, 0),
    )


async def change_confirmed_limits(call: Call) -> None:
    """Change the policy of the operation `operation_id`."""
    body: ConfirmedLimits = call.body
    await call.term.orchestrator.change_policy(
        body.changes.get_changes(), actor=call.actor, observed=Observed(body.operation_id, 0)
    )


async def label_confirmed_hosts(call: Call) -> None:
    """Set or remove labels."""
    await call.term.manual.label_nodes(call.body.nodes, call.body.labels, actor=call.actor)


async def roll_back_confirmed_hosts(call: Call) -> None:
    """Have the upgrade `operation_id` restore the hosts, and then skip them."""
    await _change_host_rollback(call, is_undo=False)


async def upgrade_confirmed_hosts(call: Call) -> None:
    """Let the upgrade `operation_id` change the hosts again."""
    await _change_host_rollback(call, is_undo=True)


async def _change_host_rollback(call: Call, *, is_undo: bool) -> None:
    await roll_back_hosts(
        call.term.orchestrator.environment,
        call.body.hosts,
        is_undo=is_undo,
        actor=call.actor,
        observed=Observed(call.body.operation_id, 0),
    )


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
    if body.window_s is not None:
        call.require_operator("a new window")

    def check_pause() -> None:
        """A resume accepts every blocker, so it must not cover one that was not shown."""
        if compute_pause_digest(get_confirmed_operation(call)) != body.pause_digest:
            raise RefusedError(
                "the pause has ended, or its window or blockers have changed; review them"
            )

    operation, now = get_confirmed_operation(call), time.time()
    is_open = operation.has_explicit_window or now < operation.window_end
    is_kept = is_open and body.window_s is None and not operation.needs_new_window(now)
    await call.term.orchestrator.resume(
        actor=call.actor,
        changes={} if is_kept else {"window_s": _get_window_s(call)},
        precondition=check_pause,
        keeps_window=True,  # The operator has confirmed that end.
    )


async def roll_back_confirmed_operation(call: Call) -> None:
    """Roll back the upgrade `operation_id`, with its rack limit, budget, reserve and copy ahead."""
    body: ConfirmedRollback = call.body
    operation, now = get_confirmed_operation(call), time.time()
    previous = operation.policy
    policy = Policy(
        body.max_hosts_in_maintenance,
        previous.max_hosts_in_maintenance_per_rack,
        soak_s=0,
        max_deferred_hosts=previous.max_deferred_hosts,
        create_reserve_ratio=previous.create_reserve_ratio,
        copy_ahead_hosts=previous.copy_ahead_hosts,
    )
    is_closed = operation.is_window_closed or operation.window_end <= now
    if body.window_s is None and is_closed and (window := operation.find_next_window(now)):
        window_end = None if previous.schedule else window.end
        policy = replace(
            policy, start_time=window.start, schedule=previous.schedule, window_end=window_end
        )
    else:
        policy = replace(policy, window_s=_get_window_s(call))
    await call.term.orchestrator.roll_back(
        policy,
        actor=call.actor,
        ticket=body.ticket,
        comment=body.comment,
        precondition=lambda: get_confirmed_operation(call),
    )
