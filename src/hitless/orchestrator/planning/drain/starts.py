"""Cordons a selected host and reserves its destinations, after making room if necessary.

An *offer* is a selected host whose reservation is still to come.
"""

import asyncio
from typing import NamedTuple

from hitless.orchestrator.driver import Blocker
from hitless.orchestrator.model.drain_protocol import DrainScope
from hitless.orchestrator.planning.drain.components import Components, ComponentUser
from hitless.orchestrator.planning.drain.destinations import (
    DrainPlan,
    describe_shortage,
    plan_drain,
)
from hitless.orchestrator.planning.drain.fleet import Claim
from hitless.orchestrator.planning.drain.guests import list_guests
from hitless.orchestrator.planning.drain.reservations import (
    MAX_UNEXPLAINED_REFUSAL_COUNT,
)
from hitless.orchestrator.planning.drain.search import search_drain
from hitless.orchestrator.planning.drain.selection import Choice
from hitless.orchestrator.planning.drain.transfers import Drain
from hitless.placement.model import Guest, Host

_MAX_RESERVE_ATTEMPT_COUNT = 5  # A create may take the memory between a plan and its reservation.
MAX_OFFER_AGE_S = 5.0  # Only the planner checks the reserve for creates, so its plans expire.


class _Offer(NamedTuple):
    choice: Choice
    claim: Claim
    time: float


class DrainStarts(ComponentUser):
    def __init__(self, components: Components) -> None:
        super().__init__(components)
        self._offers: dict[str, _Offer] = {}
        self._reserved_hosts: set[str] = set()  # Their drain has yet to begin.

    def add_offer(self, choice: Choice) -> None:
        """The next selection has to see the plan, although its reservation is still to come."""
        self._withdraw_offer(choice.host)
        claim = self._reservations.add_claim(choice.plan.moves if choice.plan else (), choice.host)
        self._offers[choice.host] = _Offer(choice, claim, asyncio.get_running_loop().time())
        if choice.is_early:
            self._early_starts.waiting_hosts.add(choice.host)
        if choice.plan is None:
            self._candidates.evicting_hosts.add(choice.host)

    def withdraw_unadmitted_offers(self, min_age_s: float = 0) -> None:
        now = asyncio.get_running_loop().time()
        for name, offer in list(self._offers.items()):
            if now - offer.time >= min_age_s and name not in self._context.hosts_in_maintenance:
                self._withdraw_offer(name)

    def _withdraw_offer(self, host: str) -> None:
        if offer := self._offers.pop(host, None):
            self._reservations.end_claim(offer.claim)
            self._early_starts.waiting_hosts.discard(host)
            self._candidates.evicting_hosts.discard(host)

    async def is_trial_refused(self, host: str, scope: DrainScope) -> bool:
        """Reserve the first moves of a drain, and release them."""
        source = self._fleet.hosts[host]
        guests, backlog_mib = list_guests(source, scope), self._transfers.backlog_mib
        plan = plan_drain(self._fleet, source, guests, backlog_mib, allow_evictions=True)
        if plan.evictions or not plan.is_feasible:
            plan = search_drain(self._fleet, source, guests, scope, plan)
        moves = plan.evictions[:1] or plan.moves
        for _ in range(MAX_UNEXPLAINED_REFUSAL_COUNT if moves and plan.is_feasible else 0):
            if await self._reservations.reserve_moves(host, moves):
                await self._migrations.cancel(self._transfers.list_transfers(host))
                break
            if any(map(self._reservations.is_excluded, moves)):
                return True
        return False

    async def reserve(self, host: str, scope: DrainScope) -> bool:
        try:
            if not await self._reserve_offer(host, scope) and (
                await self._reserve_host(host, scope) or not self._is_cordoned(host)
            ):
                return False
        finally:
            self._candidates.evicting_hosts.discard(host)
        self._candidates.mark_started(host, scope)
        self._reserved_hosts.add(host)
        return True

    async def ensure_reserved(self, host: str, scope: DrainScope) -> list[Blocker]:
        """Without `reserve`, a drain still starts only if all of it is possible."""
        self._withdraw_offer(host)
        if host in self._reserved_hosts:
            self._reserved_hosts.remove(host)
            return []
        self.withdraw_unadmitted_offers()  # No selection precedes a restore, and one may claim it.
        try:
            return await self._reserve_host(host, scope)
        finally:
            self._candidates.evicting_hosts.discard(host)

    def mark_ended(self, host: str) -> None:
        self._withdraw_offer(host)
        self._reserved_hosts.discard(host)
        self._candidates.mark_ended(host)

    async def _reserve_offer(self, host: str, scope: DrainScope) -> bool:
        """Reserve the plan of the selection, unless it is old or the host's guests have changed."""
        if host not in self._offers:
            return False
        await self._migrations.refresh_host(host)
        offer, source = self._offers.get(host), self._fleet.hosts.get(host)
        if offer is None or source is None or (plan := offer.choice.plan) is None:
            return False
        planned_ids = {g.guest_id for g in (*plan.unplaced, *(move.guest for move in plan.moves))}
        if asyncio.get_running_loop().time() - offer.time > MAX_OFFER_AGE_S or planned_ids != {
            guest.guest_id for guest in self._list_unreserved(source, scope)
        }:
            return False
        self._withdraw_offer(host)
        if offer.choice.is_early:
            self._early_starts.waiting_hosts.add(host)
        if not await self._reservations.reserve_moves(host, plan.moves, host):
            return False
        await self._migrations.refresh_host(host)
        return self._is_cordoned(host)

    def _list_unreserved(self, source: Host, scope: DrainScope) -> list[Guest]:
        reserved_ids = {item.move.guest_id for item in self._transfers.list_transfers(source.name)}
        return [item for item in list_guests(source, scope) if item.guest_id not in reserved_ids]

    def _is_cordoned(self, host: str) -> bool:
        return host in self._fleet.hosts and self._context.owner in self._fleet.hosts[host].cordons

    async def _reserve_host(self, host: str, scope: DrainScope) -> list[Blocker]:
        """Cordon `host` and reserve for all its guests, or return the shortage that prevents it."""
        attempt_count = 0
        while attempt_count < _MAX_RESERVE_ATTEMPT_COUNT:
            await self._reservations.synchronize()
            self._withdraw_offer(host)  # Only now, or a later selection could take its memory.
            if (source := self._fleet.hosts.get(host)) is None:
                break
            guests, is_cordoned = list_guests(source, scope), self._is_cordoned(host)
            if is_cordoned:
                guests = [guest for guest in guests if guest.running and guest.migratable]
                transfers = list(self._transfers.by_id.values())
                await self._migrations.cancel(
                    item
                    for item in transfers
                    if item.move.destination == host and item.state == "reserved"
                )
                is_waiting = host in self._early_starts.waiting_hosts
                if not guests or is_waiting or any(item.move.source == host for item in transfers):
                    break
            else:
                self._early_starts.waiting_hosts.discard(host)
                guests = self._list_unreserved(source, scope)
            backlog_mib = self._transfers.backlog_mib
            plan = plan_drain(self._fleet, source, guests, backlog_mib, allow_evictions=True)
            may_start_early = (
                scope == "all_guests" and not is_cordoned and len(guests) == len(source.guests)
            )
            if (
                may_start_early
                and (plan.evictions or not plan.is_feasible)
                and (first_part := self._early_starts.plan_start(source, backlog_mib))
            ):
                plan = first_part
                self._early_starts.waiting_hosts.add(host)
            elif guests or scope == "all_guests":
                self._early_starts.waiting_hosts.discard(host)
                if plan.evictions or not plan.is_feasible:
                    plan = search_drain(self._fleet, source, guests, scope, plan)
                if not plan.is_feasible:
                    if self._fleet.refusals.drop_preferences():
                        continue
                    return [describe_shortage(self._fleet, source, plan)]
            if plan.evictions:
                self._candidates.evicting_hosts.add(host)
                await self.evict(host, plan)
            elif await self._reservations.reserve_moves(
                host, plan.moves, None if is_cordoned else host
            ):
                await self._migrations.refresh_host(host)
                break
            # An attempt that excludes one of its own destinations is progress.
            attempt_count += not any(
                map(self._reservations.is_excluded, plan.evictions + plan.moves)
            )
        return []

    async def evict(self, host: str, plan: DrainPlan) -> None:
        """Make room for the guests of `host`. The caller plans again whatever happens."""
        is_ordered = plan.has_ordered_evictions
        for batch in [[item] for item in plan.evictions] if is_ordered else [plan.evictions]:
            if not (
                self._transfers.list_transfers(host)
                or await self._reservations.reserve_moves(host, batch)
            ):
                return
            drain = await self._run_evictions(host)
            await self._reservations.synchronize()
            for failure in drain.failures:
                cause = f"its migration failed: {failure.detail or 'timeout'}"
                self._reservations.exclude_hosts(
                    failure.move.guest_id, [failure.move.destination], cause, is_reservation=False
                )
            if drain.completed_count < len(batch):
                return

    async def _run_evictions(self, host: str) -> Drain:
        with self._transfers.register_drain(host) as drain:
            while transfers := self._transfers.list_transfers(host):
                self._admission.admit(host)
                if all(item.is_overdue() for item in self._transfers.started.values()):
                    await self._migrations.cancel(transfers)  # They have become busy.
                await self._cancellations.check_overdue(transfers)
                await self._migrations.start_admitted(host)
                await drain.wait_for_change()
        return drain
