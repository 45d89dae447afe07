"""Records agents' reports, many in one transaction. A host can change only its own guests.

The statement that takes a report's locks also verifies that its sender is registered.

A report names no placement, and an attempt that its sender has abandoned can arrive after the guest
was placed on that host again. An agent sends its guests' reports one at a time. So one that ends or
withdraws a placement counts only if that placement is unchanged since a time at which its sender
still waited for the reply (journal/bugs/delayed-report-ends-guest.md).
"""

import contextlib
import dataclasses
import uuid
from collections.abc import Awaitable, Callable, Mapping, Sequence
from typing import NamedTuple

import asyncpg

from hitless.database.client import UNCONFIRMED_COMMIT_CALL, Database
from hitless.rpc.batcher import Batcher
from hitless.rpc.tasks import TaskSet
from hitless_cloud.compat.gateway import REQUEST_QUEUE_TIMEOUT_S
from hitless_cloud.services.messages import (
    EventKind,
    GuestEvent,
    GuestReport,
    MigrationReport,
    ReportGuests,
    ReportPorts,
    ReportRoutes,
)
from hitless_cloud.services.store import history, ledger, migrations, routes, unverified_exits
from hitless_cloud.services.store.group_commit import GroupCommitter
from hitless_cloud.services.store.transactions import LEDGER_LOCK_KEY, LedgerChange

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

# One statement, so that it holds its locks only for its commit. A report that repeats the stored
# revisions takes none. Returns whether a route may have waited for these rules.
_APPLIED_RULES_SQL = f"""
WITH unregistered AS MATERIALIZED (
    SELECT {migrations.UNREGISTERED_SQL.format("$5")} AS incarnations
), reports AS MATERIALIZED (
    SELECT node, id, revision FROM unregistered, unnest(
        (SELECT $1::text[]), (SELECT $2::text[]), (SELECT $3::uuid[]), (SELECT $4::bigint[])
    ) r (node, sender, id, revision)
    WHERE (sender = ANY (incarnations)) IS NOT TRUE
), due AS MATERIALIZED (
    SELECT id FROM reports r WHERE (
        SELECT r.revision > CASE node WHEN host THEN applied_rules_revision
                                      WHEN spare_host THEN spare_applied_rules_revision END
        FROM guests WHERE id = r.id)
), locked AS MATERIALIZED (
    SELECT id, host, spare_host, rules_revision FROM guests WHERE id = ANY ((
        SELECT ARRAY(TABLE due) WHERE CASE WHEN EXISTS (TABLE due)
            THEN pg_advisory_xact_lock_shared({LEDGER_LOCK_KEY}) IS NOT NULL END)::uuid[])
    ORDER BY id FOR NO KEY UPDATE
), recorded AS (
    UPDATE guests g SET
        applied_rules_revision = greatest(applied_rules_revision, r.on_host),
        spare_applied_rules_revision = greatest(spare_applied_rules_revision, r.on_spare_host)
    FROM (
        SELECT id, max(revision) FILTER (WHERE node = host),
                   max(revision) FILTER (WHERE node = spare_host)
        FROM reports JOIN locked USING (id) WHERE revision <= rules_revision GROUP BY id
    ) r (id, on_host, on_spare_host)
    WHERE g.id = r.id AND g.id = ANY (ARRAY(TABLE due))
    RETURNING host, migration_id)
SELECT EXISTS (
    SELECT FROM recorded WHERE host = (SELECT destination FROM migrations WHERE id = migration_id)
), (TABLE unregistered), {UNCONFIRMED_COMMIT_CALL}"""

# It needs no lock, as the revision only advances. It returns whether guests and migrations may wait
# for a route. Those that this report confirms have committed before the node saw their route.
_APPLIED_ROUTES_SQL = f"""
WITH sender AS MATERIALIZED (
    SELECT EXISTS (SELECT FROM members WHERE incarnation = $3) AS is_registered
), recorded AS (
    UPDATE node_state SET applied_route_revision = $2
    WHERE name = $1 AND applied_route_revision < $2 AND $2 <= (SELECT revision FROM route_clock)
    AND (TABLE sender))
SELECT (TABLE sender), EXISTS (SELECT FROM guests WHERE unrouted_since IS NOT NULL) AS has_unrouted,
    {migrations.build_unfinished_exists_sql("phase = 'switched'")} AS has_switched,
    {UNCONFIRMED_COMMIT_CALL}"""

_CHANGES_GUESTS_SQL = """
SELECT FROM guests g
JOIN unnest($2::uuid[], $3::text[], $4::float8[], $5::float8[]) r (id, state, rate, size) USING (id)
WHERE host = $1 AND (g.state <> r.state OR (r.rate IS NOT NULL
    AND (dirty_mib_per_s, working_set_mib) IS DISTINCT FROM (r.rate, r.size))) LIMIT 1"""

# A route's revision differs for each placement, also on the same host. No request of a tenant may
# change this value, because repeating that request would block all reports of the guest's host.
_PLACEMENTS_SQL = """
SELECT id,
    (host, state, migration_id, (SELECT revision FROM routes WHERE address = g.address))::text
FROM guests g WHERE id = ANY ($1)"""

Report = ReportGuests | ReportPorts | ReportRoutes


class Sender(NamedTuple):
    node: str
    incarnation: str | None  # None for the conductor's own probe.


class UnregisteredError(Exception):
    def __init__(self, sender: Sender) -> None:
        super().__init__(f"member {sender.incarnation} is not registered")


@dataclasses.dataclass
class _QueuedReport:
    sender: Sender
    report: ReportGuests
    placements: dict[uuid.UUID, str]  # Of the guests whose placement it ends.
    is_refused: bool = False
    is_outdated: bool = False


@dataclasses.dataclass
class ReportBatch:
    guests: dict[tuple[str, uuid.UUID], GuestReport] = dataclasses.field(default_factory=dict)
    events: dict[tuple[str, uuid.UUID], EventKind] = dataclasses.field(default_factory=dict)
    migrations: list[tuple[str, MigrationReport, bool]] = dataclasses.field(default_factory=list)
    erased_volumes: list[tuple[str, uuid.UUID]] = dataclasses.field(default_factory=list)

    def add_report(self, node: str, report: ReportGuests) -> None:
        """Raises ValueError, and adds nothing, for a report that could fail the whole batch."""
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

    def list_events(self, *kinds: EventKind) -> list[tuple[str, uuid.UUID]]:
        """Return the host and the guest's ID of each event of `kinds`."""
        return [key for key, kind in self.events.items() if kind in kinds]


def _list_entries(report: ReportGuests) -> list[GuestReport | GuestEvent]:
    return [*report.guests, *report.events]


def _list_ended_guest_ids(report: ReportGuests) -> list[uuid.UUID]:
    exits = [guest for guest in report.guests if guest.state == "exited"]
    entries: list[GuestReport | GuestEvent] = [*exits, *report.events]
    return [uuid.UUID(entry.guest_id) for entry in entries]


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


class ReportRecorder:
    """Reports of one type that arrive during a commit share the next transaction."""

    def __init__(self, database: Database, tasks: TaskSet) -> None:
        self._database, self._tasks = database, tasks
        begin = database.transaction
        self._guests = GroupCommitter(begin, list[_QueuedReport], _record_queue)
        self._ports = Batcher(self._record_rules, concurrency=2)
        # These start after a report's commit, so the last of several reports sees them all.
        self._first_routes = GroupCommitter(
            begin, object, lambda change, _: routes.mark_routed_guests(change)
        )
        self._due_migrations = GroupCommitter(
            begin, object, lambda change, _: migrations.advance_due_migrations(change)
        )

    async def record_report(
        self, sender: Sender, report: Report, confirm_request: Callable[[], Awaitable[None]]
    ) -> None:
        """Raises UnregisteredError, or ValueError for an invalid `report`, and records nothing.

        `confirm_request` raises OSError unless the sender still waits for the reply.
        """
        match report:
            case ReportGuests():
                if not await self._is_already_recorded(sender.node, report):
                    await self._commit_guests(sender, report, confirm_request)
            case ReportPorts():
                rows = [
                    (*sender, uuid.UUID(guest_id), _check_revision(revision))
                    for guest_id, revision in report.applied_rules_revisions.items()
                ]
                await self._ports.submit(None, (sender, rows))
            case ReportRoutes():
                await self._record_routes(sender, _check_revision(report.applied_revision))

    async def _commit_guests(
        self, sender: Sender, report: ReportGuests, confirm_request: Callable[[], Awaitable[None]]
    ) -> None:
        queued = _QueuedReport(sender, report, {})
        if guest_ids := _list_ended_guest_ids(report):
            async with self._database.admit_request(REQUEST_QUEUE_TIMEOUT_S):
                rows = await self._database.fetch(_PLACEMENTS_SQL, guest_ids)
            queued.placements = {row[0]: row[1] for row in rows}
            await confirm_request()
        await self._guests.commit_change(lambda queue: queue.append(queued))
        if queued.is_refused:
            raise UnregisteredError(sender)
        if queued.is_outdated:
            raise ConnectionError("a guest changed while its report was being recorded")

    async def _is_already_recorded(self, node: str, report: ReportGuests) -> bool:
        """Validate `report`, and recognize a restarted agent's first one without a lock."""
        batch = ReportBatch()
        batch.add_report(node, report)
        rows = [
            (guest_id, guest.state, guest.dirty_mib_per_s, guest.working_set_mib)
            for (_, guest_id), guest in batch.guests.items()
        ]
        if (
            batch.events
            or batch.migrations
            or batch.erased_volumes
            or any(row[1] != "running" for row in rows)
        ):
            return False
        if not rows:
            return True
        async with self._database.admit_request(REQUEST_QUEUE_TIMEOUT_S):
            return not await self._database.fetch(
                _CHANGES_GUESTS_SQL, node, *zip(*rows, strict=True)
            )

    async def _record_rules(
        self, _: None, reports: list[tuple[Sender, list[tuple[str, str | None, uuid.UUID, int]]]]
    ) -> list[UnregisteredError | None]:
        columns = [[row[index] for _, rows in reports for row in rows] for index in range(4)]
        senders = [sender for sender, _ in reports]
        [(has_switched_guest, unregistered, _setting)] = await self._database.execute(
            _APPLIED_RULES_SQL, *columns, [sender.incarnation for sender in senders]
        )
        if has_switched_guest:
            await self._advance_due_migrations()
        return [
            UnregisteredError(item) if item.incarnation in unregistered else None
            for item in senders
        ]

    async def _record_routes(self, sender: Sender, revision: int) -> None:
        def complete_migrations(rows: list[asyncpg.Record]) -> None:
            if rows[0][
                "has_switched"
            ]:  # In a drain that is always so, and would delay each report.
                self._tasks.spawn_isolated(self._advance_due_migrations())

        arguments = (_APPLIED_ROUTES_SQL, sender.node, revision, sender.incarnation)
        [row] = await self._database.execute(*arguments, on_commit=complete_migrations)
        if not row["is_registered"]:
            raise UnregisteredError(sender)
        if row["has_unrouted"]:
            await self._first_routes.commit_change(lambda _: None)

    async def _advance_due_migrations(self) -> None:
        with contextlib.suppress(ConnectionError):  # The schedulers repeat it within a second.
            await self._due_migrations.commit_change(lambda _: None)


async def _record_queue(change: LedgerChange, queue: list[_QueuedReport]) -> None:
    entries = (entry for item in queue for entry in _list_entries(item.report))
    guest_ids = {uuid.UUID(entry.guest_id) for entry in entries}
    if ended_ids := [guest_id for item in queue for guest_id in item.placements]:
        guest_ids |= await unverified_exits.list_deferred_guest_ids(change)  # It may confirm them.
    rows, unregistered = await migrations.lock_guests(
        change, guest_ids, {item.sender.incarnation for item in queue}
    )
    placement_rows = await change.connection.fetch(_PLACEMENTS_SQL, ended_ids) if ended_ids else []
    placements = {row[0]: row[1] for row in placement_rows}
    batch = ReportBatch()
    for item in queue:
        item.is_refused = item.sender.incarnation in unregistered
        item.is_outdated = not item.placements.items() <= placements.items()
        if not (item.is_refused or item.is_outdated):
            batch.add_report(item.sender.node, item.report)
    await _record_guests(change, batch, {row["locked_id"]: row for row in rows})
    await _record_exits(change, batch)
    await _record_failed_starts(change, batch)
    for row_hosts in await _run_for_rows(change, _ERASED_VOLUMES_SQL, batch.erased_volumes):
        change.notified_hosts.update(row_hosts)
    if not batch.migrations:
        return
    if batch.events or any(guest.state in ("exited", "deleted") for guest in batch.guests.values()):
        # Those may have ended a migration.
        rows, _ = await migrations.lock_guests(change, [row["locked_id"] for row in rows])
    with migrations.edit_locked(change, rows) as edited:
        for host, report, has_exited in batch.migrations:
            if (migration := edited.get(report.migration_id)) and not migration.finished:
                migration.apply_report(host, report, has_exited=has_exited)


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
        if guest.dirty_mib_per_s != stored[key[1]]["dirty_mib_per_s"]
        or guest.working_set_mib != stored[key[1]]["working_set_mib"]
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
