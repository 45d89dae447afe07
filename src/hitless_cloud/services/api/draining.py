"""Moves tenant traffic off a cordoned control node, so that its reboot fails no request."""

import asyncio
import contextlib
import time
from collections.abc import Awaitable, Callable
from typing import TypeVar

from hitless.database.client import Database
from hitless.database.config import DatabaseUnavailableError, LockTimeoutError

T = TypeVar("T")
POLL_INTERVAL_S = 0.5
_RETRY_INTERVAL_S = 0.05
# Also covers the time in which clients leave this node's proxy, after it stops using this API.
QUIET_PERIOD_S = 2.5
SWITCHOVER_TIMEOUT_S = 3.5  # Of all the waits of one request together; the proxy waits 4 s.

_DRAIN_SQL = """
SELECT name, drain_route_revision, applied_route_revision FROM node_state JOIN nodes USING (name)
WHERE role = 'control' AND NOT removed AND drain_route_revision IS NOT NULL"""
_REPORT_SQL = """
UPDATE node_state SET applied_route_revision = $2 WHERE name = $1 AND applied_route_revision < $2"""


def compute_request_deadline() -> float:
    return time.monotonic() + SWITCHOVER_TIMEOUT_S


class DrainMonitor:
    """While `is_draining`, the health check fails and every other route is still served."""

    def __init__(self, database: Database, node: str) -> None:
        self.is_draining = False
        self.request_count = 0  # In progress.
        self.last_request_time = 0.0  # When the last one ended, health checks aside.
        # A control node's reboot may move the primary. Until this time an outage counts as planned.
        self._switchover_expected_until = 0.0
        self._database = database
        self._node = node

    async def follow_cordon(self) -> None:
        while True:
            with contextlib.suppress(ConnectionError):
                await self._check_cordon()
            await asyncio.sleep(POLL_INTERVAL_S)

    async def retry_during_switchover(
        self, attempt: Callable[[], Awaitable[T]], deadline: float
    ) -> T:
        """Repeat an `attempt` that had no effect. In an unplanned outage it is refused at once."""
        while True:
            try:
                return await attempt()
            except DatabaseUnavailableError as error:
                is_late = time.monotonic() > min(deadline, self._switchover_expected_until)
                if is_late or isinstance(error, LockTimeoutError):
                    raise
            await asyncio.sleep(_RETRY_INTERVAL_S)

    async def _check_cordon(self) -> None:
        rows = await self._database.fetch(_DRAIN_SQL)
        now = time.monotonic()
        self._switchover_expected_until = (
            now + POLL_INTERVAL_S + SWITCHOVER_TIMEOUT_S if rows else 0
        )
        rows = [row for row in rows if row["name"] == self._node]
        if not self.is_draining:
            self.last_request_time = now  # The quiet period starts with the failing health check.
        self.is_draining = bool(rows)
        is_quiet = not self.request_count and now - self.last_request_time >= QUIET_PERIOD_S
        for _, drain_revision, applied_revision in rows:
            if is_quiet and applied_revision < drain_revision:
                await self._database.execute(_REPORT_SQL, self._node, drain_revision)
