import asyncio

import pytest

from hitless.orchestrator.driver import Blocker
from hitless.orchestrator.model import records
from hitless_lab.simulator.driver import SimulatedDriver
from tests.orchestrator.harness import Cloud, on_virtual_loop

SWITCH, GATE = "unstartable_release", "defective_release"  # The attributes that fail them.


def fail_changes(cloud, attribute, ordinals, attempt_count):
    """Fail the first attempts of the hosts with these ordinals. Return their names as they fail."""
    attempt_counts, failed = {}, []

    def follow_event(event):
        record = getattr(event, "record", None)
        if isinstance(record, records.MaintenanceStarted) and record.runs_guests:
            attempt_counts[record.node] = attempt_counts.get(record.node, 0) + 1
            if len(attempt_counts) in ordinals and attempt_counts[record.node] == 1:
                failed.append(record.node)
            if record.node in failed and attempt_counts[record.node] <= attempt_count:
                setattr(cloud.world.nodes[record.node], attribute, "2")
                cloud.world.nodes[record.node].successor_release = ""
        elif isinstance(record, records.NodeFailed):
            setattr(cloud.world.nodes[record.node], attribute, "")

    cloud.world.event_listeners.append(follow_event)
    return failed


def list_completed_hosts(cloud):
    ends = cloud.list_records(records.MaintenanceEnded)
    return [end.node for end in ends if end.result == "completed" and end.node in cloud.hosts]


@pytest.mark.parametrize(("attribute", "attempt_count"), [(SWITCH, 2), (GATE, 1)])
@on_virtual_loop
async def test_failed_host_is_restored_and_retried_after_the_others(attribute, attempt_count):
    async with Cloud(host_count=20) as cloud:
        failed = fail_changes(cloud, attribute, {12}, attempt_count)
        await cloud.apply(finalize=True)
        await cloud.wait_for_state("finalized")
        assert cloud.list_pause_reasons() == set()
        assert len(cloud.list_records(records.RetryScheduled)) == attempt_count
        assert list_completed_hosts(cloud)[-1:] == failed
        cloud.assert_settled("2")


@pytest.mark.parametrize(("attribute", "attempt_count"), [(SWITCH, 5), (GATE, 2)])
@on_virtual_loop
async def test_host_that_fails_again_pauses(attribute, attempt_count):
    async with Cloud(host_count=20) as cloud:
        failed = fail_changes(cloud, attribute, {12}, attempt_count)
        await cloud.apply(finalize=True)
        assert (await cloud.wait_for_state("paused")).needs_resume
        await asyncio.sleep(60)
        assert (cloud.list_changed_hosts("1"), cloud.world.version.cap) == (failed, "1")
        await cloud.resume()
        await cloud.wait_for_state("finalized")


@pytest.mark.parametrize("attribute", [SWITCH, GATE])
@on_virtual_loop
async def test_failed_canary_pauses(attribute):
    async with Cloud() as cloud:
        fail_changes(cloud, attribute, {1}, 1)
        await cloud.apply()
        assert (await cloud.wait_for_state("paused")).needs_resume
        assert not cloud.list_records(records.RetryScheduled)


@on_virtual_loop
async def test_defect_on_5_percent_of_the_hosts_reaches_few():
    async with Cloud(host_count=200) as cloud:
        failed = fail_changes(cloud, GATE, range(10, 200, 20), 100)
        await cloud.apply()
        assert (await cloud.wait_for_state("paused")).needs_resume
        await asyncio.sleep(60)
        assert len(failed) <= 3 and set(failed) <= set(cloud.list_changed_hosts("1"))


def lose_packets_after_restores(cloud, delay_s):
    def follow_event(event):
        record = getattr(event, "record", None)
        if isinstance(record, records.MaintenanceEnded) and record.result == "restored":
            node, loop = cloud.world.nodes[record.node], asyncio.get_running_loop()
            loop.call_later(delay_s, setattr, node, GATE, "1")
            loop.call_later(delay_s + 0.3, setattr, node, GATE, "")

    cloud.world.event_listeners.append(follow_event)


@pytest.mark.parametrize(("step", "delay_s", "max_count"), [(1, 0.5, 5), (1, 3, 5), (20, 0.5, 3)])
@on_virtual_loop
async def test_defect_whose_loss_outlasts_the_restore_reaches_few_hosts(step, delay_s, max_count):
    async with Cloud(host_count=100) as cloud:
        failed = fail_changes(cloud, GATE, range(5, 100, step), 100)
        lose_packets_after_restores(cloud, delay_s)
        await cloud.apply()
        await cloud.wait_for_state("paused")
        assert len(failed) <= max_count


@on_virtual_loop
async def test_host_that_loses_packets_on_both_releases_is_retried_until_it_passes():
    async with Cloud(host_count=20) as cloud:
        failed = fail_changes(cloud, GATE, {12}, 4)
        lose_packets_after_restores(cloud, delay_s=3)
        await cloud.apply(finalize=True)
        await cloud.wait_for_state("finalized")
        assert cloud.list_pause_reasons() == set()
        assert [item.node for item in cloud.list_records(records.NoiseFound)] == failed
        assert len(cloud.list_records(records.RetryScheduled)) == 4


@pytest.mark.parametrize(("attribute", "duration_s"), [(SWITCH, 0.001), (GATE, 10)])
@on_virtual_loop
async def test_rollback_outlasts_a_brief_failure_of_one_host(attribute, duration_s):
    async with Cloud() as cloud:
        await cloud.apply()
        await cloud.wait_for_state("ready_to_finalize")
        node, loop = cloud.world.nodes[cloud.hosts[5]], asyncio.get_running_loop()

        def fail_briefly(event):
            match getattr(event, "record", None):
                case records.MaintenanceStarted(node.name):
                    setattr(node, attribute, "1")
                case records.ActionFinished(node.name):
                    loop.call_later(duration_s, setattr, node, attribute, "")

        cloud.world.event_listeners.append(fail_briefly)
        await cloud.roll_back()
        await cloud.wait_for_state("rolled_back", timeout_s=60)
        assert cloud.list_pause_reasons() == set()


@on_virtual_loop
async def test_irreversible_harm_stops_admission_and_pauses():
    async with Cloud(host_count=40, upgrade={"max_hosts_in_maintenance": 2}) as cloud:
        failed = fail_changes(cloud, GATE, {25}, 1)
        await cloud.apply(wave_ratios=())
        await cloud.wait_until(lambda: failed)
        node = cloud.world.nodes[failed[0]]
        await cloud.wait_until(lambda: not node.defective_release, interval_s=0.001)
        node.defective_release = "1"
        start_count = len(cloud.list_records(records.MaintenanceStarted))
        assert (await cloud.wait_for_state("paused")).needs_resume
        assert len(cloud.list_records(records.MaintenanceStarted)) == start_count


def create_draining_cloud():
    return Cloud(
        host_count=32,
        upgrade={"max_hosts_in_maintenance": 4},
        fleet={"reboot_required_ranges": [[0, 31]], "racks": [{"count": 4, "host_count": 8}]},
    )


async def fail_gates(cloud, monkeypatch, culprits):
    """After ten hosts, the next gates each name one of `culprits`. Return them by failed host."""
    check_node, failed = SimulatedDriver.check_node, {}

    async def lose_packets(driver, node, *arguments):
        maintenance = cloud.orchestrator.state.maintenances.get(node)
        is_due = maintenance and maintenance.has_actions and len(list_completed_hosts(cloud)) >= 10
        if is_due and culprits and node not in failed and node not in culprits:
            failed[node] = culprits.pop()
        if failed.get(node):
            return [Blocker("guest_probe_failed", f"{failed[node]}/guest", "lost 10 of 40")]
        return await check_node(driver, node, *arguments)

    monkeypatch.setattr(SimulatedDriver, "check_node", lose_packets)
    await cloud.apply(max_hosts_in_maintenance=4)
    await cloud.wait_until(lambda: cloud.list_records(records.LossFound), 3600, 1)
    return failed


@on_virtual_loop
async def test_gate_that_names_a_lossy_destination_holds_up_no_other_host(monkeypatch):
    async with create_draining_cloud() as cloud:
        failed = await fail_gates(cloud, monkeypatch, ["host-0"])
        completed_count = len(list_completed_hosts(cloud))
        await asyncio.sleep(300)
        assert len(list_completed_hosts(cloud)) > completed_count + 4
        assert failed.keys().isdisjoint(list_completed_hosts(cloud))
        failed.update(dict.fromkeys(failed))
        await cloud.wait_for_state("ready_to_finalize")
        assert cloud.list_pause_reasons() == set()
        assert cloud.list_records(records.NodeFailed) == []


@pytest.mark.parametrize(
    ("culprits", "max_delay_s"), [(["host-0"], 500), (["host-0", "host-8", "host-16"], 100)]
)
@on_virtual_loop
async def test_loss_that_lasts_or_spreads_to_a_third_rack_pauses(
    monkeypatch, culprits, max_delay_s
):
    async with create_draining_cloud() as cloud:
        failed = await fail_gates(cloud, monkeypatch, list(culprits))
        await asyncio.sleep(max_delay_s)
        assert cloud.list_pause_reasons() == {"guest_probe_failed"}
        assert cloud.get_status().needs_resume
        assert failed.keys().isdisjoint(list_completed_hosts(cloud))
