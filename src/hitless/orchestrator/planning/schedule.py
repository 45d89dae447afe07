"""The timing of the soaks and of the ramp, which the decisions and the forecast share."""

import math

from hitless.orchestrator.model.plan import Plan, PlanStep
from hitless.orchestrator.model.policy import Policy


def compute_remaining_ramp_s(plan: Plan, policy: Policy, started_count: int) -> float:
    """Return the least time from the start of host number `started_count` to that of the last.

    The number of hosts doubles at equal intervals, from the first after the canaries to the last.
    A defect therefore reaches a fixed multiple of the hosts that had it when its detection began.
    """
    sizes = plan.wave_sizes
    if len(sizes) < 2 or (count := max(started_count, sizes[0] + 1)) >= sizes[-1]:
        return 0
    return policy.get_ramp_s(sizes[-1]) * math.log(sizes[-1] / count, sizes[-1] / (sizes[0] + 1))


def compute_ramp_interval_s(plan: Plan, policy: Policy, started_count: int) -> float:
    """Return the least time from the start of host number `started_count` to that of the next."""
    remaining_s = compute_remaining_ramp_s(plan, policy, started_count)
    return remaining_s - compute_remaining_ramp_s(plan, policy, started_count + 1)


def list_ramp_intervals_s(plan: Plan, policy: Policy) -> tuple[float, ...]:
    """Return the interval before each host of `plan`."""
    counts = range(sum(node.runs_guests for node in plan.nodes))
    return tuple(compute_ramp_interval_s(plan, policy, count) for count in counts)


def overlaps_next_canaries(plan: Plan, step: PlanStep) -> bool:
    """Whether the canaries of the roles that follow `step` may start at the start of its soak.

    Their soak ends after that of `step`, so no second node of a role changes before both have.
    """
    kinds = {other.kind for other in plan.steps if step.name in other.after}
    return step.kind == "expand" and kinds == {"role"}
