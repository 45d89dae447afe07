"""Evaluates the operator's signals for an upgrade."""

from collections.abc import Callable

from hitless.orchestrator.control.observations import Failure
from hitless.orchestrator.driver import Blocker
from hitless.orchestrator.model.signals import MIXED_FLEET_GATES, SignalGate
from hitless.orchestrator.model.state import Operation
from hitless.orchestrator.runtime.environment import Environment


async def check_signals(
    environment: Environment,
    operation: Operation,
    gate: SignalGate,
    report_failure: Callable[[Failure], None],
) -> tuple[Blocker, ...]:
    plan = operation.plan
    is_mixed = gate in MIXED_FLEET_GATES and not operation.is_activated
    excused = plan.excused_signals if is_mixed else ()
    failures = await environment.check_signals(gate, plan.target_release)
    blockers = tuple(item for item in failures if item.subject not in excused)
    if gate == "activate" and plan.excused_signals:  # Their own gates may never come again.
        for earlier in ("role", "soak"):  # One for only the preflight may fail in any upgrade.
            failures = await environment.check_signals(earlier, plan.target_release)
            names = set(plan.excused_signals) - {item.subject for item in blockers}
            blockers += tuple(item for item in failures if item.subject in names)
    if blockers and gate == "soak":  # An intermittent defect must not pass by repetition.
        report_failure(Failure(blockers, needs_operator=True))
    return blockers
