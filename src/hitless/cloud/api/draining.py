"""Moves tenant traffic off a cordoned control node, so that its reboot fails no request."""

import asyncio
import contextlib
import time

from hitless.database.client import Database

POLL_INTERVAL_S = 0.5
# Also covers the time in which clients leave this node's proxy, after it stops using this API.
QUIET_PERIOD_S = 2.5

_DRAIN_SQL = """
SELECT drain_route_revision, applied_route_revision FROM node_state
WHERE name = $1 AND drain_route_revision IS NOT NULL"""
_REPORT_SQL = """
UPDATE node_state SET applied_route_revision = $2 WHERE name = $1 AND applied_route_revision < $2"""


class DrainMonitor:
    """While `is_draining`, the health check fails and every other route is still served."""

    def __init__(self, database: Database, node: str) -> None:
        self.is_draining = False
        self.request_count = 0  # In progress.
        self.last_request_time = 0.0  # When the last one ended, health checks aside.
        self._database = database
        self._node = node

    async def follow_cordon(self) -> None:
        while True:
            with contextlib.suppress(ConnectionError):
                await self._check_cordon()
            await asyncio.sleep(POLL_INTERVAL_S)

    async def _check_cordon(self) -> None:
        rows = await self._database.fetch(_DRAIN_SQL, self._node)
        now = time.monotonic()
        if not self.is_draining:
            self.last_request_time = now  # The quiet period starts with the failing health check.
        self.is_draining = bool(rows)
        is_quiet = not self.request_count and now - self.last_request_time >= QUIET_PERIOD_S
        for drain_revision, applied_revision in rows:
            if is_quiet and applied_revision < drain_revision:
                await self._database.execute(_REPORT_SQL, self._node, drain_revision)
