"""Chooses the leader. The lease only limits takeovers; safety comes from the epoch.

A server takes the lease once it has seen it unchanged for `LEASE_S` on its own monotonic clock, so
clock skew has no effect. A database outage restarts that time, and the leader keeps its lease.
"""

import asyncio
import logging
from collections.abc import Callable
from typing import NoReturn

from hitless.server.store import JournalStore

LEASE_S = 3.0
_RENEWAL_INTERVAL_S = 0.5
_POLL_INTERVAL_S = 0.25
_log = logging.getLogger(__name__)


async def win_election(
    store: JournalStore, name: str, report_reason: Callable[[str], None] = lambda _: None
) -> int:
    """Return the new epoch. Until then, `report_reason` receives why this server does not lead."""
    loop = asyncio.get_running_loop()
    observed, observed_at = None, 0.0
    while True:
        try:
            if (lease := await store.get_lease()) != observed:
                observed, observed_at = lease, loop.time()
            report_reason(f"{lease.name or 'no server'} holds the lease of epoch {lease.epoch}")
            # A lease under this server's own name belongs to its previous process.
            is_free = lease.name in ("", name) or loop.time() - observed_at >= LEASE_S
            is_free = is_free or not await store.has_session(lease.epoch)
            if is_free and (epoch := await store.take_lease(lease, name)):
                return epoch
        except ConnectionError as error:
            observed = None
            report_reason(f"the lease is unavailable: {error}")
        await asyncio.sleep(_POLL_INTERVAL_S)


class LeaseKeeper:
    def __init__(self, store: JournalStore, epoch: int) -> None:
        self._store = store
        self._epoch = epoch
        self._loop = asyncio.get_running_loop()
        self._renewed_at = self._loop.time()
        self._failure = ""

    @property
    def is_current(self) -> bool:
        return self._loop.time() - self._renewed_at < LEASE_S

    def describe_expiry(self) -> str:
        age_s = self._loop.time() - self._renewed_at
        cause = self._failure or "the renewal is in progress"
        return f"its lease of epoch {self._epoch} was last renewed {age_s:.1f} s ago: {cause}"

    async def run(self) -> NoReturn:
        """Raises StaleEpochError."""
        while True:
            started_at = self._loop.time()
            try:
                await self._store.renew_lease(self._epoch)
                self._renewed_at, self._failure = started_at, ""
            except ConnectionError as error:
                if not self._failure:
                    _log.warning("cannot renew the lease of epoch %d: %s", self._epoch, error)
                self._failure = str(error)
            await asyncio.sleep(max(started_at + _RENEWAL_INTERVAL_S - self._loop.time(), 0))
