"""Runs the statements of concurrent requests together (journal/design/scale.md)."""

import asyncio
import functools
from collections.abc import Sequence
from uuid import UUID

import asyncpg

from hitless.database.client import Database
from hitless.database.config import OutcomeUnknownError
from hitless.rpc.batcher import Batcher

_MAX_BATCH_SIZE = 32
_MAX_DELAY_S = 0.1
_READ_CONCURRENCY = 3  # So that at a low rate no read waits for another one's commit.
_Arguments = tuple[object, ...]


@functools.cache
def render_batch_read(sql: str) -> str:
    """Return `sql`, which selects a body by tenant ($1) and ID ($2), for arrays of both."""
    single = sql.replace("$1", "request.tenant").replace("$2", "request.id")
    # The subqueries hide the arrays' lengths, for which PostgreSQL would plan each call again.
    # A parameter of type uuid[] would cost each new connection a query of the catalog.
    return f"""SELECT ARRAY(
        SELECT ({single})
        FROM unnest((SELECT $1::text[]), (SELECT $2::text[]::uuid[]))
        WITH ORDINALITY request (tenant, id)
        ORDER BY ordinality)"""


class StatementBatches:
    def __init__(self, database: Database) -> None:
        self._database = database
        self._reads = Batcher(
            self._run_reads,
            max_size=_MAX_BATCH_SIZE,
            concurrency=_READ_CONCURRENCY,
            max_delay_s=_MAX_DELAY_S,
        )
        self._writes = Batcher(self._run_writes, max_size=_MAX_BATCH_SIZE, max_delay_s=_MAX_DELAY_S)

    async def read_resource(self, sql: str, tenant: str, resource_id: UUID) -> str | None:
        """Like `Database.fetch_value`. Concurrent reads share one statement and its barrier."""
        return await self._reads.submit(sql, (tenant, str(resource_id)))

    async def update_resource(self, sql: str, *arguments: object) -> list[asyncpg.Record]:
        """Like `Database.execute_with_barrier`, for `sql` that locks only the row ($1, $2).

        That lock lasts until the quorum commit. Separate transactions would limit a popular row to
        one update for each commit, and their queue would take every connection of the pool.
        """
        return await self._writes.submit((sql, *arguments[:2]), arguments)

    async def _run_reads(self, sql: str, keys: list[tuple[str, str]]) -> list[str | None]:
        bodies: list[str | None] = await self._database.fetch_value(
            render_batch_read(sql), *zip(*keys, strict=True)
        )
        return bodies

    async def _run_writes(
        self, key: tuple[str, *_Arguments], argument_rows: list[_Arguments]
    ) -> Sequence[list[asyncpg.Record] | BaseException]:
        sql, count = key[0], len(argument_rows)
        if count == 1:
            return [await self._database.execute_with_barrier(sql, *argument_rows[0])]
        try:
            rows = await self._database.execute_many_with_barrier(sql, argument_rows)
        except asyncpg.PostgresError:  # One request, such as a repeated one, rolled back all.
            return await asyncio.gather(
                *(self._database.execute_with_barrier(sql, *row) for row in argument_rows),
                return_exceptions=True,
            )
        if 0 < len(rows) < count:
            raise OutcomeUnknownError(f"only {len(rows)} of {count} updates of a row took effect")
        return [rows[index : index + 1] for index in range(count)]
