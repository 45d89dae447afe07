import pytest

from hitless.orchestrator.planning.forecast import compute_forecast
from hitless_lab.layout import expand_scenario
from hitless_lab.simulator.loop import run_virtual
from hitless_lab.simulator.run import Simulation
from tests.support.simulation import build_scenario, run_passing_simulation


def build_fleet(limit, window_s=28800, **tables):
    sizes = [{"memory_mib": 64, "count": 200}, {"memory_mib": 256, "count": 50}]
    upgrade = {"max_hosts_in_maintenance": limit, "soak_s": 20, "window_s": window_s}
    return build_scenario(30, upgrade=upgrade, **{"guests": {"sizes": sizes}} | tables)


def forecast_scenario(scenario):
    async def create_forecast():
        simulation = Simulation(scenario, expand_scenario(scenario))
        plan = await simulation.leaders.call(lambda item: item.create_plan("2", simulation.policy))
        return compute_forecast(plan, simulation.world.ledger.hosts)

    return run_virtual(create_forecast())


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
