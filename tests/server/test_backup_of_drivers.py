"""A backup has the state that a driver keeps in the journal's database."""

import hashlib
import zlib

import msgspec
import pytest

from hitless.drivers.state import DocumentStore
from hitless.drivers.static.config import InventoryNode
from hitless.drivers.static.state import State
from hitless.orchestrator.driver import CloudVersion, Guarantees
from hitless.orchestrator.model import records
from hitless.orchestrator.model.plan import PlanStep
from hitless.orchestrator.model.policy import Policy
from hitless.orchestrator.model.transition import Transition
from hitless.orchestrator.planning.planner import build_plan
from hitless.server.storage import backup
from hitless_openstack.state import State as OpenStackState
from tests.server.test_backup import Journal
from tests.server.test_bundle_store import NEW, OLD

TABLE = "static_driver_state"
MARK = records.ManualCommand("restore driver state", TABLE)


def create_version(release):
    return CloudVersion(release, release, release)


@pytest.fixture
async def create_journal(postgres_server, tmp_path):
    journals = []

    async def create(kind="static"):
        driver = {"kind": kind, "initial_release": "1"}
        directory = tmp_path / f"server-{len(journals)}"
        journals.append(Journal(postgres_server.create_database(), directory, driver))
        return journals[-1]

    yield create
    for journal in journals:
        await journal.database.close()


async def start_server(journal, table=TABLE, state_type=State):
    await journal.win_election()
    await journal.store.record_restore(journal.epoch, 1)
    store = DocumentStore(journal.database, table, state_type(1, create_version("1")))
    await store.fence(journal.epoch)
    return store


async def list_records(journal):
    return [entry.record for entry in await journal.store.read_page(0)]


async def create_backup(journal, path):
    store = await start_server(journal)
    await journal.append_entries([1])
    async with store.edit() as state:
        state.version = create_version("2")
        state.set_node(InventoryNode("web-1", "web", "localhost:1"))
        state.set_cordons("web-1", {"operator"})
    await journal.run_command("backup", path)
    return store


@pytest.mark.parametrize("has_server_started", [False, True])
async def test_new_database_gets_the_drivers_state(create_journal, tmp_path, has_server_started):
    expected = (await create_backup(await create_journal(), tmp_path / "backup")).state
    target = await create_journal()
    if has_server_started:
        await start_server(target)
    await target.run_command("restore", tmp_path / "backup", "--yes")
    assert (await start_server(target)).state == expected
    assert (await list_records(target))[1:] == [records.JournalRestored(), MARK]


async def test_newer_backup_replaces_the_state_of_an_older_one(create_journal, tmp_path):
    store = await create_backup(source := await create_journal(), tmp_path / "older")
    await source.append_entries([2])
    async with store.edit() as state:
        state.version = create_version("3")
    await source.run_command("backup", tmp_path / "newer")
    target = await create_journal()
    for name in ("older", "newer"):
        await target.run_command("restore", tmp_path / name, "--yes")
        restored = await start_server(target)
    assert restored.state == store.state


@pytest.mark.parametrize("has_server_started", [False, True])
async def test_repeated_restore_keeps_the_state_marked(
    create_journal, tmp_path, has_server_started
):
    await create_backup(await create_journal(), tmp_path / "backup")
    target = await create_journal()
    await target.run_command("restore", tmp_path / "backup", "--yes")
    if has_server_started:
        await start_server(target)
    await target.run_command("restore", tmp_path / "backup", "--yes")
    await start_server(target)
    assert (await list_records(target))[1:] == [records.JournalRestored(), MARK]


@pytest.mark.parametrize("has_server_started", [False, True])
async def test_intact_database_keeps_its_state_through_two_restores(
    create_journal, tmp_path, has_server_started
):
    store = await create_backup(journal := await create_journal(), tmp_path / "older")
    await journal.append_entries([2])
    await journal.run_command("backup", tmp_path / "newer")
    async with store.edit() as state:
        state.version = create_version("3")
    await journal.run_command("restore", tmp_path / "older", "--yes")
    if has_server_started:
        await start_server(journal)
    await journal.run_command("restore", tmp_path / "newer", "--yes")
    assert (await start_server(journal)).state == store.state
    assert MARK not in await list_records(journal)


async def test_older_copy_of_the_database_gets_the_backups_state(create_journal, tmp_path):
    store = await create_backup(journal := await create_journal(), tmp_path / "older")
    await journal.append_entries([2])
    async with store.edit() as state:
        state.version = create_version("3")
    await journal.run_command("backup", tmp_path / "newer")
    await journal.database.execute("DELETE FROM journal WHERE sequence = 2")
    async with store.edit() as state:
        state.version = create_version("2")
    await journal.run_command("restore", tmp_path / "newer", "--yes")
    assert (await start_server(journal)).state.version == create_version("3")


async def test_intact_database_keeps_its_later_state(create_journal, tmp_path):
    store = await create_backup(journal := await create_journal(), tmp_path / "backup")
    async with store.edit() as state:
        state.version = create_version("3")
    await journal.run_command("restore", tmp_path / "backup", "--yes")
    assert (await start_server(journal)).state == store.state
    assert MARK not in await list_records(journal)


@pytest.mark.parametrize("is_finalized", [False, True])
@pytest.mark.parametrize("kind", ["static", "openstack"])
async def test_backup_without_documents_gets_the_journals_version(
    create_journal, tmp_path, kind, is_finalized
):
    plan = build_plan(Transition("upgrade", OLD, NEW), [], Policy(), Guarantees(True))
    plan = msgspec.structs.replace(plan, steps=(PlanStep("expand", "add"), *plan.steps))
    history = [records.OperationStarted(plan, 0)]
    history += (records.StepStarted("expand:add"), records.StepFinished("expand:add"))
    history += [records.OperationFinished("finalized")] * is_finalized
    entries = [
        (index, 1, msgspec.json.encode(records.Entry(index, 0, 1, record)).decode())
        for index, record in enumerate(history, 1)
    ]
    fields = {"time": 0.0, "epoch": 1, "entries": entries, "bundles": [], "uploads": []}
    content = zlib.compress(msgspec.msgpack.encode(fields))
    (tmp_path / "backup").write_bytes(backup.MAGIC + hashlib.sha256(content).digest() + content)

    await (target := await create_journal(kind)).run_command(
        "restore", tmp_path / "backup", "--yes"
    )
    arguments = ("openstack_state", OpenStackState) if kind == "openstack" else ()
    state = (await start_server(target, *arguments)).state
    assert state.version == create_version("2" if is_finalized else "1")
    if kind == "static" and not is_finalized:
        assert state.schema_attempts["2"]["add"].state == "succeeded"
