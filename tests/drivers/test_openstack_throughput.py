"""The spacing of a source's migrations, and the rate that the driver measures for the planner."""

# ruff: noqa: F811

import types

import msgspec
import pytest

from hitless.orchestrator.driver import Move
from hitless_openstack import migrations
from hitless_openstack.config import OpenStackConfig
from hitless_openstack.pacing import estimate_link_idle_s
from hitless_openstack.throughput import Throughput
from tests.drivers.test_openstack import (  # noqa: F401
    agents,
    driver,
    new_driver,
    nova,
    pytestmark,
    start_migration,
)


@pytest.fixture
def driver_options():
    """A server of 512 MiB is copied in 8 s."""
    return {"migration_mib_per_s": 64, "max_concurrent_live_migrations": 4}


@pytest.fixture
def clock(monkeypatch):
    clock = types.SimpleNamespace(now=0, monotonic=lambda: clock.now)
    monkeypatch.setattr(migrations, "time", clock)
    return clock


async def test_starts_of_one_source_are_one_copy_apart(nova, driver, clock):
    servers = [nova.add_server(host) for host in "aaab"]
    keys = [await start_migration(driver, server, "c") for server in servers]
    started_counts = []
    for clock.now in (0, 7.9, 8, 15.9, 16):
        assert {item.state for item in await driver.list_migrations(keys)} == {"running"}
        started_counts.append(sum(server.status == "MIGRATING" for server in servers))
    assert started_counts == [2, 2, 3, 3, 4]


async def test_delayed_migration_keeps_its_reservation_until_it_is_cancelled(nova, driver, clock):
    await start_migration(driver, nova.add_server("a"), "b")
    key = await start_migration(driver, server := nova.add_server("a"), "c")
    assert "c" in {host for host, _ in nova.allocations.values()}
    await driver.cancel_migration(key)
    clock.now = 60
    assert (await driver.list_migrations([key]))[-1].reason == "cancelled"
    assert "c" not in {host for host, _ in nova.allocations.values()}
    assert server.status == "ACTIVE"


async def test_hosts_report_the_rate_of_novas_counters(nova, driver, clock):
    server = nova.add_server("a")
    key = await start_migration(driver, server, "b")
    for clock.now in range(1, 32):
        nova.migrations[0]["memory_processed_bytes"] = (1 + clock.now // 5 * 5 * 20) << 20
        await driver.list_migrations()
    rates = [host.migration_mib_per_s for host in (await driver.list_hosts({})).values()]
    assert rates == [pytest.approx(20, rel=0.1)] * 4
    nova.arrive(server)
    assert (await driver.list_migrations([key]))[0].has_switched
    nova.clean_up_source(server)
    assert (await driver.list_migrations([key]))[0].copied_mib == 601


def add_copies(throughput, source, mib_per_s, start_times, duration_s=30):
    for start_time in start_times:
        move = Move(f"{source}/{start_time}", "", source, "")
        for elapsed_s in range(0, duration_s + 1, 5):
            throughput.add_progress(move, 1 + elapsed_s * mib_per_s, start_time + elapsed_s)


@pytest.mark.parametrize(
    ("start_times", "duration_s", "expected"),
    [([0], 30, 100), ([0, 100], 30, 100), ([0, 0.01, 0.02], 30, 300), ([0], 15, 1000)],
)
def test_rate_counts_shared_time_once_and_no_idle_time(start_times, duration_s, expected):
    add_copies(throughput := Throughput(1000), "a", 100, start_times, duration_s)
    assert throughput.mib_per_s == pytest.approx(expected, rel=0.1)


def test_one_slow_source_does_not_change_the_rate():
    throughput = Throughput(1000)
    for source, mib_per_s in (("a", 980), ("b", 1040), ("c", 10)):
        add_copies(throughput, source, mib_per_s, [0])
    assert throughput.mib_per_s == 1000


@pytest.mark.parametrize(
    ("option", "copy_durations_s", "expected_s"),
    [(1, [15] * 22, 660), (4, [15] * 22, 30), (4, [2] * 20, 150), (4, [2], 30), (4, [], 0)],
)
def test_idle_time_has_the_overhead_that_no_copy_hides(option, copy_durations_s, expected_s):
    config = OpenStackConfig("openstack", "", "", "32", ())
    config = msgspec.structs.replace(config, max_concurrent_live_migrations=option)
    assert estimate_link_idle_s(config, copy_durations_s) == expected_s
