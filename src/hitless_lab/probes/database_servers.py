"""Asks each PostgreSQL server for its role and its position in the WAL."""

import asyncio
import contextlib
import math
import time

import asyncpg

from hitless_lab.checker.history import DatabasePeriod, DatabaseState, History, save_history
from hitless_lab.clients import connect_to_database_server
from hitless_lab.database_processes import is_cloning_database
from hitless_lab.description import LabDescription, LabNode
from hitless_lab.probes.worker import ObserverTasks

POLL_INTERVAL_S = 0.1
_TIMEOUT_S = 2
# asyncpg raises the last if the server's final error arrives between two statements.
_CONNECTION_ERRORS = (
    OSError,
    asyncpg.PostgresError,
    asyncpg.InterfaceError,
    asyncpg.InternalClientError,
)
_STATE_SQL = """
SELECT pg_is_in_recovery(),
       CASE WHEN pg_is_in_recovery() THEN coalesce(pg_last_wal_receive_lsn(), '0/0')
            ELSE pg_current_wal_flush_lsn() END"""
_MAX_LAG_S = 0.5  # A standby is current if it has the WAL that the primary had this long ago.


class DatabaseServerObserver:
    def __init__(self, description: LabDescription) -> None:
        self._description = description
        self._history = History()
        self._tasks = ObserverTasks(self._history)
        self._open_periods: dict[str, DatabasePeriod] = {}  # By node.
        self._primary_positions: list[tuple[float, int]] = []  # The time and the LSN.
        for node in description.get_nodes("control"):
            self._tasks.spawn(self._keep_observing(node))

    async def finish(self) -> None:
        await self._tasks.cancel()
        save_history(self._history, self._description.directory, "database-servers")

    async def _keep_observing(self, node: LabNode) -> None:
        while True:
            state: DatabaseState | None = None
            try:
                await self._poll_server(node)
            except asyncpg.CannotConnectNowError:
                state = "replaying"
            except _CONNECTION_ERRORS:
                state = "cloning" if is_cloning_database(node) else None
            self._record_state(node, state)
            await asyncio.sleep(POLL_INTERVAL_S)

    async def _poll_server(self, node: LabNode) -> None:
        """Record the state until the connection fails."""
        async with asyncio.timeout(_TIMEOUT_S):
            address = node.addresses["management"]
            connection = await connect_to_database_server(self._description.database, address)
        with contextlib.ExitStack() as stack:
            stack.callback(connection.terminate)
            previous_lsn, advanced_at = math.inf, 0.0
            while True:
                ((is_standby, lsn),) = await connection.fetch(_STATE_SQL, timeout=_TIMEOUT_S)
                now = time.time()
                # WAL of an abandoned timeline can have any LSN, but does not advance.
                previous_lsn, advanced_at = lsn, now if lsn > previous_lsn else advanced_at
                if not is_standby:
                    self._primary_positions.append((now, lsn))
                    self._record_state(node, "primary")
                elif now - advanced_at < _MAX_LAG_S and lsn >= self._get_required_lsn(now):
                    self._record_state(node, "current")
                else:
                    self._record_state(node, "behind")
                await asyncio.sleep(POLL_INTERVAL_S)

    def _get_required_lsn(self, now: float) -> float:
        earlier = (lsn for at, lsn in reversed(self._primary_positions) if at < now - _MAX_LAG_S)
        return next(earlier, math.inf)

    def _record_state(self, node: LabNode, state: DatabaseState | None) -> None:
        now, period = time.time(), self._open_periods.pop(node.name, None)
        if state is None:
            return
        if period is None or period.state != state:
            period = DatabasePeriod(node.name, state, now, now)
            self._history.database_periods.append(period)
        period.end = now
        self._open_periods[node.name] = period
