"""Decides when the operator's signals are evaluated."""

import math

from hitless.orchestrator.control.actions import CheckSignals
from hitless.orchestrator.control.builder import DecisionBuilder
from hitless.orchestrator.model.plan import PlanStep, StepKind
from hitless.orchestrator.model.signals import SignalGate

_INTERVAL_S = 5.0
_GATES: dict[StepKind, SignalGate] = {
    "preflight": "preflight",
    "role": "role",
    "activate": "activate",
}


def require_step_signals(builder: DecisionBuilder, step: PlanStep) -> bool:
    """Whether `step` may start. Call it during a pause too, which ends once the signals pass."""
    gate: SignalGate | None = "finalize" if step.ends_rollback else _GATES.get(step.kind)
    if gate is None or not _has_signals(builder):
        return True
    results = [
        _require_gate(builder, step, item) for item in sorted({gate, _GATES.get(step.kind, gate)})
    ]
    return all(results)


def monitor_soak_signals(
    builder: DecisionBuilder, subject: str, checked_s: float = math.inf
) -> bool:
    """Call throughout a soak. Return whether the signals have passed at or after `checked_s`."""
    if not _has_signals(builder):
        return True
    action = CheckSignals(subject, "soak")
    outcome = builder.get_outcome(action)
    if outcome and outcome.value != ():
        return False  # The failure has caused a pause that needs a resume.
    has_passed = outcome is not None and outcome.started.monotonic_s >= checked_s
    is_awaited = checked_s <= builder.now.monotonic_s and not has_passed
    builder.repeat(action, 0 if is_awaited else _INTERVAL_S)
    return has_passed


def _require_gate(builder: DecisionBuilder, step: PlanStep, gate: SignalGate) -> bool:
    action = CheckSignals(step.name, gate)
    builder.repeat(action, _INTERVAL_S)
    if (outcome := builder.get_outcome(action)) is None:
        return False
    builder.blockers += outcome.value or ()
    return outcome.value == ()


def _has_signals(builder: DecisionBuilder) -> bool:
    return builder.observed.has_signals and not builder.operation.is_rollback
