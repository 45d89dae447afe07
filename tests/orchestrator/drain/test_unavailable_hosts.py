"""Drains beside hosts that are unreachable or deferred, on the simulator."""

import asyncio

import pytest

from hitless.orchestrator.driver import BlockedError
from hitless.orchestrator.model import records
from hitless.orchestrator.runtime.manual import ManualOperations
from hitless_lab.simulator.migrator import Migrator
from tests.orchestrator.harness import ACTOR, Cloud, on_virtual_loop

REBOOTS = {"reboot_required_ranges": [[0, 7]]}
THROTTLE = {"max_throttle_ratios": {"general": 0.4}}


@pytest.fixture(autouse=True)
def unreachable_hosts(monkeypatch):
    """As below cap 5, a started migration ends only once both hosts have reported."""
    names, finish = set(), Migrator._finish

    def finish_when_reachable(self, move, reason):
        copy = self._copies.get(move.migration_id)
        if copy and names & {move.source, move.destination}:
            self._checker.observe_idle_copy(copy.guest.plan)  # It sends nothing more.
            asyncio.get_running_loop().call_later(1, finish_when_reachable, self, move, reason)
        else:
            finish(self, move, reason)

    monkeypatch.setattr(Migrator, "_finish", finish_when_reachable)
    return names


def cut_host(cloud, unreachable_hosts, host):
    unreachable_hosts.add(host)
    cloud.stop_component(host, "compute_agent")


def list_moves(cloud):
    return [record.move for record in cloud.list_records(records.MigrationStarted)]


async def cut_first_destination(cloud, unreachable_hosts):
    await cloud.wait_until(lambda: cloud.world.migrator._copy_tasks)
    cut_host(cloud, unreachable_hosts, host := list_moves(cloud)[0].destination)
    return host


def start_drain(cloud, host):
    return asyncio.create_task(ManualOperations(cloud.orchestrator).drain_host(host, actor=ACTOR))


@on_virtual_loop
async def test_upgrade_sends_no_guest_to_a_deferred_host(unreachable_hosts):
    async with Cloud(fleet=REBOOTS) as cloud:
        for host in (deferred_hosts := cloud.hosts[:5]):
            cut_host(cloud, unreachable_hosts, host)
        await asyncio.sleep(10)
        await cloud.apply(max_deferred_hosts=5)
        await cloud.wait_until(lambda: cloud.list_changed_hosts("1") == deferred_hosts, 900, 1)
        assert {move.destination for move in list_moves(cloud)}.isdisjoint(deferred_hosts)


@on_virtual_loop
async def test_manual_drain_uses_only_reachable_hosts_or_names_the_others(unreachable_hosts):
    async with Cloud() as cloud:
        source, destination, *others = cloud.hosts
        for host in others:
            cut_host(cloud, unreachable_hosts, host)
        await asyncio.sleep(10)
        await asyncio.wait_for(start_drain(cloud, source), 60)
        assert {move.destination for move in list_moves(cloud)} == {destination}
        with pytest.raises(BlockedError, match=f"unreachable or deferred: {others[0]}"):
            await asyncio.wait_for(start_drain(cloud, destination), 60)


@on_virtual_loop
async def test_manual_drain_names_a_destination_that_is_lost_meanwhile(unreachable_hosts):
    async with Cloud() as cloud:
        drain = start_drain(cloud, cloud.hosts[0])
        host = await cut_first_destination(cloud, unreachable_hosts)
        with pytest.raises(BlockedError) as caught:
            await asyncio.wait_for(drain, 120)
        assert {item.subject for item in caught.value.blockers} == {f"{host}/compute_agent"}


@on_virtual_loop
async def test_manual_drain_of_a_removed_host_is_no_success():
    async with Cloud() as cloud:
        drain = start_drain(cloud, host := cloud.hosts[0])
        await cloud.wait_until(lambda: cloud.world.migrator._copy_tasks)
        driver = cloud.orchestrator.environment.driver
        get_host = driver.get_host

        async def hide_host(name):
            return None if name == host else await get_host(name)

        driver.get_host = hide_host
        with pytest.raises(BlockedError, match="an operator removed it"):
            await asyncio.wait_for(drain, 120)


@on_virtual_loop
async def test_rollback_goes_on_beside_a_migration_that_does_not_end(unreachable_hosts):
    async with Cloud(fleet=REBOOTS) as cloud:
        await cloud.apply()
        await cut_first_destination(cloud, unreachable_hosts)
        await cloud.wait_for_state("paused", 60)
        await cloud.roll_back()
        await cloud.wait_until(lambda: not cloud.orchestrator.state.maintenances, 60, 1)
        await cloud.wait_until(lambda: cloud.get_status().state != "rolling_back", 60, 1)


@on_virtual_loop
async def test_next_leader_releases_the_reservations_of_a_manual_drain():
    async with Cloud(guests={"sizes": [{"memory_mib": 8, "count": 160}]}) as cloud:
        drain = start_drain(cloud, cloud.hosts[0])
        await cloud.wait_until(lambda: cloud.world.migrator.unfinished, interval_s=0.0001)
        cloud.leaders.kill()
        drain.cancel()
        await asyncio.sleep(30)
        assert cloud.world.migrator.unfinished == {}


@on_virtual_loop
async def test_deferred_maintenance_hides_no_blocker():
    pinned = {"name": "pinned", "hosts": [7], "count": 1, "memory_mib": 8, "migratable": False}
    upgrade = {"max_hosts_in_maintenance": 2}
    async with Cloud(fleet=REBOOTS, upgrade=upgrade, guests={"named_guests": [pinned]}) as cloud:
        [host] = cloud.hosts[:1]
        await cloud.apply(canary_hosts=(host,), max_hosts_in_maintenance=1)

        def is_rebooting():
            actions = cloud.list_records(records.ActionStarted)
            return any((item.node, item.action) == (host, "reboot") for item in actions)

        await cloud.wait_until(is_rebooting, 600, 0.1)
        cloud.stop_component(host, "node_agent")
        await cloud.wait_for_state("paused", 900)
        await ManualOperations(cloud.orchestrator).defer_host(host, deferred=True, actor=ACTOR)
        await cloud.resume(max_hosts_in_maintenance=2)
        await cloud.wait_until(lambda: "guest_not_migratable" in cloud.list_pause_reasons(), 900, 1)


@on_virtual_loop
async def test_changed_throttle_applies_to_the_running_operation():
    busy = {"name": "busy", "hosts": [7], "count": 1, "memory_mib": 128}
    busy |= {"dirty_mib_per_s": 1200, "working_set_ratio": 1.0}
    async with Cloud(fleet=REBOOTS, upgrade=THROTTLE, guests={"named_guests": [busy]}) as cloud:
        await cloud.apply(**THROTTLE)
        await cloud.wait_until(lambda: list_moves(cloud), 600, 0.1)
        await cloud.orchestrator.change_policy({"max_throttle_ratios": {}}, actor=ACTOR)
        status = await cloud.wait_for_state("paused", 900)
        assert {item.reason for item in status.blockers} == {"migration_not_converging"}
        await cloud.orchestrator.change_policy(THROTTLE, actor=ACTOR)
        await cloud.wait_for_state("ready_to_finalize", 900)


@on_virtual_loop
async def test_source_is_upgraded_after_its_destination_dies_in_a_copy():
    async with Cloud(fleet=REBOOTS) as cloud:
        await cloud.apply(max_deferred_hosts=2)
        await cloud.wait_until(lambda: len(cloud.list_changed_hosts()) == 2, 900, 1)
        await cloud.wait_until(lambda: cloud.world.migrator._copy_tasks)
        move = cloud.world.migrator.unfinished[next(iter(cloud.world.migrator._copy_tasks))].move
        cloud.stop_component(move.destination, "compute_agent")
        await asyncio.sleep(3600)
        assert move.destination in cloud.orchestrator.state.deferred_hosts
        assert move.source in cloud.list_changed_hosts()
