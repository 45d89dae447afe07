"""The static driver's database is lost, and the nodes' headers tell what followed the backup."""

import asyncio
import contextlib
import random
import shutil
import signal
from pathlib import Path

import msgspec
import pytest

from hitless.database.client import Database
from hitless.drivers.adapter import DriverAdapter
from hitless.orchestrator.driver import BlockedError
from hitless.orchestrator.model.clock import SystemClock
from hitless.orchestrator.model.errors import RefusedError
from hitless.orchestrator.model.policy import Policy
from hitless.orchestrator.model.records import ManualCommand
from hitless.orchestrator.planning.drain.planner import create_planner
from hitless.orchestrator.runtime.core import Orchestrator
from hitless.orchestrator.runtime.manual import ManualOperations
from hitless.orchestrator.runtime.recovery import exchange, supervisor
from hitless.protocol.headers import FleetHeader, Header, NodeHeader, Position
from hitless.protocol.node_api import StaleEpochError
from hitless.server.leadership.election import Candidate
from hitless.server.storage import backup as backups
from hitless.server.storage.store import JournalStore, PostgresJournal
from tests.drivers.static_fleet import NodeRouter
from tests.drivers.test_static import POLICY
from tests.formats.test_stored import STORED_DIRECTORY
from tests.support.waiting import wait_until

pytestmark = pytest.mark.timeout(120)
STEPS = {"expand": "expand", "migrate": "migrate", "drop": "contract", "rename": "contract"}


class Server:
    def __init__(self, fleet, postgres_server):
        self._fleet = fleet
        self._postgres_server = postgres_server
        self.epoch = 0
        self.stack = contextlib.AsyncExitStack()

    async def open_database(self):
        self.database = Database(self._fleet.database_config)
        self.stack.push_async_callback(self.database.close)
        self.store = JournalStore(self.database)
        await self.store.create_tables()

    async def start(self):
        candidate = Candidate(self.database, "server")  # A server's epoch is the Unix time.
        epoch = self.epoch = await candidate.win_election(lambda: self.epoch + 1)
        await self.store.record_restore(epoch, 0)
        driver = DriverAdapter(await self._fleet.create_driver(epoch))
        self.stack.push_async_callback(driver.close)
        self.leader = Orchestrator(
            clock=SystemClock(),
            journal=PostgresJournal(self.store, epoch),
            driver=driver,
            nodes=NodeRouter(self._fleet.agents, epoch),
            bundles=self._fleet.bundles,
            create_drain_planner=create_planner,
        )
        self._fleet.schema_table = self.leader.recovery
        task = self.task = asyncio.create_task(self.leader.run())
        self.stack.push_async_callback(asyncio.wait, [task])
        self.stack.callback(task.cancel)
        self.manual = ManualOperations(self.leader)
        ready = asyncio.create_task(self.leader.wait_until_ready())
        await asyncio.wait([ready, task], return_when=asyncio.FIRST_COMPLETED)
        ready.cancel()

    async def stop(self):
        """Also wait for the headers in flight, so that a test can replace their files."""
        await self.stack.aclose()
        for name, agent in self._fleet.agents.items():
            await agent.create_client(self.epoch + 1).load_header(name)

    async def create_backup(self):
        return await backups.fetch_backup(self.database)

    async def lose_database(self, backup):
        """Start again on a new database, which stays empty without a `backup`."""
        await self.stack.aclose()
        self._fleet.database_config = self._postgres_server.create_database()
        await self.open_database()
        if backup:
            lease = await self.store.get_lease()
            await backups.restore_backup(self.database, backup, lease, backup.documents)
        await self.start()

    async def restore_backup(self, backup):
        """As `hitless journal restore` does, into the present database."""
        await self.stack.aclose()
        await self.open_database()
        current, lease = await self.create_backup(), await self.store.get_lease()
        documents = backup.select_documents(current, {}, is_restore_pending=False)
        replaced = backup.build_replaced_header(current)
        await backups.restore_backup(self.database, backup, lease, documents, replaced)
        await self.start()

    async def restart(self):
        await self.stack.aclose()
        await self.open_database()
        await self.start()

    async def wait_for_end_of_term(self):
        with pytest.raises(StaleEpochError):
            await asyncio.wait_for(self.task, 60)

    async def return_old_disk(self, backup):
        """The database has the content of `backup`, and no sign of a restore."""
        await self.stack.aclose()
        await self.open_database()
        lease = await self.store.get_lease()
        await backups.restore_backup(self.database, backup, lease, backup.documents)
        await self.database.execute("UPDATE restore_marker SET transaction_id = DEFAULT")
        await self.start()

    async def wait_for_recovery(self):
        await wait_until(lambda: self.leader.recovery.is_writable, timeout_s=60)

    async def get_contracted(self):
        return (await self.leader.environment.driver.get_version()).contracted

    async def wait_for_state(self, state):
        await wait_until(lambda: self.leader.get_status().state == state, timeout_s=60)
        await self.wait_for_headers()

    async def wait_for_headers(self):
        """No effect follows a pause or an operation's end, so a header gets it a little later."""
        if self.leader.recovery.is_writable:
            with contextlib.suppress(BlockedError):
                await self.leader.recovery.publish_runs()

    async def apply(self, state, *, finalize=False):
        await self.leader.apply("2", Policy(soak_s=0, finalize=finalize), actor="test")
        await self.wait_for_state(state)

    async def roll_back(self):
        await self.leader.roll_back(POLICY, actor="test")
        await self.wait_for_state("rolled_back")

    async def get_cordons(self):
        return {host.name: host.cordons for host in await self.manual.list_hosts()}


@pytest.fixture
async def server(fleet, postgres_server, monkeypatch):
    for module in (exchange, supervisor):
        monkeypatch.setattr(module, "RETRY_INTERVAL_S", 0.2)

    def build_step(name, phase):
        script = f"cd {fleet.directory}; echo {name} >>{{node}}/events; [ ! -e failing-{name} ]"
        return {"name": name, "phase": phase, "role": "host", "command": ["sh", "-c", script]}

    steps = [build_step(*item) for item in STEPS.items()]
    fleet.add_bundle("2", upgrades_from=["1"], schema_steps=steps)
    async with (server := Server(fleet, postgres_server)).stack:
        await server.open_database()
        await server.start()
        await server.wait_for_recovery()
        await server.leader.stage("2", actor="test")
        yield server


def get_header_path(fleet, node):
    return Path(fleet.agents[node].config.state_directory, "header.json")


def read_header(fleet, node):
    path = get_header_path(fleet, node)
    return msgspec.json.decode(path.read_bytes(), type=Header) if path.exists() else None


def delete_headers(fleet):
    for node in fleet.agents:
        get_header_path(fleet, node).unlink(missing_ok=True)


def write_foreign_header(fleet, node):
    """That of a fleet which has finalized release 2, and has cordoned `node`."""
    own = NodeHeader(frozenset(["operator"]))
    header = Header(1, Position(1, 1 << 40), FleetHeader("staging", "2"), own)
    get_header_path(fleet, node).write_bytes(msgspec.json.encode(header))


def copy_replicas(fleet, node, name):
    get_header_path(fleet, node).unlink(missing_ok=True)
    directory = fleet.agents[node].config.state_directory
    shutil.copytree(STORED_DIRECTORY / f"replicas-1-{name}", directory, dirs_exist_ok=True)


def count_step_runs(fleet):
    return [fleet.count_runs(name) for name in STEPS]


@pytest.mark.parametrize("backup_time", ["start", "hold", None])
async def test_finalized_upgrade_is_neither_repeated_nor_rolled_back(fleet, server, backup_time):
    backups = {"start": await server.create_backup()}
    await server.apply("ready_to_finalize")
    backups["hold"] = await server.create_backup()
    await server.leader.finalize(actor="test")
    await server.wait_for_state("finalized")
    await server.lose_database(backups.get(backup_time))
    await server.wait_for_recovery()
    await server.wait_for_state("finalized" if backup_time == "hold" else "idle")
    assert (await server.leader.environment.driver.get_version()).contracted == "2"
    with pytest.raises(RefusedError, match="cannot roll back"):
        await server.roll_back()
    assert count_step_runs(fleet) == [1, 1, 1, 1]


async def test_unfinished_contract_goes_on_with_its_failed_step(fleet, server):
    backup = await server.create_backup()
    (fleet.directory / "failing-rename").touch()
    await server.apply("paused", finalize=True)
    await server.lose_database(backup)
    await server.wait_for_recovery()
    assert (server.leader.get_status().state, count_step_runs(fleet)) == ("paused", [1, 1, 1, 1])
    (fleet.directory / "failing-rename").unlink()

    async def resume_until_finalized():
        """The header may predate the failure, which the first attempt then only reports."""
        with contextlib.suppress(RefusedError):
            await server.leader.resume(actor="test")
        return server.leader.get_status().state == "finalized"

    await wait_until(resume_until_finalized, timeout_s=60)
    assert count_step_runs(fleet) == [1, 1, 1, 2]


@pytest.mark.parametrize("is_rolled_back", [False, True])
async def test_expansion_that_no_node_shows_is_undone_once(fleet, server, is_rolled_back):
    backup = await server.create_backup()
    (fleet.directory / "failing-expand").touch()
    await server.apply("paused")
    if is_rolled_back:
        backup = await server.create_backup()
        await server.roll_back()
    await server.lose_database(backup)
    await server.wait_for_recovery()
    await server.wait_for_state("rolled_back" if is_rolled_back else "paused")
    await server.roll_back()
    assert (fleet.count_runs("expand"), fleet.count_runs("expand.undo")) == (1, 1)


async def test_hold_can_still_be_rolled_back_with_its_undo(fleet, server):
    backup = await server.create_backup()
    await server.apply("ready_to_finalize")
    await server.lose_database(backup)
    await server.wait_for_recovery()
    await server.roll_back()
    assert (await fleet.list_releases(), await fleet.count_expansions()) == (["1", "1"], 0)


@pytest.mark.parametrize("has_backup", [False, True])
async def test_without_headers_no_step_is_repeated(fleet, server, has_backup):
    backup = await server.create_backup() if has_backup else None
    await server.apply("finalized", finalize=True)
    await server.stop()
    delete_headers(fleet)
    await server.lose_database(backup)
    await server.wait_for_state("paused")
    assert "no header shows which schema steps" in server.leader.get_status().blockers[0].detail
    with pytest.raises(BlockedError, match=r"the nodes run \['2'\]"):
        await server.leader.apply("2", POLICY, actor="test")
    with pytest.raises(RefusedError, match="cannot roll back"):
        await server.roll_back()
    fleet.driver_table["initial_release"] = "2"
    await server.lose_database(None)
    await server.wait_for_recovery()
    assert (server.leader.get_status().state, count_step_runs(fleet)) == ("idle", [1, 1, 1, 1])


async def test_without_headers_the_pause_says_that_the_steps_are_unknown(fleet, server):
    await server.apply("ready_to_finalize")
    backup = await server.create_backup()
    await server.stop()
    delete_headers(fleet)
    await server.lose_database(backup)
    await server.wait_for_recovery()
    with pytest.raises(RefusedError, match="commit_contract may have run unrecorded"):
        await server.roll_back()
    status = server.leader.get_status()
    assert (status.needs_resume, status.can_roll_back) == (True, False)
    assert "any schema step may have run" in status.blockers[0].detail


async def test_node_with_an_empty_disk_reopens_no_rollback(fleet, server):
    backup = await server.create_backup()
    await server.apply("finalized", finalize=True)
    await server.stop()
    (agent := fleet.agents["node-0"]).power_off()
    shutil.rmtree(agent.config.state_directory)
    await agent.start()
    await server.lose_database(backup)
    await server.wait_for_recovery()
    assert (server.leader.get_status().state, count_step_runs(fleet)) == ("idle", [1, 1, 1, 1])


async def test_cordons_are_recovered_once_every_node_answers(fleet, server):
    await server.manual.cordon_host("node-0", actor="test")
    backup = await server.create_backup()
    await server.manual.uncordon_host("node-0", actor="test")
    await server.manual.cordon_host("node-1", actor="test")
    fleet.agents["node-1"].kill_agent()
    await server.lose_database(backup)
    await server.wait_for_state("paused")
    with pytest.raises(BlockedError, match="node-1"):
        await server.leader.apply("2", POLICY, actor="test")
    await fleet.agents["node-1"].start()
    await server.wait_for_recovery()
    assert await server.get_cordons() == {"node-0": (), "node-1": ("operator",)}


async def cordon_for_lost_maintenance(server, node, owner):
    await server.leader.stage("2", actor="test")  # A cordon follows a journal entry.
    await server.leader.environment.driver.cordon(node, owner)


async def test_node_of_a_lost_maintenance_is_checked_and_uncordoned(fleet, server):
    backup = await server.create_backup()
    await cordon_for_lost_maintenance(server, "node-0", "upgrade")
    await server.lose_database(backup)
    await server.wait_for_recovery()
    assert fleet.list_events("node-0")[-2:] == ["1 host.check", "1 host.uncordon"]


async def test_restore_after_a_start_on_an_empty_database_has_the_backups_state(fleet, server):
    await server.apply("finalized", finalize=True)
    await server.manual.cordon_host("node-1", actor="test")
    backup = await server.create_backup()
    await server.lose_database(None)
    await server.wait_for_recovery()
    await server.restore_backup(backup)
    await server.wait_for_recovery()
    assert (await server.get_cordons())["node-1"] == ("operator",)


async def test_backup_without_upgrades_is_restored_into_an_intact_database(fleet, server):
    backup = await server.create_backup()
    await server.apply("ready_to_finalize")
    await server.restore_backup(backup)
    await server.wait_for_recovery()
    await server.roll_back()
    assert (fleet.count_runs("expand"), fleet.count_runs("expand.undo")) == (1, 1)


@pytest.mark.parametrize("is_restored", [False, True])
async def test_old_disk_of_a_node_changes_no_cordon(fleet, server, is_restored):
    await server.manual.cordon_host("node-0", actor="test")
    content = get_header_path(fleet, "node-0").read_bytes()
    await server.manual.uncordon_host("node-0", actor="test")
    backup = await server.create_backup()
    get_header_path(fleet, "node-0").write_bytes(content)
    await (server.lose_database(backup) if is_restored else server.restart())
    await wait_until(lambda: not read_header(fleet, "node-0").node.cordons, timeout_s=60)
    assert (await server.get_cordons())["node-0"] == ()


async def test_header_that_a_recovery_has_read_is_not_taken_again(fleet, server):
    await server.manual.cordon_host("node-0", actor="test")
    content = get_header_path(fleet, "node-0").read_bytes()
    await wait_until(lambda: read_header(fleet, "node-1"))
    await server.lose_database(None)
    await server.wait_for_recovery()
    await server.manual.uncordon_host("node-0", actor="test")
    backup = await server.create_backup()
    await server.stop()
    get_header_path(fleet, "node-0").write_bytes(content)
    await server.lose_database(backup)
    await server.wait_for_recovery()
    assert (await server.get_cordons())["node-0"] == ()


async def test_fleet_that_is_built_from_the_backup_of_another_gets_its_own_id(fleet, server):
    backup, fleet_id = await server.create_backup(), server.leader.state.recovery.fleet_id
    await server.stop()
    delete_headers(fleet)
    await server.lose_database(backup)
    header = await wait_until(lambda: read_header(fleet, "node-0"))
    assert header.fleet.fleet_id not in ("", fleet_id)


@pytest.mark.parametrize("late_node_count", [0, 1, 2])
async def test_database_with_an_old_disk_reopens_no_rollback(fleet, server, late_node_count):
    await server.apply("ready_to_finalize")
    snapshot = await server.create_backup()
    await server.leader.finalize(actor="test")
    await server.wait_for_state("finalized")
    late_agents = list(fleet.agents.values())[:late_node_count]
    for agent in late_agents:
        agent.kill_agent()
    await server.return_old_disk(snapshot)
    if late_node_count == 2:
        await server.leader.roll_back(POLICY, actor="test")
        await server.wait_for_state("paused")
        assert (await server.leader.environment.driver.get_version()).cap == "2"
    for agent in late_agents:
        await agent.start()
    await server.wait_for_end_of_term()
    await server.restart()
    await server.wait_for_state("finalized")
    assert (count_step_runs(fleet), fleet.count_runs("expand.undo")) == ([1, 1, 1, 1], 0)
    assert await fleet.list_releases() == ["2", "2"]


async def test_restore_of_an_empty_journal_after_an_empty_start_waits_for_the_nodes(fleet, server):
    backup = await server.create_backup()
    backup.entries.clear()
    await server.apply("finalized", finalize=True)
    for agent in fleet.agents.values():
        agent.kill_agent()
    await server.lose_database(None)
    await server.restore_backup(backup)
    await server.wait_for_state("paused")
    for agent in fleet.agents.values():
        await agent.start()
    await server.wait_for_recovery()
    assert (await server.leader.environment.driver.get_version()).contracted == "2"


@pytest.mark.parametrize(("owner", "expected"), [("operator", "operator"), ("job", "failed")])
async def test_cordon_of_a_deferred_node_is_recovered_when_it_returns(
    fleet, server, owner, expected
):
    backup = await server.create_backup()
    await cordon_for_lost_maintenance(server, "node-1", owner)
    fleet.agents["node-1"].kill_agent()
    await server.lose_database(backup)
    await server.manual.defer_host("node-1", deferred=True, actor="test")
    await server.wait_for_recovery()
    await server.restart()
    await fleet.agents["node-1"].start()
    assert (await server.get_cordons())["node-1"] == (expected,)
    await server.manual.uncordon_host("node-1", actor="test")
    assert fleet.list_events("node-1")[-1] == "1 host.uncordon"


@pytest.mark.parametrize("first_manifest_keys", [{"commands": []}])
async def test_cordon_during_a_recovery_is_kept(fleet, server, first_manifest_keys):
    fleet.add_bundle("2", commands=[], schema_steps=[], upgrades_from=["1"])
    backup = await server.create_backup()
    await server.apply("finalized", finalize=True)
    fleet.agents["node-1"].kill_agent()
    await server.lose_database(backup)
    await server.manual.cordon_host("node-0", actor="test")
    await fleet.agents["node-1"].start()
    await server.wait_for_recovery()
    assert (await server.get_cordons())["node-0"] == ("operator",)


async def test_next_leader_replaces_missing_headers(fleet, server):
    """As after an upgrade of hitless from 0.2.1."""
    backup = await server.create_backup()
    await server.apply("finalized", finalize=True)
    await server.manual.cordon_host("node-1", actor="test")
    await server.stop()
    delete_headers(fleet)
    await server.restart()
    await wait_until(lambda: all(read_header(fleet, node) for node in fleet.agents))
    await server.lose_database(backup)
    await server.wait_for_recovery()
    assert (server.leader.get_status().state, await server.get_contracted()) == ("idle", "2")
    assert (await server.get_cordons())["node-1"] == ("operator",)


async def test_contract_of_a_release_without_earlier_steps_is_finished(fleet, server):
    step = fleet.bundles["2"].manifest.schema_steps[2]
    keys = {"name": step.name, "phase": step.phase, "role": "host", "command": step.command}
    fleet.add_bundle("3", omitted=["expand.undo"], upgrades_from=["1"], schema_steps=[keys])
    driver, is_committed = server.leader.environment.driver, asyncio.Event()

    async def wait_forever(*arguments):
        is_committed.set()
        await asyncio.Event().wait()

    driver._driver.advance_schema_step = wait_forever
    await server.leader.apply("3", Policy(soak_s=0, finalize=True), actor="test")
    await is_committed.wait()
    await server.lose_database(None)
    await server.wait_for_state("finalized")
    assert fleet.count_runs("drop") == 1


async def test_unreachable_node_keeps_no_command_waiting_for_a_recovery(fleet, server):
    backup = await server.create_backup()
    fleet.agents["node-1"].process.send_signal(signal.SIGSTOP)
    await server.lose_database(backup)
    async with asyncio.timeout(2):  # A request to that node takes 4 s to fail.
        with pytest.raises(RefusedError, match="cannot pause"):
            await server.leader.pause(actor="test")


@pytest.mark.parametrize("first_manifest_keys", [{"commands": []}])
async def test_role_without_commands_is_cordoned_although_no_header_can_be_saved(
    fleet, server, first_manifest_keys
):
    fleet.add_bundle("2", commands=[], schema_steps=[], upgrades_from=["1"])
    await wait_until(lambda: read_header(fleet, "node-0"))
    (path := get_header_path(fleet, "node-0")).unlink()
    path.mkdir()
    await server.manual.cordon_host("node-0", actor="test")
    assert (await server.get_cordons())["node-0"] == ("operator",)
    await server.manual.uncordon_host("node-0", actor="test")
    assert (await server.get_cordons())["node-0"] == ()


async def test_correction_is_adopted_although_its_name_sorts_first(fleet, server):
    for release, sources in (("2.1", ["1"]), ("2.0", ["1", "2.1"])):
        fleet.add_bundle(release, upgrades_from=sources)
        await server.leader.apply(release, POLICY, actor="test")
        await server.wait_for_state("ready_to_finalize")
    await server.lose_database(None)
    await server.wait_for_recovery()
    status = server.leader.get_status()
    assert (status.target_release, status.replaced_releases) == ("2.0", ("2.1",))


@pytest.mark.parametrize("is_restored", [False, True])
@pytest.mark.parametrize("has_upgrade", [False, True])
async def test_header_of_another_fleet_is_replaced(fleet, server, is_restored, has_upgrade):
    if has_upgrade:
        await server.apply("ready_to_finalize")
    await wait_until(lambda: read_header(fleet, "node-0"))
    backup = await server.create_backup()
    await server.stop()
    write_foreign_header(fleet, "node-1")
    await (server.lose_database(backup) if is_restored else server.restart())
    await wait_until(lambda: read_header(fleet, "node-1").fleet.fleet_id != "staging")
    assert (await server.get_cordons(), await server.get_contracted()) == (
        {"node-0": (), "node-1": ()},
        "1",
    )
    if has_upgrade:
        await server.roll_back()
        assert (await fleet.list_releases(), await fleet.count_expansions()) == (["1", "1"], 0)


async def test_header_of_another_fleet_removes_no_cordon(fleet, server):
    await server.manual.cordon_host("node-1", actor="test")
    await server.stop()
    header = Header(1, Position(1, 1 << 40), FleetHeader("staging"), NodeHeader())
    get_header_path(fleet, "node-1").write_bytes(msgspec.json.encode(header))
    fleet.agents["node-0"].kill_agent()
    await server.restart()
    await wait_until(lambda: read_header(fleet, "node-1").node.cordons == {"operator"})
    assert (await server.get_cordons())["node-1"] == ("operator",)


@pytest.mark.parametrize(("deferred", "expected"), [("node-1", "1"), ("node-0", "2")])
@pytest.mark.parametrize("has_replicas", [False, True])
async def test_new_fleet_takes_the_release_of_another_only_from_the_operator(
    fleet, server, has_replicas, deferred, expected
):
    """A lost database beside a replaced node looks the same."""
    await server.stop()
    await fleet.switch_node("node-1", "2")
    delete_headers(fleet)
    if has_replicas:
        copy_replicas(fleet, "node-1", "finalized")
    else:
        write_foreign_header(fleet, "node-1")
    await server.lose_database(None)
    await server.wait_for_state("paused")
    assert "no fleet on node-0; fleet " in server.leader.get_status().blockers[0].detail
    assert (await server.get_contracted(), await fleet.list_releases()) == ("1", ["1", "2"])
    await server.manual.defer_host(deferred, deferred=True, actor="test")
    await server.wait_for_recovery()
    assert await server.get_contracted() == expected
    assert (await server.get_cordons())["node-1"] == (("operator",) if expected == "2" else ())


async def test_history_that_has_diverged_from_a_header_pauses(fleet, server):
    snapshot = await server.create_backup()
    await server.manual.cordon_host("node-1", actor="test")
    await server.stop()
    fleet.agents["node-1"].kill_agent()
    get_header_path(fleet, "node-0").unlink()
    await server.return_old_disk(snapshot)
    await server.manual.uncordon_host("node-0", actor="test")
    await server.leader.environment.recorder.record(ManualCommand("stage", "2"))
    get_header_path(fleet, "node-0").unlink()
    await server.restart()
    await wait_until(lambda: read_header(fleet, "node-0"))
    await fleet.agents["node-1"].start()
    await server.wait_for_end_of_term()
    await server.restart()
    await server.wait_for_state("paused")
    assert "that node-1 knows" in server.leader.get_status().blockers[0].detail
    get_header_path(fleet, "node-0").unlink()
    await server.wait_for_recovery()
    assert (await server.get_cordons())["node-1"] == ("operator",)


@pytest.mark.parametrize("name", ["hold", "finalized"])
async def test_empty_database_recovers_from_the_replicas_of_0_2_1(fleet, server, name):
    await server.stop()
    await fleet.upgrade_nodes()
    for node in fleet.agents:
        copy_replicas(fleet, node, name)
    await server.lose_database(None)
    await server.wait_for_recovery()
    assert set((await server.get_cordons()).values()) == {("operator",)}
    if name == "hold":
        await server.leader.resume(actor="test", changes={"soak_s": 0, "finalize": True})
        await server.wait_for_state("finalized")
    assert await server.get_contracted() == "2"
    assert count_step_runs(fleet) == ([0, 1, 1, 1] if name == "hold" else [0, 0, 0, 0])
    directory = get_header_path(fleet, "node-0").parent
    await wait_until(lambda: not list(directory.glob("replica-*")))


@pytest.mark.parametrize("seed", range(4))
async def test_no_step_is_repeated_whenever_the_database_is_lost(fleet, server, seed):
    """The database is lost three times, each a random number of entries after the last."""
    generator, backup = random.Random(seed), None
    await wait_until(lambda: all(read_header(fleet, node) for node in fleet.agents))

    async def advance_upgrade():
        """Return whether it has ended."""
        state = server.leader.get_status().state
        with contextlib.suppress(RefusedError, BlockedError):
            if state == "idle" and await server.get_contracted() == "1":
                await server.leader.apply("2", Policy(soak_s=0, finalize=True), actor="test")
            elif state == "paused":
                await server.leader.resume(actor="test", changes={"finalize": True})
        return state in ("idle", "finalized") and await server.get_contracted() == "2"

    for _ in range(3):
        sequence = server.leader.state.sequence + generator.randint(2, 25)
        while not await advance_upgrade() and server.leader.state.sequence < sequence:
            await asyncio.sleep(0.001)
        latest = await server.create_backup() if generator.random() < 0.3 else backup
        await server.lose_database(backup)
        await server.wait_for_recovery()
        backup = latest
    await wait_until(advance_upgrade, timeout_s=60)
    assert [fleet.count_runs(name) for name in ("expand", "drop", "rename")] == [1, 1, 1]
    assert fleet.count_runs("migrate") >= 1
    assert await fleet.list_releases() == ["2", "2"]
    assert await server.get_cordons() == {"node-0": (), "node-1": ()}
