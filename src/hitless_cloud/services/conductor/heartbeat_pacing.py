"""Bounds the CPU time of heartbeats. A member sends the next one when it receives the reply."""

from hitless.rpc.peer import Listener
from hitless_cloud.compat.membership import HEARTBEAT_INTERVAL_S
from hitless_cloud.services.conductor.reachability import MIN_QUEUE_DELAY_S

MAX_HEARTBEATS_PER_S = 4000  # About 0.4 cores (journal/design/scale.md).
MAX_INTERVAL_S = 1.75  # A member of any release times out after 2.5 s.


def compute_heartbeat_interval_s(listener: Listener) -> float:
    """Return how long to delay the reply to a host's heartbeat. Queued handshakes have priority."""
    if listener.get_queue_delay_s() >= MIN_QUEUE_DELAY_S:
        return MAX_INTERVAL_S
    interval_s = len(listener.peers) / MAX_HEARTBEATS_PER_S
    return min(max(interval_s, HEARTBEAT_INTERVAL_S), MAX_INTERVAL_S)
