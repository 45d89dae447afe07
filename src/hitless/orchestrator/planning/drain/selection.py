"""Chooses the next host to drain, or finds out why there is none."""

import asyncio
import itertools
import math
from collections.abc import Container, Iterable, Mapping
from typing import NamedTuple

from hitless.orchestrator.model.drain_protocol import DrainContext, DrainScope
from hitless.orchestrator.planning.drain.candidates import Candidates, Obstacles, Request, is_ready
from hitless.orchestrator.planning.drain.chains import (
    CRITICAL_RATIO,
    Job,
    Ranking,
)
from hitless.orchestrator.planning.drain.destinations import (
    DrainPlan,
    plan_drain,
)
from hitless.orchestrator.planning.drain.early_start import EarlyStarts
from hitless.orchestrator.planning.drain.fleet import Fleet
from hitless.orchestrator.planning.drain.guests import list_guests
from hitless.orchestrator.planning.drain.links import get_drain_rate
from hitless.orchestrator.planning.drain.search import search_drain
from hitless.placement.model import Host

# While other hosts are in maintenance, no more hosts of a pool than this are planned in one call.
_MAX_PLAN_COUNT = 12
# A pause repeats the search every second, so it stops after this many inconclusive hosts of a pool.
_MAX_INCOMPLETE_SEARCH_COUNT = 2
_LAST_ROUNDS_RATIO = 0.1  # Of a drain, what is left after a copy ahead.
# Unless a host returns, a vain selection is repeated after this share of a host's maintenance.
_RETRY_DELAY_RATIO = 0.02
_MAX_RETRY_DELAY_S = 10.0


class Choice(NamedTuple):
    host: str
    plan: DrainPlan | None = None  # None if other guests may have to make room first.
    is_early: bool = False  # `plan` leaves some guests for a host that is returning.


class HostSelector:
    def __init__(
        self, context: DrainContext, fleet: Fleet, candidates: Candidates, early_starts: EarlyStarts
    ) -> None:
        self._context = context
        self._fleet = fleet
        self._candidates = candidates
        self._early_starts = early_starts

    async def find_choice(self, request: Request) -> Choice | None:
        """Plan a bounded number of hosts. A pool's chain decides what its next drain may cost."""
        if not self._candidates.final_names:
            limit = self._context.policy.max_hosts_in_maintenance
            self._candidates.final_names = self._candidates.queue.choose_final_jobs(limit)
        ranking, closed_pools = self._candidates.rank_chains(), self._candidates.list_closed_pools()
        jobs = (
            *self._candidates.list_delayed_jobs(),
            *self._candidates.list_sample_jobs(),
            *self._candidates.list_balancing_jobs(ranking),
        )
        uplink_ratios = self._candidates.compute_uplink_ratios()
        open_jobs = (
            job
            for job in jobs
            if uplink_ratios[job.rack] < 1
            and job.host_class.pool not in closed_pools
            and self._candidates.fits(job)
        )
        if choice := self._find_whole_drain(
            self._candidates.filter_eligible(open_jobs, request), request, []
        ):
            return choice
        pools = [rank for rank in ranking.pools if rank.pool not in closed_pools]
        shortages: dict[str, list[tuple[int, str]]] = {rank.pool: [] for rank in pools}
        for pool, is_critical in pools:
            hosts = self._candidates.iterate_hosts(pool, ranking, request, self._candidates.fits)
            choice = self._find_whole_drain(hosts, request, shortages[pool])
            if not choice and is_critical:
                choice = await self._find_costly_drain(pool, ranking, request, shortages[pool])
            if choice:
                return choice
        for pool in (rank.pool for rank in pools if not rank.is_critical):
            if choice := await self._find_costly_drain(pool, ranking, request, shortages[pool]):
                return choice
        if pools:
            mean_s = self._candidates.queue.compute_work_s() / max(
                len(self._candidates.queue.jobs), 1
            )
            delay_s = min(_RETRY_DELAY_RATIO * mean_s, _MAX_RETRY_DELAY_S)
            self._candidates.retry_time = asyncio.get_running_loop().time() + delay_s
        return None

    def list_bottleneck_pools(self) -> list[str]:
        """Return those whose chain outlasts the slots' work, although hosts are copied ahead."""
        context, queue = self._context, self._candidates.queue
        limit = context.policy.max_hosts_in_maintenance
        work_s, reboots_s = queue.compute_work_s(), len(queue.jobs) * context.reboot_duration_s
        in_slots_s = reboots_s + _LAST_ROUNDS_RATIO * max(work_s - reboots_s, 0)
        end_s = max(work_s / (limit + len(context.copies_ahead)), in_slots_s / limit, 1e-3)
        host_limit = CRITICAL_RATIO * work_s / end_s  # With it, a critical chain exceeds `end_s`.
        return [
            rank.pool for rank in self._candidates.rank_chains(host_limit).pools if rank.is_critical
        ]

    async def find_pool_choice(self, pool: str, request: Request) -> Choice | None:
        """Like `find_choice`, in a critical pool."""
        if pool in self._candidates.list_closed_pools():
            return None
        ranking, shortages = self._candidates.rank_chains(), list[tuple[int, str]]()
        hosts = self._candidates.iterate_hosts(pool, ranking, request, self._candidates.fits)
        return self._find_whole_drain(hosts, request, shortages) or await self._find_costly_drain(
            pool, ranking, request, shortages
        )

    def find_next_drain(self, request: Request, excluded_pools: Container[str]) -> Choice | None:
        """Like `find_choice`, for a host to copy ahead: each guest needs a destination now."""

        def needs_copy(job: Job) -> bool:
            is_new = job.name not in self._context.copies_ahead
            return job.moved_mib > 0 and is_new and self._candidates.fits(job)

        ranking, closed_pools = self._candidates.rank_chains(), self._candidates.list_closed_pools()
        for pool, _ in ranking.pools:
            if pool not in closed_pools and pool not in excluded_pools:
                hosts = self._candidates.iterate_hosts(pool, ranking, request, needs_copy)
                if choice := self._find_whole_drain(hosts, request, []):
                    return choice
        return None

    async def search_all_hosts(self, candidates: Mapping[str, DrainScope]) -> str | Obstacles:
        """With nothing in maintenance, try every host, and evictions too."""
        self._candidates.rebuild(candidates)
        obstacles = Obstacles()
        for pool in self._candidates.queue.list_pools():
            names = (job.name for job in self._candidates.queue.iterate_jobs(pool, 0))
            scopes = {name: candidates[name] for name in names if name in candidates}
            deferred = {
                name: scopes.pop(name) for name in list(scopes) if self._candidates.is_last(name)
            }
            for group in (scopes, deferred):
                if name := await self._search_pool(group, obstacles):
                    return name
        return obstacles

    def _find_whole_drain(
        self, hosts: Iterable[Host], request: Request, shortages: list[tuple[int, str]]
    ) -> Choice | None:
        """Add the missing MiB and the name of each host that fails to `shortages`."""
        for host in itertools.islice(hosts, _MAX_PLAN_COUNT):
            scope = request.candidates[host.name]
            if not (guests := list_guests(host, scope)) and scope != "all_guests":
                return Choice(host.name, DrainPlan())
            plan = plan_drain(self._fleet, host, guests, request.backlog_mib)
            if plan.is_feasible:
                return Choice(host.name, plan)
            shortages.append((plan.missing_mib, host.name))
        return None

    async def _find_costly_drain(
        self, pool: str, ranking: Ranking, request: Request, shortages: list[tuple[int, str]]
    ) -> Choice | None:
        """Return an early start, which may stall, or a drain for which other guests must move."""
        if max_mib := self._early_starts.compute_max_memory_mib(pool):

            def may_start_early(job: Job) -> bool:
                return job.host_class.scope == "all_guests" and job.held_mib <= max_mib

            hosts = self._candidates.iterate_hosts(pool, ranking, request, may_start_early, max_mib)
            for host in itertools.islice(hosts, _MAX_PLAN_COUNT):
                if plan := self._early_starts.plan_start(host, request.backlog_mib):
                    return Choice(host.name, plan, is_early=True)
        if not shortages or (source := self._fleet.hosts.get(min(shortages)[1])) is None:
            return None
        returning = self._early_starts.iterate_returning_hosts(pool)
        end_times = [self._candidates.expected_end_times[host.name] for host in returning]
        plan = self._plan_with_evictions(source, request.candidates[source.name])
        # Evictions are worth a second move if they end well before the next empty host returns.
        eviction_s = sum(item.guest.memory_mib for item in plan.evictions) / get_drain_rate(source)
        wait_s = min(end_times, default=math.inf) - asyncio.get_running_loop().time()
        if plan.is_feasible and 2 * eviction_s < wait_s:
            return Choice(source.name)
        is_stalled = (
            self._context.has_active_maintenance and not self._candidates.count_active_hosts()[pool]
        )
        return await self._search_stalled_pool(pool, request) if is_stalled else None

    async def _search_stalled_pool(self, pool: str, request: Request) -> Choice | None:
        """No return will add to its spare memory, so waiting for the other pools gains nothing."""
        change_count = self._fleet.pools[pool].change_count
        if self._candidates.searched_change_counts.get(pool) == change_count:
            return None
        hosts = self._candidates.filter_eligible(
            self._candidates.queue.iterate_jobs(pool, 0), request
        )
        scopes = {h.name: request.candidates[h.name] for h in itertools.islice(hosts, 64)}
        if name := await self._search_pool(scopes, Obstacles()):
            return Choice(name)
        self._candidates.searched_change_counts[pool] = change_count
        return None

    async def _search_pool(
        self, scopes: Mapping[str, DrainScope], obstacles: Obstacles
    ) -> str | None:
        """Use best fit on every host, and then the exhaustive search on those that came closest."""
        hosts = (self._fleet.hosts[name] for name in scopes if name in self._fleet.hosts)
        missing_mib: dict[str, int] = {}
        oversized = []
        for host in hosts:
            if self._candidates.add_guest_blockers(host, scopes[host.name], obstacles):
                continue
            if not self._candidates.has_pool_capacity(host, scopes[host.name]):
                oversized.append(host)
                continue
            plan = self._plan_with_evictions(host, scopes[host.name])
            if not plan.is_feasible:
                missing_mib[host.name] = plan.missing_mib
                await asyncio.sleep(0)  # Thousands of plans must not delay the leader's lease.
            elif is_ready(host, scopes[host.name]):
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
            elif is_ready(host, scope):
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

    def _plan_with_evictions(self, host: Host, scope: DrainScope) -> DrainPlan:
        return plan_drain(self._fleet, host, list_guests(host, scope), {}, allow_evictions=True)
