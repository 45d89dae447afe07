"""Keeps a host reachable while its heartbeat may be waiting for this conductor's TLS handshake.

The members of a lost conductor reconnect at once. At thousands of hosts their handshakes take
longer than the 5 s for which a heartbeat counts, so its absence says nothing about the host.
Only the schemas of releases 1 to 4 need this, since they have no heartbeat sessions.
"""

import asyncio
import contextlib
import time
from collections.abc import Callable

from hitless.database.client import Database

CHECK_INTERVAL_S = 0.25
MIN_QUEUE_DELAY_S = 0.25
# A member that timed out in the queue may try the lost conductor next, for 2.5 s and a backoff.
RETRY_DURATION_S = 3.5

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
    """While handshakes are queued or retried, keep reachable hosts' heartbeats from expiring."""
    deadline = 0.0
    while True:
        await asyncio.sleep(CHECK_INTERVAL_S)
        if get_queue_delay_s() >= MIN_QUEUE_DELAY_S:
            deadline = time.monotonic() + RETRY_DURATION_S
        if time.monotonic() < deadline:
            with contextlib.suppress(ConnectionError):
                await database.execute(EXTEND_SQL)
