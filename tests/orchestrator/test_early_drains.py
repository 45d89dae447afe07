"""While the canaries reboot and soak, further hosts are drained, but not changed."""

import asyncio

import pytest

from hitless.orchestrator.model import records
from hitless.orchestrator.runtime.manual import ManualOperations
from tests.orchestrator.harness import Cloud, on_virtual_loop
from tests.orchestrator.test_canaries import finish_without_loss, set_loss, wait_for_reversal


def create_cloud():
    fleet = {"reboot_required_ranges": [[0, 11]]}
    return Cloud(host_count=12, fleet=fleet, upgrade={"max_hosts_in_maintenance": 4})


async def wait_for_canary_soak(cloud):
    """Return the canary and the hosts that are drained early."""
    await cloud.apply(soak_s=60)
    await cloud.wait_for_soak("wave:1")
    [canary], hosts = cloud.list_changed_hosts(), list(cloud.orchestrator.state.maintenances)
    assert len(hosts) == 3
    return canary, hosts


def list_acting_hosts(cloud):
    return {item.node for item in cloud.list_records(records.ActionStarted)} & {*cloud.hosts}


@pytest.mark.parametrize("has_takeover", [False, True])
@on_virtual_loop
async def test_hosts_are_empty_and_unchanged_until_the_soak_ends(has_takeover):
    async with create_cloud() as cloud:
        canary, hosts = await wait_for_canary_soak(cloud)
        if has_takeover:
            cloud.leaders.kill()
        await asyncio.sleep(55)
        assert not any(cloud.world.ledger.hosts[name].guests for name in (*hosts, canary))
        assert list_acting_hosts(cloud) == {canary}
        await cloud.wait_for_state("ready_to_finalize")
        assert {item.node for item in cloud.list_records(records.MaintenanceResumed)} == {*hosts}
        cloud.assert_settled("2")


@on_virtual_loop
async def test_harm_returns_them_to_service_unchanged():
    async with create_cloud() as cloud:
        canary, _ = await wait_for_canary_soak(cloud)
        set_loss(cloud, 0.02, "host")
        await wait_for_reversal(cloud)
        assert list_acting_hosts(cloud) == {canary}
        await finish_without_loss(cloud)


@on_virtual_loop
async def test_operators_pause_returns_them_to_service():
    async with create_cloud() as cloud:
        await wait_for_canary_soak(cloud)
        await cloud.orchestrator.pause(actor="test")
        await asyncio.sleep(10)
        assert not any(host.cordons for host in cloud.world.ledger.hosts.values())
        await finish_without_loss(cloud)


@on_virtual_loop
async def test_rollback_reboots_none_of_them():
    async with create_cloud() as cloud:
        canary, _ = await wait_for_canary_soak(cloud)
        await cloud.roll_back()
        await cloud.wait_for_state("rolled_back")
        assert list_acting_hosts(cloud) == {canary}
        cloud.assert_settled("1")


@on_virtual_loop
async def test_one_of_them_replaces_a_deferred_canary_for_a_whole_soak():
    async with create_cloud() as cloud:
        canary, hosts = await wait_for_canary_soak(cloud)
        await asyncio.sleep(50)
        await ManualOperations(cloud.orchestrator).defer_host(canary, deferred=True, actor="test")
        await asyncio.sleep(75)
        assert list_acting_hosts(cloud) == {canary, hosts[0]}
        await asyncio.sleep(60)
        assert list_acting_hosts(cloud) > {canary, *hosts}


@on_virtual_loop
async def test_harm_restores_a_host_that_was_drained_early():
    async with create_cloud() as cloud:
        _, hosts = await wait_for_canary_soak(cloud)
        set_loss(cloud, 0.02, hosts[0])
        await wait_for_reversal(cloud)
        assert hosts[0] not in cloud.list_changed_hosts()
        await finish_without_loss(cloud)


@on_virtual_loop
async def test_none_of_them_reboots_after_the_window():
    async with create_cloud() as cloud:
        await cloud.apply(soak_s=60, ramp_s=3000, window_s=500)
        await cloud.wait_for_state("paused")
        window_end = cloud.orchestrator.state.operation.window_end
        starts = (e for e in cloud.world.journal if isinstance(e.record, records.ActionStarted))
        assert [entry.record.node for entry in starts if entry.time > window_end] == []


@on_virtual_loop
async def test_window_that_ends_during_the_soak_returns_them_to_service():
    async with create_cloud() as cloud:
        canary, _ = await wait_for_canary_soak(cloud)
        await cloud.orchestrator.change_policy({"window_s": 70}, actor="test")
        await wait_for_reversal(cloud)
        assert cloud.list_pause_reasons() == {"window_closing"}
        assert list_acting_hosts(cloud) == {canary}
