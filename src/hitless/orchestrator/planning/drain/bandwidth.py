"""Counts the bandwidth that migrations are admitted with, and who waits for each link."""

import collections
from collections.abc import Set

from hitless.orchestrator.planning.drain.links import Link, Path

_TOLERANCE = 1e-6
_FULL_RATIO = 0.999


class Bandwidth:
    """A waiter is a drain's priority number. The lowest is the oldest drain."""

    def __init__(self) -> None:
        self._admitted: dict[Link, float] = collections.defaultdict(float)
        self._waiters: dict[Link, set[int]] = collections.defaultdict(set)
        self._holds: dict[Link, dict[int, float]] = collections.defaultdict(dict)
        self._held_links: dict[int, Path] = {}
        self._serial_racks: Set[str] = frozenset()
        self.woken: set[int] = set()  # A link that they waited for has more room.

    def set_serial_racks(self, racks: Set[str]) -> None:
        """Their uplinks admit one migration at a time in each direction."""
        if released_racks := self._serial_racks - racks:
            for link in [link for link in self._waiters if link.name in released_racks]:
                self.woken.update(self._waiters.pop(link))
        self._serial_racks = frozenset(racks)

    def add_rate(self, path: Path, mib_per_s: float) -> None:
        """A negative rate returns bandwidth."""
        for link in path:
            self._admitted[link] += mib_per_s
            if mib_per_s < 0:
                self.woken.update(self._waiters.pop(link, ()))

    def has_spare_rate(self, link: Link, waiter: int) -> bool:
        if self._get_used_rate(link, waiter) < link.mib_per_s * _FULL_RATIO:
            return True
        self._waiters[link].add(waiter)
        return False

    def get_spare_rate(self, link: Link, waiter: int) -> float:
        return link.mib_per_s - self._get_used_rate(link, waiter)

    def find_busy_links(self, path: Path, mib_per_s: float, waiter: int) -> Path:
        """Return the links that lack `mib_per_s`. `waiter` is woken when one has more room."""
        links = tuple(
            link
            for link in path
            if self._get_used_rate(link, waiter) + mib_per_s > link.mib_per_s + _TOLERANCE
        )
        for link in links:
            self._waiters[link].add(waiter)
        return links

    def hold_links(self, waiter: int, links: Path, mib_per_s: float = 0) -> None:
        """Replace what `waiter` keeps from younger drains, whose small shares could starve it."""
        for link in self._held_links.pop(waiter, ()):
            if self._holds[link].pop(waiter) > (mib_per_s if link in links else 0):
                self.woken.update(item for item in self._waiters[link] if item > waiter)
        for link in links:
            self._holds[link][waiter] = mib_per_s
        if links:
            self._held_links[waiter] = links

    def _get_used_rate(self, link: Link, waiter: int) -> float:
        mib_per_s = self._admitted[link]
        if holds := self._holds.get(link):
            mib_per_s += sum(holds[other] for other in holds if other < waiter)
        is_serial = link.name in self._serial_racks and link.kind.startswith("rack")
        return max(mib_per_s, link.mib_per_s) if is_serial and mib_per_s > _TOLERANCE else mib_per_s
