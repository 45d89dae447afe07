"""Plans the migrations that even out each pool's hosts. Pure: it claims nothing in the ledger."""

import bisect
from collections.abc import Collection, Iterator

from hitless.orchestrator.planning.drain.destinations import Assignment
from hitless.orchestrator.planning.drain.fleet import Fleet
from hitless.orchestrator.planning.drain.guests import find_guest_blocker, is_path_too_slow
from hitless.placement.model import Guest, Host
from hitless.placement.rules import find_refusal, get_failure_domain, get_free_mib

TOLERANCE_RATIO = 0.05  # Of its memory, that a host may claim above its pool's average.


def plan_rebalance(fleet: Fleet, excluded_hosts: Collection[str] = ()) -> list[Assignment]:
    """No destination ends above the tolerance, so no guest moves twice."""
    moves: list[Assignment] = []
    for pool in sorted(fleet.pools):
        hosts = [
            host
            for host in fleet.iterate_emptiest(pool)
            if host.name not in excluded_hosts and host.memory_mib
        ]
        if hosts:
            moves += _PoolDraft(fleet, hosts).plan_moves()
    return moves


class _PoolDraft:
    def __init__(self, fleet: Fleet, hosts: list[Host]) -> None:
        """`hosts` are in descending order of free memory."""
        self._fleet = fleet
        self._hosts = hosts
        self._claimed_mib = {host.name: host.claimed_mib for host in hosts}
        average_ratio = sum(self._claimed_mib.values()) / sum(host.memory_mib for host in hosts)
        self._limits_mib = {
            host.name: int(min(average_ratio + TOLERANCE_RATIO, 1) * host.memory_mib)
            for host in hosts
        }
        self._destinations = sorted(
            (host for host in hosts if self._get_room_mib(host) > 0), key=self._get_ratio
        )
        # Spreading fragments the free memory, so one host stays able to create the largest guest.
        largest_mib = max((guest.memory_mib for host in hosts for guest in host.guests), default=0)
        self._reserves_mib = {hosts[0].name: min(largest_mib, get_free_mib(hosts[0]))}
        self._planned_domains: dict[str, set[str]] = {}  # By anti-affinity group.

    def plan_moves(self) -> Iterator[Assignment]:
        for source in sorted(self._hosts, key=self._get_ratio, reverse=True):
            guests = [g for g in source.guests if g.running and not find_guest_blocker(g, source)]
            while guests and (excess_mib := -self._get_room_mib(source)) > 0:
                guest = min(guests, key=lambda item: abs(item.memory_mib - excess_mib))
                guests.remove(guest)
                if destination := self._find_destination(guest, source):
                    self._claim(guest, source, destination)
                    yield Assignment(guest, source.name, destination.name)

    def _find_destination(self, guest: Guest, source: Host) -> Host | None:
        domains = self._fleet.find_occupied_domains(guest)
        domains |= self._planned_domains.get(guest.group_id, set())
        for host in self._destinations:
            unclaimed_mib = host.memory_mib - self._claimed_mib[host.name]
            free_mib = unclaimed_mib - self._reserves_mib.get(host.name, 0)
            if not (
                find_refusal(guest, host, min(free_mib, self._get_room_mib(host)), domains)
                or self._fleet.refusals.excludes(guest, host)
                or is_path_too_slow(guest, source, host)
            ):
                return host
        return None

    def _claim(self, guest: Guest, source: Host, destination: Host) -> None:
        self._claimed_mib[source.name] -= guest.memory_mib
        self._claimed_mib[destination.name] += guest.memory_mib
        self._destinations.remove(destination)
        bisect.insort(self._destinations, destination, key=self._get_ratio)
        if guest.group_id:
            domains = self._planned_domains.setdefault(guest.group_id, set())
            domains.add(get_failure_domain(guest, destination))

    def _get_ratio(self, host: Host) -> float:
        return self._claimed_mib[host.name] / host.memory_mib

    def _get_room_mib(self, host: Host) -> int:
        return self._limits_mib[host.name] - self._claimed_mib[host.name]
