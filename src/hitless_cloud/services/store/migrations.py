"""Stores the transitions of migrations, and their effects on guests and routes."""

import contextlib
import copy
import dataclasses
from collections.abc import AsyncIterator, Iterable, Iterator, Mapping

import asyncpg

from hitless.database.connection import quote_array
from hitless_cloud.services.messages import MigrationReport
from hitless_cloud.services.store.migration_state import AHEAD_PHASES, UNROUTED, MigrationRow, Phase
from hitless_cloud.services.store.routes import CONFIRMED_REVISION_SQL
from hitless_cloud.services.store.transactions import LEDGER_CHANNEL, LedgerChange

_FIELD_NAMES = [field.name for field in dataclasses.fields(MigrationRow)]
_STATE_NAMES = _FIELD_NAMES[_FIELD_NAMES.index("phase") :]
SELECT_MIGRATIONS_SQL = (
    f"SELECT {', '.join(_FIELD_NAMES).replace('guest_id', 'guest_id::text')} FROM migrations"
)
AHEAD_PHASES_SQL = quote_array(AHEAD_PHASES)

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
UNREGISTERED_SQL = """ARRAY(
    SELECT sender FROM unnest((SELECT {}::text[])) sender
    WHERE sender IS NOT NULL AND (SELECT node FROM members WHERE incarnation = sender) IS NULL)"""
_LOCK_GUESTS_SQL = f"""
SELECT locked.*, {UNREGISTERED_SQL.format("$2")} AS unregistered
FROM (SELECT) _ LEFT JOIN ({_LOCK_SQL.format("SELECT $1::uuid[]")}) locked ON true"""
_MIGRATING_GUESTS_SQL = "SELECT ARRAY(SELECT guest_id FROM migrations WHERE NOT finished AND {})"

_SAVED_NAMES = ["id", "finished", *_STATE_NAMES]
_SQL_TYPES: dict[object, str] = {bool: "boolean", int: "bigint", float: "float8"}
_FIELD_TYPES = {field.name: field.type for field in dataclasses.fields(MigrationRow)}
_SAVED_TYPES = [
    _SQL_TYPES.get(_FIELD_TYPES.get(name, bool), "text") for name in ("has_switched", *_SAVED_NAMES)
]
_SAVED_ARRAYS = [f"(SELECT ${index}::{name}[])" for index, name in enumerate(_SAVED_TYPES, 1)]
# An exit that the source has reported, and that is still deferred, was this migration's switch.
_SAVE_SQL = f"""
WITH saved AS (
    UPDATE migrations m SET {", ".join(f"{name} = r.{name}" for name in _SAVED_NAMES[1:])}
    FROM unnest({", ".join(_SAVED_ARRAYS)})
        r (has_switched, {", ".join(_SAVED_NAMES)}) WHERE m.id = r.id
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

# The rows that `LockedMigration.follow_route` would change.
_IS_DUE = f"""phase = 'switched' AND (
    SELECT deleted OR CASE WHEN route_revision = {UNROUTED}
        THEN destination_finished OR {_HAS_SOURCE_RULES}
        ELSE route_revision <= {CONFIRMED_REVISION_SQL} END
    FROM guests WHERE id = guest_id)"""


def build_unfinished_exists_sql(condition_sql: str) -> str:
    """The order selects the partial index. With many open migrations, EXISTS would scan all."""
    return f"""((SELECT guest_id FROM migrations WHERE NOT finished AND {condition_sql}
        ORDER BY guest_id LIMIT 1) IS NOT NULL)"""


HAS_DUE_MIGRATIONS_SQL = build_unfinished_exists_sql(_IS_DUE)


@dataclasses.dataclass
class LockedMigration(MigrationRow):
    """A migration whose guest is locked, with the facts about that guest and about the routes."""

    is_guest_deleted: bool = False
    is_guest_movable: bool = False
    has_source_rules: bool = False  # The destination has applied the rules that the source has.
    confirmed_route_revision: int = -1

    def cancel_if_immovable(self) -> None:
        """Call before a start, since the guest may have changed after its reservation."""
        if (self.phase == "reserved" or self.is_ahead) and not self.is_guest_movable:
            self.request_abort("cancelled", "the guest was deleted or pinned, or has exited")

    def apply_report(self, host: str, report: MigrationReport, *, has_exited: bool = False) -> None:
        is_own_host = host in (self.source, self.destination)
        if self.is_guest_deleted and report.status == "aborted" and is_own_host:
            # Its source has destroyed it first, and takes its absence for a failure.
            self.request_abort("cancelled", "the guest was deleted")
        super().apply_report(host, report, has_exited=has_exited)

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


async def lock_guests(
    change: LedgerChange, guest_ids: Iterable[object], incarnations: Iterable[str | None] = ()
) -> tuple[list[asyncpg.Record], set[str]]:
    """Lock every guest that the transaction may change.

    Returns rows for `edit_locked`, and those of `incarnations` that are not registered.
    """
    rows = await change.connection.fetch(_LOCK_GUESTS_SQL, list(guest_ids), list(incarnations))
    return [row for row in rows if row["locked_id"]], set(rows[0]["unregistered"])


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
        await change.connection.prepare_calls()
        await change.connection.execute(sql)


@contextlib.asynccontextmanager
async def edit_migration(
    change: LedgerChange, migration_id: str
) -> AsyncIterator[LockedMigration | None]:
    async with edit_migrations(change, [migration_id]) as migrations:
        yield migrations.get(migration_id)


async def cancel_migrations(change: LedgerChange, phases: Iterable[Phase], detail: str) -> None:
    """Abort every migration that is in one of `phases`."""
    rows = await change.connection.fetch(
        "SELECT id FROM migrations WHERE NOT finished AND phase = ANY ($1)", list(phases)
    )
    async with edit_migrations(change, (row[0] for row in rows)) as migrations:
        for migration in migrations.values():
            migration.request_abort("cancelled", detail)


async def advance_due_migrations(change: LedgerChange) -> None:
    """Move the routes that waited for a destination's rules, and complete the confirmed ones.

    No later statement may use a migration or a guest.
    """
    with edit_locked(change, await _lock_matching(change, _IS_DUE)):
        pass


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


def _notify_hosts(
    change: LedgerChange, previous: LockedMigration, current: LockedMigration
) -> None:
    hosts = (current.source, current.destination)
    if previous.phase == "reserved" and current.finished and previous.is_guest_movable:
        change.changed_hosts.update(hosts)  # No agent has seen a reservation that ends as one.
        return
    change.guest_notified_hosts.update(hosts)
    if current.phase in ("completed", "aborted") and current.phase != previous.phase:
        change.notified_hosts.update(hosts)  # One port is deleted, and the other not incoming.
    elif previous.phase in ("reserved", "aborted"):  # Its port is new, or its abort overruled.
        change.notified_hosts.add(current.destination)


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
        if has_switched or migration.finished or migration.phase == "idle_ahead" != previous.phase:
            change.connection.commit_notifications.append((LEDGER_CHANNEL, [key]))
        if migration.phase != previous.phase or migration.finished:
            _notify_hosts(change, previous, migration)
    if not saved_values:
        return ""
    columns = zip(zip(*saved_values, strict=True), _SAVED_TYPES, strict=True)
    return change.connection.format_call(_SAVE_SQL, *(quote_array(*column) for column in columns))
