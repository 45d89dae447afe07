import dataclasses

import hypothesis
import hypothesis.strategies as st
from msgspec.structs import replace

from hitless.orchestrator.driver import Guarantees
from hitless.orchestrator.model.policy import Policy
from hitless.orchestrator.planning.planner import (
    build_rollback_steps,
    build_upgrade_steps,
    compute_wave_sizes,
)
from hitless.protocol.manifest import Feature, Manifest, Role, SchemaStep
from tests.orchestrator.harness import Cloud, on_virtual_loop

seeded = hypothesis.settings(derandomize=True, database=None, deadline=None, max_examples=150)


@st.composite
def generate_manifest(draw):
    roles = []
    for index in range(draw(st.integers(1, 5))):
        after = tuple(role.name for role in roles if draw(st.booleans()))
        roles.append(Role(f"role{index}", draw(st.booleans()), after))
    phases = draw(st.lists(st.sampled_from(["expand", "migrate", "contract"]), max_size=6))
    steps = tuple(SchemaStep(f"step{i}", phase, file="f") for i, phase in enumerate(phases))
    boundary = draw(st.sampled_from(["contract", *(f"role:{role.name}" for role in roles)]))
    shuffled = tuple(draw(st.permutations(roles)))
    return Manifest(1, "2", shuffled, (), schema_steps=steps, rollback_ends_at=boundary)


def compute_ancestors(steps):
    """Raises KeyError unless `steps` is in a topological order."""
    ancestors = {}
    for step in steps:
        ancestors[step.name] = set(step.after).union(*(ancestors[name] for name in step.after))
    return ancestors


@seeded
@hypothesis.given(generate_manifest(), st.booleans(), st.booleans())
def test_upgrade_steps_follow_the_manifest(manifest, rollback_after_activation, only_first_roles):
    steps = build_upgrade_steps(manifest, Guarantees(rollback_after_activation, only_first_roles))
    ancestors = compute_ancestors(steps)
    by_phase = {
        phase: {f"{phase}:{item.name}" for item in manifest.schema_steps if item.phase == phase}
        for phase in ("expand", "migrate", "contract")
    }
    for role in manifest.roles:
        required = {"stage", *by_phase["expand"], *(f"role:{name}" for name in role.after)}
        assert required <= ancestors[f"role:{role.name}"]
        assert f"role:{role.name}" in ancestors["activate"]
        if not (only_first_roles and (role.after or role.runs_guests)):
            assert all(f"role:{role.name}" in ancestors[name] for name in by_phase["migrate"])
    assert by_phase["migrate"] <= ancestors["activate"]
    assert all("commit_contract" in ancestors[name] for name in by_phase["contract"])
    [boundary] = [step for step in steps if step.ends_rollback]
    assert boundary.after == ("hold",)
    # Nothing runs beside the hold, and the contract comes after it.
    assert all("hold" in ancestors[n] or n in {"hold", *ancestors["hold"]} for n in ancestors)
    assert {"hold", "activate"} <= ancestors["commit_contract"]
    assert rollback_after_activation or "hold" in ancestors["activate"]


@seeded
@hypothesis.given(generate_manifest())
def test_rollback_steps_reverse_the_order(manifest):
    steps = build_rollback_steps(manifest)
    ancestors = compute_ancestors(steps)
    for role in manifest.roles:
        assert "deactivate" in ancestors[f"role:{role.name}"]
        assert all(f"role:{role.name}" in ancestors[f"role:{name}"] for name in role.after)
        assert f"role:{role.name}" in ancestors["verify"]
    undone = [step for step in steps if step.kind == "undo_schema"]
    assert all("verify" in ancestors[step.name] for step in undone)
    applied = [s.name for p in ("expand", "migrate") for s in manifest.schema_steps if s.phase == p]
    assert [step.subject for step in undone] == applied[::-1]


def test_wave_sizes():
    assert compute_wave_sizes(400, Policy()) == (1, 400)
    assert compute_wave_sizes(400, Policy(wave_ratios=(0.05, 0.5))) == (1, 20, 200, 400)
    policy = Policy(canary_hosts=("a", "b", "c", "d"), wave_ratios=(0.05, 0.25, 0.5))
    assert compute_wave_sizes(10, policy) == (4, 5, 10)
    assert compute_wave_sizes(1, Policy()) == (1,)
    assert compute_wave_sizes(0, Policy()) == ()


@on_virtual_loop
async def test_plan_lists_only_the_features_that_change():
    kept, added = Feature("kept", "activation"), Feature("added", "contract")
    async with Cloud() as cloud:
        for release, features in (("1", (kept,)), ("2", (kept, added))):
            bundle = cloud.world.bundles[release]
            manifest = replace(bundle.manifest, features=features)
            cloud.world.bundles[release] = dataclasses.replace(bundle, manifest=manifest)
        plan = await cloud.orchestrator.create_plan("2", Policy())
    assert plan.features == (added,)
