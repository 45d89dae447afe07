"""hitless 0.2.0 wrote these files for a static fleet that was ready to finalize release 2."""

import pytest

from hitless.database.client import Database
from hitless.orchestrator.driver import CloudVersion
from hitless.orchestrator.model.replay import apply_entry
from hitless.orchestrator.model.state import JournalState
from hitless.server.storage.backup import fetch_backup, read_backup, restore_backup
from hitless.server.storage.store import JournalStore
from tests.drivers.static_fleet import NAMES, run_static_fleet
from tests.formats.test_stored import STORED_DIRECTORY

STATE_TABLE_SQL = """CREATE TABLE static_driver_state (
singleton boolean PRIMARY KEY DEFAULT true CHECK (singleton), epoch bigint NOT NULL,
document text NOT NULL)"""


@pytest.fixture
async def database(database_config):
    database = Database(database_config)
    yield database
    await database.close()


async def test_backup_is_restored_whole_and_its_journal_is_replayed(database):
    backup = read_backup(STORED_DIRECTORY / "static-fleet-1.backup")
    await (store := JournalStore(database)).create_tables()
    await restore_backup(database, backup, await store.get_lease())

    restored = await fetch_backup(database)
    assert restored.entries == backup.entries
    assert restored.bundles == [("2", "digest-2", b"content-2")]
    assert restored.uploads == [("3", "digest-3", b"content-3")]
    state = JournalState()
    for entry in await store.read_page(0):
        apply_entry(state, entry)
    assert (state.sequence, state.operation.plan.target_release) == (23, "2")
    assert state.operation.completed_hosts == set(NAMES)


async def test_static_driver_neither_repeats_nor_forgets_the_expansion(database, database_config):
    document = (STORED_DIRECTORY / "static-state-1.json").read_text()
    await database.execute(STATE_TABLE_SQL)
    await database.execute("INSERT INTO static_driver_state VALUES (true, 1, $1)", document)
    async with run_static_fleet(database_config, {}) as fleet:
        await fleet.upgrade_nodes()
        driver = await fleet.create_driver(2)
        await driver.fence(2)
        [step] = fleet.bundle.manifest.schema_steps
        assert await driver.get_version() == CloudVersion("2", "2", "1")
        assert (await driver.advance_schema_step(fleet.bundle, step)).done
        await driver.undo_schema_step(fleet.bundle, step)
        await driver.close()
        assert [event for name in NAMES for event in fleet.list_events(name)] == ["2 expand.undo"]
