"""The cloud-state operations of the orchestrator's driver. Each is idempotent.

Call one changing operation in a transaction, and before any write to `nodes`: the ledger's lock
comes first in the lock order. Reading operations take no lock.
"""

import contextlib
from collections.abc import AsyncIterator, Collection, Mapping
from typing import Literal

from hitless.database.client import Connection, Database
from hitless.placement.model import Host
from hitless_cloud.services.store import ledger, migrations
from hitless_cloud.services.store.migration_state import (
    AHEAD_PHASES,
    COPY_AHEAD_VERSION,
    MigrationRow,
)
from hitless_cloud.services.store.migrations import edit_migration, edit_migrations
from hitless_cloud.services.store.transactions import SHARED_LOCK_SQL, LedgerChange, change_ledger

MigrationLimits = dict[str, tuple[float, float]]  # link_mib_per_s and max_throttle_ratio, by ID.

# A condition with OR would use a bitmap scan, which never marks an index's dead entries.
_LIST_MIGRATIONS_SQL = f"""
{migrations.SELECT_MIGRATIONS_SQL} WHERE NOT finished
    AND (SELECT {ledger.IS_PROBE} FROM guests g WHERE g.id = guest_id) IS NOT TRUE
UNION ALL {migrations.SELECT_MIGRATIONS_SQL} WHERE finished AND id = ANY ($1) ORDER BY id"""

_GET_MIGRATIONS_SQL = f"""
SELECT ARRAY(
    SELECT m FROM ({migrations.SELECT_MIGRATIONS_SQL} WHERE id = ANY ($1) ORDER BY id) m)"""

_IS_DRAINED_SQL = f"""
SELECT cordons <> '{{}}' AND applied_route_revision >= coalesce(drain_route_revision, -1)
       AND NOT EXISTS (
           SELECT FROM guests g WHERE (host = $1 OR spare_host = $1) AND {ledger.HOLDS_CLAIM})
FROM node_state WHERE name = $1"""

_REMOVED_HOST_GUESTS_SQL = """
SELECT id::text FROM guests WHERE (host = $1 OR id = ANY ($2)) AND NOT deleted ORDER BY id"""

# A guest that never ran is scheduled again. The volume of one that did outlives its server.
_RELEASE_GUESTS_SQL = """
WITH released AS (
    UPDATE guests SET host = NULL, requested_host = NULL, applied_rules_revision = 0,
        state = CASE WHEN state IN ('pending', 'starting') THEN 'pending' ELSE 'lost' END
    WHERE host = $1 AND migration_id IS NULL RETURNING id, volume_id, state, deleted
), detached AS (
    UPDATE volumes SET server_id = NULL, delete_with_server = false
    FROM released r WHERE volumes.id = volume_id AND state = 'lost' AND NOT r.deleted
)
SELECT id FROM released"""


class CopyAheadRefusedError(Exception):
    pass


async def set_preferred(connection: Connection, hosts: Collection[str]) -> None:
    async with change_ledger(connection, SHARED_LOCK_SQL) as change:
        rows = await connection.fetch(
            "UPDATE node_state SET preferred = NOT preferred WHERE name IN ("
            " SELECT name FROM node_state WHERE preferred <> (name = ANY ($1))"
            " ORDER BY name FOR NO KEY UPDATE) RETURNING name",
            list(hosts),
        )
        change.changed_hosts.update(row["name"] for row in rows)


async def get_host(connection: Connection, name: str) -> Host | None:
    return next(iter(await ledger.load_hosts(connection, [name])), None)


async def start_migrations(change: LedgerChange, limits: MigrationLimits) -> None:
    with migrations.edit_locked(change, await migrations.lock_migrations(change, limits)) as rows:
        for row in rows.values():
            row.cancel_if_immovable()
            row.start(*limits[row.id])


async def find_copy_ahead_obstacle(connection: Connection) -> str:
    cap = await connection.fetchval("SELECT cap FROM version_state")
    is_supported = cap >= COPY_AHEAD_VERSION
    return "" if is_supported else f"the version cap is {cap}, and it needs {COPY_AHEAD_VERSION}"


async def start_copies_ahead(change: LedgerChange, rates_mib_per_s: Mapping[str, float]) -> None:
    """The ledger's lock orders the check of the cap with `cancel_unsupported_copies`."""
    if obstacle := await find_copy_ahead_obstacle(change.connection):
        raise CopyAheadRefusedError(obstacle)
    locked = await migrations.lock_migrations(change, rates_mib_per_s)
    with migrations.edit_locked(change, locked) as rows:
        for row in rows.values():
            row.cancel_if_immovable()
            row.start_ahead(rates_mib_per_s[row.id])


@contextlib.asynccontextmanager
async def cancel_unsupported_copies(connection: Connection) -> AsyncIterator[None]:
    """Abort the copies ahead if the block lowers the cap to a format that cannot express them."""
    was_supported = not await find_copy_ahead_obstacle(connection)
    yield
    if was_supported and (obstacle := await find_copy_ahead_obstacle(connection)):
        async with change_ledger(connection) as change:
            await migrations.cancel_migrations(change, AHEAD_PHASES, obstacle)


async def cancel_migration(connection: Connection, migration_id: str) -> None:
    async with (
        change_ledger(connection, SHARED_LOCK_SQL) as change,
        edit_migration(change, migration_id) as row,
    ):
        if row is not None:
            row.request_abort("cancelled")


async def list_migrations(
    connection: Connection | Database, migration_ids: Collection[str] = ()
) -> list[MigrationRow]:
    """Return every unfinished migration of a tenant's guest, and those in `migration_ids`."""
    return [
        MigrationRow(*row)
        for row in await connection.fetch(_LIST_MIGRATIONS_SQL, list(migration_ids))
    ]


async def get_migrations(database: Database, migration_ids: Collection[str]) -> list[MigrationRow]:
    rows = await database.fetch_value(_GET_MIGRATIONS_SQL, list(migration_ids), is_urgent=True)
    return [MigrationRow(*row) for row in rows]


def get_migration_state(
    row: MigrationRow,
) -> Literal["reserved", "running", "completed", "aborted"]:
    if row.finished:
        return "completed" if row.phase == "completed" else "aborted"
    return "reserved" if row.phase == "reserved" or row.is_ahead else "running"


async def remove_host(connection: Connection, host: str, *, powered_off: bool) -> list[str]:
    """Mark the node removed, release its reservations and return the guests that it may run.

    With `powered_off`, its guests are lost and their volumes are detached. A guest whose migration
    has not finished may be running at the other end; it is released by a later call.
    """
    async with change_ledger(connection) as change:
        sql = "SELECT id FROM migrations WHERE NOT finished AND $1 IN (source, destination)"
        migration_ids = [row["id"] for row in await connection.fetch(sql, host)]
        async with edit_migrations(change, migration_ids) as edited:
            for migration in edited.values():
                migration.remove_host(host, powered_off=powered_off)
        undecided_ids = [item.guest_id for item in edited.values() if item.may_have_switched]
        rows = await connection.fetch(_REMOVED_HOST_GUESTS_SQL, host, undecided_ids)
        guest_ids = [row["id"] for row in rows]
        if powered_off:
            rows = await connection.fetch(_RELEASE_GUESTS_SQL, host)
            change.routed_guest_ids.update(row["id"] for row in rows)
        await connection.execute("UPDATE nodes SET removed = true WHERE name = $1", host)
        await migrations.advance_due_migrations(change)  # If it was a network node.
        change.notified_hosts.add(host)
        return guest_ids


async def is_drained(connection: Connection, node: str) -> bool:
    """Return whether `node` is cordoned, holds no claim and carries no traffic."""
    return bool(await connection.fetchval(_IS_DRAINED_SQL, node))
