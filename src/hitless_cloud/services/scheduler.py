"""Assigns hosts to pending guests. Any number of schedulers may run: they only cache."""

import asyncio
import logging
import random
from collections.abc import Awaitable, Callable, Mapping

from hitless.database.client import Connection, Database
from hitless.placement.model import Guest
from hitless.protocol.service import StoredEntry
from hitless.rpc.tasks import wait_for_event
from hitless_cloud.services.checks import PROBE_QUERY
from hitless_cloud.services.service import ControlBase
from hitless_cloud.services.store import expiry, migrations, routes, scheduling
from hitless_cloud.services.store.ledger import SCHEDULER_CHANNEL, change_ledger

RECHECK_INTERVAL_S = 1.0  # Finds freed capacity, and work whose notification was lost.
# Lets creates accumulate into batches, and leaves the ledger's lock to others.
_ROUND_INTERVAL_S = 0.05
_MAX_CONFLICT_COUNT = 3  # In one round. The next round considers the guests again.
_PRUNE_INTERVAL_S = 10.0
_SCHEDULER_LOCK_KEY = 0x7363686564  # "sched". It precedes the ledger's lock.
_log = logging.getLogger(__name__)


async def schedule_guests(
    database: Database, node: str = "", view: scheduling.FleetView | None = None
) -> None:
    """Consider each pending guest. The lock covers only the hosts that were chosen before it."""
    if not (await database.fetch(scheduling.HAS_WORK_SQL))[0][0]:
        return
    view, after_key, conflict_count = view or scheduling.FleetView(), 0, 0
    while True:
        async with database.transaction() as connection:
            await view.refresh_responsive_hosts(connection)
            pending = await scheduling.list_pending_guests(connection, after_key, node)
            capacity = await view.load_capacity(connection, pending) if pending else None
        proposals = view.propose_hosts(capacity, pending) if capacity else {}
        async with database.transaction() as connection:
            is_accepted = await _commit_round(connection, proposals, view.responsive_hosts)
        if not is_accepted and conflict_count < _MAX_CONFLICT_COUNT:
            conflict_count += 1
        elif len(pending) == scheduling.BATCH_SIZE:
            after_key = pending[-1].key
        else:
            return


async def _commit_round(
    connection: Connection, proposals: Mapping[Guest, str], responsive_hosts: list[str]
) -> bool:
    """Return False if the ledger refused some proposal.

    Every scheduler finds the same work. They take turns, so that only one takes the ledger's lock.
    """
    await connection.execute(f"SELECT pg_advisory_xact_lock({_SCHEDULER_LOCK_KEY})")
    [(has_placements, needs_cleanup, has_routed_guests)] = await connection.fetch(
        scheduling.REMAINING_WORK_SQL, [guest.guest_id for guest in proposals]
    )
    if not (has_placements or needs_cleanup or has_routed_guests):
        return True
    async with change_ledger(connection) as change:
        is_accepted = await scheduling.place_guests(change, proposals)
        if needs_cleanup:
            await scheduling.release_deleted_resources(change, responsive_hosts)
        if has_routed_guests:
            await routes.mark_routed_guests(change)
            await migrations.complete_confirmed_migrations(change)
    return is_accepted


async def _repeat_periodically(action: Callable[[], Awaitable[None]], interval_s: float) -> None:
    while True:
        await asyncio.sleep(interval_s * random.uniform(0.5, 1.5))
        try:
            await action()
        except ConnectionError as error:
            _log.debug("%s is delayed: %s", action.__name__, error)  # Scheduling logs the outage.
        except Exception:
            _log.exception("%s failed", action.__name__)


class Scheduler(ControlBase):
    async def start(self, stored: Mapping[str, StoredEntry]) -> None:
        self._view = scheduling.FleetView()
        self.tasks.spawn(self._schedule_forever())
        pruner = expiry.KeyPruner(self.database)
        self.tasks.spawn(_repeat_periodically(pruner.prune_keys, _PRUNE_INTERVAL_S))
        self.tasks.spawn(_repeat_periodically(self._correct_times, RECHECK_INTERVAL_S))
        self.tasks.spawn(_repeat_periodically(self._find_slow_starts, RECHECK_INTERVAL_S))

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
                await schedule_guests(self.database, self.context.node, self._view)
            except ConnectionError as error:
                _log.warning("scheduling is delayed: %s", error)
            except Exception:
                _log.exception("scheduling failed")
            await asyncio.sleep(_ROUND_INTERVAL_S)
            await wait_for_event(work_arrived, RECHECK_INTERVAL_S)

    async def _correct_times(self) -> None:
        await self.database.execute(expiry.CORRECT_TIMES_SQL)

    async def _find_slow_starts(self) -> None:
        self._view.record_starting_guests(await self.database.fetch(scheduling.STARTING_GUESTS_SQL))
