"""The operator's signals gate each phase of an upgrade, and never a rollback."""

import asyncio
import dataclasses

import pytest

from hitless.orchestrator.driver import BlockedError, Blocker
from hitless.orchestrator.model.signals import UnansweredSignal
from tests.orchestrator.harness import Cloud, on_virtual_loop
from tests.orchestrator.test_recovery import restore_journal
from tests.orchestrator.test_replacement import FIX, create_cloud

ALL_GATES = {"preflight", "role", "soak", "activate", "finalize"}


def install_signal(cloud, blocker_type=Blocker):
    failing_gates = set()

    class Signals:
        async def check_gate(self, gate, release):
            return [blocker_type("signal_failed", "errors", "is 7")] * (gate in failing_gates)

    leader = cloud.orchestrator
    environment = dataclasses.replace(leader.environment, signals=Signals())
    leader.environment = leader.executor.environment = environment
    return failing_gates


@pytest.mark.parametrize(
    ("gate", "step"),
    [("role", "role:control"), ("activate", "activate"), ("finalize", "commit_contract")],
)
@on_virtual_loop
async def test_step_waits_until_its_signals_pass(gate, step):
    async with Cloud() as cloud:
        failing_gates = install_signal(cloud)
        failing_gates.update((gate, "preflight"))
        with pytest.raises(BlockedError, match="errors: is 7"):
            await cloud.apply()
        failing_gates.remove("preflight")
        await cloud.apply(finalize=True)
        await asyncio.sleep(600)
        assert [item.subject for item in cloud.get_status().blockers] == ["errors"]
        assert step not in cloud.orchestrator.state.operation.started_steps
        failing_gates.clear()
        await cloud.wait_for_state("finalized")


@on_virtual_loop
async def test_brief_failure_needs_a_resume_and_a_whole_soak():
    async with Cloud() as cloud:
        failing_gates = install_signal(cloud)
        await cloud.apply(soak_s=300)
        await asyncio.sleep(100)
        failing_gates.add("soak")
        await asyncio.sleep(6)
        failing_gates.clear()
        changed_nodes = [node for node in cloud.world.nodes.values() if node.release == "2"]
        await asyncio.sleep(600)
        assert cloud.get_status().needs_resume
        await cloud.resume()
        await asyncio.sleep(290)
        assert [node for node in cloud.world.nodes.values() if node.release == "2"] == changed_nodes
        await cloud.wait_for_state("ready_to_finalize")


@on_virtual_loop
async def test_failing_signal_blocks_a_correction_only_at_activation_and_no_rollback():
    async with create_cloud() as cloud:
        failing_gates = install_signal(cloud)
        await cloud.apply(soak_s=60)
        await asyncio.sleep(30)
        failing_gates.update(ALL_GATES)
        await cloud.wait_for_state("paused")
        await cloud.apply(FIX, soak_s=60)
        await cloud.wait_for_state("paused")
        assert (cloud.list_changed_hosts(FIX), cloud.world.version.cap) == (cloud.hosts, "1")
        await cloud.roll_back()
        await cloud.wait_for_state("rolled_back")


@on_virtual_loop
async def test_excused_signal_must_pass_before_activation_whatever_its_gates():
    async with create_cloud() as cloud:
        failing_gates = install_signal(cloud)
        await cloud.apply(soak_s=60)
        await cloud.wait_for_soak("role:control")
        await cloud.orchestrator.pause(actor="test")
        failing_gates.add("role")
        await cloud.apply(FIX)
        await asyncio.sleep(900)
        assert [item.subject for item in cloud.get_status().blockers] == ["errors"]
        assert not cloud.orchestrator.state.operation.is_activated
        failing_gates.clear()
        await cloud.wait_for_state("ready_to_finalize")


@on_virtual_loop
async def test_correction_excuses_no_signal_without_an_answer():
    async with create_cloud() as cloud:
        failing_gates = install_signal(cloud, UnansweredSignal)
        await cloud.apply()
        await cloud.wait_for_state("ready_to_finalize")
        failing_gates.add("soak")
        with pytest.raises(BlockedError, match="errors"):
            await cloud.apply(FIX)
        failing_gates.clear()
        await cloud.apply(FIX)
        assert cloud.orchestrator.state.operation.plan.excused_signals == ()


async def apply_correction(cloud, failing_gate):
    failing_gates = install_signal(cloud)
    await cloud.apply(soak_s=60)
    await cloud.wait_for_soak("role:control")
    await cloud.orchestrator.pause(actor="test")
    failing_gates.add(failing_gate)
    await cloud.apply(FIX)


@on_virtual_loop
async def test_signal_of_only_the_preflight_blocks_no_activation_of_a_correction():
    async with create_cloud() as cloud:
        await apply_correction(cloud, "preflight")
        await cloud.wait_for_state("ready_to_finalize")


@on_virtual_loop
async def test_signal_stays_excused_after_a_restore():
    async with create_cloud() as cloud:
        await apply_correction(cloud, "role")
        await restore_journal(cloud, len(cloud.world.journal))
        await cloud.wait_for_state("paused")
        install_signal(cloud).add("role")
        await cloud.resume()
        await cloud.wait_until(lambda: cloud.list_changed_hosts(FIX) == cloud.hosts, interval_s=1)
