"""The planner's copy of the ledger, indexed so that planning one host does not scan the others."""

import bisect
import collections
import dataclasses
import heapq
from collections.abc import Callable, Iterable, Iterator, Mapping

from msgspec.structs import replace

from hitless.orchestrator.model.cordons import UPGRADE_OWNER
from hitless.orchestrator.planning.drain.refusals import Refusals
from hitless.orchestrator.planning.drain.speeds import Speeds
from hitless.placement.model import Guest, Host
from hitless.placement.rules import find_occupied_domains, get_free_mib

# Stands for a cordon on a host that is unreachable or deferred. The cloud never sees it.
UNAVAILABLE_OWNER = "unavailable"
CLAIM_OWNER = "claim"  # Likewise, on a host whose cordon the ledger does not show yet.
_LARGE_RESERVE_RATIO = 0.5  # Of the reserve for creates, which large guests can use too.


@dataclasses.dataclass(eq=False)
class Claim:
    """A cordon and reservations that the ledger may not show yet."""

    cordon: str | None
    destinations: list[tuple[Guest, str]]


@dataclasses.dataclass
class Pool:
    """Totals of one pool. Free memory counts only on hosts that are not cordoned."""

    block_mib: int  # The median guest. Smaller fragments do not count toward the reserve.
    large_block_mib: int  # Nine of ten guests fit into one.
    memory_mib: int = 0
    guest_mib: int = 0  # Without reservations.
    change_count: int = 0
    preferred_count: int = 0
    open_memory_mib: int = 0
    free_mib: int = 0
    preferred_free_mib: int = 0
    free_block_count: int = 0
    free_large_block_count: int = 0
    upgrading_hosts: set[str] = dataclasses.field(default_factory=set)  # Cordoned for that alone.
    # By `Host.preferred`: (free MiB, name) in ascending order.
    open_hosts: dict[bool, list[tuple[int, str]]] = dataclasses.field(
        default_factory=lambda: {True: [], False: []}
    )


class Fleet:
    def __init__(self, create_reserve_ratio: float) -> None:
        self.create_reserve_ratio = create_reserve_ratio
        self.hosts: dict[str, Host] = {}  # With the claims, and the cordons that stand for them.
        self.reported_hosts: dict[str, Host] = {}
        self.revisions: dict[str, int] = {}
        self.pools: dict[str, Pool] = {}
        self.refusals = Refusals()
        self.is_eviction_barred: Callable[[Guest, Host], bool] = lambda guest, host: False
        self.speeds = Speeds()
        self._unavailable_names: frozenset[str] = frozenset()
        self._claims: dict[str, dict[Claim, list[Guest]]] = {}  # By cordoned host or destination.
        self._hosts_by_group: dict[str, set[str]] = collections.defaultdict(set)
        self._changed_hosts: dict[str, None] = {}  # An ordered set, for reproducible plans.

    def update(self, changes: Mapping[str, Host | None]) -> None:
        """Apply a reply of `Driver.list_hosts`. A host older than the known one is ignored."""
        self._add_pools([host for host in changes.values() if host and host.pool not in self.pools])
        for name, host in changes.items():
            previous = self.reported_hosts.get(name)
            if host and previous and (host.revision < previous.revision or host == previous):
                continue
            if host:
                self.reported_hosts[name], self.revisions[name] = host, host.revision
            elif previous:
                del self.reported_hosts[name], self.revisions[name]
            self._rebuild_host(name)

    def set_unavailable_hosts(self, names: frozenset[str]) -> None:
        changed_names, self._unavailable_names = names ^ self._unavailable_names, names
        for name in sorted(changed_names):
            self._rebuild_host(name)

    def add_claim(self, claim: Claim) -> None:
        for name, guests in _group_by_host(claim).items():
            self._claims.setdefault(name, {})[claim] = guests
            self._rebuild_host(name)

    def remove_claim(self, claim: Claim) -> None:
        for name in _group_by_host(claim):
            del self._claims[name][claim]
            self._rebuild_host(name)

    def list_unavailable_hosts(self, pool: str) -> list[str]:
        """Return those that would otherwise take guests, at the latest after their maintenance."""
        hosts = filter(None, map(self.hosts.get, sorted(self._unavailable_names)))
        cordons = (UNAVAILABLE_OWNER,), (UPGRADE_OWNER,)
        return [host.name for host in hosts if host.pool == pool and host.cordons in cordons]

    def pop_changed_hosts(self) -> list[str]:
        names, self._changed_hosts = list(self._changed_hosts), {}
        return names

    def get_reserve_mib(self, pool: str) -> int:
        """Return the memory that drains leave for creates, in whole blocks."""
        totals = self.pools[pool]
        reserve_mib = int(totals.memory_mib * self.create_reserve_ratio)
        return reserve_mib - reserve_mib % totals.block_mib

    def count_reserved_large_blocks(self, source: Host) -> int:
        """Return those that a drain of `source` leaves, as long as waiting for a host adds some."""
        pool = self.pools[source.pool]
        if not pool.upgrading_hosts - self._unavailable_names - {source.name}:
            return 0
        return int(self.get_reserve_mib(source.pool) * _LARGE_RESERVE_RATIO // pool.large_block_mib)

    def compute_spare_mib(self, pool: str, lost_hosts: Iterable[str]) -> int:
        """Return the memory for maintenances, of which those under way hold some."""
        hosts = filter(None, map(self.hosts.get, lost_hosts))
        lost_mib = sum(get_free_mib(host) for host in hosts if host.pool == pool)
        totals = self.pools[pool]
        return totals.memory_mib - totals.guest_mib - lost_mib - self.get_reserve_mib(pool)

    def get_headroom_ratio(self, pool: str, drained_mib: int) -> float:
        """Return the share of its memory that a destination keeps free if it can: the average.

        Spreading fragments the spare memory, so it stops once maintenance occupies half of that.
        """
        totals = self.pools[pool]
        if totals.memory_mib - totals.open_memory_mib + drained_mib > totals.free_mib - drained_mib:
            return 0
        return totals.free_mib / max(totals.open_memory_mib, 1)

    def find_occupied_domains(self, guest: Guest) -> set[str]:
        names = self._hosts_by_group.get(guest.group_id, ())
        return find_occupied_domains(guest, (self.hosts[name] for name in names))

    def list_other_members(self, guest: Guest) -> list[tuple[Guest, Host]]:
        """Return the rest of the group of `guest`, once for each host that runs or awaits one."""
        hosts = (self.hosts[name] for name in self._hosts_by_group.get(guest.group_id, ()))
        return [
            (other, host)
            for host in hosts
            for other in (*host.guests, *host.incoming)
            if other.group_id == guest.group_id and other.guest_id != guest.guest_id
        ]

    def iterate_emptiest(self, pool: str) -> Iterator[Host]:
        """Yield the open hosts of `pool` in descending order of free memory."""
        entries = heapq.merge(*map(reversed, self.pools[pool].open_hosts.values()), reverse=True)
        return (self.hosts[name] for _, name in entries)

    def _add_pools(self, hosts: list[Host]) -> None:
        for name in {host.pool for host in hosts}:
            members = [host for host in hosts if host.pool == name]
            sizes = sorted(guest.memory_mib for host in members for guest in host.guests) or [1]
            reserve_mib = sum(host.memory_mib for host in members) * self.create_reserve_ratio
            block_mib = min(sizes[len(sizes) // 2], int(reserve_mib))
            self.pools[name] = Pool(max(block_mib, 1), max(sizes[len(sizes) * 9 // 10], 1))

    def _rebuild_host(self, name: str) -> None:
        host, previous = self.reported_hosts.get(name), self.hosts.get(name)
        if host and not host.cordons and name in self._unavailable_names:
            host = replace(host, cordons=(UNAVAILABLE_OWNER,))
        for claim, guests in self._claims.get(name, {}).items():
            host = host and _apply_claim(host, claim, guests)
        if host is previous:
            return
        if previous:
            self._index_host(self.hosts.pop(name), -1)
        if host:
            self.hosts[name] = host
            self._index_host(host, 1)
        self._changed_hosts[name] = None

    def _index_host(self, host: Host, sign: int) -> None:
        """Add `host` to every index with sign 1, or remove it with sign -1."""
        pool = self.pools[host.pool]
        pool.memory_mib += sign * host.memory_mib
        pool.guest_mib += sign * (host.claimed_mib - sum(g.memory_mib for g in host.incoming))
        pool.change_count += 1
        pool.preferred_count += sign * host.preferred
        for guest in host.guests + host.incoming:
            if guest.group_id:
                names = self._hosts_by_group[guest.group_id]
                (names.add if sign > 0 else names.discard)(host.name)
        if host.cordons in ((UPGRADE_OWNER,), (CLAIM_OWNER,)):
            (pool.upgrading_hosts.add if sign > 0 else pool.upgrading_hosts.discard)(host.name)
        if host.cordons:
            return
        free_mib = get_free_mib(host)
        pool.open_memory_mib += sign * host.memory_mib
        pool.free_mib += sign * free_mib
        pool.preferred_free_mib += sign * free_mib * host.preferred
        pool.free_block_count += sign * (free_mib // pool.block_mib)
        pool.free_large_block_count += sign * (free_mib // pool.large_block_mib)
        entries = pool.open_hosts[host.preferred]
        if sign > 0:
            bisect.insort(entries, (free_mib, host.name))
        else:
            del entries[bisect.bisect_left(entries, (free_mib, host.name))]


def _group_by_host(claim: Claim) -> dict[str, list[Guest]]:
    guests: dict[str, list[Guest]] = {claim.cordon: []} if claim.cordon else {}
    for guest, name in claim.destinations:
        guests.setdefault(name, []).append(guest)
    return guests


def _apply_claim(host: Host, claim: Claim, guests: list[Guest]) -> Host:
    if claim.cordon == host.name and not host.cordons:
        return replace(host, cordons=(CLAIM_OWNER,))
    known_ids = {guest.guest_id for guest in host.guests + host.incoming}
    if not (added := tuple(guest for guest in guests if guest.guest_id not in known_ids)):
        return host
    claimed_mib = host.claimed_mib + sum(guest.memory_mib for guest in added)
    return replace(host, claimed_mib=claimed_mib, incoming=host.incoming + added)
