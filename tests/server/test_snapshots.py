"""A snapshot replaces the replay of its entries, and only while the journal has them."""

import asyncio
import contextlib
import subprocess
import sys

import pytest

from hitless.orchestrator.model import records, snapshots
from hitless.orchestrator.model.clock import SystemClock
from hitless.orchestrator.model.snapshots import compute_snapshot_format
from hitless.orchestrator.runtime import recorder as recorder_module
from hitless.orchestrator.runtime.recorder import Recorder
from hitless.server.storage.store import PostgresJournal
from tests.server.test_store import database, store, win_election  # noqa: F401
from tests.support.waiting import wait_until


@pytest.fixture
async def leader(store, monkeypatch):  # noqa: F811
    """A recorder with a snapshot of its first five entries, and two later ones."""
    monkeypatch.setattr(recorder_module, "SNAPSHOT_ENTRY_COUNT", 5)
    journal = PostgresJournal(store, await win_election(store, "a"))
    recorder = Recorder(journal, SystemClock(), journal)
    for index in range(5):
        recorder.submit(records.HostDeferred(f"host-{index}", True))
    tasks = asyncio.gather(recorder.run(), recorder.save_snapshots())
    await wait_until(lambda: store.load_snapshot(compute_snapshot_format()))
    await recorder.record(records.HostDeferred("host-0", False))
    await recorder.record(records.RebootPending("host-1", "2"))
    tasks.cancel()
    with contextlib.suppress(asyncio.CancelledError):
        await tasks
    return recorder


async def load_state(store):  # noqa: F811
    journal = PostgresJournal(store)
    await (recorder := Recorder(journal, SystemClock(), journal)).load()
    return recorder.state


async def test_load_reads_no_entry_before_the_snapshot(leader, store, database):  # noqa: F811
    await database.execute("UPDATE journal SET entry = 'unreadable' WHERE sequence < 5")
    assert await load_state(store) == leader.state


@pytest.mark.parametrize("change", ["format = 'other'", "content = 'damaged'"])
async def test_unusable_snapshot_is_ignored(leader, store, database, change):  # noqa: F811
    await database.execute(f"UPDATE journal_snapshot SET {change}")
    assert await load_state(store) == leader.state


async def test_snapshot_of_a_replaced_journal_is_ignored(leader, store, database):  # noqa: F811
    await database.execute("DELETE FROM journal WHERE sequence > 2")
    assert (await load_state(store)).deferred_hosts == {"host-0", "host-1"}
    record = records.HostDeferred("host-0", False)
    await store.append(leader.epoch, [records.Entry(n, 0, leader.epoch, record) for n in (3, 4, 5)])
    assert (await load_state(store)).deferred_hosts == {"host-1"}


async def test_snapshot_whose_read_always_times_out_is_ignored(leader, store, monkeypatch):  # noqa: F811
    async def raise_timeout(snapshot_format):
        raise ConnectionError("no reply within 2 s")

    monkeypatch.setattr(store, "load_snapshot", raise_timeout)
    async with asyncio.timeout(60):
        assert await load_state(store) == leader.state


def test_format_depends_on_the_code_of_the_replay(monkeypatch, tmp_path):
    monkeypatch.setattr(snapshots, "__file__", str(tmp_path / "snapshots.py"))
    formats = set()
    for source in ("first", "second"):
        (tmp_path / "replay.py").write_text(source)
        formats.add(compute_snapshot_format.__wrapped__())
    assert len(formats) == 2


async def test_superseded_leader_saves_no_snapshot(leader, store):  # noqa: F811
    await PostgresJournal(store, leader.epoch - 1).save_snapshot("stale", 7, b"")
    assert await store.load_snapshot("stale") is None


def test_format_is_the_same_in_another_process():
    code = "from hitless.orchestrator.model.snapshots import *; print(compute_snapshot_format())"
    output = subprocess.check_output([sys.executable, "-c", code], text=True)
    assert output.strip() == compute_snapshot_format()
