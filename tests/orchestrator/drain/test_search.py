"""Drains that best fit misses, and destinations that the cloud refuses, on the simulator."""

import asyncio
import contextlib

import pytest

from hitless.orchestrator import driver
from hitless.orchestrator.model import records
from hitless.orchestrator.planning.drain.refusals import RESERVATION_RETRY_DELAY_S
from hitless_lab.scenario import load_scenario
from hitless_lab.simulator.driver import SimulatedDriver
from tests.orchestrator.harness import Cloud, on_virtual_loop
from tests.support.known_issues import expect_known_issue, mark_known_issue
from tests.support.lab import SCENARIO_DIRECTORY
from tests.support.simulation import build_scenario, list_records, run_passing_simulation

FIRST_HOST_REBOOTS = {"reboot_required_ranges": [[0, 0]]}


def create_guest(name, host_index, memory_mib, **fields):
    return {"name": name, "hosts": [host_index], "memory_mib": memory_mib} | fields


def create_host_classes(*sizes_mib):
    return [{"count": 1, "memory_mib": size_mib} for size_mib in sizes_mib]


def test_leaves_a_constrained_guest_its_only_host():
    scenario = load_scenario(SCENARIO_DIRECTORY / "constrained-guest.toml")
    _, report = run_passing_simulation(scenario)
    assert (report.final_state, report.pauses) == ("finalized", [])


def test_moves_a_chain_of_guests_in_a_fleet_too_large_to_search_whole():
    guests = [
        create_guest("large", 0, 64),
        create_guest("medium", 1, 48),
        create_guest("small", 2, 32),
        *(create_guest(f"filler-{index}", index, 12) for index in range(4, 100)),
    ]
    scenario = build_scenario(
        100,
        fleet=FIRST_HOST_REBOOTS
        | {"host_classes": create_host_classes(64, 64, 48, 32, *[16] * 96)},
        guests={"sizes": [], "named_guests": guests},
        upgrade={"create_reserve_ratio": 0},
    )
    simulation, _ = run_passing_simulation(scenario)
    moved = [item.memory_mib for item in list_records(simulation, records.MigrationStarted)]
    assert moved == [32, 48, 64]


@on_virtual_loop
async def test_drains_a_host_that_stays_cordoned_last():
    guests = [create_guest("first", 0, 32), create_guest("second", 1, 16)]
    fleet = {"host_classes": create_host_classes(32, 16, 32), "reboot_required_ranges": [[0, 1]]}
    async with Cloud(
        host_count=3, fleet=fleet, guests={"sizes": [], "named_guests": guests}
    ) as cloud:
        await cloud.orchestrator.environment.driver.cordon("host-1", "operator")
        await cloud.apply(create_reserve_ratio=0)
        await cloud.wait_for_state("ready_to_finalize", 600)


def refuse_destinations(monkeypatch, refused_hosts, has_cause):
    """Return the list that receives each refused move."""
    reserve, refused_moves = SimulatedDriver.reserve, []

    async def reserve_unless_refused(self, moves, **options):
        if not (refused := [move for move in moves if move.destination in refused_hosts]):
            return await reserve(self, moves, **options)
        refused_moves.extend(refused)
        if not has_cause:
            return False
        raise driver.ReservationRefusedError(
            *(
                driver.DestinationRefusal(move.guest_id, frozenset([move.destination]), "no VCPU")
                for move in refused
            )
        )

    monkeypatch.setattr(SimulatedDriver, "reserve", reserve_unless_refused)
    return refused_moves


@pytest.mark.parametrize("has_cause", [True, False])
@on_virtual_loop
async def test_avoids_the_destinations_that_refuse(monkeypatch, has_cause):
    refused_hosts = {f"host-{index}" for index in range(1, 7)}
    refuse_destinations(monkeypatch, refused_hosts, has_cause)
    async with Cloud(fleet=FIRST_HOST_REBOOTS) as cloud:
        await cloud.apply()
        await cloud.wait_for_state("ready_to_finalize", 120)
        moves = [item.move for item in cloud.list_records(records.MigrationStarted)]
        assert {move.destination for move in moves} == {"host-7"}
        assert cloud.list_pause_reasons() == set()


@pytest.mark.parametrize(("has_cause", "cause"), [(True, "no VCPU"), (False, "gave no cause")])
@on_virtual_loop
async def test_pauses_with_the_cause_while_every_destination_refuses(monkeypatch, has_cause, cause):
    refused_hosts = {f"host-{index}" for index in range(1, 8)}
    refused_moves = refuse_destinations(monkeypatch, refused_hosts, has_cause)
    async with Cloud(fleet=FIRST_HOST_REBOOTS) as cloud:
        await cloud.apply()
        [blocker] = (await cloud.wait_for_state("paused", 30)).blockers
        assert blocker.reason == "insufficient_capacity"
        assert cause in blocker.detail
        entry_count, move_count = len(cloud.world.journal), len(refused_moves)
        refused_moves.clear()
        await asyncio.sleep(1000)
        assert (len(cloud.world.journal), cloud.get_status().state) == (entry_count, "paused")
        assert len(refused_moves) <= move_count * 1000 / RESERVATION_RETRY_DELAY_S
        refused_hosts.clear()
        await cloud.wait_for_state("ready_to_finalize", 300)


@pytest.mark.parametrize("pause_s", [0, 17, 400])
@on_virtual_loop
async def test_goes_on_within_30_s_once_a_destination_accepts(monkeypatch, pause_s):
    refused_hosts = {f"host-{index}" for index in range(1, 8)}
    refuse_destinations(monkeypatch, refused_hosts, has_cause=True)
    async with Cloud(fleet=FIRST_HOST_REBOOTS) as cloud:
        await cloud.apply()
        await cloud.wait_for_state("paused", 30)
        await asyncio.sleep(pause_s)
        refused_hosts.remove("host-5")
        await asyncio.sleep(30)
        assert cloud.get_status().state != "paused"
        await cloud.wait_for_state("ready_to_finalize", 300)


@contextlib.asynccontextmanager
async def fail_evictions(duration_s=0):
    guests = [create_guest("large", 0, 64), create_guest("small", 1, 32)]
    fleet = FIRST_HOST_REBOOTS | {"host_classes": create_host_classes(64, 64, 32)}
    async with Cloud(
        host_count=3, fleet=fleet, guests={"sizes": [], "named_guests": guests}
    ) as cloud:

        def fail_migration(event):
            if isinstance(record := getattr(event, "record", None), records.MigrationStarted):
                cloud.world.migrator.abort(record.move.migration_id, "failed")

        cloud.world.event_listeners.append(fail_migration)
        await cloud.apply(create_reserve_ratio=0)
        [blocker] = (await cloud.wait_for_state("paused", 60)).blockers
        await asyncio.sleep(duration_s)
        cloud.world.event_listeners.remove(fail_migration)
        yield cloud, blocker


@on_virtual_loop
async def test_pauses_when_the_evictions_keep_failing():
    async with fail_evictions() as (_, blocker):
        assert "host-2 refused guest small" in blocker.detail
        assert "its migration failed" in blocker.detail


@on_virtual_loop
async def test_goes_on_within_30_s_once_the_evictions_would_succeed():
    async with fail_evictions() as (cloud, _):
        await asyncio.sleep(30)
        assert cloud.get_status().state != "paused"


@mark_known_issue("refused-destination-retry")
@on_virtual_loop
async def test_goes_on_within_30_s_after_the_evictions_have_failed_for_long():
    async with fail_evictions(duration_s=600) as (cloud, _):
        await asyncio.sleep(30)
        state = cloud.get_status().state
        await cloud.wait_for_state("ready_to_finalize", 900)
        with expect_known_issue():
            assert state != "paused"
