"""A correction runs and undoes exactly the steps that are due, also after a restore."""

import pytest
from msgspec.structs import replace

from hitless.orchestrator.model import records
from hitless.orchestrator.model.errors import RefusedError
from hitless.orchestrator.model.policy import Policy
from hitless.orchestrator.model.transition import Transition
from hitless.orchestrator.planning.planner import build_plan
from hitless.orchestrator.planning.replacement import find_contract_problems
from hitless.protocol.headers import SchemaRun
from hitless.protocol.manifest import Reboot, SchemaStep
from hitless_lab.simulator.driver import SimulatedDriver
from tests.orchestrator.harness import create_world, on_virtual_loop
from tests.orchestrator.test_boundary import change_manifests, fail_schema_steps, hold_upgrade
from tests.orchestrator.test_recovery import restore_journal
from tests.orchestrator.test_replacement import FIX, change_bundle, create_cloud
from tests.support.known_issues import expect_known_issue, mark_known_issue

STEPS = tuple(
    SchemaStep(name, phase, command=(name,), role="control")
    for name, phase in (("create", "expand"), ("rename", "contract"), ("drop", "contract"))
)


def create_unversioned_transition(direction="upgrade", **fields):
    bundle = create_world().bundles["2"]
    old = change_bundle(bundle, cloud_format_version=None, schema_steps=STEPS, reboot=None)
    return Transition(direction, old, change_bundle(old, release=FIX, **fields))


def list_schema_steps(plan):
    kinds = ("expand", "migrate", "contract", "undo_schema")
    return [step.subject for step in plan.steps if step.kind in kinds]


@pytest.mark.parametrize(
    ("direction", "expected"), [("upgrade", ["index", "drop"]), ("rollback", ["index"])]
)
@on_virtual_loop
async def test_correction_without_a_format_version_omits_completed_steps(direction, expected):
    steps = (*STEPS, replace(STEPS[0], name="index"))
    transition = create_unversioned_transition(direction, schema_steps=steps)
    assert not list(find_contract_problems(transition, ["drop"]))
    guarantees = SimulatedDriver.guarantees
    plan = build_plan(transition, [], Policy(), guarantees, pending_contract_steps=["drop"])
    assert list_schema_steps(plan) == expected


@on_virtual_loop
async def test_correction_neither_changes_a_completed_step_nor_repeats_the_reboot():
    steps = (replace(STEPS[0], command=("other",)), *STEPS[1:])
    [problem] = find_contract_problems(create_unversioned_transition(schema_steps=steps), ["drop"])
    assert "changes the schema step create" in problem
    reboot = Reboot(("*",), ("install",), ("reboot",), ("verify",), ("undo",))
    bundles = create_unversioned_transition().list_bundles()
    transition = Transition("upgrade", *(change_bundle(item, reboot=reboot) for item in bundles))
    [problem] = find_contract_problems(transition, ["drop"])
    assert "repeats the table `reboot`" in problem


async def fail_contract(cloud):
    change_manifests(cloud, [FIX], upgrades_from=("1", "2"))
    change_manifests(cloud, ["3"], upgrades_from=("2", FIX))
    for step in cloud.world.bundles[FIX].manifest.schema_steps:
        if step.phase != "contract":  # Release 2 runs them.
            cloud.world.order_checker.observe_schema_step(FIX, step.phase, step.name)
    await cloud.apply(finalize=True)
    assert not (await cloud.wait_for_state("paused")).can_roll_back


async def record_failed_run(cloud):
    """As a driver does for a step with a `command`."""
    bundle = cloud.world.bundles["2"]
    name = cloud.orchestrator.state.operation.list_unfinished_contract_steps()[0]
    run = SchemaRun(bundle.digest, name, "2", "control-0", "schema-1", "failed")
    await cloud.orchestrator.environment.recorder.record(records.SchemaTableChanged((run,)))


@pytest.mark.parametrize("is_backup_empty", [False, True])
@on_virtual_loop
async def test_restored_correction_runs_the_pending_steps(monkeypatch, is_backup_empty):
    runs = fail_schema_steps(monkeypatch, "2", "contract")
    async with create_cloud() as cloud:
        await fail_contract(cloud)
        if is_backup_empty:
            await record_failed_run(cloud)
        await hold_upgrade(cloud, FIX)
        await restore_journal(cloud, 0 if is_backup_empty else len(cloud.world.journal))
        await cloud.wait_for_state("paused")
        await cloud.resume(soak_s=0)
        await cloud.wait_for_state("ready_to_finalize")
        await cloud.finalize()
        await cloud.wait_for_state("finalized")
        assert [phase for release, phase in runs if release == FIX] == ["contract"] * 2


@on_virtual_loop
async def test_empty_journal_knows_the_pending_steps_after_a_rollback(monkeypatch):
    fail_schema_steps(monkeypatch, "2", "contract")
    async with create_cloud() as cloud:
        await fail_contract(cloud)
        await record_failed_run(cloud)
        await hold_upgrade(cloud, FIX)
        await cloud.roll_back()
        await cloud.wait_for_state("rolled_back")
        await restore_journal(cloud, 0)
        with pytest.raises(RefusedError, match="contract of release 2 is incomplete"):
            await cloud.orchestrator.create_plan("3", Policy())


@on_virtual_loop
async def test_restore_revives_no_completed_contract_step(monkeypatch):
    fail_schema_steps(monkeypatch, "2", "contract")
    async with create_cloud() as cloud:
        await fail_contract(cloud)
        await hold_upgrade(cloud, FIX)
        await cloud.roll_back()
        await cloud.wait_for_state("rolled_back")
        entry_count = len(cloud.world.journal)
        await cloud.apply(FIX, finalize=True)
        await cloud.wait_for_state("finalized")
        await restore_journal(cloud, entry_count)
        assert cloud.get_status().state == "idle"
        await cloud.orchestrator.create_plan("3", Policy())


@on_virtual_loop
async def test_rollback_after_a_restore_reverses_the_order_of_the_runs():
    async with create_cloud() as cloud:
        steps = cloud.world.bundles[FIX].manifest.schema_steps
        added = replace(next(step for step in steps if step.phase == "expand"), name="added")
        change_manifests(cloud, [FIX], schema_steps=(*steps, added))
        await hold_upgrade(cloud)
        await hold_upgrade(cloud, FIX)
        expected = list_schema_steps(await cloud.orchestrator.create_rollback_plan(Policy()))
        assert expected[0] == "added"
        await restore_journal(cloud, len(cloud.world.journal))
        await cloud.wait_for_state("paused")
        plan = await cloud.orchestrator.create_rollback_plan(Policy())
        assert list_schema_steps(plan) == expected


@on_virtual_loop
async def test_restore_in_an_unversioned_corrections_contract_repeats_no_step(monkeypatch):
    for release in ("2", FIX):
        fail_schema_steps(monkeypatch, release, "contract")
    async with create_cloud() as cloud:
        await fail_contract(cloud)
        first, last = cloud.orchestrator.state.operation.list_unfinished_contract_steps()
        await cloud.apply(FIX, finalize=True)
        await cloud.wait_until(lambda: cloud.orchestrator.state.operation.pause)
        change_manifests(cloud, ["2", FIX], cloud_format_version=None)
        run = SchemaRun(cloud.world.bundles[FIX].digest, last, FIX, "control-0", "id", "failed")
        await cloud.orchestrator.environment.recorder.record(records.SchemaTableChanged((run,)))
        await cloud.orchestrator.recovery.publish_runs()
        await restore_journal(cloud, 0)
        await cloud.wait_for_state("paused")
        assert list_schema_steps(cloud.orchestrator.state.operation.plan) == [last], first


@mark_known_issue("restore-and-pending-contract-steps")
@on_virtual_loop
async def test_empty_journal_knows_the_pending_file_steps(monkeypatch):
    fail_schema_steps(monkeypatch, "2", "contract")
    async with create_cloud() as cloud:
        await fail_contract(cloud)
        await hold_upgrade(cloud, FIX)
        await restore_journal(cloud, 0)
        await cloud.wait_for_state("paused")
        plan = cloud.orchestrator.state.operation.plan
    with expect_known_issue():
        assert list_schema_steps(plan)
