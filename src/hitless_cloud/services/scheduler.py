"""Assigns hosts to pending guests. Schedulers take turns, so one of them places each guest."""

import asyncio
import logging
import random
import time
from collections.abc import Awaitable, Callable, Mapping

from hitless.database.client import Connection, Database
from hitless.protocol.service import StoredEntry
from hitless.rpc.tasks import wait_for_event
from hitless_cloud.services.checks import PROBE_QUERY
from hitless_cloud.services.service import ControlBase
from hitless_cloud.services.store import expiry, migrations, routes, scheduling
from hitless_cloud.services.store.fleet_view import STARTING_GUESTS_SQL, FleetView, PendingGuest
from hitless_cloud.services.store.ledger import SCHEDULER_CHANNEL
from hitless_cloud.services.store.lost_peers import LostPeers
from hitless_cloud.services.store.transactions import SHARED_LOCK_SQL, LedgerChange, change_ledger

RECHECK_INTERVAL_S = 1.0  # Finds freed capacity, and work whose notification was lost.
_ROUND_INTERVAL_S = 0.05  # Lets creates accumulate into batches.
_REFRESH_INTERVAL_S = 10.0  # Bounds the changes that a create finds unloaded.
_MAX_CONFLICT_COUNT = 3  # In one round. The next round considers the guests again.
_PRUNE_INTERVAL_S = 10.0
_SCHEDULER_LOCK_KEY = 0x7363686564  # "sched". It precedes the ledger's lock.
_LOCK_SCHEDULER_SQL = f"SELECT pg_advisory_xact_lock({_SCHEDULER_LOCK_KEY})"
_log = logging.getLogger(__name__)


async def schedule_guests(
    database: Database, node: str = "", view: FleetView | None = None
) -> None:
    """Consider each pending guest, and do the work that no agent's report has triggered."""
    view = view or FleetView(database)
    [work] = await database.fetch(scheduling.DUE_WORK_SQL)
    if work["has_deleted_resources"]:
        await view.refresh_hosts()

        async def release_resources(change: LedgerChange) -> None:
            hosts = await view.sample_responsive_hosts(change.connection)
            await scheduling.release_deleted_resources(change, hosts)

        await _apply_change(database, release_resources)
    if work["has_due_migrations"]:
        await _apply_change(database, migrations.advance_due_migrations)
    has_placed_guests = work["has_pending_guests"] and await _place_pending_guests(
        database, node, view
    )
    if work["has_routed_guests"] or has_placed_guests:  # There may be no network node to wait for.
        await _apply_change(database, routes.mark_routed_guests)


async def _apply_change(
    database: Database, apply: Callable[[LedgerChange], Awaitable[object]]
) -> None:
    async with (
        database.transaction(first_sql=SHARED_LOCK_SQL) as connection,
        change_ledger(connection, lock_sql="") as change,
    ):
        await apply(change)


async def _place_pending_guests(database: Database, node: str, view: FleetView) -> bool:
    """Return whether any guest had a proposal."""
    after_key, conflict_count, has_proposed = 0, 0, False
    await view.refresh_hosts()  # The bulk of the changes, before other schedulers have to wait.
    while True:
        async with database.transaction(first_sql=_LOCK_SCHEDULER_SQL) as connection:
            if not (pending := await scheduling.list_pending_guests(connection, after_key, node)):
                return has_proposed
            await view.refresh_hosts()
            proposal_count, is_accepted = await _place_batch(connection, view, pending)
        has_proposed |= proposal_count > 0
        if not is_accepted and conflict_count < _MAX_CONFLICT_COUNT:
            conflict_count += 1
        elif len(pending) == scheduling.BATCH_SIZE:
            after_key = pending[-1].key
        else:
            return has_proposed


async def _place_batch(
    connection: Connection, view: FleetView, pending: list[PendingGuest]
) -> tuple[int, bool]:
    """Return the number of proposals, and False if some proposal was refused."""
    proposals = await view.propose_hosts(connection, pending)
    pinned_ids = {item.guest.guest_id for item in pending if item.requested_host}
    chosen = {guest: host for guest, host in proposals.items() if guest.guest_id not in pinned_ids}
    unresponsive = await view.find_unresponsive_hosts(connection, set(chosen.values()))
    proposals = {
        guest: host for guest, host in proposals.items() if chosen.get(guest) not in unresponsive
    }
    return len(proposals), await scheduling.place_guests(connection, proposals) and not unresponsive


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
        self._view = FleetView(self.database)
        self.tasks.spawn(self._schedule_forever())
        pruner = expiry.KeyPruner(self.database)
        self.tasks.spawn(_repeat_periodically(pruner.prune_keys, _PRUNE_INTERVAL_S))
        self.tasks.spawn(_repeat_periodically(self._correct_times, RECHECK_INTERVAL_S))
        self.tasks.spawn(_repeat_periodically(self._find_slow_starts, RECHECK_INTERVAL_S))
        lost_peers = LostPeers(self.database)
        self.tasks.spawn(_repeat_periodically(lost_peers.release_migrations, RECHECK_INTERVAL_S))

    async def stop(self) -> None:
        await self.tasks.cancel()

    async def answer_query(self, name: str, argument: bytes) -> bytes:
        return b"" if name == PROBE_QUERY else await super().answer_query(name, argument)

    async def _schedule_forever(self) -> None:
        work_arrived = asyncio.Event()
        self.database.listen(SCHEDULER_CHANNEL, lambda _: work_arrived.set())
        next_refresh_time = 0.0
        while True:
            work_arrived.clear()
            try:
                if time.monotonic() >= next_refresh_time:
                    await self._view.refresh_hosts()
                    next_refresh_time = time.monotonic() + _REFRESH_INTERVAL_S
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
        self._view.record_starting_guests(await self.database.fetch(STARTING_GUESTS_SQL))
