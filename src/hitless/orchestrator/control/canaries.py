"""Decides which nodes may become canaries: one of each hardware class of a part."""

from hitless.orchestrator.control.actions import FindCordonedHosts
from hitless.orchestrator.control.builder import DecisionBuilder
from hitless.orchestrator.control.fleet import Backlog
from hitless.orchestrator.model.state import Operation


def uses_canaries(operation: Operation, part: str) -> bool:
    return operation.is_analyzed and f"role:{part}" not in operation.finished_steps


def needs_canary_soak(operation: Operation, part: str) -> bool:
    step, soaks = f"role:{part}", operation.soaks
    return step in soaks.start_times or (
        uses_canaries(operation, part) and bool(soaks.canaries.get(part))
    )


def list_changing_canaries(builder: DecisionBuilder, part: str) -> list[str]:
    operation = builder.operation
    return [
        node
        for node, item in builder.state.maintenances.items()
        if item.start.role == part
        and uses_canaries(operation, part)
        and not (item.is_suspended or node in builder.state.deferred_hosts)
        and not operation.soaks.has_soaked(part, node)
    ]


def list_canary_candidates(builder: DecisionBuilder, backlog: Backlog) -> list[str] | None:
    """Return the operator's waiting canaries, or else the nodes of each class without a canary.

    Return None until the hosts' cordons are known.
    """
    operation, part, soaks = builder.operation, backlog.part, builder.operation.soaks
    chosen = [
        name
        for name in (operation.policy.canary_hosts if operation.wave_index == 0 else ())
        if name in backlog.queue or name in backlog.drain_nodes
    ]
    if chosen or not uses_canaries(operation, part):
        return chosen
    canaries = (*soaks.canaries.get(part, ()), *list_changing_canaries(builder, part))
    covered = {*soaks.soaked_classes.get(part, ()), *map(soaks.get_class, canaries)}
    classes = [nodes for key, nodes in backlog.classes.items() if key not in covered]
    cordoned: frozenset[str] | None = frozenset()
    if classes and backlog.role.runs_guests:
        cordoned = builder.observe(FindCordonedHosts(part, operation.wave_index))
    if cordoned is None:
        return None
    return [name for nodes in classes for name in [n for n in nodes if n not in cordoned] or nodes]
