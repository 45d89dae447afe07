"""Ages rows in a way that a step of the database's wall clock neither shortens nor reverses."""

import collections
import datetime
import time
from typing import NamedTuple

from hitless.database.client import Database
from hitless.database.standbys import StandbyMonitor

KEY_RETENTION_S = 24 * 3600.0

# `member_status` takes a heartbeat from the future for a fresh one, and so would take an expired
# one after a step back. The empty incarnation is not a member's. A locked row is being refreshed.
CORRECT_TIMES_SQL = """
WITH expired AS (
    DELETE FROM heartbeats WHERE incarnation IN (
        SELECT incarnation FROM heartbeats
        WHERE incarnation <> '' AND received_at < now() - interval '5 seconds'
        FOR UPDATE SKIP LOCKED)
), early AS (
    UPDATE heartbeats SET received_at = now() WHERE incarnation IN (
        SELECT incarnation FROM heartbeats
        WHERE incarnation <> '' AND received_at > clock_timestamp() FOR UPDATE SKIP LOCKED)
)
UPDATE guests SET unrouted_since = now() WHERE id IN (
    SELECT id FROM guests WHERE unrouted_since > now() + interval '1 second'
    FOR NO KEY UPDATE SKIP LOCKED)"""

_CHECKPOINT_SQL = "SELECT now(), pg_snapshot_xmin(pg_current_snapshot())::text"
# The transaction ID proves a key's age. The time selects the rows through the index.
_PRUNE_KEYS_SQL = """
DELETE FROM idempotency_keys WHERE ctid = ANY (ARRAY(
    SELECT ctid FROM idempotency_keys
    WHERE created_at < $1 AND age(xmin) > (SELECT age($2::text::xid8::xid))
    LIMIT 10000 FOR UPDATE SKIP LOCKED))"""


class _Checkpoint(NamedTuple):
    monotonic_time: float
    database_time: datetime.datetime
    transaction_id: str


class KeyPruner:
    """Deletes the idempotency keys that existed `KEY_RETENTION_S` of this process's life ago."""

    def __init__(self, database: Database) -> None:
        self._database = database
        self._standbys = StandbyMonitor()
        self._checkpoints: collections.deque[_Checkpoint] = collections.deque()

    async def prune_keys(self) -> None:
        [row] = await self._database.fetch(_CHECKPOINT_SQL)
        now, checkpoints = time.monotonic(), self._checkpoints
        checkpoints.append(_Checkpoint(now, *row))
        expired = None
        while checkpoints and checkpoints[0].monotonic_time <= now - KEY_RETENTION_S:
            expired = checkpoints.popleft()
        if expired is not None:
            checkpoints.appendleft(expired)
            if await self._standbys.has_lagging_standby(self._database):
                return
            await self._database.execute(
                _PRUNE_KEYS_SQL, expired.database_time, expired.transaction_id
            )
