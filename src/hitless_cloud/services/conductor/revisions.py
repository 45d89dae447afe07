"""Follows the revisions that agents wait for, with one query however many agents wait."""

import asyncio
import collections
import contextlib
import time

from hitless.database.client import Database
from hitless.rpc.tasks import Signal, wait_for_event
from hitless_cloud.services.store import desired_state, history
from hitless_cloud.services.store.transactions import DESIRED_STATE_CHANNEL

RECHECK_INTERVAL_S = 1.0
_MIN_REBASE_INTERVAL_S = 60.0  # For the requests of one topic, whose revisions may be false.


class RevisionTracker:
    def __init__(self, database: Database, private_network: str) -> None:
        self._database = database
        self._private_network = private_network
        self._requested_revisions: dict[str, int] = {}  # Those above `_revisions`, by topic.
        self._distrusted_until: dict[str, float] = {}
        self._revisions: dict[str, int] = {}
        self._signals: dict[str, Signal] = collections.defaultdict(Signal)

    async def follow_revisions(self) -> None:
        notified = asyncio.Event()
        self._database.listen(DESIRED_STATE_CHANNEL, lambda _: notified.set())
        cursor, reload_at = None, 0.0
        while True:
            notified.clear()
            if time.monotonic() >= reload_at:  # A restored database reuses transaction IDs.
                cursor, reload_at = None, time.monotonic() + RECHECK_INTERVAL_S
            with contextlib.suppress(ConnectionError):
                requested = {} if cursor else dict(self._requested_revisions)
                revisions, cursor = await desired_state.load_revisions(self._database, cursor)
                await self._rebase_if_behind(revisions, requested)
                for topic, revision in revisions.items():
                    if revision != self._revisions.get(topic):
                        self._revisions[topic] = revision
                        self._signals[topic].notify()
            await wait_for_event(notified, RECHECK_INTERVAL_S)

    async def wait_for_revision(self, topic: str, after_revision: int, timeout_s: float) -> bool:
        """Return whether the revision of `topic` exceeded `after_revision` within `timeout_s`."""
        deadline = time.monotonic() + timeout_s
        if self._revisions.get(topic, -1) < after_revision < 1 << 63:
            requested = self._requested_revisions.get(topic, -1)
            self._requested_revisions[topic] = max(requested, after_revision)
        while self._revisions.get(topic, -1) <= after_revision:
            if not await self._signals[topic].wait(deadline - time.monotonic()):
                return False
        return True

    async def _rebase_if_behind(self, revisions: dict[str, int], requested: dict[str, int]) -> None:
        """`revisions` were read after `requested` arrived, so a lower one shows lost commits."""
        known = self._revisions
        if seen := [known[key] for key, value in revisions.items() if value < known.get(key, -1)]:
            await history.rebase_revisions(self._database, self._private_network, max(seen))
        for topic, revision in sorted(requested.items()):  # The routes first: they rebase all.
            is_lost = revision > revisions.get(topic, revision)
            if is_lost and time.monotonic() >= self._distrusted_until.get(topic, 0):
                if topic == desired_state.ROUTES_TOPIC:
                    await history.rebase_revisions(self._database, self._private_network, revision)
                else:
                    await history.rebase_host_revisions(self._database, topic, revision)
                self._distrusted_until[topic] = time.monotonic() + _MIN_REBASE_INTERVAL_S
            if self._requested_revisions.get(topic) == revision:
                del self._requested_revisions[topic]
