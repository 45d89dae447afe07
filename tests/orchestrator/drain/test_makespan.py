"""What keeps the slots and the links busy, on the simulator."""

import asyncio

import pytest

from hitless.orchestrator.model import records
from hitless.orchestrator.planning.drain import admission
from hitless_lab.faults.catalog import draw_reboot_delays_s
from hitless_lab.layout import expand_scenario
from hitless_lab.simulator.bound import compute_lower_bound_s
from hitless_lab.simulator.driver import SimulatedDriver
from tests.support.simulation import (
    build_scenario,
    list_entries,
    list_records,
    run_passing_simulation,
)


def list_host_starts(simulation):
    entries = list_entries(simulation, records.MaintenanceStarted)
    return [entry for entry in entries if entry.record.runs_guests]


def measure_makespan_s(scenario):
    return run_passing_simulation(scenario)[1].makespan_s


def test_drains_start_while_others_reserve_and_take_no_memory_twice(monkeypatch):
    reserve, results = SimulatedDriver.reserve, []

    async def reserve_slowly(driver, moves, **options):
        await asyncio.sleep(2)
        results.append(await reserve(driver, moves, **options))
        return results[-1]

    monkeypatch.setattr(SimulatedDriver, "reserve", reserve_slowly)
    scenario = build_scenario(16, upgrade={"max_hosts_in_maintenance": 6})
    _, *starts = list_host_starts(run_passing_simulation(scenario)[0])
    assert starts[5].time - starts[0].time < 1
    assert results == [True] * 16


def test_small_fragmented_pool_ends_with_the_large_one():
    """Each host of the pool has one fragment, so its first drain needs evictions."""
    db_guests = [
        {"name": "large", "hosts": list(range(40, 48)), "memory_mib": 512},
        {"name": "small", "hosts": list(range(40, 48)), "memory_mib": 64, "count": 5},
    ]
    classes = [{"count": 40, "memory_mib": 1024}, {"count": 8, "memory_mib": 1024, "pool": "db"}]
    scenario = build_scenario(
        48,
        upgrade={"max_hosts_in_maintenance": 4},
        fleet={"host_classes": classes},
        guests={"sizes": [{"memory_mib": 128, "count": 200}], "named_guests": db_guests},
    )
    simulation, report = run_passing_simulation(scenario)
    names = [entry.record.node for entry in list_host_starts(simulation)]
    assert any(int(name.removeprefix("host-")) >= 40 for name in names[:3])
    assert report.makespan_s < 1.3 * report.lower_bound_s


def test_large_rack_starts_first_under_a_rack_limit():
    scenario = build_scenario(
        24,
        upgrade={"max_hosts_in_maintenance": 3, "max_hosts_in_maintenance_per_rack": 1},
        fleet={"racks": [{"count": 1, "host_count": 8}, {"count": 8, "host_count": 2}]},
    )
    simulation, _ = run_passing_simulation(scenario)
    racks = [entry.record.rack for entry in list_host_starts(simulation)]
    assert racks[:12].count("rack-0") >= 4
    assert racks[-3:].count("rack-0") <= 1


def test_drain_leaves_a_destination_that_an_older_drain_keeps_busy(monkeypatch):
    """Only host-2 has room at first. Then a delete empties host-3."""

    async def refuse_exchange(driver, released_ids, moves):
        return False

    guests = [
        {"name": "moved", "hosts": [0, 1], "memory_mib": 512, "count": 8},
        {"name": "deleted", "hosts": [3], "memory_mib": 10240},
    ]
    when = {"event": "drain_started", "ordinal": 2, "delay_s": 2}
    scenario = build_scenario(
        4,
        10240,
        upgrade={"max_hosts_in_maintenance": 4, "create_reserve_ratio": 0},
        fleet={
            "host_classes": [{"count": 2, "memory_mib": 4096}, {"count": 2, "memory_mib": 10240}],
            "reboot_required_ranges": [[0, 1]],
        },
        guests={"sizes": [], "named_guests": guests},
        faults=[
            {"id": "a", "when": when, "action": "delete_guest", "target": {"guest": "deleted"}}
        ],
    )
    makespan_s = measure_makespan_s(scenario)
    monkeypatch.setattr(SimulatedDriver, "exchange_reservations", refuse_exchange)
    assert makespan_s < 0.75 * measure_makespan_s(scenario)


def test_guests_of_different_sizes_hide_each_others_setup(monkeypatch):
    sizes = [{"memory_mib": 16, "count": 64}, {"memory_mib": 32, "count": 64}]
    scenario = build_scenario(4, 2048, guests={"sizes": sizes}, fleet={"reboot_duration_s": 0})
    makespan_s = measure_makespan_s(scenario)
    monkeypatch.setattr(admission, "_stagger_sizes", iter)
    assert makespan_s < 0.95 * measure_makespan_s(scenario)


def test_no_host_starts_that_the_measured_reboots_would_carry_past_the_window():
    """The manifest expects the mean of the two classes, which is 55 s."""
    classes = [
        {"count": 8, "memory_mib": 2048, "reboot_duration_s": 100},
        {"count": 8, "memory_mib": 1024, "reboot_duration_s": 10},
    ]
    scenario = build_scenario(
        16,
        upgrade={"window_s": 600},
        fleet={"host_classes": classes},
        expected={"required_pauses": ["window_closing"], "final_state": "paused"},
    )
    simulation, _ = run_passing_simulation(scenario)
    window_end = list_records(simulation, records.OperationStarted)[0].window_end
    last_end = list_entries(simulation, records.MaintenanceEnded)[-1]
    assert window_end - 25 < last_end.time <= window_end  # Short hosts use the rest of it.


@pytest.mark.parametrize("seed", [1, 2])
def test_every_host_that_returns_is_upgraded_and_the_bound_counts_the_delays(seed):
    tables = {"seed": seed, "upgrade": {"max_hosts_in_maintenance": 4, "max_deferred_hosts": 4}}
    scenario = build_scenario(
        40,
        reboot_faults={"lost_ratio": 0.05, "late_ratio": 0.05, "late_range_s": [100, 120]},
        expected={"final_state": "paused", "allowed_pauses": ["member_version_mismatch"]},
        **tables,
    )
    simulation, report = run_passing_simulation(scenario)
    delays_s = draw_reboot_delays_s(scenario)
    lost_hosts = {f"host-{index}" for index, delay_s in delays_s.items() if delay_s is None}
    old_hosts = {name for name, node in simulation.world.nodes.items() if node.release == "1"}
    assert (len(delays_s), len(lost_hosts), old_hosts) == (4, 2, lost_hosts)
    healthy = build_scenario(40, **tables)
    added_s = report.lower_bound_s - compute_lower_bound_s(healthy, expand_scenario(healthy))
    assert added_s == pytest.approx(sum(filter(None, delays_s.values())) / 4)
