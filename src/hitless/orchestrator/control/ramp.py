"""Decides when the next host after the canaries may start, while the changed ones are analyzed."""

from hitless.orchestrator.control import actions, soaks
from hitless.orchestrator.control.builder import DecisionBuilder
from hitless.orchestrator.control.limits import Occupancy
from hitless.orchestrator.control.signals import monitor_soak_signals
from hitless.orchestrator.model.state import Operation
from hitless.orchestrator.planning.schedule import compute_ramp_interval_s


def is_ramping(operation: Operation, part: str) -> bool:
    """Whether the hosts of `part` have passed their canaries, and their step is unfinished."""
    return operation.wave_index > 0 and f"role:{part}" not in operation.finished_steps


def advance_ramp(builder: DecisionBuilder, part: str, occupancy: Occupancy) -> bool:
    """Check the changed hosts of `part`. Return whether the next one has to wait."""
    operation = builder.operation
    if not is_ramping(operation, part) or operation.soak_started_at is not None:
        return False
    completed_count = len(operation.completed_hosts)
    doubling_count = (completed_count // operation.plan.wave_sizes[0]).bit_length() - 1
    if doubling_count > 0:
        builder.require(actions.RecheckHosts("ramp", doubling_count))
    is_overdue = builder.is_running(actions.RecheckHosts("ramp", doubling_count - 1))
    if operation.policy.soak_s > 0:
        monitor_soak_signals(builder, "ramp")
    started_count = completed_count + occupancy.active_count
    interval_s = compute_ramp_interval_s(operation.plan, operation.policy, started_count)
    elapsed_s = abs(builder.now.unix_s - operation.host_started_at)  # The clock can jump back.
    remaining_s = round(interval_s - elapsed_s, 3)  # A Unix time is too coarse for less.
    is_due = builder.is_due(builder.now.monotonic_s + remaining_s)
    is_clear = not operation.is_analyzed or soaks.has_clear_evidence(builder)
    # In a pause the selection goes on, because the pause lasts as long as its blockers.
    return builder.may_start and (is_overdue or not (is_due and is_clear))


def is_rechecking_hosts(builder: DecisionBuilder) -> bool:
    return any(isinstance(action, actions.RecheckHosts) for action in builder.observed.running)
