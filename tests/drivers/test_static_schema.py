"""Schema steps of the static driver across corrected releases, rollbacks and late nodes."""

import asyncio

import pytest

from hitless.orchestrator.driver import BlockedError
from hitless.orchestrator.model.policy import Policy
from hitless.protocol.stored_attempts import SchemaAttempt
from tests.drivers.test_static import POLICY, wait_for_state
from tests.support.waiting import wait_until

pytestmark = pytest.mark.timeout(120)


@pytest.fixture(autouse=True)
def add_migrate_step(fleet):
    fleet.bundle = fleet.add_bundle("2", has_migrate=True, upgrades_from=["1"])


async def advance_step(driver, bundle, name):
    step = next(step for step in bundle.manifest.schema_steps if step.name == name)
    return (await driver.advance_schema_step(bundle, step)).done


@pytest.mark.parametrize(("is_late", "expected_count"), [(False, 1), (True, 2)])
async def test_migrate_is_repeated_only_for_a_late_node(
    fleet, orchestrator, is_late, expected_count
):
    await orchestrator.apply("2", POLICY, actor="test")
    await wait_for_state(orchestrator, "ready_to_finalize")
    if is_late:
        await fleet.write_old_row()
    await orchestrator.finalize(actor="test")
    await wait_for_state(orchestrator, "finalized")
    assert (fleet.count_runs("migrate"), fleet.count_runs("expand")) == (expected_count, 1)
    assert fleet.list_events(fleet.node)[-1] == "2 migrate"


async def test_upgrade_that_replaces_a_rollback_repeats_migrate(fleet, orchestrator):
    await orchestrator.apply("2", POLICY, actor="test")
    await wait_for_state(orchestrator, "ready_to_finalize")
    await orchestrator.roll_back(Policy(soak_s=600), actor="test")
    await wait_until(lambda: orchestrator.get_status().completed_host_count, timeout_s=60)
    await orchestrator.pause(actor="test")
    await orchestrator.apply("2", POLICY, actor="test")
    await wait_for_state(orchestrator, "ready_to_finalize")
    assert (fleet.count_runs("migrate"), fleet.count_runs("expand")) == (2, 1)


async def test_node_that_reverts_during_migrate_outdates_it(fleet, elect_leader):
    gate = fleet.directory / "gate"
    scripts = {"migrate": f"until [ -e {gate} ]; do sleep 0.05; done"}
    bundle, driver = fleet.add_bundle("2", scripts, has_migrate=True), await elect_leader()
    await fleet.upgrade_nodes()
    await driver.list_members()
    task = asyncio.create_task(advance_step(driver, bundle, "migrate"))
    await wait_until(lambda: fleet.count_runs("migrate"))
    await fleet.switch_node("node-1", "1")
    await driver.list_members()
    gate.touch()
    assert not await task


async def test_contract_is_refused_while_migrate_is_outdated(fleet, elect_leader):
    driver = await elect_leader()
    await fleet.upgrade_nodes()
    await driver.set_cap("2")
    await advance_step(driver, fleet.bundle, "migrate")
    await fleet.write_old_row()
    with pytest.raises(BlockedError, match="migrate: has to run again"):
        await driver.commit_contract(fleet.bundle)


async def test_later_service_does_not_outdate_migrate(fleet, elect_leader):
    services = [{"name": "all", "steps": ["expand:expand", "migrate:migrate", "role:host"]}]
    bundle = fleet.add_bundle("2", has_migrate=True, format_version=2, services=services)
    driver = await elect_leader()
    for _ in range(2):
        await driver.list_members()
        await advance_step(driver, bundle, "migrate")
        await fleet.upgrade_nodes()
    assert fleet.count_runs("migrate") == 1


async def test_retained_expansion_counts_only_for_the_same_bundle(fleet, elect_leader):
    driver, first = await elect_leader(), fleet.create_bundle_without_undo()
    second = fleet.add_bundle("2.1", omitted=["expand.undo"])
    for bundle in (first, second, first):
        await advance_step(driver, bundle, "expand")
        await driver.undo_schema_step(bundle, bundle.manifest.schema_steps[0])
    assert fleet.count_runs("expand") == 2


async def test_expansion_is_not_retained_past_the_undo_of_an_earlier_step(fleet, elect_leader):
    log = fleet.directory / "copies"
    create = {"name": "expand", "phase": "expand", "role": "host", "command": ["true"]}
    copy = create | {"name": "copy", "command": ["sh", "-c", f"echo copy >>{log}"]}
    driver, bundle = await elect_leader(), fleet.add_bundle("2", schema_steps=[create, copy])
    for _ in range(2):
        for step in bundle.manifest.schema_steps:
            await advance_step(driver, bundle, step.name)
        for step in reversed(bundle.manifest.schema_steps):
            await driver.undo_schema_step(bundle, step)
    assert log.read_text().split() == ["copy", "copy"]


async def test_next_upgrade_may_reuse_the_name_of_a_step(fleet, elect_leader):
    driver = await elect_leader()
    await advance_step(driver, fleet.bundle, "expand")
    await fleet.upgrade_nodes()
    await driver.set_cap("2")
    await driver.commit_contract(fleet.bundle)
    await advance_step(driver, fleet.add_bundle("3"), "expand")
    assert fleet.count_runs("expand") == 2


@pytest.mark.parametrize(("release", "expected_count"), [("2", 0), ("3", 1)])
async def test_attempt_of_an_earlier_version_counts_for_its_own_release(
    fleet, elect_leader, release, expected_count
):
    driver, attempt = (
        await elect_leader(),
        SchemaAttempt("expand", "node-0", "static-0", "succeeded"),
    )
    fleet.operation_releases = ()
    async with driver._store.edit() as state:
        state.schema_attempts = {"2": {"expand": attempt}}
    await advance_step(driver, fleet.add_bundle(release), "expand")
    assert fleet.count_runs("expand") == expected_count


async def test_step_whose_role_has_no_node_is_refused(fleet, elect_leader):
    roles = [{"name": "host", "runs_guests": True}, {"name": "database"}]
    steps = [{"name": "drop", "phase": "contract", "role": "database", "command": ["true"]}]
    bundle = fleet.add_bundle("2", roles=roles, commands=[], schema_steps=steps)
    [problem] = await (await elect_leader()).find_release_problems(bundle)
    assert "drop needs a node of role database" in problem


@pytest.mark.parametrize(("pause_s", "expected_count"), [(0, 1), (1.1, 2)])
async def test_next_leader_repeats_a_failed_step_only_after_its_pause(
    fleet, elect_leader, pause_s, expected_count
):
    (fleet.directory / "failing-expand").touch()
    for _ in range(2):
        with pytest.raises(BlockedError, match="expand of release 2 failed"):
            await advance_step(driver := await elect_leader(), fleet.bundle, "expand")
        if pause_s:
            await asyncio.sleep(pause_s)
            await driver.list_members()
    assert fleet.count_runs("expand") == expected_count


async def test_expansion_is_not_retained_past_the_undo_of_another_bundle(fleet, elect_leader):
    driver, first = await elect_leader(), fleet.create_bundle_without_undo()
    for bundle in (first, fleet.add_bundle("2.1"), first):
        await advance_step(driver, bundle, "expand")
        await driver.undo_schema_step(bundle, bundle.manifest.schema_steps[0])
    assert fleet.count_runs("expand") == 3


@pytest.mark.parametrize("first_manifest_keys", [{"format_version": 2, "cloud_format_version": 1}])
async def test_patch_release_needs_no_node_for_its_steps(fleet, elect_leader, first_manifest_keys):
    roles = [{"name": "host", "runs_guests": True}, {"name": "database"}]
    steps = [{"name": "drop", "phase": "contract", "role": "database", "command": ["true"]}]
    keys = {"roles": roles, "commands": [], "schema_steps": steps} | first_manifest_keys
    assert await (await elect_leader()).find_release_problems(fleet.add_bundle("1.1", **keys)) == []


@pytest.mark.parametrize("first_manifest_keys", [{"format_version": 2, "cloud_format_version": 1}])
async def test_retained_expansion_outlives_a_patch(fleet, elect_leader, first_manifest_keys):
    driver, bundle = await elect_leader(), fleet.create_bundle_without_undo()
    await advance_step(driver, bundle, "expand")
    await driver.undo_schema_step(bundle, bundle.manifest.schema_steps[0])
    patch = fleet.add_bundle("1.1", **first_manifest_keys)
    for name in fleet.agents:
        await fleet.switch_node(name, "1.1")
    await driver.set_cap("1.1")
    await driver.commit_contract(patch)
    await advance_step(driver, bundle, "expand")
    assert fleet.count_runs("expand") == 1


async def test_inherited_expansion_is_retained_for_both_bundles(fleet, elect_leader):
    driver, first = await elect_leader(), fleet.create_bundle_without_undo()
    corrected = fleet.add_bundle("2.1", omitted=["expand.undo"])
    for bundle in (first, corrected):
        await advance_step(driver, bundle, "expand")
    await driver.undo_schema_step(corrected, corrected.manifest.schema_steps[0])
    await advance_step(driver, first, "expand")
    assert fleet.count_runs("expand") == 1


async def test_expansion_is_retained_for_the_middle_one_of_three_bundles(fleet, elect_leader):
    driver, bundles = await elect_leader(), [fleet.create_bundle_without_undo()]
    bundles += (fleet.add_bundle(name, omitted=["expand.undo"]) for name in ("2.1", "2.2"))
    for bundle in bundles:
        await advance_step(driver, bundle, "expand")
    await driver.undo_schema_step(bundles[2], bundles[2].manifest.schema_steps[0])
    await advance_step(driver, bundles[1], "expand")
    assert fleet.count_runs("expand") == 1
