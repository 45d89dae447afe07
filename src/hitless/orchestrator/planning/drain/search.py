"""Searches exhaustively for a drain that best fit does not find. Pure, like `destinations`.

1. Every assignment of the source's guests to the free memory of the other hosts.
2. Every final placement of all guests. If none leaves the source empty, no order of moves can.
3. Every sequence of single moves after which step 1 succeeds, those toward step 2's result first.

The problem is NP-hard, so the number of steps is limited, and a large fleet is searched only near
the source (journal/design/drain-search.md).
"""

import collections
import functools
import heapq
import itertools
from collections.abc import Iterable, Iterator, Sequence
from typing import NamedTuple

from hitless.orchestrator.model.drain_protocol import DrainScope
from hitless.orchestrator.planning.drain.destinations import Assignment, DrainPlan, plan_drain
from hitless.orchestrator.planning.drain.fleet import Fleet
from hitless.orchestrator.planning.drain.guests import (
    find_guest_blocker,
    is_in_scope,
    is_path_too_slow,
)
from hitless.placement.model import Guest, Host
from hitless.placement.rules import find_refusal, get_failure_domain, get_free_mib

MAX_STEP_COUNT = 400_000  # Of one search. A step is one look at a host for a guest.
_NEARBY_HOST_COUNT = 16
_SOURCE = 0  # Its index among the hosts.
_UNPLACED = -1
_Placement = tuple[int, ...]  # For each movable guest, the index of its host.


class _StepLimitError(Exception):
    pass


class _Demand(NamedTuple):
    """Guests that have no host yet, together with the blocks of the reserve for creates."""

    total_mib: int
    subset_sums: int  # Bit N is set if some of them add up to N MiB.
    members: frozenset[int]  # The guests whose hosts constrain them.
    max_host_mib: int

    @property
    def step_count(self) -> int:
        """The cost of one operation on `subset_sums`."""
        return 1 + self.subset_sums.bit_length() // 4096

    def add(self, memory_mib: int, members: Iterable[int]) -> "_Demand":
        sums = (self.subset_sums | self.subset_sums << memory_mib) & (2 << self.max_host_mib) - 1
        return _Demand(
            self.total_mib + memory_mib, sums, self.members.union(members), self.max_host_mib
        )

    def compute_usable_mib(self, free_mib: int) -> int:
        return (self.subset_sums & (2 << max(free_mib, 0)) - 1).bit_length() - 1


def search_drain(
    fleet: Fleet,
    source: Host,
    guests: Sequence[Guest],
    scope: DrainScope,
    best_fit: DrainPlan,
    *,
    allow_evictions: bool = True,
) -> DrainPlan:
    """Improve on `best_fit`, the plan of `plan_drain` that is infeasible or needs evictions.

    Returns `best_fit` if there is nothing better, marked if the search was cut short.
    """
    hosts, is_whole_fleet = _select_hosts(fleet, source, guests)
    search = _Search(fleet, hosts, guests, scope)
    try:
        plan = search.find_direct_plan()
        if plan is None and allow_evictions and not best_fit.is_feasible:
            plan = search.find_plan_with_evictions()
        best_fit.is_search_incomplete = not is_whole_fleet
    except (_StepLimitError, RecursionError):
        plan, best_fit.is_search_incomplete = None, True
    return plan or best_fit


def _select_hosts(fleet: Fleet, source: Host, guests: Sequence[Guest]) -> tuple[list[Host], bool]:
    """Return the source and the open hosts to search, and whether those are all that matter."""
    hosts, pools, is_whole_fleet = {source.name: source}, [source.pool], True
    for pool in pools:  # A member in another pool may occupy a rack that a guest needs.
        emptiest = list(itertools.islice(fleet.iterate_emptiest(pool), _NEARBY_HOST_COUNT + 1))
        is_whole_fleet &= len(emptiest) <= _NEARBY_HOST_COUNT
        hosts |= {host.name: host for host in emptiest}
        for host in [source, *emptiest]:
            for guest in (item for item in host.guests if item.group_scope == "rack"):
                linked = {member.pool for member, _ in fleet.list_other_members(guest)}
                pools += sorted(linked.intersection(fleet.pools).difference(pools))
    if not is_whole_fleet:
        plan = plan_drain(fleet, source, guests, {})
        hosts |= {item.destination: fleet.hosts[item.destination] for item in plan.moves}
    return list(hosts.values()), is_whole_fleet


class _Search:
    def __init__(
        self, fleet: Fleet, hosts: Sequence[Host], guests: Sequence[Guest], scope: DrainScope
    ) -> None:
        self._fleet, self._hosts, self._step_count = fleet, hosts, 0
        evictable = [
            (guest, index)
            for index, host in enumerate(hosts)
            for guest in host.guests
            if (index != _SOURCE or not is_in_scope(guest, scope))
            and guest.running
            and not find_guest_blocker(guest, host)
            and not fleet.is_eviction_barred(guest, host)
        ]
        self._guests = [*guests, *(guest for guest, _ in evictable)]
        self._origins = (*[_SOURCE] * len(guests), *(index for _, index in evictable))
        self._must_leave = [is_in_scope(guest, scope) for guest in self._guests]
        self._indexes = {guest.guest_id: index for index, guest in enumerate(self._guests)}
        self._base_free_mib = [get_free_mib(host) for host in hosts]  # Without any of the guests.
        for guest, origin in zip(self._guests, self._origins, strict=True):
            self._base_free_mib[origin] += guest.memory_mib
        self._get_constraints = functools.cache(self._compute_constraints)

        pool = hosts[_SOURCE].pool
        self._block_mib = fleet.pools[pool].block_mib
        self._reserve_hosts = [i for i, host in enumerate(hosts) if i and host.pool == pool]
        other_block_count = fleet.pools[pool].free_block_count - sum(
            get_free_mib(host) // self._block_mib
            for host in hosts
            if host.pool == pool and not host.cordons
        )
        self._min_block_count = fleet.get_reserve_mib(pool) // self._block_mib - other_block_count

    def find_direct_plan(self) -> DrainPlan | None:
        return self._complete_plan(self._origins, ())

    def find_plan_with_evictions(self) -> DrainPlan | None:
        self._drop_unreachable_hosts()
        target = self._assign_guests(self._origins, range(len(self._guests)))
        if target is None:
            return None
        # Moves of the source before its cordon come last, unless guests must take its memory.
        is_exchange = any(
            new == _SOURCE != old for new, old in zip(target, self._origins, strict=True)
        )
        source_penalty = 0 if is_exchange else 4
        # Each entry: the priority, a tie breaker, a placement, and the moves that led to it.
        queue: list[tuple[int, int, _Placement, tuple[Assignment, ...]]] = []
        priority, placement, evictions = 0, self._origins, tuple[Assignment, ...]()
        seen = {placement}
        while True:
            for index, host in self._iterate_moves(placement):
                self._count_steps(len(placement) // 16)
                successor = (*placement[:index], host, *placement[index + 1 :])
                if successor not in seen:
                    seen.add(successor)
                    # A move costs 1, and a guest that is off its target 2.
                    cost = 1 + 2 * ((placement[index] == target[index]) - (host == target[index]))
                    cost += source_penalty * (_SOURCE in (host, placement[index]))
                    moves = (*evictions, self._create_move(index, placement[index], host))
                    heapq.heappush(queue, (priority + cost, len(seen), successor, moves))
            if not queue:
                return None
            priority, _, placement, evictions = heapq.heappop(queue)
            if plan := self._complete_plan(placement, evictions):
                return plan

    def _complete_plan(
        self, placement: _Placement, evictions: Sequence[Assignment]
    ) -> DrainPlan | None:
        leaving = [i for i, host in enumerate(placement) if host == _SOURCE and self._must_leave[i]]
        if (final := self._assign_guests(placement, leaving)) is None:
            return None
        moves = [self._create_move(index, _SOURCE, final[index]) for index in leaving]
        return DrainPlan(moves, list(evictions), has_ordered_evictions=True)

    def _iterate_moves(self, placement: _Placement) -> Iterator[tuple[int, int]]:
        """Yield each guest and host for which a reservation would succeed."""
        free_mib = self._compute_free_mib(placement)
        for index in range(len(placement)):
            for host in self._list_destinations(index, placement, free_mib):
                if host != placement[index] and not self._hosts[host].cordons:
                    yield index, host

    def _assign_guests(self, start: _Placement, indexes: Sequence[int]) -> _Placement | None:
        """Give the guests at `indexes` their final hosts by backtracking, and keep the reserve."""
        placement = list(start)
        for index in indexes:
            placement[index] = _UNPLACED
        free_mib = self._compute_free_mib(placement)
        order = sorted(indexes, key=lambda i: (-self._guests[i].memory_mib, i))
        if not all(self._list_destinations(index, placement, free_mib) for index in order):
            return None
        demands = self._list_demands(order)
        failures: set[tuple[int, ...]] = set()

        def assign_from(position: int) -> bool:
            blocks = (free_mib[host] // self._block_mib for host in self._reserve_hosts)
            if sum(blocks) < self._min_block_count:
                return False
            if position == len(order):
                return True
            demand, index = demands[position], order[position]
            self._count_steps(len(free_mib) * demand.step_count)
            usable_mib = [demand.compute_usable_mib(item) for item in free_mib]
            usable_mib[_SOURCE] *= not all(self._must_leave)
            key = (position, *usable_mib, *(placement[member] for member in demand.members))
            if sum(usable_mib) < demand.total_mib or key in failures:
                return False
            hosts = self._list_destinations(index, placement, free_mib)
            hosts.sort(key=lambda h: (h != start[index], not self._hosts[h].preferred, free_mib[h]))
            for host in hosts:
                if host != _SOURCE or not self._must_leave[index]:
                    placement[index] = host
                    free_mib[host] -= self._guests[index].memory_mib
                    if assign_from(position + 1):
                        return True
                    free_mib[host] += self._guests[index].memory_mib
            placement[index] = _UNPLACED
            failures.add(key)
            return False

        return tuple(placement) if assign_from(0) else None

    def _list_demands(self, order: Sequence[int]) -> list[_Demand]:
        """Return, for each position of `order`, what the guests from there on need."""
        items = [(self._guests[i].memory_mib, self._get_constraints(i)[1]) for i in order]
        items += [(self._block_mib, [])] * self._min_block_count
        demands = [_Demand(0, 1, frozenset(), max(host.memory_mib for host in self._hosts))]
        for memory_mib, members in reversed(items):
            self._count_steps(demands[-1].step_count)
            demands.append(demands[-1].add(memory_mib, members))
        return demands[::-1]

    def _drop_unreachable_hosts(self) -> None:
        """Remove from each guest's hosts those that no sequence of moves can take it to."""
        max_free_mib = self._compute_free_mib(self._origins)
        total_free_mib = collections.Counter[str]()
        for host, free_mib in zip(self._hosts, max_free_mib, strict=True):
            total_free_mib[host.pool] += free_mib
        # Optimistic: a guest that can leave a host or a domain at all is taken to have left it.
        reachable = [{origin} for origin in self._origins]
        placement, has_changed = list(self._origins), True
        while has_changed:
            has_changed = False
            for index, (guest, origin) in enumerate(zip(self._guests, self._origins, strict=True)):
                hosts = set(self._list_destinations(index, placement, max_free_mib))
                if guest.memory_mib > total_free_mib[guest.pool] or hosts <= reachable[index]:
                    continue
                max_free_mib[origin] += guest.memory_mib * (len(reachable[index]) == 1)
                reachable[index] |= hosts
                has_changed = True
                if len({get_failure_domain(guest, self._hosts[i]) for i in reachable[index]}) > 1:
                    placement[index] = _UNPLACED
        for index, hosts in enumerate(reachable):
            self._get_constraints(index)[0][:] = sorted(hosts)

    def _list_destinations(
        self, index: int, placement: Sequence[int], free_mib: Sequence[int]
    ) -> list[int]:
        guest, (hosts, members) = self._guests[index], self._get_constraints(index)
        self._count_steps(len(self._hosts))
        domains = {
            get_failure_domain(guest, self._hosts[placement[member]])
            for member in members
            if placement[member] != _UNPLACED
        }
        return [
            host
            for host in hosts
            if free_mib[host] >= guest.memory_mib
            and not (domains and get_failure_domain(guest, self._hosts[host]) in domains)
        ]

    def _compute_constraints(self, index: int) -> tuple[list[int], list[int]]:
        """Return the hosts that a guest may ever use, and the movable members of its group."""
        guest, origin = self._guests[index], self._hosts[self._origins[index]]
        members, domains = [], set()
        for member, host in self._fleet.list_other_members(guest):
            other = self._indexes.get(member.guest_id)
            if other is not None and self._hosts[self._origins[other]].name == host.name:
                members.append(other)
            else:
                domains.add(get_failure_domain(guest, host))
        hosts = [
            host_index
            for host_index, host in enumerate(self._hosts)
            if host is origin
            or not (
                find_refusal(guest, host, host.memory_mib, domains)
                or self._fleet.refusals.excludes(guest, host)
                or is_path_too_slow(guest, origin, host)
            )
        ]
        return hosts, members

    def _compute_free_mib(self, placement: Sequence[int]) -> list[int]:
        self._count_steps(len(placement))
        free_mib = self._base_free_mib.copy()
        for guest, host in zip(self._guests, placement, strict=True):
            if host != _UNPLACED:
                free_mib[host] -= guest.memory_mib
        return free_mib

    def _create_move(self, index: int, source: int, destination: int) -> Assignment:
        names = self._hosts[source].name, self._hosts[destination].name
        return Assignment(self._guests[index], *names)

    def _count_steps(self, count: int) -> None:
        self._step_count += count
        if self._step_count > MAX_STEP_COUNT:
            raise _StepLimitError
