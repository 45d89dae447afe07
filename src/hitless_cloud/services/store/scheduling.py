"""The scheduler's transactions."""

import msgspec

from hitless.database.client import Connection
from hitless.placement.model import Guest
from hitless_cloud.services.store import ledger, routes
from hitless_cloud.services.store.ledger import LedgerChange

BATCH_SIZE = 200  # Bounds how long one transaction holds the ledger's lock.

_UNASSIGNED_VOLUMES = """volumes WHERE deleted
    AND (erasing_host IS NULL OR erasing_host IN (SELECT name FROM nodes WHERE removed))"""

HAS_WORK_SQL = f"""
SELECT EXISTS (SELECT FROM guests WHERE host IS NULL AND (state = 'pending' OR deleted))
    OR EXISTS (SELECT FROM guests WHERE {routes.NEWLY_ROUTED_SQL})
    OR EXISTS (SELECT FROM {_UNASSIGNED_VOLUMES})"""

PRUNE_KEYS_SQL = """
DELETE FROM idempotency_keys WHERE ctid = ANY (ARRAY(
    SELECT ctid FROM idempotency_keys WHERE created_at < now() - interval '24 hours'
    LIMIT 10000 FOR UPDATE SKIP LOCKED))"""

_RESPONSIVE_HOSTS_SQL = """
SELECT name FROM nodes WHERE role = 'host' AND NOT removed
EXCEPT SELECT node FROM member_status GROUP BY node, component HAVING NOT bool_or(reachable)"""

_PENDING_GUESTS_SQL = f"""
SELECT g.key, g.requested_host, {ledger.GUEST_JSON} AS guest FROM (
    SELECT * FROM guests g WHERE host IS NULL AND state = 'pending' AND NOT deleted AND key > $1
    AND (NOT {ledger.IS_PROBE} OR pool = $2)
    ORDER BY key LIMIT {BATCH_SIZE}
) g"""

_ASSIGN_HOSTS_SQL = """
UPDATE guests SET host = placement.host, state = 'starting', unrouted_since = now()
FROM unnest($1::uuid[], $2::text[]) placement (id, host) WHERE guests.id = placement.id"""

_ASSIGN_VOLUMES_SQL = f"""
UPDATE volumes SET erasing_host = ($1::text[])[1 + floor(random() * cardinality($1))]
WHERE id IN (SELECT id FROM {_UNASSIGNED_VOLUMES} LIMIT {BATCH_SIZE}) RETURNING erasing_host"""

_guest_decoder = msgspec.json.Decoder(Guest)


async def list_responsive_hosts(connection: Connection) -> list[str]:
    return [row["name"] for row in await connection.fetch(_RESPONSIVE_HOSTS_SQL)]


async def place_pending_guests(
    change: LedgerChange, responsive_hosts: list[str], after_key: int, node: str
) -> int | None:
    """Place one batch in order of arrival, and return the `after_key` of the next, if any.

    A guest that fits nowhere stays pending, and does not hold up those behind it. Of the probe
    guests, the scheduler of `node` places only its own.
    """
    probe_pool = ledger.PROBE_POOL_PREFIX + node
    rows = await change.connection.fetch(_PENDING_GUESTS_SQL, after_key, probe_pool)
    if not rows:
        return None
    guests = [_guest_decoder.decode(row["guest"]) for row in rows]
    requested_hosts = {row["requested_host"] for row in rows}
    capacity = await ledger.load_capacity(
        change, guests, None if None in requested_hosts else requested_hosts
    )
    placements = {}
    for row, guest in zip(rows, guests, strict=True):
        candidates = [row["requested_host"]] if row["requested_host"] else responsive_hosts
        if guest.pool == probe_pool and (requested := capacity.hosts.get(row["requested_host"])):
            guest = msgspec.structs.replace(guest, pool=requested.pool, memory_mib=0)
        if host := capacity.claim_best_host(guest, candidates):
            placements[guest.guest_id] = host
    if placements:
        guest_ids = list(placements)
        await change.connection.execute(_ASSIGN_HOSTS_SQL, guest_ids, list(placements.values()))
        await ledger.update_routes(change, guest_ids)
        change.notified_hosts.update(placements.values())
    return rows[-1]["key"] if len(rows) == BATCH_SIZE else None


async def release_deleted_resources(change: LedgerChange, responsive_hosts: list[str]) -> None:
    """Forget deleted guests that have no host, and have a host erase each deleted volume."""
    rows = await change.connection.fetch("SELECT id FROM guests WHERE host IS NULL AND deleted")
    await ledger.delete_guests(change, [row["id"] for row in rows])
    if responsive_hosts:
        rows = await change.connection.fetch(_ASSIGN_VOLUMES_SQL, responsive_hosts)
        change.notified_hosts.update(row["erasing_host"] for row in rows)
