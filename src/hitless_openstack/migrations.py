"""Migrations to reserved destinations: cold for a stopped server, and otherwise live.

A reservation is a Placement allocation of its own. Nova's scheduler cannot take one over, so it is
released just before the request; a create that wins that gap makes the migration abort safely.
"""

import asyncio
import math
import time
from collections.abc import Collection
from http import HTTPStatus
from typing import Any

import msgspec

from hitless.orchestrator.driver import Migration, Move
from hitless_openstack.client import RequestRefusedError
from hitless_openstack.config import OpenStackConfig
from hitless_openstack.nova import PAUSED_POWER_STATE, RUNNING_POWER_STATE, Nova, Server
from hitless_openstack.occupancy import CLEANUP_TIMEOUT_S, get_reservation_id
from hitless_openstack.pacing import compute_start_interval_s
from hitless_openstack.state import StateStore
from hitless_openstack.throughput import Throughput

_RETAINED_COUNT = 200  # Of finished migrations.
# Nova 33 rolls an aborted copy back, then sets the server to ERROR. It is watched for this long.
_ABORT_OBSERVATION_S = 5.0
# Nova accepts an abort before the copy has started, and its compute then drops it.
_ABORT_INTERVAL_S = 5.0
TASK_TIMEOUT_S = 300.0  # For a tenant's task that delays the start.
# An abort gets one of these when the migration has just ended.
_ENDED_STATUSES = (HTTPStatus.BAD_REQUEST, HTTPStatus.NOT_FOUND, HTTPStatus.CONFLICT)


def _is_unfinished(migration: Migration) -> bool:
    return migration.state in ("reserved", "running")


class Migrations:
    def __init__(self, nova: Nova, store: StateStore, config: OpenStackConfig) -> None:
        self.throughput = Throughput(config.migration_mib_per_s)
        self._config = config
        self._max_copy_ratio = config.max_copy_ratio
        self._next_start_times: dict[str, float] = {}  # By source.
        self._diverging_ids: set[str] = set()  # Of migrations that have exceeded that ratio.
        self._nova = nova
        self._store = store
        self._lock = asyncio.Lock()  # A migration that is being requested looks like a failed one.
        # The deadline and the source's consumer IDs, by migration ID.
        self._cleanups: dict[str, tuple[float, list[str]]] = {}
        # Of running migrations, and of reserved ones whose start is delayed; not worth a write.
        self._progress: dict[str, Migration] = {}
        # Whether Nova has accepted the abort, by migration ID. A new leader cancels again.
        self._cancellations: dict[str, bool] = {}
        self._abort_deadlines: dict[str, float] = {}  # By migration ID.
        self._abort_times: dict[str, float] = {}  # Of the last request, by migration ID.
        # Of reserved migrations that wait for a task, by ID. A new leader starts them again.
        self._start_deadlines: dict[str, float] = {}
        self._repaired_ids: set[str] = set()  # Of aborted migrations.

    async def start(self, migration_id: str, link_mib_per_s: float) -> None:
        async with self._lock:
            migration = self._store.state.migrations.get(migration_id)
            if migration is not None and migration.state == "reserved":
                await self._request(migration, link_mib_per_s)

    async def _request(self, migration: Migration, link_mib_per_s: float) -> None:
        """Nova moves no server that has a task, so that one keeps its reservation and waits."""
        move, key = migration.move, migration.move.migration_id
        now = time.monotonic()
        delayed = msgspec.structs.replace(
            migration, state="running", link_mib_per_s=link_mib_per_s, is_waiting=True
        )
        if now < self._next_start_times.get(move.source, now):
            self._progress[key] = delayed
            return
        server = await self._nova.find_server(move.guest_id)
        is_busy = server and server.task_state and not server.is_deleted
        if is_busy and now < self._start_deadlines.setdefault(key, now + TASK_TIMEOUT_S):
            self._progress[key] = delayed
            return
        await self._nova.delete_allocations(get_reservation_id(move))
        if server is None or server.is_deleted or server.host != move.source or not server.can_move:
            await self._update(migration, state="aborted", reason="cancelled")
        elif server.task_state:
            detail = f"the server is still {server.task_state} after {TASK_TIMEOUT_S:g} s"
            await self._update(migration, state="aborted", reason="failed", detail=detail)
        else:
            await self._update(migration, state="running", link_mib_per_s=link_mib_per_s)
            try:
                await self._nova.migrate_server(server, move.destination)
            except RequestRefusedError as error:
                has_changed = await self._nova.find_server(move.guest_id) != server
                reason = "cancelled" if has_changed else "failed"
                await self._update(migration, state="aborted", reason=reason, detail=str(error))
                return
            copy_s = server.flavor.ram / self.throughput.mib_per_s
            interval_s = compute_start_interval_s(self._config, copy_s)
            self._next_start_times[move.source] = now + interval_s

    async def repair_server(self, server: Server) -> Server:
        """Reset an ERROR that Nova has set after the end of an aborted migration was reported."""
        if server.status != "ERROR":
            return server
        async with self._lock:
            newest_first = reversed(self._store.state.migrations.values())
            last = next((item for item in newest_first if item.move.guest_id == server.id), None)
            if (
                last is None
                or (last.state, last.move.source) != ("aborted", server.host)
                or last.move.migration_id in self._repaired_ids
            ):
                return server
            names = [action.action for action in await self._nova.list_actions(server.id)]
            current = await self._nova.find_server(server.id)
            if current == server and names[:1] in (["live-migration"], ["live_migration_cancel"]):
                async with self._store.edit():  # A superseded leader fails here.
                    pass
                server = await self._reset_running_server(server)
            self._repaired_ids.add(last.move.migration_id)
            return server

    async def cancel(self, migration_id: str) -> None:
        async with self._lock:
            migration = self._store.state.migrations.get(migration_id)
            if migration is not None and migration.state == "reserved":
                await self._nova.delete_allocations(get_reservation_id(migration.move))
                await self._update(migration, state="aborted", reason="cancelled")
            elif migration is not None and migration.state == "running":
                self._cancellations.setdefault(migration_id, False)
                await self._observe(migration)

    async def list_migrations(self, migration_ids: Collection[str]) -> list[Migration]:
        async with self._lock:
            running = [m for m in self._store.state.migrations.values() if m.state == "running"]
            for error in await asyncio.gather(*map(self._observe, running), return_exceptions=True):
                if error is not None:
                    raise error
            for key, progress in list(self._progress.items()):
                if (migration := self._store.state.migrations[key]).state == "reserved":
                    await self._request(migration, progress.link_mib_per_s)
        migrations = (self._store.state.migrations | self._progress).items()
        return [item for key, item in migrations if _is_unfinished(item) or key in migration_ids]

    async def _observe(self, migration: Migration) -> None:
        server = await self._nova.find_server(migration.move.guest_id)
        if server is None or server.is_deleted:
            if await self._has_cleanup_ended(migration.move, is_deleted=True):
                await self._update(migration, state="aborted", reason="cancelled")
        elif server.task_state is not None:
            await self._follow_copy(migration, server)
        elif server.host == migration.move.destination and server.status == "VERIFY_RESIZE":
            await self._confirm_cold_move(migration.move)
        elif server.host == migration.move.destination and server.status != "ERROR":
            key = migration.move.migration_id
            copied_mib = max(self._progress.get(key, migration).copied_mib, server.flavor.ram)
            if await self._has_cleanup_ended(migration.move, is_deleted=False):
                await self._update(migration, state="completed", copied_mib=copied_mib)
            else:
                self._progress[key] = msgspec.structs.replace(
                    migration, copied_mib=copied_mib, has_switched=True
                )
        else:
            key = migration.move.migration_id
            is_cancelled, now = self._cancellations.get(key), time.monotonic()
            if server.status == "ERROR" and server.host == migration.move.source:
                server = await self._reset_running_server(server)
                self._repaired_ids.add(key)
            elif is_cancelled and now < self._abort_deadlines.setdefault(
                key, now + _ABORT_OBSERVATION_S
            ):
                return
            detail = await self._nova.describe_failed_migration(server)
            reason = "cancelled" if is_cancelled and server.status != "ERROR" else "failed"
            if reason == "cancelled" and key in self._diverging_ids:
                reason = "not_converging"
                detail = (
                    f"it copied more than max_copy_ratio={self._max_copy_ratio:g} of its memory"
                )
            await self._update(migration, state="aborted", reason=reason, detail=detail)

    async def _reset_running_server(self, server: Server) -> Server:
        """Return `server` as ACTIVE if its guest runs. Nova probes only an ACTIVE server."""
        if server.power_state not in (RUNNING_POWER_STATE, PAUSED_POWER_STATE):
            return server
        await self._nova.run_action(server.id, {"os-resetState": {"state": "active"}})
        if server.power_state == PAUSED_POWER_STATE:  # It answers no probe, and has no other reset.
            await self._nova.run_action(server.id, {"pause": None})
            return msgspec.structs.replace(server, status="PAUSED")
        if await self._nova.is_guest_running(server.id):
            return msgspec.structs.replace(server, status="ACTIVE")
        await self._nova.run_action(server.id, {"os-resetState": {"state": "error"}})
        return server

    async def _confirm_cold_move(self, move: Move) -> None:
        """A tenant's own resize has another type, and stays the tenant's to confirm."""
        filters = {"migration_type": "migration", "status": "finished"}
        if await self._nova.list_migrations(instance_uuid=move.guest_id, **filters):
            try:
                await self._nova.run_action(move.guest_id, {"confirmResize": None})
            except RequestRefusedError as error:
                if error.status_code not in _ENDED_STATUSES:
                    raise

    async def _follow_copy(self, migration: Migration, server: Server) -> None:
        """Record the progress, and send a pending abort as soon as Nova can accept one."""
        key, server_id = migration.move.migration_id, migration.move.guest_id
        record = await self._nova.find_live_migration(server_id)
        self._progress[key] = msgspec.structs.replace(
            migration,
            copied_mib=record.copied_mib if record else 0,
            is_waiting=server.status == "RESIZE"
            or bool(record and record.status in ("queued", "preparing")),
        )
        if record:
            self.throughput.add_progress(migration.move, record.copied_mib, time.monotonic())
        max_bytes = self._max_copy_ratio * server.flavor.ram * 2**20
        is_diverging = record is not None and (record.memory_processed_bytes or 0) > max_bytes
        if is_diverging and key not in self._diverging_ids:
            self._diverging_ids.add(key)
            self._cancellations.setdefault(key, False)
        is_due = time.monotonic() >= self._abort_times.get(key, -math.inf) + _ABORT_INTERVAL_S
        if record is not None and key in self._cancellations and is_due:
            try:
                await self._nova.abort_live_migration(server_id, record)
                self._cancellations[key], self._abort_times[key] = True, time.monotonic()
            except RequestRefusedError as error:
                if error.status_code not in _ENDED_STATUSES:
                    del self._cancellations[key]  # Reported once; the migration goes on.
                    raise

    async def _has_cleanup_ended(self, move: Move, *, is_deleted: bool) -> bool:
        """The server changes host first; the source releases its allocation as its last step."""
        if move.migration_id not in self._cleanups:
            # Listed once, because Nova deletes a server's migration records with the server.
            records = await self._nova.list_migrations(
                instance_uuid=move.guest_id, source_compute=move.source
            )
            if not (records or is_deleted):  # Such a listing omits a failing cell too.
                raise ConnectionError(f"Nova lists no migration of the server {move.guest_id}")
            deadline = time.monotonic() + CLEANUP_TIMEOUT_S
            self._cleanups[move.migration_id] = (deadline, [item.uuid for item in records])
        deadline, consumer_ids = self._cleanups[move.migration_id]
        if time.monotonic() < deadline:
            for consumer_id in consumer_ids:
                if (await self._nova.get_allocations(consumer_id))["allocations"]:
                    return False
        return True

    async def _update(self, migration: Migration, **changes: Any) -> None:
        async with self._store.edit() as state:
            key = migration.move.migration_id
            del state.migrations[key]  # Moves it to the end, among the retained.
            state.migrations[key] = msgspec.structs.replace(migration, **changes)
            finished = [key for key, item in state.migrations.items() if not _is_unfinished(item)]
            for expired_key in finished[:-_RETAINED_COUNT]:
                del state.migrations[expired_key]
        self._diverging_ids.discard(key)
        self.throughput.remove_migration(key)
        self._repaired_ids &= self._store.state.migrations.keys()
        for times in (self._abort_deadlines, self._abort_times, self._start_deadlines):
            times.pop(key, None)
        for by_migration_id in (self._cleanups, self._progress, self._cancellations):
            by_migration_id.pop(key, None)
