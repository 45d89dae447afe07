"""A patch reaches all hosts in place during a kernel upgrade, whose reboots then go on."""

import asyncio
import random

import pytest

from hitless.orchestrator.model import records
from hitless.orchestrator.model.errors import RefusedError
from hitless.orchestrator.model.outstanding import list_outstanding
from tests.orchestrator.harness import ACTOR, on_virtual_loop
from tests.orchestrator.test_host_rollback import request_rollback, wait_for_waiting_hosts
from tests.orchestrator.test_recovery import restore_journal
from tests.orchestrator.test_remedies import get_manual
from tests.orchestrator.test_replacement import (
    FIX,
    SECOND_FIX,
    count_reboots,
    create_cloud,
    pause_upgrade,
    upgrade_some_hosts,
)


async def apply_patch(cloud, release=FIX, **fields):
    await cloud.apply(release, postpone_reboots=True, **fields)
    await cloud.wait_until(
        lambda: [b.reason for b in cloud.get_status().blockers] == ["reboots_postponed"],
        interval_s=1,
    )
    assert cloud.list_changed_hosts(release) == cloud.hosts


def list_rebooted_hosts(cloud):
    return [host for host in cloud.hosts if cloud.world.nodes[host].boot_count]


def assert_one_reboot_each(cloud, release=FIX):
    assert (cloud.list_changed_hosts(release), count_reboots(cloud)) == (cloud.hosts, {1: 8})
    assert cloud.get_status().pending_reboots == ()


@pytest.mark.parametrize("soak_s", [0, 20])
@on_virtual_loop
async def test_the_patch_precedes_the_remaining_reboots_and_repeats_none(soak_s):
    async with create_cloud([2], max_hosts_in_maintenance=2) as cloud:
        await upgrade_some_hosts(cloud, "2", 3)
        rebooted = list_rebooted_hosts(cloud)
        await apply_patch(cloud, soak_s=soak_s, finalize=True)
        await asyncio.sleep(100)
        assert (list_rebooted_hosts(cloud), cloud.world.version.cap) == (rebooted, "1")
        items = list_outstanding(cloud.orchestrator.state)
        assert {(i.kind, i.subject) for i in items if i.kind != "step"} == {
            ("reboot", host) for host in set(cloud.hosts) - set(rebooted)
        }
        await cloud.resume(postpone_reboots=False)
        if soak_s:
            await cloud.wait_for_soak("role:host")
            assert len(list_rebooted_hosts(cloud)) == len(rebooted) + 1
        await cloud.wait_for_state("finalized")
        assert_one_reboot_each(cloud)


@on_virtual_loop
async def test_a_host_whose_drain_was_interrupted_is_patched_in_place():
    async with create_cloud([2]) as cloud:
        await cloud.apply()
        await cloud.wait_until(lambda: cloud.orchestrator.state.migrations, interval_s=0.001)
        await pause_upgrade(cloud)
        await apply_patch(cloud)
        assert list_rebooted_hosts(cloud) == []
        await cloud.resume(postpone_reboots=False)
        await cloud.wait_for_state("ready_to_finalize")
        assert_one_reboot_each(cloud)


@on_virtual_loop
async def test_a_first_upgrade_can_postpone_its_reboots_and_keeps_a_single_postponement():
    async with create_cloud([2]) as cloud:
        await get_manual(cloud).postpone_reboot(cloud.hosts[0], actor=ACTOR)
        await apply_patch(cloud, "2")
        assert list_rebooted_hosts(cloud) == []
        await cloud.resume(postpone_reboots=False)
        with pytest.raises(RefusedError, match="only apply can set postpone_reboots"):
            await cloud.resume(postpone_reboots=True)
        status = await cloud.wait_for_state("ready_to_finalize")
        assert list_rebooted_hosts(cloud) == cloud.hosts[1:]
        assert status.pending_reboots == (cloud.hosts[0],)


@on_virtual_loop
async def test_a_rollback_of_the_patch_reboots_only_the_rebooted_hosts():
    async with create_cloud([2]) as cloud:
        await upgrade_some_hosts(cloud, "2", 3)
        rebooted_count = len(list_rebooted_hosts(cloud))
        await apply_patch(cloud)
        await cloud.roll_back()
        await cloud.wait_for_state("rolled_back")
        cloud.assert_settled("1")
        assert count_reboots(cloud) == {2: rebooted_count, 0: 8 - rebooted_count}


@on_virtual_loop
async def test_the_reboots_stay_postponed_after_the_loss_of_the_journal():
    async with create_cloud([2]) as cloud:
        await upgrade_some_hosts(cloud, "2", 3)
        await apply_patch(cloud)
        rebooted = list_rebooted_hosts(cloud)
        await restore_journal(cloud, 0)
        await cloud.wait_for_state("paused")
        await cloud.resume()
        await asyncio.sleep(300)
        assert [item.reason for item in cloud.get_status().blockers] == ["reboots_postponed"]
        assert list_rebooted_hosts(cloud) == rebooted
        await cloud.resume(postpone_reboots=False)
        await cloud.wait_for_state("ready_to_finalize")
        assert_one_reboot_each(cloud)


@on_virtual_loop
async def test_a_patched_host_that_fails_its_reboot_returns_to_the_original_release():
    async with create_cloud([2]) as cloud:
        await upgrade_some_hosts(cloud, "2", 3)
        await apply_patch(cloud)
        await cloud.resume(postpone_reboots=False)
        nodes = [cloud.world.nodes[host] for host in cloud.hosts]
        await cloud.wait_until(lambda: not all(node.is_powered for node in nodes))
        node = next(node for node in nodes if not node.is_powered)
        node.installed_release = "fallback"  # Its `verify` then fails.
        await cloud.wait_until(lambda: node.release == "1" and node.is_powered)
        await asyncio.sleep(120)
        await cloud.resume()
        await cloud.wait_for_state("ready_to_finalize")
        assert cloud.list_changed_hosts(FIX) == cloud.hosts


@pytest.mark.parametrize("seed", range(12))
@on_virtual_loop
async def test_patches_at_random_times_repeat_no_reboot_across_crashes(seed):
    generator = random.Random(seed)

    async def wait_for_entries():
        count = len(cloud.world.journal) + generator.randrange(20, 150)
        for _ in range(4000):
            await asyncio.sleep(0.02 * (len(cloud.world.journal) < count))
        if generator.random() < 0.5:
            cloud.leaders.kill()

    async with create_cloud([2], max_hosts_in_maintenance=3) as cloud:
        await cloud.apply()
        for release in (FIX, SECOND_FIX):
            await wait_for_entries()
            await pause_upgrade(cloud)
            await cloud.apply(release, postpone_reboots=True, soak_s=generator.choice((0, 5)))
            await wait_for_entries()
            if release == SECOND_FIX or generator.random() < 0.5:
                await cloud.resume(postpone_reboots=False)
        await cloud.wait_for_state("ready_to_finalize")
        assert_one_reboot_each(cloud, SECOND_FIX)
        assert cloud.list_records(records.NodeFailed) == []


@pytest.mark.parametrize("soak_s", [0, 20])
@on_virtual_loop
async def test_the_postponed_reboots_begin_with_the_chosen_canary(soak_s):
    async with create_cloud([2], max_hosts_in_maintenance=4) as cloud:
        await apply_patch(cloud, "2", soak_s=soak_s, canary_hosts=("host-5",))
        count = len(cloud.world.journal)
        await cloud.resume(postpone_reboots=False)
        await cloud.wait_for_state("ready_to_finalize")
        kinds = (records.MaintenanceStarted, records.MaintenanceEnded)
        nodes = [e.record.node for e in cloud.world.journal[count:] if isinstance(e.record, kinds)]
        assert nodes[:2] == ["host-5", "host-5"]
        assert_one_reboot_each(cloud, "2")


@on_virtual_loop
async def test_a_host_that_joins_has_its_reboot_postponed_too():
    async with create_cloud([2]) as cloud:
        cloud.stop_component(host := cloud.hosts[5], "node_agent")
        await get_manual(cloud).remove_host(host, powered_off=False, actor=ACTOR)
        await cloud.apply(postpone_reboots=True)
        await cloud.wait_for_state("paused")
        cloud.world.nodes[host].start_count += 1  # Its earlier processes are fenced.
        cloud.continue_components(host)
        await asyncio.sleep(300)
        assert (cloud.list_changed_hosts(), list_rebooted_hosts(cloud)) == (cloud.hosts, [])
        await cloud.resume(postpone_reboots=False)
        await cloud.wait_for_state("ready_to_finalize")
        assert_one_reboot_each(cloud, "2")


@pytest.mark.parametrize("is_queued", [False, True])
@on_virtual_loop
async def test_a_switched_host_can_be_rolled_back_once_reboots_are_allowed(is_queued):
    async with create_cloud([2]) as cloud:
        await apply_patch(cloud, "2")
        hosts = cloud.hosts[5:]
        if is_queued:
            await request_rollback(cloud, hosts)
        await cloud.resume(postpone_reboots=False)
        await request_rollback(cloud, hosts)
        await wait_for_waiting_hosts(cloud, hosts)
        assert cloud.list_changed_hosts("1") == hosts
        assert list_rebooted_hosts(cloud) == cloud.hosts[:5]
        await request_rollback(cloud, hosts, is_undo=True)
        await cloud.wait_for_state("ready_to_finalize")
        assert_one_reboot_each(cloud, "2")
