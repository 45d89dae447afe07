"""The point of no return: which changes pass it, and whether an upgrade has.

The plan puts every irreversible step behind the hold. Admission and `node switch` apply the rules
here, so that no node changes ahead of such a step.
"""

from collections.abc import Container, Iterable, Sequence

from hitless.orchestrator.driver import CloudVersion
from hitless.orchestrator.model.parts import get_role_name
from hitless.orchestrator.model.plan import PlanStep
from hitless.orchestrator.model.state import Operation
from hitless.protocol.manifest import Manifest
from hitless.protocol.node_api import NodeStatus


def find_rollback_obstacle(operation: Operation, version: CloudVersion | None = None) -> str:
    """Return why the upgrade cannot be rolled back, or "". `version` precedes the records."""
    plan = operation.plan
    if step := operation.find_rollback_boundary():
        if step in operation.started_steps:
            return f"the step {step} has ended that ability"
        if plan.replaced_releases:
            return f"the step {step} may have run for release {plan.replaced_releases[-1]}"
        return f"the step {step} may have run unrecorded"
    if version and version.contracted == plan.target_release:
        return f"the contract of release {plan.target_release} has committed"
    is_activation_held = any(step.kind == "activate" for step in _list_after_hold(plan.steps))
    if version and version.cap == plan.target_release and is_activation_held:
        return f"release {plan.target_release} is activated"
    return ""


def list_held_steps(
    steps: Sequence[PlanStep], started_steps: Container[str], role: str
) -> list[PlanStep]:
    """Return the steps behind the hold that change nodes of `role`, and have not started."""
    return [
        step
        for step in _list_after_hold(steps)
        if step.kind in ("role", "last_node")
        and get_role_name(step.subject) == role
        and step.name not in started_steps
    ]


def is_last_source_node(
    status: NodeStatus, others: Iterable[NodeStatus], part: str, new: Manifest, source_release: str
) -> bool:
    """Whether the node runs `part` of `source_release`, and none of `others` does.

    A node on a replaced release differs from the target too, but does not keep the rollback open.
    """
    role = get_role_name(part)
    parts = new.build_component_parts(role)

    def runs_source(item: NodeStatus) -> bool:
        releases = {r for name, r in item.selected.items() if parts.get(name, role) == part}
        return releases == {source_release}

    return runs_source(status) and not any(
        runs_source(item) for item in others if item.name != status.name
    )


def _list_after_hold(steps: Sequence[PlanStep]) -> Sequence[PlanStep]:
    return steps[next((i for i, step in enumerate(steps) if step.kind == "hold"), len(steps)) :]
