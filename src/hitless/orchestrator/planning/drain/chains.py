"""Orders the waiting hosts so that the longest chain of drains starts first. It is pure.

A *chain* is the time that the hosts of one pool or rack need even with unlimited maintenance slots,
because they share the pool's spare memory, or the rack's uplink and host limit.
"""

import bisect
import collections
import dataclasses
import heapq
import math
from collections.abc import Callable, Iterator, Mapping, Sequence
from typing import Any, NamedTuple

from hitless.orchestrator.model.drain_protocol import DrainScope
from hitless.orchestrator.planning.drain.guests import compute_demand, estimate_drain_s, list_guests
from hitless.orchestrator.planning.drain.links import get_drain_rate
from hitless.placement.model import Host

# A chain is critical above this share of the remaining time, since its estimate has no stall.
CRITICAL_RATIO = 0.75
# Hosts of one rack return together, and would then fill its uplink in the other direction too.
BUSY_UPLINK_RATIO = 0.5
# In hosts for each slot: those whose order is searched, and those that are left for that search.
LAST_ROUND_COUNT = 4
_FINAL_ROUND_COUNT = 3
_MAX_TRIAL_COUNT = 12
_SLOW_LINK_RATIO = 0.1


class HostClass(NamedTuple):
    """Hosts that are expected to reboot in the same time."""

    pool: str
    memory_exponent: int  # Of the fourth root of 2, since equal hosts report different sizes.
    mib_per_s: float
    scope: DrainScope
    has_busy_guest: bool = False  # It could not leave over a slow link.


class Job(NamedTuple):
    drain_s: float
    name: str
    rack: str
    host_class: HostClass
    moved_mib: int
    held_mib: int  # Of its pool's spare memory, while it is in maintenance.
    uplink_s: float  # Its time on the rack's uplink.


class PoolRank(NamedTuple):
    pool: str
    is_critical: bool


class Ranking(NamedTuple):
    pools: list[PoolRank]  # In the order in which they get a free slot.
    critical_racks: list[str]  # The longest chain first.
    remaining_s: float
    is_slot_bound: bool  # The host limit or single hosts decide the remaining time, and no chain.


def create_job(host: Host, scope: DrainScope, *, expects_faults: bool = False) -> Job:
    slow_mib_per_s = _SLOW_LINK_RATIO * get_drain_rate(host)
    has_busy_guest = expects_faults and not all(
        compute_demand(guest, slow_mib_per_s).converges for guest in list_guests(host, scope)
    )
    exponent = round(4 * math.log2(max(host.memory_mib, 1)))
    moved_mib = sum(guest.memory_mib for guest in list_guests(host, scope))
    return Job(
        estimate_drain_s(host, scope),
        host.name,
        host.rack,
        HostClass(host.pool, exponent, get_drain_rate(host), scope, has_busy_guest),
        moved_mib,
        host.memory_mib if scope == "all_guests" else moved_mib,
        moved_mib / (host.rack_uplink_mib_per_s or math.inf),
    )


@dataclasses.dataclass
class _Group:
    """Jobs of one host class, in ascending order of `drain_s`, with their totals."""

    jobs: list[Job] = dataclasses.field(default_factory=list)
    drain_s: float = 0
    held_mib: int = 0
    uplink_s: float = 0

    def add_job(self, job: Job, sign: int) -> None:
        """Remove `job` with sign -1."""
        if sign > 0:
            bisect.insort(self.jobs, job)
        else:
            del self.jobs[bisect.bisect_left(self.jobs, job)]
        self.drain_s += sign * job.drain_s
        self.held_mib += sign * job.held_mib
        self.uplink_s += sign * job.uplink_s


_Groups = dict[HostClass, _Group]


class JobQueue:
    def __init__(self, get_change_s: Callable[[HostClass], float]) -> None:
        """`get_change_s` returns the time from the end of a drain to that of its maintenance."""
        self._get_change_s = get_change_s
        self._pools: dict[str, _Groups] = {}
        self._racks: dict[str, _Groups] = {}
        self.jobs: dict[str, Job] = {}

    def put(self, job: Job) -> None:
        self.discard(job.name)
        self.jobs[job.name] = job
        self._index_job(job, 1)

    def discard(self, name: str) -> None:
        if job := self.jobs.pop(name, None):
            self._index_job(job, -1)

    def get_duration_s(self, job: Job) -> float:
        return job.drain_s + self._get_change_s(job.host_class)

    def get_risk(self, job: Job) -> tuple[bool, float]:
        """Return a key that is highest for the jobs that a fault near the end would delay most.

        A slow link stops a busy guest, and multiplies a drain. Any reboot may return late, and
        long ones leave the fewest for the end (journal/design/late-hosts.md).
        """
        return job.host_class.has_busy_guest, job.drain_s - self._get_change_s(job.host_class)

    def list_shortest_jobs(self) -> list[Job]:
        """Return one of each class."""
        return [group.jobs[0] for groups in self._pools.values() for group in groups.values()]

    def list_pools(self) -> list[str]:
        return sorted(self._pools)

    def compute_work_s(self) -> float:
        return sum(map(self._sum_durations_s, self._pools.values()))

    def rank_chains(
        self,
        host_limit: float,
        rack_limit: int | None,
        spare_mib: Mapping[str, float],
        active_counts: collections.Counter[str],
        lost_count: int = 0,
    ) -> Ranking:
        """Critical pools go first. The others share the slots in proportion to their work.

        By pool, `spare_mib` is the memory for maintenances and `active_counts` those under way.
        Each pool is taken to lose the memory of `lost_count` further hosts.
        """
        work_s = {pool: self._sum_durations_s(groups) for pool, groups in self._pools.items()}
        pool_chains_s = {
            pool: self._compute_pool_chain_s(groups, spare_mib[pool], lost_count)
            for pool, groups in self._pools.items()
        }
        rack_chains_s = {
            rack: max(
                sum(group.uplink_s for group in groups.values()) / BUSY_UPLINK_RATIO,
                self._sum_durations_s(groups) / rack_limit if rack_limit else 0,
            )
            for rack, groups in self._racks.items()
        }
        slots_s = sum(work_s.values()) / host_limit
        remaining_s = max([slots_s, *pool_chains_s.values(), *rack_chains_s.values()])
        groups = (group for groups in self._pools.values() for group in groups.values())
        longest_s = (self.get_duration_s(group.jobs[-1]) for group in groups)
        critical_s = CRITICAL_RATIO * remaining_s

        def get_priority(pool: str) -> tuple[float, float]:
            share = (active_counts[pool] + 0.5) / max(work_s[pool], 1e-3)
            return min(critical_s - pool_chains_s[pool], 0), share

        pools = sorted(self._pools, key=get_priority)
        racks = [rack for rack, chain_s in rack_chains_s.items() if chain_s > critical_s]
        return Ranking(
            [PoolRank(pool, pool_chains_s[pool] > critical_s) for pool in pools],
            sorted(racks, key=rack_chains_s.__getitem__, reverse=True),
            remaining_s,
            remaining_s <= max(slots_s, 1.5 * max(longest_s, default=0)),
        )

    def iterate_jobs(
        self, pool: str, budget_mib: float, rack: str | None = None, *, by_risk: bool = False
    ) -> Iterator[Job]:
        """Yield the jobs within `budget_mib` from the longest, then the rest from the smallest."""
        groups = self._pools.get(pool, {}) if rack is None else self._racks.get(rack, {})
        splits = [
            (group.jobs, bisect.bisect_right(group.jobs, (budget_mib / host_class.mib_per_s,)))
            for host_class, group in groups.items()
            if host_class.pool == pool
        ]
        within = (reversed(jobs[:index]) for jobs, index in splits)
        key: Callable[[Job], Any] = self.get_risk if by_risk else self.get_duration_s
        yield from heapq.merge(*within, key=key, reverse=True)
        others = (jobs[index:] for jobs, index in splits)
        yield from heapq.merge(*others, key=lambda job: job.drain_s * job.host_class.mib_per_s)

    def choose_final_jobs(self, host_limit: int) -> set[str]:
        """Return the hosts to leave for the end, with durations from the shortest to twice that.

        With equal durations, no order could end all slots together.
        """
        count = _FINAL_ROUND_COUNT * host_limit
        if host_limit == 1 or len(self.jobs) < 2 * count:
            return set()
        pool = max(self._pools, key=lambda name: self._sum_durations_s(self._pools[name]))
        entries = [(self.get_duration_s(j), j.name) for j in self.iterate_jobs(pool, math.inf)][
            ::-1
        ]
        shortest_s, names = entries[0][0], set()
        for index in range(min(count, len(entries))):
            position = bisect.bisect(entries, (shortest_s * (1 + (index + 0.5) / count),))
            names.add(entries.pop(min(position, len(entries) - 1))[1])
        return names

    def rank_next_jobs(self, busy_s: Sequence[float]) -> list[Job]:
        """Order a sample of the jobs by the makespan if each is next, and the longest follow.

        `busy_s` has the time until each slot is free.
        """
        jobs = sorted(self.jobs.values(), key=self.get_duration_s, reverse=True)
        durations_s = list(map(self.get_duration_s, jobs))

        def compute_makespan_s(index: int) -> float:
            ends_s = sorted(busy_s)
            for duration_s in (durations_s[index], *durations_s[:index], *durations_s[index + 1 :]):
                heapq.heapreplace(ends_s, ends_s[0] + duration_s)
            return round(
                max(ends_s) / (0.01 * durations_s[-1] or 1)
            )  # Near ties go to the longest.

        indexes = range(0, len(jobs), max(len(jobs) // _MAX_TRIAL_COUNT, 1))
        return [jobs[index] for index in sorted(indexes, key=compute_makespan_s)]

    def _sum_durations_s(self, groups: _Groups) -> float:
        return sum(
            group.drain_s + len(group.jobs) * self._get_change_s(host_class)
            for host_class, group in groups.items()
        )

    def _compute_pool_chain_s(self, groups: _Groups, spare_mib: float, lost_count: int) -> float:
        work_s = self._sum_durations_s(groups)
        held_mib_s = sum(
            group.held_mib * (group.drain_s / len(group.jobs) + self._get_change_s(host_class))
            for host_class, group in groups.items()
        )
        concurrency = (spare_mib + 1) * work_s // held_mib_s if held_mib_s > 0 else math.inf
        longest_s = max(self.get_duration_s(group.jobs[-1]) for group in groups.values())
        return longest_s + (work_s - longest_s) / max(concurrency - lost_count, 1)

    def _index_job(self, job: Job, sign: int) -> None:
        for index, key in ((self._pools, job.host_class.pool), (self._racks, job.rack)):
            groups = index.setdefault(key, {})
            groups.setdefault(job.host_class, _Group()).add_job(job, sign)
            if not groups[job.host_class].jobs:
                del groups[job.host_class]
            if not groups:
                del index[key]
