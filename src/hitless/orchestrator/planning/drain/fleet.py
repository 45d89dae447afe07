"""The planner's copy of the ledger, indexed so that planning one host does not scan the others."""

import bisect
import collections
import dataclasses
import heapq
from collections.abc import Iterator, Mapping

from msgspec.structs import replace

from hitless.orchestrator.planning.drain.refusals import Refusals
from hitless.orchestrator.planning.drain.speeds import Speeds
from hitless.placement.model import Guest, Host
from hitless.placement.rules import find_occupied_domains, get_failure_domain, get_free_mib

# Stands for a cordon on a host that is unreachable or deferred. The cloud never sees it.
UNAVAILABLE_OWNER = "unavailable"


@dataclasses.dataclass
class Pool:
    """Totals of one pool. Free memory counts only on hosts that are not cordoned."""

    block_mib: int  # The median guest. Smaller fragments do not count toward the reserve.
    memory_mib: int = 0
    open_memory_mib: int = 0
    free_mib: int = 0
    preferred_free_mib: int = 0
    free_block_count: int = 0
    cordon_counts: collections.Counter[str] = dataclasses.field(default_factory=collections.Counter)
    # By `Host.preferred`: (free MiB, name) in ascending order.
    open_hosts: dict[bool, list[tuple[int, str]]] = dataclasses.field(
        default_factory=lambda: {True: [], False: []}
    )


class Fleet:
    def __init__(self, create_reserve_ratio: float) -> None:
        self.create_reserve_ratio = create_reserve_ratio
        self.hosts: dict[str, Host] = {}
        self.revisions: dict[str, int] = {}
        self.pools: dict[str, Pool] = {}
        self.refusals = Refusals()
        self.speeds = Speeds()
        self._unavailable_names: frozenset[str] = frozenset()
        self._hosts_by_group: dict[str, set[str]] = collections.defaultdict(set)
        self._changed_hosts: dict[str, None] = {}  # An ordered set, for reproducible plans.

    def update(self, changes: Mapping[str, Host | None]) -> None:
        """Apply a reply of `Driver.list_hosts`. A host older than the known one is ignored."""
        self._add_pools([host for host in changes.values() if host and host.pool not in self.pools])
        for name, host in changes.items():
            if host and not host.cordons and name in self._unavailable_names:
                host = replace(host, cordons=(UNAVAILABLE_OWNER,))
            if previous := self.hosts.get(name):
                if host and (host.revision < previous.revision or host == previous):
                    continue
                self._index_host(previous, -1)
                del self.hosts[name], self.revisions[name]
            if host:
                self.hosts[name], self.revisions[name] = host, host.revision
                self._index_host(host, 1)
            self._changed_hosts[name] = None

    def set_unavailable_hosts(self, names: frozenset[str]) -> None:
        changed_names, self._unavailable_names = names ^ self._unavailable_names, names
        for host in filter(None, map(self.hosts.get, sorted(changed_names))):
            cordons = tuple(owner for owner in host.cordons if owner != UNAVAILABLE_OWNER)
            self.update({host.name: replace(host, cordons=cordons)})

    def list_unavailable_hosts(self, pool: str) -> list[str]:
        """Return those that would otherwise take guests."""
        hosts = filter(None, map(self.hosts.get, sorted(self._unavailable_names)))
        return [h.name for h in hosts if (h.pool, h.cordons) == (pool, (UNAVAILABLE_OWNER,))]

    def pop_changed_hosts(self) -> list[str]:
        names, self._changed_hosts = list(self._changed_hosts), {}
        return names

    def get_reserve_mib(self, pool: str) -> int:
        """Return the memory that drains leave for creates, in whole blocks."""
        totals = self.pools[pool]
        reserve_mib = int(totals.memory_mib * self.create_reserve_ratio)
        return reserve_mib - reserve_mib % totals.block_mib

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

    def has_free_domain(self, guest: Guest, source: Host) -> bool:
        """Return whether anti-affinity leaves `guest` a host other than `source`, however full."""
        domains = {  # A member in another pool may be able to make way.
            get_failure_domain(guest, host)
            for member, host in self.list_other_members(guest)
            if member.pool == guest.pool or not member.migratable
        }
        return any(
            host.pool == guest.pool
            and host is not source
            and get_failure_domain(guest, host) not in domains
            for host in self.hosts.values()
        )

    def iterate_best_fits(self, guest: Guest, preferred: bool) -> Iterator[Host]:
        """Yield the open hosts with enough free memory for `guest`, the fullest first."""
        entries = self.pools[guest.pool].open_hosts[preferred] if guest.pool in self.pools else []
        for index in range(bisect.bisect_left(entries, (guest.memory_mib, "")), len(entries)):
            yield self.hosts[entries[index][1]]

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
            self.pools[name] = Pool(max(block_mib, 1))

    def _index_host(self, host: Host, sign: int) -> None:
        """Add `host` to every index with sign 1, or remove it with sign -1."""
        pool = self.pools[host.pool]
        pool.memory_mib += sign * host.memory_mib
        for guest in host.guests + host.incoming:
            if guest.group_id:
                names = self._hosts_by_group[guest.group_id]
                (names.add if sign > 0 else names.discard)(host.name)
        for owner in host.cordons:
            pool.cordon_counts[owner] += sign
        if host.cordons:
            return
        free_mib = get_free_mib(host)
        pool.open_memory_mib += sign * host.memory_mib
        pool.free_mib += sign * free_mib
        pool.preferred_free_mib += sign * free_mib * host.preferred
        pool.free_block_count += sign * (free_mib // pool.block_mib)
        entries = pool.open_hosts[host.preferred]
        if sign > 0:
            bisect.insort(entries, (free_mib, host.name))
        else:
            del entries[bisect.bisect_left(entries, (free_mib, host.name))]
