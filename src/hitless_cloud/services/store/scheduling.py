"""The scheduler's transactions."""

import collections
import time
from collections.abc import Iterable, Mapping, Sequence
from typing import NamedTuple

import asyncpg
import msgspec

from hitless.database.client import Connection
from hitless.placement.model import Guest, Host
from hitless_cloud.services.limits import MAX_GUESTS_PER_HOST
from hitless_cloud.services.store import history, ledger, migrations, operations, routes
from hitless_cloud.services.store.ledger import LedgerChange
from hitless_cloud.services.store.unverified_volumes import build_unverified_sql

BATCH_SIZE = 200  # Bounds how long one transaction holds the ledger's lock.
SLOW_START_S = 5.0  # A host with a longer start gets only the guests that fit nowhere else.
SLOW_HOST_TIMEOUT_S = 60.0  # Outlasts that start, so that its guest is placed on another host.
# The query reads every member. This keeps its share of a CPU constant: 1 s at 4,000 hosts.
_RESPONSIVE_TTL_S_PER_HOST = 0.00025

_UNASSIGNED_VOLUMES = """volumes WHERE deleted
    AND (erasing_host IS NULL OR erasing_host IN (SELECT name FROM nodes WHERE removed))"""

HAS_WORK_SQL = f"""
SELECT EXISTS (SELECT FROM guests WHERE host IS NULL AND (state = 'pending' OR deleted))
    OR EXISTS (SELECT FROM guests WHERE {routes.NEWLY_ROUTED_SQL})
    OR EXISTS (SELECT FROM {_UNASSIGNED_VOLUMES})
    OR {migrations.HAS_DUE_MIGRATIONS_SQL}"""

STARTING_GUESTS_SQL = """
SELECT id, host FROM guests WHERE state = 'starting' AND unrouted_since IS NULL AND NOT deleted"""

_PENDING_GUESTS_SQL = f"""
SELECT g.key, g.tenant, g.requested_host, {ledger.GUEST_JSON} AS guest FROM (
    SELECT * FROM guests g WHERE host IS NULL AND state = 'pending' AND NOT deleted AND key > $1
    AND (NOT {ledger.IS_PROBE} OR pool = $2) AND NOT {build_unverified_sql("g.volume_id")}
    ORDER BY key LIMIT {BATCH_SIZE}
) g"""

_GUEST_COUNTS_SQL = """
SELECT tenant, host, count(*) FROM guests
WHERE tenant = ANY ($1) AND host IS NOT NULL AND state <> 'exited' AND NOT deleted GROUP BY 1, 2"""

_STILL_PENDING_SQL = f"""
SELECT id::text FROM guests
WHERE id = ANY ($1) AND host IS NULL AND state = 'pending' AND NOT deleted
  AND NOT {history.IS_RECOVERING_SQL} AND NOT {build_unverified_sql("guests.volume_id")}"""

# Whether a guest of $1 is still pending, a resource needs cleanup, and a wait for routes is over.
REMAINING_WORK_SQL = f"""
SELECT EXISTS ({_STILL_PENDING_SQL}),
    EXISTS (SELECT FROM guests WHERE host IS NULL AND deleted)
        OR EXISTS (SELECT FROM {_UNASSIGNED_VOLUMES}),
    EXISTS (SELECT FROM guests WHERE {routes.NEWLY_ROUTED_SQL})
        OR {migrations.HAS_DUE_MIGRATIONS_SQL}"""

_ASSIGN_HOSTS_SQL = """
UPDATE guests SET host = placement.host, state = 'starting', unrouted_since = now()
FROM unnest($1::uuid[], $2::text[]) placement (id, host) WHERE guests.id = placement.id"""

_ASSIGN_VOLUMES_SQL = f"""
UPDATE volumes SET erasing_host = ($1::text[])[1 + floor(random() * cardinality($1))]
WHERE id IN (SELECT id FROM {_UNASSIGNED_VOLUMES} LIMIT {BATCH_SIZE}) RETURNING erasing_host"""

_guest_decoder = msgspec.json.Decoder(Guest)


class PendingGuest(NamedTuple):
    key: int
    tenant: str
    requested_host: str | None
    guest: Guest


class FleetView:
    """A scheduler's cache, from which it proposes hosts without the ledger's lock."""

    def __init__(self) -> None:
        self.responsive_hosts: list[str] = []
        self._responsive_until = 0.0
        self._hosts: dict[str, Host] = {}  # Without their guests.
        self._free_slots: dict[str, int] = {}
        self._start_times: dict[tuple[object, str], float] = {}  # By guest ID and host.
        self._slow_until: dict[str, float] = {}  # By host.
        self._guest_counts: dict[str, collections.Counter[str]] = {}  # By tenant and host.

    def record_starting_guests(self, rows: Iterable[asyncpg.Record]) -> None:
        """Takes the rows of `STARTING_GUESTS_SQL`."""
        now, keys = time.monotonic(), [(row[0], row[1]) for row in rows]
        self._start_times = {key: self._start_times.get(key, now) for key in keys}
        for (_, host), since in self._start_times.items():
            if now - since >= SLOW_START_S:
                self._slow_until[host] = now + SLOW_HOST_TIMEOUT_S

    async def refresh_responsive_hosts(self, connection: Connection) -> None:
        if time.monotonic() >= self._responsive_until:
            self.responsive_hosts = await ledger.list_responsive_hosts(connection)
            self._responsive_until = (
                time.monotonic() + len(self.responsive_hosts) * _RESPONSIVE_TTL_S_PER_HOST
            )

    async def load_capacity(
        self, connection: Connection, pending: Sequence[PendingGuest]
    ) -> ledger.Capacity:
        revisions = {name: host.revision for name, host in self._hosts.items()}
        changes = await operations.list_hosts(connection, revisions, with_guests=False)
        if changes:
            self._free_slots |= await ledger.count_free_slots(connection, changes)
        self._hosts = {name: host for name, host in (self._hosts | changes).items() if host}
        self._guest_counts = {item.tenant: collections.Counter() for item in pending}
        for tenant, host, count in await connection.fetch(
            _GUEST_COUNTS_SQL, list(self._guest_counts)
        ):
            self._guest_counts[tenant][host] = count
        guests = [item.guest for item in pending]
        group_hosts = await ledger.load_relevant_hosts(connection, guests, ())
        return ledger.Capacity([*self._hosts.values(), *group_hosts], self._free_slots)

    def propose_hosts(
        self, capacity: ledger.Capacity, pending: Sequence[PendingGuest]
    ) -> dict[Guest, str]:
        """A guest that fits nowhere stays pending, and does not hold up those behind it."""
        proposals = {}
        now = time.monotonic()
        slow_hosts = {host for host, deadline in self._slow_until.items() if now < deadline}
        tiers = [
            [host for host in self.responsive_hosts if (host in slow_hosts) == is_slow]
            for is_slow in (False, True)
        ]
        unplaceable: set[tuple[object, ...]] = set()  # Claims only reduce the capacity.
        for _, tenant, requested_host, guest in pending:
            is_probe = guest.pool.startswith(ledger.PROBE_POOL_PREFIX)
            if is_probe and (requested := capacity.hosts.get(requested_host or "")):
                guest = msgspec.structs.replace(guest, pool=requested.pool, memory_mib=0)
            demand = (tenant, guest.memory_mib, guest.pool, guest.group_id, requested_host)
            if demand in unplaceable:
                continue
            counts = self._guest_counts[tenant]
            open_tiers = (
                [key for key in tier if counts[key] < MAX_GUESTS_PER_HOST] for tier in tiers
            )
            for candidates in [[requested_host]] if requested_host else open_tiers:
                if host := capacity.claim_best_host(guest, candidates):
                    proposals[guest] = host
                    counts[host] += 1
                    break
            else:
                unplaceable.add(demand)
        return proposals


async def list_pending_guests(
    connection: Connection, after_key: int, node: str
) -> list[PendingGuest]:
    """Return one batch in order of arrival. Of the probe guests, only those of `node`."""
    rows = await connection.fetch(_PENDING_GUESTS_SQL, after_key, ledger.PROBE_POOL_PREFIX + node)
    return [
        PendingGuest(key, tenant, host, _guest_decoder.decode(guest))
        for key, tenant, host, guest in rows
    ]


async def place_guests(change: LedgerChange, proposals: Mapping[Guest, str]) -> bool:
    """Place each guest that is still pending. Return False if the ledger refused some proposal."""
    if not proposals:
        return True
    connection = change.connection
    rows = await connection.fetch(_STILL_PENDING_SQL, [guest.guest_id for guest in proposals])
    pending_ids = {row[0] for row in rows}
    proposals = {guest: host for guest, host in proposals.items() if guest.guest_id in pending_ids}
    hosts = await ledger.load_relevant_hosts(connection, proposals, proposals.values())
    free_slots = await ledger.count_free_slots(connection, proposals.values())
    capacity = ledger.Capacity(hosts, free_slots)
    placements = {
        guest.guest_id: host
        for guest, host in proposals.items()
        if capacity.claim_best_host(guest, [host])
    }
    if placements:
        guest_ids = list(placements)
        await connection.execute(_ASSIGN_HOSTS_SQL, guest_ids, list(placements.values()))
        await ledger.update_routes(change, guest_ids)
        change.notified_hosts.update(placements.values())
    return len(placements) == len(proposals)


async def release_deleted_resources(change: LedgerChange, responsive_hosts: list[str]) -> None:
    """Forget deleted guests that have no host, and have a host erase each deleted volume."""
    rows = await change.connection.fetch("SELECT id FROM guests WHERE host IS NULL AND deleted")
    await ledger.delete_guests(change, [row["id"] for row in rows])
    if responsive_hosts:
        rows = await change.connection.fetch(_ASSIGN_VOLUMES_SQL, responsive_hosts)
        change.notified_hosts.update(row["erasing_host"] for row in rows)
