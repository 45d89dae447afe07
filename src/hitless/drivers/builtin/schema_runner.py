"""Paces schema steps so that tenants do not notice them."""

import asyncio
import time
from collections.abc import Awaitable, Callable
from contextlib import AbstractAsyncContextManager

import asyncpg

from hitless.compat import schema
from hitless.database.client import Connection
from hitless.database.config import LockTimeoutError
from hitless.orchestrator.driver import BlockedError, Blocker, SchemaProgress
from hitless.protocol.bundle import Bundle
from hitless.protocol.manifest import SchemaStep

LOCK_RETRY_DURATION_S = 10.0
# Between two waits for a lock, which stall the table, tenants get ten times as long.
_LOCK_RETRY_INTERVAL_S = schema.LOCK_TIMEOUT_MS * 10 / 1000
_BATCH_DURATION_S = 0.015  # A tenant's write to a row of the batch waits for this and the commit.
_SLICE_DURATION_S = 0.25
_MIN_BATCH_SIZE, _MAX_BATCH_SIZE = 200, 20_000
_API_LATENCY_LIMIT_S = 0.010

Transaction = Callable[[], AbstractAsyncContextManager[Connection]]
StepFunction = Callable[[Connection, Bundle, SchemaStep], Awaitable[None]]


class SchemaRunner:
    def __init__(
        self, transaction: Transaction, measure_api_latency: Callable[[], Awaitable[float | None]]
    ) -> None:
        self._transaction = transaction
        self._measure_api_latency = measure_api_latency
        self._batch_size = _MIN_BATCH_SIZE

    async def advance(self, bundle: Bundle, step: SchemaStep) -> SchemaProgress:
        if step.phase == "migrate":
            return await self._migrate_slice(bundle, step)
        await self._run_with_lock_retries(schema.apply_step, bundle, step)
        return SchemaProgress(done=True)

    async def undo(self, bundle: Bundle, step: SchemaStep) -> None:
        await self._run_with_lock_retries(schema.undo_step, bundle, step)

    async def _run_with_lock_retries(
        self, function: StepFunction, bundle: Bundle, step: SchemaStep
    ) -> None:
        deadline = time.monotonic() + LOCK_RETRY_DURATION_S
        while time.monotonic() < deadline:
            try:
                async with self._transaction() as connection:
                    return await function(connection, bundle, step)
            except LockTimeoutError:
                await asyncio.sleep(_LOCK_RETRY_INTERVAL_S)
            except (asyncpg.PostgresError, schema.SchemaOrderError) as error:
                raise BlockedError(Blocker("step_failed", step.name, str(error))) from None
        detail = f"another transaction held its table for {LOCK_RETRY_DURATION_S:g} s"
        raise BlockedError(Blocker("schema_lock_timeout", step.name, detail))

    async def _migrate_slice(self, bundle: Bundle, step: SchemaStep) -> SchemaProgress:
        latency_s = await self._measure_api_latency()
        is_api_slow = latency_s is None or latency_s > _API_LATENCY_LIMIT_S
        deadline = time.monotonic() + _SLICE_DURATION_S
        while True:
            started_at = time.monotonic()
            try:
                async with self._transaction() as connection:
                    position, conversion_s = await schema.migrate_batch(
                        connection, bundle, step, self._batch_size
                    )
            except asyncpg.PostgresError as error:
                raise BlockedError(Blocker("step_failed", step.name, str(error))) from None
            # Round trips do not count, or a distant database would get only the smallest batches.
            ratio = _BATCH_DURATION_S / max(conversion_s, _BATCH_DURATION_S / 2)
            batch_size = int(self._batch_size * ratio)
            self._batch_size = max(_MIN_BATCH_SIZE, min(batch_size, _MAX_BATCH_SIZE))
            if is_api_slow and not position.done:
                # Halves the backfill's share of the database, in pauses that let queues drain.
                await asyncio.sleep(started_at + 2 * conversion_s - time.monotonic())
            if position.done or time.monotonic() > deadline:
                return SchemaProgress(*position)
