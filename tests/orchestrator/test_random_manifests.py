"""The plans of random valid manifests: upgrades, patches, corrections and their rollbacks."""

import itertools
import json
import random

import msgspec
import pytest
from msgspec.structs import replace

from hitless.cli.plan_view import format_plan
from hitless.orchestrator.driver import Guarantees
from hitless.orchestrator.model import records
from hitless.orchestrator.model.clock import SystemClock
from hitless.orchestrator.model.formats import FormatError
from hitless.orchestrator.model.policy import Policy
from hitless.orchestrator.model.transition import Transition
from hitless.orchestrator.planning.planner import build_plan
from hitless.orchestrator.runtime.recorder import Recorder
from hitless.protocol.bundle import Bundle
from hitless.protocol.manifest import Component, Manifest, Role, SchemaStep, Service
from tests.orchestrator.test_parts import MemoryJournal

PHASES = ("expand", "migrate", "contract")
SEEDS = range(150)


def generate_manifest(generator):
    """A service can consist of schema steps alone, or of contract steps alone."""
    roles = [Role("control")]
    for name in ("edge", "host")[: generator.randint(0, 2)]:
        roles.append(Role(name, name == "host", ("control",) * generator.randint(0, 1)))
    components = [Component(role.name, (role.name,), command=("true",)) for role in roles]
    schema_steps, services = [], []
    for name in (f"service-{index}" for index in range(generator.randint(1, 5))):
        phases = generator.choices(PHASES, k=generator.randint(1, 4))
        own = [SchemaStep(f"{name}-{i}", phase, file="step.sql") for i, phase in enumerate(phases)]
        schema_steps += own
        steps = [f"{step.phase}:{step.name}" for step in own]
        boundaries = [*steps, "activate", *["commit_contract"] * 12]
        if generator.random() < 0.6:
            components.append(Component(name, ("control",), command=("true",)))
            steps.append(f"role:control/{name}")
            boundaries += (steps[-1], f"last_node:control/{name}")
        generator.shuffle(steps)
        steps.sort(key=lambda step: step.startswith("contract:"))
        after = tuple(other.name for other in services if generator.random() < 0.4)
        services.append(Service(name, tuple(steps), after, generator.choice(boundaries)))
    generator.shuffle(services)
    generator.shuffle(schema_steps)
    fields = {"services": tuple(services)}
    if generator.random() < 0.25:
        fields = {"rollback_ends_at": generator.choice(["contract", f"role:{roles[-1].name}"])}
    manifest = Manifest(
        2, "2", tuple(roles), tuple(components), ("1",), tuple(schema_steps), **fields
    )
    return replace(manifest, cloud_format_version=2)


def create_plan(manifest, direction="upgrade", *, running=None, is_patch=False, **options):
    running = running or replace(manifest, release="1", cloud_format_version=1 + is_patch)
    transition = Transition(direction, Bundle(running, "old"), Bundle(manifest, "new"))
    return build_plan(transition, [], Policy(), Guarantees(True), **options)


def list_dependencies(manifest):
    """Yield each pair of steps that the manifest orders, directly or through other services."""
    by_name = {service.name: service for service in manifest.services}
    for role in manifest.roles:
        yield from ((f"role:{name}", f"role:{role.name}") for name in role.after)
    for phase in () if manifest.services else PHASES:
        names = [f"{phase}:{step.name}" for step in manifest.schema_steps if step.phase == phase]
        yield from itertools.pairwise(names)
    for service in manifest.services:
        yield from itertools.combinations(service.steps, 2)
        pending = list(service.after)
        while pending:
            other = by_name[pending.pop()]
            pending += other.after
            earlier = (step for step in other.steps if not step.startswith("contract:"))
            yield from itertools.product(earlier, service.steps)


def list_subjects(plan, *kinds):
    return [step.subject for step in plan.steps if step.kind in kinds]


@pytest.mark.parametrize("is_patch", [False, True])
def test_plan_survives_the_journal_and_keeps_every_dependency(is_patch):
    for seed in SEEDS:
        manifest = generate_manifest(random.Random(seed))
        plan = create_plan(manifest, is_patch=is_patch)
        entry = records.Entry(1, 0, 0, records.OperationStarted(plan, 0))
        assert msgspec.json.decode(msgspec.json.encode(entry), type=records.Entry) == entry, seed
        assert all(service.steps for service in plan.services), seed  # For hitless 0.3.0.
        assert format_plan(plan, details=False)
        names = [step.name for step in plan.steps]
        for first, second in list_dependencies(manifest):
            if first in names and second in names:
                assert names.index(first) < names.index(second), (seed, first, second)
        declared = {f"{step.phase}:{step.name}" for step in manifest.schema_steps}
        assert declared - set(names) == set(plan.skipped_steps), seed
        assert set(plan.skipped_steps) == (declared if is_patch else set()), seed
        irreversible = {service.first_irreversible_step for service in manifest.services}
        assert irreversible.isdisjoint(names[: names.index("hold")]), seed


def test_rollback_mirrors_the_upgrade():
    for seed in SEEDS:
        manifest = generate_manifest(random.Random(seed))
        applied = list_subjects(create_plan(manifest), "expand", "migrate")
        undone = list_subjects(create_plan(manifest, "rollback"), "undo_schema")
        assert undone == applied[::-1], seed


def test_rollback_of_a_correction_first_undoes_the_step_that_it_has_added():
    added = SchemaStep("added", "expand", file="added.sql")
    for seed in SEEDS:
        manifest = generate_manifest(random.Random(seed))
        plan = create_plan(manifest)
        services = manifest.services and (Service("added", ("expand:added",)), *manifest.services)
        correction = replace(
            manifest, schema_steps=(added, *manifest.schema_steps), services=services
        )
        attempted_steps = [*(step.name for step in plan.steps), "expand:added"]
        rollback = create_plan(correction, "rollback", attempted_steps=attempted_steps)
        expected = ["added", *reversed(list_subjects(plan, "expand", "migrate"))]
        assert list_subjects(rollback, "undo_schema") == expected, seed


@pytest.mark.parametrize(
    ("running_fields", "fields"),
    [
        ({"release": "1", "cloud_format_version": None}, {"cloud_format_version": 1}),
        ({"release": "a", "cloud_format_version": 2}, {"cloud_format_version": None}),
    ],
)
def test_name_that_equals_a_format_version_skips_no_step(running_fields, fields):
    step = SchemaStep("sync", "expand", command=("true",), role="control")
    manifest = replace(generate_manifest(random.Random(0)), schema_steps=(step,), services=())
    plan = create_plan(replace(manifest, **fields), running=replace(manifest, **running_fields))
    assert list_subjects(plan, "expand") == ["sync"]


def test_stored_plan_with_an_empty_service_opens():
    plan = create_plan(generate_manifest(random.Random(0)))
    document = msgspec.to_builtins(records.Entry(1, 0, 0, records.OperationStarted(plan, 0)))
    document["record"]["plan"]["services"] = [{"name": "schema", "steps": []}]
    entry = msgspec.json.decode(json.dumps(document), type=records.Entry)
    assert entry.record.plan.services[0].steps == ()


async def test_record_that_could_not_be_read_back_is_refused():
    recorder = Recorder(MemoryJournal(), SystemClock())
    plan = create_plan(generate_manifest(random.Random(0)))
    plan = replace(plan, policy=Policy(max_hosts_in_maintenance=0))
    with pytest.raises(FormatError, match="max_hosts_in_maintenance"):
        recorder.submit(records.OperationStarted(plan, 0))
    assert recorder.state.sequence == 0
