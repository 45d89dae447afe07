"""Builds the index of a schema step while tenants write (journal/design/online-index.md)."""

import asyncio
import time

from hitless.database.client import Connection, Database
from hitless.database.standbys import StandbyMonitor
from hitless.orchestrator.driver import SchemaProgress
from hitless.protocol.bundle import Bundle
from hitless.protocol.manifest import SchemaStep
from hitless_cloud.compat import schema, table_locks

BUILD_TIMEOUT_S = 3600.0
_POLL_INTERVAL_S = 0.25
# No read or write queues behind the build's locks, so it may wait for them. The idle timeout frees
# INDEX_LOCK_KEY of a leader that is stopped. Parallel workers would take the tenants' CPUs.
_SESSION_SQL = """
SET search_path TO DEFAULT; SET lock_timeout = 0; SET idle_session_timeout = '5s';
SET max_parallel_maintenance_workers = 0"""
_PROGRESS_SQL = "SELECT blocks_done, blocks_total FROM pg_stat_progress_create_index WHERE pid = $1"


class IndexBuild:
    """One attempt, which runs in the background. It adopts or replaces an earlier one's index."""

    def __init__(
        self, database: Database, bundle: Bundle, step: SchemaStep, index: schema.OnlineIndex
    ) -> None:
        self.index = index
        self._database, self._bundle, self._step = database, bundle, step
        self._session_pid = 0
        self._blocked_times: dict[str, float] = {}  # Since when, by the blocking transaction.
        self._task = asyncio.create_task(self._build_index())

    async def wait_until_ended(self) -> bool:
        """Return False if it is still running after a short time. Raises the attempt's error."""
        await asyncio.wait([self._task], timeout=_POLL_INTERVAL_S)
        if self._task.done():
            self._task.result()
        return self._task.done()

    async def cancel(self) -> None:
        self._task.cancel()
        await asyncio.gather(self._task, return_exceptions=True)

    async def fetch_progress(self) -> SchemaProgress:
        """Counts the blocks of the current scan. A build scans its table twice."""
        rows = await self._database.fetch(_PROGRESS_SQL, self._session_pid)
        return SchemaProgress(False, *(rows[0] if rows else ()))

    async def list_long_blockers(self, min_duration_s: float) -> list[str]:
        """Describe the transactions that the build has waited for since `min_duration_s` ago."""
        blockers = await table_locks.list_blockers(self._database, self._session_pid)
        now = time.monotonic()
        self._blocked_times = {key: self._blocked_times.get(key, now) for key in blockers}
        return [
            blockers[key]
            for key, since in self._blocked_times.items()
            if now - since >= min_duration_s
        ]

    async def _build_index(self) -> None:
        try:
            async with (
                asyncio.timeout(BUILD_TIMEOUT_S),
                self._database.open_session(2 * BUILD_TIMEOUT_S) as connection,
            ):
                await self._run_session(connection)
        except TimeoutError:
            message = f"the index {self.index.name} was not built in {BUILD_TIMEOUT_S:g} s"
            raise schema.SchemaStepError(message) from None

    async def _run_session(self, connection: Connection) -> None:
        await connection.execute(_SESSION_SQL)
        self._session_pid = connection.get_server_pid()
        # A statement that waited for the lock would hold a snapshot, for which its holder waits.
        while not await connection.fetchval(
            "SELECT pg_try_advisory_lock($1)", schema.INDEX_LOCK_KEY
        ):
            await asyncio.sleep(_POLL_INTERVAL_S)
        standbys = StandbyMonitor()
        while await standbys.has_lagging_standby(connection):
            await asyncio.sleep(_POLL_INTERVAL_S)
        if not await schema.is_index_step_running(connection, self._bundle, self._step):
            return  # A newer leader has finished or undone it.
        if not await connection.fetchval(schema.IS_INDEX_VALID_SQL, self.index.name):
            await connection.execute(f"DROP INDEX CONCURRENTLY IF EXISTS {self.index.name}")
            await connection.execute(self.index.sql)
            if not await connection.fetchval(schema.IS_INDEX_VALID_SQL, self.index.name):
                message = (
                    f"{self._step.file} has left no index {self.index.name} in the search path"
                )
                raise schema.SchemaStepError(message)
