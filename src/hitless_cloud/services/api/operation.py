"""How an API operation is declared, and how it reads and writes.

PostgreSQL renders each response, so a request is one statement, and its own or a shared barrier.
"""

import asyncio
import dataclasses
import functools
import hashlib
import time
from collections.abc import Awaitable, Callable
from typing import Any, Literal
from uuid import UUID

import asyncpg
import msgspec

from hitless.database.client import BARRIER_CALL, Database
from hitless.database.config import OutcomeUnknownError
from hitless.protocol.escaping import escape_json
from hitless_cloud.compat.member import retry_until_answered
from hitless_cloud.services.api.batches import StatementBatches
from hitless_cloud.services.api.resources import ErrorDetail, NoParameters, PageQuery
from hitless_cloud.services.api.response_quota import ResponseQuota
from hitless_cloud.services.store.transactions import (
    DESIRED_STATE_CHANNEL,
    HOSTS_KEY,
    LEDGER_CHANNEL,
)

ERROR_STATUSES = {
    "invalid_request": 400,
    "unauthenticated": 401,
    "forbidden": 403,
    "not_found": 404,
    "method_not_allowed": 405,
    "conflict": 409,
    "idempotency_key_reused": 409,
    "body_too_large": 413,
    "rate_limited": 429,
    "internal": 500,
    "unavailable": 503,
    "overloaded": 503,
    "addresses_exhausted": 503,
    "feature_not_available": 503,
    "outcome_unknown": 503,
}

MAX_PAGE_BYTES = 320 << 10  # Holds the largest server, and fits the proxy's buffer.
_Execute = Callable[..., Awaitable[list[asyncpg.Record]]]
# No client's key has a space, so an older API does not find a row whose key ends with this.
_HIDDEN_KEY_SUFFIX = " 404"
_HIDDEN_KEY = f"${{key_index}}::text || '{_HIDDEN_KEY_SUFFIX}'"

# The response is stored by the statement that has the effect. A repeated key violates the primary
# key, which rolls the second effect back. So does a key that has a hidden row. For an equality, a
# plan that was cached while the table was small would read all of it.
_IDEMPOTENT_WRITE_SQL = f"""
WITH {{expressions}}
INSERT INTO idempotency_keys (tenant, key, request_hash, body)
SELECT $1::text, coalesce((
    SELECT key FROM (
        SELECT tenant, key FROM idempotency_keys WHERE (tenant, key) >= ($1, {_HIDDEN_KEY})
        ORDER BY tenant, key LIMIT 1
    ) successor WHERE (tenant, key) = ($1, {_HIDDEN_KEY})
), ${{key_index}}), ${{hash_index}}, body FROM result RETURNING body, {BARRIER_CALL}"""
_STORED_RESPONSE_SQL = f"""
SELECT request_hash, body FROM idempotency_keys
WHERE tenant = $1 AND key IN ($2, $2::text || '{_HIDDEN_KEY_SUFFIX}')"""
# A stored refusal makes each delayed attempt with its key violate the primary key too.
_STORE_REFUSAL_SQL = f"""
INSERT INTO idempotency_keys (tenant, key, request_hash, body)
SELECT $1::text, $2::text || $3::text, $4, $5 WHERE NOT EXISTS ({_STORED_RESPONSE_SQL})
ON CONFLICT DO NOTHING RETURNING {BARRIER_CALL}"""
_KEY_CONSTRAINT = "idempotency_keys_pkey"


class ApiError(Exception):
    def __init__(self, code: str, message: str) -> None:
        super().__init__(message)
        self.code = code

    @property
    def is_retryable(self) -> bool:
        return ERROR_STATUSES[self.code] in (429, 503)


_ExplainRefusal = Callable[["Call"], Awaitable[ApiError]]


def build_collision_error() -> ApiError:
    return ApiError("unavailable", "the request collided with another one")


async def _explain_missing_resource(call: "Call") -> ApiError:
    return call.build_not_found_error()


def render_json(columns: str) -> str:
    """Return an SQL expression for the JSON object of the select list `columns`."""
    return f"(SELECT to_json(object)::text FROM (SELECT {columns}) object)"


@functools.lru_cache(maxsize=256)
def render_write(expressions: str, argument_count: int) -> str:
    """Return a statement that takes the tenant, the arguments, the key and the request's hash."""
    return _IDEMPOTENT_WRITE_SQL.format(
        expressions=expressions, key_index=argument_count + 2, hash_index=argument_count + 3
    )


@dataclasses.dataclass(slots=True)
class Call:
    """An authenticated and validated request. In its statements, $1 is the tenant."""

    database: Database
    batches: StatementBatches
    quota: ResponseQuota
    deadline: float  # Of the monotonic clock. No wait for the database's return goes beyond it.
    cap: int
    tenant: str
    is_admin: bool
    path: str
    resource_id: Any  # The path's parameter.
    query: Any
    body: Any
    idempotency_key: str
    request_hash: bytes

    async def read(self, sql: str, *arguments: object) -> str:
        """Return the first column of the first row."""
        body: str | None = await self.database.fetch_value(sql, self.tenant, *arguments)
        if body is None:
            raise self.build_not_found_error()
        return body

    async def read_resource(self, sql: str) -> str:
        """Like `read`, for one column of the resource in the path, whose ID is $2."""
        body = await self.batches.read_resource(sql, self.tenant, self.resource_id)
        if body is None:
            raise self.build_not_found_error()
        return body

    async def read_page(self, sql: str) -> str:
        """Run `sql`, which selects (body, id) for the IDs after $2, in order and limited by $3.

        The page ends before the body that exceeds `MAX_PAGE_BYTES`, so `sql` may end with it.
        """
        query: PageQuery = self.query
        rows = await self.database.fetch(sql, self.tenant, query.after, query.limit + 1)
        items: list[str] = []
        byte_count = 0
        for row in rows[: query.limit]:
            item = escape_json(row[0])
            byte_count += len(item.encode())
            if items and byte_count > MAX_PAGE_BYTES:
                break
            items.append(item)
        next_id = f'"{rows[len(items) - 1][1]}"' if len(rows) > len(items) else "null"
        return f'{{"items":[{",".join(items)}],"next":{next_id}}}'

    async def write(
        self,
        expressions: str,
        *arguments: object,
        is_batched: bool = False,
        explain_refusal: _ExplainRefusal = _explain_missing_resource,
    ) -> str:
        """Run the common table `expressions` at most once for the idempotency key.

        The last one is named `result`. It has the column `body`, and a row exactly if the write
        took effect. Without one, or if a constraint refuses the write, `explain_refusal` returns
        the error. With `is_batched` they may lock only the rows of the resource whose ID is $2,
        and share a transaction with its other updates.
        """
        execute = self.batches.update_resource if is_batched else self.database.execute_with_barrier
        sql = render_write(expressions, len(arguments))
        write_once = functools.partial(self._write_once, execute, sql, arguments, explain_refusal)
        if not self.is_admin and self.quota.is_exhausted(self.tenant):
            message = f"tenant {self.tenant} has exceeded its quota of stored responses"
            return await self._resolve_refusal(ApiError("rate_limited", message))
        try:
            return await write_once()
        except OutcomeUnknownError:
            # The key makes a repeat safe, and a planned switchover ends within the deadline.
            try:
                async with asyncio.timeout(self.deadline - time.monotonic()):
                    return await retry_until_answered(write_once)
            except TimeoutError:
                pass
            except ApiError as error:
                if not error.is_retryable:  # Otherwise the first attempt can still commit.
                    raise
            raise

    async def write_guest(self, expressions: str, *arguments: object, **options: Any) -> str:
        """Like `write`, for `expressions` that advance revisions after SUPPRESS_NOTIFY_CALL."""
        body = await self.write(expressions, *arguments, **options)
        self.database.notify(DESIRED_STATE_CHANNEL)
        self.database.notify(LEDGER_CHANNEL, [HOSTS_KEY])
        return body

    async def _write_once(
        self,
        execute: _Execute,
        sql: str,
        arguments: tuple[object, ...],
        explain_refusal: _ExplainRefusal,
    ) -> str:
        refusal = None
        try:
            if rows := await execute(
                sql, self.tenant, *arguments, self.idempotency_key, self.request_hash
            ):
                body: str = rows[0]["body"]
                self._record_response(body)
                return body
        except (asyncpg.UniqueViolationError, asyncpg.ForeignKeyViolationError) as error:
            if error.constraint_name == _KEY_CONSTRAINT:
                refusal = build_collision_error()
        except asyncpg.SequenceGeneratorLimitExceededError as error:
            refusal = ApiError("addresses_exhausted", str(error))
        return await self._resolve_refusal(refusal or await explain_refusal(self))

    def _record_response(self, body: str) -> None:
        if not self.is_admin:
            self.quota.record_response(self.tenant, body)

    async def _resolve_refusal(self, refusal: ApiError) -> str:
        """Return or raise the key's stored outcome, which `refusal` becomes if it must fence."""
        key = (self.tenant, self.idempotency_key)
        # An API that stores no refusals would replay a row with `request_hash` as a success.
        refusal_hash = hashlib.sha256(b"refused\n" + self.request_hash).digest()
        if not refusal.is_retryable:
            # No attempt succeeds with a UUID that is gone, and an older API would misread the row.
            is_permanent = refusal.code == "not_found" and not isinstance(self.resource_id, str)
            suffix = _HIDDEN_KEY_SUFFIX if is_permanent else ""
            content = msgspec.json.encode(ErrorDetail(refusal.code, str(refusal))).decode()
            if await self.database.execute_with_barrier(
                _STORE_REFUSAL_SQL, *key, suffix, refusal_hash, content
            ):
                self._record_response(content)
                raise refusal
        if not (rows := await self.database.fetch(_STORED_RESPONSE_SQL, *key)):
            raise refusal if refusal.is_retryable else build_collision_error()
        # Two requests that share a key can each have a row, if they were concurrent.
        bodies: dict[bytes, str] = {row["request_hash"]: row["body"] for row in rows}
        if self.request_hash in bodies:
            return bodies[self.request_hash]
        if refusal_hash in bodies:
            stored = msgspec.json.decode(bodies[refusal_hash], type=ErrorDetail)
            raise ApiError(stored.code, stored.message)
        message = f"Idempotency-Key {self.idempotency_key!r} belongs to another request"
        raise ApiError("idempotency_key_reused", message)

    def build_not_found_error(self) -> ApiError:
        return ApiError("not_found", f"{self.path} does not exist")


@dataclasses.dataclass(frozen=True)
class Gate:
    feature: str
    release: int
    opens_at: Literal["activation", "contract"]


@dataclasses.dataclass(frozen=True)
class ApiOperation:
    method: str
    path: str  # Has at most one parameter, {id}.
    handler: Callable[[Call], Awaitable[str]]  # Its name and docstring go into OpenAPI.
    response_type: Any  # None for 204.
    status: int = 200
    body_type: Any = None
    query_type: Any = NoParameters
    id_type: Any = UUID
    access: Literal["public", "tenant", "admin"] = "tenant"
    gate: Gate | None = None
    is_expensive: bool = False  # It runs long, or takes a lock that tenants share.
