"""A connection pool that confirms only what a quorum has stored.

Two PostgreSQL behaviours shape it. A deposed primary still answers reads, so each result is
confirmed by its own or a later quorum commit on the same server (the barrier). A cancelled commit
wait reports success, so a late operation has its connection terminated and is never cancelled.
"""

import asyncio
import contextlib
from collections.abc import AsyncIterator, Callable
from typing import TYPE_CHECKING, Any, TypeAlias

import asyncpg

from hitless.database.config import (
    DatabaseConfig,
    DatabaseUnavailableError,
    LockTimeoutError,
    OutcomeUnknownError,
)
from hitless.linux.files import read_secret
from hitless.rpc.peer import split_address
from hitless.rpc.tasks import TaskSet
from hitless.rpc.tls import create_anonymous_context

if TYPE_CHECKING:
    Connection: TypeAlias = asyncpg.Connection[asyncpg.Record]
else:
    Connection = asyncpg.Connection

OPERATION_TIMEOUT_S = 2.0
BARRIER_TIMEOUT_S = 2.0
DISCOVERY_TIMEOUT_S = 1.5
_OUTAGE_WAIT_S = 0.1  # From the start of a discovery that follows a failed one.
_KEEPALIVE_INTERVAL_S = 0.5
_PROMOTION_POLL_INTERVAL_S = 0.1
_WARM_CONNECTION_COUNT = 4
_MAX_OWN_BARRIER_COUNT = 4
BARRIER_CALL = "pg_logical_emit_message(true, 'b', '')"  # Makes its transaction wait for a quorum.
_BARRIER_SQL = f"SELECT {BARRIER_CALL}"
_SESSION_SETTINGS = {
    # Bounds how long a stopped or partitioned client holds its locks.
    "idle_in_transaction_session_timeout": "2s",
    # Below the operation's timeout, so that a write behind such a client has a known outcome.
    "lock_timeout": "1s",
    "client_connection_check_interval": "1s",
    "default_transaction_isolation": "read committed",
    "jit": "off",
}
# The idle timeout does not run between a statement's Parse and its Bind, so a client that stops
# there would hold its locks indefinitely. Such a session has sent no COMMIT.
_TERMINATE_STALLED_SQL = """
SELECT pg_terminate_backend(pid) FROM pg_stat_activity
WHERE datname = current_database() AND usename = current_user AND state = 'active'
  AND wait_event = 'ClientRead' AND query_start < clock_timestamp() - interval '1.5 s'"""
_SERVER_FAILURES = (
    asyncpg.PostgresConnectionError,
    asyncpg.OperatorInterventionError,
    asyncpg.InsufficientResourcesError,
    asyncpg.ReadOnlySQLTransactionError,
    asyncpg.IdleInTransactionSessionTimeoutError,
)
_LOCK_FAILURES = (asyncpg.LockNotAvailableError, asyncpg.TransactionRollbackError)


def add_barrier(query: str) -> str:
    """Append a column to `query` that makes it wait for a quorum, if it returns a row."""
    return f"SELECT *, {BARRIER_CALL} FROM ({query}) result"


def _is_failure(connection: Connection, error: Exception) -> bool:
    """Distinguish a failure of the server or the link from an error in the statement."""
    return connection.is_closed() or isinstance(error, _SERVER_FAILURES)


def _terminate_if_unreplicated(connection: Any, message: Any) -> None:
    # Matches the function that emits the warning, because the text is translated.
    if message.severity_en == "WARNING" and message.server_source_function == "SyncRepWaitForLSN":
        connection.terminate()


class _Primary:
    """One life of a primary server: it ends when the barrier's connection fails."""

    def __init__(self, address: str, control: Connection, pool_size: int) -> None:
        self.address = address
        self.control = control
        self.control_lock = asyncio.Lock()
        self.slots = asyncio.Semaphore(pool_size)
        self.idle: list[Connection] = []
        self.busy: set[Connection] = set()
        self.channels: set[str] = set()
        self._next_barrier: asyncio.Task[bool] | None = None

    def close(self) -> None:
        for connection in (self.control, *self.idle, *self.busy):
            connection.terminate()

    async def pass_barrier(self) -> bool:
        """Wait for a quorum commit that starts after this call. Callers share commits."""
        if self._next_barrier is None:
            self._next_barrier = asyncio.create_task(self._commit_barrier())
        return await asyncio.shield(self._next_barrier)

    async def _commit_barrier(self) -> bool:
        async with self.control_lock:
            self._next_barrier = None
            timer = asyncio.get_running_loop().call_later(BARRIER_TIMEOUT_S, self.close)
            try:
                await self.control.execute(_BARRIER_SQL)
            except Exception:
                self.close()
            timer.cancel()
            return not self.control.is_closed()


class Database:
    """Raises DatabaseUnavailableError (no effect) or OutcomeUnknownError, both promptly."""

    def __init__(self, config: DatabaseConfig) -> None:
        self._config = config
        self._password = read_secret(config.password_file)
        self._tls = config.authority and create_anonymous_context(config.authority)
        self._primary: _Primary | None = None
        self._discovery: asyncio.Task[_Primary | str] | None = None
        self._discovery_failure = ""
        self._discovery_started_at = self._outage_expires_at = 0.0
        self._listeners: list[tuple[str, Callable[[str], None]]] = []
        self._tasks = TaskSet()

    @contextlib.asynccontextmanager
    async def transaction(
        self, timeout_s: float = OPERATION_TIMEOUT_S
    ) -> AsyncIterator[Connection]:
        """Commit with a quorum. What the block read is confirmed even if it raises."""
        async with self._acquire(timeout_s) as (primary, connection):
            try:
                await connection.execute("BEGIN")
                yield connection
            except _LOCK_FAILURES as error:
                with contextlib.suppress(Exception):
                    await connection.execute("ROLLBACK")
                    await connection.execute(_TERMINATE_STALLED_SQL)
                raise LockTimeoutError(str(error)) from error
            except Exception as error:
                if _is_failure(connection, error):
                    raise DatabaseUnavailableError(f"transaction aborted: {error}") from error
                with contextlib.suppress(Exception):
                    await connection.execute("ROLLBACK")
                if not await primary.pass_barrier():
                    raise DatabaseUnavailableError("no quorum confirmed the read") from error
                raise
            try:
                await connection.execute(f"{_BARRIER_SQL}; COMMIT")
            except Exception as error:
                if not _is_failure(connection, error):
                    raise
            else:
                if not connection.is_closed():
                    return
            raise OutcomeUnknownError(f"{primary.address} did not confirm the commit")

    async def fetch(
        self, sql: str, *arguments: object, timeout_s: float = OPERATION_TIMEOUT_S
    ) -> list[asyncpg.Record]:
        """Run a read-only statement, linearizably."""
        return await self._run(sql, arguments, timeout_s, DatabaseUnavailableError)

    async def fetch_value(self, sql: str, *arguments: object) -> Any:
        """Like `fetch`, and return the first row's first column, or None without a row.

        While the pool is nearly idle, the statement commits a barrier of its own, which saves a
        round trip and the wait for a running barrier. Under load, sharing one costs less.
        """
        is_idle = self._primary is not None and len(self._primary.busy) < _MAX_OWN_BARRIER_COUNT
        if is_idle:
            sql = add_barrier(sql)
        rows = await self._run(
            sql,
            arguments,
            OPERATION_TIMEOUT_S,
            DatabaseUnavailableError,
            rows_are_confirmed=is_idle,
        )
        return rows[0][0] if rows else None

    async def execute(
        self, sql: str, *arguments: object, timeout_s: float = OPERATION_TIMEOUT_S
    ) -> list[asyncpg.Record]:
        """Run one writing statement as its own transaction, and return its rows."""
        return await self._run(sql, arguments, timeout_s, OutcomeUnknownError)

    async def execute_with_barrier(self, sql: str, *arguments: object) -> list[asyncpg.Record]:
        """Like `execute`, in one round trip: each row of `sql` must evaluate BARRIER_CALL."""
        return await self._run(
            sql, arguments, OPERATION_TIMEOUT_S, OutcomeUnknownError, rows_are_confirmed=True
        )

    async def warm_up(self, connection_count: int = _WARM_CONNECTION_COUNT) -> None:
        """Open connections ahead, so that the first requests do not wait for handshakes."""
        primary = await self._get_primary()
        target_count = min(connection_count, self._config.pool_size)

        async def add_connection() -> None:
            primary.idle.append(await self._connect(primary.address))

        while (missing_count := target_count - len(primary.idle) - len(primary.busy)) > 0:
            # More at once could all time out on a busy machine.
            attempts = [add_connection() for _ in range(min(missing_count, _WARM_CONNECTION_COUNT))]
            for error in await asyncio.gather(*attempts, return_exceptions=True):
                if error is not None:
                    raise error

    async def warm_up_statement(self, sql: str, *arguments: object) -> None:
        """Have each idle connection prepare `sql`, which must change nothing with `arguments`."""
        primary = await self._get_primary()
        for connection in list(primary.idle):
            if connection in primary.idle:
                primary.idle.remove(connection)
                primary.idle.append(connection)  # The pool lends its last connection.
                async with self._acquire(OPERATION_TIMEOUT_S) as (_, acquired):
                    # A failure costs only the time of a later preparation.
                    with contextlib.suppress(asyncpg.PostgresError, asyncpg.InterfaceError):
                        await acquired.fetch(sql, *arguments)

    def listen(self, channel: str, callback: Callable[[str], None]) -> None:
        """Call `callback` with each payload, and with "" whenever some may have been missed."""
        self._listeners.append((channel, callback))
        if len(self._listeners) == 1:
            self._tasks.spawn(self._keep_listening())

    async def close(self) -> None:
        await self._tasks.cancel()
        if self._primary is not None:
            self._primary.close()

    async def _run(
        self,
        sql: str,
        arguments: tuple[object, ...],
        timeout_s: float,
        failure: type[Exception],
        *,
        rows_are_confirmed: bool = False,
    ) -> list[asyncpg.Record]:
        statement_error: Exception | None = None
        async with self._acquire(timeout_s) as (primary, connection):
            try:
                rows = await connection.fetch(sql, *arguments)
            except _LOCK_FAILURES as error:
                with contextlib.suppress(Exception):
                    await connection.execute(_TERMINATE_STALLED_SQL)
                raise LockTimeoutError(str(error)) from error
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
    async def _acquire(self, timeout_s: float) -> AsyncIterator[tuple[_Primary, Connection]]:
        loop = asyncio.get_running_loop()
        deadline = loop.time() + timeout_s
        primary = await self._get_primary()
        try:
            async with asyncio.timeout_at(deadline):
                await primary.slots.acquire()
        except TimeoutError:
            raise DatabaseUnavailableError(f"no free connection in {timeout_s:g} s") from None
        try:
            connection = await self._take_connection(primary)
            primary.busy.add(connection)
            timer = loop.call_at(deadline, connection.terminate)
            try:
                yield primary, connection
            except asyncio.CancelledError:
                connection.terminate()
                raise
            finally:
                timer.cancel()
                primary.busy.discard(connection)
                if connection.is_closed() or connection.is_in_transaction():
                    connection.terminate()
                    self._tasks.spawn(primary.pass_barrier())  # Detects a lost primary.
                else:
                    primary.idle.append(connection)
        finally:
            primary.slots.release()

    async def _take_connection(self, primary: _Primary) -> Connection:
        if primary.control.is_closed():
            raise DatabaseUnavailableError(f"lost the primary at {primary.address}")
        while primary.idle:
            if not (connection := primary.idle.pop()).is_closed():
                return connection
        try:
            return await self._connect(primary.address)
        except DatabaseUnavailableError:
            self._tasks.spawn(primary.pass_barrier())
            raise

    async def _connect(self, address: str) -> Connection:
        host, port = split_address(address)
        try:
            connection: Connection = await asyncpg.connect(
                host=host,
                port=port,
                database=self._config.name,
                user=self._config.user,
                password=self._password,
                ssl=self._tls or False,
                timeout=DISCOVERY_TIMEOUT_S,
                server_settings=_SESSION_SETTINGS,
                max_cached_statement_lifetime=0,
            )
        except (OSError, asyncpg.PostgresError, asyncpg.InterfaceError) as error:
            raise DatabaseUnavailableError(f"{address}: {str(error) or 'timeout'}") from error
        connection.add_log_listener(_terminate_if_unreplicated)
        return connection

    async def _get_primary(self) -> _Primary:
        if self._primary is not None:
            if not self._primary.control.is_closed():
                return self._primary
            self._primary.close()
            self._primary = None
        now = asyncio.get_running_loop().time()
        if self._discovery is None or self._discovery.done():
            self._discovery_started_at = now
            self._discovery = self._tasks.spawn(self._discover_primary())
        discovery = self._discovery
        result: _Primary | str = self._discovery_failure
        # During an outage, callers that each waited for a silent server would fill the proxy.
        wait_s = max(self._discovery_started_at + _OUTAGE_WAIT_S - now, 0)
        await asyncio.wait([discovery], timeout=wait_s if now < self._outage_expires_at else None)
        if discovery.done():
            result = discovery.result()
        if isinstance(result, str):
            raise DatabaseUnavailableError(f"no database primary with a quorum: {result}")
        return result

    async def _discover_primary(self) -> _Primary | str:
        """Return the first server that passes the barrier, or why none did."""
        silent = set(self._config.addresses)
        attempts = [asyncio.create_task(self._try_server(item, silent)) for item in silent]
        errors = []
        try:
            for attempt in asyncio.as_completed(attempts, timeout=DISCOVERY_TIMEOUT_S):
                result = await attempt
                if isinstance(result, _Primary):
                    self._primary, self._outage_expires_at = result, 0.0
                    return result
                errors.append(result)
        except TimeoutError:
            errors.append(f"no answer within {DISCOVERY_TIMEOUT_S} s")
        finally:
            for task in attempts:
                task.cancel()
        await asyncio.sleep(0.05)  # Limits the rate of handshakes during an outage.
        self._discovery_failure = "; ".join(errors)
        self._outage_expires_at = asyncio.get_running_loop().time() + 2 * DISCOVERY_TIMEOUT_S
        return self._discovery_failure

    async def _try_server(self, address: str, silent: set[str]) -> _Primary | str:
        """`silent` holds the addresses that have not answered this discovery."""
        try:
            primary = _Primary(address, await self._connect(address), self._config.pool_size)
        except DatabaseUnavailableError as error:
            return str(error)
        finally:
            silent.discard(address)
        try:
            # A dead server's timeout must not delay the notice of a standby's promotion.
            with contextlib.suppress(Exception):
                while await primary.control.fetchval("SELECT pg_is_in_recovery()") and silent:
                    await asyncio.sleep(_PROMOTION_POLL_INTERVAL_S)
            return primary if await primary.pass_barrier() else f"{address} is not the primary"
        except asyncio.CancelledError:
            primary.close()
            raise

    async def _keep_listening(self) -> None:
        while True:
            with contextlib.suppress(DatabaseUnavailableError):
                primary = await self._get_primary()
                for channel in {channel for channel, _ in self._listeners} - primary.channels:
                    await self._subscribe(primary, channel)
                await primary.pass_barrier()
            await asyncio.sleep(_KEEPALIVE_INTERVAL_S)

    async def _subscribe(self, primary: _Primary, channel: str) -> None:
        def notify(_connection: object, _pid: int, _channel: str, payload: object) -> None:
            for listener_channel, callback in self._listeners:
                if listener_channel == channel:
                    callback(str(payload))

        try:
            async with asyncio.timeout(BARRIER_TIMEOUT_S), primary.control_lock:
                await primary.control.add_listener(channel, notify)
        except Exception as error:
            primary.close()
            raise DatabaseUnavailableError(f"LISTEN {channel} failed: {error}") from error
        primary.channels.add(channel)
        notify(None, 0, channel, "")
