"""The static driver drains hosts through the commands of the inventory's `[guests]` table."""

import asyncio
import contextlib
import json
import sys
from pathlib import Path

import pytest

from hitless.drivers.discovery import load_driver_factory
from hitless.drivers.static.config import GuestCommands
from hitless.drivers.static.guests.commands import CommandError, CommandRunner, Listing
from hitless.orchestrator.driver import BlockedError, Move
from hitless.protocol.configuration import ConfigurationError
from tests.drivers.hypervisor_mock import Hypervisor
from tests.drivers.static_fleet import NAMES, REBOOT
from tests.drivers.test_static import POLICY, wait_for_state
from tests.support.waiting import wait_until

pytestmark = pytest.mark.timeout(120)
HOSTILE_ID = "a b; $(touch injected) `id` '\" {node} --help\né"


async def start_move(driver, move):
    assert await driver.reserve([move], cordon=move.source, owner="upgrade")
    await driver.start_migration(move.migration_id, 100, 0)


async def wait_for_outcome(driver, move):
    async def find_finished():
        [migration] = await driver.list_migrations([move.migration_id])
        return migration.state in ("completed", "aborted") and migration

    return await wait_until(find_finished, timeout_s=30)


@pytest.mark.parametrize("keeps_running", [False, True])
async def test_each_host_is_empty_at_its_reboot(fleet, start_orchestrator, keeps_running):
    hypervisor = Hypervisor(fleet, "switch", keeps_running=keeps_running)
    guests = {HOSTILE_ID: "node-0", "second": "node-0", "third": "node-1"}
    for guest_id, host in guests.items():
        hypervisor.add_guest(guest_id, host)
    marker = fleet.directory / "reboot-{node}"
    fleet.add_bundle("2", upgrades_from=["1"], reboot=REBOOT | {"reboot": ["touch", str(marker)]})
    orchestrator = await start_orchestrator(await fleet.create_driver(1))
    plan = await orchestrator.create_plan("2", POLICY)
    assert {(node.name, node.guest_count) for node in plan.nodes} == {("node-0", 2), ("node-1", 1)}
    await orchestrator.apply("2", POLICY, actor="test")
    for _ in NAMES:
        [path] = await wait_until(lambda: list(fleet.directory.glob("reboot-*")), timeout_s=60)
        path.unlink()
        name = path.name.removeprefix("reboot-")
        assert hypervisor.list_guests(name) == []
        fleet.agents[name].power_off()
        (fleet.agents[name].directory / "boot_id").write_text("boot-2\n")
        await fleet.agents[name].start()
    await wait_for_state(orchestrator, "ready_to_finalize")
    assert {guest for name in NAMES for guest in hypervisor.list_guests(name)} == guests.keys()


async def test_switch_moves_only_the_guests_that_would_not_survive_it(fleet, start_orchestrator):
    hypervisor = Hypervisor(fleet, "switch")
    hypervisor.add_guest("stays", "node-0")
    hypervisor.add_guest("moves", "node-0", survives_switch=False)
    orchestrator = await start_orchestrator(await fleet.create_driver(1))
    await orchestrator.apply("2", POLICY, actor="test")
    await wait_for_state(orchestrator, "ready_to_finalize")
    with hypervisor.edit() as state:
        assert set(state["starts"]) == {"moves"}


@pytest.mark.parametrize(
    ("defect", "expected"),
    [
        ("hang", "guests.list: .* (ran for over|gave no reply in) 2 s"),
        ("fail", "guests.list: .* exited with 1: no connection"),
        ("Welcome!", "guests.list printed an invalid reply: .* b'Welcome!"),
        ('{"memory_mib": -1, "guests": []}', r"Expected `int` >= 0 - at `\$.memory_mib`"),
        ('{"memory_mib": 1}', "missing required field `guests`"),
        (
            json.dumps({"memory_mib": 1, "guests": [{"id": "a", "memory_mib": 1}] * 2}),
            "several guests have id='a'",
        ),
    ],
)
@pytest.mark.parametrize("keeps_running", [False, True])
async def test_host_without_a_listing_is_named_and_neither_reboots_nor_gets_guests(
    fleet, elect_leader, defect, expected, keeps_running
):
    hypervisor = Hypervisor(fleet, timeout_s=2, keeps_running=keeps_running)
    move, driver = await hypervisor.create_move(), await elect_leader()
    hypervisor.set_defect("list", "node-1", defect)
    await driver.list_members()
    [blocker] = await driver.check_cloud()
    assert blocker.subject == "node-1"
    with pytest.raises(BlockedError, match=expected) as caught:
        await driver.prepare_reboot("node-1")
    assert [item.reason for item in caught.value.blockers] == ["step_failed"]
    assert not await driver.reserve([move], cordon="node-0", owner="upgrade")
    hypervisor.set_defect("list", "node-1", None)

    async def has_no_blocker():
        return not await driver.check_cloud()

    await wait_until(has_no_blocker)
    assert await driver.reserve([move], cordon="node-0", owner="upgrade")


async def test_running_command_is_reused_until_it_answers_another_request():
    """It reports its process ID as the memory, and repeats its reply for the host "twice"."""
    script = """import json, os, sys
for request in map(json.loads, sys.stdin):
    reply = {"memory_mib": os.getpid(), "guests": [], "request_id": request["request_id"]}
    print((json.dumps(reply) + "\\n") * (1 + (request["host"] == "twice")), end="", flush=True)"""
    commands = GuestCommands((), *[(sys.executable, "-Sc", script)] * 4, keeps_running=True)

    async def query_pid(host):
        return (await runner.query(commands, "list", {"host": host}, Listing)).memory_mib

    with contextlib.closing(CommandRunner()) as runner:
        first_pid = await query_pid("once")
        assert await query_pid("twice") == first_pid
        with pytest.raises(CommandError, match="it has request_id=2, expected 3"):
            await query_pid("once")
        second_pid = await query_pid("once")
        assert second_pid != first_pid
    await wait_until(lambda: not any(Path(f"/proc/{n}").exists() for n in (first_pid, second_pid)))


async def test_hosts_are_listed_again_after_an_idle_period(fleet, elect_leader):
    hypervisor, driver = Hypervisor(fleet, max_age_s=0.2), await elect_leader()
    assert (await driver.list_hosts({}))["node-0"].guests == ()
    hypervisor.add_guest("new", "node-0")
    await asyncio.sleep(0.5)
    assert [guest.guest_id for guest in (await driver.list_hosts({}))["node-0"].guests] == ["new"]


async def test_guest_that_has_appeared_since_the_drain_blocks_the_reboot(fleet, elect_leader):
    hypervisor, driver = Hypervisor(fleet), await elect_leader()
    assert await driver.reserve([], cordon="node-0", owner="upgrade")
    hypervisor.add_guest("late", "node-0")
    with pytest.raises(BlockedError, match="still has 1 guests, such as late"):
        await driver.prepare_reboot("node-0")


async def test_inventory_without_the_table_hides_no_guest(fleet, elect_leader):
    Hypervisor(fleet).add_guest("guest", "node-0")
    await elect_leader()
    fleet.guest_commands = None
    fleet.write_inventory(NAMES)
    with pytest.raises(BlockedError, match="still has 1 guests"):
        await (await elect_leader()).prepare_reboot("node-0")


@pytest.mark.parametrize("fields", [{"memory_mib": 600}, {"group": "database"}])
async def test_reservations_of_one_request_count_against_each_other(fleet, elect_leader, fields):
    hypervisor = Hypervisor(fleet)
    moves = [await hypervisor.create_move(name, **fields) for name in ("first", "second")]
    driver = await elect_leader()
    assert not await driver.reserve(moves, cordon=None, owner="upgrade")
    assert await driver.reserve(moves[:1], cordon=None, owner="upgrade")
    assert not await driver.reserve(moves[1:], cordon=None, owner="upgrade")
    assert not await driver.reserve([], cordon="node-1", owner="upgrade")


async def test_failed_cordon_releases_the_reservations(fleet, elect_leader):
    move, driver = await Hypervisor(fleet).create_move(), await elect_leader()
    (fleet.directory / "failing-host.cordon").touch()
    with pytest.raises(BlockedError, match=r"host\.cordon"):
        await driver.reserve([move], cordon="node-0", owner="upgrade")
    assert await driver.list_migrations() == []


async def test_failed_start_aborts_with_its_output(fleet, elect_leader):
    hypervisor = Hypervisor(fleet)
    move, driver = await hypervisor.create_move(), await elect_leader()
    hypervisor.set_defect("start", "node-0", "fail")
    await start_move(driver, move)
    migration = await wait_for_outcome(driver, move)
    assert (migration.state, migration.reason) == ("aborted", "failed")
    assert "no connection" in migration.detail


async def test_migration_to_a_host_that_has_failed_aborts(fleet, elect_leader):
    hypervisor = Hypervisor(fleet, "abort")
    move, driver = await hypervisor.create_move(), await elect_leader()
    await start_move(driver, move)
    hypervisor.set_defect("list", "node-1", "fail")
    assert (await wait_for_outcome(driver, move)).reason == "failed"


async def test_aborted_migration_has_the_observed_reason(fleet, elect_leader):
    hypervisor = Hypervisor(fleet, "abort")
    with hypervisor.edit() as state:
        state["observation"] = {"reason": "not_converging", "detail": "30 rounds"}
    move, driver = await hypervisor.create_move(), await elect_leader()
    await start_move(driver, move)
    migration = await wait_for_outcome(driver, move)
    assert (migration.reason, migration.detail) == ("not_converging", "30 rounds")


async def test_migration_that_copies_without_an_end_is_cancelled(fleet, elect_leader):
    hypervisor = Hypervisor(fleet)
    with hypervisor.edit() as state:
        state["observation"] = {"copied_mib": 257}
    move, driver = await hypervisor.create_move(memory_mib=64), await elect_leader()
    await start_move(driver, move)
    assert (await wait_for_outcome(driver, move)).reason == "not_converging"


async def test_next_leader_repeats_a_failed_cancellation(fleet, elect_leader):
    hypervisor = Hypervisor(fleet)
    move, driver = await hypervisor.create_move(), await elect_leader()
    await start_move(driver, move)
    hypervisor.set_defect("cancel", "node-0", "fail")
    await driver.cancel_migration(move.migration_id)
    [blocker] = await wait_until(driver.check_cloud)
    assert "the migration of guest: guests.cancel" in blocker.detail
    hypervisor.set_defect("cancel", "node-0", None)
    assert (await wait_for_outcome(await elect_leader(), move)).reason == "cancelled"
    assert hypervisor.list_guests("node-0") == ["guest"]


async def test_hung_observation_delays_no_other_migration(fleet, elect_leader):
    hypervisor = Hypervisor(fleet, "switch")
    hung, driver = await hypervisor.create_move(), await elect_leader()
    hypervisor.add_guest("other", "node-1")
    hypervisor.set_defect("observe", "node-0", "hang")
    other = Move("other", "other", "node-1", "node-0")
    assert await driver.reserve([hung, other], cordon=None, owner="upgrade")
    for move in (hung, other):
        await driver.start_migration(move.migration_id, 100, 0)

    async def list_unfinished_moves():
        return [item.move for item in await driver.list_migrations()]

    async with asyncio.timeout(15):  # The command's timeout is 20 s.
        while await list_unfinished_moves() != [hung]:
            await driver.wait_for_change(0.1)


async def test_start_of_a_lost_leader_is_not_repeated_and_aborts_after_its_timeout(
    fleet, elect_leader
):
    hypervisor = Hypervisor(fleet, timeout_s=3)
    move, driver = await hypervisor.create_move(), await elect_leader()
    hypervisor.set_defect("start", "node-0", "hang")
    task = asyncio.create_task(start_move(driver, move))
    await wait_until(lambda: driver._migrations._tasks)
    await driver.close()
    await asyncio.wait([task])
    hypervisor.set_defect("start", "node-0", None)
    successor = await elect_leader()
    await successor.start_migration(move.migration_id, 100, 0)
    assert [item.state for item in await successor.list_migrations()] == ["running"]
    assert (await wait_for_outcome(successor, move)).reason == "cancelled"
    with hypervisor.edit() as state:
        assert state["starts"] == []


async def test_role_with_guests_must_run_guests(fleet, elect_leader):
    Hypervisor(fleet)
    bundle = fleet.add_bundle("2", roles=[{"name": "host"}], commands=[], schema_steps=[])
    [problem] = await (await elect_leader()).find_release_problems(bundle)
    assert "host needs runs_guests = true, since the inventory" in problem


async def test_misspelled_role_is_refused(fleet):
    Hypervisor(fleet, roles=["hots"])
    with pytest.raises(ConfigurationError, match=r"guests\.roles has 'hots'"):
        load_driver_factory(fleet.driver_table)
