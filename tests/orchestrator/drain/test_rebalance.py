import asyncio
import random

import pytest

from hitless.orchestrator.driver import BlockedError
from hitless.orchestrator.model import records
from hitless.orchestrator.model.errors import RefusedError
from hitless.orchestrator.planning.drain.fleet import Fleet
from hitless.orchestrator.planning.drain.rebalance import TOLERANCE_RATIO, plan_rebalance
from hitless.orchestrator.runtime.manual import ManualOperations
from hitless.placement.model import Guest, Host
from tests.orchestrator.harness import ACTOR, Cloud, on_virtual_loop


def create_hosts(generator):
    hosts = []
    for index in range(generator.randint(2, 12)):
        memory_mib, guests = generator.choice((256, 512)), []
        target_mib = memory_mib * generator.choice((0, 0.5, 1, 1))
        while (
            sum(g.memory_mib for g in guests) + (size := generator.choice((8, 16, 128)))
            <= target_mib
        ):
            group_id = f"group-{len(guests)}" if len(guests) < 2 else ""
            is_migratable = generator.random() < 0.9
            guest_id = f"guest-{index}-{len(guests)}"
            guests.append(Guest(guest_id, size, group_id=group_id, migratable=is_migratable))
        claimed_mib = sum(guest.memory_mib for guest in guests)
        cordons = ("operator",) if generator.random() < 0.1 else ()
        identity = (f"host-{index}", "rack-0", "general", memory_mib, claimed_mib, cordons)
        hosts.append(Host(*identity, migration_mib_per_s=100, guests=tuple(guests)))
    return {host.name: host for host in hosts}


def test_moves_keep_every_placement_rule_and_room_for_the_largest_guest():
    move_count = 0
    for seed in range(300):
        fleet, hosts = Fleet(0), create_hosts(random.Random(seed))
        fleet.update(hosts)
        guests = {name: list(host.guests) for name, host in hosts.items() if not host.cordons}
        if not (moves := plan_rebalance(fleet)):
            continue
        move_count += len(moves)
        largest_mib = max(guest.memory_mib for items in guests.values() for guest in items)
        initial_free_mib = max(hosts[name].memory_mib - hosts[name].claimed_mib for name in guests)
        for guest, source, destination in moves:
            assert guest.migratable
            assert not guest.group_id or all(
                g.group_id != guest.group_id for g in guests[destination]
            )
            guests[source].remove(guest)
            guests[destination].append(guest)

        claimed_mib = {name: sum(g.memory_mib for g in items) for name, items in guests.items()}
        average_ratio = sum(claimed_mib.values()) / sum(hosts[name].memory_mib for name in guests)
        for _, _, name in moves:
            assert claimed_mib[name] / hosts[name].memory_mib <= average_ratio + TOLERANCE_RATIO
        free_mib = max(hosts[name].memory_mib - claimed_mib[name] for name in guests)
        assert free_mib >= min(largest_mib, initial_free_mib)
    assert move_count > 1000


def create_cloud():
    guests = {"sizes": [{"memory_mib": 8, "count": 160}]}
    return Cloud(fleet={"reboot_required_ranges": [[0, 7]]}, guests=guests)


def list_claims_mib(cloud):
    return sorted(host.claimed_mib for host in cloud.world.ledger.hosts.values())


async def drain_every_host(cloud):
    await cloud.apply(finalize=True)
    await cloud.wait_for_state("finalized")
    assert list_claims_mib(cloud)[0] == 0


async def rebalance_hosts(cloud):
    await ManualOperations(cloud.orchestrator).rebalance_hosts(actor=ACTOR)


@on_virtual_loop
async def test_evens_out_the_hosts_after_drains():
    async with create_cloud() as cloud:
        await drain_every_host(cloud)
        await rebalance_hosts(cloud)
        assert list_claims_mib(cloud)[-1] <= 160 + 256 * TOLERANCE_RATIO
        assert sum(list_claims_mib(cloud)) == 160 * 8


@on_virtual_loop
async def test_is_refused_until_the_operation_has_ended():
    async with create_cloud() as cloud:
        await cloud.apply()
        await cloud.wait_for_state("ready_to_finalize")
        with pytest.raises(RefusedError, match="finalize or roll back first"):
            await rebalance_hosts(cloud)


@on_virtual_loop
async def test_next_leader_releases_a_reservation_that_the_journal_lacks():
    async with create_cloud() as cloud:
        await drain_every_host(cloud)
        command = asyncio.create_task(rebalance_hosts(cloud))
        await cloud.wait_until(lambda: sum(list_claims_mib(cloud)) > 160 * 8, interval_s=0.0001)
        assert cloud.orchestrator.state.migrations == {}
        cloud.leaders.kill()
        command.cancel()
        await asyncio.sleep(30)
        assert sum(list_claims_mib(cloud)) == 160 * 8


@on_virtual_loop
async def test_fails_if_a_migration_never_ends(monkeypatch):
    async def ignore_call(*_):
        pass

    async with create_cloud() as cloud:
        await drain_every_host(cloud)
        for name in ("start_migration", "cancel_migration"):
            monkeypatch.setattr(cloud.orchestrator.environment.driver, name, ignore_call)
        with pytest.raises(BlockedError, match="does not end the migration"):
            await asyncio.wait_for(rebalance_hosts(cloud), 120)


@pytest.mark.parametrize("is_repeated", [False, True])
@on_virtual_loop
async def test_next_leader_leaves_no_reservation(is_repeated):
    async with create_cloud() as cloud:
        await drain_every_host(cloud)
        started_count = len(cloud.list_records(records.MigrationStarted))
        command = asyncio.create_task(rebalance_hosts(cloud))
        await cloud.wait_until(
            lambda: len(cloud.list_records(records.MigrationStarted)) > started_count
        )
        assert sum(list_claims_mib(cloud)) > 160 * 8
        cloud.leaders.kill()
        command.cancel()
        await asyncio.sleep(10)
        await cloud.orchestrator.wait_until_ready()
        await (rebalance_hosts(cloud) if is_repeated else asyncio.sleep(60))
        assert sum(list_claims_mib(cloud)) == 160 * 8
        assert cloud.orchestrator.state.migrations == {}
        assert (list_claims_mib(cloud)[-1] <= 160 + 256 * TOLERANCE_RATIO) == is_repeated
