"""Moves a stopping conductor's members to its successor, as fast as that one admits them."""

import asyncio
import contextlib
import os
import time
from collections.abc import Mapping
from typing import Self

from hitless.protocol.service import ServiceContext, StoredEntry
from hitless.rpc.peer import Listener

COUNTER_KEY = "connection_counter"
# Members without a connection. The successor needs about 1.5 ms for each, and one waits 2.5 s.
WINDOW_SIZE = 640
MIN_CLOSES_PER_S = 400.0  # For a successor that does not count, or members that go elsewhere.
_MAX_DURATION_S = 20.0  # Ends before the manifest's stop_timeout_s.
_POLL_INTERVAL_S = 0.02


class ConnectionCounter:
    """An eventfd that a conductor shares with its successor, through the descriptor store."""

    def __init__(self, descriptor: int) -> None:
        self.descriptor = descriptor

    @classmethod
    def adopt(cls, context: ServiceContext, stored: Mapping[str, StoredEntry]) -> Self:
        if COUNTER_KEY in stored:
            return cls(stored[COUNTER_KEY].descriptors[0])
        descriptor = os.eventfd(0, os.EFD_CLOEXEC | os.EFD_NONBLOCK)
        context.descriptors.store(COUNTER_KEY, b"", [descriptor])
        return cls(descriptor)

    def increment(self) -> None:
        os.eventfd_write(self.descriptor, 1)

    def take_count(self) -> int:
        """Return the number of connections that were admitted since the previous call."""
        with contextlib.suppress(BlockingIOError):
            return os.eventfd_read(self.descriptor)
        return 0


async def close_gradually(listener: Listener, counter: ConnectionCounter) -> None:
    """Close every connection of `listener`, and serve the remaining ones meanwhile."""
    listener.stop_accepting()
    counter.take_count()
    peers, started_at = list(listener.peers), time.monotonic()
    min_rate = max(MIN_CLOSES_PER_S, (len(peers) - WINDOW_SIZE) / _MAX_DURATION_S)
    admitted_count = 0
    for index, peer in enumerate(peers):
        while index >= WINDOW_SIZE + max(
            admitted_count, int(min_rate * (time.monotonic() - started_at))
        ):
            await asyncio.sleep(_POLL_INTERVAL_S)
            admitted_count += counter.take_count()
        peer.close()
    listener.close()
