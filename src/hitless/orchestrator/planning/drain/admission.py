"""Admits reserved migrations against the bandwidth of their links. It performs no I/O."""

import asyncio
import itertools
import sys
from collections.abc import Iterable, Iterator, Sequence

from hitless.orchestrator.planning.drain.fleet import Fleet
from hitless.orchestrator.planning.drain.guests import (
    BusyGuests,
    compute_demand,
)
from hitless.orchestrator.planning.drain.links import (
    Link,
    Path,
    get_path_rate,
)
from hitless.orchestrator.planning.drain.transfers import Drain, Transfer, Transfers

_BUSY_LINK_RATIO = 0.25  # Of a guest that a few idle rounds can keep from converging.
_AHEAD_PRIORITY = sys.maxsize  # Every drain precedes the copies ahead.
_UNDERUSED_RATIO = 0.75


class Admission:
    def __init__(self, fleet: Fleet, transfers: Transfers, busy_guests: BusyGuests) -> None:
        self._fleet = fleet
        self._transfers = transfers
        self._busy_guests = busy_guests

    def admit(self, drained_host: str = "") -> None:
        """Give free bandwidth to `drained_host` and the drains that wait for it, oldest first."""
        self._transfers.wake_drain(drained_host)
        while woken := self._transfers.bandwidth.woken:
            woken.remove(priority := min(woken))
            drain = self._transfers.drains_by_priority.get(priority)
            if drain and self._admit_drain(drain):
                drain.changed.set()

    def admit_copy_ahead(self, transfer: Transfer, mib_per_s: float) -> bool:
        """Return whether its links have `mib_per_s` that no drain waits for."""
        if self._transfers.bandwidth.find_busy_links(transfer.path, mib_per_s, _AHEAD_PRIORITY):
            return False
        transfer.ahead, transfer.link_mib_per_s = "copying", mib_per_s
        self._transfers.mark_running(transfer, "reserved")
        return True

    def is_path_free(self, path: Path, drain: Drain) -> bool:
        """Whether each link after the source's has room for at least half of the path's rate."""
        rate = get_path_rate(path) / 2
        return not self._transfers.bandwidth.find_busy_links(path[1:], rate, drain.priority)

    def choose_rate(self, transfer: Transfer) -> float:
        """Return its share of the declared rates, or 0 for a guest that cannot be migrated now."""
        source = self._fleet.hosts.get(transfer.move.source)
        guests = source.guests if source else ()
        guest = next((item for item in guests if item.guest_id == transfer.move.guest_id), None)
        now = asyncio.get_running_loop().time()
        if source is None or guest is None or not guest.running:
            return 0
        if self._busy_guests.find_blocker(guest, source, now):
            return 0
        transfer.throttle_ratio = self._busy_guests.get_throttle_ratio(guest, now)
        rate = get_path_rate(transfer.path)
        demand = compute_demand(guest, rate, transfer.throttle_ratio)
        if not demand.converges:
            return 0
        ends = filter(None, (source, self._fleet.hosts.get(transfer.move.destination)))
        factor = max(map(self._fleet.speeds.get_confirmed_factor, ends))
        # Only a copy shows that a path has recovered, and the cloud would refuse a hopeless one.
        converges = factor == 1 or (
            compute_demand(guest, rate / factor, transfer.throttle_ratio).converges
        )
        transfer.measured_ratio = 1 / factor if converges else 1
        # On a slow path the set-up is negligible, and each further stream lengthens its queue.
        needs_path = factor > 1 or guest.guest_id in self._busy_guests
        return rate if needs_path else rate * demand.link_share

    def _admit_drain(self, drain: Drain) -> bool:
        bandwidth, priority = self._transfers.bandwidth, drain.priority
        transfers = self._transfers.list_transfers(drain.host)
        waiting = [item for item in transfers if item.state == "reserved" and item.path]
        is_idle, has_admitted = len(waiting) == len(transfers), False
        # A guest that was busy before goes first, because its quiet period may end.
        waiting.sort(
            key=lambda item: (item.move.guest_id not in self._busy_guests, -item.guest.memory_mib)
        )
        full_links: set[Link] = set()
        waiting_count = len(waiting)
        starved: tuple[Path, float] | None = None
        first = itertools.filterfalse(self._is_disturbed_by_copies, waiting)
        last = filter(self._is_disturbed_by_copies, waiting)
        for transfer in itertools.chain(_stagger_sizes(first), last):
            if not full_links.isdisjoint(path := transfer.path):
                continue
            if not bandwidth.has_spare_rate(path[0], priority):
                full_links.add(path[0])
            elif rate := self.choose_rate(transfer):
                if busy_links := bandwidth.find_busy_links(path, rate, priority):
                    starved = starved or (busy_links, rate)
                    full_links.update(
                        link for link in busy_links if not bandwidth.has_spare_rate(link, priority)
                    )
                else:
                    transfer.deadline = float("inf")  # That of its copy ahead.
                    # The last ones divide what is spare, since a cloud may enforce their rates.
                    spare_rate = min(bandwidth.get_spare_rate(link, priority) for link in path)
                    transfer.link_mib_per_s = max(rate, spare_rate / waiting_count)
                    waiting_count, has_admitted = waiting_count - 1, True
                    self._transfers.set_state(transfer, "admitted")
        bandwidth.hold_links(
            priority, *(starved if starved and is_idle and not has_admitted else ((), 0))
        )
        if not (starved and _is_link_underused(transfers)):
            drain.blocked_time = None
        elif drain.blocked_time is None:
            drain.blocked_time = asyncio.get_running_loop().time()
            drain.changed.set()
        return has_admitted

    def _is_disturbed_by_copies(self, transfer: Transfer) -> bool:
        """It needs its whole link, which the other copies of its host use until they switch."""
        if not transfer.ahead or transfer.move.guest_id in self._busy_guests:
            return False
        dirty_mib_per_s = transfer.guest.dirty_mib_per_s or 0
        return dirty_mib_per_s > _BUSY_LINK_RATIO * get_path_rate(transfer.path)


def _stagger_sizes(transfers: Iterable[Transfer]) -> Iterator[Transfer]:
    """Postpone those of the size that was just admitted.

    Equal guests that start together also end together, and the link then idles for the next set-up.
    """
    admitted_sizes_mib, postponed = set(), []
    for transfer in transfers:
        if transfer.guest.memory_mib in admitted_sizes_mib:
            postponed.append(transfer)
            continue
        yield transfer
        if transfer.state == "admitted":
            admitted_sizes_mib.add(transfer.guest.memory_mib)
    yield from postponed


def _is_link_underused(transfers: Sequence[Transfer]) -> bool:
    """A running migration takes what its path has to spare, whatever its admitted rate."""
    running = (item for item in transfers if item.state in ("admitted", "running") and item.path)
    rates = {item.move.destination: get_path_rate(item.path) for item in running}
    path = next(item.path for item in transfers if item.path)
    return sum(rates.values()) < _UNDERUSED_RATIO * path[0].mib_per_s
