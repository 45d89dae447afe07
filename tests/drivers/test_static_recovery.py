"""The static driver's database is lost, and the nodes' replicas tell what followed the backup."""

import asyncio
import contextlib
import shutil
from pathlib import Path

import msgspec
import pytest

from hitless.database.client import Database
from hitless.drivers.adapter import DriverAdapter
from hitless.drivers.static.replicas import Replicas
from hitless.orchestrator.driver import BlockedError
from hitless.orchestrator.model.clock import SystemClock
from hitless.orchestrator.model.policy import Policy
from hitless.orchestrator.planning.drain.planner import create_planner
from hitless.orchestrator.runtime.core import Orchestrator
from hitless.orchestrator.runtime.environment import RefusedError
from hitless.orchestrator.runtime.manual import ManualOperations
from hitless.orchestrator.runtime.recovery import restore as recovery
from hitless.protocol.node_api import StaleEpochError
from hitless.server.leadership.election import Candidate
from hitless.server.storage import backup as backups
from hitless.server.storage.store import JournalStore, PostgresJournal
from tests.drivers.static_fleet import NodeRouter
from tests.drivers.test_static import POLICY
from tests.support.known_issues import expect_known_issue, mark_known_issue
from tests.support.waiting import wait_until

pytestmark = pytest.mark.timeout(120)
STEPS = {"expand": "expand", "migrate": "migrate", "drop": "contract", "rename": "contract"}


class Server:
    def __init__(self, fleet, postgres_server):
        self._fleet = fleet
        self._postgres_server = postgres_server
        self.stack = contextlib.AsyncExitStack()

    async def open_database(self):
        self.database = Database(self._fleet.database_config)
        self.stack.push_async_callback(self.database.close)
        self.store = JournalStore(self.database)
        await self.store.create_tables()

    async def start(self):
        epoch = await Candidate(self.database, "server").win_election()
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
        task = self.task = asyncio.create_task(self.leader.run())
        self.stack.push_async_callback(asyncio.wait, [task])
        self.stack.callback(task.cancel)
        self.manual = ManualOperations(self.leader)
        await self.leader.wait_until_ready()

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
        await backups.restore_backup(self.database, backup, lease, documents)
        await self.start()

    async def restart(self):
        await self.stack.aclose()
        await self.open_database()
        await self.start()

    async def return_old_disk(self, backup):
        """The database has the content of `backup`, and no sign of a restore."""
        await self.stack.aclose()
        await self.open_database()
        lease = await self.store.get_lease()
        await backups.restore_backup(self.database, backup, lease, backup.documents)
        await self.database.execute("UPDATE restore_marker SET transaction_id = DEFAULT")
        await self.start()

    async def wait_for_recovery(self):
        state = self.leader.state
        await wait_until(lambda: state.cloud_release and not state.is_restored, timeout_s=60)

    async def wait_for_state(self, state):
        await wait_until(lambda: self.leader.get_status().state == state, timeout_s=60)

    async def apply(self, state, *, finalize=False):
        await self.leader.apply("2", Policy(soak_s=0, finalize=finalize), actor="test")
        await self.wait_for_state(state)

    async def roll_back(self):
        await self.leader.roll_back(POLICY, actor="test")
        await self.wait_for_state("rolled_back")

    async def get_cordons(self):
        return {host.name: host.cordons for host in await self.manual.list_hosts()}


@pytest.fixture
async def server(fleet, postgres_server):
    def build_step(name, phase):
        script = f"cd {fleet.directory}; echo {name} >>{{node}}/events; [ ! -e failing-{name} ]"
        return {"name": name, "phase": phase, "role": "host", "command": ["sh", "-c", script]}

    steps = [build_step(*item) for item in STEPS.items()]
    fleet.add_bundle("2", upgrades_from=["1"], schema_steps=steps)
    async with (server := Server(fleet, postgres_server)).stack:
        await server.open_database()
        await server.start()
        await server.leader.stage("2", actor="test")
        yield server


def delete_replicas(fleet):
    for agent in fleet.agents.values():
        for path in Path(agent.config.state_directory).glob("replica-*"):
            path.unlink()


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
        """The replica may predate the failure, which the first attempt then only reports."""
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
    assert server.leader.get_status().state == "paused"
    await server.roll_back()
    assert (fleet.count_runs("expand"), fleet.count_runs("expand.undo")) == (1, 1)


async def test_hold_can_still_be_rolled_back_with_its_undo(fleet, server):
    backup = await server.create_backup()
    await server.apply("ready_to_finalize")
    await server.lose_database(backup)
    await server.wait_for_recovery()
    await server.roll_back()
    assert (await fleet.list_releases(), await fleet.count_expansions()) == (["1", "1"], 0)


async def lose_database_and_replicas(fleet, server):
    """As after an upgrade that hitless 0.2.0 has run."""
    await server.apply("finalized", finalize=True)
    delete_replicas(fleet)
    await server.lose_database(None)
    await server.wait_for_recovery()


@mark_known_issue("backup-lacks-driver-state")
async def test_without_replicas_no_step_is_repeated(fleet, server):
    await lose_database_and_replicas(fleet, server)
    await server.leader.resume(actor="test", changes={"soak_s": 0})
    await server.wait_for_state("ready_to_finalize")
    with expect_known_issue():
        assert count_step_runs(fleet) == [1, 1, 1, 1]


async def test_without_replicas_the_pause_says_that_the_steps_are_unknown(fleet, server):
    await lose_database_and_replicas(fleet, server)
    with pytest.raises(RefusedError, match="commit_contract may have run unrecorded"):
        await server.roll_back()
    status = server.leader.get_status()
    assert (status.needs_resume, status.can_roll_back) == (True, False)
    assert "any schema step may have run" in status.blockers[0].detail


async def test_node_with_an_empty_disk_reopens_no_rollback(fleet, server):
    backup = await server.create_backup()
    await server.apply("finalized", finalize=True)
    await server.stack.aclose()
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


async def test_node_of_a_lost_maintenance_is_checked_and_uncordoned(fleet, server):
    backup = await server.create_backup()
    await server.leader.environment.driver.cordon("node-0", "upgrade")
    await server.lose_database(backup)
    await server.wait_for_recovery()
    assert fleet.list_events("node-0")[-2:] == ["1 host.check", "1 host.uncordon"]


async def test_restore_after_a_start_on_an_empty_database_has_the_backups_state(fleet, server):
    await server.apply("finalized", finalize=True)
    await server.manual.cordon_host("node-1", actor="test")
    backup = await server.create_backup()
    Path(fleet.agents["node-1"].config.state_directory, "replica-static_cordons").unlink()
    await server.lose_database(None)
    await server.wait_for_recovery()
    await server.restore_backup(backup)
    await server.wait_for_recovery()
    assert (await server.get_cordons())["node-1"] == ("operator",)


async def test_intact_database_needs_no_replica_after_a_backup_without_upgrades(fleet, server):
    backup = await server.create_backup()
    await server.apply("ready_to_finalize")
    delete_replicas(fleet)
    await server.restore_backup(backup)
    await server.wait_for_recovery()
    await server.roll_back()
    assert (fleet.count_runs("expand"), fleet.count_runs("expand.undo")) == (1, 1)


async def test_old_disk_changes_no_cordon_of_an_intact_database(fleet, server):
    path = Path(fleet.agents["node-0"].config.state_directory, "replica-static_cordons")
    await server.manual.cordon_host("node-0", actor="test")
    content = path.read_bytes()
    await server.manual.uncordon_host("node-0", actor="test")
    path.write_bytes(content)
    await server.leader.environment.driver.recover_state(is_outdated=True)
    assert (await server.get_cordons())["node-0"] == ()


@pytest.mark.parametrize("are_nodes_late", [False, True])
async def test_database_with_an_old_disk_reopens_no_rollback(fleet, server, are_nodes_late):
    await server.apply("ready_to_finalize")
    snapshot = await server.create_backup()
    await server.leader.finalize(actor="test")
    await server.wait_for_state("finalized")
    late_agents = fleet.agents.values() if are_nodes_late else ()
    for agent in late_agents:
        agent.kill_agent()
    await server.return_old_disk(snapshot)
    for agent in late_agents:
        await agent.start()
    with pytest.raises((StaleEpochError, BlockedError)):
        await server.leader.environment.driver.list_members()
    await server.restart()
    await server.wait_for_state("finalized")
    assert count_step_runs(fleet) == [1, 1, 1, 1]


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


async def test_upgrade_is_not_adopted_before_its_replicas_are_read(fleet, server, monkeypatch):
    """The nodes return between the first read of the replicas and the search for an upgrade."""
    await server.apply("finalized", finalize=True)
    load_schema = Replicas.load_schema

    async def load_before_the_return(*arguments):
        monkeypatch.setattr(Replicas, "load_schema", load_schema)
        result = await load_schema(*arguments)
        for agent in fleet.agents.values():
            await agent.start()
        return result

    for agent in fleet.agents.values():
        agent.kill_agent()
    monkeypatch.setattr(Replicas, "load_schema", load_before_the_return)
    await server.lose_database(None)
    await server.wait_for_recovery()
    assert server.leader.state.operation is None


@pytest.mark.parametrize(("owner", "expected"), [("operator", "operator"), ("job", "failed")])
async def test_cordon_of_a_deferred_node_is_recovered_when_it_returns(
    fleet, server, owner, expected
):
    backup = await server.create_backup()
    await server.leader.environment.driver.cordon("node-1", owner)
    fleet.agents["node-1"].kill_agent()
    await server.lose_database(backup)
    await server.manual.defer_host("node-1", deferred=True, actor="test")
    await server.wait_for_recovery()
    await server.restart()
    await fleet.agents["node-1"].start()
    assert (await server.get_cordons())["node-1"] == (expected,)
    await server.manual.uncordon_host("node-1", actor="test")
    assert fleet.list_events("node-1")[-1] == "1 host.uncordon"


async def test_state_of_an_upgrade_without_replicas_is_copied_by_the_next_leader(fleet, server):
    """As after a self-upgrade from hitless 0.2.0."""
    backup = await server.create_backup()
    await server.apply("finalized", finalize=True)
    await server.manual.cordon_host("node-1", actor="test")
    await server.stack.aclose()
    delete_replicas(fleet)
    await server.restart()
    await server.get_cordons()
    await server.lose_database(backup)
    await server.wait_for_recovery()
    assert server.leader.get_status().state == "idle"
    assert (await server.get_cordons())["node-1"] == ("operator",)


async def test_outdated_replica_is_replaced_before_it_can_outrank_a_backup(fleet, server):
    """Hitless 0.2.0 changes the state, and leaves the replicas as they are."""
    await server.apply("finalized", finalize=True)
    await server.manual.cordon_host("node-0", actor="test")
    path = Path(fleet.agents["node-0"].config.state_directory, "replica-static_cordons")
    content = path.read_bytes()
    await server.manual.uncordon_host("node-0", actor="test")
    path.write_bytes(content)
    await server.restart()
    await server.get_cordons()
    await server.lose_database(await server.create_backup())
    await server.wait_for_recovery()
    assert (await server.get_cordons())["node-0"] == ()


async def test_contract_of_a_release_without_earlier_steps_is_finished(fleet, server):
    step = fleet.bundles["2"].manifest.schema_steps[2]
    keys = {"name": step.name, "phase": step.phase, "role": "host", "command": step.command}
    bundle = fleet.add_bundle(
        "3", omitted=["expand.undo"], upgrades_from=["1"], schema_steps=[keys]
    )
    driver = server.leader.environment.driver
    for name in fleet.agents:
        await fleet.switch_node(name, "3")
    await driver.set_cap("3")
    await driver.commit_contract(bundle)
    await server.lose_database(None)
    await server.wait_for_recovery()
    if server.leader.get_status().needs_resume:
        await server.leader.resume(actor="test")
    assert server.leader.get_status().state != "idle"
    await server.wait_for_state("finalized")
    assert fleet.count_runs("drop") == 1


async def test_unreachable_node_keeps_no_command_waiting_for_a_recovery(fleet, server, monkeypatch):
    """A recovery holds the command lock, and a hung node makes it last for several timeouts."""
    calls, load_schema = [], Replicas.load_schema
    are_unreachable = recovery.UpgradeRecovery._are_unreachable
    monkeypatch.setattr(recovery, "_RETRY_INTERVAL_S", 0.01)
    monkeypatch.setattr(Replicas, "load_schema", lambda *a: calls.append("load") or load_schema(*a))
    monkeypatch.setattr(
        recovery.UpgradeRecovery,
        "_are_unreachable",
        lambda *arguments: calls.append("poll") or are_unreachable(*arguments),
    )
    fleet.agents["node-1"].kill_agent()
    await server.restart()
    await wait_until(lambda: calls.count("poll") > 3, timeout_s=60)
    assert calls.count("load") == 1
    await fleet.agents["node-1"].start()
    await wait_until(lambda: calls.count("load") == 2, timeout_s=60)


@pytest.mark.parametrize("first_manifest_keys", [{"commands": []}])
async def test_role_without_commands_is_cordoned_although_no_replica_can_be_saved(
    fleet, elect_leader, first_manifest_keys
):
    Path(fleet.agents["node-0"].config.state_directory, "replica-static_cordons").mkdir()
    driver = await elect_leader()
    assert (await driver.cordon("node-0", "operator")).cordons == ("operator",)
    await driver.uncordon("node-0", "operator")
    assert (await driver.get_host("node-0")).cordons == ()


async def test_cordon_is_recovered_although_the_inventory_has_grown(fleet, server, monkeypatch):
    await server.manual.cordon_host("node-1", actor="test")
    nodes = [{"name": f"added-{n}", "role": "host", "agent_address": f"added:{n}"} for n in (1, 2)]
    listed = msgspec.toml.decode(fleet.inventory_path.read_bytes())["nodes"]
    fleet.inventory_path.write_bytes(msgspec.toml.encode({"nodes": nodes + listed}))
    for node in nodes:  # That agent refuses the requests for another node.
        monkeypatch.setitem(fleet.agents, node["name"], fleet.agents["node-0"])
    await server.lose_database(None)
    await server.leader.environment.driver.recover_state(is_outdated=True)
    assert (await server.leader.environment.driver.get_host("node-1")).cordons == ("operator",)


async def test_correction_is_adopted_although_its_name_sorts_first(fleet, server):
    driver = server.leader.environment.driver
    for node, release in (("node-0", "2.1"), ("node-1", "2.0")):
        bundle = fleet.add_bundle(release, upgrades_from=["1", "2.1"][: 1 + (release == "2.0")])
        await driver.advance_schema_step(bundle, bundle.manifest.schema_steps[0])
        await fleet.switch_node(node, release)
    await server.lose_database(None)
    await server.wait_for_recovery()
    status = server.leader.get_status()
    assert (status.target_release, status.replaced_releases) == ("2.0", ("2.1",))


async def test_node_that_returns_during_an_attempt_needs_another(fleet, elect_leader, monkeypatch):
    """Its cordons and its release have not been read."""
    driver, load_schema = await elect_leader(), Replicas.load_schema

    async def load_after_the_return(*arguments):
        await fleet.agents["node-1"].start()
        return await load_schema(*arguments)

    fleet.agents["node-1"].kill_agent()
    monkeypatch.setattr(Replicas, "load_schema", load_after_the_return)
    [blocker] = (await driver.recover_state(is_outdated=True)).blockers
    assert blocker.subject == "node-1"


async def test_changes_of_the_inventory_hide_no_old_disk(fleet, server):
    await server.apply("ready_to_finalize")
    snapshot = await server.create_backup()
    await server.leader.finalize(actor="test")
    await server.wait_for_state("finalized")
    nodes = msgspec.toml.decode(fleet.inventory_path.read_bytes())["nodes"]
    nodes += ({"name": f"new-{n}", "role": "host", "agent_address": f"new:{n}"} for n in range(20))
    fleet.inventory_path.write_bytes(msgspec.toml.encode({"nodes": nodes}))
    await server.stack.aclose()
    await server.open_database()
    lease = await server.store.get_lease()
    await backups.restore_backup(server.database, snapshot, lease, snapshot.documents)
    server.stack.push_async_callback((driver := await fleet.create_driver(9)).close)
    await driver.fence(9)
    await driver.watch_state(lambda: True)
    with pytest.raises(StaleEpochError, match="database is outdated"):
        await driver.cordon("node-0", "operator")


@pytest.mark.parametrize("is_restored", [False, True])
async def test_replica_of_another_fleet_is_ignored(fleet, server, is_restored):
    await server.apply("ready_to_finalize")
    backup = await server.create_backup()
    await server.stack.aclose()
    path = Path(fleet.agents["node-1"].config.state_directory, "replica-static_schema")
    version = dict.fromkeys(("cap", "floor", "contracted"), "7")
    foreign = {"revision": 1 << 40, "version": version, "fleet_id": "staging"}
    path.write_bytes(msgspec.json.encode(msgspec.json.decode(path.read_bytes()) | foreign))
    await (server.lose_database(backup) if is_restored else server.restart())
    await server.wait_for_recovery()
    await server.get_cordons()
    await server.roll_back()
    assert (await fleet.list_releases(), await fleet.count_expansions()) == (["1", "1"], 0)


async def test_fleet_without_an_upgrade_ignores_the_replica_of_another(fleet, elect_leader):
    driver = await elect_leader()
    await driver.recover_state(is_outdated=True)  # As the first leader of an empty journal does.
    await driver.list_members()
    await fleet.switch_node("node-1", "2")
    version = dict.fromkeys(("cap", "floor", "contracted"), "2")
    replica = {"format_version": 1, "revision": 9, "version": version, "attempts": {}}
    path = Path(fleet.agents["node-1"].config.state_directory, "replica-static_schema")
    path.write_bytes(msgspec.json.encode(replica | {"fleet_id": "staging"}))
    await driver.recover_state(is_outdated=True)
    assert (await driver.get_version()).contracted == "1"


def get_replica_path(fleet, node, name):
    return Path(fleet.agents[node].config.state_directory, f"replica-static_{name}")


def edit_replica(path, **fields):
    path.write_bytes(msgspec.json.encode(msgspec.json.decode(path.read_bytes()) | fields))


async def start_watching_leader(fleet, server):
    await server.stack.aclose()
    server.stack.push_async_callback((driver := await fleet.create_driver(9)).close)
    await driver.fence(9)
    await driver.watch_state(lambda: True)
    return driver


async def test_no_replica_is_replaced_before_every_node_was_read(fleet, server):
    """A silent node may have the only sign that the database is outdated."""
    await server.apply("ready_to_finalize")
    driver = await start_watching_leader(fleet, server)
    (path := get_replica_path(fleet, "node-0", "schema")).unlink()
    fleet.agents["node-1"].kill_agent()
    await driver.uncordon("node-0", "operator")
    assert not path.exists()
    await fleet.agents["node-1"].start()
    await driver.uncordon("node-1", "operator")
    assert path.exists()


async def test_cordon_replica_of_another_fleet_removes_no_cordon(fleet, server):
    await server.apply("finalized", finalize=True)
    driver = await start_watching_leader(fleet, server)
    await driver.cordon("node-1", "operator")
    edit_replica(get_replica_path(fleet, "node-1", "schema"), fleet_id="staging")
    edit_replica(get_replica_path(fleet, "node-1", "cordons"), revision=1 << 40, owners=[])
    driver = await start_watching_leader(fleet, server)
    await driver.uncordon("node-1", "another owner")
    cordons = get_replica_path(fleet, "node-1", "cordons").read_bytes()
    assert msgspec.json.decode(cordons)["owners"] == ["operator"]


def write_replicas(fleet, node, fleet_nodes):
    """Those of a fleet of `fleet_nodes` that has finalized release 2, and has cordoned `node`."""
    shared = {"format_version": 1, "revision": 1 << 40, "fleet_id": "other"}
    version = dict.fromkeys(("cap", "floor", "contracted"), "2")
    schema = {"version": version, "attempts": {}, "nodes": fleet_nodes}
    for name, fields in (("schema", schema), ("cordons", {"owners": ["operator"]})):
        get_replica_path(fleet, node, name).write_bytes(msgspec.json.encode(shared | fields))


async def test_fleet_without_an_upgrade_takes_no_cordon_of_another(fleet, elect_leader):
    driver = await elect_leader()
    await driver.recover_state(is_outdated=True)
    write_replicas(fleet, "node-1", ["node-1", "staging-0"])
    await driver.recover_state(is_outdated=True)
    assert (await driver.get_host("node-1")).cordons == ()


@pytest.mark.parametrize(
    ("fleet_nodes", "switched_nodes"),
    [
        (["node-1"], ["node-1"]),
        (["node-0", "node-1", "removed-0", "removed-1"], ["node-1"]),
        (["node-1", "replaced"], ["node-0", "node-1"]),
        (["node-1", "replaced"], ["node-1"]),
    ],
)
async def test_empty_database_takes_the_replica_of_another_inventory(
    fleet, elect_leader, fleet_nodes, switched_nodes
):
    driver = await elect_leader()
    for name in switched_nodes:
        await fleet.switch_node(name, "2")
    write_replicas(fleet, "node-1", fleet_nodes)
    await driver.recover_state(is_outdated=True)
    assert (await driver.get_version()).contracted == "2"
    assert (await driver.get_host("node-1")).cordons == ("operator",)


@pytest.mark.parametrize("fleet_nodes", [["node-1"], ["node-0", "node-1"]])
async def test_state_of_an_earlier_version_is_outdated_only_by_a_replica_of_its_nodes(
    fleet, elect_leader, fleet_nodes
):
    fleet.write_inventory(["node-0"])
    await elect_leader()
    database = Database(fleet.database_config)
    await JournalStore(database).create_tables()
    await database.execute("DROP TABLE static_driver_removed_nodes")  # As under 0.2.0.
    await database.close()
    fleet.write_inventory(fleet.agents)
    write_replicas(fleet, "node-1", fleet_nodes)
    await elect_leader()  # It registers node-1, which its successor must not count.
    driver = await elect_leader()
    await driver.watch_state(lambda: True)
    with pytest.raises(StaleEpochError) if "node-0" in fleet_nodes else contextlib.nullcontext():
        await driver.list_members()
        assert (await driver.get_host("node-1")).cordons == ()
        replica = msgspec.json.decode(get_replica_path(fleet, "node-1", "schema").read_bytes())
        assert (replica["version"]["contracted"], set(replica["nodes"])) == ("1", {*fleet.agents})


async def test_cordon_survives_a_stay_in_a_fleet_without_an_upgrade(fleet, server):
    driver = await start_watching_leader(fleet, server)
    await driver.recover_state(is_outdated=True)
    await driver.cordon("node-1", "operator")
    path = get_replica_path(fleet, "node-1", "cordons")
    edit_replica(path, revision=1 << 40, owners=[], fleet_id="staging")
    await driver.recover_state(is_outdated=True)
    driver = await start_watching_leader(fleet, server)
    await driver.list_members()
    assert (await driver.get_host("node-1")).cordons == ("operator",)


@mark_known_issue("database-with-old-disk")
async def test_new_fleet_ignores_the_replica_of_another(fleet, elect_leader):
    driver = await elect_leader()
    await fleet.switch_node("node-1", "2")
    write_replicas(fleet, "node-1", ["node-1", "staging-0"])
    await driver.recover_state(is_outdated=True)
    contracted = (await driver.get_version()).contracted
    with expect_known_issue():
        assert contracted == "1"


@pytest.mark.parametrize("has_id", [False, True])
async def test_rollback_without_any_node_hides_no_old_disk(fleet, server, has_id):
    await server.apply("ready_to_finalize")
    snapshot = await server.create_backup()
    bundle = fleet.bundles["2"]
    await server.leader.environment.driver.commit_contract(bundle)
    await server.stack.aclose()
    await server.open_database()
    lease = await server.store.get_lease()
    await backups.restore_backup(server.database, snapshot, lease, snapshot.documents)
    if not has_id:
        await server.database.execute("DROP TABLE static_driver_removed_nodes")
    for agent in fleet.agents.values():
        agent.kill_agent()
    await (await start_watching_leader(fleet, server)).set_cap("1")
    for agent in fleet.agents.values():
        await agent.start()
    driver = await start_watching_leader(fleet, server)
    with pytest.raises(StaleEpochError, match="database is outdated"):
        await driver.undo_schema_step(bundle, bundle.manifest.schema_steps[0])


async def test_silent_node_counts_against_the_replica_of_another_fleet(fleet, elect_leader):
    driver = await elect_leader()
    await driver.recover_state(is_outdated=True)
    await fleet.switch_node("node-1", "2")
    write_replicas(fleet, "node-1", ["node-1"])
    fleet.agents["node-0"].kill_agent()
    await driver.recover_state(is_outdated=True)
    assert (await driver.get_version()).contracted == "1"
