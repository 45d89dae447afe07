"""`hitless journal`, on a real database."""

import asyncio
import hashlib
import zlib

import msgspec
import pytest
from click.testing import CliRunner

from hitless.cli.main import main
from hitless.database.client import Database
from hitless.orchestrator.model.records import Entry, HostDeferred, JournalRestored
from hitless.protocol.node_api import StaleEpochError
from hitless.rpc.tls import TlsConfig
from hitless.server.config import ServerConfig
from hitless.server.leadership.election import Candidate, LeaseKeeper
from hitless.server.storage import backup
from hitless.server.storage.bundle_store import PostgresBundleStore
from hitless.server.storage.store import JournalStore
from tests.server.test_bundle_store import KEYS, NEW, OLD, REBUILT


class Journal:
    def __init__(self, config, directory, driver=None):
        directory.mkdir()
        self.database = Database(config)
        self.store = JournalStore(self.database)
        (directory / "release.pub").write_bytes(KEYS.public)
        self.bundles = PostgresBundleStore(self.database, directory / "release.pub")
        tls = TlsConfig("", "", "")
        server = ServerConfig("a", "", "https://a", tls, config, "", "", (), driver or {})
        self._config_path = directory / "server.toml"
        self._config_path.write_bytes(msgspec.toml.encode({"server": server}))

    async def win_election(self):
        await self.store.create_tables()
        self.epoch = await Candidate(self.database, "leader").win_election()

    async def append_entries(self, sequences):
        entries = [Entry(n, 0.5, self.epoch, HostDeferred(f"host-{n}", True)) for n in sequences]
        await self.store.append(self.epoch, entries)
        return entries

    async def run_command(self, *arguments, expected_code=0):
        arguments = ["--config", self._config_path, "journal", *arguments]
        result = await asyncio.to_thread(CliRunner().invoke, main, list(map(str, arguments)))
        assert result.exit_code == expected_code, result.output
        return result.output


@pytest.fixture
async def journal(database_config, tmp_path):
    await (journal := Journal(database_config, tmp_path / "server")).win_election()
    yield journal
    await journal.database.close()


async def test_empty_database_gets_the_entries_bundles_and_a_later_epoch(
    journal, postgres_server, tmp_path
):
    entries = await journal.append_entries(range(1, 101))
    await journal.bundles.save([OLD], journal.epoch)
    await journal.bundles.uploads.save_bundle(NEW, journal.epoch, replace=False)
    assert "100 entries and 2 bundles" in await journal.run_command("backup", tmp_path / "backup")

    target = Journal(postgres_server.create_database(), tmp_path / "target")
    try:
        await target.run_command("restore", tmp_path / "backup", "--yes")
        await target.win_election()
        assert target.epoch > journal.epoch
        await target.store.record_restore(target.epoch, 1)
        assert await target.store.read_page(0) == [
            *entries,
            Entry(101, 1, target.epoch, JournalRestored()),
        ]
        await target.bundles.refresh()
        assert (target.bundles.bundles, target.bundles.uploads.bundles) == ({"1": OLD}, {"2": NEW})
    finally:
        await target.database.close()


async def test_older_backup_fences_the_leader_and_loses_nothing(journal, tmp_path):
    entries = await journal.append_entries([1])
    await journal.bundles.save([NEW], journal.epoch)
    await journal.run_command("backup", path := tmp_path / "backup")
    await journal.append_entries([2, 3])
    await journal.bundles.save([OLD, REBUILT["2"]], journal.epoch)

    renewal = asyncio.create_task(LeaseKeeper(journal.store, journal.epoch).run())
    output = await journal.run_command("restore", path, "--yes", expected_code=1)
    assert "stop every server" in output
    assert len(await journal.store.read_page(0)) == 3
    renewal.cancel()
    await asyncio.wait([renewal])
    await journal.store.renew_lease(journal.epoch)  # Waits for a renewal that was in flight.

    assert "lacks 2 entries" in await journal.run_command("restore", path, "--yes")
    assert await journal.store.read_page(0) == entries
    with pytest.raises(StaleEpochError):
        await journal.append_entries([2])
    await journal.bundles.refresh()
    assert journal.bundles.bundles == {"1": OLD, "2": REBUILT["2"]}
    [replaced_path] = tmp_path.glob("backup.replaced-*")
    assert "3 entries" in await journal.run_command("verify", replaced_path)


async def test_upload_that_a_later_upgrade_has_superseded_is_not_revived(journal, tmp_path):
    uploads = journal.bundles.uploads
    for bundle in (OLD, NEW):
        await uploads.save_bundle(bundle, journal.epoch, replace=False)
    await journal.run_command("backup", path := tmp_path / "backup")
    await journal.bundles.save([REBUILT["2"]], journal.epoch)
    for release in ("1", "2"):
        await uploads.remove_bundle(release, journal.epoch)
    await journal.run_command("restore", path, "--yes")
    await journal.bundles.refresh()
    assert (journal.bundles.bundles, uploads.bundles) == ({"2": REBUILT["2"]}, {"1": OLD})


async def test_lease_that_changes_after_the_check_stops_the_restore(journal):
    content, lease = await backup.fetch_backup(journal.database), await journal.store.get_lease()
    entries = await journal.append_entries([1])
    await journal.store.renew_lease(journal.epoch)
    with pytest.raises(backup.BackupError, match="has become the leader"):
        await backup.restore_backup(journal.database, content, lease)
    assert await journal.store.read_page(0) == entries


async def test_damaged_journal_is_not_backed_up_and_can_be_restored(journal, tmp_path):
    entries = await journal.append_entries([1, 2])
    await journal.run_command("backup", path := tmp_path / "backup")
    assert "--overwrite" in await journal.run_command("backup", path, expected_code=1)
    await journal.database.execute("UPDATE journal SET entry = 'invalid' WHERE sequence = 2")
    output = await journal.run_command("backup", path, "--overwrite", expected_code=1)
    assert "entry 2 is unreadable" in output
    await journal.run_command("restore", path, "--yes")
    assert await journal.store.read_page(0) == entries


async def test_invalid_file_changes_nothing(journal, tmp_path):
    entries = await journal.append_entries([1, 2])
    await journal.run_command("backup", path := tmp_path / "backup")
    valid = backup.read_backup(path)

    def encode_entries(*rows):
        content = zlib.compress(
            msgspec.msgpack.encode(msgspec.structs.replace(valid, entries=rows))
        )
        return backup.MAGIC + hashlib.sha256(content).digest() + content

    for message, content in {
        "incomplete or damaged": path.read_bytes()[:-1],
        "not a journal backup": b"PGDMP",
        "entry 2 does not follow entry 0": encode_entries(valid.entries[1]),
        "format version 99": encode_entries((1, 99, "{}")),
    }.items():
        path.write_bytes(content)
        assert message in await journal.run_command("restore", path, "--yes", expected_code=1)
    assert await journal.store.read_page(0) == entries


async def test_restore_keeps_the_cursor_before_entries_that_the_backup_has(journal):
    await journal.append_entries(range(1, 4))
    content = await backup.fetch_backup(journal.database)
    await journal.append_entries([4, 5])
    await journal.database.execute(
        "INSERT INTO webhook_cursors VALUES ('behind', 1), ('later', 4), ('current', 5)"
    )
    await backup.restore_backup(journal.database, content, await journal.store.get_lease())
    cursors = dict(map(tuple, await journal.database.fetch("TABLE webhook_cursors")))
    assert cursors == {"behind": 1, "later": 3, "current": 3}
