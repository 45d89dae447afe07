"""What the headers preserve, and how many nodes have to store and to return them."""

import asyncio
import functools

import pytest
from msgspec.structs import replace

from hitless.orchestrator.driver import Blocker
from hitless.orchestrator.model import records
from hitless.orchestrator.model.errors import RefusedError
from hitless.orchestrator.runtime.core import Orchestrator
from hitless.orchestrator.runtime.manual import ManualOperations
from hitless.protocol.node_api import NodeRefusedError, UnknownMethodError
from hitless_lab.simulator import leaders
from hitless_lab.simulator.node import SimulatedNode
from tests.orchestrator.harness import ACTOR, Cloud, on_virtual_loop
from tests.orchestrator.test_recovery import restore_journal
from tests.orchestrator.test_recovery_gate import end_upgrade, reach_hold, restore_cloud


@on_virtual_loop
async def test_deferrals_do_not_reduce_the_witnesses():
    async with Cloud(
        host_count=3, fleet={"control_node_count": 1, "network_node_count": 1}
    ) as cloud:
        await reach_hold(cloud)
        for host in cloud.hosts:
            cloud.stop_component(host, "node_agent")
            await ManualOperations(cloud.orchestrator).defer_host(host, deferred=True, actor=ACTOR)
        await cloud.roll_back()
        await asyncio.sleep(120)
        assert (cloud.get_status().state, cloud.world.version.cap) == ("paused", "2")


@pytest.mark.parametrize(("silent_count", "expected_cap"), [(4, "1"), (5, "2")])
@on_virtual_loop
async def test_new_leader_changes_no_cap_while_all_witnesses_may_be_unread(
    silent_count, expected_cap
):
    async with Cloud() as cloud:
        await reach_hold(cloud)
        for host in cloud.hosts[:silent_count]:
            cloud.stop_component(host, "node_agent")
        cloud.leaders.kill()
        await cloud.roll_back()
        await asyncio.sleep(120)
        assert cloud.world.version.cap == expected_cap


@on_virtual_loop
async def test_agent_that_stores_no_header_is_no_witness_and_gets_one_later(monkeypatch):
    async def refuse_header(node, header):
        raise UnknownMethodError("unknown method 'save_header'")

    async with Cloud() as cloud:
        await reach_hold(cloud)
        with monkeypatch.context() as patch:
            patch.setattr(SimulatedNode, "save_header", refuse_header)
            await cloud.roll_back()
            await asyncio.sleep(120)
            assert cloud.world.version.cap == "2"
        await cloud.resume()
        await cloud.wait_for_state("rolled_back")
        await asyncio.sleep(70)
        assert all(node.header.fleet.operation.is_rollback for node in cloud.world.nodes.values())


@pytest.mark.parametrize("host_count", [8, 200])
@on_virtual_loop
async def test_lost_header_is_saved_again(host_count):
    async with Cloud(host_count=host_count) as cloud:
        await ManualOperations(cloud.orchestrator).cordon_host("host-7", actor=ACTOR)
        await asyncio.sleep(10)
        for node in cloud.world.nodes.values():
            node.header = None
        await asyncio.sleep(70)
        assert cloud.world.nodes["host-7"].header.node.cordons == {"operator"}
        await asyncio.sleep(240)
        assert all(node.header for node in cloud.world.nodes.values())


@pytest.mark.parametrize("is_silent", [False, True])
@on_virtual_loop
async def test_cordon_that_the_cloud_and_the_journal_have_lost_is_recovered(is_silent):
    async with Cloud() as cloud:
        for _ in range(2):
            entry_count = len(cloud.world.journal)
            driver = cloud.orchestrator.environment.driver
            if not cloud.world.ledger.hosts["host-2"].cordons:
                await ManualOperations(cloud.orchestrator).cordon_host("host-2", actor=ACTOR)
            await asyncio.sleep(10)
            await driver.uncordon("host-2", "operator")  # As a restore of the cloud does.
            if is_silent:
                cloud.stop_component("host-2", "node_agent")
            await restore_journal(cloud, entry_count)
            cloud.continue_components("host-2")
            await asyncio.sleep(30)
            assert set(cloud.world.ledger.hosts["host-2"].cordons) == {"operator"}


@on_virtual_loop
async def test_late_node_without_a_later_header_gets_the_cordon_of_the_journal():
    async with Cloud() as cloud:
        await ManualOperations(cloud.orchestrator).cordon_host("host-2", actor=ACTOR)
        await asyncio.sleep(10)
        await cloud.orchestrator.environment.driver.uncordon("host-2", "operator")
        cloud.stop_component("host-2", "node_agent")
        cloud.world.nodes["host-2"].header = None
        await restore_journal(cloud, len(cloud.world.journal))
        cloud.continue_components("host-2")
        await asyncio.sleep(30)
        assert set(cloud.world.ledger.hosts["host-2"].cordons) == {"operator"}


@pytest.mark.parametrize("is_silent", [False, True])
@on_virtual_loop
async def test_restore_brings_back_no_removed_cordon(is_silent):
    async with Cloud() as cloud:
        await ManualOperations(cloud.orchestrator).cordon_host("host-2", actor=ACTOR)
        entry_count = len(cloud.world.journal)
        await ManualOperations(cloud.orchestrator).uncordon_host("host-2", actor=ACTOR)
        for _ in range(2):
            await asyncio.sleep(10)
            if is_silent:
                cloud.stop_component("host-2", "node_agent")
            await restore_journal(cloud, entry_count)
            assert not cloud.world.ledger.hosts["host-2"].cordons
            cloud.continue_components("host-2")
            await asyncio.sleep(30)
            assert not cloud.world.ledger.hosts["host-2"].cordons
            entry_count = len(cloud.world.journal)


@pytest.mark.parametrize("has_entries", [False, True])
@on_virtual_loop
async def test_restore_reopens_no_window(has_entries):
    async with Cloud() as cloud:
        await cloud.apply(window_s=3600)
        await cloud.orchestrator.pause(actor=ACTOR)
        await asyncio.sleep(3700)
        await restore_journal(cloud, len(cloud.world.journal) if has_entries else 0)
        with pytest.raises(RefusedError, match="the window ended"):
            await cloud.resume()
        await cloud.resume(window_s=3600)
        await cloud.wait_for_state("ready_to_finalize")


class RecordingHooks:
    def __init__(self, failing_kind):
        self.failing_kind, self.calls = failing_kind, []

    async def run(self, kind, host, release):
        self.calls.append((kind, host, release))
        return [Blocker("step_failed", host, kind)] if kind == self.failing_kind else []


@pytest.mark.parametrize("failing_kind", ["", "check_host", "after_host"])
@on_virtual_loop
async def test_host_of_a_lost_maintenance_passes_its_hooks(monkeypatch, failing_kind):
    hooks = RecordingHooks(failing_kind)
    monkeypatch.setattr(leaders, "Orchestrator", functools.partial(Orchestrator, hooks=hooks))
    async with Cloud() as cloud:
        await cloud.orchestrator.environment.driver.cordon("host-2", "upgrade")
        await restore_journal(cloud, 1)
        await cloud.wait_until(lambda: cloud.list_records(records.RecoveryEnded), interval_s=1)
        cordons = set(cloud.world.ledger.hosts["host-2"].cordons)
        assert cordons == ({"failed"} if failing_kind else set())
        assert [item.detail for item in cloud.get_status().blockers] == [failing_kind][
            : len(cordons)
        ]
        assert hooks.calls[-1] == (failing_kind or "after_host", "host-2", "1")


@on_virtual_loop
async def test_takeover_in_the_hold_of_an_unregistered_fleet_writes_no_newer_format(monkeypatch):
    async def refuse_call(node, *arguments):
        raise UnknownMethodError("unknown method")

    async with Cloud() as cloud:
        await reach_hold(cloud)
        cloud.leaders.kill()
        journal = cloud.world.journal  # As hitless 0.2.1 has written it.
        for index, entry in enumerate(journal):
            if isinstance(entry.record, records.FleetRegistered):
                journal[index] = replace(entry, record=records.ManualCommand("stage", "2"))
        for method in ("load_header", "save_header"):
            monkeypatch.setattr(SimulatedNode, method, refuse_call)
        await asyncio.sleep(120)
        assert not cloud.list_records(records.FleetRegistered)
        assert cloud.get_status().state == "ready_to_finalize"


@pytest.mark.parametrize("case", ["answers", "is silent", "was upgraded"])
@on_virtual_loop
async def test_postponed_reboot_outlives_the_journal(case):
    async with Cloud(fleet={"reboot_required_ranges": [[0, 0]]}) as cloud:
        await ManualOperations(cloud.orchestrator).postpone_reboot("host-0", actor=ACTOR)
        await asyncio.sleep(10)
        header = cloud.world.nodes["host-0"].header
        if case == "was upgraded":
            await cloud.apply(finalize=True)
            await cloud.wait_for_state("finalized")
            await asyncio.sleep(10)
            cloud.world.nodes["host-0"].header = header
        elif case == "is silent":
            cloud.stop_component("host-0", "node_agent")
        await restore_journal(cloud, 1)
        cloud.continue_components("host-0")
        await asyncio.sleep(30)
        expected = set() if case == "was upgraded" else {"host-0"}
        assert cloud.orchestrator.state.postponed_hosts == expected


@pytest.mark.parametrize("case", ["finalized", "rolled back", "repeated", "postponed again"])
@on_virtual_loop
async def test_restore_brings_back_no_consumed_postponement(case):
    async with Cloud(fleet={"reboot_required_ranges": [[0, 0]]}) as cloud:
        if case == "repeated":
            await reach_hold(cloud)
            await cloud.roll_back()
            await cloud.wait_for_state("rolled_back")
            cloud.world.order_checker.allow_repetition()
        await ManualOperations(cloud.orchestrator).postpone_reboot("host-0", actor=ACTOR)
        entry_count = len(cloud.world.journal)
        await reach_hold(cloud)
        await (cloud.roll_back() if case == "rolled back" else cloud.finalize())
        await cloud.wait_for_state("rolled_back" if case == "rolled back" else "finalized")
        if case == "postponed again":
            await ManualOperations(cloud.orchestrator).postpone_reboot("host-0", actor=ACTOR)
        await asyncio.sleep(10)
        await restore_journal(cloud, entry_count)
        expected = {"host-0"} if case == "postponed again" else set()
        assert cloud.orchestrator.state.postponed_hosts == expected


@on_virtual_loop
async def test_agent_that_refuses_format_2_stores_the_rest_of_its_header(monkeypatch):
    async def save_header(node, header):
        if header.format_version != 1:
            raise NodeRefusedError("Invalid enum value 2")
        node.header = header

    monkeypatch.setattr(SimulatedNode, "save_header", save_header)
    async with Cloud() as cloud:
        manual = ManualOperations(cloud.orchestrator)
        await manual.postpone_reboot("host-0", actor=ACTOR)
        await manual.cordon_host("host-0", actor=ACTOR)
        await asyncio.sleep(10)
        assert cloud.world.nodes["host-0"].header.node.cordons == {"operator"}


@on_virtual_loop
async def test_repeated_rollback_waits_for_members_of_the_other_release(monkeypatch):
    async with Cloud() as cloud:
        await reach_hold(cloud)
        world = cloud.world
        version, list_members = world.version, world.list_members
        stale = [item for item in list_members() if item.node == "host-2"]
        stale = [replace(item, reachable=False) for item in stale]

        def list_with_stale_members(unreachable_only=False):
            return list_members(unreachable_only) + stale

        await end_upgrade(cloud, "rolled_back")
        with monkeypatch.context() as patch:
            patch.setattr(world, "list_members", list_with_stale_members)
            restore_cloud(cloud, version)
            await asyncio.sleep(600)
            status = cloud.get_status()
            assert (status.state, world.version.floor) == ("paused", "1")
            assert {(item.reason, item.subject) for item in status.blockers} == {
                ("member_unreachable", f"host-2/{item.component}") for item in stale
            }
        await cloud.wait_for_state("rolled_back")
