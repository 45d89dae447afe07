"""Stores the transitions of migrations, and their effects on guests and routes."""

import contextlib
import dataclasses
from collections.abc import AsyncIterator, Iterable, Sequence

from hitless_cloud.services.messages import MigrationReport
from hitless_cloud.services.store.migration_state import UNROUTED, MigrationRow
from hitless_cloud.services.store.routes import CONFIRMED_REVISION_SQL
from hitless_cloud.services.store.transactions import LedgerChange

_FIELD_NAMES = [field.name for field in dataclasses.fields(MigrationRow)]
_STATE_NAMES = _FIELD_NAMES[_FIELD_NAMES.index("phase") :]
SELECT_MIGRATIONS_SQL = (
    f"SELECT {', '.join(_FIELD_NAMES).replace('guest_id', 'guest_id::text')} FROM migrations"
)

# Until this holds, the route names the source, whose rules filter what it forwards.
_HAS_SOURCE_RULES = """CASE WHEN host = destination
    THEN applied_rules_revision >= spare_applied_rules_revision
    ELSE spare_applied_rules_revision >= applied_rules_revision END"""

# Both tables are locked, because only a locked row is reread after the wait for a lock.
_LOCK_SQL = f"""
WITH g AS MATERIALIZED (
    SELECT id, host, state, deleted, migratable, applied_rules_revision,
        spare_applied_rules_revision
    FROM guests WHERE id = ANY (ARRAY(SELECT guest_id FROM migrations WHERE NOT finished AND {{}}))
    ORDER BY id FOR NO KEY UPDATE)
SELECT m.*, deleted, state = 'running' AND migratable AND NOT deleted, {_HAS_SOURCE_RULES},
    {CONFIRMED_REVISION_SQL}
FROM g, LATERAL ({SELECT_MIGRATIONS_SQL} WHERE guest_id = g.id AND NOT finished FOR NO KEY UPDATE) m
"""

# $2 is whether the migration has finished, and $3 whether it has just switched. An exit that the
# source has reported, and that is still deferred, was this migration.
_ASSIGNMENTS = ", ".join(f"{name} = ${index}" for index, name in enumerate(_STATE_NAMES, start=4))
_SAVE_SQL = f"""
WITH saved AS (
    UPDATE migrations SET finished = $2, {_ASSIGNMENTS} WHERE id = $1 RETURNING guest_id),
cancelled AS (DELETE FROM unverified_exits WHERE $3 AND id = (TABLE saved))
UPDATE guests SET
    host = CASE WHEN $3 THEN spare_host ELSE host END,
    spare_host = CASE WHEN NOT $2 THEN host END,
    applied_rules_revision =
        CASE WHEN $3 THEN spare_applied_rules_revision ELSE applied_rules_revision END,
    spare_applied_rules_revision = CASE WHEN $2 THEN 0 ELSE applied_rules_revision END,
    state = CASE WHEN $3 THEN 'running' ELSE state END,
    migration_id = CASE WHEN NOT $2 THEN migration_id END
WHERE ($2 OR $3) AND id = (TABLE saved)"""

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


@contextlib.asynccontextmanager
async def edit_migration(
    change: LedgerChange, migration_id: str
) -> AsyncIterator[LockedMigration | None]:
    """Yield the unfinished migration `migration_id`, if any, and store what the block changed."""
    async with edit_migrations(change, [migration_id]) as migrations:
        yield migrations.get(migration_id)


def edit_migrations(
    change: LedgerChange, migration_ids: Iterable[str]
) -> contextlib.AbstractAsyncContextManager[dict[str, LockedMigration]]:
    """Like `edit_migration`, for the unfinished ones among `migration_ids`. Locks their guests."""
    # The subquery hides the array's length, for which PostgreSQL would plan each call again.
    return _edit_migrations(change, "id = ANY ((SELECT $1::text[])::text[])", list(migration_ids))


async def apply_reports(
    change: LedgerChange, reports: Sequence[tuple[str, MigrationReport, bool]]
) -> None:
    """Apply each host's report, in order. The third item is `has_exited`."""
    migration_ids = [report.migration_id for _, report, _ in reports]
    async with edit_migrations(change, migration_ids) as migrations:
        for host, report, has_exited in reports:
            if (migration := migrations.get(report.migration_id)) and not migration.finished:
                migration.apply_report(host, report, has_exited=has_exited)


async def cancel_reservations(change: LedgerChange, detail: str) -> None:
    """Abort every migration that has not started."""
    async with _edit_migrations(change, "phase = 'reserved'") as migrations:
        for migration in migrations.values():
            migration.request_abort("cancelled", detail)


async def advance_due_migrations(change: LedgerChange) -> None:
    """Move the routes that waited for a destination's rules, and complete the confirmed ones."""
    async with _edit_migrations(change, _IS_DUE):
        pass


@contextlib.asynccontextmanager
async def _edit_migrations(
    change: LedgerChange, condition_sql: str, *arguments: object
) -> AsyncIterator[dict[str, LockedMigration]]:
    """Takes one round trip to read and one to write, for any number of rows."""
    rows = await change.connection.fetch(_LOCK_SQL.format(condition_sql), *arguments)
    migrations = {row["id"]: LockedMigration(*row) for row in rows}
    yield migrations
    saved_values = []
    for row in rows:
        previous, migration = LockedMigration(*row), migrations[row["id"]]
        if has_switched := migration.phase == "switched" != previous.phase:
            migration.route_revision = UNROUTED
        if migration.follow_route():
            change.routed_guest_ids.add(migration.guest_id)
            change.routed_migration_ids.add(migration.id)
        if migration != previous:
            state = (getattr(migration, name) for name in _STATE_NAMES)
            saved_values.append([migration.id, migration.finished, has_switched, *state])
        if migration.phase != previous.phase or migration.finished:
            # No agent has seen a reservation that ends as one.
            is_hidden = (
                previous.phase == "reserved" and migration.finished and previous.is_guest_movable
            )
            hosts = change.changed_hosts if is_hidden else change.notified_hosts
            hosts.update((migration.source, migration.destination))
    if saved_values:
        await change.connection.executemany(_SAVE_SQL, saved_values)
