"""Copies the memory of the next hosts' guests while other hosts hold the maintenance slots.

A copy ahead is an ordinary reservation whose first round has been sent. Only its host's drain
starts it, so dropping one costs nothing but the bytes (journal/design/copy-ahead.md). The journal
lists the hosts, and each pass derives the rest from the ledger, so a new leader continues.
"""

import asyncio
import collections
import dataclasses
from collections.abc import Collection, Container, Iterable, Iterator, Sequence

from hitless.orchestrator.driver import BlockedError
from hitless.orchestrator.model.drain_protocol import DrainScope
from hitless.orchestrator.model.records import CopyAheadDropped, CopyAheadStarted
from hitless.orchestrator.planning.drain.candidates import Request
from hitless.orchestrator.planning.drain.components import Components, ComponentUser
from hitless.orchestrator.planning.drain.destinations import DrainPlan, plan_drain
from hitless.orchestrator.planning.drain.guests import list_guests
from hitless.orchestrator.planning.drain.links import get_drain_rate, get_path_rate
from hitless.orchestrator.planning.drain.redirects import Redirects
from hitless.orchestrator.planning.drain.selection import Choice
from hitless.orchestrator.planning.drain.transfers import Transfer
from hitless.placement.model import Guest, Host
from hitless.rpc.tasks import run_concurrently, wait_for_event

_PASS_INTERVAL_S = 2.0
# A pause that ends by itself, or a new leader's survey, is usually shorter.
MAX_WAIT_S = 30.0
_RETRY_DELAY_S = 30.0  # After a pool has needed the memory, or the cloud could not copy.
_SEARCHES_PER_REBOOT = 30  # For the next host, while none fits.
_MAX_STALL_S = 5.0  # A create or a delete delays the start of a drain for less.
_MAX_ATTEMPT_COUNT = 2  # Of one guest. After that its drain reserves and copies it.
# Creates may use this share of their reserve before a copy is dropped, so that churn drops none.
_USABLE_RESERVE_RATIO = 0.5
# A drain may have to wait for a copy's link, so only a short copy shares it to hide its set-up.
_MAX_SHARED_COPY_S = 2.0
_SHARED_LINK_RATIO = 0.25


@dataclasses.dataclass
class _Attempts:
    counts: collections.Counter[str] = dataclasses.field(default_factory=collections.Counter)
    destinations: dict[str, str] = dataclasses.field(default_factory=dict)  # The latest, by guest.
    restarted_ids: list[str] = dataclasses.field(default_factory=list)  # For a slow destination.
    checked_host: Host | None = None  # As it was when none of its guests had a blocker.
    stop_time: float | None = None  # Since when the host could not enter maintenance.


class CopiesAhead(ComponentUser):
    def __init__(self, components: Components) -> None:
        super().__init__(components)
        self._redirects = Redirects(self._fleet, self._migrations, self._reservations)
        self._attempts: dict[str, _Attempts] = collections.defaultdict(_Attempts)
        self._needy_hosts: dict[str, str] = {}  # By pool: a host whose drain lacks memory.
        self._retry_times: dict[str, float] = {}  # By pool; "" for all.
        # Their requests may have been lost. They hold links, so the next `run` repeats those.
        self._admitted: list[Transfer] = []
        self._started_hosts: set[str] = set()  # If one waits again, its drain has failed.
        self._full_racks: Container[str] = ()  # At the latest selection.
        self._stall_time: float | None = None
        self._stall_report_time = 0.0
        self._lock = asyncio.Lock()  # Held while a host's transfers change.

    async def run(self) -> None:
        """Run until cancelled. Raises ConnectionError."""
        context, changed, loop = self._context, self._transfers.changed, asyncio.get_running_loop()
        pass_time, host_count = loop.time(), 0
        while True:
            await context.wait_for_copy_ahead()
            changed.clear()
            async with self._lock:
                if loop.time() >= pass_time or len(context.copies_ahead) < host_count:
                    await self._update_hosts()
                    pass_time = loop.time() + _PASS_INTERVAL_S
                    host_count = len(context.copies_ahead)
                await self._start_copies()
            await wait_for_event(changed, max(pass_time - loop.time(), 0))

    async def find_choice(self, request: Request) -> Choice | None:
        """Return a host that is copied ahead, unless another pool's memory decides the end.

        Such a pool may need evictions or early starts, and so never have a host to copy ahead.
        """
        self._full_racks = request.full_racks
        for pool in self._selector.list_bottleneck_pools() if self._context.copies_ahead else ():
            if hosts := [host for host in self._iterate_hosts() if host.pool == pool]:
                choice = self._find_copied_host(hosts, request)
            else:
                choice = await self._selector.find_pool_choice(pool, request)
            if choice:
                return choice
        return self._find_copied_host(self._iterate_hosts(), request)

    def _find_copied_host(self, hosts: Iterable[Host], request: Request) -> Choice | None:
        """Return the one with the least left to copy whose drain can start; the oldest first."""
        candidates = request.candidates
        hosts = (host for host in hosts if host.name in candidates)
        for host in sorted(hosts, key=lambda h: self._estimate_copy_s(h, candidates[h.name])):
            guests = list_guests(host, candidates[host.name])
            if (
                host.rack not in request.full_racks
                and not host.incoming
                and all(guest.running for guest in guests)
                and not self._find_obstacle(host, guests)
                and (plan := self._plan(host, self._list_unreserved(guests))).is_feasible
            ):
                self._stall_time = None
                return Choice(host.name, plan)
        return None

    def report_stall(self) -> None:
        """No host is in maintenance and none can start, perhaps because of the copies."""
        now = asyncio.get_running_loop().time()
        if self._stall_time is None or now - self._stall_report_time > _MAX_STALL_S:
            self._stall_time = now
        self._stall_report_time = now

    async def hand_over(self, host: str) -> None:
        """Return once only its drain changes the transfers of `host`, which is in maintenance."""
        self._started_hosts.add(host)
        if self._attempts.pop(host, None):
            async with self._lock:
                self._transfers.changed.set()  # The next host follows.

    def request_memory(self, host: Host) -> None:
        """The drain of `host` lacks destinations, so the next pass drops a copy in its pool."""
        if any(other.pool == host.pool for other in self._iterate_hosts()):
            self._needy_hosts[host.pool] = host.name

    async def _update_hosts(self) -> None:
        context = self._context
        await self._reservations.refresh_fleet()
        for name in self._attempts.keys() - context.copies_ahead.keys():
            del self._attempts[name]
        for index, name in enumerate(list(context.copies_ahead)):
            if cause := self._find_drop_cause(name, index):
                await self._drop_host(name, cause)
        for pool, host in {host.pool: host for host in self._iterate_hosts()}.items():
            if cause := self._find_memory_cause(pool):
                self._delay_pool(pool)
                await self._drop_host(host.name, cause)  # The latest has copied least.
        self._needy_hosts.clear()
        if not context.copies_ahead:
            self._stall_time = None
        for name in list(context.copies_ahead):
            await self._reserve_guests(name)
        while start := await self._choose_host():
            await context.record(start)
            await self._reservations.refresh_fleet()
            await self._reserve_guests(start.node)

    def _find_drop_cause(self, name: str, index: int) -> str:
        context, host = self._context, self._fleet.hosts.get(name)
        if context.copies_ahead.get(name) != context.operation_id:
            return "its operation has been replaced"
        if index >= (limit := context.policy.copy_ahead_hosts or 0):
            return f"the operation has copy_ahead_hosts={limit}"
        if host is None or name in context.deferred_hosts:
            return "the host is deferred or removed"
        if name in context.hosts_in_maintenance:
            return "the host is switched without a drain"
        attempts, now = self._attempts[name], asyncio.get_running_loop().time()
        if self._stall_time and self._stall_report_time - self._stall_time >= _MAX_STALL_S:
            self._delay_pool("")
            return "no drain can start"
        if name not in context.waiting_hosts:
            cause = "the operation is paused, or the host no longer waits for a drain"
        else:
            is_checked = host is attempts.checked_host
            guests = [] if is_checked else list_guests(host, context.waiting_hosts[name])
            cause = self._find_obstacle(host, guests)
            attempts.checked_host = None if cause else host
        if not cause:
            attempts.stop_time = None
        elif attempts.stop_time is None:
            attempts.stop_time = now
        return cause if now - (attempts.stop_time or now) >= MAX_WAIT_S else ""

    def _find_obstacle(self, host: Host, guests: Sequence[Guest]) -> str:
        now, speeds = asyncio.get_running_loop().time(), self._fleet.speeds
        if any(member.node == host.name for member in self._reservations.unreachable_members):
            return "the host is unreachable"
        if self._fleet.reported_hosts[host.name].cordons:
            return "an operator has cordoned the host"
        if any(item.is_overdue() for item in self._transfers.list_transfers(host.name)):
            return "a cancelled copy does not end"
        if speeds.is_slow_source(host) and self._candidates.can_postpone(host):
            return speeds.describe_host(host)
        if any(self._fleet.is_eviction_barred(guest, host) for guest in guests):
            return "a blackout is near"
        blockers = (self._busy_guests.find_blocker(guest, host, now) for guest in guests)
        return next((blocker.detail for blocker in blockers if blocker), "")

    def _find_memory_cause(self, pool: str) -> str:
        if name := self._needy_hosts.get(pool):
            return f"the drain of {name} needs the memory"
        totals = self._fleet.pools[pool]
        minimum_mib = self._fleet.get_reserve_mib(pool) * (1 - _USABLE_RESERVE_RATIO)
        is_short = totals.free_block_count * totals.block_mib < minimum_mib
        return f"creates in pool {pool} need the memory" if is_short else ""

    def _delay_pool(self, pool: str) -> None:
        self._retry_times[pool] = asyncio.get_running_loop().time() + _RETRY_DELAY_S

    async def _drop_host(self, name: str, cause: str) -> None:
        if name in self._context.copies_ahead:
            transfers = self._transfers.list_transfers(name)
            await self._migrations.cancel(transfers, cause)
            copied_mib = sum(item.copied_mib for item in transfers)
            await self._context.record(CopyAheadDropped(name, cause, copied_mib))

    async def _choose_host(self) -> CopyAheadStarted | None:
        context, now = self._context, asyncio.get_running_loop().time()
        delayed_pools = {pool for pool, time in self._retry_times.items() if time > now}
        is_full = len(context.copies_ahead) >= (context.policy.copy_ahead_hosts or 0)
        if is_full or "" in delayed_pools or not context.waiting_hosts:
            return None
        if await context.driver.find_copy_ahead_obstacle():
            self._delay_pool("")
            return None
        self._candidates.update(context.waiting_hosts)
        overdue = self._transfers.list_overdue_transfers()
        skipped = self._started_hosts.union(item.move.source for item in overdue)
        candidates = {n: scope for n, scope in context.waiting_hosts.items() if n not in skipped}
        request = Request(candidates, self._full_racks, self._transfers.backlog_mib)
        choice = self._selector.find_next_drain(request, delayed_pools)
        if choice is None and self._full_racks:
            choice = self._selector.find_next_drain(request._replace(full_racks=()), delayed_pools)
        if choice is None:
            self._retry_times[""] = now + context.reboot_duration_s / _SEARCHES_PER_REBOOT
            return None
        guests = list_guests(self._fleet.hosts[choice.host], candidates[choice.host])
        return CopyAheadStarted(choice.host, len(guests), sum(item.memory_mib for item in guests))

    async def _reserve_guests(self, name: str) -> None:
        """Also replaces the destinations that are lost, and those that are slow."""
        context, hosts = self._context, self._fleet.hosts
        if not (name in context.copies_ahead and name in context.waiting_hosts and name in hosts):
            return
        attempts, scope = self._attempts[name], context.waiting_hosts[name]
        for transfer in self._transfers.list_transfers(name):
            destination = hosts.get(transfer.move.destination)
            if destination is None or destination.cordons:
                await self._migrations.cancel([transfer], "its destination is unavailable")
        await self._redirects.leave_slow_destinations(name, attempts.restarted_ids)
        if (host := hosts.get(name)) is None:
            return
        guests = [
            guest
            for guest in self._list_unreserved(list_guests(host, scope))
            if guest.running and attempts.counts[guest.guest_id] < _MAX_ATTEMPT_COUNT
        ]
        if guests and name in context.copies_ahead:
            avoided = {attempts.destinations.get(guest.guest_id, "") for guest in guests} - {""}
            moves = self._plan(host, guests, avoided).moves
            if moves and await self._reservations.reserve_moves(name, moves):
                attempts.counts.update(move.guest.guest_id for move in moves)
                attempts.destinations |= {move.guest.guest_id: move.destination for move in moves}

    async def _start_copies(self) -> None:
        migrations, context = self._migrations, self._context
        for name in filter(context.waiting_hosts.__contains__, context.copies_ahead):
            transfers = self._transfers.list_transfers(name)
            if any(t.is_copying_ahead and t.path and not _is_short(t) for t in transfers):
                continue
            waiting = (t for t in transfers if t.state == "reserved" and t.path and not t.ahead)
            for transfer in sorted(waiting, key=lambda item: -item.guest.memory_mib):
                if self._admission.admit_copy_ahead(transfer, _choose_rate(transfer)):
                    self._admitted.append(transfer)
        try:
            await run_concurrently(*map(self._request_copy, self._admitted))
        except BlockedError as error:
            self._delay_pool("")
            await migrations.cancel(self._admitted, str(error))  # A drain may have one by now.
            for name in list(context.copies_ahead):
                await self._drop_host(name, str(error))
        self._admitted.clear()

    async def _request_copy(self, transfer: Transfer) -> None:
        migration_id = transfer.move.migration_id
        if transfer.is_copying_ahead and migration_id in self._transfers.by_id:
            await self._context.driver.copy_ahead(migration_id, transfer.link_mib_per_s)
            transfer.started_time = asyncio.get_running_loop().time()

    def _iterate_hosts(self) -> Iterator[Host]:
        return filter(None, map(self._fleet.hosts.get, self._context.copies_ahead))

    def _list_unreserved(self, guests: Sequence[Guest]) -> list[Guest]:
        return [guest for guest in guests if guest.guest_id not in self._transfers.guest_counts]

    def _plan(
        self, host: Host, guests: Sequence[Guest], avoided_hosts: Collection[str] = ()
    ) -> DrainPlan:
        if not guests:
            return DrainPlan()
        backlog_mib = self._transfers.backlog_mib
        return plan_drain(
            self._fleet, host, guests, backlog_mib, avoided_hosts=avoided_hosts, keeps_reserve=True
        )

    def _estimate_copy_s(self, host: Host, scope: DrainScope) -> float:
        """Return the time for the first rounds that are left, at the host's measured speed."""
        copied_mib = {
            item.move.guest_id: item.guest.memory_mib if item.ahead == "idle" else item.copied_mib
            for item in self._transfers.list_transfers(host.name)
        }
        remaining_mib = sum(
            max(guest.memory_mib - copied_mib.get(guest.guest_id, 0), 0)
            for guest in list_guests(host, scope)
        )
        return remaining_mib / get_drain_rate(host) * self._fleet.speeds.get_factor(host)


def _is_short(transfer: Transfer) -> bool:
    return transfer.guest.memory_mib <= _MAX_SHARED_COPY_S * get_path_rate(transfer.path)


def _choose_rate(transfer: Transfer) -> float:
    return get_path_rate(transfer.path) * (_SHARED_LINK_RATIO if _is_short(transfer) else 1)
