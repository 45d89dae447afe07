"""Open bugs of drains beside deferred hosts, takeovers and outages, on the virtual clock."""

import asyncio

from hitless.orchestrator.model import records
from hitless.orchestrator.runtime.manual import ManualOperations
from tests.orchestrator.harness import ACTOR, Cloud, on_virtual_loop
from tests.support.known_issues import expect_known_issue, mark_known_issue

REBOOTS = {"reboot_required_ranges": [[0, 7]]}
SMALL_GUESTS = {"sizes": [{"memory_mib": 8, "count": 160}]}


async def defer_host(cloud, host):
    await ManualOperations(cloud.orchestrator).defer_host(host, deferred=True, actor=ACTOR)


def list_moves(cloud):
    return [record.move for record in cloud.list_records(records.MigrationStarted)]


def create_full_cloud():
    """Two hosts hold all guests, but not the pool's reserve too, so a second drain starts early."""
    fleet = {"reboot_required_ranges": [[0, 3]], "reboot_duration_s": 120}
    guests = {"sizes": [{"memory_mib": 8, "count": 64}]}
    return Cloud(host_count=4, fleet=fleet, guests=guests, upgrade={"max_hosts_in_maintenance": 2})


async def start_early_drain(cloud):
    """Return its host once a copy runs. Its last guests wait for the other host in maintenance."""

    def list_early_hosts():
        moves = [item.move for item in cloud.world.migrator.unfinished.values()]
        sources = {move.source for move in moves if move.migration_id in copy_tasks}
        return [s for s in sources if sum(m.source == s for m in moves) < len(hosts[s].guests)]

    hosts, copy_tasks = cloud.world.ledger.hosts, cloud.world.migrator._copy_tasks
    await cloud.apply(wave_ratios=())
    await cloud.wait_until(list_early_hosts, 900)
    return list_early_hosts()[0]


@mark_known_issue("reservations-leak-in-the-hold")
@on_virtual_loop
async def test_next_leader_releases_the_reservations_of_a_manual_drain_in_the_hold():
    async with Cloud(guests=SMALL_GUESTS) as cloud:
        await cloud.apply()
        await cloud.wait_for_state("ready_to_finalize")
        manual = ManualOperations(cloud.orchestrator)
        drain = asyncio.create_task(manual.drain_host(cloud.hosts[0], actor=ACTOR))
        await cloud.wait_until(lambda: cloud.world.migrator.unfinished, interval_s=0.0001)
        cloud.leaders.kill()
        drain.cancel()
        await asyncio.sleep(120)
        with expect_known_issue():
            assert cloud.world.migrator.unfinished == {}


@mark_known_issue("early-drain-forgotten-in-takeover")
@on_virtual_loop
async def test_early_drain_keeps_the_pools_reserve_after_a_takeover():
    async with create_full_cloud() as cloud:
        host = await start_early_drain(cloud)
        cloud.leaders.kill()
        await asyncio.sleep(30)
        with expect_known_issue():
            assert cloud.world.ledger.hosts[host].guests


@mark_known_issue("drain-to-a-deferred-host")
@on_virtual_loop
async def test_running_drain_starts_no_migration_to_a_host_that_is_deferred_meanwhile():
    async with Cloud(fleet=REBOOTS, guests=SMALL_GUESTS) as cloud:
        await cloud.apply()
        await cloud.wait_until(lambda: list_moves(cloud), 600, 0.001)
        await cloud.orchestrator.pause(actor=ACTOR)
        await asyncio.sleep(10)
        destination = next(iter(cloud.world.migrator.unfinished.values())).move.destination
        await defer_host(cloud, destination)
        move_count = len(list_moves(cloud))
        await cloud.resume()
        await cloud.wait_until(cloud.list_changed_hosts, 600, 1)
        with expect_known_issue():
            assert destination not in {move.destination for move in list_moves(cloud)[move_count:]}


@mark_known_issue("retry-timeout-counts-from-first-attempt")
@on_virtual_loop
async def test_short_database_outage_does_not_abandon_a_long_drain():
    async with create_full_cloud() as cloud:
        host = await start_early_drain(cloud)
        await asyncio.sleep(45)
        assert cloud.world.ledger.hosts[host].guests
        cloud.world.database_outage_count += 1
        await asyncio.sleep(5)
        cloud.world.database_outage_count -= 1
        await asyncio.sleep(20)
        with expect_known_issue():
            assert cloud.list_pause_reasons() == set()


@mark_known_issue("blocked-canary-stops-other-classes")
@on_virtual_loop
async def test_other_hosts_finish_before_the_pause_for_a_pinned_guest_of_a_single_host_class():
    pinned = {"name": "pinned", "hosts": [7], "count": 1, "memory_mib": 8, "migratable": False}
    async with Cloud(fleet=REBOOTS, guests={"named_guests": [pinned]}) as cloud:
        cloud.world.nodes[cloud.hosts[7]].hardware_class = "other"
        await cloud.apply(soak_s=60)
        await cloud.wait_for_state("paused")
        assert cloud.list_pause_reasons() == {"guest_not_migratable"}
        with expect_known_issue():
            assert cloud.list_changed_hosts() == cloud.hosts[:7]
