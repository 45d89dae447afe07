"""Empties a cordoned host: starts its migrations, and replaces the reservations that it loses."""

import asyncio
import collections
from collections.abc import Iterable

from hitless.orchestrator.driver import BlockedError, Blocker, require_listing
from hitless.orchestrator.model.cordons import UPGRADE_OWNER
from hitless.orchestrator.model.drain_protocol import DrainScope
from hitless.orchestrator.planning.drain.cancellations import describe_members
from hitless.orchestrator.planning.drain.components import Components, ComponentUser
from hitless.orchestrator.planning.drain.copy_ahead import CopiesAhead
from hitless.orchestrator.planning.drain.destinations import (
    describe_shortage,
    plan_drain,
)
from hitless.orchestrator.planning.drain.guests import (
    QUIET_WAIT_S,
    describe_busy_guest,
    list_guests,
)
from hitless.orchestrator.planning.drain.links import get_path_rate
from hitless.orchestrator.planning.drain.migrations import FULL_POLL_INTERVAL_S
from hitless.orchestrator.planning.drain.redirects import BLOCKED_WAIT_S, Redirects
from hitless.orchestrator.planning.drain.search import search_drain
from hitless.orchestrator.planning.drain.starts import MAX_OFFER_AGE_S, DrainStarts
from hitless.orchestrator.planning.drain.transfers import POLL_INTERVAL_S, Drain
from hitless.placement.model import Host

MAX_FAILURE_COUNT = 3  # Of one guest's migrations, before its host is set aside.


class Evacuator(ComponentUser):
    def __init__(self, components: Components, starts: DrainStarts, copies: CopiesAhead) -> None:
        super().__init__(components)
        self._starts = starts
        self._copies = copies
        self._redirects = Redirects(self._fleet, self._migrations, self._reservations)
        self.stall_time: float | None = None  # Since when only busy guests are left to move.

    async def empty_host(self, host: str, scope: DrainScope, drain: Drain) -> list[Blocker]:
        """Return no blocker once `host` is empty."""
        migrations, loop = self._migrations, asyncio.get_running_loop()
        progress_time, completed_count = loop.time(), 0
        while True:
            await self._cancellations.check_overdue(
                item for item in self._transfers.cancelling.values() if host in item.hosts
            )
            if cause := self._find_slow_source_cause(host):
                self._candidates.mark_postponed(host)
                await migrations.cancel(self._transfers.list_transfers(host), cause)
                return [Blocker("migration_not_converging", host, cause)]
            await self._redirects.leave_slow_destinations(host, drain.restarted_ids)
            await self._redirects.leave_busy_destinations(drain)
            is_moving = any(
                item.state != "reserved" for item in self._transfers.list_transfers(host)
            )
            if drain.has_aborted or not is_moving or host in self._early_starts.waiting_hosts:
                drain.has_aborted = False
                await self._context.wait_until_running()
                await migrations.refresh_host(host)
                source = self._fleet.reported_hosts.get(host)  # A claim brings it no guest.
                if source is None and self._context.owner != UPGRADE_OWNER:
                    return [Blocker("member_unreachable", host, "an operator removed it")]
                if source is None or not (list_guests(source, scope) or source.incoming):
                    require_listing(source)
                    self.stall_time = None
                    self._candidates.mark_drained(host)
                    if drain.completed_count:
                        self._retries.add_completion(host)
                    self._early_starts.waiting_hosts.discard(host)
                    return []
                if failure := _find_repeated_failure(drain):
                    self._require_reachable(host)
                    is_upgrade = self._context.owner == UPGRADE_OWNER
                    if not (is_upgrade and self._retries.add_failure(failure, loop.time())):
                        raise BlockedError(failure)
                    return [failure]
                blockers = await self._reserve_remaining(source, scope, drain)
                self._admission.admit(host)
                if drain.completed_count > completed_count or not blockers:
                    progress_time, completed_count = loop.time(), drain.completed_count
                elif self._get_retry_time(blockers) - progress_time >= QUIET_WAIT_S:
                    self.stall_time = progress_time
                    return blockers
                is_moving = False
            await self._migrations.start_admitted(host)
            # A running migration ends with an event, unless its cancellation hangs.
            is_undisturbed = is_moving and not self._transfers.cancelling
            timeout_s = FULL_POLL_INTERVAL_S if is_undisturbed else POLL_INTERVAL_S
            if drain.blocked_time is not None:
                timeout_s = min(timeout_s, drain.blocked_time + BLOCKED_WAIT_S - loop.time())
            await drain.wait_for_change(max(timeout_s, 0) + 1e-6)

    def _require_reachable(self, host: str) -> None:
        """A rollback admits an unreachable host, whose failed migrations need no `resume`."""
        members = [item for item in self._reservations.unreachable_members if item.node == host]
        if members:
            detail = "sends no heartbeat, and the migrations from its host fail"
            raise BlockedError(*describe_members(members, detail))

    def _get_retry_time(self, blockers: Iterable[Blocker]) -> float:
        """Return the earliest time at which one of `blockers` can end."""
        times = (self._busy_guests.get_retry_time(blocker.subject) for blocker in blockers)
        return max(min(times), asyncio.get_running_loop().time())

    def _find_slow_source_cause(self, host: str) -> str:
        """Return why an upgrade gives the host's slot to another for now, or ""."""
        source, speeds = self._fleet.hosts.get(host), self._fleet.speeds
        if not (source and speeds.is_slow_source(source) and self._context.owner == UPGRADE_OWNER):
            return ""
        running = (item for item in self._transfers.list_transfers(host) if item.started_time)
        is_measured = any(speeds.is_calibrated(get_path_rate(item.path)) for item in running)
        return speeds.describe_host(source) * (
            is_measured and self._candidates.can_postpone(source)
        )

    async def _reserve_remaining(
        self, source: Host, scope: DrainScope, drain: Drain
    ) -> list[Blocker]:
        """Give each guest a reservation. Return what blocks the drain, if nothing can move."""
        now = asyncio.get_running_loop().time()
        transfers = self._transfers.list_transfers(source.name)
        reserved_ids = self._transfers.guest_counts
        guests = list_guests(source, scope)
        blockers = {
            guest.guest_id: blocker
            for guest in guests
            if (blocker := self._busy_guests.find_blocker(guest, source, now))
        }
        missing = [
            guest
            for guest in guests
            if guest.guest_id not in reserved_ids and guest.running and guest.migratable
        ]
        if all(guest.guest_id in reserved_ids for guest in guests):
            self._early_starts.waiting_hosts.discard(source.name)
        if missing:
            await self._reservations.synchronize(source.name)
            self._starts.withdraw_unadmitted_offers(MAX_OFFER_AGE_S)  # They hold memory.
            # Unless a host is returning, finishing the drain restores the reserve soonest.
            can_wait = self._can_wait(source)
            source = self._fleet.hosts.get(source.name, source)
            plan = plan_drain(
                self._fleet,
                source,
                missing,
                self._transfers.compute_other_backlog_mib(
                    self._transfers.list_transfers(source.name)
                ),
                avoided_hosts=drain.unconverged_destinations.union(
                    failure.move.destination for failure in drain.failures
                ),
                keeps_reserve=can_wait,
            )
            if can_wait:
                plan.unplaced.clear()
            elif plan.unplaced:
                plan = search_drain(
                    self._fleet, source, missing, scope, plan, allow_evictions=False
                )
            if self._fleet.refusals.drop_preferences(guest.guest_id for guest in plan.unplaced):
                plan.unplaced.clear()  # The next pass places them.
            if plan.moves:
                await self._reservations.reserve_moves(source.name, plan.moves)
            for guest in plan.unplaced:
                self._copies.request_memory(source)
                blockers[guest.guest_id] = describe_shortage(self._fleet, source, plan)
        running_ids = {guest.guest_id for guest in guests if guest.running}
        for transfer in transfers:
            is_waiting = transfer.state == "reserved" and transfer.move.guest_id in running_ids
            if is_waiting and not self._admission.choose_rate(transfer):
                blockers.setdefault(
                    transfer.move.guest_id, describe_busy_guest(transfer.guest, source)
                )
        can_move = any(guest.guest_id not in blockers for guest in guests)
        return [] if can_move else list(dict.fromkeys(blockers.values()))

    def _can_wait(self, source: Host) -> bool:
        returning = self._early_starts.iterate_returning_hosts(source.pool)
        return source.name in self._early_starts.waiting_hosts and any(returning)


def _find_repeated_failure(drain: Drain) -> Blocker | None:
    counts = collections.Counter(failure.move.guest_id for failure in drain.failures)
    for failure in reversed(drain.failures):
        move = failure.move
        if counts[move.guest_id] >= MAX_FAILURE_COUNT:
            detail = (
                f"migrating guest {move.guest_id} from {move.source} failed {MAX_FAILURE_COUNT}"
                f" times, last to {move.destination}: {failure.detail or 'timeout'}"
            )
            return Blocker("step_failed", move.source, detail)
    return None
