"""Webhooks for pauses, completions and hosts: signed, in order, at least once, never blocking."""

import asyncio
import contextlib
import hashlib
import hmac
import ssl
import time
from typing import Literal, NoReturn

import httpx
import msgspec
import structlog

from hitless.linux.files import read_secret
from hitless.orchestrator.model import records
from hitless.orchestrator.model.descriptions import describe_record
from hitless.orchestrator.model.periods import Interval
from hitless.orchestrator.model.status import BlockerStatus, describe_blockers
from hitless.protocol.escaping import encode_json
from hitless.rpc.backoff import Backoff
from hitless.rpc.tls import create_anonymous_context
from hitless.server.config import Webhook
from hitless.server.leadership.leader import Leadership, Term

MAX_AGE_S = 3600.0  # An older event is dropped, so that one failure cannot hold the queue forever.
_POLL_INTERVAL_S = 0.5
_MAX_RETRY_DELAY_S = 30.0
_DELIVERY_TIMEOUT_S = 30.0  # The timeouts of httpx apply to each read.
_CURSOR_SQL = """
INSERT INTO webhook_cursors SELECT $1, coalesce(max(sequence), 0) FROM journal
ON CONFLICT (name) DO UPDATE SET name = $1 RETURNING sequence"""
# A delivery can outlast a restore, after which its sequence belongs to another entry.
_ADVANCE_SQL = """
UPDATE webhook_cursors SET sequence = greatest(sequence, $2)
WHERE name = $1 AND (SELECT epoch FROM leader_lease) = $3
AND (SELECT xmin = transaction_id FROM restore_marker)"""
_log = structlog.get_logger("webhook")

EventName = Literal[
    "paused",
    "resumed",
    "ready_to_finalize",
    "finalized",
    "rolled_back",
    "host_scheduled",
    "host_started",
    "host_ended",
]
_HOST_EVENTS: dict[str, EventName] = {
    "scheduled": "host_scheduled",
    "started": "host_started",
    "ended": "host_ended",
}


class Notification(msgspec.Struct):
    id: int  # The journal's sequence; the same in a repeated delivery.
    event: EventName
    time: float
    text: str
    actor: str
    blockers: tuple[BlockerStatus, ...]


class HostNotification(Notification):
    host: str
    guest_ids: tuple[str, ...]
    window: Interval | None  # Of host_scheduled.
    result: records.MaintenanceResult | None  # Of host_ended.


def build_notification(entry: records.Entry) -> Notification | None:
    blockers: tuple[BlockerStatus, ...] = ()
    event: EventName
    match entry.record:
        case records.NoticeIssued(host, name, guest_ids, window, result):
            common = entry.sequence, _HOST_EVENTS[name], entry.time, describe_record(entry.record)
            return HostNotification(*common, "", (), host, guest_ids, window, result)
        case records.Paused(found, needs_resume):
            event, blockers = "paused", describe_blockers(found, is_scheduled=not needs_resume)
        case records.Resumed():
            event = "resumed"
        case records.ReadyToFinalize():
            event = "ready_to_finalize"
        case records.OperationFinished():
            event = entry.record.state
        case _:
            return None
    text = describe_record(entry.record)
    return Notification(entry.sequence, event, entry.time, text, entry.actor, blockers)


class WebhookSender:
    """The leader sends. The position in the journal is durable, so a new leader goes on from it."""

    def __init__(self, webhook: Webhook, leadership: Leadership) -> None:
        self._name = webhook.name
        self._url = read_secret(webhook.url_file)
        self._secret = read_secret(webhook.secret_file).encode()
        self._tls_context = (
            create_anonymous_context(webhook.authority, any_curve=True)
            if webhook.authority
            else ssl.create_default_context()
        )
        self._leadership = leadership
        # Monotonic, since the wall clock can jump. A page without a failure resets it.
        self._failing_since_s: float | None = None
        self._has_page_failed = False

    async def run(self) -> NoReturn:
        await self._leadership.has_tables.wait()
        while True:
            with contextlib.suppress(ConnectionError):
                term = self._leadership.get_term()
                [(sequence,)] = await self._leadership.database.execute(_CURSOR_SQL, self._name)
                while term is not None and self._leadership.get_term() is term:
                    sequence = await self._send_page(sequence, term)
            await asyncio.sleep(_POLL_INTERVAL_S)

    async def _send_page(self, sequence: int, term: Term) -> int:
        page = await self._leadership.store.read_page(sequence)
        self._has_page_failed = False
        for notification in filter(None, map(build_notification, page)):
            await self._deliver(notification)
            arguments = (self._name, notification.id, term.epoch)
            await self._leadership.database.execute(_ADVANCE_SQL, *arguments)
        if not self._has_page_failed:
            self._failing_since_s = None
        await asyncio.sleep(_POLL_INTERVAL_S)
        return page[-1].sequence if page else sequence

    async def _deliver(self, notification: Notification) -> None:
        body = encode_json(notification)
        signature = hmac.new(self._secret, body, hashlib.sha256).hexdigest()
        headers = {"Content-Type": "application/json", "X-Hitless-Signature": f"sha256={signature}"}
        backoff = Backoff(_POLL_INTERVAL_S, _MAX_RETRY_DELAY_S)
        while True:  # An event that has expired behind another still gets one attempt.
            # The URL often holds a secret, so only the webhook's name is logged.
            try:
                async with (
                    asyncio.timeout(_DELIVERY_TIMEOUT_S),
                    httpx.AsyncClient(verify=self._tls_context) as client,
                    client.stream("POST", self._url, content=body, headers=headers) as reply,
                ):
                    if reply.is_success:
                        return
                    cause = f"status {reply.status_code}"
            except Exception as error:  # httpx lets those of TLS and of a malformed URL escape.
                cause = type(error).__name__ + _describe_tls_cause(error)
            _log.warning("delivery failed", name=self._name, id=notification.id, cause=cause)
            now_s, self._has_page_failed = asyncio.get_running_loop().time(), True
            if self._failing_since_s is None:
                self._failing_since_s = now_s
            if min(time.time() - notification.time, now_s - self._failing_since_s) >= MAX_AGE_S:
                break
            await asyncio.sleep(backoff.take_delay_s())
        _log.error("dropped an expired notification", name=self._name, id=notification.id)


def _describe_tls_cause(error: BaseException | None) -> str:
    """The text of other errors may contain the URL, which is a secret."""
    while error is not None and not isinstance(error, ssl.SSLError):
        error = error.__cause__ or error.__context__
    return f": {getattr(error, 'verify_message', error.reason)}" if error else ""
