"""The driver's probe tenant and probe guests. These statements use only the driver's interface."""

from collections.abc import Collection

from hitless.database.client import Connection
from hitless_cloud.services.store import ledger, operations
from hitless_cloud.services.store.ledger import PROBE_POOL_PREFIX
from hitless_cloud.services.store.routes import CONFIRMED_REVISION_SQL
from hitless_cloud.services.store.transactions import (
    SHARED_LOCK_SQL,
    change_ledger,
    format_claim_locks,
)

PROBE_TENANT = "hitless:probe"  # The API accepts no tenant or pool whose name has a colon.

IS_ROUTED_SQL = f"""
SELECT revision <= {CONFIRMED_REVISION_SQL} FROM routes
WHERE address = (SELECT address FROM guests WHERE id = $1)"""

_PLACE_SQL = """
UPDATE guests SET host = $2, state = 'starting', pool = $3
WHERE id = $1 AND state = 'pending' AND NOT deleted AND EXISTS (
    SELECT FROM nodes JOIN node_state USING (name)
    WHERE name = $2 AND cordons = '{}' AND NOT removed)
RETURNING id"""

# Like `_PLACE_SQL`, it claims no memory. A quarter of the link leaves the rest to the drains.
_RESERVE_SQL = """
WITH g AS (
    UPDATE guests SET spare_host = $3, migration_id = $1
    WHERE id = $2 AND state = 'running' AND NOT deleted AND migration_id IS NULL AND EXISTS (
        SELECT FROM nodes JOIN node_state USING (name)
        WHERE name = $3 AND cordons = '{}' AND NOT removed)
    RETURNING id, host)
INSERT INTO migrations (id, guest_id, source, destination, phase, reason,
                        source_finished, destination_finished, finished)
SELECT $1, id, host, $3, 'reserved', '', false, false, false FROM g
RETURNING (SELECT min(migration_mib_per_s) / 4 FROM nodes WHERE name IN (source, destination))"""

# As the API does it: a live server without a guest would shorten a page of the list.
_DELETE_SQL = """
WITH s AS (
    UPDATE servers SET deleted_at = now()
    WHERE tenant = $1 AND deleted_at IS NULL AND ($2::uuid[] IS NULL OR id = ANY ($2)) RETURNING id)
UPDATE guests SET deleted = true WHERE id = ANY (ARRAY(
    SELECT id FROM guests WHERE id = ANY (ARRAY(TABLE s)) ORDER BY id FOR NO KEY UPDATE))
RETURNING host"""

_DELETE_VOLUMES_SQL = """
UPDATE volumes SET deleted = true WHERE tenant = $1 AND NOT deleted AND server_id IS NULL"""

_HAS_RESOURCES_SQL = """
SELECT EXISTS (SELECT FROM guests WHERE tenant = $1)
    OR EXISTS (SELECT FROM volumes WHERE tenant = $1)"""


async def create_tenant(connection: Connection, token_hash: bytes) -> None:
    await connection.execute(
        "INSERT INTO tenants (name, token_hash) VALUES ($1, $2)"
        " ON CONFLICT (name) DO UPDATE SET token_hash = $2",
        PROBE_TENANT,
        token_hash,
    )


async def keep_unscheduled(connection: Connection, guest_id: str) -> None:
    """A pending guest would make each scheduler load every host once a second."""
    sql = "UPDATE guests SET state = 'lost' WHERE id = $1 AND state = 'pending'"
    await connection.execute(sql, guest_id)


async def request_placement(
    connection: Connection, guest_id: str, host: str, scheduler: str
) -> None:
    """Have the scheduler of the control node `scheduler`, and no other, place the guest."""
    sql = "UPDATE guests SET requested_host = $2, pool = $3 WHERE id = $1"
    await connection.execute(sql, guest_id, host, PROBE_POOL_PREFIX + scheduler)
    connection.commit_notifications.append((ledger.SCHEDULER_CHANNEL, [""]))


async def place_guest(connection: Connection, guest_id: str, host: str) -> bool:
    """Place it without a scheduler. Return False if it is not pending, or `host` is cordoned."""
    async with change_ledger(connection, format_claim_locks([host], [guest_id])) as change:
        if not await connection.fetch(_PLACE_SQL, guest_id, host, PROBE_POOL_PREFIX):
            return False
        change.routed_guest_ids.add(guest_id)
        change.notified_hosts.add(host)
        return True


async def start_migration(
    connection: Connection, migration_id: str, guest_id: str, destination: str
) -> bool:
    """Return False if the guest is not running, or `destination` is cordoned."""
    async with change_ledger(connection, format_claim_locks([destination], [guest_id])) as change:
        rows = await connection.fetch(_RESERVE_SQL, migration_id, guest_id, destination)
        if rows:
            await operations.start_migrations(change, {migration_id: (rows[0][0], 0)})
        return bool(rows)


async def delete_guests(connection: Connection, guest_ids: Collection[str] | None) -> None:
    """Delete those of the probe tenant, or with None all of them, even while no API works."""
    async with change_ledger(connection, SHARED_LOCK_SQL) as change:
        ids = None if guest_ids is None else list(guest_ids)
        rows = await connection.fetch(_DELETE_SQL, PROBE_TENANT, ids)
        change.notified_hosts.update(row["host"] for row in rows)


async def delete_tenant(connection: Connection) -> bool:
    """Delete its remaining rows. Return False while a host still has a guest or volume of it."""
    await connection.execute(_DELETE_VOLUMES_SQL, PROBE_TENANT)
    if await connection.fetchval(_HAS_RESOURCES_SQL, PROBE_TENANT):
        return False
    for table in ("servers", "groups", "idempotency_keys"):
        await connection.execute(f"DELETE FROM {table} WHERE tenant = $1", PROBE_TENANT)
    await connection.execute("DELETE FROM tenants WHERE name = $1", PROBE_TENANT)
    return True
