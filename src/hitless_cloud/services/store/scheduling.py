"""The scheduler's transactions."""

from collections.abc import Mapping

import msgspec

from hitless.database.client import Connection
from hitless.placement.model import Guest
from hitless_cloud.services.store import history, ledger, migrations, routes
from hitless_cloud.services.store.fleet_view import PendingGuest
from hitless_cloud.services.store.transactions import (
    LedgerChange,
    change_ledger,
    format_claim_locks,
)
from hitless_cloud.services.store.unverified_volumes import build_unverified_sql

BATCH_SIZE = 200  # Bounds how many hosts one transaction locks, and for how long.

_UNASSIGNED_VOLUMES = f"""volumes WHERE deleted AND NOT {build_unverified_sql("volumes.id")}
    AND (erasing_host IS NULL OR erasing_host IN (SELECT name FROM nodes WHERE removed))"""

DUE_WORK_SQL = f"""
SELECT EXISTS (SELECT FROM guests WHERE host IS NULL AND state = 'pending' AND NOT deleted)
        AS has_pending_guests,
    EXISTS (SELECT FROM guests WHERE host IS NULL AND deleted)
        OR EXISTS (SELECT FROM {_UNASSIGNED_VOLUMES}) AS has_deleted_resources,
    EXISTS (SELECT FROM guests WHERE {routes.NEWLY_ROUTED_SQL}) AS has_routed_guests,
    {migrations.HAS_DUE_MIGRATIONS_SQL} AS has_due_migrations"""

_PENDING_GUESTS_SQL = f"""
SELECT g.key, g.tenant, g.requested_host, {ledger.GUEST_JSON} AS guest FROM (
    SELECT * FROM guests g WHERE host IS NULL AND state = 'pending' AND NOT deleted AND key > $1
    AND (NOT {ledger.IS_PROBE} OR pool = $2) AND NOT {build_unverified_sql("g.volume_id")}
    ORDER BY key LIMIT {BATCH_SIZE}
) g"""

_STILL_PENDING_SQL = f"""
SELECT id::text FROM guests
WHERE id = ANY ($1) AND host IS NULL AND state = 'pending' AND NOT deleted
  AND NOT {history.IS_RECOVERING_SQL} AND NOT {build_unverified_sql("guests.volume_id")}
ORDER BY guests.id FOR NO KEY UPDATE"""

_UNPLACED_DELETED_SQL = (
    "SELECT id FROM guests WHERE host IS NULL AND deleted ORDER BY id FOR UPDATE"
)

_ASSIGN_HOSTS_SQL = """
UPDATE guests SET host = placement.host, state = 'starting', unrouted_since = now()
FROM unnest($1::uuid[], $2::text[]) placement (id, host) WHERE guests.id = placement.id"""

# The guests of lost commits that no network node has revealed yet may use them.
_ASSIGN_VOLUMES_SQL = f"""
UPDATE volumes SET erasing_host = ($1::text[])[1 + floor(random() * cardinality($1))]
WHERE {history.IS_NETWORK_NODE_HEARD_SQL} AND id = ANY (ARRAY(
    SELECT id FROM {_UNASSIGNED_VOLUMES} LIMIT {BATCH_SIZE} FOR NO KEY UPDATE SKIP LOCKED))
RETURNING erasing_host"""

_guest_decoder = msgspec.json.Decoder(Guest)


async def list_pending_guests(
    connection: Connection, after_key: int, node: str
) -> list[PendingGuest]:
    """Return one batch in order of arrival. Of the probe guests, only those of `node`."""
    rows = await connection.fetch(_PENDING_GUESTS_SQL, after_key, ledger.PROBE_POOL_PREFIX + node)
    return [
        PendingGuest(key, tenant, host, _guest_decoder.decode(guest))
        for key, tenant, host, guest in rows
    ]


async def place_guests(connection: Connection, proposals: Mapping[Guest, str]) -> bool:
    """Place each guest that is still pending. Return False if the ledger refused some proposal."""
    if not proposals:
        return True
    guest_ids = [guest.guest_id for guest in proposals]
    async with change_ledger(
        connection, format_claim_locks(proposals.values(), guest_ids)
    ) as change:
        pending_ids = {row[0] for row in await connection.fetch(_STILL_PENDING_SQL, guest_ids)}
        proposals = {
            guest: host for guest, host in proposals.items() if guest.guest_id in pending_ids
        }
        capacity = await ledger.load_capacity(connection, proposals, proposals.values())
        placements = {
            guest.guest_id: host
            for guest, host in proposals.items()
            if capacity.claim_host(guest, host)
        }
        if placements:
            await connection.execute(_ASSIGN_HOSTS_SQL, list(placements), list(placements.values()))
            change.routed_guest_ids.update(placements)
            change.notified_hosts.update(placements.values())
    return len(placements) == len(proposals)


async def release_deleted_resources(change: LedgerChange, responsive_hosts: list[str]) -> None:
    """Forget deleted guests that have no host, and have a host erase each deleted volume."""
    rows = await change.connection.fetch(_UNPLACED_DELETED_SQL)
    await ledger.delete_guests(change, [row["id"] for row in rows])
    if responsive_hosts:
        rows = await change.connection.fetch(_ASSIGN_VOLUMES_SQL, responsive_hosts)
        change.notified_hosts.update(row["erasing_host"] for row in rows)
