"""Live migrations to reserved destinations.

A reservation is a Placement allocation of its own. Nova's scheduler cannot take one over, so it is
released just before the request; a create that wins that gap makes the migration abort safely.
"""

import asyncio
import time
from collections.abc import Collection
from http import HTTPStatus
from typing import Any

import msgspec

from hitless.orchestrator.driver import Migration, Move
from hitless_openstack.client import RequestRefusedError
from hitless_openstack.nova import Nova, Server
from hitless_openstack.occupancy import CLEANUP_TIMEOUT_S, get_reservation_id
from hitless_openstack.state import StateStore

_RETAINED_COUNT = 200  # Of finished migrations.
# An abort gets one of these when the migration has just ended.
_ENDED_STATUSES = (HTTPStatus.BAD_REQUEST, HTTPStatus.NOT_FOUND, HTTPStatus.CONFLICT)


def _is_unfinished(migration: Migration) -> bool:
    return migration.state in ("reserved", "running")


class Migrations:
    def __init__(self, nova: Nova, store: StateStore) -> None:
        self._nova = nova
        self._store = store
        self._lock = asyncio.Lock()  # A migration that is being requested looks like a failed one.
        # The deadline and the source's consumer IDs, by migration ID.
        self._cleanups: dict[str, tuple[float, list[str]]] = {}
        self._progress: dict[str, Migration] = {}  # Of running migrations; not worth a write.
        # Whether Nova has accepted the abort, by migration ID. A new leader cancels again.
        self._cancellations: dict[str, bool] = {}

    async def start(self, migration_id: str, link_mib_per_s: float) -> None:
        async with self._lock:
            migration = self._store.state.migrations.get(migration_id)
            if migration is None or migration.state != "reserved":
                return
            move = migration.move
            await self._nova.delete_allocations(get_reservation_id(move))
            await self._update(migration, state="running", link_mib_per_s=link_mib_per_s)
            try:
                await self._nova.migrate_server(move.guest_id, move.destination)
            except RequestRefusedError as error:
                server = await self._nova.find_server(move.guest_id)
                reason = "cancelled" if server is None or server.is_deleted else "failed"
                await self._update(migration, state="aborted", reason=reason, detail=str(error))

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
            for migration in self._store.state.migrations.values():
                if migration.state == "running":
                    await self._observe(migration)
        migrations = (self._store.state.migrations | self._progress).items()
        return [item for key, item in migrations if _is_unfinished(item) or key in migration_ids]

    async def _observe(self, migration: Migration) -> None:
        server = await self._nova.find_server(migration.move.guest_id)
        if server is None or server.is_deleted:
            if await self._has_cleanup_ended(migration.move, is_deleted=True):
                await self._update(migration, state="aborted", reason="cancelled")
        elif server.task_state is not None:
            await self._follow_copy(migration)
        elif server.host == migration.move.destination and server.status != "ERROR":
            if await self._has_cleanup_ended(migration.move, is_deleted=False):
                await self._update(migration, state="completed", copied_mib=server.flavor.ram)
        else:
            detail = await self._describe_failure(server)
            is_cancelled = self._cancellations.get(migration.move.migration_id)
            reason = "cancelled" if is_cancelled and server.status != "ERROR" else "failed"
            await self._update(migration, state="aborted", reason=reason, detail=detail)

    async def _describe_failure(self, server: Server) -> str:
        """Nova accepts the request first, so its scheduler's refusal is only in the action log."""
        action = await self._nova.find_last_action(server.id, "live-migration")
        errors = await self._nova.list_action_errors(server.id, action) if action else []
        return ": ".join([f"the server is {server.status} on {server.host}", *errors[:1]])

    async def _follow_copy(self, migration: Migration) -> None:
        """Record the progress, and send a pending abort as soon as Nova can accept one."""
        key, server_id = migration.move.migration_id, migration.move.guest_id
        record = await self._nova.find_live_migration(server_id)
        self._progress[key] = msgspec.structs.replace(
            migration,
            copied_mib=record.copied_mib if record else 0,
            is_waiting=record is not None and record.status in ("queued", "preparing"),
        )
        if record is not None and self._cancellations.get(key) is False:
            try:
                await self._nova.abort_live_migration(server_id, record)
                self._cancellations[key] = True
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
        for by_migration_id in (self._cleanups, self._progress, self._cancellations):
            by_migration_id.pop(key, None)
