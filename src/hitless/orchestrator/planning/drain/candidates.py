"""The hosts that wait for a drain: their expected durations, their order, and which may start."""

import asyncio
import collections
import dataclasses
import itertools
import math
from collections.abc import Callable, Container, Iterable, Iterator, Mapping
from typing import NamedTuple

from hitless.orchestrator.driver import Blocker
from hitless.orchestrator.model.drain_protocol import DrainContext, DrainScope
from hitless.orchestrator.planning.drain.chains import (
    BUSY_UPLINK_RATIO,
    LAST_ROUND_COUNT,
    HostClass,
    Job,
    JobQueue,
    PoolRank,
    Ranking,
    create_job,
)
from hitless.orchestrator.planning.drain.destinations import (
    DrainPlan,
    describe_shortage,
)
from hitless.orchestrator.planning.drain.durations import Durations
from hitless.orchestrator.planning.drain.early_start import EarlyStarts
from hitless.orchestrator.planning.drain.fleet import Fleet
from hitless.orchestrator.planning.drain.guests import BusyGuests, list_guests
from hitless.orchestrator.planning.drain.links import Link, get_drain_rate
from hitless.placement.model import Host
from hitless.placement.rules import get_free_mib

# Fragments and creates take some of the preferred hosts' free memory.
_PREFERRED_USABLE_RATIO = 0.9
# A host that needs this share of the remaining time starts even if its guests then move twice.
_URGENT_RATIO = 0.5


class Request(NamedTuple):
    candidates: Mapping[str, DrainScope]
    full_racks: Container[str]
    backlog_mib: Mapping[Link, float]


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


class Candidates:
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
        self.queue = JobQueue(self._estimate_change_s)
        self._skipped_hosts: dict[str, None] = {}  # Blocked or slow ones; an ordered set.
        self.expected_end_times: dict[str, float] = {}
        self.searched_change_counts: dict[str, int] = {}  # By pool, at its latest vain search.
        self._slow_started_hosts: set[str] = set()  # They could not wait, and so keep their slots.
        self.final_names: set[str] = set()
        self._durations = Durations()
        self.evicting_hosts: set[str] = set()  # No other drain may take the room that they make.
        self.retry_time = 0.0  # Until then, `find_choice` is not expected to find a host.

    @property
    def expects_faults(self) -> bool:
        return bool(self._context.policy.max_deferred_hosts)

    def create_job(self, host: Host, scope: DrainScope) -> Job:
        return create_job(host, scope, expects_faults=self.expects_faults)

    def update(self, candidates: Mapping[str, DrainScope]) -> None:
        """Estimate the changed hosts again; compare all candidates only if they seem to differ."""
        for name in self._fleet.pop_changed_hosts():
            self.queue.discard(name)
            if name in candidates:
                self._enqueue(name, candidates[name])
        if len(self.queue.jobs) != len(candidates):
            self.rebuild(candidates)

    def rebuild(self, candidates: Mapping[str, DrainScope]) -> None:
        for name in [name for name in self.queue.jobs if name not in candidates]:
            self.queue.discard(name)
        for name, scope in candidates.items():
            if name not in self.queue.jobs:
                self._enqueue(name, scope)

    def estimate_duration_s(self, job: Job) -> float:
        """Return the time of a whole maintenance, at the measured rates."""
        factor = self._fleet.speeds.get_factor(self._fleet.hosts[job.name])
        drain_s = max(self._durations.estimate_drain_s(job), factor * job.drain_s)
        return drain_s + self._estimate_change_s(job.host_class)

    def can_postpone(self, host: Host) -> bool:
        """Whether the slow `host` would still end before the others, if it started later."""
        if host.name in self._slow_started_hosts:
            return False
        work_s, count = self.queue.compute_work_s(), max(len(self.queue.jobs), 1)
        job = self.queue.jobs.get(host.name) or self.create_job(host, "all_guests")
        remaining_s = work_s / self._context.policy.max_hosts_in_maintenance
        return self.estimate_duration_s(job) + work_s / count < remaining_s  # It waits for a slot.

    def mark_postponed(self, name: str) -> None:
        """It goes first once it is no longer slow, or can no longer wait."""
        self._skipped_hosts[name] = None

    def mark_started(self, name: str, scope: DrainScope) -> None:
        job = self.create_job(self._fleet.hosts[name], scope)
        now = asyncio.get_running_loop().time()
        self.expected_end_times[name] = now + self.estimate_duration_s(job)
        self._durations.mark_started(job, now)
        self._skipped_hosts.pop(name, None)
        if self._fleet.speeds.is_slow(self._fleet.hosts[name]) and not self.can_postpone(
            self._fleet.hosts[name]
        ):
            self._slow_started_hosts.add(name)
        self.retry_time = 0
        if scope == "all_guests":
            self._early_starts.mark_started(name)

    def mark_drained(self, name: str) -> None:
        if name in self.expected_end_times and name not in self._context.early_hosts:
            self._durations.mark_drained(name, asyncio.get_running_loop().time())

    def mark_ended(self, name: str) -> None:
        self.expected_end_times.pop(name, None)
        self._durations.mark_ended(name, asyncio.get_running_loop().time())
        self._early_starts.mark_ended(name)
        self.evicting_hosts.discard(name)
        self._slow_started_hosts.discard(name)
        self.retry_time = 0

    def mark_resumed(self) -> None:
        self._durations.discard_unfinished_samples()
        self.searched_change_counts.clear()
        self.retry_time = 0

    def list_delayed_jobs(self) -> list[Job]:
        """Return those of the blocked and the slow hosts, which go first once they are eligible."""
        queue, (host_names, racks) = self.queue, self._fleet.speeds.list_slow_names()
        jobs = list(filter(None, map(queue.jobs.get, (*self._skipped_hosts, *host_names))))
        for rack, pool in itertools.product(racks, queue.list_pools()):
            jobs += queue.iterate_jobs(pool, math.inf, rack)
        return jobs

    def list_sample_jobs(self) -> list[Job]:
        """The order by risk needs each class's reboot time, which early hosts do not measure."""
        has_upgraded_host = any(pool.preferred_count for pool in self._fleet.pools.values())
        if not (self.expects_faults and has_upgraded_host) or self._context.early_hosts:
            return []
        jobs = self.queue.list_shortest_jobs()
        return [job for job in jobs if self._durations.needs_sample(job.host_class)]

    def list_balancing_jobs(self, ranking: Ranking) -> list[Job]:
        """Near the end, return the jobs after which the slots would end closest together."""
        context, now = self._context, asyncio.get_running_loop().time()
        limit = context.policy.max_hosts_in_maintenance
        if not (ranking.is_slot_bound and len(self.queue.jobs) <= LAST_ROUND_COUNT * limit):
            return []
        end_times = (self.expected_end_times.get(name) for name in context.hosts_in_maintenance)
        # A host without an expected end has only just started, or an earlier leader started it.
        busy_s = [context.reboot_duration_s if t is None else abs(t - now) for t in end_times]
        return [
            job
            for job in self.queue.rank_next_jobs(busy_s + [0] * max(limit - len(busy_s), 1))
            if job.moved_mib <= self._get_budget_mib(job.host_class.pool)
        ]

    def rank_chains(self, host_limit: float = 0) -> Ranking:
        policy, lost_hosts = self._context.policy, self._context.deferred_hosts
        ranking = self.queue.rank_chains(
            host_limit or policy.max_hosts_in_maintenance + len(self._context.copies_ahead),
            policy.max_hosts_in_maintenance_per_rack,
            {pool: self._fleet.compute_spare_mib(pool, lost_hosts) for pool in self._fleet.pools},
            self.count_active_hosts(),
            lost_count=int(self.expects_faults),
        )
        if any(pool.preferred_count for pool in self._fleet.pools.values()):
            return ranking
        if (
            not self._context.hosts_in_maintenance
        ):  # All wait for the canary, so it is the shortest.
            queue = self.queue
            ranking.pools.sort(
                key=lambda r: queue.get_duration_s(next(queue.iterate_jobs(r.pool, 0)))
            )
        return Ranking(ranking.pools, [], math.inf, is_slot_bound=False)

    def iterate_hosts(
        self,
        pool: str,
        ranking: Ranking,
        request: Request,
        predicate: Callable[[Job], bool] | None = None,
        budget_mib: float | None = None,
    ) -> Iterator[Host]:
        """Yield the eligible hosts of `pool`, the longest within `budget_mib` first."""
        queue = self.queue
        budget_mib = self._get_budget_mib(pool) if budget_mib is None else budget_mib
        urgent_s = _URGENT_RATIO * ranking.remaining_s
        urgent = itertools.takewhile(
            lambda job: queue.get_duration_s(job) > urgent_s, queue.iterate_jobs(pool, math.inf)
        )
        critical = (queue.iterate_jobs(pool, budget_mib, rack) for rack in ranking.critical_racks)
        is_critical = PoolRank(pool, True) in ranking.pools
        by_risk = self.expects_faults and math.isfinite(ranking.remaining_s)
        final_names = set() if is_critical or by_risk else self.final_names
        uplink_ratios, seen_names = self.compute_uplink_ratios(), set[str]()

        def iterate_jobs() -> Iterator[Job]:
            for job in filter(predicate, itertools.chain(urgent, *critical)):
                if job.name not in seen_names and uplink_ratios[job.rack] < 1:
                    seen_names.add(job.name)
                    yield job
            final_jobs, postponed = [], []
            for job in filter(predicate, queue.iterate_jobs(pool, budget_mib, by_risk=by_risk)):
                if job.name in seen_names:
                    continue
                if uplink_ratios[job.rack] >= BUSY_UPLINK_RATIO:
                    postponed.append(job)
                elif job.name in final_names:
                    final_jobs.append(job)
                else:
                    yield job
            yield from (*final_jobs, *sorted(postponed, key=lambda job: uplink_ratios[job.rack]))

        return self.filter_eligible(iterate_jobs(), request)

    def filter_eligible(self, jobs: Iterable[Job], request: Request) -> Iterator[Host]:
        """Also skips the slow hosts that can wait, since they may recover meanwhile."""
        remaining_window_s = self._context.remaining_window_s
        for job in jobs:
            host, scope = self._fleet.hosts.get(job.name), request.candidates.get(job.name)
            if host is None or scope is None or host.rack in request.full_racks or host.incoming:
                continue
            if (
                not self.is_last(job.name)
                and self.estimate_duration_s(job) <= remaining_window_s
                and not (self._fleet.speeds.is_slow(host) and self.can_postpone(host))
                and not self.add_guest_blockers(host, scope, Obstacles())
                and is_ready(host, scope)
            ):
                yield host

    def list_closed_pools(self) -> set[str]:
        evicting = filter(None, map(self._fleet.hosts.get, self.evicting_hosts))
        return {*self._early_starts.list_waiting_pools(), *(host.pool for host in evicting)}

    def count_active_hosts(self) -> collections.Counter[str]:
        context, hosts = self._context, self._fleet.hosts
        names = (n for n in context.hosts_in_maintenance if n not in context.deferred_hosts)
        active_names = (*names, *context.copies_ahead)
        return collections.Counter(hosts[name].pool for name in active_names if name in hosts)

    def compute_uplink_ratios(self) -> Mapping[str, float]:
        """Return, by rack, the share of its uplink that the running drains could fill."""
        ratios: dict[str, float] = collections.defaultdict(float)
        names = (*self._context.hosts_in_maintenance, *self._context.copies_ahead)
        for host in filter(None, map(self._fleet.hosts.get, names)):
            if host.guests and host.rack_uplink_mib_per_s:
                ratio = get_drain_rate(host) / host.rack_uplink_mib_per_s
                ratios[host.rack] += 1 if host.rack in self._fleet.speeds.loss_times else ratio
        return ratios

    def fits(self, job: Job) -> bool:
        host = self._fleet.hosts.get(job.name)
        return host is not None and self.has_pool_capacity(host, job.host_class.scope)

    def is_last(self, name: str) -> bool:
        """A host that stays cordoned takes no guest back, so its drain uses up memory for good.

        Every other migration can be reversed, so no order of the other hosts can strand one.
        """
        host = self._fleet.hosts.get(name)
        return bool(host and host.cordons and host.guests)

    def has_pool_capacity(self, host: Host, scope: DrainScope) -> bool:
        """A necessary condition that costs no placement."""
        if scope != "all_guests":
            return True
        free_mib = self._fleet.pools[host.pool].free_mib - get_free_mib(host) * (not host.cordons)
        return free_mib - host.claimed_mib >= self._fleet.get_reserve_mib(host.pool)

    def add_guest_blockers(self, host: Host, scope: DrainScope, obstacles: Obstacles) -> bool:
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

    def _get_budget_mib(self, pool: str) -> float:
        """Return what fits on upgraded hosts, so that guests move only once."""
        return self._fleet.pools[pool].preferred_free_mib * _PREFERRED_USABLE_RATIO

    def _enqueue(self, name: str, scope: DrainScope) -> None:
        if host := self._fleet.hosts.get(name):
            self.queue.put(self.create_job(host, scope))
            self.add_guest_blockers(host, scope, Obstacles())  # It then takes its first chance.

    def _estimate_change_s(self, host_class: HostClass) -> float:
        return self._durations.estimate_change_s(host_class, self._context.reboot_duration_s)


def is_ready(host: Host, scope: DrainScope) -> bool:
    """Return False while a guest is being created or deleted."""
    return all(guest.running for guest in list_guests(host, scope))
