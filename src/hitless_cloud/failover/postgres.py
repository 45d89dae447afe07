"""The local PostgreSQL server: stops its log, makes it follow, promotes it and replaces its data.

Each method may be cancelled, and raises OSError if the server fails. `freeze` recovers from both.
"""

import asyncio
import contextlib
import os
import shutil
import signal
import time
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import asyncpg

from hitless.database.connection import BaseConnection
from hitless.database.standbys import SLOT_PREFIX
from hitless.linux.files import read_secret
from hitless_cloud.failover.archive import HistoryArchive
from hitless_cloud.failover.config import REPLICATION_USER, AgentConfig
from hitless_cloud.failover.disk import Disk
from hitless_cloud.failover.postmaster import Postmaster
from hitless_cloud.failover.programs import run_program
from hitless_cloud.failover.settings import Settings, get_slot_name
from hitless_cloud.failover.status import EMPTY, Position, PrimaryLog
from hitless_cloud.failover.wal import WalDirectory

# The last one follows a FATAL message that arrives while the connection is idle.
SQL_ERRORS = (OSError, asyncpg.PostgresError, asyncpg.InterfaceError, asyncpg.InternalClientError)
_POLL_INTERVAL_S = 0.01
_CONNECT_INTERVAL_S = 0.05
_QUERY_TIMEOUT_S = 5.0  # A server that exceeds it is restarted.
_CLEAN_STOP_TIMEOUT_S = 3.0
_IDLE_SAMPLE_COUNT = 10  # Consecutive ones, after which a server counts as having replayed its log.
_COMMIT_WAIT_TIMEOUT_S = 5.0
_STARTUP_SQL = """SELECT pid, wait_event = 'RecoveryRetrieveRetryInterval' AS is_idle,
current_setting('primary_conninfo') = '' AS has_no_upstream
FROM pg_stat_activity WHERE backend_type = 'startup'"""
_CREATE_SLOTS_SQL = """SELECT pg_create_physical_replication_slot(name, true)
FROM unnest($1::name[]) name WHERE name NOT IN (SELECT slot_name FROM pg_replication_slots)"""
# The lock on its own virtual ID names a transaction, also among the commits of one statement.
_WAITERS_SQL = """SELECT pid, virtualxid FROM pg_stat_activity JOIN pg_locks USING (pid)
WHERE (wait_event_type, wait_event) = ('IPC', 'SyncRep') AND virtualxid = virtualtransaction"""
_TERMINATE_WAITERS_SQL = f"""SELECT pg_terminate_backend(pid) FROM ({_WAITERS_SQL}) waiters
WHERE virtualxid = ANY ($1::text[])"""
_ARCHIVER_SQL = """SELECT archived_count, failed_count, last_failed_wal,
last_failed_time > coalesce(last_archived_time, '-infinity') FROM pg_stat_archiver"""


class Postgres:
    def __init__(self, config: AgentConfig, disk: Disk) -> None:
        self._config = config
        self._disk = disk
        self._data_directory = Path(config.data_directory)
        self._bin_directory = Path(config.bin_directory)
        self._settings = Settings(config)
        self._settings.write_access_files()
        self._connection: BaseConnection | None = None
        self._is_standby = False  # False from the request for a promotion.
        self._is_replaying = False  # It has said that it accepts no connections yet.
        self._has_only_local_log = False  # It has had no upstream since its start.
        self._commit_wait_starts: dict[str, float] = {}  # By virtual transaction ID.
        self._promotion_path = Path(config.runtime_directory, "promoted")  # Tells a successor so.
        self.wal = WalDirectory(self._data_directory, self._bin_directory)
        self._archive = HistoryArchive(self._data_directory / "pg_wal")
        self._archiver_counts: tuple[int, ...] = ()  # Of successes and failures, at the last look.
        self.postmaster = Postmaster.find(self._data_directory)

    async def adopt(self) -> bool:
        """Return whether the running server is a primary. `freeze` restarts one in promotion."""
        await self.wal.read_control_data()
        if not await self.accepts_connections():
            return False
        is_in_recovery = await self._fetch_value("SELECT pg_is_in_recovery()")
        self._is_standby = is_in_recovery and not self._promotion_path.exists()
        return not is_in_recovery

    def publish_wait_reason(self, reason: str) -> None:
        self._settings.wait_reason = reason
        self._reload()

    async def freeze(self) -> Position:
        """Return the end of the log, once it can neither grow nor be acknowledged."""
        self._settings.upstream = None
        self._reload()
        while True:
            if not self._is_usable_standby():
                await self.stop()
                await asyncio.to_thread(self._disk.install_replacement)
                if not self._disk.has_data():
                    return EMPTY
                await self._start()
            if (position := await self._find_log_end()) is None:
                await self.stop()
            elif self.wal.has_split_record(position):
                await self.stop()
                self.wal.erase_split_record(position)
            else:
                return position

    def follow(self, member: str, epoch: int) -> None:
        self._has_only_local_log = False
        self._settings.upstream = (member, epoch)
        self._reload()

    async def promote(self, epoch: int) -> None:
        self._is_standby = False
        self._promotion_path.touch()
        skipped_timelines = range(self.wal.get_newest_timeline() + 1, epoch)
        self.wal.reserve_timelines(epoch)
        self._archive.queue_timelines(skipped_timelines)
        # As pg_promote() does, which needs a connection. The server first replays all its WAL.
        (self._data_directory / "promote").touch()
        if self.postmaster is not None:
            self.postmaster.send_signal(signal.SIGUSR1)
        while await self._fetch_value("SELECT pg_is_in_recovery()"):
            await asyncio.sleep(_POLL_INTERVAL_S)

    async def accept_standbys(self, epoch: int) -> None:
        if (timeline := self.wal.get_newest_timeline()) != epoch:
            raise OSError(f"the primary of epoch {epoch} is on timeline {timeline}")
        config = self._config
        names = [
            get_slot_name(config, name, epoch) for name in config.members.keys() - {config.name}
        ]
        await self._fetch_value(_CREATE_SLOTS_SQL, names)

    async def describe_log(self, epoch: int) -> PrimaryLog:
        await self._terminate_commit_waiters()
        if self._archive.is_pending():
            await self._follow_archiver()
        return PrimaryLog(self.wal.read_ancestors(epoch), self.wal.get_oldest_lsn())

    async def accepts_connections(self) -> bool:
        """A standby refuses them until a record of its log lists all running subtransactions."""
        with self._convert_errors():
            return await self._attempt_connection() is not None

    async def get_replayed_lsn(self) -> int:
        sql = "SELECT pg_last_wal_replay_lsn(), pg_is_wal_replay_paused()"
        [(lsn, is_paused)] = await self._fetch(sql)
        if is_paused:
            self._is_standby = False
            raise OSError("replay is paused, as it is when the primary has a greater limit")
        return int(lsn)

    async def get_replicated_lsn(self) -> int:
        """Of a primary. Unlike its own flush position, this is the end of a complete record."""
        sql = "SELECT coalesce(max(replay_lsn), '0/0') FROM pg_stat_replication"
        lsn: int = await self._fetch_value(sql)
        return lsn

    async def stop(self, *, is_clean: bool = False) -> None:
        if is_clean and self._is_running():
            with contextlib.suppress(OSError):  # Shortens the stop's own checkpoint.
                await self._fetch_value("CHECKPOINT")
        self._is_standby = self._is_replaying = False
        self._disconnect()
        if self.postmaster is not None:
            await self.postmaster.stop(_CLEAN_STOP_TIMEOUT_S if is_clean else 0)
            self.postmaster = None

    async def clone(self, member: str, epoch: int, directory: Path) -> None:
        """The result has the WAL that makes it consistent, so it needs its source no longer."""
        await run_program(
            *(self._bin_directory / "pg_basebackup", f"--pgdata={directory}", "--no-password"),
            *("--checkpoint=fast", "--wal-method=stream", "--no-manifest"),
            f"--slot={get_slot_name(self._config, self._config.name, epoch)}",
            f"--dbname={self._settings.format_connection(member, connect_timeout=5)}",
        )

    async def initialize(self, directory: Path) -> None:
        options = ("--encoding=UTF8", "--locale=C", "--data-checksums", "--auth=reject")
        await run_program(self._bin_directory / "initdb", f"--pgdata={directory}", *options)
        password = read_secret(self._config.replication_password_file).replace("'", "''")
        sql = f"CREATE ROLE {REPLICATION_USER} LOGIN REPLICATION PASSWORD '{password}'"
        await run_program(
            *(self._bin_directory / "postgres", "--single", "-D", directory),
            *("--exit_on_error=on", "--log_min_error_statement=panic", "postgres"),
            standard_input=sql,
        )

    def _is_running(self) -> bool:
        return self.postmaster is not None and self.postmaster.is_running()

    def _is_usable_standby(self) -> bool:
        return self._is_standby and self._is_running() and not self._disk.has_replacement()

    def _reload(self) -> None:
        # A postmaster that has not answered yet may have no handler for the signal.
        has_answered = self._connection is not None or self._is_replaying
        if has_answered and self.postmaster and self._settings.write():
            self.postmaster.send_signal(signal.SIGHUP)

    async def _start(self) -> None:
        """Always as a standby, which writes no WAL."""
        directory = self._data_directory
        await self.wal.read_control_data()
        await self.wal.remove_unreached_timelines()
        for slot in directory.glob(f"pg_replslot/{SLOT_PREFIX}*"):
            shutil.rmtree(slot)
        for path in (directory / "promote", self._promotion_path):
            path.unlink(missing_ok=True)
        (directory / "standby.signal").touch()
        self._settings.write()
        program = str(self._bin_directory / "postgres")
        self.postmaster = Postmaster.start(
            [program, *self._settings.list_arguments(self.wal.control.replay_limits)], directory
        )
        self._is_standby = self._has_only_local_log = True

    async def _terminate_commit_waiters(self) -> None:
        """Such backends do not notice that their clients have left, and use up max_connections."""
        now, previous = time.monotonic(), self._commit_wait_starts
        starts = {key: previous.get(key, now) for _, key in await self._fetch(_WAITERS_SQL)}
        self._commit_wait_starts = starts
        if keys := [key for key, start in starts.items() if now - start > _COMMIT_WAIT_TIMEOUT_S]:
            await self._fetch(_TERMINATE_WAITERS_SQL, keys)

    async def _follow_archiver(self) -> None:
        [(*counts, failed_name, has_failed)] = await self._fetch(_ARCHIVER_SQL)
        if tuple(counts) != self._archiver_counts:
            self._archiver_counts = tuple(counts)
            if has_failed:
                self._archive.record_failure(failed_name)
            else:
                self._archive.record_success()

    async def _find_log_end(self) -> Position | None:
        """Return None if the server must restart first."""
        idle_count = 0
        while not await self.accepts_connections():
            if not self._has_only_local_log:
                return None  # Without a connection, only a restart is known to stop its receiver.
            is_idle = self._is_replaying and self.postmaster and self.postmaster.is_replay_idle()
            idle_count = idle_count + 1 if is_idle else 0
            if idle_count >= _IDLE_SAMPLE_COUNT:
                await self.wal.read_control_data()
                if end := await self.wal.find_consistent_end(self.wal.get_newest_timeline()):
                    return end
                idle_count = 0
            await asyncio.sleep(_CONNECT_INTERVAL_S)
        await self._stop_receiver()
        await self.wal.read_control_data()
        timeline = self.wal.get_newest_timeline()
        if not await self.wal.is_timeline_reached(timeline):
            return None  # Only a restart makes it forget that timeline.
        return await self._replay_log(timeline)

    async def _stop_receiver(self) -> None:
        """The startup process idles only without a receiver, and reloads before it starts one.

        The signal is sent directly, because the postmaster may be slow to pass it on.
        """
        os.kill((await self._describe_startup())["pid"], signal.SIGHUP)
        deadline = asyncio.get_running_loop().time() + _QUERY_TIMEOUT_S
        replayed_lsn = 0
        while not all(await self._describe_startup()):
            await asyncio.sleep(_POLL_INTERVAL_S)
            now = asyncio.get_running_loop().time()
            if replayed_lsn != (replayed_lsn := await self.get_replayed_lsn()):
                deadline = now + _QUERY_TIMEOUT_S
            elif now > deadline:
                self._is_standby = False
                raise OSError("replication does not stop; is primary_conninfo set by ALTER SYSTEM?")

    async def _describe_startup(self) -> asyncpg.Record:
        if not (rows := await self._fetch(_STARTUP_SQL)):
            self._is_standby = False
            raise OSError("PostgreSQL has left recovery")
        return rows[0]

    async def _replay_log(self, timeline: int) -> Position:
        """The receiver flushes as it exits, so the startup process can idle before the end."""
        ancestors = self.wal.read_ancestors(timeline)
        while True:
            position = Position(timeline, await self.get_replayed_lsn())
            is_on_timeline = not ancestors or position.lsn > ancestors[-1].lsn
            if is_on_timeline and not await self.wal.has_record(position):
                return position
            await asyncio.sleep(_POLL_INTERVAL_S)

    def _disconnect(self) -> None:
        if self._connection is not None:
            self._connection.terminate()
            self._connection = None

    async def _attempt_connection(self) -> BaseConnection | None:
        if self._connection is None:
            if not self._is_running():
                raise OSError("PostgreSQL has exited; its log has the cause")
            try:
                self._connection = await asyncpg.connect(
                    host=self._config.runtime_directory,
                    port=self._config.postgres_port,
                    user="postgres",
                    database="postgres",
                    ssl=False,
                    timeout=_QUERY_TIMEOUT_S,
                )
            except asyncpg.CannotConnectNowError as error:
                # Only the refusal during replay has a detail, not those at a start or a stop.
                self._is_replaying = bool(error.detail)
            except (ConnectionError, FileNotFoundError):
                pass
            self._reload()
        return self._connection

    async def _fetch(self, sql: str, *arguments: object) -> list[asyncpg.Record]:
        """Wait for as long as the server replays its WAL."""
        with self._convert_errors():
            while (connection := await self._attempt_connection()) is None:
                await asyncio.sleep(_CONNECT_INTERVAL_S)
            async with asyncio.timeout(_QUERY_TIMEOUT_S):
                return await connection.fetch(sql, *arguments)

    @contextlib.contextmanager
    def _convert_errors(self) -> Iterator[None]:
        try:
            yield
        except asyncio.CancelledError:
            self._disconnect()  # Otherwise the cancellation could hit the next query.
            raise
        except SQL_ERRORS as error:
            self._is_standby = False  # So that `freeze` restarts it.
            raise OSError(
                str(error) or f"PostgreSQL is unresponsive for {_QUERY_TIMEOUT_S} s"
            ) from error

    async def _fetch_value(self, sql: str, *arguments: object) -> Any:
        rows = await self._fetch(sql, *arguments)
        return rows[0][0] if rows else None
