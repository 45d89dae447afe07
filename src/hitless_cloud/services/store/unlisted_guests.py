"""Records the guests that hosts run although the database has lost their placement.

A known guest gets its host back. Any other becomes a guest of `UNLISTED_TENANT` without security
rules, and holds its memory, address and volume until the administrator deletes it.
"""

import ipaddress
import logging
import uuid

from hitless.database.client import Connection, Database
from hitless_cloud.services.config import NetworkConfig
from hitless_cloud.services.limits import MAX_MEMORY_MIB
from hitless_cloud.services.messages import GuestSpec, UnlistedGuest
from hitless_cloud.services.store.ledger import UNLISTED_TENANT
from hitless_cloud.services.store.migrations import edit_migration
from hitless_cloud.services.store.transactions import LedgerChange, change_ledger
from hitless_cloud.services.store.unverified_volumes import (
    RESPONSIVE_NODES_SQL,
    build_unverified_sql,
)

_log = logging.getLogger(__name__)

# Such a host, even a removed one, has not confirmed any of its guests since the lost commits.
_UNRESPONSIVE_HOSTS_SQL = f"""
SELECT name FROM unverified_hosts WHERE volume_ids IS NULL EXCEPT {RESPONSIVE_NODES_SQL}"""
# Once its volume is released, `lost` is final: the tenant may attach or delete that volume.
_HAS_HELD_VOLUME_SQL = f"""EXISTS (
    SELECT FROM volumes v WHERE v.id = g.volume_id AND coalesce(v.server_id, g.id) = g.id
    AND NOT v.deleted AND {build_unverified_sql("v.id")})"""
# A `starting` guest may have a second process by now, unless the recovery still withholds it.
# A network agent reports each `rules_revision` once, and the guest may stay on its host.
_MOVE_SQL = f"""
UPDATE guests g SET host = $2, state = 'running', unrouted_since = NULL, applied_rules_revision = 0,
    rules_revision = g.rules_revision + 1
FROM guests previous
WHERE g.id = $1 AND previous.id = $1 AND NOT EXISTS (
    SELECT FROM migrations WHERE id = g.migration_id AND phase <> 'reserved'
) AND (
    g.state IN ('pending', 'exited') OR (g.id, g.host) IN (TABLE unverified_exits)
    OR (g.state = 'lost' AND {_HAS_HELD_VOLUME_SQL})
    OR (g.state = 'running' AND g.host <> $2 AND g.host IN ({_UNRESPONSIVE_HOSTS_SQL}))
    OR (g.state = 'starting' AND (
        (SELECT is_recovering FROM database_history) OR {build_unverified_sql("g.volume_id")})))
RETURNING previous.host, g.migration_id"""
# The removal of its recorded host has detached the volume of a `lost` guest.
_RESTORE_GUEST_SQL = """
WITH cancelled AS (DELETE FROM unverified_exits WHERE id = $1)
UPDATE volumes SET server_id = $1
WHERE id = (SELECT volume_id FROM guests WHERE id = $1) AND server_id IS NULL AND NOT deleted"""

# Only the server of a held volume may be one that the lost commits had deleted.
_IS_VOLUME_TAKEN_SQL = f"""
SELECT (deleted OR server_id IS NOT NULL) AND NOT {build_unverified_sql("volumes.id")}
FROM volumes WHERE id = $1 FOR NO KEY UPDATE"""
_INSERT_TENANT_SQL = f"""
INSERT INTO tenants VALUES ('{UNLISTED_TENANT}', uuid_send(gen_random_uuid()))
ON CONFLICT DO NOTHING"""
# If another guest has the address, the row gets a free one, which the guest does not use.
_INSERT_GUEST_SQL = f"""
INSERT INTO guests (id, tenant, host, state, memory_mib, pool, migratable, handoff, user_data,
                    volume_id, rules, rules_revision, address, floating_address)
SELECT $1, '{UNLISTED_TENANT}', name, 'running', $3, pool, false, true, $4, $5, '[]',
       (SELECT revision FROM route_clock), set_masklen($7::cidr::inet, 32) + address_offset,
       set_masklen($8::cidr::inet, 32) + address_offset
FROM nodes, LATERAL (
    SELECT CASE WHEN EXISTS (SELECT FROM guests WHERE address = $6)
                THEN allocate_address_offset($7) ELSE $6 - $7 END) _ (address_offset)
WHERE name = $2 ON CONFLICT DO NOTHING RETURNING id"""
# A deleted volume stays gone for its tenant, and is erased after the guest's deletion.
_HOLD_VOLUME_SQL = f"""
INSERT INTO volumes AS v (id, tenant, name, size_gb, server_address, server_id)
VALUES ($1, '{UNLISTED_TENANT}', '', $2, $3, $4)
ON CONFLICT (id) DO UPDATE SET server_id = $4, delete_with_server = v.deleted, deleted = false,
    erasing_host = NULL, tenant = CASE WHEN v.deleted THEN excluded.tenant ELSE v.tenant END"""
_FINAL_PHASE_SQL = """
SELECT phase FROM migrations WHERE id = $1 AND $2 IN (source, destination) AND finished"""


async def adopt_guest(
    database: Database, network: NetworkConfig, host: str, report: UnlistedGuest
) -> None:
    """Raises ValueError for an invalid `report`. Only a database that has lost commits adopts."""
    guest_id, spec = uuid.UUID(report.guest_id), _check_spec(report, network)
    is_adopted = False
    if await database.fetch_value("SELECT base_revision > 0 FROM database_history"):
        async with database.transaction() as connection, change_ledger(connection) as change:
            is_adopted = await _move_guest(change, guest_id, host) or (
                spec is not None and await _insert_guest(connection, spec, host, network)
            )
            if is_adopted:
                change.routed_guest_ids.add(guest_id)
                change.notified_hosts.add(host)
    outcome = "it is in GET /admin/guests now" if is_adopted else "it stays unlisted"
    _log.warning("%s runs guest %s without a placement; %s", host, guest_id, outcome)


async def fetch_final_phase(database: Database, host: str, migration_id: str) -> str | None:
    """Return None for a migration that is unfinished or lost: its copy may become the guest."""
    if "\0" in migration_id:
        raise ValueError(f"migration_id {migration_id!r} contains NUL")
    rows = await database.fetch(_FINAL_PHASE_SQL, migration_id, host)
    return rows[0]["phase"] if rows else None


def _check_spec(report: UnlistedGuest, network: NetworkConfig) -> GuestSpec | None:
    if (spec := report.spec) is None:
        return None
    if not (
        spec.guest_id == str(uuid.UUID(report.guest_id))
        and spec.volume.volume_id == str(uuid.UUID(spec.volume.volume_id))
        and ipaddress.IPv4Address(spec.address) in ipaddress.IPv4Network(network.private_network)
        and 0 < spec.memory_mib <= MAX_MEMORY_MIB
        and 0 < spec.volume.size_gb < 1 << 31
        and "\0" not in spec.user_data + spec.volume.server_address
    ):
        raise ValueError(f"unlisted guest {report.guest_id} has a field out of range")
    return spec


async def _move_guest(change: LedgerChange, guest_id: uuid.UUID, host: str) -> bool:
    rows = await change.connection.fetch(_MOVE_SQL, guest_id, host)
    change.notified_hosts.update(row["host"] for row in rows)
    if rows:
        await change.connection.execute(_RESTORE_GUEST_SQL, guest_id)
        if migration_id := rows[0]["migration_id"]:  # A reservation, which no agent has seen.
            async with edit_migration(change, migration_id) as migration:
                if migration is not None:
                    migration.request_abort("cancelled", f"the guest already runs on {host}")
    return bool(rows)


async def _insert_guest(
    connection: Connection, spec: GuestSpec, host: str, network: NetworkConfig
) -> bool:
    if await connection.fetch("SELECT FROM guests WHERE id = $1", spec.guest_id):
        return False
    volume = spec.volume
    if await connection.fetchval(_IS_VOLUME_TAKEN_SQL, volume.volume_id):
        return False
    if not await connection.fetch(
        _INSERT_GUEST_SQL,
        *(spec.guest_id, host, spec.memory_mib, spec.user_data, volume.volume_id, spec.address),
        *(network.private_network, network.floating_network),
    ):
        return False
    await connection.execute(_INSERT_TENANT_SQL)
    await connection.execute(
        _HOLD_VOLUME_SQL, volume.volume_id, volume.size_gb, volume.server_address, spec.guest_id
    )
    return True
