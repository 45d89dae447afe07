"""Keeps bulk writes from outrunning a standby (journal/design/standby-lag.md).

A commit waits only for the fastest standby. When that one fails, every write waits until the other
has caught up.
"""

import time

from hitless.database.client import Connection, Database

SLOT_PREFIX = "hitless_"  # Of the standbys' replication slots.
MAX_LAG_BYTES = 1 << 20
STALL_TIMEOUT_S = 5.0

# Unlike pg_stat_replication, this view needs no privilege. `restart_lsn` is the flushed position.
_LAGGING_SLOTS_SQL = f"""
SELECT slot_name::text, restart_lsn FROM pg_replication_slots
WHERE active AND starts_with(slot_name, '{SLOT_PREFIX}')
  AND pg_current_wal_lsn() - restart_lsn > $1::bigint"""


class StandbyMonitor:
    def __init__(self) -> None:
        self._first_seen_times: dict[tuple[str, int], float] = {}  # By slot and position.

    async def has_lagging_standby(self, database: Connection | Database) -> bool:
        """Return whether the next batch must wait for a standby to come within `MAX_LAG_BYTES`.

        One that is disconnected, or has flushed nothing for `STALL_TIMEOUT_S`, is not waited for.
        """
        rows = await database.fetch(_LAGGING_SLOTS_SQL, MAX_LAG_BYTES)
        now, positions = time.monotonic(), [(row[0], row[1]) for row in rows]
        self._first_seen_times = {key: self._first_seen_times.get(key, now) for key in positions}
        return any(now - since < STALL_TIMEOUT_S for since in self._first_seen_times.values())
