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

from hitless_cloud.services.messages import MigrationReport
from hitless_cloud.services.store.ledger import LedgerChange, update_routes
from hitless_cloud.services.store.routes import build_confirmation_sql

Phase = Literal["reserved", "preparing", "copying", "switched", "completed", "aborting", "aborted"]
AbortReason = Literal["", "not_converging", "not_migratable", "cancelled", "failed"]
_FINAL_PHASES = ("completed", "aborted")
_MAX_DETAIL_LENGTH = 1000
# Notes in `detail`, which no report replaces during an abort. The table's columns are frozen.
_UNCONFIRMED_NOTE = "; the source cannot rule out a switch"
_POWERED_OFF_NOTE = "; the destination was declared powered off"
# The `route_revision` of a switched migration whose route still names the source. No network node
# confirms it, so a conductor of any release waits.
UNROUTED = (1 << 63) - 1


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

    @property
    def may_have_switched(self) -> bool:
        """Whether the destination may run the guest, although the guest's row names the source."""
        is_open = self.phase == "aborting" or (
            self.phase == "aborted"
            and _UNCONFIRMED_NOTE in self.detail
            and not self.destination_finished
        )
        return is_open and _POWERED_OFF_NOTE not in self.detail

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

    def apply_report(self, host: str, report: MigrationReport, *, has_exited: bool = False) -> None:
        """Apply what `host` reports. A repeated, late or unauthorized report changes nothing.

        `has_exited` tells that `host` reports the guest as exited, as it does after a power loss.
        """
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
                    self._end_abort(is_confirmed=not has_exited)
            # In "switched", the source has finished an abort that the destination overruled.
            case "finished" if self.phase in _FINAL_PHASES or (
                is_source and self.phase == "switched"
            ):
                self.source_finished |= is_source
                self.destination_finished |= not is_source

    def remove_host(self, host: str, *, powered_off: bool) -> None:
        """Stop waiting for `host`. Unless it is powered off, a source may still switch.

        Nor does the migration finish while such a destination may run the guest, because its
        source could then release the guest's volume.
        """
        self.request_abort("failed", f"host {host} was removed")
        if host == self.destination:
            if powered_off and self.may_have_switched:
                self.detail += _POWERED_OFF_NOTE
            self.destination_finished = self.phase == "aborting" or not self.may_have_switched
        elif powered_off or self.phase != "aborting":
            self.source_finished = True
            if self.phase == "aborting":
                self._end_abort(is_confirmed=False)

    def _end_abort(self, *, is_confirmed: bool) -> None:
        if not is_confirmed and self.may_have_switched:
            self.detail += _UNCONFIRMED_NOTE
            self.destination_finished = False  # So far, only its removal can have set this.
        self.phase = "aborted"

    def _can_switch(self, is_source: bool) -> bool:
        # A source that lost power reports an abort even if it had sent its decision. The
        # destination runs the guest only on that decision, so its report outranks the source's.
        return self.phase in ("copying", "aborting") or (self.phase == "aborted" and not is_source)


_FIELD_NAMES = [field.name for field in dataclasses.fields(MigrationRow)]
_STATE_NAMES = _FIELD_NAMES[_FIELD_NAMES.index("phase") :]
SELECT_MIGRATIONS_SQL = (
    f"SELECT {', '.join(_FIELD_NAMES).replace('guest_id', 'guest_id::text')} FROM migrations"
)
_ASSIGNMENTS = ", ".join(f"{name} = ${index}" for index, name in enumerate(_STATE_NAMES, start=3))
_SAVE_SQL = f"""
WITH saved AS (UPDATE migrations SET finished = $2, {_ASSIGNMENTS} WHERE id = $1 RETURNING guest_id)
UPDATE guests SET spare_host = NULL, migration_id = NULL, spare_applied_rules_revision = 0
FROM saved WHERE $2 AND id = saved.guest_id"""

# After the swap. Until this holds, the route names the source, whose rules filter what it forwards.
_HAS_SOURCE_RULES = "applied_rules_revision >= spare_applied_rules_revision"
# An exit that the source has reported, and that is still deferred, was this migration.
_SWAP_HOSTS_SQL = f"""
WITH cancelled AS (DELETE FROM unverified_exits WHERE id = ANY ($1))
UPDATE guests SET host = spare_host, spare_host = host,
    applied_rules_revision = spare_applied_rules_revision,
    spare_applied_rules_revision = applied_rules_revision,
    state = 'running'
WHERE id = ANY ($1) RETURNING id::text, {_HAS_SOURCE_RULES}"""

_IS_DELETED = "(SELECT deleted FROM guests WHERE id = guest_id)"
_ROUTABLE_SQL = f"""phase = 'switched' AND route_revision = {UNROUTED} AND (
    destination_finished
    OR (SELECT deleted OR {_HAS_SOURCE_RULES} FROM guests WHERE id = guest_id))"""
# A deleted guest has no traffic that its source would have to forward.
_CONFIRMED_SQL = f"""phase = 'switched' AND route_revision <> {UNROUTED}
    AND ({_IS_DELETED} OR {build_confirmation_sql("route_revision")})"""
# Whether `complete_confirmed_migrations` has work that no report has triggered.
HAS_DUE_MIGRATIONS_SQL = f"""EXISTS (
    SELECT FROM migrations WHERE NOT finished AND ({_ROUTABLE_SQL} OR {_CONFIRMED_SQL}))"""


@contextlib.asynccontextmanager
async def edit_migration(
    change: LedgerChange, migration_id: str
) -> AsyncIterator[MigrationRow | None]:
    """Yield the unfinished migration `migration_id`, if any, and store what the block changed."""
    async with _edit_migrations(change, "id = $1", migration_id) as migrations:
        yield migrations.get(migration_id)


def edit_migrations(
    change: LedgerChange, migration_ids: Iterable[str]
) -> contextlib.AbstractAsyncContextManager[dict[str, MigrationRow]]:
    """Like `edit_migration`, for the unfinished ones among `migration_ids`."""
    return _edit_migrations(change, "id = ANY ($1)", list(migration_ids))


async def apply_reports(
    change: LedgerChange, reports: Sequence[tuple[str, MigrationReport, bool]]
) -> None:
    """Apply each host's report, in order. The third item is `has_exited`."""
    migration_ids = [report.migration_id for _, report, _ in reports]
    async with edit_migrations(change, migration_ids) as migrations:
        unswitched = [item for item in migrations.values() if item.phase != "switched"]
        for host, report, has_exited in reports:
            if (migration := migrations.get(report.migration_id)) and not migration.finished:
                migration.apply_report(host, report, has_exited=has_exited)
    if any(migration.phase == "switched" for migration in unswitched):
        await complete_confirmed_migrations(change)  # There may be no network node to wait for.


async def complete_confirmed_migrations(change: LedgerChange) -> None:
    """Move the routes that waited for a destination's rules, and complete the confirmed ones."""
    async with _edit_migrations(change, f"({_ROUTABLE_SQL} OR {_CONFIRMED_SQL})") as migrations:
        unrouted = [item for item in migrations.values() if item.route_revision == UNROUTED]
        for migration in migrations.values():
            if migration.route_revision != UNROUTED:
                migration.phase = "completed"
        await _move_routes(change, unrouted)


async def _move_routes(change: LedgerChange, migrations: Sequence[MigrationRow]) -> None:
    if migrations:
        route_revision = await update_routes(change, [item.guest_id for item in migrations])
        for item in migrations:
            item.route_revision = route_revision


@contextlib.asynccontextmanager
async def _edit_migrations(
    change: LedgerChange, condition_sql: str, *arguments: object
) -> AsyncIterator[dict[str, MigrationRow]]:
    """Every round trip holds the ledger's lock, so their number must not grow with the rows'."""
    connection = change.connection
    sql = f"{SELECT_MIGRATIONS_SQL} WHERE NOT finished AND {condition_sql}"
    rows = await connection.fetch(sql, *arguments)
    migrations = {row["id"]: MigrationRow(*row) for row in rows}
    yield migrations
    previous = {row["id"]: MigrationRow(*row) for row in rows}
    changed = [item for item in migrations.values() if item != previous[item.id]]
    advanced = [item for item in changed if item.phase != previous[item.id].phase or item.finished]
    if switched := [item for item in advanced if item.phase == "switched"]:
        rows = await connection.fetch(_SWAP_HOSTS_SQL, [item.guest_id for item in switched])
        routable_ids = {guest_id for guest_id, has_source_rules in rows if has_source_rules}
        for item in switched:
            item.route_revision = UNROUTED
        await _move_routes(change, [item for item in switched if item.guest_id in routable_ids])
    if changed:
        await connection.executemany(_SAVE_SQL, map(_list_saved_values, changed))
    for item in advanced:
        change.notified_hosts |= {item.source, item.destination}


def _list_saved_values(migration: MigrationRow) -> list[object]:
    return [migration.id, migration.finished, *(getattr(migration, name) for name in _STATE_NAMES)]
