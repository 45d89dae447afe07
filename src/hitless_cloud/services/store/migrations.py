"""The migration state machine. `cloud.messages.MigrationSpec` describes the phases.

    reserved -> preparing -> copying -> switched -> completed
        |           |          |  \\        ^
        |           |          |   aborting
        v           v          v      v
        +-----------+------- aborted -+

The transitions are pure; `edit_migration` stores their result and its effects on the ledger.
"""

import contextlib
import dataclasses
from collections.abc import AsyncIterator, Iterable, Sequence
from typing import Literal

import msgspec

from hitless.database.client import Connection
from hitless_cloud.services.messages import MigrationReport
from hitless_cloud.services.store.ledger import UPSERT_ROUTES_SQL, LedgerChange, LedgerWriter
from hitless_cloud.services.store.routes import build_confirmation_sql
from hitless_cloud.services.store.script import LedgerScript

Phase = Literal["reserved", "preparing", "copying", "switched", "completed", "aborting", "aborted"]
AbortReason = Literal["", "not_converging", "not_migratable", "cancelled", "failed"]
_FINAL_PHASES = ("completed", "aborted")
_MAX_DETAIL_LENGTH = 1000


@dataclasses.dataclass
class MigrationRow:
    id: str
    guest_id: str
    source: str
    destination: str
    phase: Phase = "reserved"
    link_mib_per_s: float = 0
    max_throttle_ratio: float = 0
    copied_mib: float = 0
    reason: AbortReason = ""
    detail: str = ""
    route_revision: int = 0
    source_finished: bool = False
    destination_finished: bool = False

    @property
    def finished(self) -> bool:
        return self.phase in _FINAL_PHASES and self.source_finished and self.destination_finished

    def start(self, link_mib_per_s: float, max_throttle_ratio: float) -> None:
        if self.phase == "reserved":
            self.phase = "preparing"
            self.link_mib_per_s = link_mib_per_s
            self.max_throttle_ratio = max_throttle_ratio

    def request_abort(self, reason: AbortReason, detail: str = "") -> None:
        """Abort at once if the source was never told to copy; otherwise only it can decide."""
        if self.phase == "reserved":
            self.source_finished = self.destination_finished = True
        if self.phase in ("reserved", "preparing", "copying"):
            self.phase = "aborting" if self.phase == "copying" else "aborted"
            self.reason, self.detail = reason, detail

    def apply_report(self, host: str, report: MigrationReport) -> None:
        """Apply what `host` reports. A repeated, late or unauthorized report changes nothing."""
        if host not in (self.source, self.destination) or self.phase == "reserved":
            return
        is_source = host == self.source
        detail = report.detail[:_MAX_DETAIL_LENGTH].replace("\0", "")
        if is_source:
            self.copied_mib = max(self.copied_mib, report.copied_mib)
        match report.status:
            case "listening" if not is_source and self.phase == "preparing":
                self.phase = "copying"
            case "switched" if self._can_switch(is_source):
                self.phase, self.reason, self.detail = "switched", "", detail
            case "switched" if is_source and self.phase in ("switched", "completed"):
                self.detail = detail or self.detail  # The pause, which ends after the switch.
            case "aborted":
                self.request_abort(report.reason or "failed", detail)
                if is_source and self.phase == "aborting":
                    self.phase = "aborted"
            # In "switched", the source has finished an abort that the destination overruled.
            case "finished" if self.phase in _FINAL_PHASES or (
                is_source and self.phase == "switched"
            ):
                self.source_finished |= is_source
                self.destination_finished |= not is_source

    def remove_host(self, host: str, *, powered_off: bool) -> None:
        """Stop waiting for `host`. Unless it is powered off, a source may still switch."""
        self.request_abort("failed", f"host {host} was removed")
        if host == self.destination:
            self.destination_finished = True
        elif powered_off or self.phase != "aborting":
            self.source_finished = True
            if self.phase == "aborting":
                self.phase = "aborted"

    def _can_switch(self, is_source: bool) -> bool:
        # A source that lost power reports an abort even if it had sent its decision. The
        # destination runs the guest only on that decision, so its report outranks the source's.
        return self.phase in ("copying", "aborting") or (self.phase == "aborted" and not is_source)


_FIELD_NAMES = [field.name for field in dataclasses.fields(MigrationRow)]
SELECT_MIGRATIONS_SQL = (
    f"SELECT {', '.join(_FIELD_NAMES).replace('guest_id', 'guest_id::text')} FROM migrations"
)
_UNFINISHED_SQL = f"{SELECT_MIGRATIONS_SQL} WHERE NOT finished AND id = ANY ($1)"
_ROUTE_SWITCHED_SQL = UPSERT_ROUTES_SQL.format(
    "SELECT address, floating_address, host, revision FROM swapped, clock"
)
# Takes a query for `edited`. Progress and the ends' flags only advance, so they merge with a
# concurrent edit, and so does the same change of phase.
_SAVE_SQL = f"""
WITH edited AS ({{}}), merged AS (
    SELECT id, m.guest_id, e.phase, e.link_mib_per_s, e.max_throttle_ratio,
           m.phase <> e.phase AS has_advanced,
           m.phase <> e.phase AND e.phase = 'switched' AS has_switched,
           greatest(m.copied_mib, e.copied_mib) AS copied_mib,
           CASE WHEN m.phase = e.phase THEN m.reason ELSE e.reason END AS reason,
           CASE WHEN m.phase = e.phase AND (e.detail = '' OR m.reason <> e.reason)
                THEN m.detail ELSE e.detail END AS detail,
           m.source_finished OR e.source_finished AS source_finished,
           m.destination_finished OR e.destination_finished AS destination_finished
    FROM edited e JOIN migrations m USING (id) WHERE NOT m.finished
), clock AS (
    UPDATE route_clock SET revision = revision + 1
    WHERE EXISTS (SELECT FROM merged WHERE has_switched) RETURNING revision
), saved AS (
    UPDATE migrations m SET
        phase = n.phase, link_mib_per_s = n.link_mib_per_s, copied_mib = n.copied_mib,
        max_throttle_ratio = n.max_throttle_ratio, reason = n.reason, detail = n.detail,
        route_revision = CASE WHEN has_switched THEN (TABLE clock) ELSE route_revision END,
        source_finished = n.source_finished, destination_finished = n.destination_finished,
        finished = n.phase IN {_FINAL_PHASES} AND n.source_finished AND n.destination_finished
    FROM merged n WHERE m.id = n.id
    RETURNING m.guest_id, source, destination, finished, has_advanced
), swapped AS (
    UPDATE guests SET host = spare_host, spare_host = host, state = 'running',
        applied_rules_revision = spare_applied_rules_revision,
        spare_applied_rules_revision = applied_rules_revision
    WHERE id = ANY (ARRAY(SELECT guest_id FROM merged WHERE has_switched))
    RETURNING address, floating_address, host
), routed AS ({_ROUTE_SWITCHED_SQL}
), released AS (
    UPDATE guests SET spare_host = NULL, migration_id = NULL, spare_applied_rules_revision = 0
    WHERE id = ANY (ARRAY(SELECT guest_id FROM saved WHERE finished))
)
SELECT ARRAY[source, destination], NULL::text[] FROM saved WHERE has_advanced OR finished"""

# Through an array, whose length the planner can estimate.
_SAVE_EDITS_SQL = _SAVE_SQL.format("""
    SELECT e.* FROM unnest($1::text[]) content, json_to_record(content::json) e (
        id text, phase text, link_mib_per_s float8, max_throttle_ratio float8, copied_mib float8,
        reason text, detail text, source_finished boolean, destination_finished boolean)""")
_COMPLETE_CONFIRMED_SQL = _SAVE_SQL.format(f"""
    SELECT id, 'completed' AS phase, link_mib_per_s, max_throttle_ratio, copied_mib, reason, detail,
           source_finished, destination_finished
    FROM migrations
    WHERE NOT finished AND phase = 'switched' AND {build_confirmation_sql("route_revision")}""")
# A transition depends only on the phase, which never returns to an earlier value.
_CONFLICTS_SQL = """
SELECT FROM migrations JOIN unnest($1::text[], $2::text[], $3::text[]) e (id, old_phase, new_phase)
USING (id) WHERE NOT finished AND phase NOT IN (old_phase, new_phase)"""


@contextlib.asynccontextmanager
async def edit_migration(
    change: LedgerChange, migration_id: str
) -> AsyncIterator[MigrationRow | None]:
    """Yield the unfinished migration `migration_id`, if any, and store what the block changed."""
    async with edit_migrations(change, [migration_id]) as migrations:
        yield migrations.get(migration_id)


@contextlib.asynccontextmanager
async def edit_migrations(
    change: LedgerChange, migration_ids: Iterable[str]
) -> AsyncIterator[dict[str, MigrationRow]]:
    """Like `edit_migration`, for the unfinished ones among `migration_ids`."""
    previous, migrations = await _load_migrations(change.connection, migration_ids)
    yield migrations
    await _save_migrations(change, [row for row in migrations.values() if row != previous[row.id]])


async def apply_reports(
    connection: Connection, script: LedgerScript, reports: Sequence[tuple[str, MigrationReport]]
) -> bool:
    """Add the effect of each host's report to `script`. Return whether a migration switches.

    The rows are read without the ledger's lock, so the script verifies their phases.
    """
    migration_ids = [report.migration_id for _, report in reports]
    previous, migrations = await _load_migrations(connection, migration_ids)
    for host, report in reports:
        if (migration := migrations.get(report.migration_id)) and not migration.finished:
            migration.apply_report(host, report)
    if changed := [row for row in migrations.values() if row != previous[row.id]]:
        phases = [(row.id, previous[row.id].phase, row.phase) for row in changed]
        script.abort_if_exists(_CONFLICTS_SQL, *zip(*phases, strict=True))
        await _save_migrations(script, changed)
    return any(row.phase == "switched" != previous[row.id].phase for row in changed)


async def complete_confirmed_migrations(writer: LedgerWriter) -> None:
    await writer.run_statement(_COMPLETE_CONFIRMED_SQL)


async def _load_migrations(
    connection: Connection, migration_ids: Iterable[str]
) -> tuple[dict[str, MigrationRow], dict[str, MigrationRow]]:
    """Return two copies of the unfinished ones, by ID."""
    rows = await connection.fetch(_UNFINISHED_SQL, list(migration_ids))
    migrations = {row["id"]: MigrationRow(*row) for row in rows}
    return migrations, {row["id"]: MigrationRow(*row) for row in rows}


async def _save_migrations(writer: LedgerWriter, migrations: Sequence[MigrationRow]) -> None:
    if migrations:
        contents = [msgspec.json.encode(migration).decode() for migration in migrations]
        await writer.run_statement(_SAVE_EDITS_SQL, contents)
