"""Finds the primary among a database's servers: the one that can commit with a quorum.

A connection attempt outlives the caller that it was too slow for. Otherwise a server that is short
of CPU would have each handshake abandoned, and be unreachable for as long as that lasts.
"""

import asyncio
import contextlib
import re
from typing import Any

import asyncpg

from hitless.database.config import (
    WAIT_REASON_SETTING,
    DatabaseConfig,
    DatabaseUnavailableError,
    NoPrimaryError,
)
from hitless.database.connection import Connection
from hitless.linux.files import read_secret
from hitless.rpc.peer import split_address
from hitless.rpc.tasks import TaskSet
from hitless.rpc.tls import create_anonymous_context

BARRIER_TIMEOUT_S = 2.0
DISCOVERY_TIMEOUT_S = 1.5  # How long a caller waits for a connection.
_ATTEMPT_TIMEOUT_S = 15.0
_OUTAGE_WAIT_S = 0.1  # From the start of a discovery that follows a failed one.
_PROMOTION_POLL_INTERVAL_S = 0.1
BARRIER_CALL = "pg_logical_emit_message(true, 'b', '')"  # Makes its transaction wait for a quorum.
BARRIER_SQL = f"SELECT {BARRIER_CALL}"
_CHECKED_BARRIER_SQL = f"SELECT current_setting('synchronous_standby_names'), {BARRIER_CALL}"
_STATE_SQL = f"SELECT pg_is_in_recovery(), current_setting('{WAIT_REASON_SETTING}', true)"
# Whatever the server, the database, the role or a transaction's own statements set.
COMMIT_SETTINGS = {
    "synchronous_commit": "on",
    "client_min_messages": "warning",  # Only a warning tells of a cancelled wait for a standby.
}
_SESSION_SETTINGS = COMMIT_SETTINGS | {
    # Bounds how long a stopped or partitioned client holds its locks.
    "idle_in_transaction_session_timeout": "2s",
    # Below the operation's timeout, so that a write behind such a client has a known outcome.
    "lock_timeout": "1s",
    "client_connection_check_interval": "1s",
    "default_transaction_isolation": "read committed",
    "jit": "off",
}


def _terminate_if_unreplicated(connection: Any, message: Any) -> None:
    # Matches the function that emits the warning, because the text is translated.
    if message.severity_en == "WARNING" and message.server_source_function == "SyncRepWaitForLSN":
        connection.terminate()


async def _run_session_sql(connection: Connection, sql: str) -> None:
    try:
        async with asyncio.timeout(_ATTEMPT_TIMEOUT_S):
            await connection.execute(sql)
    except BaseException:
        connection.terminate()
        raise


def count_synchronous_standbys(standby_names: str) -> int:
    """Return how many standbys a commit waits for, under that synchronous_standby_names."""
    if match := re.match(r"\s*(?:ANY|FIRST)?\s*(\d+)\s*\(", standby_names, re.IGNORECASE):
        return int(match[1])
    return 1 if standby_names.strip() else 0


class Primary:
    """One life of a primary server: it ends when the barrier's connection fails."""

    def __init__(self, address: str, control: Connection, config: DatabaseConfig) -> None:
        self.address = address
        self.failure = "is not the primary, or has no quorum"
        self._server_count = len(config.addresses)
        self.control = control
        self.control_lock = asyncio.Lock()
        self.slots = asyncio.Semaphore(config.pool_size)
        self.idle: list[Connection] = []
        self.busy: set[Connection] = set()
        self.late_attempts: set[asyncio.Task[str]] = set()  # To add a connection; with no waiter.
        self.listener: Connection | None = None
        self.channels: set[str] = set()  # Those of `listener`.
        self._next_barrier: asyncio.Task[bool] | None = None

    def close(self) -> None:
        for connection in filter(None, (self.control, self.listener, *self.idle, *self.busy)):
            connection.terminate()

    async def pass_barrier(self) -> bool:
        """Wait for a quorum commit that starts after this call. Callers share commits."""
        return await asyncio.shield(self.start_barrier())

    def start_barrier(self) -> asyncio.Task[bool]:
        if self._next_barrier is None:
            self._next_barrier = asyncio.create_task(self._commit_barrier())
        return self._next_barrier

    async def _commit_barrier(self) -> bool:
        async with self.control_lock:
            self._next_barrier = None
            timer = asyncio.get_running_loop().call_later(BARRIER_TIMEOUT_S, self.close)
            try:
                standby_names = await self.control.fetchval(_CHECKED_BARRIER_SQL)
                if count_synchronous_standbys(standby_names) < self._server_count // 2:
                    self.failure = (
                        f"has synchronous_standby_names={standby_names!r}, so a commit is not on "
                        f"a majority of the {self._server_count} servers"
                    )
                    self.close()
            except Exception:
                self.close()
            timer.cancel()
            return not self.control.is_closed()


class PrimaryFinder:
    """Concurrent callers share one discovery. Methods raise DatabaseUnavailableError."""

    def __init__(self, config: DatabaseConfig, session_sql: str = "") -> None:
        self._config = config
        self._session_sql = session_sql
        self._password = read_secret(config.password_file)
        self._tls = config.authority and create_anonymous_context(config.authority)
        self.primary: Primary | None = None
        self._discovery: asyncio.Task[Primary | None] | None = None
        self._failures: list[str] = []  # Of the last discovery that failed.
        self._wait_reason = ""
        self._discovery_started_at = self._outage_expires_at = 0.0
        self._late_attempts: dict[str, asyncio.Task[str]] = {}  # At most one for each address.
        self._wait_reasons: dict[str, str] = {}  # By address, from the current discovery.
        self._tasks = TaskSet()

    async def close(self) -> None:
        await self._tasks.cancel()
        if self.primary is not None:
            self.primary.close()

    async def connect(self, address: str) -> Connection:
        host, port = split_address(address)
        try:
            connection: Connection = await asyncpg.connect(
                host=host,
                port=port,
                database=self._config.name,
                user=self._config.user,
                password=self._password,
                ssl=self._tls or False,
                timeout=_ATTEMPT_TIMEOUT_S,
                server_settings=_SESSION_SETTINGS,
                max_cached_statement_lifetime=0,
                connection_class=Connection,
            )
            if self._session_sql:
                await _run_session_sql(connection, self._session_sql)
        except (OSError, asyncpg.PostgresError, asyncpg.InterfaceError) as error:
            raise DatabaseUnavailableError(f"{address}: {str(error) or 'timeout'}") from error
        connection.add_log_listener(_terminate_if_unreplicated)
        return connection

    async def get_primary(self) -> Primary:
        if self.primary is not None:
            if not self.primary.control.is_closed():
                return self.primary
            self.primary.close()
            self.primary = None
        now = asyncio.get_running_loop().time()
        if self._discovery is None or self._discovery.done():
            self._discovery_started_at = now
            self._discovery = self._tasks.spawn_isolated(self._discover_primary())
        discovery = self._discovery
        # In an outage, callers that each waited for an unresponsive server would fill the proxy.
        wait_s = max(self._discovery_started_at + _OUTAGE_WAIT_S - now, 0)
        await asyncio.wait([discovery], timeout=wait_s if now < self._outage_expires_at else None)
        if discovery.done() and (primary := discovery.result()):
            return primary
        raise NoPrimaryError(self._wait_reason, self._failures)

    async def _discover_primary(self) -> Primary | None:
        """Return the first server that passes the barrier, or record why none did."""
        unresponsive = set(self._config.addresses)
        self._wait_reasons.clear()
        attempts = {
            item: self._tasks.spawn_isolated(self._try_server(item, unresponsive))
            for item in unresponsive
        }
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(DISCOVERY_TIMEOUT_S):
                while self.primary is None and not all(task.done() for task in attempts.values()):
                    tasks = (*attempts.values(), *self._late_attempts.values())
                    pending = [task for task in tasks if not task.done()]
                    await asyncio.wait(pending, return_when=asyncio.FIRST_COMPLETED)
        if self.primary is not None:
            for task in (*attempts.values(), *self._late_attempts.values()):
                task.cancel()
            return self.primary
        errors = []
        for address, task in sorted(attempts.items()):
            if task.done():
                errors.append(task.result())
                continue
            errors.append(f"{address} did not qualify within {DISCOVERY_TIMEOUT_S} s")
            # The older attempt goes on. Newer ones are for a link that has just been restored.
            if (older := self._late_attempts.get(address)) and not older.done():
                task.cancel()
            else:
                self._late_attempts[address] = task
        await asyncio.sleep(0.05)  # Limits the rate of handshakes during an outage.
        self._failures = errors
        # A member that is cut off waits for both others, and so gives the longer reason.
        self._wait_reason = min(filter(None, self._wait_reasons.values()), key=len, default="")
        self._outage_expires_at = asyncio.get_running_loop().time() + 2 * DISCOVERY_TIMEOUT_S
        return self.primary

    async def _try_server(self, address: str, unresponsive: set[str]) -> str:
        """Set `primary`, or return why not. `unresponsive` has the addresses without a reply."""
        try:
            primary = Primary(address, await self.connect(address), self._config)
        except DatabaseUnavailableError as error:
            return str(error)
        finally:
            unresponsive.discard(address)
        try:
            # A dead server's timeout must not delay the notice of a standby's promotion.
            with contextlib.suppress(Exception):
                async with asyncio.timeout(_ATTEMPT_TIMEOUT_S):
                    while await self._is_standby(primary):
                        if not unresponsive:
                            return f"{address} is a standby"
                        await asyncio.sleep(_PROMOTION_POLL_INTERVAL_S)
            if not await primary.pass_barrier():
                return f"{address} {primary.failure}"
            self.primary, self._outage_expires_at = self.primary or primary, 0.0
            return ""
        finally:
            if self.primary is not primary:
                primary.close()

    async def _is_standby(self, server: Primary) -> bool:
        [(is_in_recovery, self._wait_reasons[server.address])] = await server.control.fetch(
            _STATE_SQL
        )
        return bool(is_in_recovery)
