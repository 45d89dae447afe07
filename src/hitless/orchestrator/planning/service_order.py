"""Puts the steps of a manifest's `services` in one order, with the irreversible ones last."""

from typing import cast

from msgspec.structs import replace

from hitless.orchestrator.model.plan import PlanStep, StepKind
from hitless.protocol.manifest import Manifest, Service


def order_service_steps(manifest: Manifest) -> list[PlanStep]:
    """Return the steps before activation. An irreversible one runs only when no other can."""
    irreversible = {service.first_irreversible_step for service in manifest.services}
    last_nodes = {
        f"role:{name.removeprefix('last_node:')}": name
        for name in irreversible
        if name.startswith("last_node:")
    }
    pending: dict[str, set[str]] = {}
    for name, dependencies in manifest.build_service_graph().items():
        pending[name] = {last_nodes.get(dependency, dependency) for dependency in dependencies}
        if name in last_nodes:
            pending[last_nodes[name]] = {name}
    steps = []
    while pending:
        ready = (name for name, dependencies in pending.items() if dependencies.isdisjoint(pending))
        name = min(ready, key=irreversible.__contains__)
        del pending[name]
        kind, _, subject = name.partition(":")
        steps.append(PlanStep(cast(StepKind, kind), subject))
    return steps


def remove_schema_steps(manifest: Manifest) -> Manifest:
    removed = {f"{step.phase}:{step.name}" for step in manifest.schema_steps}

    def remove_from_service(service: Service) -> Service:
        if service.first_irreversible_step in removed:
            service = replace(service, first_irreversible_step="commit_contract")
        return replace(service, steps=tuple(s for s in service.steps if s not in removed))

    durations_s = manifest.expected_durations_s
    return replace(
        manifest,
        schema_steps=(),
        services=tuple(map(remove_from_service, manifest.services)),
        expected_durations_s={name: durations_s[name] for name in durations_s.keys() - removed},
    )
