"""How an API operation is declared, and how it reads and writes.

PostgreSQL renders each response, so a request is one statement, and its own or a shared barrier.
"""

import asyncio
import contextlib
import dataclasses
import functools
from collections.abc import Awaitable, Callable
from typing import Any, Literal
from uuid import UUID

import asyncpg

from hitless.database.client import BARRIER_CALL, Database
from hitless.database.config import OutcomeUnknownError
from hitless_cloud.compat.member import retry_until_answered
from hitless_cloud.services.api.batches import StatementBatches
from hitless_cloud.services.api.resources import NoParameters, PageQuery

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

_Execute = Callable[..., Awaitable[list[asyncpg.Record]]]
_RESOLUTION_TIMEOUT_S = 3.5  # Of a write with an unknown outcome; the proxy waits 4 s.

# The response is stored by the statement that has the effect. A repeated key violates the primary
# key, which rolls the second effect back.
_IDEMPOTENT_WRITE_SQL = f"""
WITH {{expressions}}
INSERT INTO idempotency_keys (tenant, key, request_hash, body)
SELECT $1::text, ${{key_index}}, ${{hash_index}}, body FROM result RETURNING body, {BARRIER_CALL}"""
_STORED_RESPONSE_SQL = (
    "SELECT request_hash, body FROM idempotency_keys WHERE tenant = $1 AND key = $2"
)


class ApiError(Exception):
    def __init__(self, code: str, message: str) -> None:
        super().__init__(message)
        self.code = code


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

        The last bodies may be NULL, which ends the page early.
        """
        query: PageQuery = self.query
        rows = await self.database.fetch(sql, self.tenant, query.after, query.limit + 1)
        page = [row for row in rows[: query.limit] if row[0] is not None]
        next_id = f'"{page[-1][1]}"' if len(rows) > len(page) else "null"
        items = ",".join([row[0] for row in page])
        return f'{{"items":[{items}],"next":{next_id}}}'

    async def write(self, expressions: str, *arguments: object, is_batched: bool = False) -> str:
        """Run the common table `expressions` at most once for the idempotency key.

        The last one is named `result`. It has the column `body`, and a row exactly if the write
        took effect; without one, the error is `not_found`. With `is_batched` they may lock only
        the row whose ID is $2, and share a transaction with its other updates.
        """
        execute = self.batches.update_resource if is_batched else self.database.execute_with_barrier
        sql = render_write(expressions, len(arguments))
        write_once = functools.partial(self._write_once, execute, sql, arguments)
        deadline = asyncio.get_running_loop().time() + _RESOLUTION_TIMEOUT_S
        try:
            return await write_once()
        except OutcomeUnknownError:
            # The key makes a repeat safe, and a planned switchover ends within the deadline.
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout_at(deadline):
                    return await retry_until_answered(write_once)
            raise

    async def _write_once(self, execute: _Execute, sql: str, arguments: tuple[object, ...]) -> str:
        refusal = self.build_not_found_error()
        try:
            rows = await execute(
                sql, self.tenant, *arguments, self.idempotency_key, self.request_hash
            )
        except asyncpg.UniqueViolationError:  # Of the key, or two creates drew the last address.
            rows, refusal = [], ApiError("unavailable", "the request collided with another one")
        except asyncpg.SequenceGeneratorLimitExceededError as error:
            rows, refusal = [], ApiError("addresses_exhausted", str(error))
        if not rows:
            rows = await self.database.fetch(
                _STORED_RESPONSE_SQL, self.tenant, self.idempotency_key
            )
            if not rows:
                raise refusal
            if rows[0]["request_hash"] != self.request_hash:
                message = f"Idempotency-Key {self.idempotency_key!r} belongs to another request"
                raise ApiError("idempotency_key_reused", message)
        body: str = rows[0]["body"]
        return body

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
