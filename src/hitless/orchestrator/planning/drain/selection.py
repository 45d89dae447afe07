"""Chooses the next host to drain, or finds out why there is none."""

import asyncio
import collections
import dataclasses
import itertools
from collections.abc import Collection, Iterable, Iterator, Mapping

from hitless.orchestrator.driver import Blocker
from hitless.orchestrator.model.drain_protocol import DrainContext, DrainScope
from hitless.orchestrator.planning.drain.destinations import (
    DrainPlan,
    describe_shortage,
    plan_drain,
)
from hitless.orchestrator.planning.drain.early_start import EarlyStarts
from hitless.orchestrator.planning.drain.fleet import Fleet
from hitless.orchestrator.planning.drain.guests import BusyGuests, estimate_drain_s, list_guests
from hitless.orchestrator.planning.drain.links import Link, get_drain_rate
from hitless.orchestrator.planning.drain.ordering import HostQueue, compute_memory_budget_s
from hitless.orchestrator.planning.drain.search import search_drain
from hitless.orchestrator.planning.drain.speeds import MAX_SAMPLE_AGE_S
from hitless.placement.model import Host
from hitless.placement.rules import get_free_mib

# While other hosts are in maintenance, no more hosts of a pool than this are planned in one call.
_MAX_PLAN_COUNT = 12
# A pause repeats the search every second, so it stops after this many inconclusive hosts of a pool.
_MAX_INCOMPLETE_SEARCH_COUNT = 2
# Hosts of one rack return together, and would then fill its uplink in the other direction too.
_BUSY_RATIO = 0.5


@dataclasses.dataclass
class Obstacles:
    """Why the hosts of one exhaustive search were rejected."""

    guests: list[Blocker] = dataclasses.field(default_factory=list)
    has_busy_guest: bool = False  # It may slow down by itself.
    has_pending_host: bool = False  # It only waits for a create or a delete to finish.
    shortages: dict[str, tuple[int, Blocker]] = dataclasses.field(default_factory=dict)  # By pool.

    def add_shortage(self, fleet: Fleet, host: Host, plan: DrainPlan) -> None:
        """Keep each pool's smallest."""
        known = self.shortages.get(host.pool)
        if known is None or plan.missing_mib < known[0]:
            self.shortages[host.pool] = plan.missing_mib, describe_shortage(fleet, host, plan)

    def list_blockers(self) -> list[Blocker]:
        return [blocker for _, blocker in self.shortages.values()] + self.guests


class HostSelector:
    def __init__(
        self,
        context: DrainContext,
        fleet: Fleet,
        busy_guests: BusyGuests,
        early_starts: EarlyStarts,
    ) -> None:
        self._early_starts = early_starts
        self._context = context
        self._fleet = fleet
        self._busy_guests = busy_guests
        self._queue = HostQueue()
        self._skipped_hosts: dict[str, None] = {}  # Blocked or slow ones; an ordered set.
        self._expected_end_times: dict[str, float] = {}

    def update(self, candidates: Mapping[str, DrainScope]) -> None:
        """Estimate the changed hosts again; compare all candidates only if they seem to differ."""
        for name in self._fleet.pop_changed_hosts():
            self._queue.discard(name)
            if name in candidates:
                self._enqueue(name, candidates[name])
        if len(self._queue) != len(candidates):
            self.rebuild(candidates)

    def rebuild(self, candidates: Mapping[str, DrainScope]) -> None:
        for name in [name for name in self._queue if name not in candidates]:
            self._queue.discard(name)
        for name, scope in candidates.items():
            if name not in self._queue:
                self._enqueue(name, scope)

    def can_postpone(self, host: Host) -> bool:
        """Whether the slow `host` would still end before the others, if it started later."""
        context = self._context
        work_s = self._queue.total_drain_s + len(self._queue) * context.reboot_duration_s
        remaining_s = work_s / context.policy.max_hosts_in_maintenance
        drain_s = self._fleet.speeds.get_factor(host) * estimate_drain_s(host, "all_guests")
        return drain_s + context.reboot_duration_s + MAX_SAMPLE_AGE_S < remaining_s

    def mark_postponed(self, name: str) -> None:
        """It goes first once it is no longer slow, or can no longer wait."""
        self._skipped_hosts[name] = None

    def mark_started(self, name: str, scope: DrainScope) -> None:
        reboot_s = self._context.reboot_duration_s if scope == "all_guests" else 0
        duration_s = estimate_drain_s(self._fleet.hosts[name], scope) + reboot_s
        self._expected_end_times[name] = asyncio.get_running_loop().time() + duration_s
        self._skipped_hosts.pop(name, None)
        if scope == "all_guests":
            self._early_starts.mark_started(name)

    def mark_ended(self, name: str) -> None:
        self._expected_end_times.pop(name, None)
        self._early_starts.mark_ended(name)

    def find_host(
        self,
        candidates: Mapping[str, DrainScope],
        full_racks: Collection[str],
        backlog_mib: Mapping[Link, float],
    ) -> str | None:
        """Search a bounded number of hosts for the one whose drain wastes the least time."""
        now, fragmented = asyncio.get_running_loop().time(), []
        busy_racks = self._find_busy_racks()
        for names in (list(self._skipped_hosts), *self._iterate_pool_orders()):
            order, second_order = itertools.tee(self._postpone_racks(names, busy_racks))
            fitting = (n for n in order if n in candidates and self._fits(n, candidates[n]))
            eligible = self._filter_eligible(fitting, candidates, full_racks)
            options = []
            for index, host in enumerate(itertools.islice(eligible, _MAX_PLAN_COUNT)):
                guests = list_guests(host, candidates[host.name])
                if not guests and candidates[host.name] != "all_guests":
                    return host.name
                plan = plan_drain(self._fleet, host, guests, backlog_mib)
                if not plan.is_feasible:
                    fragmented.append((plan.missing_mib, host.name))
                elif plan.waste_s:
                    options.append((plan.waste_s, index, host.name))
                else:
                    return host.name
            if options:
                return min(options)[2]
            eligible = self._filter_eligible(second_order, candidates, full_racks)
            whole = (host for host in eligible if candidates[host.name] == "all_guests")
            hosts = itertools.islice(whole, _MAX_PLAN_COUNT)
            if name := self._early_starts.find_host(hosts, backlog_mib):
                return name
        if not fragmented:
            return None
        # Evictions are worth a second move if they end well before the next empty host returns.
        host = self._fleet.hosts[min(fragmented)[1]]
        guests = list_guests(host, candidates[host.name])
        plan = plan_drain(self._fleet, host, guests, backlog_mib, allow_evictions=True)
        eviction_s = sum(item.guest.memory_mib for item in plan.evictions) / get_drain_rate(host)
        wait_s = min(self._expected_end_times.values(), default=now) - now
        return host.name if plan.is_feasible and 2 * eviction_s < wait_s else None

    async def search_all_hosts(self, candidates: Mapping[str, DrainScope]) -> str | Obstacles:
        """With nothing in maintenance, try every host, and evictions too."""
        self.rebuild(candidates)
        obstacles = Obstacles()
        for pool in self._queue.list_pools(collections.Counter(), 0):
            names = self._queue.iterate_hosts(pool, 0)
            scopes = {name: candidates[name] for name in names if name in candidates}
            deferred = {name: scopes.pop(name) for name in list(scopes) if self._is_last(name)}
            for group in (scopes, deferred):
                if name := await self._search_pool(group, obstacles):
                    return name
        return obstacles

    async def _search_pool(
        self, scopes: Mapping[str, DrainScope], obstacles: Obstacles
    ) -> str | None:
        """Use best fit on every host, and then the exhaustive search on those that came closest."""
        hosts = (self._fleet.hosts[name] for name in scopes if name in self._fleet.hosts)
        missing_mib: dict[str, int] = {}
        oversized = []
        for host in hosts:
            if self._add_guest_blockers(host, scopes[host.name], obstacles):
                continue
            if not self._has_pool_capacity(host, scopes[host.name]):
                oversized.append(host)
                continue
            plan = self._plan_with_evictions(host, scopes[host.name])
            if not plan.is_feasible:
                missing_mib[host.name] = plan.missing_mib
                await asyncio.sleep(0)  # Thousands of plans must not delay the leader's lease.
            elif _is_ready(host, scopes[host.name]):
                return host.name
            else:
                obstacles.has_pending_host = True
        incomplete_count = 0
        names = sorted(missing_mib, key=missing_mib.__getitem__)
        for host in filter(None, map(self._fleet.hosts.get, names)):
            scope = scopes[host.name]
            plan = self._plan_with_evictions(host, scope)
            plan = search_drain(self._fleet, host, list_guests(host, scope), scope, plan)
            if not plan.is_feasible:
                obstacles.add_shortage(self._fleet, host, plan)
            elif _is_ready(host, scope):
                return host.name
            else:
                obstacles.has_pending_host = True
            incomplete_count += plan.is_search_incomplete
            if incomplete_count == _MAX_INCOMPLETE_SEARCH_COUNT:
                break
            await asyncio.sleep(0)
        if oversized:
            host = min(oversized, key=lambda item: item.memory_mib)
            if not (plan := self._plan_with_evictions(host, scopes[host.name])).is_feasible:
                obstacles.add_shortage(self._fleet, host, plan)
        return None

    def _find_busy_racks(self) -> set[str]:
        """Return the racks whose uplink the running drains fill."""
        rates: collections.Counter[Link] = collections.Counter()
        for host in filter(None, map(self._fleet.hosts.get, self._context.hosts_in_maintenance)):
            if host.guests and host.rack_uplink_mib_per_s:
                uplink = Link("rack_out", host.rack, host.rack_uplink_mib_per_s)
                rates[uplink] += round(get_drain_rate(host))
        return {link.name for link, rate in rates.items() if rate >= _BUSY_RATIO * link.mib_per_s}

    def _postpone_racks(self, names: Iterable[str], racks: Collection[str]) -> Iterator[str]:
        """Also skips the slow hosts that can wait, since they may recover meanwhile."""
        postponed = []
        for host in filter(None, map(self._fleet.hosts.get, names)):
            if self._fleet.speeds.is_slow(host) and self.can_postpone(host):
                continue
            if host.rack in racks:
                postponed.append(host.name)
            else:
                yield host.name
        yield from postponed

    def _fits(self, name: str, scope: DrainScope) -> bool:
        return self._has_pool_capacity(self._fleet.hosts[name], scope)

    def _is_last(self, name: str) -> bool:
        """A host that stays cordoned takes no guest back, so its drain uses up memory for good.

        Every other migration can be reversed, so no order of the other hosts can strand one.
        """
        host = self._fleet.hosts.get(name)
        return bool(host and host.cordons and host.guests)

    def _enqueue(self, name: str, scope: DrainScope) -> None:
        if host := self._fleet.hosts.get(name):
            self._queue.put(name, host.pool, estimate_drain_s(host, scope))

    def _iterate_pool_orders(self) -> Iterator[Iterable[str]]:
        context, hosts, now = self._context, self._fleet.hosts, asyncio.get_running_loop().time()
        time_budget_s = self._queue.compute_time_budget_s(
            context.wave_remaining_count,
            context.policy.max_hosts_in_maintenance,
            [max(end_time - now, 0) for end_time in self._expected_end_times.values()],
            context.reboot_duration_s,
        )
        active_counts = collections.Counter(
            hosts[name].pool for name in context.hosts_in_maintenance if name in hosts
        )
        waiting_pools = self._early_starts.list_waiting_pools()
        for pool in self._queue.list_pools(active_counts, time_budget_s):
            if pool in waiting_pools:
                continue
            memory_budget_s = compute_memory_budget_s(
                self._fleet.pools[pool].preferred_free_mib,
                get_drain_rate(hosts[self._queue.get_shortest_host(pool)]),
            )
            yield self._queue.iterate_hosts(pool, min(time_budget_s, memory_budget_s))

    def _filter_eligible(
        self,
        names: Iterable[str],
        candidates: Mapping[str, DrainScope],
        full_racks: Collection[str],
    ) -> Iterator[Host]:
        waiting_pools = self._early_starts.list_waiting_pools()
        for name in names:
            host = self._fleet.hosts.get(name)
            if host is None or name not in candidates or host.rack in full_racks or host.incoming:
                continue
            scope = candidates[name]
            if (
                not self._is_last(name)
                and host.pool not in waiting_pools
                and not self._add_guest_blockers(host, scope, Obstacles())
                and _is_ready(host, scope)
            ):
                yield host

    def _has_pool_capacity(self, host: Host, scope: DrainScope) -> bool:
        """A necessary condition that costs no placement."""
        if scope != "all_guests":
            return True
        free_mib = self._fleet.pools[host.pool].free_mib - get_free_mib(host) * (not host.cordons)
        return free_mib - host.claimed_mib >= self._fleet.get_reserve_mib(host.pool)

    def _add_guest_blockers(self, host: Host, scope: DrainScope, obstacles: Obstacles) -> bool:
        now, guests = asyncio.get_running_loop().time(), list_guests(host, scope)
        found = (self._busy_guests.find_blocker(guest, host, now) for guest in guests)
        blockers = [blocker for blocker in found if blocker]
        if blockers:
            self._skipped_hosts[host.name] = None
            obstacles.guests += blockers
            obstacles.has_busy_guest |= all(
                item.reason == "migration_not_converging" for item in blockers
            )
        return bool(blockers)

    def _plan_with_evictions(self, host: Host, scope: DrainScope) -> DrainPlan:
        return plan_drain(self._fleet, host, list_guests(host, scope), {}, allow_evictions=True)


def _is_ready(host: Host, scope: DrainScope) -> bool:
    """Return False while a guest is being created or deleted."""
    return all(guest.running for guest in list_guests(host, scope))
