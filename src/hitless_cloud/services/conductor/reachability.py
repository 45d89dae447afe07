"""Keeps a host reachable while its heartbeat may be waiting for this conductor's TLS handshake.

The members of a lost conductor reconnect at once. At thousands of hosts their handshakes take
longer than the 5 s for which a heartbeat counts, so its absence says nothing about the host.
"""

import asyncio
import collections
import contextlib
import time
from collections.abc import Callable

from hitless.database.client import Database

CHECK_INTERVAL_S = 0.25
MIN_QUEUE_DELAY_S = 0.25
# At most 15 s in any minute, so that a flood of connections cannot hide a host's failure.
MAX_EXTENSION_COUNT, _WINDOW_S = 60, 60.0

# An unreachable member stays so. SKIP LOCKED: a locked row is being refreshed.
_EXTEND_SQL = """
UPDATE heartbeats SET received_at = now() - interval '2 seconds' WHERE incarnation IN (
    SELECT incarnation FROM heartbeats
    WHERE received_at > now() - interval '5 seconds' AND received_at < now() - interval '3 seconds'
    AND split_part(incarnation, ':', 1) NOT IN (SELECT name FROM nodes WHERE role <> 'host')
    FOR UPDATE SKIP LOCKED)"""


async def extend_reachability(database: Database, get_queue_delay_s: Callable[[], float]) -> None:
    """While handshakes are queued, keep the heartbeats of reachable hosts from expiring."""
    extension_times: collections.deque[float] = collections.deque(maxlen=MAX_EXTENSION_COUNT)
    while True:
        await asyncio.sleep(CHECK_INTERVAL_S)
        now = time.monotonic()
        if get_queue_delay_s() >= MIN_QUEUE_DELAY_S and (
            len(extension_times) < MAX_EXTENSION_COUNT or extension_times[0] < now - _WINDOW_S
        ):
            extension_times.append(now)
            with contextlib.suppress(ConnectionError):
                await database.execute(_EXTEND_SQL)
