"""A connection pool that confirms only what a quorum has stored.

Two PostgreSQL behaviours shape it. A deposed primary still answers reads, so each result is
confirmed by its own or a later quorum commit on the same server (the barrier). A cancelled commit
wait reports success, so a late operation has its connection terminated and is never cancelled.
"""

import asyncio
import contextlib
import math
from collections.abc import AsyncIterator, Awaitable, Callable, Iterable, Sequence
from typing import Any

import asyncpg

from hitless.database.config import (
    DatabaseConfig,
    DatabaseUnavailableError,
    LockTimeoutError,
    OutcomeUnknownError,
)
from hitless.database.connection import Connection, quote_literal
from hitless.database.primary import (
    BARRIER_CALL,
    BARRIER_SQL,
    BARRIER_TIMEOUT_S,
    COMMIT_SETTINGS,
    DISCOVERY_TIMEOUT_S,
    Primary,
    PrimaryFinder,
)
from hitless.rpc.tasks import TaskSet

__all__ = ["BARRIER_CALL", "UNCONFIRMED_COMMIT_CALL", "Connection", "Database", "add_barrier"]

Query = Callable[[Connection], Awaitable[list[asyncpg.Record]]]
OPERATION_TIMEOUT_S = 2.0
_KEEPALIVE_INTERVAL_S = 0.5
_SLOW_OPERATION_S = 0.25
_WARM_CONNECTION_COUNT = 4
_MAX_OWN_BARRIER_COUNT = 4
# An admitted request mostly waits for a shared barrier, without a connection.
_ADMITTED_REQUESTS_PER_CONNECTION = 4
_COMMIT_SQL = "; ".join(
    [*(f"SET {name} = {value}" for name, value in COMMIT_SETTINGS.items()), BARRIER_SQL, "COMMIT"]
)
_UNCONFIRMED_COMMIT_SQL = "SET LOCAL synchronous_commit = off; COMMIT"
# Its transaction commits without waiting for the disk or a standby, so a barrier must follow.
UNCONFIRMED_COMMIT_CALL = "set_config('synchronous_commit', 'off', true)"
_MAX_PAYLOAD_BYTES = 7999  # PostgreSQL's limit.
# The idle timeout does not run between a statement's Parse and its Bind, so a client that stops
# there would hold its locks indefinitely. Such a session has sent no COMMIT. A COPY waits for its
# client in the same state.
_TERMINATE_STALLED_SQL = """
SELECT pg_terminate_backend(pid) FROM pg_stat_activity
WHERE datname = current_database() AND usename = current_user AND state = 'active'
  AND wait_event = 'ClientRead' AND query_start < clock_timestamp() - interval '1.5 s'
  AND pid NOT IN (SELECT pid FROM pg_stat_progress_copy)"""
# The wait has ended, so only candidates are known. Another role's xact_start is hidden.
_LOCK_HOLDERS_SQL = """
SELECT DISTINCT format('PID %s (user %s, application %L)', pid, usename, application_name)
FROM pg_locks JOIN pg_stat_activity USING (pid)
WHERE granted AND mode <> 'AccessShareLock' AND database = datid AND datname = current_database()
  AND usename IS NOT NULL AND wait_event_type IS DISTINCT FROM 'Lock'
  AND (xact_start IS NULL OR xact_start < clock_timestamp() - interval '0.9 s')
LIMIT 3"""
_SERVER_FAILURES = (
    asyncpg.PostgresConnectionError,
    asyncpg.OperatorInterventionError,
    asyncpg.InsufficientResourcesError,
    asyncpg.ReadOnlySQLTransactionError,
    asyncpg.IdleInTransactionSessionTimeoutError,
    asyncpg.InternalClientError,  # Follows a FATAL message on an idle connection.
)
_LOCK_FAILURES = (asyncpg.LockNotAvailableError, asyncpg.TransactionRollbackError)


def add_barrier(query: str) -> str:
    """Append a column to `query` that makes it wait for a quorum, if it returns a row."""
    return f"SELECT *, {BARRIER_CALL} FROM ({query}) result"


def _is_failure(connection: Connection, error: Exception) -> bool:
    """Distinguish a failure of the server or the link from an error in the statement."""
    return connection.is_closed() or isinstance(error, _SERVER_FAILURES)


def _format_notifications(notifications: Iterable[tuple[str, Iterable[str]]]) -> list[str]:
    """Return one statement for each channel."""
    keys_by_channel: dict[str, set[str]] = {}
    for channel, keys in notifications:
        keys_by_channel.setdefault(channel, set()).update(keys)
    statements = []
    for channel, keys in keys_by_channel.items():
        payload = ",".join(keys)
        if any(not key or "," in key for key in keys) or len(payload.encode()) > _MAX_PAYLOAD_BYTES:
            payload = ""
        statements.append(f"SELECT pg_notify({quote_literal(channel)}, {quote_literal(payload)})")
    return statements


def _format_commit(connection: Connection, notifications: list[str]) -> str:
    commit_sql = _UNCONFIRMED_COMMIT_SQL if connection.commits_before_barrier else _COMMIT_SQL
    return ";".join([*connection.commit_statements, commit_sql, *notifications])


async def _handle_lock_failure(connection: Connection, error: Exception) -> LockTimeoutError:
    """Roll back, end the sessions of stalled clients, and name the other long transactions."""
    holders = ""
    with contextlib.suppress(Exception):
        if connection.is_in_transaction():
            await connection.execute("ROLLBACK")
        await connection.execute(_TERMINATE_STALLED_SQL)
        holders = ", ".join(row[0] for row in await connection.fetch(_LOCK_HOLDERS_SQL))
    return LockTimeoutError(f"{error}; locks are held by {holders}" if holders else str(error))


class Database:
    """Raises DatabaseUnavailableError (no effect) or OutcomeUnknownError, both promptly."""

    def __init__(self, config: DatabaseConfig, *, session_sql: str = "") -> None:
        """`session_sql` runs once on each new connection."""
        self._config = config
        self._finder = PrimaryFinder(config, session_sql)
        self._listeners: list[tuple[str, Callable[[str], None]]] = []
        self._tasks = TaskSet()
        self._unsent_notifications: set[tuple[str, tuple[str, ...]]] = set()
        self._notifier: asyncio.Task[None] | None = None
        self._request_slots = asyncio.Semaphore(
            config.pool_size * _ADMITTED_REQUESTS_PER_CONNECTION
        )

    @contextlib.asynccontextmanager
    async def admit_request(
        self, timeout_s: float, slots: asyncio.Semaphore | None = None
    ) -> AsyncIterator[None]:
        """Queue a block of operations for up to `timeout_s`, where thousands can arrive at once.

        In the pool's own queue they would time out the process's other operations. Each would also
        start just before its deadline, which terminates its connection (journal/design/scale.md).
        `slots` replaces the limit that all requests share.
        """
        slots = slots or self._request_slots
        try:
            async with asyncio.timeout(timeout_s):
                await slots.acquire()
        except TimeoutError:
            raise DatabaseUnavailableError(f"overloaded: queued for {timeout_s:g} s") from None
        try:
            yield
        finally:
            slots.release()

    @contextlib.asynccontextmanager
    async def transaction(
        self, timeout_s: float = OPERATION_TIMEOUT_S, *, first_sql: str = ""
    ) -> AsyncIterator[Connection]:
        """Commit with a quorum. What the block read is confirmed even if it raises.

        `first_sql` has statements without parameters, which share the round trip of BEGIN.
        """
        async with self._acquire(timeout_s) as (primary, connection):
            connection.commit_statements, connection.commit_notifications = [], []
            connection.commits_before_barrier, connection.on_commit = False, lambda: None
            try:
                await connection.execute(f"BEGIN; {first_sql}")
                yield connection
                await connection.prepare_calls()
            except _LOCK_FAILURES as error:
                raise await _handle_lock_failure(connection, error) from error
            except Exception as error:
                if _is_failure(connection, error):
                    raise DatabaseUnavailableError(f"transaction aborted: {error}") from error
                with contextlib.suppress(Exception):
                    await connection.execute("ROLLBACK")
                if not await primary.pass_barrier():
                    raise DatabaseUnavailableError("no quorum confirmed the read") from error
                raise
            notifications = _format_notifications(connection.commit_notifications)
            try:
                await connection.execute(_format_commit(connection, notifications))
            except _LOCK_FAILURES as error:  # NOTIFY and deferred triggers lock at the commit.
                may_have_committed = bool(notifications) and not connection.is_in_transaction()
                lock_error = await _handle_lock_failure(connection, error)
                raise (
                    OutcomeUnknownError(str(lock_error)) if may_have_committed else lock_error
                ) from error
            except Exception as error:
                may_have_committed = bool(notifications) and not connection.is_in_transaction()
                if not (may_have_committed or _is_failure(connection, error)):
                    if not await primary.pass_barrier():
                        raise DatabaseUnavailableError("no quorum confirmed the read") from error
                    raise
                is_committed = False
            else:
                is_committed = not connection.is_closed()
                connection.on_commit()
            needs_barrier = connection.commits_before_barrier
        if not is_committed or (needs_barrier and not await primary.pass_barrier()):
            raise OutcomeUnknownError(f"{primary.address} did not confirm the commit")

    @contextlib.asynccontextmanager
    async def open_session(self, timeout_s: float) -> AsyncIterator[Connection]:
        """Yield a connection for statements that refuse a transaction, and close it afterwards.

        No quorum confirms their results, so the caller checks them in a later transaction.
        """
        async with self._acquire(timeout_s) as (_, connection):
            try:
                yield connection
            except Exception as error:
                if _is_failure(connection, error):
                    raise OutcomeUnknownError(f"session ended: {error}") from error
                raise
            finally:
                connection.terminate()

    async def fetch(
        self, sql: str, *arguments: object, timeout_s: float = OPERATION_TIMEOUT_S
    ) -> list[asyncpg.Record]:
        """Run a read-only statement, linearizably."""
        return await self._run(
            lambda connection: connection.fetch(sql, *arguments),
            timeout_s,
            DatabaseUnavailableError,
        )

    async def fetch_value(self, sql: str, *arguments: object, is_urgent: bool = False) -> Any:
        """Like `fetch`, and return the first row's first column, or None without a row.

        While the pool is nearly idle, the statement commits a barrier of its own, which saves a
        round trip and the wait for a running barrier. Under load, sharing one costs less,
        but a statement that `is_urgent` always has its own. Its caller must bound how many run.
        """
        primary = self._finder.primary
        has_own_barrier = is_urgent or (
            primary is not None and len(primary.busy) < _MAX_OWN_BARRIER_COUNT
        )
        if has_own_barrier:
            sql = add_barrier(sql)
        rows = await self._run(
            lambda connection: connection.fetch(sql, *arguments),
            OPERATION_TIMEOUT_S,
            DatabaseUnavailableError,
            rows_are_confirmed=has_own_barrier,
        )
        return rows[0][0] if rows else None

    async def execute(
        self,
        sql: str,
        *arguments: object,
        timeout_s: float = OPERATION_TIMEOUT_S,
        on_commit: Callable[[list[asyncpg.Record]], None] = lambda rows: None,
    ) -> list[asyncpg.Record]:
        """Run one writing statement as its own transaction, and return its rows.

        `on_commit` gets them before the barrier, so it may use them only as a hint.
        """

        async def run_statement(connection: Connection) -> list[asyncpg.Record]:
            on_commit(rows := await connection.fetch(sql, *arguments))
            return rows

        return await self._run(run_statement, timeout_s, OutcomeUnknownError)

    async def execute_with_barrier(self, sql: str, *arguments: object) -> list[asyncpg.Record]:
        """Like `execute`, in one round trip: each row of `sql` must evaluate BARRIER_CALL."""
        return await self._run_with_barrier(lambda connection: connection.fetch(sql, *arguments))

    async def execute_many_with_barrier(
        self, sql: str, argument_rows: Sequence[Sequence[object]]
    ) -> list[asyncpg.Record]:
        """Like `execute_with_barrier` for each of `argument_rows`, in one transaction."""
        return await self._run_with_barrier(
            lambda connection: connection.fetchmany(sql, argument_rows)
        )

    async def warm_up(self, connection_count: int = _WARM_CONNECTION_COUNT) -> None:
        """Open connections ahead, so that the first requests do not wait for handshakes."""
        primary = await self._finder.get_primary()
        target_count = min(connection_count, self._config.pool_size)

        while (missing_count := target_count - len(primary.idle) - len(primary.busy)) > 0:
            # More at once could all time out on a busy machine.
            attempt_count = min(missing_count, _WARM_CONNECTION_COUNT)
            attempts = (
                self._wait_for_connection(primary, DISCOVERY_TIMEOUT_S)
                for _ in range(attempt_count)
            )
            if failure := max(await asyncio.gather(*attempts)):
                raise DatabaseUnavailableError(failure)

    async def refresh_connections(self) -> None:
        """Like `warm_up`, for periodic calls: its query replaces connections to a lost primary."""
        await self.warm_up()
        await self.fetch_value("SELECT 1")

    async def warm_up_statement(self, sql: str, *arguments: object) -> None:
        """Have each idle connection prepare `sql`, which must change nothing with `arguments`."""
        primary = await self._finder.get_primary()
        for connection in list(primary.idle):
            if connection in primary.idle:
                primary.idle.remove(connection)
                primary.idle.append(connection)  # The pool lends its last connection.
                async with self._acquire(OPERATION_TIMEOUT_S) as (_, acquired):
                    # A failure costs only the time of a later preparation.
                    with contextlib.suppress(asyncpg.PostgresError, asyncpg.InterfaceError):
                        await acquired.fetch(sql, *arguments)

    def notify(self, channel: str, keys: Iterable[str] = ("",)) -> None:
        """Send `keys` to the listeners soon, joined by commas. An empty payload stands for any key.

        PostgreSQL commits transactions with a NOTIFY one at a time, including their waits for a
        standby. This one writes nothing and so waits for none. It can be lost, so listeners poll.
        """
        self._unsent_notifications.add((channel, tuple(keys)))
        if self._notifier is None or self._notifier.done():
            self._notifier = self._tasks.spawn_isolated(self._send_notifications())

    def listen(self, channel: str, callback: Callable[[str], None]) -> None:
        """Call `callback` with each payload, and with "" whenever some may have been missed."""
        self._listeners.append((channel, callback))
        if len(self._listeners) == 1:
            self._tasks.spawn(self._keep_listening())

    async def close(self) -> None:
        await self._tasks.cancel()
        await self._finder.close()

    async def _run_with_barrier(self, query: Query) -> list[asyncpg.Record]:
        return await self._run(
            query, OPERATION_TIMEOUT_S, OutcomeUnknownError, rows_are_confirmed=True
        )

    async def _run(
        self,
        query: Query,
        timeout_s: float,
        failure: type[Exception],
        *,
        rows_are_confirmed: bool = False,
    ) -> list[asyncpg.Record]:
        statement_error: Exception | None = None
        async with self._acquire(timeout_s) as (primary, connection):
            try:
                rows = await query(connection)
            except _LOCK_FAILURES as error:
                raise await _handle_lock_failure(connection, error) from error
            except Exception as error:
                if _is_failure(connection, error):
                    raise failure(f"statement failed on {primary.address}: {error}") from error
                statement_error = error
            else:
                if rows_are_confirmed and rows and not connection.is_closed():
                    return rows
        # Also after a write: one that changed no row waited for no standby.
        if not await primary.pass_barrier():
            raise failure(f"no quorum confirmed the statement on {primary.address}")
        if statement_error is not None:
            raise statement_error
        return rows

    @contextlib.asynccontextmanager
    async def _acquire(self, timeout_s: float) -> AsyncIterator[tuple[Primary, Connection]]:
        loop = asyncio.get_running_loop()
        deadline = loop.time() + timeout_s
        primary = await self._finder.get_primary()
        try:
            async with asyncio.timeout_at(deadline):
                await primary.slots.acquire()
        except TimeoutError:
            raise DatabaseUnavailableError(f"no free connection in {timeout_s:g} s") from None
        try:
            connection = await self._take_connection(primary, deadline)
            primary.busy.add(connection)
            timer = loop.call_at(deadline, connection.terminate)
            # An unresponsive primary is then detected after one BARRIER_TIMEOUT_S, and not two.
            check = loop.call_later(_SLOW_OPERATION_S, primary.start_barrier)
            try:
                yield primary, connection
            except asyncio.CancelledError:
                connection.terminate()
                raise
            finally:
                timer.cancel()
                check.cancel()
                primary.busy.discard(connection)
                if connection.is_closed() or connection.is_in_transaction():
                    connection.terminate()
                    primary.start_barrier()  # Detects a lost primary.
                else:
                    primary.idle.append(connection)
        finally:
            primary.slots.release()

    async def _take_connection(self, primary: Primary, deadline: float) -> Connection:
        loop = asyncio.get_running_loop()
        deadline = min(deadline, loop.time() + DISCOVERY_TIMEOUT_S)
        while not primary.control.is_closed():
            while primary.idle:
                if not (connection := primary.idle.pop()).is_closed():
                    return connection
            if failure := await self._wait_for_connection(primary, deadline - loop.time()):
                primary.start_barrier()  # Detects a lost primary.
                raise DatabaseUnavailableError(failure)
        raise DatabaseUnavailableError(f"lost the primary at {primary.address}")

    async def _wait_for_connection(self, primary: Primary, timeout_s: float) -> str:
        """Return "" once `primary` has another idle connection, or else the cause."""
        if not primary.late_attempts:
            attempt = self._tasks.spawn_isolated(self._add_connection(primary))
            attempt.add_done_callback(primary.late_attempts.discard)
        else:
            attempt = primary.late_attempts.pop()
        try:
            await asyncio.wait([attempt], timeout=timeout_s)
        finally:
            if not attempt.done():
                primary.late_attempts.add(attempt)
        return attempt.result() if attempt.done() else f"{primary.address}: connection timeout"

    async def _add_connection(self, primary: Primary) -> str:
        try:
            primary.idle.append(await self._finder.connect(primary.address))
        except DatabaseUnavailableError as error:
            return str(error)
        if primary.control.is_closed():
            primary.close()
        return ""

    async def _send_notifications(self) -> None:
        while self._unsent_notifications:
            sql = ";".join(_format_notifications(self._unsent_notifications))
            self._unsent_notifications.clear()
            with contextlib.suppress(
                OSError, asyncpg.PostgresError, asyncpg.InterfaceError, asyncpg.InternalClientError
            ):
                async with self._acquire(OPERATION_TIMEOUT_S) as (_, connection):
                    await connection.execute(sql)

    async def _keep_listening(self) -> None:
        while True:
            with contextlib.suppress(DatabaseUnavailableError):
                primary = await self._finder.get_primary()
                if primary.listener is None or primary.listener.is_closed():
                    # Not `control`, whose session delivers nothing while it waits for a quorum.
                    primary.listener = await self._take_connection(primary, math.inf)
                    primary.channels.clear()
                for channel in {channel for channel, _ in self._listeners} - primary.channels:
                    await self._subscribe(primary, primary.listener, channel)
                await primary.pass_barrier()
            await asyncio.sleep(_KEEPALIVE_INTERVAL_S)

    async def _subscribe(self, primary: Primary, connection: Connection, channel: str) -> None:
        def notify(_connection: object, _pid: int, _channel: str, payload: object) -> None:
            for listener_channel, callback in self._listeners:
                if listener_channel == channel:
                    callback(str(payload))

        try:
            async with asyncio.timeout(BARRIER_TIMEOUT_S):
                await connection.add_listener(channel, notify)
        except Exception as error:
            primary.close()
            raise DatabaseUnavailableError(f"LISTEN {channel} failed: {error}") from error
        primary.channels.add(channel)
        notify(None, 0, channel, "")
