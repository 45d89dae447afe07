"""Reserves the destinations of migrations, and exchanges reservations for others."""

import dataclasses
from collections.abc import Collection, Sequence
from typing import NamedTuple, Protocol

import msgspec

from hitless.database.client import Connection
from hitless.database.connection import quote_array, quote_literal
from hitless.placement.model import Guest
from hitless_cloud.services.store import ledger, transactions
from hitless_cloud.services.store.migrations import edit_locked, lock_migrations
from hitless_cloud.services.store.transactions import HOST_LOCK_KEY_SQL, change_ledger


class Move(Protocol):
    @property
    def migration_id(self) -> str: ...
    @property
    def guest_id(self) -> str: ...
    @property
    def source(self) -> str: ...
    @property
    def destination(self) -> str: ...


class Reservation(NamedTuple):
    """A change that is applied wholly or not at all."""

    moves: Sequence[Move]
    released_ids: Collection[str] = ()  # Of the reservations that `moves` replace.
    cordon: str | None = None  # A host.
    owner: str = ""  # Of the cordon.


class _Claims(NamedTuple):
    """What a guest has claimed. The last two fields are None without a migration."""

    guest: Guest
    host: str
    is_running: bool
    destination: str | None
    migration_id: str | None


_LOCK_GUESTS_SQL = f"""
SELECT {ledger.GUEST_JSON}, host, state = 'running' AND NOT deleted, spare_host, migration_id
FROM guests g
WHERE id = ANY ($1::uuid[] || ARRAY(SELECT guest_id FROM migrations WHERE id = ANY ($2)))
ORDER BY id FOR NO KEY UPDATE"""

# The migrations $1, and the unfinished ones to the hosts $2.
_MIGRATIONS_SQL = """
SELECT id, phase, CASE WHEN NOT finished THEN destination END FROM migrations WHERE id = ANY ($1)
UNION SELECT id, phase, destination FROM migrations
WHERE cardinality($2::text[]) > 0 AND NOT finished AND destination = ANY ($2)"""

_CLOSED_RACKS_SQL = """
SELECT moved.id::text, n.name, ARRAY(SELECT name FROM nodes WHERE role = 'host' AND rack = n.rack)
FROM guests moved JOIN groups ON groups.id = moved.group_id AND scope = 'rack'
JOIN guests g ON g.group_id = moved.group_id AND g.id <> moved.id
JOIN nodes n ON n.name IN (g.host, g.spare_host) AND n.removed
WHERE moved.id = ANY ($1) AND (g.state <> 'exited' OR g.migration_id IS NOT NULL)"""

# A later reservation of the same transaction may have replaced one already.
_INSERT_MIGRATIONS_SQL = """
WITH moves AS (SELECT * FROM unnest({}) _ (id, guest_id, source, destination, is_replaced)),
claims AS (
    UPDATE guests SET spare_host = destination, migration_id = moves.id FROM moves
    WHERE guests.id = guest_id AND NOT is_replaced)
INSERT INTO migrations (id, guest_id, source, destination, phase, reason,
                        source_finished, destination_finished, finished)
SELECT id, guest_id, source, destination, CASE WHEN is_replaced THEN 'aborted' ELSE 'reserved' END,
    CASE WHEN is_replaced THEN 'cancelled' ELSE '' END, is_replaced, is_replaced, is_replaced
FROM moves"""

_guest_decoder = msgspec.json.Decoder(Guest)


@dataclasses.dataclass
class _Ledger:
    """The locked part of the ledger, after the reservations that have been accepted so far."""

    capacity: ledger.Capacity
    claims: dict[str, _Claims]  # By guest ID.
    phases: dict[str, str]  # By migration ID, of those that the reservations name.
    incoming: dict[str, str]  # The destination by migration ID, at least for the hosts to cordon.
    destinations: Collection[str]  # The hosts that are locked and registered.

    def copy(self) -> "_Ledger":
        return _Ledger(
            self.capacity.copy(),
            {**self.claims},
            {**self.phases},
            {**self.incoming},
            self.destinations,
        )

    def release_reservation(self, migration_id: str) -> bool:
        """Return False if the migration has started. An unknown or aborted one holds nothing."""
        phase = self.phases.get(migration_id, "aborted")
        claims = next(
            (item for item in self.claims.values() if item.migration_id == migration_id), None
        )
        if claims is None:
            return phase == "aborted"
        if phase != "reserved":
            return False
        self.capacity.release_claim(claims.guest, claims.destination or "")
        self.claims[claims.guest.guest_id] = claims._replace(destination=None, migration_id=None)
        self.phases[migration_id] = "aborted"
        self.incoming.pop(migration_id, None)
        return True

    def reserve_move(self, move: Move) -> bool:
        claims = self.claims.get(move.guest_id)
        if not (
            claims
            and claims.is_running
            and claims.guest.migratable
            and claims.migration_id is None
            and claims.host == move.source != move.destination
            and move.migration_id not in self.phases
            and move.destination in self.destinations
            and self.capacity.claim_host(claims.guest, move.destination)
        ):
            return False
        self.claims[move.guest_id] = claims._replace(
            destination=move.destination, migration_id=move.migration_id
        )
        self.phases[move.migration_id] = "reserved"
        self.incoming[move.migration_id] = move.destination
        return True

    def cordon_host(self, name: str, owner: str) -> bool:
        if host := self.capacity.hosts.get(name):
            cordons = (*host.cordons, owner)
            self.capacity.hosts[name] = msgspec.structs.replace(host, cordons=cordons)
        return name not in self.incoming.values()


async def apply_reservations(
    connection: Connection, reservations: Sequence[Reservation]
) -> list[bool]:
    """Apply each of `reservations` that the rules allow, in order, and return which those are.

    A repeated one succeeds again, and reserves nothing twice.
    """
    moves = [move for item in reservations for move in item.moves]
    cordons = {item.cordon for item in reservations if item.cordon is not None}
    destinations = {move.destination for move in moves}
    destinations -= await _find_unregistered_hosts(connection, destinations)
    lock_sql = transactions.format_claim_locks(
        cordons | destinations, (move.guest_id for move in moves)
    )
    async with change_ledger(connection, lock_sql) as change:
        state = await _load_ledger(connection, reservations, destinations, cordons)
        recorded_phases, results, new_moves = state.phases, [], list[Move]()
        for reservation in reservations:
            trial = state.copy()
            added = [move for move in reservation.moves if move.migration_id not in state.phases]
            results.append(is_accepted := _try_reservation(trial, reservation, added))
            if is_accepted:
                state = trial
                new_moves += added
        if released_ids := [
            key for key, phase in recorded_phases.items() if phase != state.phases[key]
        ]:
            with edit_locked(change, await lock_migrations(change, released_ids)) as released:
                for migration in released.values():
                    migration.request_abort("cancelled", "its reservation was exchanged")
        _insert_migrations_at_commit(change, new_moves, state.phases)
        accepted = [item for item, result in zip(reservations, results, strict=True) if result]
        new_cordons = {(item.cordon, item.owner) for item in accepted if item.cordon is not None}
        change.changed_hosts.update(name for name, _ in new_cordons)
    # After the revisions, which have locked these rows in the lock order.
    connection.commit_statements += [
        f"SELECT set_cordon({HOST_LOCK_KEY_SQL}, name, {quote_literal(owner)}, true, NULL)"
        f" FROM (SELECT {quote_literal(name)}::text) _ (name)"
        for name, owner in new_cordons
    ]
    return results


async def reserve(
    connection: Connection, moves: Sequence[Move], *, cordon: str | None, owner: str
) -> bool:
    """Claim every destination and cordon the host `cordon`, or change nothing and return False."""
    [is_reserved] = await apply_reservations(connection, [Reservation(moves, (), cordon, owner)])
    return is_reserved


def _try_reservation(state: _Ledger, reservation: Reservation, new_moves: Sequence[Move]) -> bool:
    return (
        all(map(state.release_reservation, reservation.released_ids))
        and all(map(state.reserve_move, new_moves))
        and (reservation.cordon is None or state.cordon_host(reservation.cordon, reservation.owner))
    )


async def _load_ledger(
    connection: Connection,
    reservations: Sequence[Reservation],
    destinations: Collection[str],
    cordons: Collection[str],
) -> _Ledger:
    moves = [move for item in reservations for move in item.moves]
    released_ids = [key for item in reservations for key in item.released_ids]
    rows = await connection.fetch(_LOCK_GUESTS_SQL, [move.guest_id for move in moves], released_ids)
    claims = [_Claims(_guest_decoder.decode(guest), *fields) for guest, *fields in rows]
    migration_ids = [*released_ids, *(move.migration_id for move in moves)]
    migrations = await connection.fetch(_MIGRATIONS_SQL, migration_ids, list(cordons))
    capacity = await ledger.load_capacity(connection, [item.guest for item in claims], destinations)
    return _Ledger(
        capacity,
        {item.guest.guest_id: item for item in claims},
        {key: phase for key, phase, _ in migrations},
        {key: destination for key, _, destination in migrations if destination},
        destinations,
    )


def _insert_migrations_at_commit(
    change: transactions.LedgerChange, moves: Sequence[Move], phases: dict[str, str]
) -> None:
    if not moves:
        return
    columns = [
        quote_array(move.migration_id for move in moves),
        quote_array((move.guest_id for move in moves), "uuid"),
        quote_array(move.source for move in moves),
        quote_array(move.destination for move in moves),
        quote_array((phases[move.migration_id] == "aborted" for move in moves), "boolean"),
    ]
    change.connection.commit_statements.append(_INSERT_MIGRATIONS_SQL.format(", ".join(columns)))
    change.changed_hosts.update(host for move in moves for host in (move.source, move.destination))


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
    free_slots = (await ledger.load_capacity(connection, (), {*destinations.values()})).free_slots
    for move in (move for move in moves if move.destination in free_slots):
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


async def _find_unregistered_hosts(connection: Connection, names: set[str]) -> set[str]:
    """Heartbeats are the planner's concern: after a failover, all of them are missing briefly."""
    return names.difference(
        await ledger.list_responsive_hosts(connection, names, ignores_heartbeats=True)
    )
