"""Files that the released commits wrote. record_stored.py describes the runs that wrote them."""

import gzip
import json
import shutil
import subprocess

import pytest

from hitless.database.client import Database
from hitless.drivers.state import CREATE_TABLE_SQL
from hitless.node.state import NodeState, Selection
from hitless.orchestrator.driver import CloudVersion
from hitless.orchestrator.model.clock import SystemClock
from hitless.orchestrator.model.replay import apply_entry
from hitless.orchestrator.model.snapshots import compute_snapshot_format
from hitless.orchestrator.model.state import JournalState
from hitless.orchestrator.runtime.recorder import Recorder
from hitless.protocol.bundle import load_bundle
from hitless.protocol.configuration import load_toml
from hitless.protocol.manifest import Manifest
from hitless.server.leadership.election import Candidate
from hitless.server.storage.backup import fetch_backup, read_backup, restore_backup
from hitless.server.storage.store import JournalStore, PostgresJournal
from hitless_cloud.deployment import nbdkit_start
from hitless_cloud.failover.disk import Disk
from tests.drivers.harnesses import HOSTS, OpenStackHarness
from tests.drivers.nova_mock import NovaMock
from tests.drivers.static_fleet import NAMES, run_static_fleet
from tests.drivers.test_static_recovery import Server
from tests.upgrade.record_stored import STORED_DIRECTORY


def parametrize_commits(*commits):
    return pytest.mark.parametrize("stored", [STORED_DIRECTORY / c for c in commits], ids=commits)


SINCE_0_1_0 = parametrize_commits("c6c4a59", "5fda0d7", "a0dbd42", "aa2cc6d2")
SINCE_0_2_0 = parametrize_commits("5fda0d7", "a0dbd42", "aa2cc6d2")
SINCE_0_2_1 = parametrize_commits("a0dbd42", "aa2cc6d2")
SINCE_0_3_0 = parametrize_commits("aa2cc6d2")


@pytest.fixture
async def database(database_config):
    database = Database(database_config)
    await JournalStore(database).create_tables()
    yield database
    await database.close()


async def replay_journal(database):
    state = JournalState()
    for entry in await JournalStore(database).read_page(0):
        apply_entry(state, entry)
    return state


async def insert_documents(database, paths):
    for path in paths:
        await database.execute(CREATE_TABLE_SQL.format(table=path.stem))
        await database.execute(f"INSERT INTO {path.stem} VALUES (true, 1, $1)", path.read_text())


@SINCE_0_1_0
async def test_journal_is_replayed_up_to_its_paused_upgrade(stored, database):
    lines = gzip.decompress((stored / "journal.txt.gz").read_bytes()).decode().splitlines()
    await database.execute(
        "INSERT INTO journal (sequence, format_version, entry)"
        " SELECT sequence, left(line, 1)::integer, substr(line, 3)"
        " FROM unnest($1::text[]) WITH ORDINALITY AS _(line, sequence)",
        lines,
    )
    state = await replay_journal(database)
    assert (state.sequence, state.cloud_release) == (len(lines), "2")
    operation = state.get_unfinished_operation()
    assert (operation.plan.target_release, operation.policy.soak_s) == ("3", 3600)
    assert [blocker.reason for blocker in operation.pause.blockers] == ["operator_hold"]


@SINCE_0_1_0
@pytest.mark.parametrize("node", ["control-0", "host-0"])
def test_node_state_is_read_and_rewritten(stored, node, tmp_path):
    path = tmp_path / "node-state.jsonl"
    shutil.copy(stored / f"node-state-{node}.jsonl", path)
    lines = [json.loads(line) for line in path.read_text().splitlines()]
    expected_states = {x["step_id"]: x["outcome"]["state"] for x in lines if "step_id" in x}
    expected_selection = [x["releases"] for x in lines if "releases" in x][-1]
    assert expected_states and expected_selection
    NodeState(path).append(Selection(NodeState(path).selected))
    state = NodeState(path)
    assert {key: step.outcome.state for key, step in state.steps.items()} == expected_states
    assert state.selected == expected_selection


@SINCE_0_1_0
def test_manifests_are_read(stored):
    for number in (1, 2, 3):
        manifest = load_toml(stored / f"manifest-{number}.toml", Manifest)
        assert (manifest.release, len(manifest.get_components("host"))) == (str(number), 4)
        assert manifest.requires_reboot("host-0") == bool(manifest.schema_steps) == (number > 1)


@SINCE_0_1_0
def test_bundle_is_verified_and_opened(stored):
    bundle = load_bundle(stored / "2.bundle", stored / "release.pub")
    assert (bundle.manifest.release, bundle.manifest.upgrades_from) == ("2", ("1",))
    assert set(bundle.files) == {"manifest.toml", "service.py"}


@SINCE_0_2_0
async def test_backup_is_restored_whole(stored, database):
    backup = read_backup(stored / "static/journal.backup")
    lease = await JournalStore(database).get_lease()
    await restore_backup(database, backup, lease, backup.documents or ())

    restored = await fetch_backup(database)
    assert restored.entries == backup.entries
    for [(_, _, content)], release in ((restored.bundles, "2"), (restored.uploads, "1")):
        assert content == (stored / f"static/node-0/releases/{release}.bundle").read_bytes()
    assert {row[0] for row in restored.documents} == {row[0] for row in backup.documents or ()}
    assert (await replay_journal(database)).operation.completed_hosts == set(NAMES)


@SINCE_0_3_0
async def test_snapshot_of_another_version_gives_way_to_the_whole_journal(stored, database):
    backup, store = read_backup(stored / "static/journal.backup"), JournalStore(database)
    await restore_backup(database, backup, await store.get_lease(), backup.documents)
    [path] = (stored / "static").glob("*.snapshot")
    epoch = await Candidate(database, "server").win_election()
    await store.save_snapshot(epoch, path.stem, len(backup.entries), path.read_bytes())
    assert await store.load_snapshot(path.stem)

    journal = PostgresJournal(store)
    await (recorder := Recorder(journal, SystemClock(), journal)).load()
    assert await journal.load_snapshot(compute_snapshot_format()) is None
    assert recorder.state == await replay_journal(database)
    assert recorder.state.operation.completed_hosts == set(NAMES)


@pytest.fixture
async def stored_fleet(stored, database_config):
    """The static fleet, whose node agents start from their stored state directories."""
    async with run_static_fleet(database_config, {}) as fleet:
        for name, agent in fleet.agents.items():
            agent.power_off()
            shutil.rmtree(agent.config.state_directory)
            shutil.copytree(stored / "static" / name, agent.config.state_directory)
            shutil.copy(stored / "static/release.pub", agent.config.release_key)
            await agent.start()
        for path in (stored / "static/node-0/releases").iterdir():
            fleet.bundles[path.stem] = load_bundle(path, stored / "static/release.pub")
        fleet.bundle = fleet.bundles["2"]
        yield fleet


async def assert_state_is_kept(fleet, driver):
    """Release 2 is active, its expansion is not repeated, and node-1 is cordoned."""
    assert await fleet.list_releases() == ["2", "2"]
    assert await driver.get_version() == CloudVersion("2", "2", "1")
    assert [(await driver.get_host(name)).cordons for name in NAMES] == [(), ("operator",)]

    async def refuse_command(*arguments):
        raise AssertionError(f"a command ran again: {arguments}")

    for agent in fleet.agents.values():
        for client in agent.clients:
            client.run_command = refuse_command
    [step] = fleet.bundle.manifest.schema_steps
    assert (await driver.advance_schema_step(fleet.bundle, step)).done


@parametrize_commits("5fda0d7", "a0dbd42")  # The later ones keep the schema steps in the journal.
async def test_static_driver_continues_from_its_documents(stored, stored_fleet, database):
    await insert_documents(database, (stored / "static").glob("*.json"))
    driver = await stored_fleet.create_driver(2)
    await driver.fence(2)
    await assert_state_is_kept(stored_fleet, driver)
    await driver.close()


@SINCE_0_2_1
async def test_static_driver_recovers_from_the_replica_files_or_headers(
    stored_fleet, postgres_server
):
    async with (server := Server(stored_fleet, postgres_server)).stack:
        await server.open_database()
        await server.start()
        await server.wait_for_recovery()
        status = server.leader.get_status()
        assert (status.state, status.target_release) == ("paused", "2")
        await assert_state_is_kept(stored_fleet, server.leader.environment.driver)


@SINCE_0_3_0
async def test_static_driver_continues_from_its_backup(stored, stored_fleet, postgres_server):
    async with (server := Server(stored_fleet, postgres_server)).stack:
        await server.lose_database(read_backup(stored / "static/journal.backup"))
        await server.wait_for_recovery()
        assert server.leader.get_status().target_release == "2"
        await assert_state_is_kept(stored_fleet, server.leader.environment.driver)


@SINCE_0_2_0
async def test_openstack_driver_keeps_its_reservation(stored, database, database_config, tmp_path):
    await insert_documents(database, [stored / "openstack_state.json"])
    with (nova := NovaMock(HOSTS)).serve() as entry:
        driver = await OpenStackHarness(nova, entry, tmp_path, database_config).create_driver(2)
        await driver.fence(2)
        assert await driver.get_version() == CloudVersion("32", "32", "32")
        [migration] = await driver.list_migrations()
        assert (migration.move.migration_id, migration.state) == ("move", "reserved")
        await driver.close()


@SINCE_0_2_0
def test_database_agent_reads_its_promised_epoch(stored):
    expected_epoch = int((stored / "data.epoch").read_text().split()[-1])
    assert Disk(stored / "data").read_epoch() == expected_epoch > 0


@SINCE_0_2_1
def test_volume_records_tell_a_lost_volume_from_a_new_one(stored, tmp_path):
    shutil.unpack_archive(stored / "volume-records.tar.gz", records := tmp_path / "records")
    lost_name = next(records.glob("[!.]*")).name
    for name, expected_message in ((lost_name, "is lost"), ("new-volume", "")):
        variables = {"records": records, "disk": tmp_path / name, "size": str(1 << 32)}
        command = ["sh", "-c", nbdkit_start._CREATE_COMMAND]
        result = subprocess.run(command, env=variables, capture_output=True, text=True)
        assert expected_message in result.stderr
        assert (tmp_path / name).exists() == (not expected_message)
