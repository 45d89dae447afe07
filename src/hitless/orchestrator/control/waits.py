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
from hitless.orchestrator.model.boundary import is_last_source_node, list_held_steps
from hitless.orchestrator.model.parts import get_role_name
from hitless.orchestrator.model.plan import NodePlan
from hitless.orchestrator.model.state import Operation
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


def keeps_last_node(operation: Operation, part: str) -> bool:
    steps = list_held_steps(operation.plan.steps, operation.started_steps, get_role_name(part))
    return any(step.kind == "last_node" and step.subject == part for step in steps)


def find_last_node_wait(observed: RunObservations, node: NodePlan) -> Wait | None:
    """Not among the rules, since only the other nodes' admissions make `node` the last one."""
    part, plan, statuses = node.role, observed.operation.plan, observed.fleet.statuses
    if not (observed.manifest and keeps_last_node(observed.operation, part)):
        return None
    backlog = observed.backlogs[part]
    names = itertools.chain(backlog.queue, backlog.drain_nodes, backlog.waiting.nodes)
    others = (statuses[name] for name in names)
    status, source = statuses[node.name], plan.source_release
    if not is_last_source_node(status, others, part, observed.manifest, source):
        return None
    return Wait("last_node", f"keeps release {source} until `hitless finalize`", key="last_node")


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
