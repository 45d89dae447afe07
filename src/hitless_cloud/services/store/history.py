"""Detects that the database has lost commits, and then raises every revision above the lost ones.

A forced election or a restore takes the counters back, while agents and tenants keep the revisions
that they saw. After `rebase_revisions` none of those names a second state, and every agent gets its
whole state again. For a short time, the recovery, nothing takes an address or a volume or starts a
guest: hosts first report the guests that the database does not know (`unlisted_guests.py`).
`unverified_volumes.py` protects the volumes beyond that, from the hosts that have not reported.
"""

import asyncio
import contextlib
import ipaddress
import logging
import random
import time

from hitless.database.client import Connection, Database
from hitless.database.timeline import FORCED_TIMELINE_STEP, TIMELINE_SQL
from hitless_cloud.compat import cap
from hitless_cloud.compat.registry import VERSION_CHANNEL
from hitless_cloud.services.messages import REVISION_STEP
from hitless_cloud.services.store import unverified_exits, unverified_volumes
from hitless_cloud.services.store.migration_state import AHEAD_PHASES, UNROUTED
from hitless_cloud.services.store.migrations import cancel_migrations
from hitless_cloud.services.store.transactions import change_ledger

CHECK_INTERVAL_S = 1.0
RECOVERY_S = 10.0  # While every host is reachable.
MAX_RECOVERY_S = 60.0
_REBASE_TIMEOUT_S = 60.0
_log = logging.getLogger(__name__)

# A logical restore changes the identity. A physical one shows only in the counters.
# pg_control_system() reads a file under a lock, so each session keeps its result in a setting.
_IDENTITY = """coalesce(
    nullif(current_setting('hitless.system_identifier', true), ''),
    (SELECT set_config('hitless.system_identifier', system_identifier::text, false)
     FROM pg_control_system())
) || '/' || 'routes'::regclass::oid"""
_INITIALIZE_SQL = f"""
WITH history AS (
    INSERT INTO database_history (identity, timeline) SELECT {_IDENTITY}, {TIMELINE_SQL}
    WHERE NOT EXISTS (TABLE database_history) ON CONFLICT DO NOTHING)
INSERT INTO history_clock (tick) SELECT coalesce((SELECT base_revision FROM database_history), 0)
WHERE NOT EXISTS (TABLE history_clock) ON CONFLICT DO NOTHING"""

# Each check commits a tick, so a restore of an earlier copy shows, whatever else it has lost.
TICK_SQL = "(SELECT tick FROM history_clock)"
_ADVANCE_TICK_SQL = f"""
WITH advanced AS (
    UPDATE history_clock SET tick = tick + 1
    WHERE EXISTS (SELECT FROM history_clock WHERE tick >= $1 FOR UPDATE SKIP LOCKED) RETURNING tick)
SELECT coalesce((TABLE advanced), {TICK_SQL}, $1)"""

_HAS_DIVERGED = f"(identity <> {_IDENTITY} OR {TIMELINE_SQL} >= timeline + {FORCED_TIMELINE_STEP})"
IS_RECOVERING_SQL = f"EXISTS (SELECT FROM database_history WHERE is_recovering OR {_HAS_DIVERGED})"
HAS_DIVERGED_SQL = f"EXISTS (SELECT FROM database_history WHERE {_HAS_DIVERGED})"
_STATUS_SQL = f"""
SELECT {_HAS_DIVERGED} AS has_diverged, timeline <> {TIMELINE_SQL} AS has_new_timeline,
    base_revision, is_recovering, CASE WHEN is_recovering THEN NOT EXISTS (
        SELECT name FROM nodes WHERE role = 'host' AND NOT removed
        EXCEPT {unverified_volumes.RESPONSIVE_NODES_SQL}) END AS are_hosts_reachable,
    {unverified_volumes.HAS_VERIFIED_VOLUMES_SQL} AS has_verified_volumes,
    {unverified_exits.HAS_VERIFIED_EXITS_SQL} AS has_verified_exits
FROM database_history"""
_SAVE_TIMELINE_SQL = (
    f"UPDATE database_history SET timeline = {TIMELINE_SQL} WHERE NOT {_HAS_DIVERGED}"
)

# The clock separates two restores of one backup. An agent's revision, $1, counts up to a year
# beyond it, so that a false one cannot exhaust the counters. The result is exact as a JSON number.
_BASE_REVISION_SQL = f"""
SELECT greatest(revision, clock, least($1, clock + (1::bigint << 45))) + {REVISION_STEP}
FROM route_clock, LATERAL (SELECT (extract(epoch FROM now()) * 1e6)::bigint) _ (clock)"""
_REBASE_STATEMENTS = (  # In the lock order.
    "UPDATE version_state SET epoch = $1",
    """UPDATE servers SET revision = $1
    WHERE deleted_at IS NULL AND (tenant, id) IN (SELECT tenant, id FROM guests)""",
    "UPDATE guests SET rules_revision = greatest(rules_revision + 1, $1)",
    "UPDATE route_clock SET revision = $1",
    "UPDATE routes SET revision = $1",
    "UPDATE history_clock SET tick = $1",
    f"""UPDATE migrations SET route_revision = $1
    WHERE NOT finished AND phase = 'switched' AND route_revision <> {UNROUTED}""",
    """UPDATE node_state SET desired_revision = greatest(desired_revision, $1),
        ledger_revision = $1,
        drain_route_revision = CASE WHEN drain_route_revision IS NOT NULL THEN $1::bigint END""",
    f"""UPDATE database_history SET identity = {_IDENTITY}, timeline = {TIMELINE_SQL},
        base_revision = $1, is_recovering = true""",
)
_REBASE_HOST_STATEMENTS = (
    """UPDATE guests SET rules_revision = greatest(rules_revision + 1, $1)
    WHERE $2 IN (host, spare_host)""",
    "UPDATE node_state SET desired_revision = greatest(desired_revision, $1) WHERE name = $2",
)
_SKIP_ADDRESSES_SQL = "SELECT setval('address_counter', nextval('address_counter') + $1)"
# Until then, a restore of all control nodes cannot have shown.
IS_NETWORK_NODE_HEARD_SQL = """coalesce((
    SELECT bool_or(reachable) FROM member_status JOIN nodes ON name = node
    WHERE role = 'network' AND NOT removed), true)"""
# Services that start together skip once: until this row, which names no member, has expired.
_SKIP_DOUBTFUL_ADDRESSES_SQL = f"""
WITH claimed AS (
    INSERT INTO heartbeats AS h SELECT 'skipped addresses', now()
    WHERE NOT {IS_NETWORK_NODE_HEARD_SQL}
    ON CONFLICT (incarnation) DO UPDATE SET received_at = now()
    WHERE abs(extract(epoch FROM now() - h.received_at)) > 60 RETURNING 1)
{_SKIP_ADDRESSES_SQL} FROM claimed"""
_END_RECOVERY_SQL = """
WITH ended AS (
    UPDATE database_history SET is_recovering = false
    WHERE is_recovering AND base_revision = $1 RETURNING 1)
SELECT DISTINCT host FROM guests, ended WHERE state = 'starting'"""


def build_continuity_sql(seen_tick_sql: str) -> str:
    """Return the condition that no rebase is due, given `HistoryMonitor.seen_tick`."""
    return f"({TICK_SQL} >= {seen_tick_sql} AND NOT {HAS_DIVERGED_SQL})"


async def rebase_revisions(database: Database, private_network: str, seen_revision: int) -> None:
    """Call with a `seen_revision` that the database no longer has, or with 0 if it has diverged."""
    async with database.transaction(_REBASE_TIMEOUT_S) as connection:
        await cap.lock_state(connection)
        [status] = await connection.fetch(_STATUS_SQL)
        # Below the base, another process has rebased since that revision was in use.
        if status["has_diverged"] or seen_revision >= max(status["base_revision"], 1):
            await _rebase_locked(connection, private_network, seen_revision)


async def rebase_if_epoch_is_lost(
    database: Database, private_network: str, seen_epoch: int
) -> bool:
    """Return whether the database was behind `seen_epoch`, that of a member's version state.

    Such a member ignores the restored state, so its requests may be in a version that no conductor
    reads, and show no revision.
    """
    if await database.fetch_value("SELECT epoch FROM version_state") >= seen_epoch:
        return False
    async with database.transaction(_REBASE_TIMEOUT_S) as connection:
        if (await cap.lock_state(connection)).epoch < seen_epoch:
            await _rebase_locked(connection, private_network, seen_epoch)
    return True


async def _rebase_locked(connection: Connection, private_network: str, seen_revision: int) -> None:
    async with change_ledger(connection) as change:
        revision = await connection.fetchval(_BASE_REVISION_SQL, seen_revision)
        for sql in _REBASE_STATEMENTS:
            await connection.execute(sql, revision)
        # A drain reserves again.
        await cancel_migrations(change, ["reserved", *AHEAD_PHASES], "the database was restored")
        await connection.execute(unverified_volumes.HOLD_VOLUMES_SQL)
        # The lost guests have the next addresses, also those on a host that reports late. With
        # exactly half, the next recovery would return to them.
        address_count = ipaddress.IPv4Network(private_network).num_addresses
        await connection.execute(_SKIP_ADDRESSES_SQL, address_count * 9 // 16)
        await connection.execute(f"NOTIFY {VERSION_CHANNEL}")
        rows = await connection.fetch("SELECT name FROM node_state")
        change.notified_hosts.update(row["name"] for row in rows)
    _log.warning("the database may have lost commits; revisions continue from %d", revision)


async def rebase_host_revisions(database: Database, host: str, seen_revision: int) -> None:
    """A host is trusted only with its own guests, so its `seen_revision` raises only theirs."""
    async with (
        database.transaction(_REBASE_TIMEOUT_S) as connection,
        change_ledger(connection) as change,
    ):
        sql = "SELECT desired_revision FROM node_state WHERE name = $1"
        if await connection.fetchval(sql, host) >= seen_revision + REVISION_STEP // 2:
            return  # Another process has rebased meanwhile.
        revision = await connection.fetchval(_BASE_REVISION_SQL, seen_revision)
        for sql in _REBASE_HOST_STATEMENTS:
            await connection.execute(sql, revision, host)
        sql = "SELECT host, spare_host FROM guests WHERE $1 IN (host, spare_host)"
        change.notified_hosts.update([host], *await connection.fetch(sql, host))
    _log.warning("%s has seen revision %d, which the database has lost", host, seen_revision)


class HistoryMonitor:
    """Starts and ends recoveries. Every control service runs one, as each is held by them."""

    def __init__(self, database: Database, private_network: str) -> None:
        self.seen_tick = 0  # A database with a lower one has lost commits, and is not rebased yet.
        self._database = database
        self._private_network = private_network
        self._base_revision = 0  # Of the recovery that the times below belong to.
        self._started_at = self._host_missed_at = 0.0

    async def initialize_history(self) -> None:
        """Record the identity of a new cloud's database, and allow for an unnoticed restore.

        The API serves before such a restore shows, and the lost guests have the next addresses.
        The lost commits may contain such a skip too, so its length is random.
        """
        await self._database.execute(_INITIALIZE_SQL)
        address_count = ipaddress.IPv4Network(self._private_network).num_addresses
        skipped_count = random.randint(address_count // 16, address_count // 8)
        await self._database.execute(_SKIP_DOUBTFUL_ADDRESSES_SQL, skipped_count)

    async def follow_history(self) -> None:
        while True:
            try:
                with contextlib.suppress(ConnectionError):
                    await self.check_history()
            except Exception:
                _log.exception("checking the database for lost commits failed")
            await asyncio.sleep(CHECK_INTERVAL_S)

    async def check_history(self) -> None:
        [status] = await self._database.fetch(_STATUS_SQL)
        if status["has_diverged"]:
            await rebase_revisions(self._database, self._private_network, 0)
        elif status["has_new_timeline"]:
            await self._database.execute(_SAVE_TIMELINE_SQL)
        elif status["is_recovering"]:
            await self._advance_recovery(status["base_revision"], status["are_hosts_reachable"])
        elif status["has_verified_volumes"]:
            await unverified_volumes.release_verified_volumes(self._database)
        if status["has_verified_exits"]:
            await self._confirm_exits()
        await self._advance_tick()

    async def _confirm_exits(self) -> None:
        async with self._database.transaction() as connection, change_ledger(connection) as change:
            if await connection.fetchval(f"SELECT {IS_RECOVERING_SQL}"):
                await unverified_exits.discard_moved_exits(change)
            else:
                await unverified_exits.confirm_exits(change)

    async def _advance_tick(self) -> None:
        seen_tick = self.seen_tick
        [(tick,)] = await self._database.execute(_ADVANCE_TICK_SQL, seen_tick)
        if tick < seen_tick:
            await rebase_revisions(self._database, self._private_network, seen_tick)
        self.seen_tick = max(self.seen_tick, tick)

    async def _advance_recovery(self, base_revision: int, are_hosts_reachable: bool) -> None:
        now = time.monotonic()
        if base_revision != self._base_revision:
            self._base_revision, self._started_at, self._host_missed_at = base_revision, now, now
        if not are_hosts_reachable:
            self._host_missed_at = now
        if now >= min(self._host_missed_at + RECOVERY_S, self._started_at + MAX_RECOVERY_S):
            async with (
                self._database.transaction() as connection,
                change_ledger(connection) as change,
            ):
                rows = await connection.fetch(_END_RECOVERY_SQL, base_revision)
                change.notified_hosts.update(row["host"] for row in rows)
            if rows := await self._database.fetch(unverified_volumes.UNREPORTED_HOSTS_SQL):
                hosts = sorted(row["name"] for row in rows)
                _log.warning("volumes are held until these hosts report or are removed: %s", hosts)
            await unverified_volumes.release_verified_volumes(self._database)
