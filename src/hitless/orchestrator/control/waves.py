"""Decides how many hosts change before each soak, and when the soak starts and ends."""

import math

from hitless.orchestrator.control import actions, soaks
from hitless.orchestrator.control.builder import DecisionBuilder
from hitless.orchestrator.model import records
from hitless.orchestrator.model.state import Operation

_MAX_CREATE_WAIT_S = 15.0


def is_last_wave(operation: Operation) -> bool:
    return operation.wave_index >= len(operation.plan.wave_sizes) - 1


def is_canary_wave(operation: Operation) -> bool:
    """Whether the wave consists of one host of each hardware class."""
    return operation.is_analyzed and operation.wave_index == 0 and not is_last_wave(operation)


def count_free_slots(builder: DecisionBuilder, *, needs_canary: bool) -> float:
    """Return how many more hosts the current wave may complete."""
    operation = builder.operation
    free_count = _count_wave_slots(builder, needs_canary=needs_canary)
    if operation.remaining_reboot_canary_count and not operation.is_analyzed:
        return min(free_count, operation.remaining_reboot_canary_count)  # No soak limits them.
    return free_count


def _count_wave_slots(builder: DecisionBuilder, *, needs_canary: bool) -> float:
    operation = builder.operation
    if is_last_wave(operation):
        return math.inf
    free_count = operation.plan.wave_sizes[operation.wave_index] - len(operation.completed_hosts)
    if operation.soak_started_at is not None:
        return 0
    if is_canary_wave(operation):
        free_count = len(operation.plan.nodes) if needs_canary else 0
    if free_count <= 0 and (outcome := builder.get_outcome(_build_wait(operation))):
        return int(outcome.value is False)  # One more drain moves guests onto the empty hosts.
    return free_count


def advance_soak(builder: DecisionBuilder) -> None:
    """The wave is complete, and no host is in maintenance."""
    operation = builder.operation
    index, soak_started_at = operation.wave_index, operation.soak_started_at
    if soak_started_at is None:
        is_observed = not operation.is_analyzed or soaks.get_evidence(builder)
        if (
            builder.may_start
            and is_observed
            and (not _needs_guests(builder) or builder.require(_build_wait(operation)))
        ):
            builder.propose(records.SoakStarted(index))
        return
    name = f"wave:{index + 1}"
    check = actions.CheckWave("soak", soak_started_at)
    if builder.require(actions.RecordWaveBaselines("soak", soak_started_at)) and soaks.may_end_soak(
        builder, name, soak_started_at, check
    ):
        builder.propose(records.SoakFinished(index))


def has_host_probes(builder: DecisionBuilder) -> bool:
    evidence = soaks.get_evidence(builder)
    roles = (item.role for item in builder.observed.backlogs.values() if item.role.runs_guests)
    return evidence is not None and all(role.name in evidence.probed_roles for role in roles)


def _needs_guests(builder: DecisionBuilder) -> bool:
    """Without probes of the driver, a drained canary proves nothing. Creates go to it first."""
    operation = builder.operation
    if has_host_probes(builder):
        return False
    next_size = operation.plan.wave_sizes[operation.wave_index + 1]
    if operation.policy.soak_s == 0 or len(operation.completed_hosts) >= next_size:
        return False
    return any(node.guest_count for node in operation.plan.nodes)


def _build_wait(operation: Operation) -> actions.WaitForGuest:
    timeout_s = min(operation.policy.soak_s / 20, _MAX_CREATE_WAIT_S)
    completed_count = len(operation.completed_hosts)
    return actions.WaitForGuest("soak", operation.wave_index, completed_count, timeout_s)
