"""Decides how many hosts change before each soak, and when the soak starts and ends."""

import math

from hitless.orchestrator import records
from hitless.orchestrator.decisions import actions
from hitless.orchestrator.decisions.draft import Draft
from hitless.orchestrator.decisions.signals import monitor_soak_signals
from hitless.orchestrator.state import Operation

_MAX_CREATE_WAIT_S = 15.0


def is_last_wave(operation: Operation) -> bool:
    return operation.wave_index >= len(operation.plan.wave_sizes) - 1


def count_free_slots(draft: Draft) -> float:
    """Return how many more hosts the current wave may complete."""
    operation = draft.operation
    if is_last_wave(operation):
        return math.inf
    free_count = operation.plan.wave_sizes[operation.wave_index] - len(operation.completed_hosts)
    if free_count <= 0 and (outcome := draft.get_outcome(_build_wait(operation))):
        return int(outcome.value is False)  # One more drain moves guests onto the empty hosts.
    return free_count


def advance_soak(draft: Draft) -> None:
    """The wave is complete, and no host is in maintenance."""
    operation = draft.operation
    index, soak_started_at = operation.wave_index, operation.soak_started_at
    if soak_started_at is None:
        if draft.may_start and (
            not _needs_guests(operation) or draft.require(_build_wait(operation))
        ):
            draft.propose(records.SoakStarted(index))
        return
    baselines = actions.RecordWaveBaselines("soak", index)
    if not (draft.require(baselines) and (outcome := draft.get_outcome(baselines))):
        return
    # Only the part before this pass is measured by the wall clock, which can jump.
    earlier_s = max(outcome.started.unix_s - soak_started_at, 0)
    end_s = outcome.started.monotonic_s - earlier_s + operation.policy.soak_s
    has_passed = monitor_soak_signals(draft, f"soak {index}", end_s)
    if draft.is_due(end_s) and has_passed and draft.require(actions.CheckWave("soak", index)):
        draft.propose(records.SoakFinished(index))


def _needs_guests(operation: Operation) -> bool:
    """A drained canary is empty and proves nothing. Tenants' creates go to it first."""
    next_size = operation.plan.wave_sizes[operation.wave_index + 1]
    if operation.policy.soak_s == 0 or len(operation.completed_hosts) >= next_size:
        return False
    return any(node.guest_count for node in operation.plan.nodes)


def _build_wait(operation: Operation) -> actions.WaitForGuest:
    timeout_s = min(operation.policy.soak_s / 20, _MAX_CREATE_WAIT_S)
    completed_count = len(operation.completed_hosts)
    return actions.WaitForGuest("soak", operation.wave_index, completed_count, timeout_s)
