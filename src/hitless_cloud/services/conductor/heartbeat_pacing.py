"""Bounds the CPU time of heartbeats. A host sends the next one when it receives the reply."""

import asyncio
import time

from hitless.rpc.peer import Listener
from hitless_cloud.compat.membership import HEARTBEAT_INTERVAL_S, MAX_HEARTBEAT_INTERVAL_S
from hitless_cloud.services.conductor.reachability import MIN_QUEUE_DELAY_S

MAX_HEARTBEATS_PER_S = 4000  # About 0.4 cores (journal/design/scale.md).
_SAMPLE_INTERVAL_S = 0.1
_OVERLOAD_DURATION_S = 2.0  # After its last sign. Every host has then been told of it.


def compute_heartbeat_interval_s(peer_count: int, *, is_overloaded: bool) -> float:
    """Return how long to delay the reply to a host's heartbeat."""
    if is_overloaded:
        return MAX_HEARTBEAT_INTERVAL_S
    interval_s = peer_count / MAX_HEARTBEATS_PER_S
    return min(max(interval_s, HEARTBEAT_INTERVAL_S), MAX_HEARTBEAT_INTERVAL_S)


class HeartbeatPacer:
    """Slows the heartbeats while handshakes are queued or the event loop lags."""

    def __init__(self, listener: Listener) -> None:
        self.interval_s = HEARTBEAT_INTERVAL_S
        self._listener = listener

    async def follow_load(self) -> None:
        overloaded_until = 0.0
        while True:
            due_at = time.monotonic() + _SAMPLE_INTERVAL_S
            await asyncio.sleep(_SAMPLE_INTERVAL_S)
            now = time.monotonic()
            if max(now - due_at, self._listener.get_queue_delay_s()) >= MIN_QUEUE_DELAY_S:
                overloaded_until = now + _OVERLOAD_DURATION_S
            self.interval_s = compute_heartbeat_interval_s(
                len(self._listener.peers), is_overloaded=now < overloaded_until
            )
