"""Chooses a destination for each guest of a host. Pure: it claims nothing in the ledger."""

import bisect
import collections
import dataclasses
import itertools
import math
from collections.abc import Collection, Iterable, Iterator, Mapping, Sequence
from typing import NamedTuple

from hitless.orchestrator.driver import Blocker
from hitless.orchestrator.planning.drain.fleet import Fleet
from hitless.orchestrator.planning.drain.guests import find_guest_blocker, is_path_too_slow
from hitless.orchestrator.planning.drain.links import Link, find_path, get_drain_rate
from hitless.placement.model import Guest, Host
from hitless.placement.rules import find_refusal, get_failure_domain, get_free_mib

# How many valid destinations are compared by the backlog of their links.
_MAX_COMPARED_HOST_COUNT = 24
# How many hosts are tried when one must be freed for a large guest.
_MAX_EVICTION_HOST_COUNT = 32


class Assignment(NamedTuple):
    guest: Guest
    source: str
    destination: str


@dataclasses.dataclass
class DrainPlan:
    moves: list[Assignment] = dataclasses.field(default_factory=list)
    # Moves between other hosts that must complete before `moves` can be reserved.
    evictions: list[Assignment] = dataclasses.field(default_factory=list)
    unplaced: list[Guest] = dataclasses.field(default_factory=list)
    missing_reserve_mib: int = 0
    has_ordered_evictions: bool = False  # Each must complete before the next can be reserved.
    is_search_incomplete: bool = False  # A feasible plan may exist.

    @property
    def is_feasible(self) -> bool:
        return not self.unplaced and not self.missing_reserve_mib

    @property
    def missing_mib(self) -> int:
        return sum(guest.memory_mib for guest in self.unplaced) + self.missing_reserve_mib


def plan_drain(
    fleet: Fleet,
    source: Host,
    guests: Sequence[Guest],
    backlog_mib: Mapping[Link, float],
    *,
    allow_evictions: bool = False,
    avoided_hosts: Collection[str] = (),
    keeps_reserve: bool = False,
) -> DrainPlan:
    """Place `guests` by best fit in decreasing size, on preferred hosts and with headroom first.

    `backlog_mib` is what other drains have yet to send on each link. A destination is passed over
    if sharing a link with them would make this drain longer than its own link does.
    `avoided_hosts` and slow hosts are used only for a guest that fits nowhere else. With
    `keeps_reserve`, a guest that would take from the reserve for creates stays unplaced.
    """
    copy_s = sum(guest.memory_mib for guest in guests) / get_drain_rate(source)
    builder = _Draft(fleet, source, backlog_mib, copy_s)
    # A reserve that fits on one host then moves to the host that has returned last, and the next
    # drain has that host's link to itself.
    is_reserve_small = fleet.get_reserve_mib(source.pool) < source.memory_mib
    builder.fills_old_hosts = keeps_reserve and is_reserve_small
    plan = DrainPlan()
    for guest in sorted(guests, key=lambda item: (-item.memory_mib, not item.group_id)):
        destination = builder.find_destination(guest, source, avoided_hosts)
        if destination is None and (avoided_hosts or builder.has_skipped_slow_host):
            destination = builder.find_destination(guest, source, (), allows_slow_hosts=True)
        if destination is None and allow_evictions:
            destination = builder.evict_for(guest, plan.evictions)
        if destination is None or (keeps_reserve and builder.needs_reserve(guest, destination)):
            plan.unplaced.append(guest)
        else:
            plan.moves.append(builder.claim(guest, source, destination))
    if allow_evictions and not plan.unplaced and builder.compute_missing_reserve_mib():
        builder.merge_fragments(plan.evictions)
    plan.missing_reserve_mib = builder.compute_missing_reserve_mib()
    return plan


def describe_shortage(fleet: Fleet, source: Host, plan: DrainPlan) -> Blocker:
    """Name the host whose addition makes the infeasible `plan` feasible."""
    if refusals := fleet.refusals.describe(source.pool, plan.unplaced):
        detail = f"no destinations are left to drain {source.name}: {refusals}"
        return Blocker("insufficient_capacity", source.pool, detail)
    pool = fleet.pools[source.pool]
    # The new host raises the reserve too, and only its whole blocks count toward it.
    block_mib = pool.block_mib if fleet.create_reserve_ratio else 0
    needed_mib = (plan.missing_mib + block_mib) / max(1 - fleet.create_reserve_ratio, 0.01)
    detail = f"pool {source.pool} needs one more host with {format_memory(needed_mib)}"
    grouped = next((guest for guest in plan.unplaced if guest.group_id), None)
    if grouped and grouped.group_scope == "rack":
        racks = ", ".join(sorted(fleet.find_occupied_domains(grouped)))
        detail += f" outside rack {racks} (anti-affinity group {grouped.group_id})" * bool(racks)
    detail += f" to drain {source.name}: "
    if plan.unplaced:
        largest = plan.unplaced[0]
        detail += (
            f"{len(plan.unplaced)} of its guests have no destination, the largest being"
            f" {largest.guest_id} with {format_memory(largest.memory_mib)}"
        )
    else:
        reserve = format_memory(fleet.get_reserve_mib(source.pool))
        detail += f"tenants would keep less than the reserve of {reserve} for creates"
    if plan.is_search_incomplete:
        detail += "; not every rearrangement of the other guests was searched"
    if names := fleet.list_unavailable_hosts(source.pool):
        detail += f"; unreachable or deferred: {', '.join(names[:5])}"
    return Blocker("insufficient_capacity", source.pool, detail)


def format_memory(memory_mib: float) -> str:
    """Round up, so that a host of the printed size suffices."""
    if memory_mib >= 4096:
        return f"{math.ceil(memory_mib / 1024)} GiB"
    return f"{math.ceil(memory_mib)} MiB"


class _Draft:
    """Claims on top of the fleet that are not reserved yet."""

    def __init__(
        self, fleet: Fleet, source: Host, backlog_mib: Mapping[Link, float], copy_s: float
    ) -> None:
        self._fleet = fleet
        self._source = source
        self._backlog_mib = backlog_mib
        self._copy_s = copy_s
        self._claimed_mib: collections.Counter[str] = collections.Counter()
        self._planned_mib: collections.Counter[Link] = collections.Counter()
        self._occupied_domains: list[tuple[str, str]] = []  # (group ID, domain).
        self._pool = pool = fleet.pools[source.pool]
        self._headroom_ratio = fleet.get_headroom_ratio(source.pool, source.memory_mib)
        self._headroom_entries: list[tuple[int, str]] | None = None
        spare_mib = pool.free_block_count * pool.block_mib - fleet.get_reserve_mib(source.pool)
        # The next host would not fit after this one. Fragments matter only beside a reserve.
        self._is_memory_short = (
            bool(fleet.create_reserve_ratio) and spare_mib < 2 * source.memory_mib
        )
        self._large_block_count = fleet.count_reserved_large_blocks(source)
        needed_count = self._large_block_count + 2 * source.memory_mib // pool.large_block_mib
        self._lacks_large_blocks = (
            bool(self._large_block_count) and pool.free_large_block_count < needed_count
        )
        self.fills_old_hosts = False
        self.has_skipped_slow_host = False

    def find_destination(
        self,
        guest: Guest,
        source: Host,
        excluded_hosts: Collection[str],
        *,
        allows_slow_hosts: bool = False,
    ) -> Host | None:
        domains = self._find_occupied_domains(guest)

        def iterate_valid(hosts: Iterable[Host], headroom_ratio: float) -> Iterator[Host]:
            for host in hosts:
                if host is source or host is self._source or host.name in excluded_hosts:
                    continue
                free_mib = self._get_free_mib(host) - int(headroom_ratio * host.memory_mib)
                if find_refusal(guest, host, free_mib, domains):
                    continue
                if not allows_slow_hosts and self._fleet.speeds.is_slow(host):
                    self.has_skipped_slow_host = True
                elif self._can_reach(guest, source, host):
                    yield host

        fragments = iterate_valid(self._iterate_fragments(guest), 0)
        for host in itertools.islice(fragments, _MAX_COMPARED_HOST_COUNT):
            if source is not self._source or self._estimate_delay_s(guest, source, host) <= 0:
                return host
        for preferred, ratios in ((True, (self._headroom_ratio, 0)), (False, (0,))):
            options = []
            for ratio in dict.fromkeys(ratios):
                hosts = iterate_valid(self._iterate_best_fits(guest, preferred, ratio), ratio)
                for host in itertools.islice(hosts, _MAX_COMPARED_HOST_COUNT):
                    if (delay_s := self._estimate_delay_s(guest, source, host)) <= 0:
                        return host
                    options.append((delay_s, host.name))
            if options:
                return self._fleet.hosts[min(options)[1]]
        return None

    def _iterate_best_fits(self, guest: Guest, preferred: bool, ratio: float) -> Iterator[Host]:
        """Yield the hosts that keep `ratio` of their memory free beside `guest`, the fullest first.

        The order ignores this draft's claims.
        """
        hosts, entries = self._fleet.hosts, self._pool.open_hosts[preferred]
        if ratio:
            if self._headroom_entries is None:
                rooms = ((mib - int(ratio * hosts[n].memory_mib), n) for mib, n in entries)
                self._headroom_entries = sorted(item for item in rooms if item[0] > 0)
            entries = self._headroom_entries
        start = bisect.bisect_left(entries, (guest.memory_mib, ""))
        return (hosts[entries[index][1]] for index in range(start, len(entries)))

    def _iterate_fragments(self, guest: Guest) -> Iterator[Host]:
        """If memory limits the pool, yield the hosts whose free memory is of least use to others.

        Those that lose no whole block to `guest` are first.
        """
        block_sizes_mib = [self._pool.block_mib] * self._is_memory_short
        block_sizes_mib += [self._pool.large_block_mib] * self._lacks_large_blocks
        for block_mib in (size for size in block_sizes_mib if guest.memory_mib < size):
            for preferred in (True, False):
                for free_mib, name in self._pool.open_hosts[preferred]:
                    if (free_mib - self._claimed_mib.get(name, 0)) % block_mib >= guest.memory_mib:
                        yield self._fleet.hosts[name]
        if self.fills_old_hosts:
            yield from self._iterate_best_fits(guest, False, 0)

    def merge_fragments(self, evictions: list[Assignment]) -> None:
        """Add moves to `evictions` that join fragments into the blocks that the reserve lacks."""
        block_mib, missing_mib = self._pool.block_mib, self.compute_missing_reserve_mib()
        if missing_mib > self._pool.free_mib - self._pool.free_block_count * block_mib:
            return
        hosts = [
            h for h in self._fleet.iterate_emptiest(self._source.pool) if h is not self._source
        ]
        hosts.sort(key=lambda host: -(self._get_free_mib(host) % block_mib))
        for host in hosts[:_MAX_EVICTION_HOST_COUNT]:
            if not missing_mib:
                return
            if not (fragment_mib := self._get_free_mib(host) % block_mib):
                continue
            saved = self._save_claims()
            needed_mib = self._get_free_mib(host) - fragment_mib + block_mib
            moves = self._evict_from(host, needed_mib, evictions)
            if (remaining_mib := self.compute_missing_reserve_mib()) < missing_mib:
                evictions += moves
                missing_mib = remaining_mib
            else:
                self._claimed_mib, self._planned_mib, self._occupied_domains = saved

    def _save_claims(
        self,
    ) -> tuple[collections.Counter[str], collections.Counter[Link], list[tuple[str, str]]]:
        return self._claimed_mib.copy(), self._planned_mib.copy(), self._occupied_domains[:]

    def claim(self, guest: Guest, source: Host, destination: Host) -> Assignment:
        self._claimed_mib[destination.name] += guest.memory_mib
        for link in find_path(source, destination):
            self._planned_mib[link] += guest.memory_mib
        if guest.group_id:
            self._occupied_domains.append((guest.group_id, get_failure_domain(guest, destination)))
        return Assignment(guest, source.name, destination.name)

    def evict_for(self, guest: Guest, evictions: list[Assignment]) -> Host | None:
        """Return a host for `guest`, and add the moves that free it to `evictions`."""
        domains = self._find_occupied_domains(guest)
        permitted = (
            host
            for host in self._fleet.iterate_emptiest(self._source.pool)
            if host is not self._source
            and not find_refusal(guest, host, host.memory_mib, domains)
            and self._can_reach(guest, self._source, host)
        )
        hosts = itertools.islice(permitted, _MAX_EVICTION_HOST_COUNT)
        for host in sorted(hosts, key=self._get_free_mib, reverse=True):
            saved = self._save_claims()
            moves = self._evict_from(host, guest.memory_mib, evictions)
            if self._get_free_mib(host) >= guest.memory_mib:
                evictions += moves
                return host
            self._claimed_mib, self._planned_mib, self._occupied_domains = saved
        return None

    def needs_reserve(self, guest: Guest, destination: Host) -> bool:
        self._claimed_mib[destination.name] += guest.memory_mib
        missing_mib = self.compute_missing_reserve_mib()
        self._claimed_mib[destination.name] -= guest.memory_mib
        return missing_mib > 0

    def compute_missing_reserve_mib(self) -> int:
        pool = self._pool
        free_mib = self._compute_block_memory_mib(pool.block_mib, pool.free_block_count)
        missing_mib = max(self._fleet.get_reserve_mib(self._source.pool) - free_mib, 0)
        if missing_mib or not self._lacks_large_blocks:
            return missing_mib
        free_mib = self._compute_block_memory_mib(pool.large_block_mib, pool.free_large_block_count)
        # A pool that has fewer already must not stop the drains that take none.
        kept_count = min(self._large_block_count, pool.free_large_block_count)
        return max(kept_count * pool.large_block_mib - free_mib, 0)

    def _compute_block_memory_mib(self, block_mib: int, block_count: int) -> int:
        """Return what this draft leaves of the pool's `block_count` free blocks."""
        if not self._source.cordons:
            block_count -= get_free_mib(self._source) // block_mib
        for host in (self._fleet.hosts[name] for name in self._claimed_mib):
            block_count += self._get_free_mib(host) // block_mib - get_free_mib(host) // block_mib
        return block_count * block_mib

    def _evict_from(
        self, host: Host, needed_mib: int, evictions: Sequence[Assignment]
    ) -> list[Assignment]:
        # The ledger does not count memory that an unfinished move will free.
        excluded_hosts = {item.source for item in evictions}
        evicted_ids = {item.guest.guest_id for item in evictions}
        remaining = [
            guest
            for guest in host.guests
            if guest.running
            and guest.guest_id not in evicted_ids
            and not find_guest_blocker(guest, host)
            and not self._fleet.is_eviction_barred(guest, host)
        ]
        moves = []
        while remaining and (missing_mib := needed_mib - self._get_free_mib(host)) > 0:
            guest = min(remaining, key=lambda item: abs(item.memory_mib - missing_mib))
            remaining.remove(guest)
            if destination := self.find_destination(
                guest, host, excluded_hosts, allows_slow_hosts=True
            ):
                moves.append(self.claim(guest, host, destination))
                self._claimed_mib[host.name] -= guest.memory_mib
        return moves

    def _get_free_mib(self, host: Host) -> int:
        return get_free_mib(host) - self._claimed_mib.get(host.name, 0)

    def _find_occupied_domains(self, guest: Guest) -> set[str]:
        planned = {domain for group, domain in self._occupied_domains if group == guest.group_id}
        return planned | self._fleet.find_occupied_domains(guest)

    def _can_reach(self, guest: Guest, source: Host, destination: Host) -> bool:
        is_refused = self._fleet.refusals.excludes(guest, destination)
        return not is_refused and not is_path_too_slow(guest, source, destination)

    def _estimate_delay_s(self, guest: Guest, source: Host, destination: Host) -> float:
        path = find_path(source, destination)
        finish_s = max(
            (self._backlog_mib.get(link, 0) + self._planned_mib.get(link, 0) + guest.memory_mib)
            / link.mib_per_s
            for link in path[1:]
        )
        # Migrations are not preempted, so two drains that share a destination wait for each other.
        shared_s = self._backlog_mib.get(path[1], 0) / path[1].mib_per_s
        return max(finish_s - self._copy_s, 0) + shared_s
