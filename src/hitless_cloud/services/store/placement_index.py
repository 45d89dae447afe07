"""Finds the best host for a guest by bisection (journal/design/placement-index.md)."""

import bisect
import collections
from collections.abc import Callable, Collection, Iterator

from hitless.placement import rules
from hitless.placement.model import Guest, Host
from hitless_cloud.services.store import ledger

_Rank = tuple[bool, int, str]  # Of `rules.rank_destination`.


class PlacementIndex:
    """The hosts of each pool, in the order of `rules.rank_destination`."""

    def __init__(self) -> None:
        self.hosts: dict[str, Host] = {}
        self.free_slots: dict[str, int] = {}
        # Without the hosts that can take no claim, so that no search passes them.
        self._ranks: dict[str, list[_Rank]] = collections.defaultdict(list)

    def put_host(self, host: Host, free_slot_count: int) -> None:
        self.remove_host(host.name)
        self.hosts[host.name], self.free_slots[host.name] = host, free_slot_count
        if free_slot_count > 0 and not host.cordons:
            bisect.insort(self._ranks[host.pool], _get_rank(host))

    def remove_host(self, name: str) -> None:
        if (
            (host := self.hosts.pop(name, None))
            and self.free_slots.pop(name) > 0
            and not host.cordons
        ):
            ranks = self._ranks[host.pool]
            del ranks[bisect.bisect_left(ranks, _get_rank(host))]

    def can_take_guest(self, name: str, guest: Guest, occupied_domains: Collection[str]) -> bool:
        host = self.hosts.get(name)
        return host is not None and ledger.can_take_guest(
            host, self.free_slots[name], guest, occupied_domains
        )

    def find_best_host(
        self, guest: Guest, occupied_domains: Collection[str], is_eligible: Callable[[str], bool]
    ) -> str | None:
        """The cost follows the number of better hosts that a rule or `is_eligible` refuses."""
        for name in self._iterate_fitting_hosts(guest):
            if is_eligible(name) and self.can_take_guest(name, guest, occupied_domains):
                return name
        return None

    def _iterate_fitting_hosts(self, guest: Guest) -> Iterator[str]:
        ranks = self._ranks.get(guest.pool, [])
        for is_unpreferred in (False, True):
            start = bisect.bisect_left(ranks, (is_unpreferred, guest.memory_mib))
            end = len(ranks) if is_unpreferred else bisect.bisect_left(ranks, (True,))
            yield from (ranks[index][2] for index in range(start, end))


def _get_rank(host: Host) -> _Rank:
    return rules.rank_destination(host, rules.get_free_mib(host))
