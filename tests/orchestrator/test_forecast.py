import asyncio
import itertools

import pytest
from msgspec.structs import replace

from hitless.orchestrator.model.timing import Measurement
from hitless.orchestrator.planning.forecast import ForecastInputs, compute_forecast
from hitless.server.leadership.forecast_process import compute_forecast_in_process
from hitless_lab.layout import expand_scenario
from hitless_lab.simulator.loop import run_virtual
from hitless_lab.simulator.run import Simulation
from tests.support.simulation import build_scenario, run_passing_simulation


def build_fleet(limit, window_s=28800, **tables):
    sizes = [{"memory_mib": 64, "count": 200}, {"memory_mib": 256, "count": 50}]
    upgrade = {"max_hosts_in_maintenance": limit, "soak_s": 20, "window_s": window_s}
    return build_scenario(30, upgrade=upgrade, **{"guests": {"sizes": sizes}} | tables)


def build_inputs(scenario):
    async def create_inputs():
        simulation = Simulation(scenario, expand_scenario(scenario))
        plan = await simulation.leaders.call(lambda item: item.create_plan("2", simulation.policy))
        return ForecastInputs(plan, simulation.world.ledger.hosts)

    return run_virtual(create_inputs())


def forecast_scenario(scenario):
    return compute_forecast(build_inputs(scenario))


@pytest.mark.parametrize("limit", [1, 3, 30])
def test_is_within_ten_percent_of_the_simulation(limit):
    scenario = build_fleet(limit)
    forecast, (_, report) = forecast_scenario(scenario), run_passing_simulation(scenario)
    assert forecast.duration_s == pytest.approx(report.makespan_s, rel=0.1)
    assert forecast.effective_host_limit == report.extra["peak_hosts_in_maintenance"]


def test_finds_the_smallest_limit_that_fits():
    forecast = forecast_scenario(build_fleet(1, window_s=430))
    limit = forecast.smallest_host_limit
    assert not forecast.fits_window
    assert forecast_scenario(build_fleet(limit, window_s=430)).fits_window
    assert not forecast_scenario(build_fleet(limit - 1, window_s=430)).fits_window


def test_finds_no_limit_when_capacity_is_the_bottleneck():
    assert forecast_scenario(build_fleet(1, window_s=150)).smallest_host_limit is None


def test_names_what_will_block():
    guests = [
        {"name": "fixed", "hosts": [0], "memory_mib": 64, "migratable": False},
        {"name": "busy", "hosts": [1], "memory_mib": 512, "dirty_mib_per_s": 200},
        {"name": "everywhere", "hosts": [2, 3], "memory_mib": 64},
    ]
    classes = [{"count": 2, "memory_mib": 2048, "pool": pool} for pool in ("general", "db")]
    groups = [{"named_guest": "everywhere"}]
    scenario = build_scenario(
        4,
        fleet={"host_classes": classes},
        guests={"sizes": [], "named_guests": guests, "anti_affinity_groups": groups},
    )
    assert {(item.reason, item.subject) for item in forecast_scenario(scenario).blockers} == {
        ("guest_not_migratable", "fixed-0"),
        ("migration_not_converging", "busy-0"),
        ("insufficient_capacity", "db"),
    }


@pytest.mark.parametrize(("limit", "expected_pool"), [(1, ""), (30, "general")])
def test_names_the_pool_whose_memory_limits_the_makespan(limit, expected_pool):
    assert forecast_scenario(build_fleet(limit)).limiting_pool == expected_pool


@pytest.mark.parametrize("rack_sizes", [[3] * 10, [15, 3, 3, 3, 3, 3]])
def test_follows_the_rack_limit(rack_sizes):
    racks = [{"count": 1, "host_count": size} for size in rack_sizes]
    scenario = build_fleet(4, fleet={"racks": racks})
    upgrade = replace(scenario.upgrade, max_hosts_in_maintenance_per_rack=1, soak_s=0)
    scenario = replace(scenario, upgrade=upgrade)
    forecast, (_, report) = forecast_scenario(scenario), run_passing_simulation(scenario)
    assert forecast.duration_s == pytest.approx(report.makespan_s, rel=0.1)


def test_extrapolates_a_dry_run_that_is_overdue():
    inputs = build_inputs(build_fleet(2))
    whole = compute_forecast(inputs)
    partial = compute_forecast(inputs, itertools.count(step=6).__next__)
    assert (whole.is_extrapolated, partial.is_extrapolated) == (False, True)
    assert partial.duration_s == pytest.approx(whole.duration_s, rel=0.2)


def test_measured_hosts_correct_reboots_and_migrations():
    inputs = build_inputs(build_fleet(1))
    name, rate = "host-0", inputs.hosts["host-0"].migration_mib_per_s

    def compute_duration_s(fixed_s, migration_s):
        measurement = Measurement(name, "host", "reboot", fixed_s, migration_s, 100 * rate, 1)
        forecast = compute_forecast(replace(inputs, measurements=(measurement,)))
        return forecast.duration_s

    copying_s = compute_duration_s(10, 200) - compute_duration_s(10, 100)
    assert copying_s == pytest.approx(compute_forecast(inputs).migrated_mib / rate, rel=0.5)
    assert compute_duration_s(20, 100) - compute_duration_s(10, 100) == pytest.approx(300, rel=0.05)


def test_process_returns_the_same_forecast():
    inputs = replace(build_inputs(build_fleet(3)), needs_smallest_limit=False)
    assert asyncio.run(compute_forecast_in_process(inputs)) == compute_forecast(inputs)
