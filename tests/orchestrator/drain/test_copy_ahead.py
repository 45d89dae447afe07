"""Copy ahead on the simulator, whose checker reports a switchover outside a maintenance."""

import asyncio
import contextlib

import msgspec
import pytest

from hitless.orchestrator.driver import BlockedError, Blocker, MigrationAhead
from hitless.orchestrator.model import records
from hitless.orchestrator.model.formats import get_format_version
from hitless.orchestrator.model.policy import Policy
from hitless.orchestrator.planning.drain.copy_ahead import MAX_WAIT_S
from hitless.orchestrator.runtime.manual import ManualOperations
from hitless_lab.simulator.driver import SimulatedDriver
from hitless_lab.simulator.migrator import Migrator
from hitless_lab.simulator.tenants import Tenants
from tests.orchestrator.drain.test_unavailable_hosts import unreachable_hosts  # noqa: F401
from tests.orchestrator.harness import ACTOR, Cloud, on_virtual_loop
from tests.support.simulation import build_scenario, list_records, run_passing_simulation

HOST_COUNT = 8
# A drain copies for 16 s, and a reboot takes 60 s.
FLEET = {
    "reboot_required_ranges": [[0, HOST_COUNT - 1]],
    "reboot_duration_s": 60,
    "host_classes": [{"count": HOST_COUNT, "memory_mib": 256, "migration_mib_per_s": 8}],
}
GUESTS = {"sizes": [{"memory_mib": 32, "count": 4 * HOST_COUNT}]}


@contextlib.asynccontextmanager
async def start_upgrade(intercept=None, **policy):
    async with Cloud(intercept, fleet=FLEET, guests=GUESTS) as cloud:
        await cloud.apply(**{"copy_ahead_hosts": 1, "finalize": True} | policy)
        yield cloud


def list_copies(cloud):
    migrations = cloud.world.migrator.unfinished.values()
    return [item for item in migrations if isinstance(item, MigrationAhead)]


async def wait_for_idle_copies(cloud):
    """Return the moves of a host that is copied whole while another one reboots."""
    await cloud.wait_until(lambda: sum(copy.is_idle for copy in list_copies(cloud)) >= 4)
    await cloud.wait_until(lambda: all(copy.is_idle for copy in list_copies(cloud)))
    return [copy.move for copy in list_copies(cloud)]


async def wait_for_drop(cloud, timeout_s):
    await cloud.wait_until(lambda: cloud.list_records(records.CopyAheadDropped), timeout_s)
    await asyncio.sleep(1)
    return cloud.list_records(records.CopyAheadDropped)[0]


def list_states(cloud, moves):
    return {item.state for item in cloud.world.migrator.get_migrations(get_ids(moves))}


def get_ids(moves):
    return [move.migration_id for move in moves]


async def finish_upgrade(cloud, state="finalized", release="2"):
    await cloud.wait_for_state(state)
    await asyncio.sleep(5)
    cloud.assert_settled(release)
    assert not cloud.world.migrator.unfinished
    assert not cloud.get_status().copy_ahead_hosts


def test_copy_ahead_shortens_a_drain_within_the_host_limit():
    def simulate(count):
        upgrade = {"max_hosts_in_maintenance": 2, "copy_ahead_hosts": count}
        guests = {"sizes": [{"memory_mib": 128, "count": 100}]}
        return run_passing_simulation(
            build_scenario(20, upgrade=upgrade, guests=guests, migration={"host_mib_per_s": 50})
        )

    (_, plain), (simulation, report) = simulate(0), simulate(3)
    assert report.makespan_s < 0.7 * plain.makespan_s
    assert report.extra["peak_hosts_in_maintenance"] == 2
    assert not list_records(simulation, records.CopyAheadDropped)
    forecast_ratio = report.extra["forecast_s"] / plain.extra["forecast_s"]
    assert forecast_ratio == pytest.approx(report.makespan_s / plain.makespan_s, rel=0.1)


@on_virtual_loop
async def test_guests_stay_on_an_uncordoned_host_until_its_maintenance():
    async with start_upgrade() as cloud:
        moves = await wait_for_idle_copies(cloud)
        (host,) = cloud.get_status().copy_ahead_hosts
        assert not cloud.world.ledger.hosts[host].cordons
        await cloud.wait_until(lambda: host in cloud.orchestrator.state.maintenances)
        assert {cloud.world.ledger.guests[move.guest_id].host for move in moves} == {host}
        await asyncio.sleep(3)
        assert list_states(cloud, moves) == {"completed"}
        await finish_upgrade(cloud)


@on_virtual_loop
async def test_checker_reports_a_switchover_outside_the_maintenance():
    async with start_upgrade() as cloud:
        moves = await wait_for_idle_copies(cloud)
        cloud.world.migrator.start(moves[0].migration_id, 1, 0)
        assert "out of maintenance" in cloud.world.findings.violations.pop().detail


@on_virtual_loop
async def test_only_a_long_pause_drops_the_copies():
    async with start_upgrade() as cloud:
        moves = await wait_for_idle_copies(cloud)
        await cloud.orchestrator.pause(actor=ACTOR)
        await asyncio.sleep(MAX_WAIT_S - 5)
        assert list_states(cloud, moves) == {"reserved"}
        assert "paused" in (await wait_for_drop(cloud, 10)).cause
        await asyncio.sleep(300)
        assert not cloud.world.migrator.unfinished
        await cloud.resume()
        await wait_for_idle_copies(cloud)
        await finish_upgrade(cloud)


@on_virtual_loop
async def test_rollback_drops_the_copies():
    async with start_upgrade() as cloud:
        moves = await wait_for_idle_copies(cloud)
        await cloud.roll_back()
        await wait_for_drop(cloud, 5)
        assert list_states(cloud, moves) == {"aborted"}
        await finish_upgrade(cloud, "rolled_back", "1")


@on_virtual_loop
async def test_deferral_drops_the_copies_and_another_host_follows():
    async with start_upgrade() as cloud:
        moves = await wait_for_idle_copies(cloud)
        manual = ManualOperations(cloud.orchestrator)
        await manual.defer_host(moves[0].source, deferred=True, actor=ACTOR)
        assert (await wait_for_drop(cloud, 5)).node == moves[0].source
        assert list_states(cloud, moves) == {"aborted"}
        assert (await wait_for_idle_copies(cloud))[0].source != moves[0].source


@on_virtual_loop
async def test_operator_turns_it_on_and_off():
    async with start_upgrade(copy_ahead_hosts=msgspec.UNSET) as cloud:
        await asyncio.sleep(100)
        assert not cloud.list_records(records.CopyAheadStarted)
        await cloud.orchestrator.change_policy({"copy_ahead_hosts": 1}, actor=ACTOR)
        await wait_for_idle_copies(cloud)
        await cloud.orchestrator.change_policy({"copy_ahead_hosts": 0}, actor=ACTOR)
        assert "copy_ahead_hosts=0" in (await wait_for_drop(cloud, 5)).cause
        await finish_upgrade(cloud)
        assert len(cloud.list_records(records.CopyAheadStarted)) == 1


@on_virtual_loop
async def test_deleted_guest_costs_only_its_own_copy():
    async with start_upgrade() as cloud:
        deleted, *others = await wait_for_idle_copies(cloud)
        await Tenants(cloud.world).delete_guest(deleted.guest_id)
        await finish_upgrade(cloud)
        assert list_states(cloud, others) == {"completed"}


@on_virtual_loop
async def test_creates_get_the_memory_back():
    async with start_upgrade(create_reserve_ratio=0.1) as cloud:
        await wait_for_idle_copies(cloud)
        tenants, hosts = Tenants(cloud.world), cloud.world.ledger.hosts.values()
        free_mib = sum(host.memory_mib - host.claimed_mib for host in hosts if not host.cordons)
        for _ in range(free_mib // 32 + 4):  # The last four need the memory of the copies.
            tenants.create_guest(32, "general", None)
            await asyncio.sleep(1)
        assert tenants.refused_count == 0
        assert "creates in pool general" in (await wait_for_drop(cloud, 1)).cause


@on_virtual_loop
async def test_nothing_is_held_once_the_window_closes():
    async with start_upgrade(window_s=200) as cloud:
        await cloud.wait_for_state("paused")
        await asyncio.sleep(MAX_WAIT_S + 5)
        assert cloud.list_pause_reasons() == {"window_closing"}
        assert cloud.list_records(records.CopyAheadStarted)
        assert not (cloud.world.migrator.unfinished or cloud.get_status().copy_ahead_hosts)


@on_virtual_loop
async def test_new_leader_keeps_the_copies():
    async with start_upgrade() as cloud:
        moves = await wait_for_idle_copies(cloud)
        cloud.leaders.kill()
        await finish_upgrade(cloud)
        assert list_states(cloud, moves) == {"completed"}


@on_virtual_loop
async def test_request_that_an_outage_swallows_is_repeated():
    def start_outage(session, label, moment):
        if (label, moment) == ("driver copy_ahead", "before") and is_armed and not outage_times:
            outage_times.append((loop := asyncio.get_running_loop()).time())
            session.world.database_outage_count = 1
            loop.call_later(5, setattr, session.world, "database_outage_count", 0)
        return "deliver"

    outage_times, is_armed = [], False
    async with start_upgrade(start_outage) as cloud:
        await cloud.wait_until(cloud.list_changed_hosts, interval_s=1)
        is_armed = True
        await finish_upgrade(cloud)
        assert outage_times
        assert {item.state for item in cloud.world.migrator.finished.values()} == {"completed"}


@pytest.mark.parametrize("end", ["source", "destination"])
@on_virtual_loop
async def test_operator_drains_one_end_of_the_copies(end):
    async with start_upgrade() as cloud:
        host = getattr((await wait_for_idle_copies(cloud))[0], end)
        manual = ManualOperations(cloud.orchestrator)
        await cloud.orchestrator.pause(actor=ACTOR)
        await cloud.orchestrator.change_policy({"max_hosts_in_maintenance": 2}, actor=ACTOR)
        await manual.drain_host(host, actor=ACTOR)
        assert not (
            cloud.world.ledger.hosts[host].guests or cloud.world.ledger.hosts[host].incoming
        )
        await manual.uncordon_host(host, actor=ACTOR)
        await cloud.resume(max_hosts_in_maintenance=1)
        await finish_upgrade(cloud)


@on_virtual_loop
async def test_failed_copy_is_repeated_once_to_another_destination(monkeypatch):
    def fail_copies_ahead(self, move):
        return 0.5 if isinstance(self.unfinished[move.migration_id], MigrationAhead) else None

    monkeypatch.setattr(Migrator, "_draw_failure", fail_copies_ahead)
    async with start_upgrade() as cloud:
        await cloud.wait_until(cloud.list_changed_hosts, interval_s=0.1)  # The canary.
        await cloud.wait_until(lambda: list_copies(cloud))
        guest_id, host = (move := list_copies(cloud)[0].move).guest_id, move.source
        await cloud.wait_until(lambda: host in cloud.orchestrator.state.maintenances)
        moves = [item.move for item in cloud.world.migrator.finished.values()]
        destinations = [m.destination for m in moves if (m.guest_id, m.source) == (guest_id, host)]
        assert len(destinations) == len(set(destinations)) == 2
        await finish_upgrade(cloud)


def test_copies_do_not_delay_a_pool_that_needs_evictions():
    """A large guest of the pool "db" fits on no other host until that one makes room."""

    def simulate(count):
        classes = [
            {"count": 3, "memory_mib": 1024, "pool": "db"},
            {"count": 21, "memory_mib": 1024},
        ]
        large = {"name": "large", "hosts": [0, 1, 2], "memory_mib": 500, "pool": "db"}
        small = {"name": "small", "hosts": [0, 1, 2], "count": 2, "memory_mib": 50, "pool": "db"}
        guests = {"sizes": [{"memory_mib": 128, "count": 84}], "named_guests": [large, small]}
        scenario = build_scenario(
            24,
            upgrade={"max_hosts_in_maintenance": 6, "copy_ahead_hosts": count},
            fleet={"host_classes": classes},
            guests=guests,
        )
        return run_passing_simulation(scenario)[1].makespan_s

    assert simulate(4) < simulate(0)


def test_busy_guest_switches_after_the_other_copies_of_its_host():
    busy = {"name": "busy", "hosts": [5], "memory_mib": 256, "dirty_mib_per_s": 50}
    guests = {"named_guests": [busy | {"working_set_ratio": 0.3}]}
    scenario = build_scenario(8, upgrade={"copy_ahead_hosts": 1}, guests=guests)
    simulation, report = run_passing_simulation(scenario)
    starts = list_records(simulation, records.MigrationStarted)
    sizes_mib = [record.memory_mib for record in starts if record.move.source == "host-5"]
    assert sizes_mib[-1] == 256 > max(sizes_mib[:-1])
    assert report.extra["aborted_migration_count"] == 0


def test_copy_leaves_a_slow_destination_before_its_drain(monkeypatch):
    def slow_down_destination(self, migration_id, link_mib_per_s):
        if len(self.finished) >= 12 and not slow_hosts:  # The typical speed is known.
            slow_hosts.append(self.unfinished[migration_id].move.destination)
            self._network.set_capacity(slow_hosts[0], 0.5)
            asyncio.get_running_loop().call_later(100, self._network.set_capacity, *slow_hosts, 20)
        copy_ahead(self, migration_id, link_mib_per_s)

    copy_ahead, slow_hosts = Migrator.copy_ahead, []
    monkeypatch.setattr(Migrator, "copy_ahead", slow_down_destination)
    scenario = build_scenario(
        12,
        upgrade={"copy_ahead_hosts": 2},
        fleet={"reboot_duration_s": 60},
        migration={"host_mib_per_s": 20},
    )
    simulation, _ = run_passing_simulation(scenario)
    started = {record.move for record in list_records(simulation, records.MigrationStarted)}
    restarted = [
        item
        for item in simulation.world.migrator.finished.values()
        if item.state == "aborted" and item.copied_mib
    ]
    assert {item.move.destination for item in restarted} == set(slow_hosts)
    assert max(item.copied_mib for item in restarted) < 10  # Of 128.
    assert started.isdisjoint(item.move for item in restarted)


@pytest.mark.parametrize("is_announced", [True, False])
@on_virtual_loop
async def test_cloud_that_cannot_copy_ahead_drains_as_usual(monkeypatch, is_announced):
    async def find_obstacle(self):
        return "the cap is 4" * is_announced

    async def refuse_copy(self, migration_id, link_mib_per_s):
        raise BlockedError(Blocker("step_failed", migration_id, "the cap is 4"))

    monkeypatch.setattr(SimulatedDriver, "find_copy_ahead_obstacle", find_obstacle)
    monkeypatch.setattr(SimulatedDriver, "copy_ahead", refuse_copy)
    async with start_upgrade() as cloud:
        await finish_upgrade(cloud)
        (start,) = cloud.list_records(records.OperationStarted)
        assert start.plan.copy_ahead_obstacle == "the cap is 4" * is_announced
        assert bool(cloud.list_records(records.CopyAheadStarted)) != is_announced
        assert not cloud.list_pause_reasons()


def list_migrations(cloud, source):
    return [item for item in cloud.world.migrator.list_migrations(()) if item.move.source == source]


def list_idle_flags(cloud, source):
    return [getattr(item, "is_idle", False) for item in list_migrations(cloud, source)]


async def wait_for_next_host(cloud):
    hosts = asyncio.Queue()

    def add_host(event):
        if isinstance(getattr(event, "record", None), records.CopyAheadStarted):
            hosts.put_nowait(event.record.node)

    cloud.world.event_listeners.append(add_host)
    return await hosts.get()


STAGES = {
    "recorded": lambda cloud, host: True,
    "reserved": list_migrations,
    "copying": lambda cloud, host: any(item.copied_mib for item in list_migrations(cloud, host)),
    "partly idle": lambda cloud, host: any(list_idle_flags(cloud, host)),
    "idle": lambda cloud, host: set(list_idle_flags(cloud, host)) == {True},
    "admitted": lambda cloud, host: host in cloud.orchestrator.state.maintenances,
    "cordoned": lambda cloud, host: cloud.world.ledger.hosts[host].cordons,
    "started": lambda cloud, host: any(m.state == "running" for m in list_migrations(cloud, host)),
}


@pytest.mark.parametrize("victim", ["leader", "source", "destination"])
@pytest.mark.parametrize("stage", STAGES)
@on_virtual_loop
async def test_loss_at_each_stage(unreachable_hosts, stage, victim):  # noqa: F811
    """A lost host returns after 2 minutes. Until then none of its started migrations ends."""
    async with start_upgrade(max_deferred_hosts=1) as cloud:
        await cloud.wait_until(lambda: cloud.list_changed_hosts(), interval_s=1)  # The canary.
        source = await wait_for_next_host(cloud)
        is_short = stage in ("reserved", "admitted", "cordoned")
        await cloud.wait_until(
            lambda: STAGES[stage](cloud, source), interval_s=0.002 if is_short else 0.05
        )
        if victim == "leader":
            cloud.leaders.kill()
        else:
            await cloud.wait_until(lambda: list_migrations(cloud, source), interval_s=0.002)
            unreachable_hosts.add(host := getattr(list_migrations(cloud, source)[0].move, victim))
            cloud.stop_component(host, "compute_agent")
            cloud.world.migrator.fail_migrations(host)
            await asyncio.sleep(120)
            unreachable_hosts.clear()
            cloud.continue_components(host)
        await finish_upgrade(cloud)


@on_virtual_loop
async def test_destination_that_stays_lost_holds_only_its_sources(unreachable_hosts):  # noqa: F811
    async with start_upgrade(max_deferred_hosts=1) as cloud:
        await cloud.wait_until(cloud.list_changed_hosts, interval_s=1)
        source = await wait_for_next_host(cloud)
        await cloud.wait_until(lambda: STAGES["idle"](cloud, source))
        unreachable_hosts.add(destination := list_migrations(cloud, source)[0].move.destination)
        cloud.stop_component(destination, "compute_agent")
        await asyncio.sleep(1200)
        assert set(cloud.list_changed_hosts("1")) - {destination} == {source}
        starts = cloud.list_records(records.CopyAheadStarted)
        assert [record.node for record in starts].count(source) == 1
        unreachable_hosts.clear()
        cloud.continue_components(destination)
        await finish_upgrade(cloud)


def test_policy_without_copy_ahead_stays_readable_by_the_previous_release():
    assert "copy_ahead_hosts" not in msgspec.to_builtins(Policy())
    assert get_format_version(records.PolicyChanged(Policy(copy_ahead_hosts=0), 0)) == 4
