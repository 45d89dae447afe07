"""The cloud-state operations of the orchestrator's driver. Each is idempotent.

Call one changing operation in a transaction, and before any write to `nodes`: the ledger's lock
comes first in the lock order. Reading operations take no lock.
"""

from collections.abc import Collection, Mapping, Sequence
from typing import Literal, Protocol

import msgspec

from hitless.database.client import Connection
from hitless.placement.model import Guest, Host
from hitless_cloud.services.store import ledger, migrations
from hitless_cloud.services.store.ledger import LEDGER_CHANNEL, LedgerChange, change_ledger
from hitless_cloud.services.store.migrations import MigrationRow, edit_migration, edit_migrations

CHANGE_CHANNEL = LEDGER_CHANNEL  # Notified when a host or a migration's phase changes.
MigrationLimits = dict[str, tuple[float, float]]  # link_mib_per_s and max_throttle_ratio, by ID.


class Move(Protocol):
    @property
    def migration_id(self) -> str: ...
    @property
    def guest_id(self) -> str: ...
    @property
    def source(self) -> str: ...
    @property
    def destination(self) -> str: ...


SET_CORDON_SQL = f"SELECT set_cordon({ledger.LEDGER_LOCK_KEY}, $1, $2, $3, $4)"
# Takes the parameters of HOSTS_SQL, and the cordon's owner. The statement's snapshot predates the
# ledger's lock, so its description of the host holds only if the revision has not changed since.
CORDON_AND_DESCRIBE_SQL = f"""
SELECT json_build_array(
    set_cordon({ledger.LEDGER_LOCK_KEY}, ($1::text[])[1], $3, true, NULL), ({ledger.HOSTS_SQL}))"""

_MOVABLE_GUESTS_SQL = f"""
SELECT g.id::text, g.host, {ledger.GUEST_JSON} FROM guests g
WHERE id = ANY ($1) AND state = 'running' AND NOT deleted AND migration_id IS NULL"""

_CLOSED_RACKS_SQL = """
SELECT moved.id::text, n.name, ARRAY(SELECT name FROM nodes WHERE role = 'host' AND rack = n.rack)
FROM guests moved JOIN groups ON groups.id = moved.group_id AND scope = 'rack'
JOIN guests g ON g.group_id = moved.group_id AND g.id <> moved.id
JOIN nodes n ON n.name IN (g.host, g.spare_host) AND n.removed
WHERE moved.id = ANY ($1) AND (g.state <> 'exited' OR g.migration_id IS NOT NULL)"""

_IMMOVABLE_SQL = """
SELECT id::text, deleted OR state <> 'running' OR NOT migratable FROM guests WHERE id = ANY ($1)
FOR NO KEY UPDATE"""

_INSERT_MIGRATION_SQL = """
WITH claim AS (UPDATE guests SET spare_host = $4, migration_id = $1 WHERE id = $2)
INSERT INTO migrations (id, guest_id, source, destination) VALUES ($1, $2, $3, $4)"""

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


def decode_cordoned_host(content: str, owner: str) -> Host | None:
    """Return the host after CORDON_AND_DESCRIBE_SQL, or None unless only that has changed it."""
    revision, host = msgspec.json.decode(content, type=tuple[int | None, Host | None])
    if host is None or owner in host.cordons or revision != host.revision + 1:
        return None
    return msgspec.structs.replace(host, cordons=(*host.cordons, owner), revision=revision)


async def set_preferred(connection: Connection, hosts: Collection[str]) -> None:
    async with change_ledger(connection) as change:
        rows = await connection.fetch(
            "UPDATE node_state SET preferred = NOT preferred WHERE name IN ("
            " SELECT name FROM node_state WHERE preferred <> (name = ANY ($1))"
            " ORDER BY name FOR NO KEY UPDATE) RETURNING name",
            list(hosts),
        )
        change.changed_hosts.update(row["name"] for row in rows)


async def get_host(connection: Connection, name: str) -> Host | None:
    return next(iter(await ledger.load_hosts(connection, [name])), None)


async def list_hosts(
    connection: Connection, known_revisions: Mapping[str, int], *, with_guests: bool = True
) -> dict[str, Host | None]:
    """Return the hosts that differ from `known_revisions`; None for a removed host."""
    content = await connection.fetchval(
        "SELECT json_object_agg(name, ledger_revision) FROM nodes JOIN node_state USING (name)"
        " WHERE role = 'host' AND NOT removed"
    )
    revisions = msgspec.json.decode(content or "{}", type=dict[str, int])
    hosts: dict[str, Host | None] = dict.fromkeys(known_revisions.keys() - revisions.keys())
    if changed := [name for name in revisions if revisions[name] != known_revisions.get(name)]:
        loaded = await ledger.load_hosts(connection, changed, None if with_guests else ())
        hosts.update((host.name, host) for host in loaded)
    return hosts


async def reserve(
    connection: Connection, moves: Sequence[Move], *, cordon: str | None, owner: str
) -> bool:
    """Claim every destination and cordon the host `cordon`, or change nothing and return False."""
    async with change_ledger(connection) as change:
        sql = "SELECT id FROM migrations WHERE id = ANY ($1)"
        rows = await connection.fetch(sql, [move.migration_id for move in moves])
        recorded_ids = {row["id"] for row in rows}
        new_moves = [move for move in moves if move.migration_id not in recorded_ids]
        if cordon is not None and await _has_incoming_guests(connection, cordon, new_moves):
            return False
        if not await _can_reserve(change, new_moves):
            return False
        await connection.executemany(
            _INSERT_MIGRATION_SQL,
            [
                (move.migration_id, move.guest_id, move.source, move.destination)
                for move in new_moves
            ],
        )
        for move in new_moves:
            change.changed_hosts |= {move.source, move.destination}
    if cordon is not None:
        await connection.execute(SET_CORDON_SQL, cordon, owner, True, None)
    return True


async def explain_refused_moves(
    connection: Connection, moves: Sequence[Move]
) -> list[tuple[str, frozenset[str], str]]:
    """Return a guest, the hosts closed to it and why, for each cause that `list_hosts` hides."""
    unregistered = await _find_unregistered_hosts(connection, {move.destination for move in moves})
    refusals = [
        (move.guest_id, frozenset([move.destination]), "one of its agents is not registered")
        for move in moves
        if move.destination in unregistered
    ]
    destinations = {move.guest_id: move.destination for move in moves}
    free_slots = await ledger.count_free_slots(connection, (move.destination for move in moves))
    for move in moves:
        free_slots[move.destination] -= 1
        if free_slots[move.destination] < 0:
            detail = "it would exceed the number of guests that one host may have"
            refusals.append((move.guest_id, frozenset([move.destination]), detail))
    for guest_id, removed_host, hosts in await connection.fetch(_CLOSED_RACKS_SQL, [*destinations]):
        if destinations[guest_id] in hosts:
            detail = (
                f"the removed host {removed_host} in its rack may still run a member of the group"
            )
            refusals.append((guest_id, frozenset(hosts), detail))
    return refusals


async def start_migrations(change: LedgerChange, limits: MigrationLimits) -> None:
    connection = change.connection
    async with edit_migrations(change, limits) as rows:
        guest_ids = [row.guest_id for row in rows.values()]
        is_immovable = {row[0]: row[1] for row in await connection.fetch(_IMMOVABLE_SQL, guest_ids)}
        for row in rows.values():
            if row.phase == "reserved" and is_immovable.get(row.guest_id):
                row.request_abort("cancelled", "the guest was deleted or pinned, or has exited")
            row.start(*limits[row.id])


async def cancel_migration(connection: Connection, migration_id: str) -> None:
    async with change_ledger(connection) as change, edit_migration(change, migration_id) as row:
        if row is not None:
            row.request_abort("cancelled")


async def list_migrations(
    connection: Connection, migration_ids: Collection[str] = ()
) -> list[MigrationRow]:
    """Return every unfinished migration, and those in `migration_ids`."""
    sql = f"{migrations.SELECT_MIGRATIONS_SQL} WHERE NOT finished OR id = ANY ($1) ORDER BY id"
    return [MigrationRow(*row) for row in await connection.fetch(sql, list(migration_ids))]


def get_migration_state(
    row: MigrationRow,
) -> Literal["reserved", "running", "completed", "aborted"]:
    if row.finished:
        return "completed" if row.phase == "completed" else "aborted"
    return "reserved" if row.phase == "reserved" else "running"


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
            await ledger.update_routes(change, [row["id"] for row in rows], withdraw=True)
        await connection.execute("UPDATE nodes SET removed = true WHERE name = $1", host)
        await migrations.complete_confirmed_migrations(change)  # If it was a network node.
        change.notified_hosts.add(host)
        return guest_ids


async def is_drained(connection: Connection, node: str) -> bool:
    """Return whether `node` is cordoned, holds no claim and carries no traffic."""
    return bool(await connection.fetchval(_IS_DRAINED_SQL, node))


async def _find_unregistered_hosts(connection: Connection, names: set[str]) -> set[str]:
    """Heartbeats are the planner's concern: after a failover, all of them are missing briefly."""
    return names.difference(
        await ledger.list_responsive_hosts(connection, names, ignores_heartbeats=True)
    )


async def _has_incoming_guests(connection: Connection, host: str, moves: Sequence[Move]) -> bool:
    sql = "SELECT EXISTS (SELECT FROM migrations WHERE NOT finished AND destination = $1)"
    return any(move.destination == host for move in moves) or await connection.fetchval(sql, host)


async def _can_reserve(change: LedgerChange, moves: Sequence[Move]) -> bool:
    rows = await change.connection.fetch(_MOVABLE_GUESTS_SQL, [move.guest_id for move in moves])
    sources = {guest_id: host for guest_id, host, _ in rows}
    guests = {guest_id: msgspec.json.decode(guest, type=Guest) for guest_id, _, guest in rows}
    if len(guests) < len(moves):  # A guest cannot move, or is listed twice.
        return False
    destinations = {move.destination for move in moves}
    if await _find_unregistered_hosts(change.connection, destinations):
        return False
    hosts = await ledger.load_relevant_hosts(change.connection, guests.values(), destinations)
    free_slots = await ledger.count_free_slots(change.connection, destinations)
    capacity = ledger.Capacity(hosts, free_slots)
    return all(
        sources[move.guest_id] == move.source != move.destination
        and guests[move.guest_id].migratable
        and capacity.claim_best_host(guests[move.guest_id], [move.destination])
        for move in moves
    )
