"""Decides which nodes may not start now, and what their step does when only those remain.

A rule is evaluated when a node enters its backlog, when its Wait may have ended, and again right
before its maintenance starts. Waits are derived from the state, so none is journaled.
"""

import itertools
from collections.abc import Callable

from hitless.orchestrator.control import tenants
from hitless.orchestrator.control.builder import DecisionBuilder
from hitless.orchestrator.control.fleet import Backlog
from hitless.orchestrator.control.limits import estimate_change_s, find_window_blocker
from hitless.orchestrator.control.observations import RunObservations
from hitless.orchestrator.control.pauses import MAX_BLOCKER_COUNT
from hitless.orchestrator.driver import Blocker
from hitless.orchestrator.model.plan import NodePlan
from hitless.orchestrator.model.waits import Wait

# The arguments after the node are the Unix time and the maintenance's expected duration in seconds.
# A rule's `until` must be later than that time.
Rule = Callable[[RunObservations, NodePlan, float, float], Wait | None]
_RULES: tuple[Rule, ...] = (  # The first Wait counts.
    lambda observed, node, *_: observed.constraints.find_stage_wait(node),
    lambda observed, node, *_: observed.constraints.find_budget_wait(node.name),
    tenants.find_blackout_wait,
    tenants.find_hook_wait,
    tenants.find_notice_wait,
)
_MIN_TIMER_S = 1e-3  # A Unix time is too coarse for less.


def find_wait(
    observed: RunObservations, node: NodePlan, unix_s: float, duration_s: float
) -> Wait | None:
    return next(filter(None, (rule(observed, node, unix_s, duration_s) for rule in _RULES)), None)


def review_waits(observed: RunObservations, unix_s: float) -> bool:
    """Evaluate the rules for the nodes that are due. Call it before each decision.

    Return whether any node was evaluated.
    """
    observed.constraints.update()
    plan, has_reviewed = observed.operation.plan, False
    for backlog in observed.backlogs.values():
        if nodes := backlog.pop_unreviewed_nodes(unix_s):
            waits = {n: find_wait(observed, n, unix_s, estimate_change_s(plan, n)) for n in nodes}
            observed.set_waits(waits)
            has_reviewed = True
    return has_reviewed


def schedule_review(builder: DecisionBuilder) -> None:
    for backlog in builder.observed.backlogs.values():
        if backlog.waiting.timed_count:
            _wake_at(builder, backlog.waiting.next_time)


def list_waiting_nodes(builder: DecisionBuilder, backlog: Backlog) -> tuple[Blocker, ...] | None:
    """No node of `backlog` may start or is in maintenance. Return None while time may end that."""
    operation, table = builder.operation, backlog.waiting
    if not table.timed_count:
        return tuple(
            wait.build_blocker(node)
            for node, wait in itertools.islice(table.waits.items(), MAX_BLOCKER_COUNT)
        )
    if not operation.awaits_finalize:
        if blocker := find_window_blocker(operation, builder.now.unix_s, f"role:{backlog.part}"):
            builder.blockers.append(blocker)
        else:
            _wake_at(builder, operation.window_end)
    return None


def _wake_at(builder: DecisionBuilder, unix_s: float) -> None:
    builder.is_due(builder.now.monotonic_s + max(unix_s - builder.now.unix_s, _MIN_TIMER_S))
