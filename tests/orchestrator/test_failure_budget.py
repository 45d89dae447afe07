import asyncio
import random

import pytest

from hitless.orchestrator.control.failure_budget import is_correlated
from hitless.orchestrator.model import records
from hitless.orchestrator.model.policy import Policy
from hitless.orchestrator.runtime.manual import ManualOperations
from tests.orchestrator.harness import ACTOR, Cloud, on_virtual_loop


def create_cloud(host_count=12, limit=2, intercept=None, **fleet):
    return Cloud(
        intercept,
        host_count=host_count,
        upgrade={"max_hosts_in_maintenance": limit},
        fleet={"reboot_required_ranges": [[0, host_count - 1]], **fleet},
    )


def fail_reboots(cloud, ordinals):
    """Keep the hosts of these reboots, counted from 1, down. Return their names as they fail."""
    rebooted, failed = [], []

    def follow_event(event):
        record = getattr(event, "record", None)
        if isinstance(record, records.ActionStarted) and record.action == "reboot":
            rebooted.append(record.node)
            if len(rebooted) in ordinals:
                cloud.world.nodes[record.node].can_boot.clear()
                failed.append(record.node)

    cloud.world.event_listeners.append(follow_event)
    return failed


def list_blocked_nodes(status):
    return sorted({(item.reason, item.subject.partition("/")[0]) for item in status.blockers})


@pytest.mark.parametrize("limit", [1, 2])
@on_virtual_loop
async def test_host_lost_in_its_reboot_frees_its_slot_and_is_readmitted(limit):
    async with create_cloud(limit=limit) as cloud:
        lost = fail_reboots(cloud, {3, 5})
        await cloud.apply(finalize=True, max_deferred_hosts=2)
        status = await cloud.wait_for_state("paused")
        assert status.completed_host_count == 10
        assert list_blocked_nodes(status) == [("member_version_mismatch", h) for h in sorted(lost)]
        assert (status.needs_resume, cloud.world.version.cap) == (False, "1")
        for host in lost:
            cloud.world.nodes[host].can_boot.set()
        await cloud.wait_for_state("finalized", timeout_s=120)
        cloud.assert_settled("2")
        assert {cloud.world.nodes[host].boot_count for host in cloud.hosts} == {1}


@pytest.mark.parametrize(("budget", "early_count"), [(1, 0), (2, 1), (4, 2)])
@on_virtual_loop
async def test_overdue_reboots_take_half_of_the_budget_before_their_timeout(budget, early_count):
    async with create_cloud(16, 3, reboot_duration_s=100, reboot_timeout_s=3000) as cloud:
        lost = fail_reboots(cloud, {8, 12})
        await cloud.apply(max_deferred_hosts=budget)
        await asyncio.sleep(2500)
        assert len(lost) == 2
        assert set(cloud.get_status().deferred_hosts) == set(lost[:early_count])
        assert cloud.list_pause_reasons() <= {"member_version_mismatch"}
        for host in lost:
            cloud.world.nodes[host].can_boot.set()
        await cloud.wait_for_state("ready_to_finalize", timeout_s=300)
        assert {cloud.world.nodes[host].boot_count for host in cloud.hosts} == {1}


@on_virtual_loop
async def test_reboots_that_exceed_the_manifest_alike_are_not_overdue():
    async with create_cloud(reboot_duration_s=20, reboot_timeout_s=3000) as cloud:
        for host in cloud.hosts:
            cloud.world.nodes[host].reboot_duration_s = 200
        await cloud.apply(max_deferred_hosts=4)
        await cloud.wait_for_state("ready_to_finalize")
        assert cloud.list_records(records.HostDeferred) == []


@on_virtual_loop
async def test_late_host_gives_its_budget_back():
    async with create_cloud() as cloud:
        lost = fail_reboots(cloud, {3, 10})
        await cloud.apply(finalize=True, max_deferred_hosts=1)
        for index in range(2):
            await cloud.wait_until(lambda: cloud.get_status().deferred_hosts, interval_s=1)
            cloud.world.nodes[lost[index]].can_boot.set()
            await cloud.wait_until(lambda: not cloud.get_status().deferred_hosts, interval_s=1)
        await cloud.wait_for_state("finalized")
        assert "member_unreachable" not in cloud.list_pause_reasons()


@on_virtual_loop
async def test_exhausted_budget_pauses_until_it_is_raised():
    async with create_cloud() as cloud:
        lost = fail_reboots(cloud, {3, 6})
        await cloud.apply(max_deferred_hosts="1%")
        status = await cloud.wait_for_state("paused")
        assert list_blocked_nodes(status) == [("member_unreachable", lost[1])]
        assert "exceed the failure budget of 1" in status.blockers[0].detail
        await cloud.orchestrator.change_policy({"max_deferred_hosts": 2}, actor=ACTOR)
        await cloud.wait_until(lambda: cloud.get_status().completed_host_count == 10, interval_s=1)


@pytest.mark.parametrize("soak_s", [0, 60])
@on_virtual_loop
async def test_release_that_does_not_boot_stops_at_its_canary(soak_s):
    async with create_cloud(limit=4) as cloud:
        lost = fail_reboots(cloud, range(100))
        await cloud.apply(max_deferred_hosts="100%", soak_s=soak_s)
        await asyncio.sleep(3600)
        status = cloud.get_status()
        assert (status.state, status.deferred_hosts, len(lost)) == ("paused", (), 1)
        assert "is a canary" in status.blockers[0].detail


@on_virtual_loop
async def test_correlated_failures_stop_within_about_one_limit():
    async with create_cloud(host_count=60, limit=8) as cloud:
        lost = fail_reboots(cloud, range(20, 100))
        await cloud.apply(max_deferred_hosts="100%")
        await asyncio.sleep(3600)
        status = cloud.get_status()
        assert status.state == "paused" and len(lost) <= 8 + 4
        assert "too close together for chance" in status.blockers[0].detail


@on_virtual_loop
async def test_silent_host_does_not_halt_admission():
    async with create_cloud(host_count=40, limit=8) as cloud:
        await cloud.apply(max_deferred_hosts=1)
        await cloud.wait_until(lambda: cloud.get_status().completed_host_count >= 20)
        cloud.stop_component(host := cloud.list_changed_hosts()[0], "hypervisor")
        observed = cloud.orchestrator.executor.observed.current_run
        await cloud.wait_until(lambda: host in observed.suspect_hosts, timeout_s=2)
        assert observed.health.value.blockers == ()
        await cloud.wait_until(lambda: cloud.get_status().completed_host_count == 40)
        assert cloud.get_status().deferred_hosts == (host,)
        assert "member_unreachable" not in cloud.list_pause_reasons()


@on_virtual_loop
async def test_removal_of_a_lost_host_lets_the_upgrade_finish():
    async with create_cloud() as cloud:
        lost = fail_reboots(cloud, {3})
        await cloud.apply(finalize=True, max_deferred_hosts=1)
        await cloud.wait_for_state("paused")
        manual = ManualOperations(cloud.orchestrator)
        await manual.remove_host(lost[0], powered_off=True, actor=ACTOR)
        await cloud.wait_for_state("finalized", timeout_s=60)
        assert cloud.orchestrator.state.maintenances == {}


@on_virtual_loop
async def test_host_that_is_removed_without_a_slot_may_be_maintained_after_it_rejoins():
    async with create_cloud() as cloud:
        lost = fail_reboots(cloud, {3})
        await cloud.apply(max_deferred_hosts=1)
        await cloud.wait_for_state("paused")
        manual = ManualOperations(cloud.orchestrator)
        await manual.remove_host(lost[0], powered_off=True, actor=ACTOR)
        await cloud.wait_for_state("ready_to_finalize", timeout_s=60)
        cloud.world.order_checker.observe_cordon(lost[0], "rack-0", "job")
        assert cloud.world.findings.violations == []


@on_virtual_loop
async def test_operator_frees_the_slot_of_a_lost_host_without_a_budget():
    async with create_cloud(limit=1) as cloud:
        lost = fail_reboots(cloud, {3})
        await cloud.apply(finalize=True)
        assert (await cloud.wait_for_state("paused")).completed_host_count == 2
        manual = ManualOperations(cloud.orchestrator)
        await manual.defer_host(lost[0], deferred=True, actor=ACTOR)
        await cloud.wait_until(lambda: cloud.get_status().completed_host_count == 11, interval_s=1)
        cloud.world.nodes[lost[0]].can_boot.set()
        await asyncio.sleep(60)
        status = cloud.get_status()
        assert (status.completed_host_count, status.deferred_hosts) == (12, (lost[0],))
        await manual.defer_host(lost[0], deferred=False, actor=ACTOR)
        await cloud.wait_for_state("finalized", timeout_s=60)


@on_virtual_loop
async def test_host_that_returns_after_the_window_waits_for_the_next():
    async with create_cloud(host_count=6) as cloud:
        lost = fail_reboots(cloud, {3})
        await cloud.apply(finalize=True, max_deferred_hosts=1, window_s=400)
        await asyncio.sleep(500)
        cloud.world.nodes[lost[0]].can_boot.set()
        await asyncio.sleep(60)
        assert cloud.get_status().needs_resume and not cloud.list_records(records.SlotAcquired)
        await cloud.resume(window_s=600)
        await cloud.wait_for_state("finalized", timeout_s=60)


@on_virtual_loop
async def test_host_that_is_lost_again_before_it_has_a_slot_is_deferred_again():
    async with create_cloud(limit=1) as cloud:
        lost = fail_reboots(cloud, {3})
        await cloud.apply(max_deferred_hosts=1)
        await cloud.wait_until(lambda: cloud.get_status().deferred_hosts, interval_s=1)
        cloud.world.nodes[lost[0]].can_boot.set()
        await cloud.wait_until(lambda: not cloud.get_status().deferred_hosts)
        cloud.stop_component(lost[0], "node_agent")
        status = await cloud.wait_for_state("paused")
        assert (status.completed_host_count, status.deferred_hosts) == (11, (lost[0],))
        assert not cloud.list_records(records.SlotAcquired)


@on_virtual_loop
async def test_silent_host_gives_up_its_turn():
    async with Cloud(host_count=40) as cloud:
        await cloud.apply(max_deferred_hosts=1)
        await cloud.wait_until(lambda: cloud.get_status().completed_host_count >= 5)
        await cloud.orchestrator.pause(actor=ACTOR)
        cloud.stop_component(host := cloud.list_changed_hosts("1")[3], "hypervisor")
        await asyncio.sleep(2)
        await cloud.resume()
        await cloud.wait_until(lambda: cloud.get_status().completed_host_count == 39, timeout_s=6)
        assert host not in {item.node for item in cloud.list_records(records.MaintenanceStarted)}


@pytest.mark.parametrize(("lost_count", "is_stopped"), [(1, False), (2, True)])
@on_virtual_loop
async def test_class_gets_a_second_canary_once_another_has_booted(lost_count, is_stopped):
    async with create_cloud(host_count=8, limit=1) as cloud:
        for host in (others := cloud.hosts[4:]):
            cloud.world.nodes[host].hardware_class = "other"
        lost = fail_reboots(cloud, range(2, 2 + lost_count))
        await cloud.apply(max_deferred_hosts="100%", soak_s=5, canary_hosts=(cloud.hosts[0],))
        status = await cloud.wait_for_state("paused")
        assert set(lost) <= set(others) and status.deferred_hosts == (lost[0],)
        assert status.completed_host_count == (1 if is_stopped else 7)


def test_independent_failures_are_not_correlated():
    generator = random.Random(1)
    fleets = ([i for i in range(2000) if generator.random() < 0.02] for _ in range(1000))
    assert not any(map(is_correlated, fleets))


def test_five_failures_among_eight_changes_are_correlated():
    assert not is_correlated([100, 101, 102, 103])
    assert is_correlated([107, 100, 102, 104, 105])
    assert not is_correlated([108, 100, 102, 104, 105])


@pytest.mark.parametrize(("budget", "expected"), [(3, 3), ("2%", 8), ("0.1%", 1), ("0%", 0)])
def test_percentage_is_rounded_up(budget, expected):
    assert Policy(max_deferred_hosts=budget).get_deferral_limit(400) == expected
