"""Stores the transitions of migrations, and their effects on guests and routes."""

import contextlib
import copy
import dataclasses
from collections.abc import AsyncIterator, Iterable, Iterator, Mapping

import asyncpg

from hitless.database.connection import quote_array
from hitless_cloud.services.store.migration_state import UNROUTED, MigrationRow
from hitless_cloud.services.store.routes import CONFIRMED_REVISION_SQL
from hitless_cloud.services.store.transactions import LEDGER_CHANNEL, LedgerChange

_FIELD_NAMES = [field.name for field in dataclasses.fields(MigrationRow)]
_STATE_NAMES = _FIELD_NAMES[_FIELD_NAMES.index("phase") :]
SELECT_MIGRATIONS_SQL = (
    f"SELECT {', '.join(_FIELD_NAMES).replace('guest_id', 'guest_id::text')} FROM migrations"
)

# Until this holds, the route names the source, whose rules filter what it forwards.
_HAS_SOURCE_RULES = """CASE WHEN host = destination
    THEN applied_rules_revision >= spare_applied_rules_revision
    ELSE spare_applied_rules_revision >= applied_rules_revision END"""

# Both tables are locked, because only a locked row is reread after the wait for a lock. The first
# columns are those of `LockedMigration`. The subquery hides the length of an array, for which
# PostgreSQL would plan each call again.
_LOCK_SQL = f"""
WITH g AS MATERIALIZED (
    SELECT id, host, state, deleted, migratable, applied_rules_revision,
        spare_applied_rules_revision, migration_id, dirty_mib_per_s, working_set_mib
    FROM guests WHERE id = ANY (({{}})::uuid[]) ORDER BY id FOR NO KEY UPDATE)
SELECT m.*, deleted, state = 'running' AND migratable AND NOT deleted, {_HAS_SOURCE_RULES},
    {CONFIRMED_REVISION_SQL}, g.id AS locked_id, state, dirty_mib_per_s, working_set_mib
FROM g LEFT JOIN LATERAL (
    {SELECT_MIGRATIONS_SQL} WHERE migration_id IS NOT NULL AND id = migration_id AND NOT finished
    FOR NO KEY UPDATE) m ON true"""
_MIGRATING_GUESTS_SQL = "SELECT ARRAY(SELECT guest_id FROM migrations WHERE NOT finished AND {})"

# An exit that the source has reported, and that is still deferred, was this migration's switch.
_SAVED_NAMES = ["id", "finished", *_STATE_NAMES]
_SAVE_SQL = f"""
WITH saved AS (
    UPDATE migrations m SET {", ".join(f"{name} = r.{name}" for name in _SAVED_NAMES[1:])}
    FROM unnest({{}}) r (has_switched, {", ".join(_SAVED_NAMES)}) WHERE m.id = r.id
    RETURNING guest_id, has_switched, r.finished
), cancelled AS (
    DELETE FROM unverified_exits WHERE id IN (SELECT guest_id FROM saved WHERE has_switched))
UPDATE guests SET
    host = CASE WHEN has_switched THEN spare_host ELSE host END,
    spare_host = CASE WHEN NOT finished THEN host END,
    applied_rules_revision =
        CASE WHEN has_switched THEN spare_applied_rules_revision ELSE applied_rules_revision END,
    spare_applied_rules_revision = CASE WHEN finished THEN 0 ELSE applied_rules_revision END,
    state = CASE WHEN has_switched THEN 'running' ELSE state END,
    migration_id = CASE WHEN NOT finished THEN migration_id END
FROM saved WHERE (finished OR has_switched) AND id = guest_id"""
_SQL_TYPES: dict[object, str] = {bool: "boolean", int: "bigint", float: "float8"}
_FIELD_TYPES = {field.name: field.type for field in dataclasses.fields(MigrationRow)}
_SAVED_TYPES = [_SQL_TYPES.get(_FIELD_TYPES.get(name, bool), "text") for name in _SAVED_NAMES]

# The rows that `LockedMigration.follow_route` would change.
_IS_DUE = f"""phase = 'switched' AND (
    SELECT deleted OR CASE WHEN route_revision = {UNROUTED}
        THEN destination_finished OR {_HAS_SOURCE_RULES}
        ELSE route_revision <= {CONFIRMED_REVISION_SQL} END
    FROM guests WHERE id = guest_id)"""
HAS_DUE_MIGRATIONS_SQL = f"EXISTS (SELECT FROM migrations WHERE NOT finished AND {_IS_DUE})"


@dataclasses.dataclass
class LockedMigration(MigrationRow):
    """A migration whose guest is locked, with the facts about that guest and about the routes."""

    is_guest_deleted: bool = False
    is_guest_movable: bool = False
    has_source_rules: bool = False  # The destination has applied the rules that the source has.
    confirmed_route_revision: int = -1

    def follow_route(self) -> bool:
        """Complete the migration once its route is confirmed. Return whether to move the route."""
        if self.phase != "switched":
            return False
        is_unrouted = self.route_revision == UNROUTED
        if is_unrouted and not (
            self.has_source_rules or self.destination_finished or self.is_guest_deleted
        ):
            return False
        # A deleted guest has no traffic that its source would have to forward.
        if self.is_guest_deleted or self.route_revision <= self.confirmed_route_revision:
            self.phase = "completed"
        return is_unrouted


_LOCKED_FIELD_COUNT = len(dataclasses.fields(LockedMigration))


async def lock_guests(change: LedgerChange, guest_ids: Iterable[object]) -> list[asyncpg.Record]:
    """Lock every guest that the transaction may change, and return rows for `edit_locked`."""
    return await change.connection.fetch(_LOCK_SQL.format("SELECT $1::uuid[]"), list(guest_ids))


async def lock_migrations(
    change: LedgerChange, migration_ids: Iterable[str]
) -> list[asyncpg.Record]:
    """Like `lock_guests`, for the guests of the unfinished ones among `migration_ids`."""
    ids = set(migration_ids)
    rows = await _lock_matching(change, "id = ANY ((SELECT $1::text[])::text[])", list(ids))
    return [row for row in rows if row["id"] in ids]


@contextlib.contextmanager
def edit_locked(
    change: LedgerChange, rows: Iterable[asyncpg.Record]
) -> Iterator[dict[str, LockedMigration]]:
    """Yield the migrations of `rows`, and send what the block changed with the COMMIT.

    So no statement may have changed them since they were read, and none may follow.
    """
    migrations = _decode_migrations(rows)
    previous = {key: copy.copy(migration) for key, migration in migrations.items()}
    yield migrations
    if sql := _record_transitions(change, previous, migrations):
        change.connection.commit_statements.append(sql)


@contextlib.asynccontextmanager
async def edit_migrations(
    change: LedgerChange, migration_ids: Iterable[str]
) -> AsyncIterator[dict[str, LockedMigration]]:
    """Yield the unfinished ones among `migration_ids`, and store at once what the block changed."""
    migrations = _decode_migrations(await lock_migrations(change, migration_ids))
    previous = {key: copy.copy(migration) for key, migration in migrations.items()}
    yield migrations
    if sql := _record_transitions(change, previous, migrations):
        await change.connection.execute(sql)


@contextlib.asynccontextmanager
async def edit_migration(
    change: LedgerChange, migration_id: str
) -> AsyncIterator[LockedMigration | None]:
    async with edit_migrations(change, [migration_id]) as migrations:
        yield migrations.get(migration_id)


async def cancel_reservations(change: LedgerChange, detail: str) -> None:
    """Abort every migration that has not started."""
    rows = await change.connection.fetch(
        "SELECT id FROM migrations WHERE NOT finished AND phase = 'reserved'"
    )
    async with edit_migrations(change, (row[0] for row in rows)) as migrations:
        for migration in migrations.values():
            migration.request_abort("cancelled", detail)


async def advance_due_migrations(change: LedgerChange) -> bool:
    """Move the routes that waited for a destination's rules, and complete the confirmed ones.

    Returns whether any was due. No later statement may use a migration or a guest.
    """
    with edit_locked(change, await _lock_matching(change, _IS_DUE)) as migrations:
        return bool(migrations)


async def _lock_matching(
    change: LedgerChange, condition_sql: str, *arguments: object
) -> list[asyncpg.Record]:
    sql = _LOCK_SQL.format(_MIGRATING_GUESTS_SQL.format(condition_sql))
    return await change.connection.fetch(sql, *arguments)


def _decode_migrations(rows: Iterable[asyncpg.Record]) -> dict[str, LockedMigration]:
    return {
        row["id"]: LockedMigration(*row[:_LOCKED_FIELD_COUNT])
        for row in rows
        if row["id"] is not None
    }


def _record_transitions(
    change: LedgerChange,
    previous_migrations: Mapping[str, LockedMigration],
    migrations: Mapping[str, LockedMigration],
) -> str:
    """Add their effects to `change`, and return the statement that saves the rows, if any."""
    saved_values = []
    for key, migration in migrations.items():
        previous = previous_migrations[key]
        if has_switched := migration.phase == "switched" != previous.phase:
            migration.route_revision = UNROUTED
        if migration.follow_route():
            change.routed_guest_ids.add(migration.guest_id)
            change.routed_migration_ids.add(key)
        if migration != previous:
            saved_values.append(
                [has_switched, *(getattr(migration, name) for name in _SAVED_NAMES)]
            )
        if has_switched or migration.finished:
            change.connection.commit_notifications.append((LEDGER_CHANNEL, [key]))
        if migration.phase != previous.phase or migration.finished:
            # No agent has seen a reservation that ends as one.
            is_hidden = (
                previous.phase == "reserved" and migration.finished and previous.is_guest_movable
            )
            hosts = change.changed_hosts if is_hidden else change.notified_hosts
            hosts.update((migration.source, migration.destination))
    if not saved_values:
        return ""
    columns = zip(zip(*saved_values, strict=True), ["boolean", *_SAVED_TYPES], strict=True)
    return _SAVE_SQL.format(", ".join(quote_array(*column) for column in columns))
