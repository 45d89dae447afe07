"""Puts the steps of a manifest's `services` in one order, with the irreversible ones last."""

import itertools
from collections.abc import Container, Mapping
from typing import cast

from msgspec.structs import replace

from hitless.orchestrator.model.errors import RefusedError
from hitless.orchestrator.model.plan import PlanStep, ServicePlan, StepKind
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
    for name, dependencies in _build_graph(manifest).items():
        pending[name] = {last_nodes.get(dependency, dependency) for dependency in dependencies}
        if name in last_nodes:
            pending[last_nodes[name]] = {name}
    steps = []
    while pending:
        ready = (name for name, dependencies in pending.items() if dependencies.isdisjoint(pending))
        if not (name := min(ready, key=irreversible.__contains__, default="")):
            raise RefusedError(f"the services order the steps {sorted(pending)} in a cycle")
        del pending[name]
        kind, _, subject = name.partition(":")
        steps.append(PlanStep(cast(StepKind, kind), subject))
    return steps


def _build_graph(manifest: Manifest) -> dict[str, set[str]]:
    """A service without steps before activation passes its `after` on to its dependents."""
    graph = manifest.build_service_graph()
    chains = {item.name: [s for s in item.steps if s in graph] for item in manifest.services}
    empty = {item.name: item for item in manifest.services if not chains[item.name]}
    for service in manifest.services:
        for step in chains[service.name][:1]:
            graph[step].update(s for name in _resolve_after(service, empty) for s in chains[name])
    return graph


def _resolve_after(service: Service, omitted: Mapping[str, Service]) -> tuple[str, ...]:
    names: dict[str, None] = {}
    for name in service.after:
        resolved = _resolve_after(omitted[name], omitted) if name in omitted else (name,)
        names |= dict.fromkeys(resolved)
    return tuple(names)


def plan_services(manifest: Manifest) -> tuple[ServicePlan, ...]:
    """Omit those that `remove_schema_steps` has emptied."""
    empty = {service.name: service for service in manifest.services if not service.steps}
    return tuple(
        ServicePlan(
            item.name, item.steps, _resolve_after(item, empty), item.first_irreversible_step
        )
        for item in manifest.services
        if item.steps
    )


def order_reversible_steps(manifest: Manifest) -> list[str]:
    """Return the names of the expand and migrate steps, in the order in which they run."""
    phases = ("expand", "migrate")
    if manifest.services:
        return [step.subject for step in order_service_steps(manifest) if step.kind in phases]
    return [step.name for phase in phases for step in manifest.schema_steps if step.phase == phase]


def order_contract_steps(manifest: Manifest) -> list[str]:
    """Keep each service's order, and otherwise that of `schema_steps`."""
    pending = {step.name: set[str]() for step in manifest.schema_steps if step.phase == "contract"}
    for service in manifest.services:
        names = [s.removeprefix("contract:") for s in service.steps if s.startswith("contract:")]
        for earlier, later in itertools.pairwise(dict.fromkeys(names)):
            pending[later].add(earlier)
    ordered = []
    while pending:
        if not (name := next((n for n in pending if pending[n].isdisjoint(pending)), "")):
            raise RefusedError(f"the services order the steps {sorted(pending)} in a cycle")
        del pending[name]
        ordered.append(name)
    return ordered


def remove_schema_steps(manifest: Manifest, kept_names: Container[str] = ()) -> Manifest:
    kept = tuple(step for step in manifest.schema_steps if step.name in kept_names)
    removed = {f"{step.phase}:{step.name}" for step in manifest.schema_steps if step not in kept}

    def remove_from_service(service: Service) -> Service:
        if service.first_irreversible_step in removed:
            service = replace(service, first_irreversible_step="commit_contract")
        return replace(service, steps=tuple(s for s in service.steps if s not in removed))

    durations_s = manifest.expected_durations_s
    return replace(
        manifest,
        schema_steps=kept,
        services=tuple(map(remove_from_service, manifest.services)),
        expected_durations_s={name: durations_s[name] for name in durations_s.keys() - removed},
    )
