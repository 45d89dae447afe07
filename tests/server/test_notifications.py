import asyncio
import hashlib
import hmac
import json
import types

import httpx
import pytest

from hitless.database.client import Database
from hitless.node.certificates.issuance import create_authority, issue_certificate, write_credential
from hitless.orchestrator.driver import Blocker
from hitless.orchestrator.model import records
from hitless.orchestrator.model.periods import Interval
from hitless.protocol.escaping import encode_json
from hitless.rpc.tls import create_anonymous_context, create_https_context
from hitless.server.config import Webhook
from hitless.server.monitoring.notifications import (
    WebhookSender,
    _describe_tls_cause,
    build_notification,
)
from hitless.server.storage.store import JournalStore
from tests.support.waiting import wait_until


async def test_events_arrive_signed_and_in_order_across_failures(database_config, tmp_path):
    statuses, deliveries = [500, 200, 500], []

    async def receive(reader, writer):
        lines = (await reader.readuntil(b"\r\n\r\n")).decode().lower().splitlines()
        headers = dict(line.split(": ") for line in lines[1:-1])
        body = await reader.readexactly(int(headers["content-length"]))
        signature = hmac.new(b"secret", body, hashlib.sha256).hexdigest()
        assert headers["x-hitless-signature"] == f"sha256={signature}"
        deliveries.append(json.loads(body))
        writer.write(b"HTTP/1.1 %d X\r\n\r\n" % (statuses.pop(0) if statuses else 200))
        writer.close()

    receiver = await asyncio.start_server(receive, "127.0.0.1", 0)
    (tmp_path / "url").write_text(f"http://127.0.0.1:{receiver.sockets[0].getsockname()[1]}/\r\n")
    (tmp_path / "secret").write_text("secret\n")
    webhook = Webhook("pager", str(tmp_path / "url"), str(tmp_path / "secret"))
    database = Database(database_config)
    store = JournalStore(database)
    await store.create_tables()
    term = types.SimpleNamespace(epoch=0)
    leadership = types.SimpleNamespace(
        database=database, store=store, has_tables=asyncio.Event(), get_term=lambda: term
    )
    leadership.has_tables.set()
    sender = asyncio.create_task(WebhookSender(webhook, leadership).run())
    await wait_until(lambda: database.fetch("TABLE webhook_cursors"))

    pause = records.Paused((Blocker("member_unreachable", "host-1/agent", "silent"),), False)
    journal = [pause, records.StepStarted("step"), records.OperationFinished("finalized")]
    now = (await database.fetch("SELECT extract(epoch FROM now())::float8"))[0][0]
    await store.append(0, [records.Entry(i, now, 0, item) for i, item in enumerate(journal, 1)])
    await wait_until(lambda: len(deliveries) == 3)
    sender.cancel()  # The next leader goes on with the event that was not accepted.
    sender = asyncio.create_task(WebhookSender(webhook, leadership).run())
    await wait_until(lambda: len(deliveries) == 4)

    expected_events = [(1, "paused")] * 2 + [(3, "finalized")] * 2
    assert [(item["id"], item["event"]) for item in deliveries] == expected_events
    assert "hitless host defer" in deliveries[0]["blockers"][0]["remedy"]
    sender.cancel()
    receiver.close()
    await database.close()


async def test_failed_delivery_names_its_tls_cause_and_not_its_url(tmp_path):
    authority = create_authority()
    expired = issue_certificate(authority, "receiver", "host", ["127.0.0.1"], valid_days=-0.5)
    tls = write_credential(tmp_path, "receiver", expired, authority.certificate)
    receiver = await asyncio.start_server(print, "127.0.0.1", 0, ssl=create_https_context(tls))
    url = f"https://127.0.0.1:{receiver.sockets[0].getsockname()[1]}/secret-path"
    async with (
        receiver,
        httpx.AsyncClient(verify=create_anonymous_context(tls.authority)) as client,
    ):
        with pytest.raises(httpx.HTTPError) as caught:
            await client.post(url)
    assert _describe_tls_cause(caught.value) == ": certificate has expired"


async def test_delivery_that_outlasts_a_restore_hides_no_later_event(database_config, tmp_path):
    for name in ("url", "secret"):
        (tmp_path / name).write_text("unused")
    database = Database(database_config)
    await (store := JournalStore(database)).create_tables()
    terms, delivered, is_restored = [types.SimpleNamespace(epoch=0)], [], asyncio.Event()
    leadership = types.SimpleNamespace(
        database=database, store=store, has_tables=asyncio.Event(), get_term=lambda: terms[-1]
    )
    leadership.has_tables.set()
    webhook = Webhook("pager", str(tmp_path / "url"), str(tmp_path / "secret"))
    sender = WebhookSender(webhook, leadership)

    async def deliver(notification):
        delivered.append(notification.event)
        await is_restored.wait()

    sender._deliver = deliver
    task = asyncio.create_task(sender.run())
    await wait_until(lambda: database.fetch("TABLE webhook_cursors"))
    journal = [records.StepStarted("step"), records.Resumed(0)]
    await store.append(0, [records.Entry(i, 0, 0, item) for i, item in enumerate(journal, 1)])
    await wait_until(lambda: delivered)
    await database.execute("DELETE FROM journal")
    await database.execute("UPDATE leader_lease SET epoch = 7")
    terms.append(types.SimpleNamespace(epoch=7))
    await store.append(7, [records.Entry(1, 0, 7, records.OperationFinished("finalized"))])
    is_restored.set()
    await wait_until(lambda: delivered == ["resumed", "finalized"], timeout_s=30)
    task.cancel()
    await database.close()


def test_a_host_s_event_names_its_guests_and_its_window():
    notice = records.NoticeIssued("host-1", "scheduled", ("g1", "g2"), Interval(3600, 7200))
    assert json.loads(encode_json(build_notification(records.Entry(7, 60, 1, notice)))) == {
        "id": 7,
        "event": "host_scheduled",
        "time": 60,
        "text": "notice_issued node=host-1 event=scheduled guest_ids=g1,g2"
        " window=1970-01-01 01:00:00 UTC to 1970-01-01 02:00:00 UTC",
        "actor": "",
        "blockers": [],
        "host": "host-1",
        "guest_ids": ["g1", "g2"],
        "window": {"start": 3600, "end": 7200},
        "result": None,
    }
