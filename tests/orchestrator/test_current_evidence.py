"""A step starts, and a soak ends, only on current evidence and inside the window."""

import asyncio

import pytest

from hitless.orchestrator.control import actions
from hitless.orchestrator.model import records
from hitless_lab.simulator.driver import SimulatedDriver
from tests.orchestrator.harness import ACTOR, Cloud, on_virtual_loop
from tests.orchestrator.scripted_checks import ScriptedHooks, script_node_checks
from tests.orchestrator.test_canaries import list_touched_nodes, set_loss
from tests.orchestrator.test_remedies import get_manual, revert_node
from tests.orchestrator.test_replacement import FIX, change_bundle, create_cloud
from tests.orchestrator.test_signals import install_signal
from tests.support.known_issues import expect_known_issue, mark_known_issue


def list_reasons(cloud):
    return [item.reason for item in cloud.get_status().blockers]


@on_virtual_loop
async def test_check_that_fails_in_the_soak_of_a_role_restores_its_canary(monkeypatch):
    failures = script_node_checks(monkeypatch)
    async with Cloud() as cloud:
        await cloud.apply(soak_s=60)
        await cloud.wait_for_soak("role:control")
        failures.add(("control-0", "2"))
        await asyncio.sleep(300)
        assert (list_reasons(cloud), list_touched_nodes(cloud, "control")) == (
            ["step_failed"],
            ["control-0"],
        )
        assert cloud.world.nodes["control-0"].release == "1"


@on_virtual_loop
async def test_soak_of_the_activation_checks_the_last_wave():
    async with Cloud() as cloud:
        hooks = ScriptedHooks(cloud)
        await cloud.apply(soak_s=60, finalize=True)
        await cloud.wait_for_soak("activate")
        hooks.failing_calls.add(("check_host", cloud.hosts[-1], "2"))
        await asyncio.sleep(300)
        assert (list_reasons(cloud), cloud.world.version.cap) == (["step_failed"], "1")


@on_virtual_loop
async def test_signals_are_evaluated_while_a_soak_is_extended():
    async with Cloud() as cloud:
        failing_gates = install_signal(cloud)
        set_loss(cloud, None, "control")
        await cloud.apply(soak_s=10)
        await cloud.wait_for_soak("role:control")
        await asyncio.sleep(15)
        failing_gates.add("soak")
        set_loss(cloud, 0)
        await cloud.wait_for_state("paused")
        assert (list_reasons(cloud), list_touched_nodes(cloud, "control")) == (
            ["signal_failed"],
            ["control-0"],
        )


@pytest.mark.parametrize(
    ("step", "subject"), [("expand:expand_servers", None), ("role:control", "control-0")]
)
@on_virtual_loop
async def test_nothing_starts_that_is_expected_to_end_after_the_window(step, subject):
    async with Cloud() as cloud:
        bundles = cloud.world.bundles
        bundles["2"] = change_bundle(
            bundles["2"], format_version=2, expected_durations_s={step: 900}
        )
        await cloud.apply(window_s=600)
        [blocker] = (await cloud.wait_for_state("paused", timeout_s=60)).blockers
        assert (blocker.reason, blocker.subject) == ("window_closing", subject or step)
        assert cloud.list_records(records.MaintenanceStarted) == []
        await cloud.resume(window_s=3600)
        await cloud.wait_for_state("ready_to_finalize")


async def lock_contract(cloud):
    await cloud.apply()
    await cloud.wait_for_state("ready_to_finalize")
    cloud.world.schema_lock_count += 1
    await cloud.finalize()
    await cloud.wait_for_state("paused")


@on_virtual_loop
async def test_locked_contract_does_not_commit_after_the_window():
    async with Cloud() as cloud:
        await lock_contract(cloud)
        await cloud.orchestrator.change_policy({"window_s": 20}, actor=ACTOR)
        await asyncio.sleep(30)
        cloud.world.schema_lock_count -= 1
        await asyncio.sleep(60)
        assert (cloud.world.version.contracted, cloud.get_status().can_roll_back) == ("1", True)
        await cloud.resume(window_s=3600)
        await cloud.wait_for_state("finalized")


@pytest.mark.parametrize("reason", ["operator_hold", "window_closing"])
@on_virtual_loop
async def test_attempt_that_waits_for_its_lock_does_not_commit_after_a_pause(monkeypatch, reason):
    commit_contract, is_waiting = SimulatedDriver.commit_contract, asyncio.Event()

    async def commit_after_lock_wait(driver, bundle):
        """As the built-in driver does, which repeats its lock request for up to 10 s."""
        is_waiting.set()
        await asyncio.sleep(9)
        await commit_contract(driver, bundle)

    monkeypatch.setattr(SimulatedDriver, "commit_contract", commit_after_lock_wait)
    async with Cloud() as cloud:
        await cloud.apply()
        await cloud.wait_for_state("ready_to_finalize")
        await cloud.finalize()
        await asyncio.wait_for(is_waiting.wait(), 60)
        if reason == "operator_hold":
            await cloud.orchestrator.pause(actor=ACTOR)
        else:
            await cloud.orchestrator.change_policy({"window_s": 8.9}, actor=ACTOR)
        assert cloud.world.version.contracted == "1"
        await asyncio.sleep(30)
        assert (cloud.world.version.contracted, list_reasons(cloud)) == ("1", [reason])
        await cloud.resume(window_s=3600)
        await cloud.wait_for_state("finalized")


@on_virtual_loop
async def test_finalize_waits_for_a_service_whose_heartbeat_is_still_valid():
    async with Cloud() as cloud:
        await cloud.apply()
        await cloud.wait_for_state("ready_to_finalize")
        cloud.world.nodes["host-3"].stopped_components.append("compute_agent")
        await cloud.finalize()
        [blocker] = (await cloud.wait_for_state("paused", 5)).blockers
        assert (blocker.reason, blocker.subject) == ("member_unreachable", "host-3/compute_agent")
        assert cloud.world.version.contracted == "1"
        cloud.continue_components("host-3")
        await cloud.wait_for_state("finalized", 30)


@on_virtual_loop
async def test_locked_contract_waits_for_a_host_that_has_reverted_meanwhile():
    async with Cloud() as cloud:
        await lock_contract(cloud)
        revert_node(cloud, "host-2")
        await asyncio.sleep(60)
        cloud.world.schema_lock_count -= 1
        await cloud.wait_until(lambda: cloud.world.version.contracted == "2")
        assert cloud.list_changed_hosts() == cloud.hosts


@pytest.mark.parametrize("soak_s", [0, 60])
@on_virtual_loop
async def test_node_with_an_old_disk_is_switched_again_in_a_corrected_release(monkeypatch, soak_s):
    list_members = SimulatedDriver.list_members

    async def refuse_old_members(driver, *, unreachable_only=False):
        """As the built-in cloud does, whose members below the floor cannot register."""
        members = await list_members(driver, unreachable_only=unreachable_only)
        if unreachable_only and driver._world.version.floor != "1":
            members += [
                type(item)(item.node, item.component, "", FIX, False, False)
                for item in driver._world.list_members()
                if item.release == "1"
            ]
        return members

    monkeypatch.setattr(SimulatedDriver, "list_members", refuse_old_members)
    async with create_cloud() as cloud:
        await cloud.apply()
        await cloud.wait_for_state("ready_to_finalize")
        await cloud.apply(FIX, soak_s=soak_s)
        changes = cloud.orchestrator.state.operation.soaks.changes
        await cloud.wait_until(lambda: "network-0" in changes)
        revert_node(cloud, "network-0")
        await cloud.wait_for_state("ready_to_finalize", timeout_s=900)
        assert cloud.world.nodes["network-0"].release == FIX


@pytest.mark.parametrize(("soak", "canary"), [("role:control", "control-0"), ("wave:1", "host-0")])
@on_virtual_loop
async def test_soak_of_a_reverted_canary_is_repeated(soak, canary):
    async with Cloud() as cloud:
        await cloud.apply(soak_s=60)
        await cloud.wait_for_soak(soak)
        revert_node(cloud, canary)
        set_loss(cloud, 0.02, role := canary.partition("-")[0])
        await cloud.wait_for_state("paused")
        assert list_touched_nodes(cloud, role) == [canary]


@on_virtual_loop
async def test_cordoned_host_is_no_canary():
    async with Cloud() as cloud:
        await cloud.apply(soak_s=60)
        await cloud.wait_for_soak("role:control")
        await get_manual(cloud).cordon_host("host-0", actor=ACTOR)
        set_loss(cloud, None, "host-0")
        await cloud.wait_for_state("ready_to_finalize", timeout_s=900)
        assert cloud.list_pause_reasons() == set()


@on_virtual_loop
async def test_pause_names_the_cordon_of_a_chosen_canary():
    async with Cloud() as cloud:
        await get_manual(cloud).cordon_host("host-0", actor=ACTOR)
        set_loss(cloud, None, "host-0")
        await cloud.apply(soak_s=60, canary_hosts=("host-0",))
        [blocker] = (await cloud.wait_for_state("paused")).blockers
        assert "it is cordoned by operator" in blocker.detail


@pytest.mark.parametrize("is_finished", [False, True])
@on_virtual_loop
async def test_pause_during_the_last_step_holds_the_operation(is_finished):
    async with Cloud() as cloud:
        await cloud.apply(finalize=True)
        operation = cloud.orchestrator.state.operation
        last_step = operation.plan.steps[-1].name
        action = actions.AdvanceStep(last_step, operation.plan.steps[-1])
        if is_finished:
            action = actions.ClearPreferredHosts("operation")
        running = cloud.orchestrator.executor.observed.current_run.running
        await cloud.wait_until(lambda: action in running, interval_s=0.001)
        await cloud.orchestrator.pause(actor=ACTOR)
        await asyncio.sleep(60)
        assert cloud.get_status().state == "paused"
        assert (last_step in operation.finished_steps) == is_finished
        await cloud.resume()
        await cloud.wait_for_state("finalized", timeout_s=60)


@mark_known_issue("finalize-before-heartbeat-expiry")
@on_virtual_loop
async def test_finalize_waits_for_a_stopped_service_that_has_no_ping(monkeypatch):
    async def report_no_failure(nodes, node):
        """As a node agent does for a systemd unit."""
        return {}

    monkeypatch.setattr("hitless.orchestrator.runtime.preflight.ping_services", report_no_failure)
    async with Cloud() as cloud:
        await cloud.apply()
        await cloud.wait_for_state("ready_to_finalize")
        cloud.world.nodes["host-3"].stopped_components.append("compute_agent")
        await cloud.finalize()
        await asyncio.sleep(4)
        with expect_known_issue():
            assert cloud.world.version.contracted == "1"
