"""No failure of a notification or of one node's connection ends a server."""

import asyncio
import socket
import ssl
import time
from unittest.mock import AsyncMock

import httpx
import msgspec
import pytest

from hitless.node.certificates.issuance import create_authority, issue_certificate, write_credential
from hitless.node.client import NodeClient
from hitless.orchestrator.model import records
from hitless.protocol.node_api import NodeStatus, NodeUnreachableError
from hitless.rpc.peer import serve
from hitless.rpc.tls import TlsConfig, create_context
from hitless.server.config import ServerConfig, Webhook
from hitless.server.monitoring import notifications
from hitless.server.monitoring.monitor import Monitor
from tests.orchestrator.harness import on_virtual_loop


def create_sender(tmp_path, monkeypatch, outcomes):
    (path := tmp_path / "secret").write_text("https://localhost/")
    send = AsyncMock(side_effect=outcomes)
    monkeypatch.setattr(httpx.AsyncHTTPTransport, "handle_async_request", send)
    return notifications.WebhookSender(Webhook("pager", str(path), str(path)), None), send


def create_notification(age_s):
    return notifications.Notification(1, "paused", time.time() - age_s, "", "", ())


@on_virtual_loop
async def test_delivery_is_repeated_after_any_error(tmp_path, monkeypatch):
    alert = ssl.SSLError(1, "alert")
    alert.reason = "TLSV13_ALERT_CERTIFICATE_REQUIRED"
    sender, send = create_sender(
        tmp_path, monkeypatch, [alert, OverflowError(), httpx.Response(200)]
    )
    await sender._deliver(create_notification(0))
    assert send.await_count == 3


@on_virtual_loop
async def test_event_that_expired_in_the_queue_gets_one_attempt(tmp_path, monkeypatch):
    sender, send = create_sender(tmp_path, monkeypatch, lambda _: httpx.Response(500))
    await asyncio.wait_for(
        sender._deliver(create_notification(notifications.MAX_AGE_S)), notifications.MAX_AGE_S + 60
    )
    send.reset_mock()
    await sender._deliver(create_notification(notifications.MAX_AGE_S))
    assert send.await_count == 1


async def send_expired_page(sender, event_count):
    entry = records.Entry(
        1, time.time() - 2 * notifications.MAX_AGE_S, 1, records.ReadyToFinalize()
    )
    sender._leadership = AsyncMock()
    sender._leadership.store.read_page.return_value = [entry] * event_count
    await sender._send_page(0, AsyncMock())


@on_virtual_loop
async def test_jump_of_the_wall_clock_drops_no_event(tmp_path, monkeypatch):
    sender, send = create_sender(tmp_path, monkeypatch, map(httpx.Response, [503, 200] * 2))
    for count in (2, 4):
        await send_expired_page(sender, 1)
        assert send.await_count == count
        await send_expired_page(sender, 0)
        await asyncio.sleep(notifications.MAX_AGE_S)


@on_virtual_loop
async def test_refused_events_between_accepted_ones_share_one_hour(tmp_path, monkeypatch):
    sender, send = create_sender(tmp_path, monkeypatch, lambda _: httpx.Response(400))
    await send_expired_page(sender, 1)
    send.reset_mock()
    send.side_effect = map(httpx.Response, [200, 400, 400, 200])
    await asyncio.wait_for(send_expired_page(sender, 3), 60)
    assert send.await_count == 3


@on_virtual_loop
async def test_failed_task_of_the_monitor_restarts():
    monitor = Monitor.__new__(Monitor)
    monitor.journal = monitor.prober = monitor.peers = AsyncMock()
    monitor.journal.run.side_effect, monitor.journal.run.__qualname__ = RuntimeError, "run"
    with pytest.raises(TimeoutError):
        await asyncio.wait_for(monitor.run(), 12)
    assert monitor.journal.run.await_count == 9


def test_webhooks_cannot_share_a_name():
    webhooks = (Webhook("pager", "a", ""), Webhook("pager", "b", ""))
    with pytest.raises(ValueError, match=r"repeats the names \['pager'\]"):
        ServerConfig("a", "", "", TlsConfig("", "", ""), None, "", "", (), {}, webhooks=webhooks)


@pytest.mark.parametrize("address", ["web-4..localhost:7000", "localhost", "127.0.0.1:" + "9" * 30])
async def test_invalid_address_makes_its_node_unreachable(address):
    client = NodeClient(AsyncMock(return_value=address), ssl.create_default_context(), None)
    with pytest.raises(NodeUnreachableError):
        await client.get_status("web-4")


async def test_read_is_repeated_once_after_the_reset_of_a_cached_connection(tmp_path):
    authority, status = create_authority(), NodeStatus("node", "host", "", "", {}, {}, ())
    credential = issue_certificate(authority, "node", "orchestrator")
    tls = write_credential(tmp_path, "node", credential, authority.certificate)
    resets = [False, True, False, True, True]

    async def handle_frame(peer, frame):
        if frame.method != "ping" and resets.pop(0):
            peer.close()
        return msgspec.msgpack.encode(status)

    with socket.create_server(("127.0.0.1", 0)) as listening_socket:
        listener = await serve(
            listening_socket, handle_frame, create_context(tls, server_side=True)
        )
        address = f"127.0.0.1:{listening_socket.getsockname()[1]}"
    client = NodeClient(
        AsyncMock(return_value=address), create_context(tls, server_side=False), None
    )
    assert [await client.get_status("node") for _ in range(2)] == [status] * 2
    with pytest.raises(NodeUnreachableError):
        await client.get_status("node")
    assert resets == []
    listener.close()
