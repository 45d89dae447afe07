"""Keeps a host reachable while its heartbeat may be waiting for this conductor's TLS handshake.

The members of a lost conductor reconnect at once. At thousands of hosts their handshakes take
longer than the 5 s for which a heartbeat counts, so its absence says nothing about the host.
"""

import asyncio
import contextlib
from collections.abc import Callable

from hitless.database.client import Database

CHECK_INTERVAL_S = 0.25
MIN_QUEUE_DELAY_S = 0.25

# The row with the empty incarnation has the start of the current period, for all conductors. Only
# its first 15 s extend, so a flood of connections cannot hide a failure for longer.
# An unreachable member stays so. SKIP LOCKED: a locked row is being refreshed.
EXTEND_SQL = """
WITH period AS (
    INSERT INTO heartbeats AS h VALUES ('', now()) ON CONFLICT (incarnation) DO UPDATE
    SET received_at = CASE WHEN abs(extract(epoch FROM now() - h.received_at)) < 20
                           THEN h.received_at ELSE now() END
    RETURNING received_at > now() - interval '15 seconds' AS is_open)
UPDATE heartbeats SET received_at = now() - interval '2 seconds' WHERE incarnation IN (
    SELECT incarnation FROM heartbeats WHERE (TABLE period) AND incarnation <> ''
    AND received_at > now() - interval '5 seconds' AND received_at < now() - interval '3 seconds'
    AND split_part(incarnation, ':', 1) NOT IN (SELECT name FROM nodes WHERE role <> 'host')
    FOR UPDATE SKIP LOCKED)"""


async def extend_reachability(database: Database, get_queue_delay_s: Callable[[], float]) -> None:
    """While handshakes are queued, keep the heartbeats of reachable hosts from expiring."""
    while True:
        await asyncio.sleep(CHECK_INTERVAL_S)
        if get_queue_delay_s() >= MIN_QUEUE_DELAY_S:
            with contextlib.suppress(ConnectionError):
                await database.execute(EXTEND_SQL)
