"""Decides when a node starts idle successors and records its baseline, before its maintenance."""

import itertools

from hitless.orchestrator.control import actions, canaries
from hitless.orchestrator.control.actions import Baseline
from hitless.orchestrator.control.builder import DecisionBuilder
from hitless.orchestrator.control.fleet import Backlog
from hitless.orchestrator.model.plan import NodePlan

_EARLY_BASELINE_COUNT = 3
# While switches are so quick that these stay recent. One with a silent guest takes 0.5 s.
_QUICK_BASELINE_COUNT, _QUICK_BASELINE_AGE_S = 16, 1.0
_MAX_BASELINE_AGE_S = 5.0


def prestart_successors(builder: DecisionBuilder) -> None:
    """Start idle successors on the next nodes of every part, even before the part's step.

    An idle successor runs the new release's code, so it waits for the soak of its node's class.
    """
    if not builder.may_start:
        return
    operation = builder.operation
    ahead_count, concurrency = operation.policy.get_prepare_limits()
    for backlog in builder.observed.backlogs.values():
        free_count = concurrency - backlog.running_prestart_count
        uses_canaries = canaries.uses_canaries(operation, backlog.part)
        names = itertools.islice(backlog.queue, ahead_count)
        for name in itertools.filterfalse(backlog.prestarted.__contains__, names):
            if free_count <= 0:
                break
            if (node := backlog.queue[name]).strategy == "reboot":
                continue
            if not uses_canaries or operation.soaks.has_soaked(backlog.part, name, node.strategy):
                builder.start(actions.PrestartSuccessors(node.name, backlog.part))
                free_count -= 1


def require_successors(builder: DecisionBuilder, node: NodePlan) -> bool:
    """A speculative attempt's failure may be an old one, so only a second attempt's counts."""
    speculative = actions.PrestartSuccessors(node.name, node.role)
    if builder.require(speculative):
        return True
    required = actions.PrestartSuccessors(node.name, node.role, is_required=True)
    return bool(builder.get_outcome(speculative) and builder.require(required))


def require_baseline(builder: DecisionBuilder, node: NodePlan) -> Baseline | None:
    speculative = actions.RecordBaseline(node.name, node.role)
    required = actions.RecordBaseline(node.name, node.role, is_required=True)
    if builder.is_running(speculative) or builder.is_running(required):
        return None
    if (outcome := builder.get_outcome(required)) and outcome.value is None:
        return None  # Its blockers have paused the operation.
    outcome = outcome or builder.get_outcome(speculative)
    if (
        outcome
        and outcome.value
        and builder.now.monotonic_s - outcome.finished_s <= _MAX_BASELINE_AGE_S
    ):
        return outcome.value
    builder.start(required)
    return None


def record_early_baselines(builder: DecisionBuilder, backlog: Backlog) -> None:
    """Record the gate's baseline on the next nodes of `backlog`, ahead of their turn."""
    if builder.may_start and backlog.queue:
        policy, count = builder.operation.policy, _EARLY_BASELINE_COUNT
        first = builder.get_outcome(actions.RecordBaseline(next(iter(backlog.queue)), backlog.part))
        is_recent = first and builder.now.monotonic_s - first.finished_s < _QUICK_BASELINE_AGE_S
        if is_recent and backlog.total_count - backlog.remaining_count >= _EARLY_BASELINE_COUNT:
            count = _QUICK_BASELINE_COUNT
        count = max(count, policy.max_hosts_in_maintenance // 2)
        count = min(count, policy.get_prepare_limits()[0])
        for name in itertools.islice(backlog.queue, count):
            if name not in backlog.baselined:
                builder.start(actions.RecordBaseline(name, backlog.part))
