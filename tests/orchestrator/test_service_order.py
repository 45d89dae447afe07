"""The plan of a manifest with `services`."""

import itertools
import random

import pytest

from hitless.orchestrator.driver import Guarantees
from hitless.orchestrator.planning.planner import build_rollback_steps, build_upgrade_steps
from hitless.orchestrator.planning.service_order import remove_schema_steps
from hitless.protocol.manifest import Component, Manifest, Role, SchemaStep, Service

GUARANTEES = Guarantees(rollback_after_activation=False)


def generate_manifest(generator):
    """Each service has a schema step, two components and perhaps the hosts between them."""
    components, schema_steps, services = [], [], []
    for name in (f"service-{index}" for index in range(generator.randint(1, 6))):
        components += (Component(f"{name}-{i}", ("control",), command=("true",)) for i in (0, 1))
        schema_steps.append(SchemaStep(name, "expand", file="step.sql"))
        steps = [f"expand:{name}", f"role:control/{name}-0", f"role:control/{name}-1"]
        steps += ["role:host"] * generator.randint(0, 1)
        generator.shuffle(steps)
        boundary = generator.choice([*steps, f"last_node:control/{name}-0", *["activate"] * 4])
        after = [other.name for other in services if generator.random() < 0.3]
        services.append(
            Service(name, tuple(steps), () if "role:host" in steps else tuple(after), boundary)
        )
    generator.shuffle(services)
    roles = (Role("control"), Role("host", runs_guests=True))
    return Manifest(
        2, "2", roles, tuple(components), schema_steps=tuple(schema_steps), services=tuple(services)
    )


@pytest.mark.parametrize("seed", range(100))
def test_plan_keeps_each_order_and_holds_as_late_as_possible(seed):
    manifest = generate_manifest(random.Random(seed))
    steps = build_upgrade_steps(manifest, GUARANTEES)
    names = [step.name for step in steps]
    assert all(second.after == (first.name,) for first, second in itertools.pairwise(steps))
    irreversible = {item.first_irreversible_step for item in manifest.services} | {"activate"}
    by_name = {service.name: service for service in manifest.services}
    edges = {(f"role:control/{item.name}", "role:control") for item in manifest.components}
    for service in manifest.services:
        edges |= set(itertools.pairwise(service.steps))
        edges |= {(by_name[name].steps[-1], service.steps[0]) for name in service.after}
    edges |= {(first.replace("role:", "last_node:"), second) for first, second in edges}
    edges = {(first, second) for first, second in edges if first in names}
    assert all(names.index(first) < names.index(second) for first, second in edges)

    expected_after_hold = irreversible | {"commit_contract"}
    for _ in names:
        expected_after_hold |= {second for first, second in edges if first in expected_after_hold}
    after_hold = steps[names.index("hold") + 1 :]
    assert {step.name for step in after_hold} == expected_after_hold
    assert [step for step in steps if step.ends_rollback] == [after_hold[0]]

    restored = [step.name for step in build_rollback_steps(manifest) if step.kind == "role"]
    assert restored[::-1] == [step.name for step in steps if step.kind == "role"]


@pytest.mark.parametrize("seed", range(10))
def test_release_with_the_same_format_has_only_the_steps_of_its_roles(seed):
    manifest = generate_manifest(random.Random(seed))
    steps = build_upgrade_steps(remove_schema_steps(manifest), GUARANTEES)
    assert not [step for step in steps if step.kind == "expand"]
    assert sum(step.kind == "role" for step in steps) == len(manifest.components) + 2
