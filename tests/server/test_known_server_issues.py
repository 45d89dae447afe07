"""Open bugs of the server with large bundles, long journals and slow webhook receivers."""

# ruff: noqa: F811

import asyncio
import errno
import threading
import types
from unittest.mock import Mock

import httpx

from hitless.orchestrator.model import records
from hitless.orchestrator.model.report import ReportSelector
from hitless.server.api.upgrade_routes import load_reports
from hitless.server.config import Webhook
from hitless.server.monitoring.notifications import WebhookSender, build_notification
from hitless.server.storage import bundle_chunks, bundles
from hitless.server.storage.backup import fetch_backup, restore_backup
from hitless.server.storage.store import JournalStore
from tests.server.test_bundle_store import KEYS, NEW, servers  # noqa: F401
from tests.support.known_issues import expect_known_issue, mark_known_issue


async def upload_in_chunks(servers, monkeypatch):
    monkeypatch.setattr(bundle_chunks, "MAX_INLINE_BYTES", 0)
    monkeypatch.setattr(bundle_chunks, "CHUNK_BYTES", 100)
    await servers.create_store().uploads.save_bundle(NEW, servers.recorder.epoch, replace=False)
    assert len(await servers.database.fetch("TABLE bundle_chunks")) > 1


@mark_known_issue("full-temporary-directory-blocks-leader")
async def test_term_starts_although_an_unused_upload_cannot_be_copied(servers, monkeypatch):
    await upload_in_chunks(servers, monkeypatch)
    disk_error = OSError(errno.ENOSPC, "No space left on device")
    monkeypatch.setattr(bundle_chunks, "tempfile", Mock(TemporaryFile=Mock(side_effect=disk_error)))
    [result] = await asyncio.gather(servers.load_catalog({}), return_exceptions=True)
    assert result is disk_error or not isinstance(result, Exception)
    with expect_known_issue():
        assert result is not disk_error


@mark_known_issue("restore-of-a-large-bundle")
async def test_restore_commits_each_chunk_separately(servers, monkeypatch):
    await upload_in_chunks(servers, monkeypatch)
    backup = await fetch_backup(servers.database)
    for table in ("uploaded_bundles", "bundle_chunks"):
        await servers.database.execute(f"DELETE FROM {table}")
    await restore_backup(servers.database, backup, await JournalStore(servers.database).get_lease())
    rows = await servers.database.fetch("SELECT xmin::text FROM bundle_chunks")
    assert len(rows) > 1
    with expect_known_issue():
        assert len({row[0] for row in rows}) == len(rows)


@mark_known_issue("work-on-the-leaders-event-loop")
async def test_lookup_loads_no_bundle_on_the_event_loop(tmp_path, monkeypatch):
    def record_thread(path, release_key):
        threads.append(threading.current_thread())
        return NEW

    threads = []
    monkeypatch.setattr(bundles, "load_bundle", record_thread)
    (tmp_path / "release.pub").write_bytes(KEYS.public)
    directory = bundles.BundleDirectory(str(tmp_path), str(tmp_path / "release.pub"))
    (tmp_path / "2.bundle").write_bytes(NEW.content)
    assert directory.get("1") is None
    with expect_known_issue():
        assert threading.current_thread() not in threads


@mark_known_issue("work-on-the-leaders-event-loop")
async def test_concurrent_reports_share_one_read_of_the_journal():
    async def read_page(after_sequence):
        sequences.append(after_sequence)
        await asyncio.sleep(0)
        return []

    sequences = []
    leadership = types.SimpleNamespace(store=types.SimpleNamespace(read_page=read_page))
    await asyncio.gather(*(load_reports(leadership, ReportSelector()) for _ in range(50)))
    with expect_known_issue():
        assert sequences == [0]


@mark_known_issue("slow-webhook-receiver")
async def test_webhook_receiver_has_30_s_to_answer(tmp_path, monkeypatch):
    async def record_timeout(transport, request):
        timeouts_s.append(request.extensions["timeout"]["read"])
        return httpx.Response(200)

    timeouts_s = []
    monkeypatch.setattr(httpx.AsyncHTTPTransport, "handle_async_request", record_timeout)
    (tmp_path / "url").write_text("http://127.0.0.1/\n")
    (tmp_path / "secret").write_text("secret\n")
    sender = WebhookSender(Webhook("pager", str(tmp_path / "url"), str(tmp_path / "secret")), None)
    entry = records.Entry(1, 0, 0, records.OperationFinished("finalized"))
    await sender._deliver(build_notification(entry))
    [timeout_s] = timeouts_s
    with expect_known_issue():
        assert timeout_s is None or timeout_s >= 30
