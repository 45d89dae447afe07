"""Chooses the leader. The lease only limits takeovers; safety comes from the epoch.

A server takes the lease once it has seen it unchanged for `LEASE_S` on its own monotonic clock, so
clock skew has no effect. A database outage restarts that time, and the leader keeps its lease.

A server that has just started, or was stalled, knows only bounds of the lease's age. It assumes the
upper bound if the holder's port is closed. The others still wait for a dead holder's lease, so that
repeated crashes leave the servers time to restart (journal/design/leader-election.md).
"""

import asyncio
import logging
import math
from collections.abc import Callable
from typing import NoReturn

from hitless.database.client import Database
from hitless.server.storage.directory import is_leader_port_closed
from hitless.server.storage.store import LEASE_S, JournalStore, Lease

_RENEWAL_INTERVAL_S = 0.5
_POLL_INTERVAL_S = 0.25
_MIN_LEASE_AGE_S = 2 * _RENEWAL_INTERVAL_S  # Protects a live leader whose URL is wrong or filtered.
_MIN_GAIN_S = 0.5  # Closer to the expiry, a connection attempt could delay the takeover.
_MAX_EPOCH_INCREMENT = 1 << 32  # A restore raises the epoch to the Unix time.
_log = logging.getLogger(__name__)


class Candidate:
    """One server's view of the lease."""

    def __init__(self, database: Database, name: str) -> None:
        self.reason = "it is connecting to the journal database"  # Why it does not lead.
        self._database = database
        self._store = JournalStore(database)
        self._name = name
        self._loop = asyncio.get_running_loop()
        self._won_epoch: int | None = None
        self._increment = 1
        self._observed: Lease | None = None
        self._has_changed = asyncio.Event()
        self._read_at = -math.inf  # The start of the previous read, or the last failure.
        self._changed_after = self._changed_before = 0.0  # The bounds of the last change's time.

    async def observe_lease(self) -> Lease:
        """Raises ConnectionError."""
        started_at = self._loop.time()
        if (lease := await self._store.get_lease()) != self._observed:
            if self._observed is not None:
                self._has_changed.set()
            self._observed = lease
            self._changed_after, self._changed_before = self._read_at, self._loop.time()
        self._read_at = started_at
        self.reason = f"{lease.name or 'no server'} holds the lease of epoch {lease.epoch}"
        return lease

    async def wait_for_renewal(self) -> None:
        """Return once `win_election` has observed the next change of the lease."""
        self._has_changed.clear()
        await self._has_changed.wait()

    def record_outage(self, error: ConnectionError) -> None:
        """Restarts the lease's time, because the leader may have been unable to renew it."""
        self._observed, self._read_at = None, self._loop.time()
        self.reason = f"the journal database is unavailable: {error}"

    async def win_election(self, get_min_epoch: Callable[[], float] = lambda: 0) -> int:
        """Return the new epoch."""
        while True:
            try:
                lease = await self.observe_lease()
                if (remaining_s := await self._get_remaining_s(lease)) < _POLL_INTERVAL_S:
                    await asyncio.sleep(remaining_s)  # A renewal meanwhile fails `take_lease`.
                    increment = self._choose_increment(lease)
                    raised = max(increment, int(get_min_epoch()) - lease.epoch)
                    if epoch := await self._store.take_lease(lease, self._name, raised):
                        self._won_epoch, self._increment = epoch, increment
                        return epoch
            except ConnectionError as error:
                self.record_outage(error)
            await asyncio.sleep(_POLL_INTERVAL_S)

    def _choose_increment(self, lease: Lease) -> int:
        """Grow it while terms end with no successor: the cloud or a node knows a later epoch.

        That happens when the lease comes from a backup.
        """
        has_successor = lease.epoch != self._won_epoch
        return 1 if has_successor else min(self._increment * 16, _MAX_EPOCH_INCREMENT)

    async def _get_remaining_s(self, lease: Lease) -> float:
        # A lease under this server's own name belongs to its previous process.
        if lease.name in ("", self._name):
            return 0
        now = self._loop.time()
        min_age_s, max_age_s = now - self._changed_before, now - self._changed_after
        if (
            max_age_s >= LEASE_S
            and _MIN_LEASE_AGE_S <= min_age_s < LEASE_S - _MIN_GAIN_S
            and await is_leader_port_closed(self._database)
        ):
            return 0
        return max(self._changed_before + LEASE_S - self._loop.time(), 0)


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
