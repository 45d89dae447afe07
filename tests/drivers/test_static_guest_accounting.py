"""The static driver accounts for every guest, and never takes unknown guests for none."""

import time
from types import SimpleNamespace

import msgspec
import pytest

from hitless.drivers.static.guests import audit as audit_module
from hitless.drivers.static.guests import hosts as hosts_module
from hitless.drivers.static.guests import migrations as migrations_module
from hitless.orchestrator.driver import (
    BlockedError,
    IncompleteGuestIds,
    LostMigration,
    Move,
    ReservationRefusedError,
    UnlistedHost,
)
from hitless.orchestrator.model.records import MigrationStarted
from hitless.orchestrator.planning.drain import evacuation
from hitless.orchestrator.runtime.manual import ManualOperations
from tests.drivers.hypervisor_mock import Hypervisor
from tests.drivers.static_fleet import NAMES
from tests.drivers.test_static import POLICY
from tests.drivers.test_static_guests import start_move, wait_for_outcome
from tests.support.waiting import wait_until

pytestmark = pytest.mark.timeout(180)
COPY = {"id": "guest", "memory_mib": 64}


@pytest.fixture
def clock(monkeypatch):
    """Adds `offset_s` to the time of the listings and of the migrations' deadlines."""
    clock = SimpleNamespace(offset_s=0, monotonic=lambda: time.monotonic() + clock.offset_s)
    for module in (audit_module, hosts_module, migrations_module):
        monkeypatch.setattr(module, "time", clock)
    return clock


async def wait_for_blocker(orchestrator, text):
    def find_blockers():
        status = orchestrator.get_status()
        return status.state == "paused" and [b for b in status.blockers if text in b.detail]

    return (await wait_until(find_blockers, timeout_s=90))[0]


async def test_drain_of_an_unlisted_host_fails_until_its_listing_works(fleet, start_orchestrator):
    hypervisor = Hypervisor(fleet, "switch")
    hypervisor.add_guest("guest", "node-0")
    hypervisor.set_defect("list", "node-0", "fail")
    manual = ManualOperations(await start_orchestrator(await fleet.create_driver(1)))
    with pytest.raises(BlockedError, match=r"its guests are unknown: guests\.list.* no connection"):
        await manual.drain_host("node-0", actor="test")
    hypervisor.set_defect("list", "node-0", None)
    await manual.drain_host("node-0", actor="test")
    assert hypervisor.list_guests("node-1") == ["guest"]


async def test_cordoned_host_without_a_listing_is_not_switched_in_place(fleet, start_orchestrator):
    hypervisor = Hypervisor(fleet, "switch")
    hypervisor.add_guest("guest", "node-0", survives_switch=False)
    hypervisor.set_defect("list", "node-0", "fail")
    orchestrator = await start_orchestrator(await fleet.create_driver(1))
    await ManualOperations(orchestrator).cordon_host("node-0", actor="test")
    policy = msgspec.structs.replace(POLICY, canary_hosts=("node-0",))
    await orchestrator.apply("2", policy, actor="test")
    assert (await wait_for_blocker(orchestrator, "its guests are unknown")).subject == "node-0"
    assert (await fleet.list_releases())[0] == "1"


async def test_deferred_host_without_a_listing_blocks_no_other_host(fleet, start_orchestrator):
    Hypervisor(fleet).set_defect("list", "node-1", "fail")
    orchestrator = await start_orchestrator(await fleet.create_driver(1))
    await ManualOperations(orchestrator).defer_host("node-1", deferred=True, actor="test")
    await orchestrator.apply("2", POLICY, actor="test")
    await wait_until(lambda: "node-0" in orchestrator.state.operation.completed_hosts, timeout_s=90)


async def test_expired_listing_or_failure_is_not_returned(fleet, elect_leader, clock):
    hypervisor, driver = Hypervisor(fleet, max_age_s=1000), await elect_leader()
    hypervisor.set_defect("list", "node-1", "fail")
    assert isinstance((await driver.list_hosts({}))["node-1"], UnlistedHost)
    hypervisor.set_defect("list", "node-1", None)
    for name in NAMES:
        hypervisor.add_guest(name, name)
    clock.offset_s = 1001
    assert [len(host.guests) for host in (await driver.list_hosts({})).values()] == [1, 1]


@pytest.mark.parametrize("is_listed", [True, False])
async def test_removal_names_the_guests_or_says_that_they_are_unknown(
    fleet, elect_leader, is_listed
):
    hypervisor = Hypervisor(fleet)
    hypervisor.add_guest("guest", "node-1")
    hypervisor.set_defect("list", "node-1", None if is_listed else "fail")
    await elect_leader()
    fleet.write_inventory(["node-0"])
    for powered_off in (False, True):
        guest_ids = await (await elect_leader()).remove_host("node-1", powered_off=powered_off)
        assert guest_ids == ["guest"] * is_listed
        assert isinstance(guest_ids, IncompleteGuestIds) != is_listed


async def test_reservation_lists_the_rack_of_its_destination_again(fleet, elect_leader):
    hypervisor, group = Hypervisor(fleet), {"group": "database", "group_scope": "rack"}
    inventory = msgspec.toml.decode(fleet.inventory_path.read_bytes())
    inventory["nodes"].append({"name": "node-2", "role": "host", "agent_address": "127.0.0.1:1"})
    for node, rack in zip(inventory["nodes"], "abb", strict=True):
        node["rack"] = rack
    fleet.inventory_path.write_bytes(msgspec.toml.encode(inventory))
    move, driver = await hypervisor.create_move(**group), await elect_leader()
    await driver.list_hosts({})
    hypervisor.set_defect("list", "node-2", "fail")
    with pytest.raises(ReservationRefusedError, match="may have a guest on node-2"):
        await driver.reserve([move], cordon=None, owner="upgrade")
    hypervisor.set_defect("list", "node-2", None)
    assert await driver.get_host("node-2")
    hypervisor.add_guest("other", "node-2", **group)
    assert not await driver.reserve([move], cordon=None, owner="upgrade")


async def test_lost_guest_pauses_the_upgrade_until_a_resume(fleet, start_orchestrator):
    hypervisor = Hypervisor(fleet, "lose")
    hypervisor.add_guest("guest", "node-0", survives_switch=False)
    with hypervisor.edit() as state:
        state["observation"] = {"detail": "the destination crashed"}
    orchestrator = await start_orchestrator(await fleet.create_driver(1))
    await orchestrator.apply("2", POLICY, actor="test")
    blocker = await wait_for_blocker(orchestrator, "guest guest was lost")
    assert "the destination crashed" in blocker.detail
    assert orchestrator.get_status().needs_resume
    assert (await fleet.list_releases())[0] == "1"
    await orchestrator.resume(actor="test")
    await wait_until(lambda: orchestrator.get_status().state == "ready_to_finalize", timeout_s=90)


async def test_lost_guest_fails_a_manual_drain(fleet, start_orchestrator):
    Hypervisor(fleet, "lose").add_guest("guest", "node-0")
    manual = ManualOperations(await start_orchestrator(await fleet.create_driver(1)))
    with pytest.raises(BlockedError, match="guest guest was lost in its migration from node-0"):
        await manual.drain_host("node-0", actor="test")


async def test_guest_that_an_interrupted_drain_has_lost_fails_its_repeat(fleet, start_orchestrator):
    move, driver = await Hypervisor(fleet, "lose").create_move(), await fleet.create_driver(1)
    orchestrator = await start_orchestrator(driver)
    await wait_until(lambda: not orchestrator.executor.jobs._may_have_orphans, timeout_s=60)
    await start_move(driver, move)
    await orchestrator.environment.recorder.record(MigrationStarted(move, 64))
    await wait_until(lambda: not orchestrator.state.migrations, timeout_s=60)
    with pytest.raises(BlockedError, match="guest guest was lost"):
        await ManualOperations(orchestrator).drain_host("node-0", actor="test")


@pytest.mark.parametrize("reason", ["failed", "stopped"])
async def test_next_leader_knows_whether_the_guest_was_lost(fleet, elect_leader, reason):
    hypervisor = Hypervisor(fleet, "lose")
    with hypervisor.edit() as state:
        state["observation"] = {"reason": reason}
    move, driver = await hypervisor.create_move(), await elect_leader()
    await start_move(driver, move)
    await wait_for_outcome(driver, move)
    migration = await wait_for_outcome(await elect_leader(), move)
    assert isinstance(migration, LostMigration) == (reason == "failed")


@pytest.mark.parametrize("fields", [{}, {"persistent": True}, {"persistent": False}])
async def test_observe_gets_the_persistent_flag_only_if_it_was_listed(fleet, elect_leader, fields):
    hypervisor = Hypervisor(fleet, "lose")
    move, driver = await hypervisor.create_move(**fields), await elect_leader()
    await start_move(driver, move)
    await wait_for_outcome(driver, move)
    with hypervisor.edit() as state:
        assert state["requests"]["observe"] == state["requests"]["start"] | fields


async def test_guest_that_stops_before_its_start_is_not_lost(fleet, elect_leader):
    hypervisor = Hypervisor(fleet)
    move, driver = await hypervisor.create_move(), await elect_leader()
    assert await driver.reserve([move], cordon=None, owner="upgrade")
    with hypervisor.edit() as state:
        state["guests"].clear()
    await driver.start_migration(move.migration_id, 100, 0)
    [migration] = await driver.list_migrations([move.migration_id])
    assert (migration.reason, isinstance(migration, LostMigration)) == ("cancelled", False)


async def test_guest_that_stops_during_a_drain_keeps_no_reservation(fleet, start_orchestrator):
    hypervisor, driver = Hypervisor(fleet, "switch"), await fleet.create_driver(1)
    hypervisor.add_guest("guest", "node-0")
    reserve = driver.reserve

    async def reserve_and_stop_guest(moves, **keywords):
        is_reserved = await reserve(moves, **keywords)
        with hypervisor.edit() as state:
            state["guests"].clear()
        return is_reserved

    driver.reserve = reserve_and_stop_guest
    await ManualOperations(await start_orchestrator(driver)).drain_host("node-0", actor="test")
    assert await driver.list_migrations() == []


async def test_guest_on_two_hosts_blocks_the_checks_and_its_migration(fleet, elect_leader):
    hypervisor = Hypervisor(fleet)
    move, driver = await hypervisor.create_move(), await elect_leader()
    await driver.list_hosts({})
    hypervisor.extend_listing("node-1", guests=[COPY])
    [blocker] = await driver.check_node("node-1", b"")
    assert "guest guest runs on node-0 and node-1 at once" in blocker.detail
    assert await driver.check_cloud() == [blocker]
    with pytest.raises(BlockedError, match="at once"):
        await driver.reserve([move], cordon=None, owner="upgrade")


async def test_guest_that_has_moved_or_is_moving_is_no_duplicate(fleet, elect_leader):
    hypervisor = Hypervisor(fleet)
    move, driver = await hypervisor.create_move(), await elect_leader()
    await driver.list_hosts({})
    hypervisor.add_guest("guest", "node-1")
    assert await driver.check_node("node-1", b"") == []
    await start_move(driver, Move("back", "guest", move.destination, move.source))
    assert await driver.check_node("node-0", b"") == await driver.check_cloud() == []


async def test_reboot_that_would_start_a_second_copy_is_refused(fleet, elect_leader):
    hypervisor, driver = Hypervisor(fleet), await elect_leader()
    hypervisor.extend_listing("node-0", stopped_guests=[{"id": "guest", "starts_at_boot": True}])
    await driver.prepare_reboot("node-0")
    hypervisor.add_guest("guest", "node-1")
    with pytest.raises(BlockedError, match="would start guest guest, which runs on node-1"):
        await driver.prepare_reboot("node-0")
    hypervisor.set_defect("list", "node-1", "fail")
    with pytest.raises(BlockedError, match="which may run on node-1"):
        await (await elect_leader()).prepare_reboot("node-0")


@pytest.mark.parametrize("owner", ["operator", "upgrade"])
async def test_outdated_listing_permits_no_boot_of_a_guest(fleet, elect_leader, owner):
    hypervisor, driver = Hypervisor(fleet), await elect_leader()
    hypervisor.extend_listing("node-0", stopped_guests=[{"id": "guest", "starts_at_boot": True}])
    await driver.restore_cordons({"node-1": frozenset([owner])})
    await driver.list_hosts({})
    hypervisor.set_defect("list", "node-1", "fail")
    with pytest.raises(BlockedError, match="which may run on node-1"):
        await driver.prepare_reboot("node-0")


async def test_rebooting_host_blocks_only_the_guests_that_its_boot_starts(fleet, elect_leader):
    hypervisor, driver = Hypervisor(fleet), await elect_leader()
    hypervisor.extend_listing("node-1", stopped_guests=[{"id": "guest", "starts_at_boot": True}])
    await driver.restore_cordons({"node-1": frozenset(["upgrade"])})
    for _ in range(2):
        await driver.prepare_reboot("node-1")
    hypervisor.set_defect("list", "node-1", "fail")
    hypervisor.extend_listing("node-0", stopped_guests=[{"id": "guest", "starts_at_boot": True}])
    with pytest.raises(BlockedError, match="also starts at the boot of node-1"):
        await driver.prepare_reboot("node-0")
    hypervisor.extend_listing("node-0", stopped_guests=[{"id": "other", "starts_at_boot": True}])
    await driver.prepare_reboot("node-0")
    await driver.uncordon("node-1", "upgrade")
    await driver.restore_cordons({"node-1": frozenset(["upgrade"])})
    with pytest.raises(BlockedError, match="which may run on node-1"):
        await driver.prepare_reboot("node-0")


async def migrate_and_stop_guest(hypervisor, elect_leader):
    move, driver = await hypervisor.create_move(), await elect_leader()
    await start_move(driver, move)
    await wait_for_outcome(driver, move)
    with hypervisor.edit() as state:
        state["guests"].clear()
    return driver


@pytest.mark.parametrize("starts_at_boot", [True, False])
async def test_reboot_does_not_erase_a_crash(fleet, elect_leader, clock, starts_at_boot):
    hypervisor = Hypervisor(fleet, "switch")
    driver = await migrate_and_stop_guest(hypervisor, elect_leader)
    crashed = {"id": "guest", "has_crashed": True, "starts_at_boot": starts_at_boot}
    hypervisor.extend_listing("node-1", stopped_guests=[crashed])
    await driver.prepare_reboot("node-1")
    hypervisor.extend_listing("node-1", stopped_guests=[])
    if starts_at_boot:
        hypervisor.add_guest("guest", "node-1")
    await driver.get_host("node-1")
    [blocker] = await driver.check_cloud()
    assert "has crashed on node-1" in blocker.detail
    clock.offset_s = 61
    assert len(await driver.check_cloud()) == (0 if starts_at_boot else 1)
    hypervisor.add_guest("guest", "node-1")
    await driver.get_host("node-1")
    assert await driver.check_cloud() == []


async def test_guest_that_crashes_after_its_migration_is_named(fleet, elect_leader):
    hypervisor = Hypervisor(fleet, "switch")
    driver = await migrate_and_stop_guest(hypervisor, elect_leader)
    crashed = [{"id": name, "has_crashed": True} for name in ("guest", "unrelated")]
    hypervisor.extend_listing("node-1", stopped_guests=crashed)
    await driver.get_host("node-1")
    [blocker] = await driver.check_cloud()
    assert blocker.detail == "guest guest has crashed on node-1 soon after its migration"


@pytest.mark.parametrize("starts_late", [True, False])
async def test_killed_start_keeps_its_reservation_for_another_timeout(
    fleet, elect_leader, clock, starts_late
):
    hypervisor = Hypervisor(fleet, "switch", start=["sh", "-c", "kill -9 $$"], timeout_s=1000)
    move, driver = await hypervisor.create_move(), await elect_leader()
    await start_move(driver, move)

    async def has_observed():
        await driver.list_migrations()
        return driver._migrations._start_deadlines

    await wait_until(has_observed, timeout_s=60)
    if starts_late:
        hypervisor.add_guest("guest", "node-1")
    else:
        clock.offset_s = 1001
    migration = await wait_for_outcome(driver, move)
    expected = ("completed", "") if starts_late else ("aborted", "failed")
    assert (migration.state, migration.reason) == expected


async def test_migration_without_a_measured_rate_is_blocked_by_its_cause(
    fleet, start_orchestrator, monkeypatch
):
    monkeypatch.setattr(evacuation, "QUIET_WAIT_S", 0)
    hypervisor = Hypervisor(fleet, "abort")
    hypervisor.add_guest("guest", "node-0")
    with hypervisor.edit() as state:
        state["observation"] = {"reason": "not_converging", "detail": "it copies forever"}
    manual = ManualOperations(await start_orchestrator(await fleet.create_driver(1)))
    with pytest.raises(BlockedError, match="was aborted: it copies forever"):
        await manual.drain_host("node-0", actor="test")
