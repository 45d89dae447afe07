"""Turns HTTP requests into calls of operations, and failures into the documented errors."""

import collections
import contextlib
import hashlib
import logging
import os
import time
from collections.abc import Mapping, Sequence
from typing import Any

import msgspec
from starlette.requests import ClientDisconnect, Request
from starlette.responses import Response
from starlette.routing import Route, Router
from starlette.types import ASGIApp, Receive, Scope, Send

from hitless.database.client import Database
from hitless.database.config import DatabaseUnavailableError, NoPrimaryError, OutcomeUnknownError
from hitless.protocol.escaping import encode_json, escape_json
from hitless.rpc.rate_limit import RateLimiter
from hitless_cloud.compat.membership import Membership, VersionState
from hitless_cloud.services.api.access import AccessControl
from hitless_cloud.services.api.batches import StatementBatches
from hitless_cloud.services.api.draining import DrainMonitor, compute_request_deadline
from hitless_cloud.services.api.openapi import build_document
from hitless_cloud.services.api.operation import ERROR_STATUSES, ApiError, ApiOperation, Call, Gate
from hitless_cloud.services.api.resources import Error, ErrorDetail, IdempotencyKey
from hitless_cloud.services.api.response_quota import ResponseQuota
from hitless_cloud.services.api.tenant_queues import LARGE_BODY_BYTES, TenantQueues

MAX_BODY_BYTES = 320 << 10  # Holds the most rules, indented. HAProxy has the same limit.
MAX_CONCURRENT_REQUESTS = 1024
_LOGGED_REFUSALS_PER_S = 5  # An outage refuses thousands.
_JSON = "application/json"
_Write = tuple[Any, str, bytes]
_log = logging.getLogger(__name__)


def _build_error_response(code: str, message: str, **headers: str) -> Response:
    status = ERROR_STATUSES[code]
    if status in (429, 503):
        headers["Retry-After"] = "1"
    elif status == 401:
        headers["WWW-Authenticate"] = "Bearer"
    return Response(encode_json(Error(ErrorDetail(code, message))), status, headers, _JSON)


def _check_gate(gate: Gate, state: VersionState) -> None:
    if (state.cap if gate.opens_at == "activation" else state.contracted) < gate.release:
        message = f"{gate.feature} starts with the {gate.opens_at} of release {gate.release}"
        raise ApiError("feature_not_available", message)


def _convert_input(value: object, result_type: Any, code: str, source: str) -> Any:
    try:
        return msgspec.convert(value, result_type, strict=False)
    except msgspec.ValidationError as error:
        raise ApiError(code, f"{source}: {error}") from None


async def _read_body(request: Request) -> bytes:
    content = bytearray()
    try:
        async for chunk in request.stream():
            content += chunk
            if len(content) > MAX_BODY_BYTES:
                raise ApiError("body_too_large", f"the body exceeds {MAX_BODY_BYTES} bytes")
    except ClientDisconnect:
        raise ApiError("invalid_request", "the connection closed inside the body") from None
    return bytes(content)


def _parse_write(operation: ApiOperation, request: Request, content: bytes) -> _Write:
    """Return the body, the idempotency key and the hash that identifies the request."""
    if operation.method == "GET":
        return None, "", b""
    body = None
    if operation.body_type is not None:
        try:
            body = msgspec.json.decode(content, type=operation.body_type)
        except (ValueError, RecursionError) as error:
            raise ApiError("invalid_request", f"body: {error}") from None
    key = request.headers.get("idempotency-key")
    if key is None:
        key = os.urandom(16).hex()
    _convert_input(key, IdempotencyKey, "invalid_request", "Idempotency-Key")
    # Hashes the bytes, because a later release may decode them into a type with more fields.
    request_line = f"{operation.method} {request.scope['path']}\n".encode()
    return body, key, hashlib.sha256(request_line + content).digest()


class Application:
    def __init__(
        self,
        operations: Sequence[ApiOperation],
        database: Database,
        membership: Membership,
        admin_token: str,
        drain: DrainMonitor,
    ) -> None:
        self._database = database
        self._batches = StatementBatches(database)
        self._queues = TenantQueues()
        self.quota = ResponseQuota(database)
        self._membership = membership
        self.access = AccessControl(database, admin_token)
        self._drain = drain
        self._refusal_log_limiter = RateLimiter(_LOGGED_REFUSALS_PER_S)
        operations_by_path: dict[str, dict[str, ApiOperation]] = collections.defaultdict(dict)
        for operation in operations:
            operations_by_path[operation.path][operation.method] = operation
        document = Response(msgspec.json.encode(build_document(operations)), media_type=_JSON)
        routes = [
            Route(path, _Endpoint(self, by_method))
            for path, by_method in operations_by_path.items()
        ]
        not_found = _build_error_response("not_found", "no such route; see /openapi.json")
        self.router: ASGIApp = Router(
            [*routes, Route("/openapi.json", document)], redirect_slashes=False, default=not_found
        )

    async def answer_request(self, operation: ApiOperation, request: Request) -> Response:
        if self._drain.request_count >= MAX_CONCURRENT_REQUESTS:
            message = f"{MAX_CONCURRENT_REQUESTS} requests are in progress"
            return _build_error_response("overloaded", message)
        self._drain.request_count += 1
        try:
            body = escape_json(await self._run_operation(operation, request))
            return Response(body, operation.status, media_type=_JSON if body else None)
        except ApiError as error:
            return _build_error_response(error.code, str(error))
        except DatabaseUnavailableError as error:
            if self._refusal_log_limiter.admit(""):
                _log.warning("refused %s %s: %s", operation.method, operation.path, error)
            reason = error.wait_reason if isinstance(error, NoPrimaryError) else ""
            message = ": ".join(filter(None, ("the database is unavailable", reason)))
            return _build_error_response("unavailable", message)
        except OutcomeUnknownError as error:
            _log.warning("unknown outcome of %s %s: %s", operation.method, operation.path, error)
            message = "the commit was not confirmed; retry with the same Idempotency-Key"
            return _build_error_response("outcome_unknown", message)
        except Exception:
            _log.exception("%s %s failed", operation.method, operation.path)
            return _build_error_response("internal", "the request failed; see the API's log")
        finally:
            self._drain.request_count -= 1
            if operation.access != "public":
                self._drain.last_request_time = time.monotonic()

    async def _run_operation(self, operation: ApiOperation, request: Request) -> str:
        tenant, is_admin, deadline = "", False, compute_request_deadline()
        if operation.access != "public":
            tenant, is_admin = await self._drain.retry_during_switchover(
                lambda: self.access.identify_caller(request.headers), deadline
            )
            if operation.access == "admin" and not is_admin:
                raise ApiError("forbidden", f"{operation.path} needs the administrator's token")
            if operation.access == "tenant" and not tenant:
                raise ApiError("forbidden", "the administrator must name a tenant in X-Tenant")
        path = request.scope["path"]
        resource_id = request.path_params.get("id")
        if resource_id is not None:
            resource_id = _convert_input(resource_id, operation.id_type, "not_found", "path")
        parameters = dict(request.query_params) if request.scope["query_string"] else {}
        query = _convert_input(parameters, operation.query_type, "invalid_request", "query")
        remaining_s = deadline - time.monotonic()
        content = b"" if operation.method == "GET" else await _read_body(request)
        deadline = time.monotonic() + remaining_s  # The client's upload is no wait of the API.
        # A small response of another route of the resource says nothing about this one.
        size_key = resource_id and (operation.path, resource_id)
        is_large = len(content) > LARGE_BODY_BYTES or self._queues.is_large(size_key)

        async def call_handler(write: _Write) -> str:
            # Pinned only after the body arrived, so a slow client cannot delay an activation.
            with self._membership.pin_version() as state:
                if operation.gate is not None:
                    _check_gate(operation.gate, state)
                fields = (state.cap, tenant, is_admin, path, resource_id, query, *write)
                call = Call(self._database, self._batches, self.quota, deadline, *fields)
                body = await operation.handler(call)
            self._queues.record_size(size_key, len(body))
            return body

        if operation.access == "public":  # A health check reports an outage at once.
            return await call_handler(_parse_write(operation, request, content))
        is_queued = (operation.is_expensive or is_large) and not is_admin
        admission = self._queues.admit_request(tenant, deadline) if is_queued else None
        async with admission or contextlib.nullcontext():
            write = _parse_write(operation, request, content)  # A refused body costs no parsing.
            return await self._drain.retry_during_switchover(lambda: call_handler(write), deadline)


class _Endpoint:
    """The operations of one path, as an ASGI application."""

    def __init__(self, application: Application, operations: Mapping[str, ApiOperation]) -> None:
        self._application = application
        self._operations = operations

    async def __call__(self, scope: Scope, receive: Receive, send: Send) -> None:
        if operation := self._operations.get(scope["method"]):
            response = await self._application.answer_request(operation, Request(scope, receive))
        else:
            methods = ", ".join(self._operations)
            response = _build_error_response("method_not_allowed", f"use {methods}", Allow=methods)
        await response(scope, receive, send)
