"""Decides whether the promised epoch's primary works. A wrong decision costs only an election.

A standby commits on the primary as a client would, which covers the primary's processes, disk and
link at once. Time counts only while this member's own CPU and disk respond, so a stall that it
shares with the primary causes no failover.
"""

import asyncio
import contextlib
import time
from typing import NoReturn

import asyncpg

from hitless.database.connection import BaseConnection
from hitless.database.primary import BARRIER_CALL
from hitless.linux.files import read_secret
from hitless.rpc.tls import create_anonymous_context
from hitless_cloud.failover.config import REPLICATION_USER, AgentConfig
from hitless_cloud.failover.disk import Disk
from hitless_cloud.failover.postgres import SQL_ERRORS
from hitless_cloud.failover.settings import get_slot_name

FAILURE_TIMEOUT_S = 2.0
SLOW_COMMIT_S = 0.1
SLOW_PERIOD_S = 4.0  # A primary is slow if each commit of this period was.
_STALL_TIMEOUT_S = 5.0
_INTERVAL_S = 0.1
_CONNECTION_INTERVAL_S = 0.5
_MAX_TICK_S = 0.3
_MAX_TIMEOUT_FACTOR = 3
_OWN_DISK_FACTOR = 5
_PROBE_SQL = f"""
SELECT pg_current_wal_flush_lsn(), set_config('synchronous_commit', $2, true), {BARRIER_CALL}
FROM pg_replication_slots WHERE slot_name = $1"""


class Detector:
    def __init__(self, config: AgentConfig, disk: Disk) -> None:
        self._config = config
        self._disk = disk
        self._tls_context = create_anonymous_context(config.tls.authority)
        self._unresponsive_s = self._slow_s = self._stalled_s = self._own_commit_s = 0.0
        self._unaccepted_s = 0.0
        self._replayed_lsn: int | None = None
        self._timeout_s = FAILURE_TIMEOUT_S
        self._slow_commit_s = SLOW_COMMIT_S
        self.first_lsn: int | None = None  # The primary's, at the first probe of `probe_primary`.
        self.is_caught_up = False  # Until then a commit may be waiting for this member.
        self.can_catch_up = False  # Otherwise only a commit without this member counts.

    def describe_failure(self) -> str:
        if self._unresponsive_s > self._timeout_s:
            return f"no commit in {self._timeout_s:g} s"
        if self._unaccepted_s > 2 * self._timeout_s:
            return f"no new connection in {2 * self._timeout_s:g} s"
        if self._slow_s > max(SLOW_PERIOD_S, self._timeout_s):
            return f"no commit faster than {self._slow_commit_s:g} s in {SLOW_PERIOD_S:g} s"
        return ""

    def begin_epoch(self) -> None:
        """Relax the limit that ended the last one, in case every member is that slow."""
        if self._unresponsive_s > self._timeout_s:
            limit_s = _MAX_TIMEOUT_FACTOR * FAILURE_TIMEOUT_S
            self._timeout_s = min(self._timeout_s + FAILURE_TIMEOUT_S / 2, limit_s)
        elif self._slow_s > SLOW_PERIOD_S:
            self._slow_commit_s *= 2
        self.reset()

    def reset(self) -> None:
        self._unresponsive_s = self._unaccepted_s = self._slow_s = 0.0

    def record_replay(self, lsn: int | None) -> None:
        """None starts the wait for progress again."""
        if lsn is None or lsn != self._replayed_lsn:
            self._replayed_lsn, self._stalled_s = lsn, 0.0

    def is_replay_stalled(self) -> bool:
        """Return whether the primary commits and this member's own log does not advance."""
        return self._stalled_s > _STALL_TIMEOUT_S

    async def count_time(self) -> NoReturn:
        while True:
            started_at = time.monotonic()
            await asyncio.sleep(_INTERVAL_S)
            if self._slow_s > _MAX_TICK_S and not self.describe_failure():
                with contextlib.suppress(OSError):
                    await asyncio.to_thread(self._disk.exercise)
            elapsed_s = time.monotonic() - started_at
            self._own_commit_s = elapsed_s - _INTERVAL_S
            self._unresponsive_s += min(elapsed_s, _MAX_TICK_S)
            self._unaccepted_s += min(elapsed_s, _MAX_TICK_S)
            self._slow_s += min(elapsed_s, _MAX_TICK_S)
            if self.first_lsn and self._unresponsive_s < FAILURE_TIMEOUT_S / 2:
                self._stalled_s += min(elapsed_s, _MAX_TICK_S)

    async def probe_primary(self, member: str, epoch: int) -> None:
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(self._probe_commits(member, epoch))
            tasks.create_task(self._probe_connections(member))

    async def _probe_connections(self, member: str) -> NoReturn:
        """Open sessions commit without the postmaster, but a restarted client needs it.

        A new backend reads the end of the stream and exits. That costs no handshake, leaves no
        line in the log and succeeds at max_connections, which a failover would not cure.
        """
        address = (self._config.members[member], self._config.postgres_port)
        while True:
            with contextlib.suppress(OSError):
                async with asyncio.timeout(self._timeout_s):
                    reader, writer = await asyncio.open_connection(*address)
                    with contextlib.closing(writer):
                        writer.write_eof()
                        if not await reader.read(1):  # A failed fork is answered with an error.
                            self._unaccepted_s = 0.0
            await asyncio.sleep(_CONNECTION_INTERVAL_S)

    async def _probe_commits(self, member: str, epoch: int) -> NoReturn:
        slot = get_slot_name(self._config, self._config.name, epoch)
        while True:
            with contextlib.suppress(*SQL_ERRORS):
                connection = await self._connect(member)
                self._unaccepted_s = 0.0
                try:
                    while await self._commit(connection, slot):
                        await asyncio.sleep(_INTERVAL_S)
                finally:
                    connection.terminate()
            await asyncio.sleep(_INTERVAL_S)

    async def _connect(self, member: str) -> BaseConnection:
        return await asyncpg.connect(
            host=self._config.members[member],
            port=self._config.postgres_port,
            user=REPLICATION_USER,
            password=read_secret(self._config.replication_password_file),
            database="postgres",
            ssl=self._tls_context,
            timeout=self._timeout_s,
        )

    async def _commit(self, connection: BaseConnection, slot: str) -> bool:
        started_at = time.monotonic()
        # Not a timeout of the query, whose cancellation would open another connection.
        timer = asyncio.get_running_loop().call_later(self._timeout_s, connection.terminate)
        is_local = self.can_catch_up and not self.is_caught_up
        try:
            lsn = await connection.fetchval(_PROBE_SQL, slot, "local" if is_local else "on")
        finally:
            timer.cancel()
        if lsn is None:
            return False
        self.first_lsn = self.first_lsn or lsn
        self._unresponsive_s = 0.0
        duration_s = time.monotonic() - started_at
        if duration_s < max(self._slow_commit_s, _OWN_DISK_FACTOR * self._own_commit_s):
            self._slow_s = 0.0
        if duration_s < SLOW_COMMIT_S:
            self._timeout_s, self._slow_commit_s = FAILURE_TIMEOUT_S, SLOW_COMMIT_S
        return True
