"""A defective release stops at its canary. The simulated driver reports each node's packet loss."""

import asyncio

import pytest

from hitless.orchestrator.model import records
from hitless.orchestrator.model.report import build_reports
from tests.orchestrator.harness import Cloud, on_virtual_loop
from tests.orchestrator.test_recovery import restore_journal


def set_loss(cloud, loss_ratio, prefix="", release="2"):
    for node in cloud.world.nodes.values():
        if node.name.startswith(prefix):
            node.loss_ratios[release] = loss_ratio


def list_touched_nodes(cloud, role):
    """Without the hosts that were only drained early."""
    resumed = {item.node for item in cloud.list_records(records.MaintenanceResumed)}
    starts = (item for item in cloud.list_records(records.MaintenanceStarted) if item.role == role)
    return sorted({item.node for item in starts if not item.is_early or item.node in resumed})


async def wait_for_reversal(cloud):
    await cloud.wait_for_state("paused")
    await asyncio.sleep(120)
    status = cloud.get_status()
    assert (status.needs_resume, status.in_maintenance, status.soaks) == (True, (), {})
    return status


async def finish_without_loss(cloud):
    for node in cloud.world.nodes.values():
        node.loss_ratios.clear()
    cloud.world.order_checker.allow_repetition()
    await cloud.resume(finalize=True)
    await cloud.wait_for_state("finalized")
    cloud.assert_settled("2")


@pytest.mark.parametrize(
    ("role", "reboot_ranges"), [("control", []), ("network", []), ("host", []), ("host", [[0, 7]])]
)
@on_virtual_loop
async def test_harmful_canary_is_restored_and_no_second_node_changes(role, reboot_ranges):
    fleet, upgrade = {"reboot_required_ranges": reboot_ranges}, {"max_hosts_in_maintenance": 4}
    async with Cloud(fleet=fleet, upgrade=upgrade) as cloud:
        set_loss(cloud, 0.005, role)
        await cloud.apply(soak_s=60)
        status = await wait_for_reversal(cloud)
        [canary] = list_touched_nodes(cloud, role)
        assert [item.subject for item in status.blockers] == [f"{canary}/probe.loss"]
        assert "0.50%, 0.00% on unchanged nodes" in status.blockers[0].detail
        assert (status.comparisons[0].node, status.comparisons[0].score) == (canary, 1)
        nodes = [node for node in cloud.world.nodes.values() if node.role == role]
        assert {(n.release, n.booted_release, n.successor_release) for n in nodes} == {
            ("1", "1", "")
        }
        assert build_reports(cloud.world.journal)[0][0].analyses[-1].comparisons[0].is_harmful
        await finish_without_loss(cloud)


@on_virtual_loop
async def test_each_hardware_class_has_one_canary():
    async with Cloud(upgrade={"max_hosts_in_maintenance": 4}) as cloud:
        for name in cloud.hosts[5:]:
            cloud.world.nodes[name].hardware_class = "other"
            set_loss(cloud, 0.02, name)
        await cloud.apply(soak_s=60)
        await wait_for_reversal(cloud)
        assert list_touched_nodes(cloud, "host") == [cloud.hosts[0], cloud.hosts[5]]
        assert cloud.list_changed_hosts() == []
        await finish_without_loss(cloud)


@pytest.mark.parametrize("host_limit", [1, 2])
@pytest.mark.parametrize("reboot_ranges", [[[5, 7]], [[0, 7]]])
@on_virtual_loop
async def test_canary_that_is_in_maintenance_at_the_harm_is_restored(reboot_ranges, host_limit):
    fleet = {"reboot_required_ranges": reboot_ranges, "reboot_duration_s": 100}
    async with Cloud(fleet=fleet, upgrade={"max_hosts_in_maintenance": host_limit}) as cloud:
        for name in cloud.hosts[5:]:
            cloud.world.nodes[name].hardware_class = "other"
        set_loss(cloud, 0.02, "network")
        await cloud.apply(soak_s=60)
        await cloud.wait_until(lambda: cloud.list_records(records.HarmFound), interval_s=0.1)
        assert cloud.get_status().in_maintenance
        await asyncio.sleep(600)
        await wait_for_reversal(cloud)
        nodes = [node for node in cloud.world.nodes.values() if node.role != "control"]
        assert {(node.release, node.booted_release) for node in nodes} == {("1", "1")}
        await finish_without_loss(cloud)


@on_virtual_loop
async def test_canary_stays_observed_in_a_pause_with_another_cause():
    async with Cloud() as cloud:
        for name in cloud.hosts[5:]:
            cloud.world.nodes[name].hardware_class = "other"
            cloud.world.nodes[name].defective_release = "2"
        await cloud.apply(soak_s=60)
        await cloud.wait_for_state("paused")
        await asyncio.sleep(600)
        assert (cloud.get_status().needs_resume, cloud.list_changed_hosts()) == (True, ["host-0"])
        set_loss(cloud, 0.02, "host")
        await wait_for_reversal(cloud)
        assert cloud.list_changed_hosts() == []


@on_virtual_loop
async def test_harmful_activation_is_undone_by_the_next_leader():
    async with Cloud() as cloud:
        await cloud.apply(soak_s=60, finalize=True)
        await cloud.wait_for_soak("activate")
        await asyncio.sleep(55)
        set_loss(cloud, 0.02, "control")
        cloud.leaders.kill()
        await cloud.wait_until(lambda: cloud.list_records(records.HarmFound), interval_s=1)
        assert (await wait_for_reversal(cloud)).can_roll_back
        assert (cloud.world.version.cap, cloud.list_records(records.ReadyToFinalize)) == ("1", [])
        await finish_without_loss(cloud)


@on_virtual_loop
async def test_harmful_expansion_is_undone_after_the_canary_beside_it_is_restored():
    async with Cloud() as cloud:
        await cloud.apply(soak_s=60)
        names = [step.name for step in cloud.get_status().steps if step.name.startswith("expand")]
        await cloud.wait_for_soak(names[-1])
        set_loss(cloud, 0.02, "control", release="1")
        await wait_for_reversal(cloud)
        assert cloud.world.converted_row_counts == {}
        assert {item.node for item in cloud.list_records(records.MaintenanceStarted)} == {
            "control-0"
        }
        ends = cloud.list_records((records.MaintenanceEnded, records.StepUndone))
        assert ends[1:3] == [
            records.MaintenanceEnded("control-0", "restored"),
            records.StepUndone(names[-1]),
        ]
        assert cloud.list_records(records.HarmFound)[0].soak == names[-1]
        await finish_without_loss(cloud)
        assert cloud.list_records(records.StepSoakFinished)[1].step == names[-1]


@on_virtual_loop
async def test_soak_pauses_while_evidence_is_missing():
    async with Cloud() as cloud:
        set_loss(cloud, None, "network")
        await cloud.apply(soak_s=60)
        status = await cloud.wait_for_state("paused")
        assert [item.subject for item in status.blockers] == ["network-0/probe.loss"]
        await asyncio.sleep(120)
        assert list_touched_nodes(cloud, "network") == ["network-0"]
        set_loss(cloud, 0)
        await cloud.wait_for_state("ready_to_finalize")


@on_virtual_loop
async def test_later_host_without_a_probe_causes_no_pause():
    async with Cloud() as cloud:
        set_loss(cloud, None, cloud.hosts[-1])
        await cloud.apply(soak_s=60)
        await cloud.wait_for_state("ready_to_finalize")
        assert cloud.list_pause_reasons() == set()


@on_virtual_loop
async def test_loss_that_predates_the_upgrade_is_no_harm_for_the_next_leader():
    async with Cloud() as cloud:
        cloud.world.nodes["host-0"].loss_ratios = {"1": 0.05, "2": 0.05}
        await cloud.apply(soak_s=60)
        await cloud.wait_for_soak("wave:1")
        assert cloud.list_changed_hosts() == ["host-0"]
        cloud.leaders.kill()
        await asyncio.sleep(30)
        await cloud.wait_for_state("ready_to_finalize")
        assert cloud.list_pause_reasons() == set()


@on_virtual_loop
async def test_harmful_expansion_stays_if_a_restore_hides_which_nodes_use_it():
    """With `services`, every node can be partly switched, and so still be in the plan."""
    async with Cloud() as cloud:
        await cloud.apply(soak_s=60)
        names = [step.name for step in cloud.get_status().steps if step.name.startswith("expand")]
        await cloud.wait_for_soak(names[-1])
        await restore_journal(cloud, len(cloud.world.journal))
        await cloud.wait_for_state("paused")
        await cloud.resume()
        await cloud.wait_for_soak(names[-1])
        set_loss(cloud, 0.02, "control", release="1")
        await cloud.wait_until(lambda: cloud.list_records(records.HarmFound), interval_s=1)
        assert cloud.list_records(records.HarmFound)[0].steps == ()
        await cloud.roll_back()
        await cloud.wait_for_state("rolled_back")


@on_virtual_loop
async def test_pause_after_a_restore_names_the_harm():
    async with Cloud() as cloud:
        set_loss(cloud, 0.02, "host")
        await cloud.apply(soak_s=60)
        [harm] = (await wait_for_reversal(cloud)).blockers
        await restore_journal(cloud, len(cloud.world.journal))
        [blocker] = (await cloud.wait_for_state("paused")).blockers
        assert f"was paused for {harm.reason} of {harm.subject}" in blocker.detail


@on_virtual_loop
async def test_soak_does_not_count_the_time_in_which_a_host_is_unreachable():
    async with Cloud() as cloud:
        await cloud.apply(soak_s=60)
        await cloud.wait_until(lambda: "role:network" in cloud.get_status().soaks, interval_s=0.1)
        cloud.stop_component(cloud.hosts[3], "compute_agent")
        await asyncio.sleep(70)
        cloud.continue_components(cloud.hosts[3])
        await asyncio.sleep(45)
        assert len(list_touched_nodes(cloud, "network")) == 1
        await asyncio.sleep(25)
        assert len(list_touched_nodes(cloud, "network")) == 2


@on_virtual_loop
async def test_pause_after_a_jump_of_the_wall_clock_does_not_shorten_a_soak(monkeypatch):
    async with Cloud() as cloud:
        await cloud.apply(soak_s=300)
        await cloud.wait_for_soak("wave:1")
        clock = cloud.orchestrator.environment.clock
        get_time = clock.get_time
        monkeypatch.setattr(clock, "get_time", lambda: get_time() + 600)
        for _ in range(2):
            await cloud.orchestrator.pause(actor="test")
            await cloud.resume()
            await asyncio.sleep(140)
        assert cloud.list_records(records.SoakFinished) == []
        await asyncio.sleep(40)
        assert cloud.list_records(records.SoakFinished) != []
