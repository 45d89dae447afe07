"""Ends the migrations of an unreachable host, so that their other hosts can be drained.

No guest's safety depends on the timeout: `MigrationRow.release_host` acts only on an outcome that
the reachable host has made certain. See journal/design/lost-peers.md.
"""

import time

from hitless.database.client import Database
from hitless_cloud.services.store.migrations import edit_migrations
from hitless_cloud.services.store.transactions import SHARED_LOCK_SQL, change_ledger

# Exceeds the 6 s for which a failover of the database makes members unreachable.
LOST_PEER_TIMEOUT_S = 10.0
# An older compute agent does not ask for the outcome of every migration that finished without it.
_MIN_CAP = 6

# The migrations with exactly one unreachable host, and that host.
_UNREACHABLE_PEERS_SQL = f"""
WITH started AS MATERIALIZED (
    SELECT id, source, destination FROM migrations
    WHERE NOT finished AND phase <> 'reserved' AND (SELECT cap FROM version_state) >= {_MIN_CAP}
), unreachable AS MATERIALIZED (
    SELECT name FROM (SELECT source FROM started UNION SELECT destination FROM started) _ (name)
    WHERE (SELECT bool_or(reachable) FROM member_status
           WHERE node = name AND component = 'compute_agent') IS NOT TRUE)
SELECT id, min(name) FROM started JOIN unreachable ON name IN (source, destination)
GROUP BY id HAVING count(*) = 1"""


class LostPeers:
    def __init__(self, database: Database, timeout_s: float = LOST_PEER_TIMEOUT_S) -> None:
        self._database = database
        self._timeout_s = timeout_s
        self._deadlines: dict[str, float] = {}  # By unreachable host.

    async def release_migrations(self) -> None:
        """Call every second. A failed call restarts every host's timeout."""
        previous, self._deadlines = self._deadlines, {}
        rows = await self._database.fetch(_UNREACHABLE_PEERS_SQL)
        now = time.monotonic()
        self._deadlines = {host: previous.get(host, now + self._timeout_s) for _, host in rows}
        if lost_hosts := {key: host for key, host in rows if self._deadlines[host] <= now}:
            async with (
                self._database.transaction() as connection,
                change_ledger(connection, SHARED_LOCK_SQL) as change,
                edit_migrations(change, lost_hosts) as migrations,
            ):
                for key, migration in migrations.items():
                    migration.release_host(lost_hosts[key])
