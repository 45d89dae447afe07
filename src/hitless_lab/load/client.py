"""A tenant's client. It retries as the API's documentation says, and records each attempt."""

import asyncio
import contextlib
import random
import secrets
import sys
import time
from typing import TypeVar

import msgspec

from hitless.rpc.tls import create_anonymous_context
from hitless_lab.checker.history import ApiCall, Attempt, History, ServerState
from hitless_lab.checker.limits import MAX_RETRY_DURATION_S
from hitless_lab.description import LabDescription
from hitless_lab.load.http_client import HttpClient, NotConnectedError, Response

T = TypeVar("T")
DEFAULT_RETRY_DELAY_S = 0.5  # After a failure without Retry-After.
# Spreads the retries of a long outage.
MAX_RETRY_JITTER_S = 2.0
# A write with an unknown outcome is repeated through a long outage, until its key resolves it.
# So is a delete, whose guest would otherwise keep its memory with no probe checking it.
MAX_RESOLUTION_DURATION_S = 120.0


class _ErrorDetail(msgspec.Struct):
    code: str
    message: str = ""


class _ErrorReply(msgspec.Struct):
    error: _ErrorDetail


def _decode_error(response: Response) -> _ErrorDetail:
    if response.status >= 400:
        with contextlib.suppress(msgspec.DecodeError):
            return msgspec.json.decode(response.body, type=_ErrorReply).error
    return _ErrorDetail("")


class RecordingClient:
    def __init__(self, description: LabDescription, history: History) -> None:
        self.refused_count = 0
        self._history = history
        self._http = HttpClient(
            description.api_url, create_anonymous_context(description.authority)
        )
        self._timeout_s = description.scenario.api.client_timeout_s
        self._tokens = {tenant.tenant_id: tenant.token for tenant in description.tenants}
        self._tokens[""] = description.admin_token
        self._state_indexes: dict[ServerState, int] = {}

    async def open_connections(self, connection_count: int) -> None:
        await self._http.open_connections(connection_count)

    async def send(
        self, call: ApiCall, method: str, path: str, body: object = None, key: str = ""
    ) -> bytes | None:
        """Repeat `call` until it is answered, and record it. Return the body of a success."""
        content = b"" if body is None else msgspec.json.encode(body)
        headers = self._format_headers(call.tenant)
        if method != "GET":
            headers += f"Idempotency-Key: {key or secrets.token_hex(12)}\r\n"
        while True:
            attempt, response = await self._attempt(method, path, headers, content)
            call.attempts.append(attempt)
            retryable = attempt.status in (0, 429, 502, 503, 504) and call.kind != "feature"
            self.refused_count += retryable
            is_unresolved = method != "GET" and not all(item.refused for item in call.attempts)
            must_finish = is_unresolved or call.kind == "delete"
            limit_s = MAX_RESOLUTION_DURATION_S if must_finish else MAX_RETRY_DURATION_S
            if not retryable or attempt.finished - call.scheduled > limit_s:
                self._history.calls.append(call)
                return response.body if call.succeeded else None
            jitter_s = random.uniform(0, min((len(call.attempts) - 1) / 2, MAX_RETRY_JITTER_S))
            await asyncio.sleep((response.retry_after_s or DEFAULT_RETRY_DELAY_S) + jitter_s)

    async def fetch(self, tenant: str, path: str, reply_type: type[T]) -> T:
        """Read for the lab's own use, outside the history. The tenant "" is the administrator."""
        deadline = time.time() + MAX_RETRY_DURATION_S
        while True:
            attempt, response = await self._attempt("GET", path, self._format_headers(tenant), b"")
            if attempt.status == 200:
                return msgspec.json.decode(response.body, type=reply_type)
            if attempt.finished > deadline or attempt.answered:
                raise ConnectionError(f"GET {path}: status {attempt.status} {attempt.code}")
            await asyncio.sleep(DEFAULT_RETRY_DELAY_S)

    def record_state(self, call: ApiCall, state: ServerState) -> None:
        index = self._state_indexes.setdefault(state, len(self._state_indexes))
        if index == len(self._history.server_states):
            self._history.server_states.append(state)
        call.states.append(index)

    def _format_headers(self, tenant: str) -> str:
        return f"Authorization: Bearer {self._tokens[tenant]}\r\n"

    async def _attempt(
        self, method: str, path: str, headers: str, content: bytes
    ) -> tuple[Attempt, Response]:
        sent, response = time.time(), Response(0, b"", None)
        try:
            response = await self._http.send_request(
                method, path, headers, content, self._timeout_s
            )
            error = _decode_error(response)
        except TimeoutError:
            error = _ErrorDetail("timeout")
        except NotConnectedError:
            error = _ErrorDetail("not_connected")
        except ConnectionError:
            error = _ErrorDetail("reset")
        retry_after = response.retry_after_s is not None
        message = sys.intern(error.message)  # An outage repeats a few messages many times.
        attempt = Attempt(sent, time.time(), response.status, error.code, retry_after, message)
        return attempt, response
