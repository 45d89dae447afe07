"""Only a confirmed `finalize` ends the rollback, and a defect behind it can be corrected."""

import asyncio

import pytest

from hitless.cli.status_view import format_status
from hitless.orchestrator.driver import BlockedError, Blocker
from hitless.orchestrator.model import records
from hitless.orchestrator.model.errors import RefusedError
from hitless.orchestrator.model.policy import Policy
from hitless.orchestrator.runtime.command_guards import Observed
from hitless.orchestrator.runtime.manual import ManualOperations
from hitless.protocol.manifest import Service
from hitless_lab.simulator.driver import SimulatedDriver
from tests.orchestrator.harness import ACTOR, Cloud, on_virtual_loop
from tests.orchestrator.test_replacement import FIX, change_bundle, create_cloud


def change_manifests(cloud, releases, **fields):
    for release in releases:
        cloud.world.bundles[release] = change_bundle(cloud.world.bundles[release], **fields)


def list_releases(cloud, role):
    return sorted(node.release for node in cloud.world.nodes.values() if node.role == role)


def get_observed(cloud):
    status = cloud.get_status()
    return Observed(status.operation_id, status.sequence)


async def hold_upgrade(cloud, release="2", **fields):
    await cloud.apply(release, **fields)
    return await cloud.wait_for_state("ready_to_finalize")


def fail_schema_steps(monkeypatch, release, phase):
    """Return the list of the steps that succeed, each with its release."""
    runs, advance = [], SimulatedDriver.advance_schema_step

    async def advance_or_fail(driver, bundle, step):
        if (bundle.manifest.release, step.phase) == (release, phase):
            raise BlockedError(Blocker("step_failed", step.name, "syntax error"))
        runs.append((bundle.manifest.release, step.phase))
        return await advance(driver, bundle, step)

    monkeypatch.setattr(SimulatedDriver, "advance_schema_step", advance_or_fail)
    return runs


@on_virtual_loop
async def test_finalize_is_not_stored_in_a_pause_that_needs_a_resume():
    async with Cloud() as cloud:
        await hold_upgrade(cloud)
        observed = get_observed(cloud)
        await cloud.orchestrator.pause(actor="bob")
        with pytest.raises(RefusedError, match="needs `hitless resume`"):
            await cloud.finalize()
        await cloud.resume()
        with pytest.raises(RefusedError, match="since this command began"):
            await cloud.orchestrator.finalize(actor=ACTOR, observed=observed)
        await asyncio.sleep(60)
        assert cloud.get_status().state == "ready_to_finalize"


@on_virtual_loop
async def test_status_shows_a_finalize_that_waits():
    async with Cloud() as cloud:
        assert not (await hold_upgrade(cloud)).is_finalize_pending
        cloud.stop_component("host-3", "compute_agent")
        await cloud.finalize()
        status = await cloud.wait_for_state("paused")
        assert status.can_roll_back and status.is_finalize_pending
        assert "finalize is requested" in "\n".join(format_status(status))


@on_virtual_loop
async def test_commands_of_a_replaced_pause_change_nothing():
    async with create_cloud() as cloud:
        await hold_upgrade(cloud)
        leader, changes = cloud.orchestrator, {"max_hosts_in_maintenance": 5}
        await leader.pause(actor=ACTOR)
        arguments = {"actor": ACTOR, "observed": get_observed(cloud)}
        await leader.resume(actor="bob")
        await leader.pause(actor="bob")
        sequence = leader.state.sequence
        for command in (
            leader.resume(changes=changes, **arguments),
            leader.resume(changes={"window_s": 3600}, **arguments),
            leader.change_policy(changes, **arguments),
            leader.roll_back(Policy(soak_s=0), **arguments),
            leader.apply(FIX, Policy(soak_s=0), **arguments),
        ):
            with pytest.raises(RefusedError, match="since this command began"):
                await command
        assert leader.state.sequence == sequence


@on_virtual_loop
async def test_retry_of_a_resume_with_changes_succeeds():
    async with Cloud() as cloud:
        await hold_upgrade(cloud)
        await cloud.orchestrator.pause(actor=ACTOR)
        observed = get_observed(cloud)
        for window_s in (3600, 3598):
            changes = {"window_s": window_s, "max_hosts_in_maintenance": 5}
            await cloud.orchestrator.resume(actor=ACTOR, changes=changes, observed=observed)
            await asyncio.sleep(2)
        assert len(cloud.list_records(records.PolicyChanged)) == 1


@pytest.mark.parametrize("finalizes", [False, True])
@on_virtual_loop
async def test_correction_keeps_the_last_node_of_the_source_release(finalizes):
    async with create_cloud() as cloud:
        change_manifests(cloud, ("2", FIX), rollback_ends_at="role:host")
        await hold_upgrade(cloud, canary_hosts=("host-7",))
        await cloud.apply(FIX, finalize=finalizes)
        if not finalizes:
            assert (await cloud.wait_for_state("ready_to_finalize")).can_roll_back
            assert list_releases(cloud, "host") == ["1", *[FIX] * 7]
            await cloud.finalize()
        await cloud.wait_for_state("finalized")
        cloud.assert_settled(FIX)


@on_virtual_loop
async def test_node_switch_takes_no_step_behind_the_hold():
    async with Cloud() as cloud:
        change_manifests(cloud, ["2"], rollback_ends_at="role:control")
        await hold_upgrade(cloud)
        manual, nodes = ManualOperations(cloud.orchestrator), cloud.world.nodes
        [last] = (n for n, node in nodes.items() if (node.role, node.release) == ("control", "1"))
        for node, step in ((last, "last_node:control"), ("host-0", "role:host")):
            with pytest.raises(RefusedError, match=f"{step}, which needs `hitless finalize`"):
                await manual.switch_node(node, "2", actor=ACTOR)
        assert list_releases(cloud, "control") == ["1", "2", "2"]


@on_virtual_loop
async def test_node_switch_waits_for_the_expansion(monkeypatch):
    fail_schema_steps(monkeypatch, "2", "expand")
    async with Cloud() as cloud:
        await cloud.apply()
        await cloud.wait_for_state("paused")
        with pytest.raises(RefusedError, match="needs the step expand:"):
            await ManualOperations(cloud.orchestrator).switch_node("host-0", "2", actor=ACTOR)


@on_virtual_loop
async def test_irreversible_activation_waits_for_finalize():
    async with Cloud() as cloud:
        schema_steps = cloud.world.bundles["2"].manifest.schema_steps
        names = [f"{step.phase}:{step.name}" for step in schema_steps]
        names.insert(sum(step.phase == "expand" for step in schema_steps), "role:control")
        service = Service("all", tuple(names), (), "activate")
        change_manifests(cloud, ["2"], services=(service,))
        assert (await hold_upgrade(cloud)).can_roll_back
        assert cloud.world.version.cap == "1"


@pytest.mark.parametrize("is_rolled_back_once", [False, True])
@on_virtual_loop
async def test_correction_runs_the_contract_step_that_has_failed(monkeypatch, is_rolled_back_once):
    runs = fail_schema_steps(monkeypatch, "2", "contract")
    async with create_cloud() as cloud:
        change_manifests(cloud, [FIX], upgrades_from=("1", "2"))
        change_manifests(cloud, ["3"], upgrades_from=("2",))
        steps = cloud.world.bundles[FIX].manifest.schema_steps
        for step in (step for step in steps if step.phase != "contract"):  # Release 2 runs them.
            cloud.world.order_checker.observe_schema_step(FIX, step.phase, step.name)
        await cloud.apply(finalize=True)
        assert not (await cloud.wait_for_state("paused")).can_roll_back
        if is_rolled_back_once:
            await hold_upgrade(cloud, FIX)
            await cloud.roll_back()
            await cloud.wait_for_state("rolled_back")
        with pytest.raises(RefusedError, match="contract of release 2 is incomplete"):
            await cloud.apply("3")
        change_manifests(cloud, [FIX], schema_steps=steps[:-1])
        with pytest.raises(RefusedError, match="lacks the contract steps"):
            await cloud.apply(FIX)
        change_manifests(cloud, [FIX], schema_steps=steps)
        await cloud.apply(FIX, finalize=True)
        await cloud.wait_for_state("finalized")
        cloud.assert_settled(FIX)
        assert [phase for release, phase in runs if release == FIX] == ["contract"] * 2
        assert cloud.orchestrator.state.pending_contract_steps == ()


@on_virtual_loop
async def test_correction_replaces_a_step_that_fails_after_an_early_boundary(monkeypatch):
    fail_schema_steps(monkeypatch, "2", "migrate")
    async with create_cloud() as cloud:
        change_manifests(cloud, ("2", FIX), rollback_ends_at="role:control")
        bundle = cloud.world.bundles[FIX]
        failed = next(step for step in bundle.manifest.schema_steps if step.phase == "migrate")
        cloud.world.bundles[FIX] = change_bundle(bundle, {failed.file: b"corrected"})
        await cloud.apply(finalize=True)
        assert not (await cloud.wait_for_state("paused")).can_roll_back
        assert not (await hold_upgrade(cloud, FIX)).can_roll_back
        with pytest.raises(RefusedError, match="cannot roll back"):
            await cloud.roll_back()
        await cloud.finalize()
        await cloud.wait_for_state("finalized")
        cloud.assert_settled(FIX)


@on_virtual_loop
async def test_node_switch_restores_no_node_after_the_boundary(monkeypatch):
    fail_schema_steps(monkeypatch, "2", "migrate")
    async with Cloud() as cloud:
        change_manifests(cloud, ["2"], rollback_ends_at="role:control")
        await cloud.apply(finalize=True)
        assert not (await cloud.wait_for_state("paused")).can_roll_back
        with pytest.raises(RefusedError, match="cannot be rolled back"):
            await ManualOperations(cloud.orchestrator).switch_node("control-0", "1", actor=ACTOR)
        assert list_releases(cloud, "control") == ["2"] * 3


@on_virtual_loop
async def test_correction_refuses_the_last_node_of_the_source_release_as_its_canary():
    async with create_cloud() as cloud:
        change_manifests(cloud, ("2", FIX), rollback_ends_at="role:host")
        await hold_upgrade(cloud)
        [last] = (host for host in cloud.hosts if cloud.world.nodes[host].release == "1")
        with pytest.raises(RefusedError, match="choose another canary"):
            await cloud.apply(FIX, canary_hosts=(last,))
        await hold_upgrade(cloud, FIX, canary_hosts=(min(set(cloud.hosts) - {last}),))


@on_virtual_loop
async def test_node_switch_restores_no_replaced_release_after_the_boundary(monkeypatch):
    fail_schema_steps(monkeypatch, "2", "migrate")
    fail_schema_steps(monkeypatch, FIX, "migrate")
    async with create_cloud() as cloud:
        change_manifests(cloud, ("2", FIX), rollback_ends_at="role:control")
        for release in ("2", FIX):
            await cloud.apply(release, finalize=True)
            assert not (await cloud.wait_for_state("paused")).can_roll_back
        assert list_releases(cloud, "control") == [FIX] * 3
        with pytest.raises(RefusedError, match="cannot be rolled back"):
            await ManualOperations(cloud.orchestrator).switch_node("control-0", "2", actor=ACTOR)
