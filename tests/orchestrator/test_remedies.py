"""Every state has a command that leaves it: rollbacks, manual commands and returning nodes."""

import asyncio

import msgspec
import pytest

from hitless.orchestrator.driver import BlockedError, Blocker
from hitless.orchestrator.model import records
from hitless.orchestrator.model.errors import RefusedError
from hitless.orchestrator.model.formats import get_format_version
from hitless.orchestrator.model.policy import Policy
from hitless.orchestrator.model.report import build_reports
from hitless.orchestrator.runtime.manual import ManualOperations
from hitless_lab.simulator.driver import SimulatedDriver
from hitless_lab.simulator.node import SimulatedNode
from tests.orchestrator.harness import ACTOR, Cloud, on_virtual_loop

REBOOTING_FLEET = {"reboot_required_ranges": [[0, 7]]}
PINNED_GUEST = {
    "named_guests": [{"name": "pinned", "hosts": [1], "memory_mib": 8, "migratable": False}]
}


def get_manual(cloud):
    return ManualOperations(cloud.orchestrator)


def list_reasons(cloud):
    return [blocker.reason for blocker in cloud.get_status().blockers]


def change_guests(cloud, host, **fields):
    guests = cloud.world.ledger.hosts[host].guests
    changed = tuple(msgspec.structs.replace(guest, **fields) for guest in guests)
    cloud.world.ledger.update_host(host, guests=changed)


def revert_node(cloud, name):
    node, checker = cloud.world.nodes[name], cloud.world.order_checker
    checker.remove_node(name)
    checker.allow_repetition(name)
    node.release, node.staged = "1", {"1": "digest-1"}
    cloud.world.update_members(node)


async def finalize_without(cloud, host):
    cloud.stop_component(host, "node_agent")
    await get_manual(cloud).remove_host(host, powered_off=False, actor=ACTOR)
    await cloud.apply(finalize=True)
    await cloud.wait_for_state("finalized")


async def wait_until_settled(cloud, release):
    state = cloud.orchestrator.state
    await cloud.wait_until(
        lambda: (
            {node.release for node in cloud.world.nodes.values()} == {release}
            and not (state.maintenances or state.pending_reboots)
        ),
        timeout_s=600,
        interval_s=0.25,
    )
    cloud.assert_settled(release)


async def pause_after_two_hosts(cloud, **policy):
    await cloud.apply(**policy)
    await cloud.wait_until(lambda: len(cloud.list_changed_hosts()) == 2)
    await cloud.orchestrator.pause(actor=ACTOR)
    await asyncio.sleep(60)


@pytest.mark.parametrize("failure", ["error", "leader_killed"])
@on_virtual_loop
async def test_failed_rollback_command_stops_the_upgrade(monkeypatch, failure):
    async def fail_to_read(_driver):
        monkeypatch.undo()
        if failure == "leader_killed":
            cloud.leaders.kill()
        raise ConnectionError("the database is unavailable")

    async with Cloud() as cloud:
        await cloud.apply(finalize=True)
        await cloud.wait_until(lambda: len(cloud.list_changed_hosts()) == 2)
        monkeypatch.setattr(SimulatedDriver, "get_version", fail_to_read)
        with pytest.raises(ConnectionError):
            await cloud.orchestrator.roll_back(Policy(soak_s=0), actor=ACTOR)
        await asyncio.sleep(300)
        assert list_reasons(cloud) == ["operator_hold"]
        assert len(cloud.list_changed_hosts()) <= 3
        await cloud.roll_back()
        await cloud.wait_for_state("rolled_back")


@on_virtual_loop
async def test_rollback_restores_a_failed_dependency_first(monkeypatch):
    switch = SimulatedNode.switch

    def has_conductor():
        return any(n.release == "1" for n in cloud.world.nodes.values() if n.role == "control")

    async def switch_through_conductor(node, step_id, release):
        if node.role != "control" and not has_conductor():
            raise AssertionError(f"{node.name} has no conductor to register with")
        outcome = await switch(node, step_id, release)
        for name in dependents:
            cloud.continue_components(name)
        return outcome

    async with Cloud() as cloud:
        await cloud.apply()
        await cloud.wait_until(lambda: len(cloud.list_changed_hosts()) == 3)
        dependents = [node.name for node in cloud.world.nodes.values() if node.role != "control"]
        for name in dependents:
            cloud.stop_component(name, "network_agent")
        await cloud.wait_for_state("paused")
        await asyncio.sleep(30)
        monkeypatch.setattr(SimulatedNode, "switch", switch_through_conductor)
        await cloud.roll_back()
        await cloud.wait_for_state("rolled_back", timeout_s=60)
        cloud.assert_settled("1")
        # The checker expects the usual order, in which the three control nodes come last.
        violations = cloud.world.findings.violations
        assert ["is older than" in item.detail for item in violations] == [True] * 3
        violations.clear()


def fail_flow_checks(monkeypatch, cloud, describe_failure):
    async def check_node(_driver, node, _baseline):
        detail = describe_failure(cloud.world.nodes[node]) if node in cloud.hosts else ""
        return [Blocker("step_failed", f"{node}/network_agent", detail)] if detail else []

    monkeypatch.setattr(SimulatedDriver, "check_node", check_node)


@on_virtual_loop
async def test_rollback_gate_reports_a_new_failure_of_a_component_that_had_failed(monkeypatch):
    async with Cloud() as cloud:
        await pause_after_two_hosts(cloud)
        fail_flow_checks(monkeypatch, cloud, lambda node: f"wrong flows of {node.release}")
        await cloud.roll_back()
        await asyncio.sleep(120)
        assert [item.detail for item in cloud.get_status().blockers] == ["wrong flows of 1"]
        await cloud.resume()  # Accepts this check for the other hosts too.
        await cloud.wait_for_state("rolled_back", timeout_s=60)


@on_virtual_loop
async def test_rollback_gate_ignores_an_unchanged_failure_but_never_a_stopped_service(monkeypatch):
    get_status, broken_hosts = SimulatedNode.get_status, set()

    def omit_network_agent(node):
        status = get_status(node)
        if node.release == "1" and node.name in broken_hosts:
            processes = tuple(p for p in status.processes if p.component != "network_agent")
            return msgspec.structs.replace(status, processes=processes)
        return status

    async with Cloud() as cloud:
        await pause_after_two_hosts(cloud)
        broken_hosts.update(cloud.list_changed_hosts())
        fail_flow_checks(monkeypatch, cloud, lambda _: "wrong flows")
        monkeypatch.setattr(SimulatedNode, "get_status", omit_network_agent)
        await cloud.roll_back()
        for _ in range(2):
            await asyncio.sleep(120)
            details = [item.detail for item in cloud.get_status().blockers]
            assert details == ["release 1 is not serving"]
            await cloud.resume()
        broken_hosts.clear()
        await cloud.wait_for_state("rolled_back", timeout_s=60)


@on_virtual_loop
async def test_rollback_checks_a_wave_again_after_its_soak(monkeypatch):
    async with Cloud() as cloud:
        await cloud.apply()
        await cloud.wait_for_state("ready_to_finalize")
        await cloud.orchestrator.roll_back(Policy(soak_s=300), actor=ACTOR)
        await asyncio.sleep(100)
        [canary] = cloud.list_changed_hosts("1")
        fail_flow_checks(monkeypatch, cloud, lambda node: "wrong flows" * (node.name == canary))
        await cloud.wait_for_state("paused", timeout_s=300)
        assert cloud.list_changed_hosts("1") == [canary]
        await cloud.resume(soak_s=0)
        await cloud.wait_for_state("rolled_back", timeout_s=60)


@pytest.mark.parametrize("fleet", [{}, REBOOTING_FLEET], ids=["handoff", "reboot"])
@on_virtual_loop
async def test_rollback_that_cannot_go_on_gives_way_to_the_upgrade(monkeypatch, fleet):
    async with Cloud(fleet=fleet) as cloud:
        await cloud.apply()
        await cloud.wait_for_state("ready_to_finalize")
        fail_flow_checks(monkeypatch, cloud, lambda node: "wrong flows" * (node.release == "1"))
        await cloud.roll_back()
        with pytest.raises(RefusedError, match="rolling_back"):
            await cloud.orchestrator.apply("2", Policy(), actor=ACTOR)
        assert (await cloud.wait_for_state("paused")).in_maintenance
        await cloud.apply(finalize=True)
        await cloud.wait_for_state("finalized")
        cloud.assert_settled("2")
        states = [report.state for item in build_reports(cloud.world.journal) for report in item]
        assert states == ["replaced by a rollback", "replaced by an upgrade", "finalized"]


@on_virtual_loop
async def test_pause_does_not_end_by_itself_during_a_manual_drain():
    async with Cloud(fleet=REBOOTING_FLEET) as cloud:
        await cloud.apply()
        cloud.stop_component(cloud.hosts[7], "compute_agent")
        await cloud.wait_for_state("paused")
        await asyncio.sleep(60)
        cloud.world.network.set_capacity(cloud.hosts[3], 5)
        drain = asyncio.create_task(get_manual(cloud).drain_host(cloud.hosts[3], actor=ACTOR))
        cloud.continue_components(cloud.hosts[7])
        await asyncio.sleep(5)
        assert not drain.done()
        assert cloud.list_records(records.Resumed) == []
        await cloud.resume()
        await drain
        assert not any(
            start.runs_guests for start in cloud.list_records(records.MaintenanceStarted)
        )
        await cloud.wait_for_state("ready_to_finalize")


@on_virtual_loop
async def test_manual_switch_is_cordoned_and_spares_a_guest_without_handoff():
    async with Cloud() as cloud:
        await pause_after_two_hosts(cloud)
        first, second, *_ = cloud.list_changed_hosts("1")
        await get_manual(cloud).switch_node(first, "2", actor=ACTOR)  # The checker sees the cordon.
        change_guests(cloud, second, handoff=False)
        with pytest.raises(BlockedError, match="handoff"):
            await get_manual(cloud).switch_node(second, "2", actor=ACTOR)
        assert [cloud.world.nodes[name].release for name in (first, second)] == ["2", "1"]
        assert not any(host.cordons for host in cloud.world.ledger.hosts.values())


@on_virtual_loop
async def test_superseded_leader_cannot_apply_a_manual_switch_after_a_rollback():
    def suspend_after_commit(event):
        if isinstance(event, records.Entry) and event.actor and event.epoch == epoch:
            cloud.leaders.suspend(300)

    async with Cloud() as cloud:
        await pause_after_two_hosts(cloud)
        host, epoch = cloud.list_changed_hosts("1")[-1], cloud.get_status().epoch
        await cloud.orchestrator.environment.nodes.discard_successors(host)
        cloud.world.event_listeners.append(suspend_after_commit)
        switch = asyncio.create_task(get_manual(cloud).switch_node(host, "2", actor=ACTOR))
        await asyncio.sleep(30)
        await cloud.roll_back()
        await cloud.wait_for_state("rolled_back", timeout_s=120)
        await asyncio.sleep(400)
        cloud.assert_settled("1")
        switch.cancel()
        await asyncio.gather(switch, return_exceptions=True)


@pytest.mark.parametrize("fleet", [{}, REBOOTING_FLEET], ids=["handoff", "reboot"])
@pytest.mark.parametrize("state", ["ready_to_finalize", "finalized"])
@on_virtual_loop
async def test_removed_host_that_returns_is_updated_with_its_guests(fleet, state):
    async with Cloud(fleet=fleet) as cloud:
        host = cloud.hosts[5]
        await get_manual(cloud).cordon_host(host, actor=ACTOR)
        cloud.stop_component(host, "node_agent")
        await get_manual(cloud).remove_host(host, powered_off=False, actor=ACTOR)
        await cloud.apply(finalize=state == "finalized")
        await cloud.wait_for_state(state)
        await get_manual(cloud).uncordon_host(host, actor=ACTOR)
        cloud.continue_components(host)
        await wait_until_settled(cloud, "2")
        assert sum(len(item.guests) for item in cloud.world.ledger.hosts.values()) == 24
        assert (cloud.get_status().state, cloud.list_pause_reasons()) == (state, set())


@pytest.mark.parametrize("kill_after_s", [0.02, 0.1, 0.4, 2, 10])
@on_virtual_loop
async def test_new_leader_adopts_the_update_and_the_reboot(kill_after_s):
    async with Cloud(fleet=REBOOTING_FLEET) as cloud:
        await get_manual(cloud).cordon_host(cloud.hosts[5], actor=ACTOR)
        await finalize_without(cloud, cloud.hosts[5])
        await get_manual(cloud).uncordon_host(cloud.hosts[5], actor=ACTOR)
        cloud.continue_components(cloud.hosts[5])
        await cloud.wait_until(lambda: cloud.orchestrator.state.maintenances)
        await asyncio.sleep(kill_after_s)
        cloud.leaders.kill()
        await asyncio.sleep(30)
        await wait_until_settled(cloud, "2")


@on_virtual_loop
async def test_nodes_with_an_old_disk_are_updated_in_turn_and_not_rebooted_again():
    async with Cloud(fleet=REBOOTING_FLEET) as cloud:
        await cloud.apply(finalize=True)
        await cloud.wait_for_state("finalized")
        for name in ("control-1", *cloud.hosts[:3]):
            revert_node(cloud, name)
        await wait_until_settled(cloud, "2")
        assert {cloud.world.nodes[name].boot_count for name in cloud.hosts} == {1}


@on_virtual_loop
async def test_host_that_missed_a_rollback_is_restored():
    async with Cloud() as cloud:
        await pause_after_two_hosts(cloud)
        host = cloud.list_changed_hosts()[0]
        cloud.stop_component(host, "node_agent")
        await get_manual(cloud).remove_host(host, powered_off=False, actor=ACTOR)
        await cloud.roll_back()
        await cloud.wait_for_state("rolled_back")
        cloud.continue_components(host)
        await wait_until_settled(cloud, "1")


@on_virtual_loop
async def test_failed_update_is_shown_and_repeated_only_on_request():
    async with Cloud() as cloud:
        host, manual = cloud.hosts[5], get_manual(cloud)
        await finalize_without(cloud, host)
        cloud.world.nodes[host].unstartable_release = "2"
        cloud.continue_components(host)
        await asyncio.sleep(300)
        [blocker] = cloud.get_status().blockers
        assert (blocker.reason, f"node update {host}" in blocker.remedy) == ("step_failed", True)
        assert sum(item.node == host for item in cloud.list_records(records.ActionStarted)) == 1
        assert cloud.world.ledger.hosts[host].cordons
        cloud.world.nodes[host].unstartable_release = ""
        await manual.update_node(host, actor=ACTOR)
        cloud.assert_settled("2")
        assert list_reasons(cloud) == []


@on_virtual_loop
async def test_removal_ends_the_job_of_a_host_that_went_silent():
    async with Cloud() as cloud:
        first, second = cloud.hosts[:2]
        await cloud.apply(finalize=True)
        await cloud.wait_for_state("finalized")
        for name in (first, second):
            revert_node(cloud, name)
        maintenances = cloud.orchestrator.state.maintenances
        await cloud.wait_until(
            lambda: first in maintenances and maintenances[first].pending, interval_s=1e-3
        )
        cloud.stop_component(first, "node_agent")
        await asyncio.sleep(120)
        assert {item.subject for item in cloud.get_status().blockers} == {first, second}
        assert cloud.world.nodes[second].release == "1"
        await get_manual(cloud).remove_host(first, powered_off=False, actor=ACTOR)
        await asyncio.sleep(60)
        assert (cloud.world.nodes[second].release, list_reasons(cloud)) == ("2", [])


@on_virtual_loop
async def test_undoing_a_deferral_succeeds_only_if_the_host_is_current():
    async with Cloud() as cloud:
        host, manual = cloud.hosts[5], get_manual(cloud)
        await finalize_without(cloud, host)
        with pytest.raises(BlockedError, match="does not answer"):
            await manual.defer_host(host, deferred=False, actor=ACTOR)
        with pytest.raises(RefusedError, match="no node"):
            await manual.defer_host("host-99", deferred=False, actor=ACTOR)
        cloud.continue_components(host)
        await manual.defer_host(host, deferred=False, actor=ACTOR)
        cloud.assert_settled("2")


@on_virtual_loop
async def test_host_that_is_removed_in_maintenance_keeps_no_cordon():
    async with Cloud() as cloud:
        await cloud.apply()
        await cloud.wait_until(
            lambda: any(h.cordons for h in cloud.world.ledger.hosts.values()), interval_s=1e-3
        )
        [host] = [name for name, item in cloud.world.ledger.hosts.items() if item.cordons]
        cloud.stop_component(host, "node_agent")
        await get_manual(cloud).remove_host(host, powered_off=False, actor=ACTOR)
        await cloud.wait_for_state("ready_to_finalize")
        assert cloud.world.ledger.hosts[host].cordons == ()


async def postpone_reboot_of_pinned_host(cloud):
    await cloud.apply()
    await cloud.wait_for_state("paused")
    assert "postpone-reboot" in cloud.get_status().blockers[0].remedy
    await get_manual(cloud).postpone_reboot(cloud.hosts[1], actor=ACTOR)
    status = await cloud.wait_for_state("ready_to_finalize", timeout_s=300)
    assert status.pending_reboots == (cloud.hosts[1],)
    node = cloud.world.nodes[cloud.hosts[1]]
    assert (node.release, node.boot_count) == ("2", 0)


@on_virtual_loop
async def test_postponed_reboot_is_pending_until_it_happens():
    async with Cloud(fleet=REBOOTING_FLEET, guests=PINNED_GUEST) as cloud:
        host = cloud.hosts[1]
        await postpone_reboot_of_pinned_host(cloud)
        await cloud.finalize()
        await cloud.wait_for_state("finalized")
        cloud.leaders.kill()
        await asyncio.sleep(600)
        with pytest.raises(BlockedError):
            await get_manual(cloud).reboot_host(host, actor=ACTOR)
        hosts = await get_manual(cloud).list_hosts()
        assert [item.name for item in hosts if item.pending_reboot == "2"] == [host]
        [pinned] = [item for item in cloud.world.ledger.guests.values() if not item.view.migratable]
        cloud.world.ledger.remove_guest(pinned)
        await get_manual(cloud).reboot_host(host, actor=ACTOR)
        cloud.assert_settled("2")
        assert cloud.get_status().pending_reboots == ()


@on_virtual_loop
async def test_rollback_drops_a_postponed_reboot():
    async with Cloud(fleet=REBOOTING_FLEET, guests=PINNED_GUEST) as cloud:
        await postpone_reboot_of_pinned_host(cloud)
        await cloud.roll_back()
        assert (await cloud.wait_for_state("rolled_back")).pending_reboots == ()
        cloud.assert_settled("1")
        assert cloud.world.nodes[cloud.hosts[1]].boot_count == 0


@on_virtual_loop
async def test_reboot_of_a_rollback_can_be_postponed_too():
    async with Cloud(fleet=REBOOTING_FLEET) as cloud:
        await cloud.apply()
        await cloud.wait_for_state("ready_to_finalize")
        host = next(name for name in cloud.hosts if cloud.world.ledger.hosts[name].guests)
        with pytest.raises(RefusedError, match="not needed"):
            await get_manual(cloud).postpone_reboot(host, actor=ACTOR)
        change_guests(cloud, host, migratable=False)
        await cloud.roll_back()
        await cloud.wait_for_state("paused")
        await get_manual(cloud).postpone_reboot(host, actor=ACTOR)
        assert (await cloud.wait_for_state("rolled_back")).pending_reboots == (host,)
        change_guests(cloud, host, migratable=True)
        await get_manual(cloud).reboot_host(host, actor=ACTOR)
        cloud.assert_settled("1")


@on_virtual_loop
async def test_upgrade_and_rollback_need_only_entries_of_format_version_1():
    async with Cloud(fleet=REBOOTING_FLEET) as cloud:
        await pause_after_two_hosts(cloud)
        await cloud.roll_back()
        await cloud.wait_for_state("rolled_back")
        await cloud.apply(finalize=True)
        await cloud.wait_for_state("finalized")
        ignored = (records.PhaseStarted, records.FleetRegistered)
        stored = [e.record for e in cloud.world.journal if not isinstance(e.record, ignored)]
        assert set(map(get_format_version, stored)) == {1}


@on_virtual_loop
async def test_reboot_is_postponed_before_the_upgrade():
    async with Cloud(fleet=REBOOTING_FLEET) as cloud:
        change_guests(cloud, "host-1", migratable=False)
        for host, postponed in [("host-1", True), ("host-2", True), ("host-2", False)]:
            await get_manual(cloud).postpone_reboot(host, actor=ACTOR, postponed=postponed)
        plan = await cloud.orchestrator.create_plan("2", Policy())
        assert [n.name for n in plan.nodes if n.runs_guests and n.strategy == "switch"] == [
            "host-1"
        ]
        await cloud.apply(finalize=True)
        assert (await cloud.wait_for_state("finalized")).pending_reboots == ("host-1",)
        assert (cloud.list_pause_reasons(), cloud.orchestrator.state.postponed_hosts) == (
            set(),
            set(),
        )
        change_guests(cloud, "host-1", migratable=True)
        await get_manual(cloud).reboot_host("host-1", actor=ACTOR)
        cloud.assert_settled("2")


@on_virtual_loop
async def test_remedies_name_a_window_once_a_resume_needs_one():
    async with Cloud() as cloud:
        await cloud.apply(window_s=60)
        await cloud.orchestrator.pause(actor=ACTOR)
        assert cloud.get_status().blockers[0].remedy == "Run `hitless resume`."
        await asyncio.sleep(61)
        assert cloud.get_status().blockers[0].remedy == "Run `hitless resume --window DURATION`."


@on_virtual_loop
async def test_operator_can_drain_a_deferred_host():
    async with Cloud() as cloud:
        host = cloud.hosts[3]
        cloud.world.network.set_capacity(host, 5)  # Each migration outlasts a poll.
        await get_manual(cloud).defer_host(host, deferred=True, actor=ACTOR)
        async with asyncio.timeout(600):
            await get_manual(cloud).drain_host(host, actor=ACTOR)
        assert cloud.world.ledger.hosts[host].guests == ()
        assert {item.state for item in cloud.list_records(records.MigrationFinished)} == {
            "completed"
        }
