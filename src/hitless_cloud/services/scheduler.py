"""Assigns hosts to pending guests. Any number of schedulers may run: they keep no state."""

import asyncio
import logging
import random
from collections.abc import Mapping

from hitless.database.client import Database
from hitless.protocol.service import StoredEntry
from hitless.rpc.tasks import wait_for_event
from hitless_cloud.services.checks import PROBE_QUERY
from hitless_cloud.services.service import ControlBase
from hitless_cloud.services.store import routes, scheduling
from hitless_cloud.services.store.ledger import SCHEDULER_CHANNEL, change_ledger

RECHECK_INTERVAL_S = 1.0  # Finds freed capacity, and work whose notification was lost.
# Lets creates accumulate into batches, and leaves the ledger's lock to others.
_ROUND_INTERVAL_S = 0.05
_PRUNE_INTERVAL_S = 10.0
_log = logging.getLogger(__name__)


async def schedule_guests(database: Database, node: str = "") -> None:
    """Consider each pending guest once."""
    if not (await database.fetch(scheduling.HAS_WORK_SQL))[0][0]:
        return
    after_key: int | None = 0
    while after_key is not None:
        async with database.transaction() as connection:
            hosts = await scheduling.list_responsive_hosts(connection)  # Needs no lock.
            async with change_ledger(connection) as change:
                after_key = await scheduling.place_pending_guests(change, hosts, after_key, node)
                await scheduling.release_deleted_resources(change, hosts)
                await routes.mark_routed_guests(change)


class Scheduler(ControlBase):
    async def start(self, stored: Mapping[str, StoredEntry]) -> None:
        self.tasks.spawn(self._schedule_forever())
        self.tasks.spawn(self._prune_keys_forever())

    async def stop(self) -> None:
        await self.tasks.cancel()

    async def answer_query(self, name: str, argument: bytes) -> bytes:
        return b"" if name == PROBE_QUERY else await super().answer_query(name, argument)

    async def _schedule_forever(self) -> None:
        work_arrived = asyncio.Event()
        self.database.listen(SCHEDULER_CHANNEL, lambda _: work_arrived.set())
        while True:
            work_arrived.clear()
            try:
                await schedule_guests(self.database, self.context.node)
            except ConnectionError as error:
                _log.warning("scheduling is delayed: %s", error)
            except Exception:
                _log.exception("scheduling failed")
            await asyncio.sleep(_ROUND_INTERVAL_S)
            await wait_for_event(work_arrived, RECHECK_INTERVAL_S)

    async def _prune_keys_forever(self) -> None:
        while True:
            await asyncio.sleep(_PRUNE_INTERVAL_S * random.uniform(0.5, 1.5))
            try:
                await self.database.execute(scheduling.PRUNE_KEYS_SQL)
            except ConnectionError as error:
                _log.warning("pruning idempotency keys is delayed: %s", error)
