"""Refuses a `node switch` that would take a step of the plan ahead of its turn, or undo one."""

from hitless.orchestrator.driver import Node
from hitless.orchestrator.model.boundary import (
    find_rollback_obstacle,
    is_last_source_node,
    list_held_steps,
)
from hitless.orchestrator.model.errors import RefusedError
from hitless.orchestrator.model.parts import get_role_name
from hitless.orchestrator.model.state import Operation
from hitless.orchestrator.planning.planner import build_upgrade_steps
from hitless.orchestrator.runtime.environment import Environment
from hitless.orchestrator.runtime.survey import survey_nodes
from hitless.protocol.node_api import NodeStatus


async def require_reversible_switch(
    environment: Environment, node: Node, status: NodeStatus, release: str
) -> None:
    """Raises RefusedError. Call it within the job, so that no other switch runs meanwhile."""
    version = await environment.driver.get_version()
    source, operation = version.contracted, environment.recorder.state.get_unfinished_operation()
    if operation and not operation.is_rollback and operation.older_release == source:
        obstacle = find_rollback_obstacle(operation, version)
        is_change = set(status.selected.values()) != {release}
        if obstacle and is_change and release != operation.newer_release:
            raise RefusedError(
                f"cannot switch {node.name} to release {release}, since the upgrade to"
                f" {operation.newer_release} cannot be rolled back: {obstacle}"
            )
    if release == source:
        return
    manifest = environment.get_bundle(release).manifest
    steps = build_upgrade_steps(manifest, environment.driver.guarantees)
    started_steps = dict[str, float]()
    if operation and not operation.is_rollback and release in operation.plan.list_releases():
        _require_expansion(operation, node)
        if operation.find_rollback_boundary():
            return
        steps, started_steps = operation.plan.steps, operation.started_steps
    for step in list_held_steps(steps, started_steps, node.role):
        if step.kind == "last_node":
            statuses = (await survey_nodes(environment, node.role, node_retry_s=0)).statuses
            if not is_last_source_node(status, statuses.values(), step.subject, manifest, source):
                continue
        raise RefusedError(
            f"switching {node.name} to release {release} is the step {step.name}, which needs"
            f" `hitless finalize`, since release {source} could not be restored afterwards"
        )


def _require_expansion(operation: Operation, node: Node) -> None:
    """The switch changes all components, so it needs the expansions of every part of the role."""
    needed: set[str] = set()
    for step in reversed(operation.plan.steps):
        is_own = step.kind == "role" and get_role_name(step.subject) == node.role
        if is_own or step.name in needed:
            needed.update(step.after)
        if step.kind == "expand" and step.name in needed - operation.finished_steps.keys():
            raise RefusedError(
                f"release {operation.newer_release} needs the step {step.name} before {node.name}"
                " can run it; run `hitless resume`"
            )
