"""The journal loses its entries in the middle of an upgrade."""

import asyncio
import random

import msgspec
import pytest

from hitless.orchestrator.model import records
from hitless.orchestrator.model.policy import Policy
from hitless_lab.simulator.node import SimulatedNode
from tests.orchestrator.harness import Cloud, on_virtual_loop

FLEET = {"reboot_required_ranges": [[0, 3]], "reboot_required_roles": ["network"]}


async def restore_journal(cloud, entry_count):
    """As a server does with a dump of the first `entry_count` entries."""
    previous = cloud.leaders.current
    cloud.leaders.kill()
    await asyncio.sleep(1)  # For the writes in flight.
    journal = cloud.world.journal
    del journal[entry_count:]
    journal.append(records.Entry(entry_count + 1, 0, 0, records.JournalRestored()))
    cloud.world.order_checker.allow_repetition()
    await cloud.wait_until(lambda: cloud.leaders.current is not previous)
    await cloud.orchestrator.wait_until_ready()


def has_started(action, role):
    return lambda cloud: any(
        item.action == action and item.node.startswith(role)
        for item in cloud.list_records(records.ActionStarted)
    )


POINTS = {
    "first control node": lambda cloud: cloud.list_records(records.MaintenanceEnded),
    "network reboot": has_started("reboot", "network"),
    "drain": lambda cloud: cloud.list_records(records.MigrationStarted),
    "install": has_started("install", "host"),
    "reboot": has_started("reboot", "host"),
    "verify": has_started("verify", "host"),
    "hold": lambda cloud: cloud.list_records(records.ReadyToFinalize),
}


@pytest.mark.parametrize("direction", ["upgrade", "rollback"])
@pytest.mark.parametrize("entry_count", [0, 5])
@pytest.mark.parametrize("point", POINTS)
@on_virtual_loop
async def test_upgrade_is_adopted_and_ends_in_either_direction(point, entry_count, direction):
    async with Cloud(fleet=FLEET) as cloud:
        await cloud.apply()
        await cloud.wait_until(lambda: POINTS[point](cloud))
        await restore_journal(cloud, entry_count)
        status = await cloud.wait_for_state("paused", 60)
        assert status.blockers[0].reason == "journal_restored"
        await asyncio.sleep(120)
        assert cloud.get_status().needs_resume
        if direction == "upgrade":
            await cloud.resume(soak_s=0)
            await cloud.wait_for_state("ready_to_finalize")
            await cloud.finalize()
            await cloud.wait_for_state("finalized")
        else:
            await cloud.roll_back()
            await cloud.wait_for_state("rolled_back")
        release = "2" if direction == "upgrade" else "1"
        cloud.assert_settled(release)
        nodes = [cloud.world.nodes[name] for name in cloud.world.reboot_nodes]
        assert {node.installed_release for node in nodes} == {release}


@on_virtual_loop
async def test_status_names_the_upgrade_while_its_bundle_is_missing():
    async with Cloud() as cloud:
        await cloud.apply()
        await cloud.wait_for_state("ready_to_finalize")
        bundle = cloud.world.bundles.pop("2")
        await restore_journal(cloud, 0)
        status = cloud.get_status()
        assert status.state == "paused"
        assert "from release 1 to 2" in status.blockers[0].detail
        assert "no bundle of release '2'" in status.blockers[0].detail
        cloud.world.bundles["2"] = bundle
        assert (await cloud.wait_for_state("paused", 10)).can_roll_back


@on_virtual_loop
async def test_manual_switch_is_no_lost_upgrade():
    async with Cloud() as cloud:
        await cloud.orchestrator.stage("2", actor="alice")
        bundle = cloud.world.bundles["2"]
        for step in bundle.manifest.schema_steps:
            if step.phase == "expand":
                await cloud.orchestrator.environment.driver.advance_schema_step(bundle, step)
        await cloud.orchestrator.executor.jobs.run_request(
            "switch", "control-0", "2", actor="alice"
        )
        cloud.leaders.kill()
        await asyncio.sleep(60)
        assert cloud.get_status().state == "idle"
        assert not (await cloud.orchestrator.create_plan("2", Policy())).blockers


@pytest.mark.parametrize("is_rolled_back", [False, True])
@on_virtual_loop
async def test_rollback_that_the_registry_has_lost_too_ends_by_itself(is_rolled_back):
    async with Cloud() as cloud:
        await cloud.apply()
        await cloud.wait_for_state("ready_to_finalize")
        entry_count, version = len(cloud.world.journal), cloud.world.version
        if is_rolled_back:
            await cloud.roll_back()
            await cloud.wait_for_state("rolled_back")
        cloud.world.version = version
        await restore_journal(cloud, entry_count)
        await asyncio.sleep(120)
        expected = ("rolled_back", "1") if is_rolled_back else ("paused", "2")
        assert (cloud.get_status().state, cloud.world.version.floor) == expected


@pytest.mark.parametrize("has_entries", [True, False])
@pytest.mark.parametrize("delay_s", [0, 0.01, 0.03, 10])
@pytest.mark.parametrize("point", ["network reboot", "install", "reboot", "verify"])
@on_virtual_loop
async def test_node_in_maintenance_reboots_once(point, delay_s, has_entries):
    async with Cloud(fleet=FLEET) as cloud:
        await cloud.apply()
        await cloud.wait_until(lambda: POINTS[point](cloud))
        await asyncio.sleep(delay_s)
        await restore_journal(cloud, len(cloud.world.journal) if has_entries else 0)
        await cloud.wait_for_state("paused", 60)
        await cloud.resume(soak_s=0)
        await cloud.wait_for_state("ready_to_finalize")
        cloud.assert_settled("2")
        assert {cloud.world.nodes[name].boot_count for name in cloud.world.reboot_nodes} == {1}


@pytest.mark.parametrize("seed", range(8))
@on_virtual_loop
async def test_restores_at_random_times_repeat_no_reboot(seed):
    generator = random.Random(seed)
    async with Cloud(fleet=FLEET, upgrade={"max_hosts_in_maintenance": 3}) as cloud:
        await cloud.apply()
        for _ in range(2):
            await asyncio.sleep(generator.uniform(0.1, generator.choice((3, 25, 50))))
            await restore_journal(cloud, generator.randint(0, len(cloud.world.journal)))
            if generator.random() < 0.3:
                await asyncio.sleep(generator.uniform(0, 0.03))
                cloud.leaders.kill()
                await asyncio.sleep(5)
            await cloud.wait_for_state("paused", 120)
            await cloud.resume()
        await cloud.wait_for_state("ready_to_finalize")
        nodes = [cloud.world.nodes[name] for name in cloud.world.reboot_nodes]
        assert {node.boot_count for node in nodes} == {1}
        await cloud.roll_back()
        await asyncio.sleep(generator.uniform(0.1, 60))
        await restore_journal(cloud, generator.randint(1, len(cloud.world.journal)))
        await asyncio.sleep(120)
        if cloud.get_status().state == "paused":
            await cloud.resume()
        await asyncio.sleep(600)
        cloud.assert_settled("1")
        assert {node.boot_count for node in nodes} == {2}


@on_virtual_loop
async def test_host_that_never_returns_delays_the_adoption_only_for_its_timeout():
    async with Cloud(fleet=FLEET) as cloud:
        await cloud.apply()
        await cloud.wait_until(lambda: POINTS["reboot"](cloud))
        host = cloud.list_records(records.ActionStarted)[-1].node
        cloud.world.nodes[host].reboot_duration_s = 1e6
        await asyncio.sleep(1)
        await restore_journal(cloud, 0)
        await asyncio.sleep(30)
        assert f"{host}: may be rebooting" in cloud.get_status().blockers[0].detail
        await asyncio.sleep(cloud.world.bundles["2"].manifest.reboot.timeout_s)
        assert cloud.get_status().can_roll_back


@pytest.mark.parametrize(("silent_count", "is_adopted"), [(4, True), (5, False)])
@on_virtual_loop
async def test_recovery_waits_if_all_witnesses_may_be_silent(silent_count, is_adopted):
    async with Cloud() as cloud:
        await cloud.apply()
        await cloud.wait_for_state("ready_to_finalize")
        for host in cloud.hosts[:silent_count]:
            cloud.stop_component(host, "node_agent")
        await restore_journal(cloud, 1)
        await asyncio.sleep(60)
        assert cloud.get_status().can_roll_back == is_adopted
        await cloud.orchestrator.environment.recorder.record(records.HostDeferred("host-0", True))
        await asyncio.sleep(60)
        assert cloud.get_status().can_roll_back


@on_virtual_loop
async def test_no_fleet_wide_step_runs_without_witnesses():
    async with Cloud() as cloud:
        await cloud.apply()
        await cloud.wait_for_state("ready_to_finalize")
        for node in list(cloud.world.nodes)[4:]:
            cloud.stop_component(node, "node_agent")
        await cloud.roll_back()
        await asyncio.sleep(120)
        assert (cloud.get_status().state, cloud.world.version.cap) == ("paused", "2")


@on_virtual_loop
async def test_undecodable_header_ends_no_term(monkeypatch):
    async def load_header(node):
        if node.name == "host-0":
            raise msgspec.ValidationError("Invalid enum value 2 - at `$.format_version`")
        return node.header

    async with Cloud() as cloud:
        monkeypatch.setattr(SimulatedNode, "load_header", load_header)
        cloud.leaders.kill()
        await asyncio.sleep(10)
        await cloud.apply()
        status = await cloud.wait_for_state("paused")
        assert [(item.subject, item.reason) for item in status.blockers] == [
            ("host-0", "step_failed")
        ]
        assert status.epoch == 2


@pytest.mark.parametrize("host_count", [20, 200])
@on_virtual_loop
async def test_upgrade_without_reboots_saves_one_header_for_each_node(host_count):
    labels = []

    def count_requests(session, label, moment):
        labels.extend([label] if moment == "before" and "save_header" in label else [])
        return "deliver"

    async with Cloud(count_requests, host_count=host_count) as cloud:
        await asyncio.sleep(10)
        labels.clear()
        await cloud.apply(finalize=True)
        await cloud.wait_for_state("finalized")
        await asyncio.sleep(600)
        assert 0 <= len(labels) - len(cloud.world.nodes) <= 200  # The rest is for the witnesses.


async def add_later_host(cloud, release):
    """Return the status of the next leader."""
    added = msgspec.structs.replace(cloud.world.layout.hosts[0], name="host-added")
    cloud.world.add_host(added, release)
    cloud.leaders.kill()
    await asyncio.sleep(120)
    return cloud.get_status()


@on_virtual_loop
async def test_node_that_joins_with_a_later_release_is_no_lost_upgrade():
    async with Cloud(upgrade={"releases": [1, 2, 3]}) as cloud:
        await cloud.apply(finalize=True)
        await cloud.wait_for_state("finalized")
        status = await add_later_host(cloud, "3")
        blockers = [(item.subject, item.detail) for item in status.blockers]
        assert blockers == [("host-added", "runs release 3, expected 2")]
        assert status.state == "finalized"
        await cloud.orchestrator.executor.jobs.run_request("switch", "host-added", "2", actor="a")
        assert cloud.get_status().blockers == ()


@on_virtual_loop
async def test_upgrade_that_an_old_disk_of_the_journal_lacks_is_adopted():
    async with Cloud(upgrade={"releases": [1, 2, 3]}) as cloud:
        await cloud.apply(finalize=True)
        await cloud.wait_for_state("finalized")
        entry_count = len(cloud.world.journal)
        await cloud.apply("3")
        await cloud.wait_until(lambda: cloud.list_changed_hosts("3"))
        cloud.leaders.kill()
        await asyncio.sleep(1)
        del cloud.world.journal[entry_count:]
        status = await cloud.wait_for_state("paused", 120)
        assert (status.blockers[0].reason, status.target_release) == ("journal_restored", "3")


@on_virtual_loop
async def test_node_that_joins_before_the_first_upgrade_is_no_lost_upgrade():
    async with Cloud() as cloud:
        status = await add_later_host(cloud, "2")
    assert status.state == "idle"


@on_virtual_loop
async def test_untouched_host_is_not_undone_after_a_restore():
    async with Cloud(fleet={"reboot_required_ranges": [[0, 1]]}) as cloud:
        await cloud.apply(soak_s=60, canary_hosts=(cloud.hosts[1], cloud.hosts[5]))
        await cloud.wait_for_soak("wave:1")
        assert cloud.list_changed_hosts() == [cloud.hosts[1], cloud.hosts[5]]
        await restore_journal(cloud, len(cloud.world.journal))
        await cloud.wait_for_state("paused")
        await cloud.roll_back()
        await cloud.wait_for_state("rolled_back")
        assert cloud.world.nodes[cloud.hosts[0]].boot_count == 0
