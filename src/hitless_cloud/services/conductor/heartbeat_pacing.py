"""Bounds the CPU time of heartbeats. A host sends the next one when it receives the reply."""

import asyncio
import time

from hitless.rpc.peer import Listener
from hitless_cloud.compat.membership import HEARTBEAT_INTERVAL_S, MAX_HEARTBEAT_INTERVAL_S
from hitless_cloud.services.conductor.reachability import MIN_QUEUE_DELAY_S

MAX_HEARTBEATS_PER_S = 4000  # About 0.4 cores (journal/design/scale.md).
MAX_FIXED_TIMEOUT_INTERVAL_S = 1.75  # The sender of a single `Heartbeat` times out after 2.5 s.
_SAMPLE_INTERVAL_S = 0.1
_LAG_DURATION_S = 2.0  # After its last sign. Every host has then been told of it.


class HeartbeatPacer:
    def __init__(self, listener: Listener) -> None:
        self._listener = listener
        self._is_lagging = False

    def compute_interval_s(self, *, has_fixed_timeout: bool) -> float:
        """Return how long to delay the reply to a host's heartbeat. Handshakes have priority.

        A lagging event loop lengthens only an interval that its timeout follows. With a fixed
        timeout, the longer delay and the lag together would make the member reconnect.
        """
        maximum_s = MAX_FIXED_TIMEOUT_INTERVAL_S if has_fixed_timeout else MAX_HEARTBEAT_INTERVAL_S
        if self._listener.get_queue_delay_s() >= MIN_QUEUE_DELAY_S or (
            self._is_lagging and not has_fixed_timeout
        ):
            return maximum_s
        interval_s = len(self._listener.peers) / MAX_HEARTBEATS_PER_S
        return min(max(interval_s, HEARTBEAT_INTERVAL_S), maximum_s)

    async def follow_lag(self) -> None:
        lagging_until = 0.0
        while True:
            due_at = time.monotonic() + _SAMPLE_INTERVAL_S
            await asyncio.sleep(_SAMPLE_INTERVAL_S)
            if (now := time.monotonic()) - due_at >= MIN_QUEUE_DELAY_S:
                lagging_until = now + _LAG_DURATION_S
            self._is_lagging = now < lagging_until
