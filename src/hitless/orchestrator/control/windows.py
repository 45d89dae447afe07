"""Decides when a scheduled window opens and closes, and which maintenances yield to its end."""

from hitless.orchestrator.control.builder import DecisionBuilder
from hitless.orchestrator.control.limits import estimate_change_s
from hitless.orchestrator.control.withdrawals import may_withdraw
from hitless.orchestrator.driver import Blocker
from hitless.orchestrator.model import records
from hitless.orchestrator.model.plan import NodePlan
from hitless.orchestrator.model.state import Maintenance

_MAX_TIMER_S = 60.0  # The wall clock can jump, and timers are monotonic.
_LATE_DETAIL = "its change no longer fits the window"


def _is_time_reached(builder: DecisionBuilder, unix_s: float) -> bool:
    remaining_s = round(unix_s - builder.now.unix_s, 3)  # A Unix time is too coarse for less.
    return builder.is_due(builder.now.monotonic_s + min(remaining_s, _MAX_TIMER_S))


def follow_schedule(builder: DecisionBuilder) -> None:
    """Between two windows the operation is paused. Call it before anything can start."""
    operation, now = builder.operation, builder.now.unix_s
    if not operation.policy.is_scheduled:
        if not operation.awaits_finalize:
            for maintenance in builder.state.maintenances.values():
                if maintenance.was_halted and maintenance.start.strategy != "switch":
                    withdraw_if_late(builder, maintenance, operation.window_end, _LATE_DETAIL)
        return
    if operation.is_window_closed and operation.pause:
        builder.blockers += (b for b in operation.pause.blockers if b.reason == "window_closing")
    has_ended = _is_time_reached(builder, operation.window_end)
    if has_ended or operation.is_window_closed:
        window = operation.find_next_window(now)
        if window and _is_time_reached(builder, window.start):
            builder.propose(records.WindowOpened(window.end))
            builder.may_start = False
            return
    if operation.awaits_finalize:
        return
    deadline = operation.window_end - operation.window_margin_s / 2
    for maintenance in builder.state.maintenances.values():
        withdraw_if_late(builder, maintenance, deadline, _LATE_DETAIL)
    if has_ended and not operation.pause:
        builder.may_start = False
        builder.blockers.append(Blocker("window_closing", "window", "no window is open"))


def withdraw_if_late(
    builder: DecisionBuilder, maintenance: Maintenance, deadline: float, detail: str
) -> None:
    """Have the node leave unchanged once its change could not end by the Unix time `deadline`.

    A drain can be slower than its estimate, and a pause can delay it. A restore is never delayed.
    """
    start, operation = maintenance.start, builder.operation
    if not may_withdraw(builder, maintenance):
        return
    node = NodePlan(start.node, start.role, start.strategy, start.runs_guests)
    if _is_time_reached(builder, deadline - estimate_change_s(operation.plan, node)):
        builder.propose(records.NodeWithdrawn(start.node, detail))
