"""Which bundle a leader uses, with the journal's database and its own files."""

import random

import pytest

from hitless.database.client import Database
from hitless.database.standbys import StandbyMonitor
from hitless.node.certificates.issuance import create_release_keys
from hitless.orchestrator.driver import Guarantees
from hitless.orchestrator.model import records
from hitless.orchestrator.model.clock import SystemClock
from hitless.orchestrator.model.errors import RefusedError
from hitless.orchestrator.model.policy import Policy
from hitless.orchestrator.model.transition import Transition
from hitless.orchestrator.planning.planner import build_plan
from hitless.orchestrator.runtime.bundles import BundleCatalog
from hitless.orchestrator.runtime.recorder import Recorder
from hitless.protocol.bundle import open_bundle, pack_bundle
from hitless.protocol.node_api import StaleEpochError
from hitless.server.leadership.election import Candidate
from hitless.server.storage import bundle_chunks
from hitless.server.storage.backup import fetch_backup, restore_backup
from hitless.server.storage.bundle_store import (
    MAX_UPLOAD_COUNT,
    RETAINED_BUNDLE_COUNT,
    PostgresBundleStore,
)
from hitless.server.storage.bundles import BundleDirectory
from hitless.server.storage.store import JournalStore, PostgresJournal

KEYS = create_release_keys()


def build_bundle(release, content=b""):
    manifest = f'format_version = 1\nrelease = "{release}"\nroles = []\ncomponents = []\n'
    files = {"manifest.toml": manifest.encode(), "content": content}
    return open_bundle(pack_bundle(files, KEYS.private), KEYS.public)


OLD, NEW = build_bundle("1"), build_bundle("2")
REBUILT = {release: build_bundle(release, b"rebuilt") for release in ("1", "2")}


class Servers:
    def __init__(self, database, key_path, recorder):
        self.recorder = recorder
        self.database = database
        self.create_store = lambda: PostgresBundleStore(database, key_path)

    async def load_catalog(self, files):
        """That of a server that has just been elected."""
        catalog = BundleCatalog(files, self.create_store(), self.recorder)
        await catalog.load()
        return catalog

    def start_operation(self, direction):
        transition = Transition(direction, OLD, NEW)
        plan = build_plan(transition, [], Policy(), Guarantees(True))
        self.recorder.submit(records.OperationStarted(plan, 0))


@pytest.fixture
async def servers(database_config, tmp_path):
    (key_path := tmp_path / "release.pub").write_bytes(KEYS.public)
    await (store := JournalStore(database := Database(database_config))).create_tables()
    journal = PostgresJournal(store, await Candidate(database, "leader").win_election())
    yield Servers(database, key_path, Recorder(journal, SystemClock()))
    await database.close()


async def test_stored_bundles_outrank_files_until_a_rollback_ends(servers):
    await (await servers.load_catalog({})).save_transition(Transition("upgrade", OLD, NEW))
    servers.start_operation("upgrade")
    assert dict(catalog := await servers.load_catalog(REBUILT)) == {"1": OLD, "2": NEW}
    servers.start_operation("rollback")
    assert dict(catalog) == {"1": OLD, "2": NEW}
    servers.recorder.submit(records.OperationFinished("rolled_back"))
    assert dict(catalog) == {"1": OLD, "2": REBUILT["2"]}


async def test_leader_stores_the_bundles_of_an_operation_that_lacks_them(servers):
    servers.start_operation("upgrade")
    await servers.load_catalog({"2": REBUILT["2"]})  # Not the one that the operation started with.
    assert dict(await servers.load_catalog({})) == {}
    await servers.load_catalog({"1": OLD, "2": NEW})
    assert dict(await servers.load_catalog({})) == {"1": OLD, "2": NEW}


async def test_only_the_leader_stores_and_only_recent_bundles_stay(servers):
    store, epoch = servers.create_store(), servers.recorder.epoch
    with pytest.raises(StaleEpochError):
        await store.save([OLD], epoch - 1)
    for number in range(1, RETAINED_BUNDLE_COUNT + 2):
        await store.save([build_bundle(number)], epoch)
    await store.refresh()
    assert set(store.bundles) == {str(number + 2) for number in range(RETAINED_BUNDLE_COUNT)}


async def test_uploads_are_limited_fenced_and_replaced_only_on_request(servers):
    uploads, epoch = servers.create_store().uploads, servers.recorder.epoch
    with pytest.raises(StaleEpochError):
        await uploads.save_bundle(NEW, epoch - 1, replace=False)
    for number in (2, *range(1, MAX_UPLOAD_COUNT + 1)):
        await uploads.save_bundle(build_bundle(number), epoch, replace=False)
    with pytest.raises(RefusedError, match="hitless release remove"):
        await uploads.save_bundle(build_bundle("other"), epoch, replace=True)
    with pytest.raises(RefusedError, match="pass --replace"):
        await uploads.save_bundle(REBUILT["2"], epoch, replace=False)
    await uploads.save_bundle(REBUILT["2"], epoch, replace=True)
    assert [await uploads.remove_bundle("1", epoch) for _ in range(2)] == [True, False]

    await (successor := servers.create_store()).refresh()
    assert successor.uploads.bundles == uploads.bundles
    assert (len(uploads.bundles), uploads.bundles["2"]) == (MAX_UPLOAD_COUNT - 1, REBUILT["2"])


def test_file_that_differs_from_the_upload_makes_the_release_ambiguous(tmp_path):
    (tmp_path / "release.pub").write_bytes(KEYS.public)
    bundles = BundleDirectory(tmp_path, tmp_path / "release.pub", lambda: {"2": NEW})
    assert dict(bundles) == {"2": NEW}
    (tmp_path / "same.bundle").write_bytes(NEW.content)
    assert bundles["2"] == NEW
    (tmp_path / "other.bundle").write_bytes(REBUILT["2"].content)
    with pytest.raises(RefusedError, match="another bundle of release 2 than the uploaded"):
        bundles["2"]


async def test_bundles_of_the_transition_and_of_pending_reboots_are_not_pruned(servers):
    catalog = await servers.load_catalog({})
    await catalog.save_transition(Transition("upgrade", build_bundle("0"), OLD))
    servers.recorder.submit(records.RebootPending("host-0", "0"))
    replaced = tuple(build_bundle(f"2.{index}") for index in range(RETAINED_BUNDLE_COUNT))
    await catalog.save_transition(Transition("upgrade", OLD, NEW, replaced))
    assert {"0", "1", "2", "2.0"} <= set(await servers.load_catalog({}))


async def count_chunks(database):
    return await database.fetch_value("SELECT count(*) FROM bundle_chunks")


@pytest.fixture
def large_bundle(monkeypatch):
    """It has four chunks."""
    monkeypatch.setattr(bundle_chunks, "MAX_INLINE_BYTES", 1000)
    monkeypatch.setattr(bundle_chunks, "CHUNK_BYTES", 1000)
    return build_bundle("3", random.Random(1).randbytes(3000))


async def test_chunks_are_stored_once_and_for_as_long_as_a_row_needs_them(servers, large_bundle):
    store, follower, epoch = servers.create_store(), servers.create_store(), servers.recorder.epoch
    with pytest.raises(StaleEpochError):
        await store.uploads.save_bundle(large_bundle, epoch - 1, replace=False)
    assert await count_chunks(servers.database) == 0
    await store.uploads.save_bundle(large_bundle, epoch, replace=False)
    await store.save([OLD, large_bundle], epoch)
    await store.uploads.remove_bundle("3", epoch)
    assert await count_chunks(servers.database) == 4
    await follower.refresh()
    assert follower.bundles["3"].files["content"] == large_bundle.files["content"]
    await store.save([build_bundle("3")], epoch)
    assert await count_chunks(servers.database) == 0


async def test_missing_chunks_are_stored_and_read_by_the_next_attempt(servers, large_bundle):
    store, follower, epoch = servers.create_store(), servers.create_store(), servers.recorder.epoch
    await store.save([large_bundle], epoch)
    await servers.database.execute("DELETE FROM bundle_chunks WHERE number > 1")
    await follower.refresh()
    assert follower.bundles == {}
    await store.save([large_bundle], epoch)
    await follower.refresh()
    assert follower.bundles == {"3": large_bundle}


async def test_chunks_wait_for_a_lagging_standby(servers, large_bundle, monkeypatch):
    stored_counts = []

    async def lag_every_other_time(_monitor, database):
        stored_counts.append(await count_chunks(database))
        return len(stored_counts) % 2 == 1

    monkeypatch.setattr(StandbyMonitor, "has_lagging_standby", lag_every_other_time)
    await servers.create_store().save([large_bundle], servers.recorder.epoch)
    assert stored_counts == [0, 0, 1, 1, 2, 2, 3, 3]


async def test_backup_holds_a_large_bundle_whole(servers, large_bundle):
    database = servers.database
    await servers.create_store().save([large_bundle], servers.recorder.epoch)
    backup = await fetch_backup(database)
    assert backup.bundles == [("3", large_bundle.digest, large_bundle.content)]
    for table in ("bundles", "bundle_chunks"):
        await database.execute(f"DELETE FROM {table}")
    await restore_backup(database, backup, await JournalStore(database).get_lease())
    await (follower := servers.create_store()).refresh()
    assert (follower.bundles, await count_chunks(database)) == ({"3": large_bundle}, 4)
