"""Open bugs in which hosts pause an operation, and in its figures, on the virtual clock."""

import asyncio

import pytest
from msgspec.structs import replace

from hitless.orchestrator.driver import Blocker
from hitless.orchestrator.model import records
from hitless.orchestrator.model.policy import Policy
from hitless.orchestrator.model.report import build_reports
from hitless.orchestrator.planning.forecast import ForecastInputs, compute_forecast
from hitless_lab.simulator.driver import SimulatedDriver
from tests.orchestrator.harness import ACTOR, Cloud, on_virtual_loop
from tests.orchestrator.test_known_drain_issues import defer_host
from tests.orchestrator.test_remedies import revert_node
from tests.orchestrator.test_replacement import FIX, create_cloud
from tests.support.known_issues import expect_known_issue, mark_known_issue


@mark_known_issue("deferred-host-still-pauses")
@on_virtual_loop
async def test_failing_gate_of_a_deferred_host_does_not_pause(monkeypatch):
    check_node = SimulatedDriver.check_node

    async def fail_one_gate(driver, node, baseline):
        if node == "host-2":
            return [Blocker("step_failed", node, "its tenant link is down")]
        return await check_node(driver, node, baseline)

    monkeypatch.setattr(SimulatedDriver, "check_node", fail_one_gate)
    async with Cloud(upgrade={"max_hosts_in_maintenance": 2}) as cloud:
        await cloud.apply(max_hosts_in_maintenance=1)
        await cloud.wait_for_state("paused")
        await asyncio.sleep(120)
        await defer_host(cloud, "host-2")
        await cloud.resume(max_hosts_in_maintenance=2)
        pause_count = len(cloud.list_records(records.Paused))
        await asyncio.sleep(600)
        pauses = cloud.list_records(records.Paused)[pause_count:]
        blockers = {(item.reason, item.subject) for pause in pauses for item in pause.blockers}
        with expect_known_issue():
            assert ("step_failed", "host-2") not in blockers


@on_virtual_loop
async def test_drivers_finding_about_a_deferred_host_does_not_pause(monkeypatch):
    async def report_failed_listing(driver):
        return [Blocker("member_unreachable", "host-7", "libvirtd does not answer")]

    async with Cloud() as cloud:
        await cloud.apply()
        await cloud.wait_until(cloud.list_changed_hosts)
        monkeypatch.setattr(SimulatedDriver, "check_cloud", report_failed_listing)
        await cloud.wait_for_state("paused")
        await defer_host(cloud, "host-7")
        await asyncio.sleep(600)
        assert cloud.list_changed_hosts() == cloud.hosts[:7]


@mark_known_issue("wrong-exemptions-of-unreachable-hosts")
@on_virtual_loop
async def test_unreachable_host_without_a_change_does_not_block_a_rollback():
    async with Cloud() as cloud:
        await cloud.apply()
        await cloud.wait_until(lambda: len(cloud.list_changed_hosts()) == 4)
        await cloud.roll_back()
        await cloud.wait_until(lambda: len(cloud.list_changed_hosts()) == 3)
        host = cloud.hosts[-1]
        assert host not in {item.node for item in cloud.list_records(records.MaintenanceStarted)}
        cloud.stop_component(host, "compute_agent")
        await asyncio.sleep(600)
        assert {item.subject for item in cloud.get_status().blockers} <= {f"{host}/compute_agent"}
        with expect_known_issue():
            assert cloud.get_status().state == "rolled_back"


@mark_known_issue("wrong-exemptions-of-unreachable-hosts")
@on_virtual_loop
async def test_corrected_release_pauses_for_a_dead_host():
    async with create_cloud() as cloud:
        await cloud.apply()
        await cloud.wait_for_state("ready_to_finalize")
        await cloud.apply(FIX, soak_s=300)
        await cloud.wait_for_soak("wave:1")
        for component in ("node_agent", "compute_agent"):
            cloud.stop_component(cloud.hosts[-1], component)
        await asyncio.sleep(60)
        with expect_known_issue():
            assert cloud.list_pause_reasons() == {"member_unreachable"}


@mark_known_issue("dead-host-blocks-update-in-the-hold")
@on_virtual_loop
async def test_reverted_host_is_updated_in_the_hold_beside_a_dead_host():
    async with Cloud() as cloud:
        await cloud.apply()
        await cloud.wait_for_state("ready_to_finalize")
        for component in ("node_agent", "compute_agent"):
            cloud.stop_component("host-2", component)
        await asyncio.sleep(30)
        revert_node(cloud, "host-3")
        await asyncio.sleep(600)
        with expect_known_issue():
            assert cloud.world.nodes["host-3"].release == "2"


@mark_known_issue("report-omits-last-pause")
@on_virtual_loop
async def test_report_counts_the_pause_that_a_rollback_ends():
    async with Cloud() as cloud:
        await cloud.apply()
        await cloud.wait_until(cloud.list_changed_hosts)
        await cloud.orchestrator.pause(actor=ACTOR)
        await asyncio.sleep(100)
        await cloud.roll_back()
        await cloud.wait_for_state("rolled_back")
        [[upgrade, _]] = build_reports(cloud.world.journal)
        assert len(upgrade.pauses) == 1
        with expect_known_issue():
            assert upgrade.paused_s >= 100


@mark_known_issue("forecast-multiplied-by-roles")
@on_virtual_loop
async def test_forecast_does_not_grow_if_the_hosts_are_split_into_consecutive_roles():
    async with Cloud() as cloud:
        plan = await cloud.orchestrator.create_plan("2", Policy(1, soak_s=0, wave_ratios=()))
        plan = replace(plan, expected_durations_s={"role:host": 3600, "role:second": 3600})
        steps = []
        for step in plan.steps:
            if step.name == "role:host":
                steps.append(replace(step, subject="second"))
                steps.append(replace(step, after=("role:second",)))
            else:
                steps.append(step)
        nodes = (replace(n, role="second") if n.name in cloud.hosts[:4] else n for n in plan.nodes)
        split_plan = replace(plan, steps=tuple(steps), nodes=tuple(nodes))
        duration_s, split_duration_s = (
            compute_forecast(ForecastInputs(item, cloud.world.ledger.hosts)).duration_s
            for item in (plan, split_plan)
        )
        assert duration_s == pytest.approx(8 * 3600, rel=0.1)
        with expect_known_issue():
            assert split_duration_s == pytest.approx(duration_s, rel=0.1)
