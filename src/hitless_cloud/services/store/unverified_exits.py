"""Defers the exit of a guest from before lost commits, while another host may run it.

Those commits may have held its migration, which its first host then reports as an exit. Tenants
take `exited` for final.
"""

import uuid
from collections.abc import Sequence

from hitless_cloud.services.store.migrations import edit_migrations
from hitless_cloud.services.store.transactions import LedgerChange
from hitless_cloud.services.store.unverified_volumes import (
    REPORTED_VOLUME_IDS_SQL,
    UNREPORTED_HOSTS_SQL,
    build_unverified_sql,
)

_DEFER_SQL = """
INSERT INTO unverified_exits
SELECT id, host FROM guests JOIN unnest($1::text[], $2::uuid[]) r (host, id) USING (host, id)
WHERE state = 'running' ON CONFLICT (id) DO UPDATE SET host = excluded.host
RETURNING host"""
# The source of a lost migration never learns its end, and keeps reporting the guest as departed.
# That counts as an exit only while another host reports the volume, and so can claim the guest.
_DEFER_DEPARTURES_SQL = f"""
INSERT INTO unverified_exits
SELECT id, host FROM guests g JOIN unnest($1::text[], $2::uuid[]) r (host, id) USING (host, id)
WHERE state = 'running' AND migration_id IS NULL AND {build_unverified_sql("g.volume_id")}
  AND volume_id = ANY ({REPORTED_VOLUME_IDS_SQL})
ON CONFLICT (id) DO UPDATE SET host = excluded.host
RETURNING host"""

# Such a row would end its guest after a migration back to that host.
_DISCARD_MOVED_SQL = """
DELETE FROM unverified_exits e
WHERE NOT EXISTS (SELECT FROM guests g WHERE (g.id, g.host) = (e.id, e.host))"""

# Also selects the exit of a guest that has moved since, which is then only deleted.
_VERIFIED_EXITS = f"""unverified_exits e WHERE NOT EXISTS (
    SELECT FROM guests g
    WHERE (g.id, g.host) = (e.id, e.host) AND {build_unverified_sql("g.volume_id")}
      AND (EXISTS ({UNREPORTED_HOSTS_SQL}) OR g.volume_id = ANY ({REPORTED_VOLUME_IDS_SQL})))"""
HAS_VERIFIED_EXITS_SQL = f"EXISTS (SELECT FROM {_VERIFIED_EXITS})"
_CONFIRM_SQL = f"""
WITH confirmed AS (DELETE FROM {_VERIFIED_EXITS} RETURNING id, host)
UPDATE guests g SET state = 'exited' FROM confirmed
WHERE (g.id, g.host) = (confirmed.id, confirmed.host) AND state = 'running'
RETURNING g.host, g.spare_host, g.migration_id"""
_RECORD_VERIFIED_SQL = """
UPDATE guests g SET state = 'exited' FROM unnest($1::text[], $2::uuid[]) r (host, id)
WHERE (g.id, g.host) = (r.id, r.host) AND state = 'running'
RETURNING g.host, g.spare_host, g.migration_id"""


async def defer_exits(change: LedgerChange, guests: Sequence[tuple[str, uuid.UUID]]) -> None:
    """Each of `guests` is the reporting host and the guest's ID."""
    await _defer_guests(change, _DEFER_SQL, guests)


async def defer_departures(change: LedgerChange, guests: Sequence[tuple[str, uuid.UUID]]) -> None:
    """Like `defer_exits`, for guests that have left their host without a listed migration."""
    await _defer_guests(change, _DEFER_DEPARTURES_SQL, guests)


async def list_deferred_guest_ids(change: LedgerChange) -> set[uuid.UUID]:
    """A transaction that shares the ledger's lock locks these guests before `confirm_exits`."""
    return {row[0] for row in await change.connection.fetch("SELECT id FROM unverified_exits")}


async def discard_moved_exits(change: LedgerChange) -> None:
    await change.connection.execute(_DISCARD_MOVED_SQL)


async def confirm_exits(change: LedgerChange) -> None:
    await _end_guests(change, _CONFIRM_SQL)


async def record_verified_exits(
    change: LedgerChange, guests: Sequence[tuple[str, uuid.UUID]]
) -> None:
    """Like `defer_exits`, for guests whose end the host has seen, and so no other one runs."""
    await _end_guests(change, _RECORD_VERIFIED_SQL, *map(list, zip(*guests, strict=True)))


async def _defer_guests(
    change: LedgerChange, sql: str, guests: Sequence[tuple[str, uuid.UUID]]
) -> None:
    rows = await change.connection.fetch(sql, *map(list, zip(*guests, strict=True)))
    change.changed_hosts.update(row["host"] for row in rows)  # The guests' claims have ended.


async def _end_guests(change: LedgerChange, sql: str, *arguments: object) -> None:
    rows = await change.connection.fetch(sql, *arguments)
    for host, spare_host, _ in rows:
        change.notified_hosts.add(host)
        change.changed_hosts.add(spare_host)
    # A planner never starts the migration of an exited guest, whose claim would then stay.
    if migration_ids := [row["migration_id"] for row in rows if row["migration_id"]]:
        async with edit_migrations(change, migration_ids) as migrations:
            for migration in migrations.values():
                if migration.phase == "reserved":
                    migration.request_abort("cancelled", "the guest has exited")
