"""Paces schema steps so that tenants do not notice them."""

import asyncio
import contextlib
import re
import time
from collections.abc import AsyncIterator, Awaitable, Callable
from contextlib import AbstractAsyncContextManager, asynccontextmanager
from typing import TypeVar

import asyncpg

from hitless.database.client import OPERATION_TIMEOUT_S, Connection, Database
from hitless.database.config import LockTimeoutError
from hitless.database.standbys import StandbyMonitor
from hitless.orchestrator.driver import BlockedError, Blocker, SchemaProgress
from hitless.protocol.bundle import Bundle
from hitless.protocol.manifest import SchemaStep
from hitless.rpc.tasks import wait_for_event
from hitless_cloud.compat import release_names, schema, table_locks
from hitless_cloud.driver.index_builder import IndexBuild
from hitless_cloud.driver.interface import (
    CONSTANT_COLUMNS,
    USE_INTERFACE_SQL,
    USE_TABLES_SQL,
    preserve_interface,
    verify_interface,
)
from hitless_cloud.driver.trigger_references import verify_triggers
from hitless_cloud.releases.build import format_verification

LOCK_RETRY_DURATION_S = 10.0
# Between two waits for a lock, which stall the table, tenants get ten times as long.
_LOCK_RETRY_INTERVAL_S = schema.LOCK_TIMEOUT_MS * 10 / 1000
_BATCH_DURATION_S = 0.015  # A tenant's write to a row of the batch waits for this and the commit.
_SLICE_DURATION_S = 0.25
_MIN_BATCH_SIZE, _MAX_BATCH_SIZE = 200, 20_000
_API_LATENCY_LIMIT_S = 0.010
_TRANSACTION_TIMEOUT_S = 30.0
_STANDBY_POLL_INTERVAL_S = 0.01
_VALIDATION_TIMEOUT_S = 3600.0
_LOCK_POLL_INTERVAL_S = schema.LOCK_TIMEOUT_MS / 6 / 1000
_COMMIT_STEP = "commit_contract"
_STEP_RECORD_SQL = "SELECT FROM schema_progress WHERE release = $1 AND step = $2"
_UNUSED_TRIGGER_FUNCTIONS_SQL = """
SELECT oid::regprocedure::text FROM pg_proc
WHERE proname = ANY($1::name[]) AND prorettype = 'trigger'::regtype
AND pronamespace = current_schema()::regnamespace
AND NOT EXISTS (SELECT FROM pg_trigger WHERE tgfoid = pg_proc.oid)"""

T = TypeVar("T")
Transaction = Callable[[float], AbstractAsyncContextManager[Connection]]  # Takes a timeout.


class SchemaRunner:
    def __init__(
        self,
        database: Database,
        fenced_transaction: Transaction,
        measure_api_latency: Callable[[], Awaitable[float | None]],
    ) -> None:
        self._database = database
        self._fenced_transaction = fenced_transaction
        self._session_pid = 0  # Of the latest transaction.
        # Those that the current step has waited for. CASCADE or a function hides their names.
        self._awaited_tables: set[str] = set()
        self._measure_api_latency = measure_api_latency
        self._batch_size = _MIN_BATCH_SIZE
        self._standbys = StandbyMonitor()
        self._index_build: IndexBuild | None = None

    async def stop_index_build(self) -> None:
        """The step stays started, so a later call resumes or undoes it."""
        build, self._index_build = self._index_build, None
        if build is not None:
            await build.cancel()

    async def advance(self, bundle: Bundle, step: SchemaStep) -> SchemaProgress:
        sql = _read_files(bundle, step.file)
        if step.phase == "migrate":
            return await self._run_with_lock_retries(
                step.name, sql, lambda: self._migrate_slice(bundle, step)
            )
        if index := schema.parse_online_index(bundle, step):
            return await self._run_with_lock_retries(
                step.name, sql, lambda: self._advance_index(bundle, step, index)
            )

        async def apply_step() -> None:
            async with (
                self._transaction() as connection,
                verify_triggers(connection),
                preserve_interface(connection),
            ):
                await _apply_over_leftovers(connection, bundle, step, sql)
            # Not fenced: it changes no data, and a new leader must not wait for its scan.
            async with self._begin_unfenced(_VALIDATION_TIMEOUT_S) as connection:
                await schema.validate_constraints(connection, bundle, step)

        await self._run_with_lock_retries(step.name, sql, apply_step)
        return SchemaProgress(done=True)

    async def undo(self, bundle: Bundle, step: SchemaStep) -> None:
        async def undo_step() -> None:
            async with self._transaction() as connection, verify_triggers(connection):
                await schema.undo_step(connection, bundle, step)
                await verify_interface(connection)

        await self.stop_index_build()
        sql = _read_files(bundle, step.undo_file or step.file)
        await self._run_with_lock_retries(step.name, sql, undo_step)

    async def commit_contract(self, bundle: Bundle) -> None:
        """The contract files share the commit's transaction, so rollback outlives their failure."""
        manifest = bundle.manifest
        contracted = await self._database.fetch_value("SELECT contracted FROM version_state")
        steps = []
        if schema.get_format_version(manifest) == contracted + 1:
            steps = [step for step in manifest.schema_steps if step.phase == "contract"]
        sql = _read_files(bundle, *(step.file for step in steps))

        async def commit_steps() -> None:
            async with (
                self._transaction() as connection,
                verify_triggers(connection),
                preserve_interface(connection),
            ):
                await table_locks.stop_vacuums(connection, sql)  # Before registrations are locked.
                await release_names.commit_contract(connection, manifest.release)
                deadline = time.monotonic() + schema.STATEMENT_TIMEOUT_S
                for step in steps:
                    await schema.apply_step(connection, bundle, step, deadline)

        if steps:
            await self._run_with_lock_retries(
                _COMMIT_STEP, sql, lambda: self._verify_conversion(bundle, contracted + 1)
            )
        await self._run_with_lock_retries(_COMMIT_STEP, sql, commit_steps)

    async def _advance_index(
        self, bundle: Bundle, step: SchemaStep, index: schema.OnlineIndex
    ) -> SchemaProgress:
        if (build := self._index_build) is None or build.index != index:
            await self.stop_index_build()
            async with self._transaction() as connection:
                if await schema.advance_index_step(connection, bundle, step, index):
                    return SchemaProgress(done=True)
            build = self._index_build = IndexBuild(self._database, bundle, step, index)
        try:
            has_ended = await build.wait_until_ended()
        except ConnectionError:
            self._index_build = None
            raise
        except (asyncpg.PostgresError, schema.SchemaStepError):
            # An invalid index would slow every write, and a unique one could refuse some.
            async with self._transaction() as connection:
                await schema.abandon_index_step(connection, bundle, step, index)
            self._index_build = None
            raise
        if has_ended:
            self._index_build = None
            return await self._advance_index(bundle, step, index)
        if blockers := await build.list_long_blockers(LOCK_RETRY_DURATION_S):
            detail = (
                f"the index {index.name} has waited {LOCK_RETRY_DURATION_S:g} s for {blockers[0]}"
            )
            raise BlockedError(Blocker("schema_lock_timeout", step.name, detail))
        return await build.fetch_progress()

    async def _verify_conversion(self, bundle: Bundle, version: int) -> None:
        # A bundle of hitless 0.1.0 lacks the file.
        sql = _read_files(bundle, schema.VERIFICATION_PATH) or format_verification(version)
        if not sql:
            return
        last_key_sql, batch_sql = sql.split(schema.BATCH_SEPARATOR)
        async with self._begin_unfenced() as connection:
            last_key = await connection.fetchval(last_key_sql) or 0
        for key in range(0, last_key + 1, _MAX_BATCH_SIZE):
            async with self._begin_unfenced() as connection:
                rows = await connection.fetch(batch_sql, key, key + _MAX_BATCH_SIZE)
            if rows:
                raise schema.SchemaStepError(
                    "the old and the new columns differ in the rows with the keys"
                    f" {sorted(row[0] for row in rows)[:10]}, and possibly in more; write the"
                    " right value to the old column again, and its trigger converts it"
                )

    @asynccontextmanager
    async def _transaction(self) -> AsyncIterator[Connection]:
        async with self._fenced_transaction(_TRANSACTION_TIMEOUT_S) as connection:
            self._session_pid = connection.get_server_pid()
            if self._awaited_tables:
                await table_locks.stop_vacuums(connection, " ".join(self._awaited_tables))
            yield connection
            # A SET in a release's file would otherwise stay on the pool's connection.
            await connection.execute(f"RESET ROLE; RESET ALL; {USE_INTERFACE_SQL}")

    @asynccontextmanager
    async def _record_awaited_tables(self) -> AsyncIterator[None]:
        """A lock timeout does not name its table, so another session watches the block."""
        is_done = asyncio.Event()

        async def poll_locks() -> None:
            with contextlib.suppress(ConnectionError):
                async with self._begin_unfenced(_TRANSACTION_TIMEOUT_S) as connection:
                    while not await wait_for_event(is_done, _LOCK_POLL_INTERVAL_S):
                        tables = await table_locks.list_awaited_tables(
                            connection, self._session_pid
                        )
                        self._awaited_tables.update(tables)

        task = asyncio.create_task(poll_locks())
        try:
            yield
        finally:
            is_done.set()
            await task

    @asynccontextmanager
    async def _begin_unfenced(
        self, timeout_s: float = OPERATION_TIMEOUT_S
    ) -> AsyncIterator[Connection]:
        async with self._database.transaction(timeout_s) as connection:
            await connection.execute(USE_TABLES_SQL)
            yield connection

    async def _run_with_lock_retries(
        self, subject: str, sql: str, attempt: Callable[[], Awaitable[T]]
    ) -> T:
        """`sql` names the tables that `attempt` is known to lock."""
        deadline = time.monotonic() + LOCK_RETRY_DURATION_S
        holders: dict[str, str] = {}
        self._awaited_tables, is_retry = set(), False
        while True:
            try:
                async with self._record_awaited_tables() if is_retry else contextlib.nullcontext():
                    return await attempt()
            except (asyncpg.PostgresError, schema.SchemaStepError) as error:
                raise BlockedError(Blocker("step_failed", subject, str(error))) from None
            except LockTimeoutError:
                previous, is_retry = holders, True
                names = " ".join([sql, *self._awaited_tables])
                async with self._begin_unfenced() as connection:
                    holders = await table_locks.list_lock_holders(connection, names)
            if time.monotonic() > deadline:
                break
            await asyncio.sleep(_LOCK_RETRY_INTERVAL_S)
        # A tenant's request holds a lock too, but not across two attempts.
        causes = sorted(holders[key] for key in holders.keys() & previous.keys())
        cause = "; ".join(causes[:3]) or "no single transaction held it across two attempts"
        detail = f"got no lock in {LOCK_RETRY_DURATION_S:g} s: {cause}"
        raise BlockedError(Blocker("schema_lock_timeout", subject, detail))

    async def _migrate_slice(self, bundle: Bundle, step: SchemaStep) -> SchemaProgress:
        latency_s = await self._measure_api_latency()
        is_api_slow = latency_s is None or latency_s > _API_LATENCY_LIMIT_S
        deadline = time.monotonic() + _SLICE_DURATION_S
        is_checked = not CONSTANT_COLUMNS.keys().isdisjoint(
            re.findall(r"\w+", _read_files(bundle, step.file).lower())
        )
        while True:
            started_at = time.monotonic()
            async with (
                self._fenced_transaction(_TRANSACTION_TIMEOUT_S) as connection,
                preserve_interface(connection) if is_checked else contextlib.nullcontext(),
            ):
                is_lagging = await self._standbys.has_lagging_standby(connection)
                position, conversion_s = await schema.migrate_batch(
                    connection, bundle, step, 0 if is_lagging else self._batch_size
                )
            # Round trips do not count, or a distant database would get only the smallest batches.
            ratio = _BATCH_DURATION_S / max(conversion_s, _BATCH_DURATION_S / 2)
            # A whole batch adds to the lag, so each wait for a standby halves it.
            batch_size = int(self._batch_size * (0.5 if is_lagging else ratio))
            self._batch_size = max(_MIN_BATCH_SIZE, min(batch_size, _MAX_BATCH_SIZE))
            if is_lagging:
                await asyncio.sleep(_STANDBY_POLL_INTERVAL_S)
            elif is_api_slow and not position.done:
                # Halves the backfill's share of the database, in pauses that let queues drain.
                await asyncio.sleep(started_at + 2 * conversion_s - time.monotonic())
            if position.done or time.monotonic() > deadline:
                return SchemaProgress(*position)


async def _apply_over_leftovers(
    connection: Connection, bundle: Bundle, step: SchemaStep, sql: str
) -> None:
    """`pg_restore --clean` of an earlier dump removes the step's record, but not its functions."""
    names = re.findall(r"\bcreate\s+function\s+(\w+)\s*\(\s*\)", sql.lower())
    leftovers = await connection.fetch(_UNUSED_TRIGGER_FUNCTIONS_SQL, names) if names else []
    if leftovers and not await connection.fetch(
        _STEP_RECORD_SQL, schema.get_format_version(bundle.manifest), step.name
    ):
        await connection.execute(f"DROP FUNCTION {', '.join(row[0] for row in leftovers)}")
    await schema.apply_step(connection, bundle, step)


def _read_files(bundle: Bundle, *paths: str) -> str:
    return "\n".join(bundle.files.get(path, b"").decode(errors="replace") for path in paths)
