"""Follows the revisions that agents wait for, with one query however many agents wait."""

import asyncio
import collections
import contextlib
import time

from hitless.database.client import Database
from hitless.rpc.tasks import Signal, wait_for_event
from hitless_cloud.services.store import desired_state
from hitless_cloud.services.store.ledger import DESIRED_STATE_CHANNEL

RECHECK_INTERVAL_S = 1.0


class RevisionTracker:
    def __init__(self, database: Database) -> None:
        self._database = database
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
                revisions, cursor = await desired_state.load_revisions(self._database, cursor)
                for topic, revision in revisions.items():
                    if revision != self._revisions.get(topic):
                        self._revisions[topic] = revision
                        self._signals[topic].notify()
            await wait_for_event(notified, RECHECK_INTERVAL_S)

    async def wait_for_revision(self, topic: str, after_revision: int, timeout_s: float) -> bool:
        """Return whether the revision of `topic` exceeded `after_revision` within `timeout_s`."""
        deadline = time.monotonic() + timeout_s
        while self._revisions.get(topic, -1) <= after_revision:
            if not await self._signals[topic].wait(deadline - time.monotonic()):
                return False
        return True
