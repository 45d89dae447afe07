"""Chooses the leader. The lease only limits takeovers; safety comes from the epoch.

A server takes the lease once it has seen it unchanged for `LEASE_S` on its own monotonic clock, so
clock skew has no effect. A database outage restarts that time, and the leader keeps its lease.
"""

import asyncio
import contextlib
from typing import NoReturn

from hitless.server.store import JournalStore

LEASE_S = 3.0
_RENEWAL_INTERVAL_S = 0.5
_POLL_INTERVAL_S = 0.25


async def win_election(store: JournalStore, name: str) -> int:
    loop = asyncio.get_running_loop()
    observed, observed_at = None, 0.0
    while True:
        try:
            if (lease := await store.get_lease()) != observed:
                observed, observed_at = lease, loop.time()
            # A lease under this server's own name belongs to its previous process.
            is_free = lease.name in ("", name) or loop.time() - observed_at >= LEASE_S
            if is_free and (epoch := await store.take_lease(lease, name)):
                return epoch
        except ConnectionError:
            observed = None
        await asyncio.sleep(_POLL_INTERVAL_S)


class LeaseKeeper:
    def __init__(self, store: JournalStore, epoch: int) -> None:
        self._store = store
        self._epoch = epoch
        self._loop = asyncio.get_running_loop()
        self._renewed_at = self._loop.time()

    @property
    def is_current(self) -> bool:
        return self._loop.time() - self._renewed_at < LEASE_S

    async def run(self) -> NoReturn:
        """Raises StaleEpochError."""
        while True:
            started_at = self._loop.time()
            with contextlib.suppress(ConnectionError):
                await self._store.renew_lease(self._epoch)
                self._renewed_at = started_at
            await asyncio.sleep(_RENEWAL_INTERVAL_S)
