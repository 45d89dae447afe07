import asyncio
import dataclasses

import msgspec
import pytest

from hitless.drivers.adapter import DriverAdapter
from hitless.orchestrator.driver import BlockedError, Blocker
from hitless.orchestrator.model import records
from hitless.orchestrator.model.errors import RefusedError
from hitless.orchestrator.model.policy import Policy
from hitless.orchestrator.runtime.manual import ManualOperations
from hitless_lab.simulator.driver import SimulatedDriver
from hitless_lab.simulator.node import SimulatedNode
from tests.orchestrator.harness import ACTOR, Cloud, on_virtual_loop

MIXED_FLEET = {
    "fleet": {"reboot_required_ranges": [[0, 2]], "reboot_required_roles": ["control", "network"]},
    "guests": {
        "sizes": [{"memory_mib": 32, "count": 20}, {"memory_mib": 8, "count": 2, "handoff": False}]
    },
}


def list_blockers(status):
    return [(blocker.reason, blocker.subject) for blocker in status.blockers]


@pytest.mark.parametrize("options", [{}, MIXED_FLEET], ids=["handoff", "mixed"])
@on_virtual_loop
async def test_upgrade_rollback_and_second_upgrade_never_pause(options):
    async with Cloud(**options) as cloud:
        await cloud.apply()
        assert (await cloud.wait_for_state("ready_to_finalize")).can_roll_back
        cloud.assert_settled("2")
        await cloud.roll_back()
        await cloud.wait_for_state("rolled_back")
        cloud.assert_settled("1")
        await cloud.apply(finalize=True)
        await cloud.wait_for_state("finalized")
        cloud.assert_settled("2")
        assert cloud.list_pause_reasons() == set()
        with pytest.raises(RefusedError, match="finalized"):
            await cloud.roll_back()


@on_virtual_loop
async def test_waves_soak_and_start_with_the_chosen_canaries():
    async with Cloud(host_count=20) as cloud:
        canaries = (cloud.hosts[13], cloud.hosts[7])
        await cloud.apply(soak_s=300, canary_hosts=canaries, wave_ratios=(0.25, 0.5), ramp_s=0)
        await cloud.wait_for_soak("wave:1")
        await asyncio.sleep(200)
        assert set(cloud.list_changed_hosts()) == set(canaries)
        cloud.leaders.kill()  # The soak goes on; it does not start again.
        await asyncio.sleep(90)
        assert set(cloud.list_changed_hosts()) == set(canaries)
        await asyncio.sleep(30)
        assert len(cloud.list_changed_hosts()) == 5
        assert (await cloud.wait_for_state("ready_to_finalize")).soak_s == pytest.approx(
            30 + 5 * 300, abs=5
        )


@pytest.mark.parametrize("offset_s", [-3000, 3000])
@on_virtual_loop
async def test_jump_of_the_wall_clock_does_not_change_a_soak(monkeypatch, offset_s):
    async with Cloud(host_count=20) as cloud:
        await cloud.apply(soak_s=300)
        await cloud.wait_for_soak("wave:1")
        await asyncio.sleep(100)
        canaries, clock = cloud.list_changed_hosts(), cloud.orchestrator.environment.clock
        get_time = clock.get_time
        monkeypatch.setattr(clock, "get_time", lambda: get_time() + offset_s)
        cloud.orchestrator.environment.recorder.notify_change()
        await asyncio.sleep(190)
        assert cloud.list_changed_hosts() == canaries
        await asyncio.sleep(30)
        assert len(cloud.list_changed_hosts()) > len(canaries)


@on_virtual_loop
async def test_soak_of_a_drained_canary_waits_for_guests(monkeypatch):
    monkeypatch.setattr(SimulatedDriver, "list_metrics", DriverAdapter.list_metrics)  # No probes.
    async with Cloud(fleet={"reboot_required_ranges": [[0, 7]]}) as cloud:
        await cloud.apply(soak_s=300)
        await cloud.wait_for_soak("wave:1")
        assert any(cloud.world.ledger.hosts[name].guests for name in cloud.list_changed_hosts())


@on_virtual_loop
async def test_defect_that_appears_during_the_soak_stops_the_next_wave():
    async with Cloud() as cloud:
        await cloud.apply(soak_s=300)
        await cloud.wait_for_soak("wave:1")
        await asyncio.sleep(100)
        [canary] = cloud.list_changed_hosts()
        cloud.world.nodes[canary].defective_release = "2"
        status = await cloud.wait_for_state("paused")
        assert (status.blockers[0].reason, status.needs_resume) == ("guest_probe_failed", True)
        await asyncio.sleep(60)
        assert cloud.list_changed_hosts() == []
        assert not any(host.preferred for host in cloud.world.ledger.hosts.values())


@pytest.mark.parametrize(
    ("defect", "reason"),
    [("fails_to_start", "step_failed"), ("drops_packets", "guest_probe_failed")],
)
@on_virtual_loop
async def test_failed_canary_is_restored(defect, reason):
    async with Cloud(upgrade={"defect": defect, "max_hosts_in_maintenance": 4}) as cloud:
        await cloud.apply()
        await asyncio.sleep(120)
        assert [item.reason for item in cloud.get_status().blockers] == [reason]
        assert cloud.list_changed_hosts() == []
        assert (
            len([m for m in cloud.list_records(records.MaintenanceStarted) if m.runs_guests]) == 1
        )
        await cloud.roll_back()
        await cloud.wait_for_state("rolled_back")
        cloud.assert_settled("1")


@pytest.mark.parametrize("component", ["compute_agent", "node_agent"])
@on_virtual_loop
async def test_straggler_holds_the_cap_and_the_pause_ends_by_itself(component):
    async with Cloud() as cloud:
        await cloud.apply(finalize=True)
        await cloud.wait_until(lambda: len(cloud.list_changed_hosts()) == 6)
        straggler = cloud.list_changed_hosts("1")[-1]
        cloud.stop_component(straggler, component)
        status = await cloud.wait_for_state("paused", timeout_s=30)
        assert status.blockers[0].subject.startswith(straggler)
        await asyncio.sleep(600)
        assert cloud.world.version.cap == "1"
        assert cloud.list_records(records.Resumed) == []
        cloud.continue_components(straggler)
        await cloud.wait_for_state("finalized", timeout_s=30)
        assert cloud.list_pause_reasons() == {"member_unreachable"}


@on_virtual_loop
async def test_host_that_is_cut_off_during_a_slow_cordon_does_not_hold_its_slot(monkeypatch):
    exchange, cut_off_hosts = SimulatedDriver.exchange_cordons, []

    async def cordon_slowly(driver, released, added, owner):
        if added and not cut_off_hosts:
            cut_off_hosts.extend(added)
            await asyncio.sleep(5)
            cloud.stop_component(added[0], "node_agent")
        return await exchange(driver, released, added, owner)

    monkeypatch.setattr(SimulatedDriver, "exchange_cordons", cordon_slowly)
    async with Cloud() as cloud:
        await cloud.apply()
        await asyncio.sleep(120)
        ended = cloud.list_records(records.MaintenanceEnded)
        assert [item.result for item in ended if item.node in cut_off_hosts] == ["abandoned"]


@on_virtual_loop
async def test_deferred_host_lets_others_go_on_and_blocks_activation():
    async with Cloud() as cloud:
        manual, straggler = ManualOperations(cloud.orchestrator), cloud.hosts[4]
        await cloud.apply(finalize=True)
        cloud.stop_component(straggler, "hypervisor")
        await cloud.wait_for_state("paused")
        await manual.defer_host(straggler, deferred=True, actor=ACTOR)
        await asyncio.sleep(120)
        assert cloud.list_changed_hosts("1") == [straggler]
        assert list_blockers(cloud.get_status()) == [("member_version_mismatch", straggler)]
        assert cloud.world.version.cap == "1"
        cloud.continue_components(straggler)
        await manual.defer_host(straggler, deferred=False, actor=ACTOR)
        await cloud.wait_for_state("finalized", timeout_s=30)


@on_virtual_loop
async def test_rollback_is_not_blocked_by_a_host_that_never_changed():
    async with Cloud() as cloud:
        await cloud.apply()
        await cloud.wait_until(lambda: len(cloud.list_changed_hosts()) == 2)
        straggler = cloud.list_changed_hosts("1")[-1]
        cloud.stop_component(straggler, "node_agent")
        await cloud.wait_for_state("paused")
        await cloud.roll_back()
        await cloud.wait_for_state("rolled_back", timeout_s=120)
        assert cloud.list_changed_hosts() == []


@on_virtual_loop
async def test_window_stops_admission_and_resume_opens_another():
    async with Cloud(fleet={"reboot_required_ranges": [[0, 7]]}) as cloud:
        await cloud.apply(window_s=80)
        status = await cloud.wait_for_state("paused")
        assert status.blockers[0].reason == "window_closing"
        assert status.time < status.window_end
        assert status.in_maintenance == ()
        assert 0 < len(cloud.list_changed_hosts()) < 8
        await cloud.resume(window_s=3600)
        await cloud.wait_for_state("ready_to_finalize")


@pytest.mark.parametrize("field", ["window_s", "window_end"])
@on_virtual_loop
async def test_resume_keeps_an_explicit_window_end(field):
    async with Cloud(fleet={"reboot_required_ranges": [[0, 7]]}) as cloud:
        window_end = cloud.get_status().time + 600
        await cloud.apply(**{field: 600 if field == "window_s" else window_end})
        await cloud.orchestrator.pause(actor=ACTOR)
        await asyncio.sleep(100)
        await cloud.resume()
        assert cloud.get_status().window_end == pytest.approx(window_end, abs=1)
        await cloud.orchestrator.pause(actor=ACTOR)
        await asyncio.sleep(600)
        status = cloud.get_status()
        assert status.next_command == "hitless resume --window DURATION"
        with pytest.raises(RefusedError, match="the window ended"):
            await cloud.resume(soak_s=1)
        assert cloud.get_status().sequence == status.sequence


@on_virtual_loop
async def test_operator_pause_holds_through_a_failover():
    async with Cloud() as cloud:
        await cloud.apply()
        await cloud.wait_until(lambda: len(cloud.list_changed_hosts()) == 3)
        await cloud.orchestrator.pause(actor=ACTOR)
        cloud.leaders.kill()
        await asyncio.sleep(300)
        assert list_blockers(cloud.get_status()) == [("operator_hold", ACTOR)]
        assert len(cloud.list_changed_hosts()) <= 4
        assert cloud.get_status().in_maintenance == ()
        await cloud.resume()
        await cloud.wait_for_state("ready_to_finalize")


@on_virtual_loop
async def test_limits_hold_and_can_be_raised_while_running():
    options = {
        "host_count": 24,
        "upgrade": {"max_hosts_in_maintenance": 6, "max_hosts_in_maintenance_per_rack": 2},
        "fleet": {"racks": [{"count": 2, "host_count": 12}], "reboot_required_ranges": [[0, 23]]},
    }
    async with Cloud(**options) as cloud:
        await cloud.apply(max_hosts_in_maintenance=1, max_hosts_in_maintenance_per_rack=2)
        await cloud.wait_until(lambda: len(cloud.list_changed_hosts()) == 7, interval_s=1)
        assert cloud.world.order_checker.peak_host_count == 1
        await cloud.orchestrator.change_policy({"max_hosts_in_maintenance": 6}, actor=ACTOR)
        await cloud.wait_for_state("ready_to_finalize")
        assert cloud.world.order_checker.peak_host_count == 4


@on_virtual_loop
async def test_database_outage_only_costs_time():
    async with Cloud() as cloud:
        await cloud.apply(finalize=True)
        await cloud.wait_until(lambda: len(cloud.list_changed_hosts()) == 3)
        cloud.world.database_outage_count += 1
        await asyncio.sleep(25)
        cloud.world.database_outage_count -= 1
        await cloud.wait_for_state("finalized", timeout_s=15)
        assert cloud.list_pause_reasons() == set()


@on_virtual_loop
async def test_schema_lock_pauses_until_it_is_released():
    async with Cloud() as cloud:
        cloud.world.schema_lock_count += 1
        await cloud.apply()
        await asyncio.sleep(300)
        assert list_blockers(cloud.get_status()) == [("schema_lock_timeout", "expand_servers")]
        cloud.world.schema_lock_count -= 1
        await cloud.wait_for_state("ready_to_finalize", timeout_s=30)
        assert len(cloud.list_records(records.Resumed)) == 1


@on_virtual_loop
async def test_added_and_reverted_hosts_are_upgraded_before_activation():
    async with Cloud() as cloud:
        await cloud.apply(finalize=True)
        await cloud.wait_until(lambda: len(cloud.list_changed_hosts()) == 4)
        reverted = cloud.world.nodes[cloud.list_changed_hosts()[0]]
        reverted.release = "1"
        cloud.world.order_checker.add_node(reverted.name, "host", 1)
        cloud.world.order_checker.allow_repetition(reverted.name)
        cloud.world.update_members(reverted)
        added = msgspec.structs.replace(cloud.world.layout.hosts[0], name="host-added")
        cloud.world.add_host(added, "1")
        await cloud.wait_for_state("finalized")
        cloud.assert_settled("2")
        assert cloud.list_pause_reasons() == set()


@pytest.mark.timeout(1800)  # Its nine simulated hours take a minute of CPU time.
@on_virtual_loop
async def test_finalize_repeats_the_preflight():
    async with Cloud() as cloud:
        await cloud.apply()
        await cloud.wait_for_state("ready_to_finalize")
        with pytest.raises(RefusedError, match="hitless finalize"):
            await cloud.apply()
        cloud.stop_component(cloud.hosts[0], "storage_agent")
        await asyncio.sleep(9 * 3600)
        status = cloud.get_status()
        assert status.state == "ready_to_finalize"
        assert list_blockers(status) == [("member_unreachable", f"{cloud.hosts[0]}/storage_agent")]
        await cloud.finalize()
        assert (await cloud.wait_for_state("paused", timeout_s=30)).can_roll_back
        assert cloud.world.version.contracted == "1"
        cloud.continue_components(cloud.hosts[0])
        await cloud.wait_for_state("finalized", timeout_s=30)


@on_virtual_loop
async def test_apply_refuses_a_blocked_or_stale_plan_without_a_record():
    async with Cloud() as cloud:
        plan = await cloud.orchestrator.create_plan("2", Policy())
        cloud.stop_component(cloud.hosts[0], "hypervisor")
        with pytest.raises(BlockedError, match="hypervisor"):
            await cloud.apply()
        cloud.continue_components(cloud.hosts[0])
        added = msgspec.structs.replace(cloud.world.layout.hosts[0], name="host-added")
        cloud.world.add_host(added, "1")
        with pytest.raises(RefusedError, match="stale"):
            await cloud.orchestrator.apply("2", Policy(), actor=ACTOR, fingerprint=plan.fingerprint)
        assert [type(entry.record) for entry in cloud.world.journal] == [records.FleetRegistered]


@on_virtual_loop
async def test_boot_gate_waits_for_the_manifests_start_timeout(monkeypatch):
    """The node agent answers at once, and its services take 100 of their 120 s."""
    get_status, boot_times = SimulatedNode.get_status, {}

    def get_slow_status(node):
        status, now = get_status(node), asyncio.get_running_loop().time()
        if node.boot_count and now - boot_times.setdefault(node.boot_id, now) < 100:
            return msgspec.structs.replace(status, processes=())
        return status

    monkeypatch.setattr(SimulatedNode, "get_status", get_slow_status)
    async with Cloud(fleet={"reboot_required_ranges": [[0, 7]]}) as cloud:
        bundle = cloud.world.bundles["2"]
        components = tuple(
            msgspec.structs.replace(item, start_timeout_s=120)
            for item in bundle.manifest.components
        )
        manifest = msgspec.structs.replace(bundle.manifest, components=components)
        cloud.world.bundles["2"] = dataclasses.replace(bundle, manifest=manifest)
        await cloud.apply()
        await cloud.wait_for_state("ready_to_finalize")
        assert {cloud.world.nodes[name].boot_count for name in cloud.hosts} == {1}


def set_rollback_boundary(cloud, step):
    bundle = cloud.world.bundles["2"]
    manifest = msgspec.structs.replace(bundle.manifest, rollback_ends_at=step)
    cloud.world.bundles["2"] = dataclasses.replace(bundle, manifest=manifest)


@on_virtual_loop
async def test_hold_comes_before_the_manifests_rollback_boundary():
    async with Cloud() as cloud:
        set_rollback_boundary(cloud, "role:host")
        await cloud.apply()
        assert (await cloud.wait_for_state("ready_to_finalize")).can_roll_back
        cloud.leaders.kill()
        await asyncio.sleep(60)
        assert len(cloud.list_changed_hosts("1")) == 1
        await cloud.finalize()
        await cloud.wait_until(lambda: not cloud.list_changed_hosts("1"))
        with pytest.raises(RefusedError, match="last_node:host"):
            await cloud.roll_back()
        await cloud.wait_for_state("finalized")


@on_virtual_loop
async def test_leader_that_adopts_a_maintenance_still_keeps_the_last_node():
    async with Cloud() as cloud:
        set_rollback_boundary(cloud, "role:control")
        await cloud.apply()
        while not cloud.orchestrator.state.maintenances:
            await asyncio.sleep(0.0005)
        await asyncio.sleep(0.01)  # The intent is committed, and the switch is not done.
        cloud.leaders.kill(takeover_s=0)
        await cloud.wait_for_state("ready_to_finalize")
        nodes = cloud.world.nodes.values()
        assert [node.release for node in nodes if node.role == "control"].count("1") == 1


@on_virtual_loop
async def test_hooks_surround_each_host_and_a_failed_check_restores_it():
    calls = []

    class Hooks:
        async def run(self, kind, host, release):
            calls.append((kind, host, cloud.world.nodes[host].release))
            is_failing = (kind, host, release) == ("check_host", cloud.hosts[1], "2")
            return [Blocker("step_failed", host, "disk check")] * is_failing

    async with Cloud() as cloud:
        environment = cloud.orchestrator.environment
        cloud.orchestrator.executor.environment = dataclasses.replace(environment, hooks=Hooks())
        await cloud.apply()
        await asyncio.sleep(60)
        first = cloud.hosts[0]
        assert calls[:3] == [
            ("before_host", first, "1"),
            ("check_host", first, "2"),
            ("after_host", first, "2"),
        ]
        assert list_blockers(cloud.get_status()) == [("step_failed", cloud.hosts[1])]
        assert calls.count(("before_host", cloud.hosts[1], "1")) == 2  # Its retry has failed too.
        assert cloud.list_changed_hosts("1") == [cloud.hosts[1]]


@on_virtual_loop
async def test_manual_drain_empties_the_host_and_its_cordon_outlives_an_upgrade():
    async with Cloud() as cloud:
        host = cloud.hosts[2]
        await ManualOperations(cloud.orchestrator).drain_host(host, actor=ACTOR)
        await cloud.apply(finalize=True)
        await cloud.wait_for_state("finalized")
        drained = cloud.world.ledger.hosts[host]
        assert (drained.guests, drained.cordons) == ((), ("operator",))
        assert (cloud.world.journal[1].actor, cloud.world.journal[1].record.subject) == (
            ACTOR,
            host,
        )
