"""Records agents' reports, many in one transaction. A host can change only its own guests."""

import asyncio
import dataclasses
import uuid
from collections.abc import Mapping, Sequence

import asyncpg

from hitless.database.client import BARRIER_CALL, Database
from hitless_cloud.services.messages import (
    EventKind,
    GuestReport,
    MigrationReport,
    ReportGuests,
    ReportPorts,
    ReportRoutes,
)
from hitless_cloud.services.store import history, ledger, migrations, routes, unverified_exits
from hitless_cloud.services.store.group_commit import GroupCommitter
from hitless_cloud.services.store.transactions import LedgerChange, lock_guests

# A report can arrive after a later one, so a state only advances. `_record_exits` ends a
# running guest.
_GUEST_STATES_SQL = """
UPDATE guests g SET state = r.state
FROM unnest($1::text[], $2::uuid[], $3::text[]) r (host, id, state)
WHERE g.id = r.id AND g.host = r.host AND g.state NOT IN ('running', 'exited')
RETURNING g.host, g.spare_host"""

# A guest that was requested for its host, as each probe is, has no other one.
_WITHDRAW_STARTS_SQL = f"""
UPDATE guests g SET state = 'pending' FROM unnest($1::text[], $2::uuid[]) r (host, id)
WHERE g.id = r.id AND g.host = r.host AND state = 'starting' AND NOT deleted
  AND requested_host IS NULL AND NOT {ledger.IS_PROBE}
RETURNING g.host"""
_RELEASE_UNSTARTED_SQL = """
UPDATE guests g SET host = NULL, applied_rules_revision = 0
FROM unnest($1::text[], $2::uuid[]) r (host, id)
WHERE g.id = r.id AND g.host = r.host AND state = 'pending' RETURNING g.id, r.host"""

_DIRTY_RATES_SQL = """
UPDATE guests g SET dirty_mib_per_s = r.rate, working_set_mib = r.size
FROM unnest($1::text[], $2::uuid[], $3::float8[], $4::float8[]) r (host, id, rate, size)
WHERE g.id = r.id AND g.host = r.host
  AND (dirty_mib_per_s, working_set_mib) IS DISTINCT FROM (r.rate, r.size)
RETURNING g.host, g.spare_host"""

_DELETED_GUESTS_SQL = """
SELECT id FROM guests g JOIN unnest($1::text[], $2::uuid[]) r (host, id) USING (host, id)
WHERE deleted AND NOT EXISTS (
    SELECT FROM migrations WHERE id = g.migration_id AND phase <> 'reserved')"""

_ERASED_VOLUMES_SQL = """
DELETE FROM volumes WHERE id = ANY (ARRAY(
    SELECT id FROM volumes JOIN unnest($1::text[], $2::uuid[]) r (erasing_host, id)
        USING (erasing_host, id)
    ORDER BY id FOR UPDATE OF volumes))
RETURNING erasing_host"""

_APPLIED_RULES_SQL = """
UPDATE guests g SET
    applied_rules_revision = greatest(applied_rules_revision, r.on_host),
    spare_applied_rules_revision = greatest(spare_applied_rules_revision, r.on_spare_host)
FROM (
    SELECT id, max(revision) FILTER (WHERE node = host),
               max(revision) FILTER (WHERE node = spare_host)
    FROM unnest($1::text[], $2::uuid[], $3::bigint[]) r (node, id, revision) JOIN guests USING (id)
    WHERE revision <= rules_revision GROUP BY id
) r (id, on_host, on_spare_host)
WHERE g.id = r.id
  AND (r.on_host > applied_rules_revision OR r.on_spare_host > spare_applied_rules_revision)
RETURNING (SELECT id FROM migrations WHERE id = g.migration_id AND phase = 'switched')"""

# It needs no lock, as the revision only advances. It returns whether guests and migrations may wait
# for a route. Those that this report confirms have committed before the node saw their route.
_APPLIED_ROUTES_SQL = f"""
WITH recorded AS (
    UPDATE node_state SET applied_route_revision = $2
    WHERE name = $1 AND applied_route_revision < $2 AND $2 <= (SELECT revision FROM route_clock))
SELECT EXISTS (SELECT FROM guests WHERE unrouted_since IS NOT NULL),
    EXISTS (SELECT FROM migrations WHERE NOT finished AND phase = 'switched'), {BARRIER_CALL}"""

_CHANGES_GUESTS_SQL = """
SELECT FROM guests g
JOIN unnest($2::uuid[], $3::text[], $4::float8[], $5::float8[]) r (id, state, rate, size) USING (id)
WHERE host = $1 AND (g.state <> r.state OR (r.rate IS NOT NULL
    AND (dirty_mib_per_s, working_set_mib) IS DISTINCT FROM (r.rate, r.size))) LIMIT 1"""

_CHANGES_RULES_SQL = """
SELECT FROM guests JOIN unnest($2::uuid[], $3::bigint[]) r (id, revision) USING (id)
WHERE (host = $1 AND revision > applied_rules_revision)
   OR (spare_host = $1 AND revision > spare_applied_rules_revision) LIMIT 1"""

Report = ReportGuests | ReportPorts | ReportRoutes


@dataclasses.dataclass
class ReportBatch:
    guests: dict[tuple[str, uuid.UUID], GuestReport] = dataclasses.field(default_factory=dict)
    events: dict[tuple[str, uuid.UUID], EventKind] = dataclasses.field(default_factory=dict)
    migrations: list[tuple[str, MigrationReport, bool]] = dataclasses.field(default_factory=list)
    erased_volumes: list[tuple[str, uuid.UUID]] = dataclasses.field(default_factory=list)
    applied_rules: list[tuple[str, uuid.UUID, int]] = dataclasses.field(default_factory=list)

    def add_report(self, node: str, report: Report) -> None:
        """Raises ValueError, and adds nothing, for a report that could fail the whole batch."""
        match report:
            case ReportGuests():
                guests = {(node, _parse_guest_id(guest)): guest for guest in report.guests}
                events = {(node, uuid.UUID(event.guest_id)): event.kind for event in report.events}
                self.erased_volumes += [(node, uuid.UUID(id)) for id in report.erased_volume_ids]
                # A guest's latest report or event replaces the earlier ones.
                for key in guests:
                    self.events.pop(key, None)
                for key in events:
                    self.guests.pop(key, None)
                self.guests |= guests
                self.events |= events
                self.migrations += [
                    (node, migration, guest.state == "exited")
                    for guest in report.guests
                    if (migration := guest.migration)
                    and (migration.status != "copying" or migration.copied_mib)
                ]
            case ReportPorts():
                self.applied_rules += [
                    (node, uuid.UUID(guest_id), _check_revision(revision))
                    for guest_id, revision in report.applied_rules_revisions.items()
                ]
            case ReportRoutes():
                _check_revision(report.applied_revision)

    def list_events(self, *kinds: EventKind) -> list[tuple[str, uuid.UUID]]:
        """Return the host and the guest's ID of each event of `kinds`."""
        return [key for key, kind in self.events.items() if kind in kinds]


def _check_revision(revision: int) -> int:
    if not -1 <= revision < 1 << 63:
        raise ValueError(f"revision {revision} is out of range")
    return revision


def _parse_guest_id(report: GuestReport) -> uuid.UUID:
    migration = report.migration
    sizes = (report.dirty_mib_per_s, report.working_set_mib, migration and migration.copied_mib)
    if not all(0 <= (size or 0) < 1e12 for size in sizes):
        raise ValueError(f"guest {report.guest_id!r} reports sizes out of range: {sizes}")
    if migration is not None and "\0" in migration.migration_id:
        raise ValueError(f"migration_id {migration.migration_id!r} contains NUL")
    return uuid.UUID(report.guest_id)


async def is_already_recorded(database: Database, node: str, report: Report) -> bool:
    """Recognize a restarted agent's first report without a transaction or a lock.

    Raises ValueError for an invalid `report`.
    """
    batch = ReportBatch()
    batch.add_report(node, report)
    if batch == ReportBatch():
        return not isinstance(report, ReportRoutes)
    rows: list[tuple[object, ...]]
    if batch.applied_rules:
        sql, rows = _CHANGES_RULES_SQL, [row[1:] for row in batch.applied_rules]
    elif (
        batch.guests
        and not (batch.events or batch.migrations or batch.erased_volumes)
        and all(guest.state == "running" for guest in batch.guests.values())
    ):
        sql = _CHANGES_GUESTS_SQL
        rows = [
            (guest_id, guest.state, guest.dirty_mib_per_s, guest.working_set_mib)
            for (_, guest_id), guest in batch.guests.items()
        ]
    else:
        return False
    return not await database.fetch(sql, node, *map(list, zip(*rows, strict=True)))


class ReportRecorder:
    """Reports of one type that arrive during a commit share the next transaction."""

    def __init__(self, database: Database) -> None:
        self._database = database
        begin = database.transaction
        self._guests = GroupCommitter(begin, ReportBatch, _record_batch)
        self._ports = GroupCommitter(begin, ReportBatch, _record_batch)
        # These start after a route report's commit, so the last of several reports sees them all.
        self._route_waiters = (
            GroupCommitter(begin, object, lambda change, _: routes.mark_routed_guests(change)),
            GroupCommitter(
                begin, object, lambda change, _: migrations.advance_due_migrations(change)
            ),
        )

    async def record_report(self, node: str, report: Report) -> None:
        if isinstance(report, ReportRoutes):
            await self._record_routes(node, report.applied_revision)
        else:
            committer = self._ports if isinstance(report, ReportPorts) else self._guests
            await committer.commit_change(lambda batch: batch.add_report(node, report))

    async def _record_routes(self, node: str, revision: int) -> None:
        [row] = await self._database.execute_with_barrier(_APPLIED_ROUTES_SQL, node, revision)
        due = (committer for index, committer in enumerate(self._route_waiters) if row[index])
        await asyncio.gather(*(committer.commit_change(lambda _: None) for committer in due))


async def _record_batch(change: LedgerChange, batch: ReportBatch) -> None:
    guest_ids = {key[1] for key in (*batch.guests, *batch.events, *batch.applied_rules)}
    stored = {row["id"]: row for row in await lock_guests(change, guest_ids)}
    rule_rows = await _run_for_rows(change, _APPLIED_RULES_SQL, batch.applied_rules)
    if switched_ids := [row[0] for row in rule_rows if row[0]]:
        async with migrations.edit_migrations(change, switched_ids):
            pass  # Their routes may have waited for these rules.
    await _record_guests(change, batch, stored)
    await _record_exits(change, batch)
    await _record_failed_starts(change, batch)
    migration_ids = {row["migration_id"] for row in stored.values()}
    if reports := [item for item in batch.migrations if item[1].migration_id in migration_ids]:
        await migrations.apply_reports(change, reports)
    for row_hosts in await _run_for_rows(change, _ERASED_VOLUMES_SQL, batch.erased_volumes):
        change.notified_hosts.update(row_hosts)


async def _record_guests(
    change: LedgerChange,
    batch: ReportBatch,
    stored: Mapping[uuid.UUID, asyncpg.Record],
) -> None:
    """`stored` has the locked rows. A report that repeats them costs no statement."""
    guests = {key: guest for key, guest in batch.guests.items() if key[1] in stored}
    states = [
        (*key, guest.state)
        for key, guest in guests.items()
        if guest.state in ("running", "exited")
        if stored[key[1]]["state"] not in ("running", "exited")
    ]
    states += [(*key, "exited") for key in batch.list_events("ended")]
    for host, spare_host in await _run_for_rows(change, _GUEST_STATES_SQL, states):
        change.notified_hosts.add(host)
        change.changed_hosts.add(spare_host)
    rates = [
        (*key, guest.dirty_mib_per_s, guest.working_set_mib)
        for key, guest in guests.items()
        if guest.dirty_mib_per_s is not None and guest.state != "departed"
        if (guest.dirty_mib_per_s, guest.working_set_mib) != stored[key[1]][-2:]
    ]
    for row_hosts in await _run_for_rows(change, _DIRTY_RATES_SQL, rates):
        change.changed_hosts.update(row_hosts)
    deleted = [key for key, guest in guests.items() if guest.state == "deleted"]
    rows = await _run_for_rows(change, _DELETED_GUESTS_SQL, deleted)
    await ledger.delete_guests(change, [row[0] for row in rows])


async def _record_exits(change: LedgerChange, batch: ReportBatch) -> None:
    guests = batch.guests
    if ended := batch.list_events("ended"):
        await unverified_exits.record_verified_exits(change, ended)
    settled = {key: guest for key, guest in guests.items() if guest.migration is None}
    if departed := [key for key, guest in settled.items() if guest.state == "departed"]:
        await unverified_exits.defer_departures(change, departed)
    exited = [key for key, guest in guests.items() if guest.state == "exited"]
    if exited := exited + batch.list_events("absent"):
        await unverified_exits.defer_exits(change, exited)
        if not await change.connection.fetchval(f"SELECT {history.IS_RECOVERING_SQL}"):
            await unverified_exits.confirm_exits(change)


async def _record_failed_starts(change: LedgerChange, batch: ReportBatch) -> None:
    failed = batch.list_events("start_failed")
    for row_hosts in await _run_for_rows(change, _WITHDRAW_STARTS_SQL, failed):
        change.notified_hosts.update(row_hosts)
    unstarted = batch.list_events("not_started", "absent")
    if rows := await _run_for_rows(change, _RELEASE_UNSTARTED_SQL, unstarted):
        change.routed_guest_ids.update(row["id"] for row in rows)
        change.notified_hosts.update(row["host"] for row in rows)


async def _run_for_rows(
    change: LedgerChange, sql: str, rows: Sequence[tuple[object, ...]]
) -> list[asyncpg.Record]:
    """Run `sql` with one array parameter for each column of `rows`, unless there are none."""
    return await change.connection.fetch(sql, *map(list, zip(*rows, strict=True))) if rows else []
