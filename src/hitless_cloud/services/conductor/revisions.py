"""Follows the revisions that agents wait for, however many agents wait.

A notification names the changed nodes, whose watchers then load their state without another query.
It can be lost, so once a second one query returns the revisions that have changed since the last.
"""

import asyncio
import collections
import time
from collections.abc import Awaitable, Callable
from typing import TypeVar

from hitless.database.client import Database
from hitless.rpc.tasks import Signal, wait_for_event
from hitless_cloud.services import messages
from hitless_cloud.services.messages import HostState, PortState, RouteState
from hitless_cloud.services.store import desired_state, history
from hitless_cloud.services.store.transactions import (
    DESIRED_STATE_CHANNEL,
    GUESTS_KEY_SUFFIX,
    ROUTES_KEY,
)

StateT = TypeVar("StateT", HostState, PortState, RouteState)
RECHECK_INTERVAL_S = 1.0
_MIN_RECHECK_INTERVAL_S = 0.005
_MIN_REBASE_INTERVAL_S = 60.0  # For the requests of one topic, whose revisions may be false.
_EPOCH_KEY = "*epoch"


class RevisionTracker:
    """A topic is a node's name, or ROUTES_KEY."""

    def __init__(self, database: Database, private_network: str) -> None:
        self._database = database
        self._private_network = private_network
        self._requested_revisions: dict[str, int] = {}  # Those above `_revisions`, by topic.
        self._next_rebase_times: dict[str, float] = {}
        self._requested_epoch = 0  # Of a network node, and not yet compared with the database's.
        self._revisions: dict[str, int] = {}
        self._notification_count = 0
        # The number of each topic's last notification, until a read that began later has ended.
        self._notified: dict[str, int] = {}
        self._recheck_due = asyncio.Event()
        # By notification key: a host's compute agent waits for the one with GUESTS_KEY_SUFFIX.
        self._signals: dict[str, Signal] = collections.defaultdict(Signal)

    async def follow_revisions(self) -> None:
        self._database.listen(DESIRED_STATE_CHANNEL, self._handle_notification)
        cursor = None
        while True:
            self._recheck_due.clear()
            try:
                cursor = await self._recheck_revisions(cursor)
            except ConnectionError:
                cursor = None  # A restored database reuses transaction IDs.
            await asyncio.sleep(_MIN_RECHECK_INTERVAL_S)
            await wait_for_event(self._recheck_due, RECHECK_INTERVAL_S)

    def request_epoch_check(self, epoch: int) -> None:
        """A network node knows a version state of `epoch`, which this process has not read."""
        self._requested_epoch = max(self._requested_epoch, epoch)
        self._recheck_due.set()

    async def watch_state(
        self,
        topic: str,
        after_revision: int,
        load_state: Callable[[], Awaitable[StateT]],
        key_suffix: str = "",
    ) -> StateT | None:
        """Return a state that is newer than `after_revision`, or None after `WATCH_TIMEOUT_S`."""
        deadline = time.monotonic() + messages.WATCH_TIMEOUT_S
        if self._revisions.get(topic, -1) < after_revision < 1 << 63:
            requested = self._requested_revisions.get(topic, -1)
            self._requested_revisions[topic] = max(requested, after_revision)
            if topic == ROUTES_KEY:  # The API serves a restored database until it is rebased.
                self._recheck_due.set()
        while True:
            if self._revisions.get(topic, -1) > after_revision:
                return await load_state()
            if (number := self._notified.get(topic)) is not None:
                state = await load_state()
                if self._notified.get(topic) == number:
                    del self._notified[topic]
                self._revisions[topic] = max(self._revisions.get(topic, -1), state.revision)
                if state.revision > after_revision:
                    return state
            elif not await self._signals[topic + key_suffix].wait(deadline - time.monotonic()):
                return None
            if time.monotonic() >= deadline:
                return None

    def _handle_notification(self, payload: str) -> None:
        if not payload:
            self._recheck_due.set()
            return
        self._notification_count += 1
        for key in payload.split(","):
            if (topic := key.removesuffix(GUESTS_KEY_SUFFIX)) in self._revisions:
                self._notified[topic] = self._notification_count
                self._wake_watchers(topic + GUESTS_KEY_SUFFIX, key)
            else:
                self._recheck_due.set()

    def _wake_watchers(self, *keys: str) -> None:
        for key in keys:
            if signal := self._signals.pop(key, None):
                signal.notify()

    async def _recheck_revisions(self, cursor: str | None) -> str | None:
        """Read the revisions that have changed since `cursor`, and return the next cursor."""
        await self._rebase_if_epoch_is_lost()
        known, requested = dict(self._revisions), dict(self._requested_revisions)
        notification_count = self._notification_count
        revisions, next_cursor = await desired_state.load_revisions(
            self._database, cursor, list(requested)
        )
        await self._rebase_if_behind(revisions, known, requested)
        for topic, revision in revisions.items():
            current = self._revisions.get(topic, -1)
            if revision > current or revision < current == known.get(topic):
                self._revisions[topic] = revision
            self._wake_watchers(topic + GUESTS_KEY_SUFFIX, topic)
        self._notified = {
            topic: number for topic, number in self._notified.items() if number > notification_count
        }
        return None if cursor and next_cursor and int(next_cursor) < int(cursor) else next_cursor

    async def _rebase_if_epoch_is_lost(self) -> None:
        epoch, self._requested_epoch = self._requested_epoch, 0  # Each heartbeat repeats it.
        if (
            epoch
            and time.monotonic() >= self._next_rebase_times.get(_EPOCH_KEY, 0)
            and await history.rebase_if_epoch_is_lost(self._database, self._private_network, epoch)
        ):
            self._next_rebase_times[_EPOCH_KEY] = time.monotonic() + _MIN_REBASE_INTERVAL_S

    async def _rebase_if_behind(
        self, revisions: dict[str, int], known: dict[str, int], requested: dict[str, int]
    ) -> None:
        """`revisions` were read after the two others, so a lower one shows lost commits."""
        if seen := [known[key] for key, value in revisions.items() if value < known.get(key, -1)]:
            await history.rebase_revisions(self._database, self._private_network, max(seen))
        # The routes come first, since they rebase all.
        for topic, revision in sorted(requested.items(), key=lambda item: item[0] != ROUTES_KEY):
            is_lost = revision > revisions.get(topic, revision)
            if is_lost and time.monotonic() >= self._next_rebase_times.get(topic, 0):
                if topic == ROUTES_KEY:
                    await history.rebase_revisions(self._database, self._private_network, revision)
                else:
                    await history.rebase_host_revisions(self._database, topic, revision)
                self._next_rebase_times[topic] = time.monotonic() + _MIN_REBASE_INTERVAL_S
            if self._requested_revisions.get(topic) == revision:
                del self._requested_revisions[topic]
