"""The migration network: flows share each link by max-min fairness.

A change alters only the rates of flows that are connected to it through saturated links, so only
those are computed again (journal/design/simulator.md).
"""

import asyncio
import contextlib
import dataclasses
import heapq
import math
from collections.abc import Iterable, Iterator

from hitless_lab.layout import PlannedHost

_SATURATED_RATIO = 1 - 1e-9


@dataclasses.dataclass(eq=False)
class _Link:
    """One direction of a host's interface or of a rack's uplink."""

    capacity_mib_per_s: float
    load_mib_per_s: float = 0
    flows: dict["Flow", None] = dataclasses.field(default_factory=dict)  # An ordered set.

    @property
    def is_saturated(self) -> bool:
        return self.load_mib_per_s >= self.capacity_mib_per_s * _SATURATED_RATIO


class Flow:
    """It holds its share from its first transfer to its last, which follow without a gap."""

    def __init__(self, links: list[_Link], stall_timeout_s: float) -> None:
        self.links = links
        self.mib_per_s = 0.0
        self._stall_timeout_s = stall_timeout_s
        self._loop = asyncio.get_running_loop()
        self._sent_mib = self._target_mib = 0.0
        self._update_time = self._loop.time()
        self._timer: asyncio.TimerHandle | None = None
        self._done: asyncio.Future[None] | None = None

    @property
    def sent_mib(self) -> float:
        return self._sent_mib + self.mib_per_s * (self._loop.time() - self._update_time)

    async def transfer(self, mib: float) -> None:
        """Raises TimeoutError if a link carries nothing for `stall_timeout_s`."""
        self._target_mib, self._done = self.sent_mib + mib, self._loop.create_future()
        self._schedule_end()
        try:
            await self._done
        finally:
            self._done = None
            if self._timer:
                self._timer.cancel()

    def set_rate(self, mib_per_s: float) -> None:
        if math.isclose(mib_per_s, self.mib_per_s, rel_tol=1e-12):
            return
        for link in self.links:
            link.load_mib_per_s += mib_per_s - self.mib_per_s
        self._sent_mib, self._update_time = self.sent_mib, self._loop.time()
        self.mib_per_s = mib_per_s
        if self._done:
            self._schedule_end()

    def _schedule_end(self) -> None:
        if self._timer:
            self._timer.cancel()
        delay_s = self._stall_timeout_s
        if self.mib_per_s:
            delay_s = (self._target_mib - self.sent_mib) / self.mib_per_s
        self._timer = self._loop.call_later(delay_s, self._end_transfer)

    def _end_transfer(self) -> None:
        if self._done is None or self._done.done():
            return
        if self.mib_per_s:
            self._done.set_result(None)
        else:
            self._done.set_exception(TimeoutError("the migration link carries nothing"))


class Network:
    def __init__(self, stall_timeout_s: float) -> None:
        self._stall_timeout_s = stall_timeout_s
        self._links: dict[str, tuple[_Link, _Link]] = {}  # Outbound and inbound.

    def set_capacity(self, name: str, mib_per_s: float) -> None:
        """Limit each direction of a host's interface or of a rack's uplink."""
        links = self._links.setdefault(name, (_Link(mib_per_s), _Link(mib_per_s)))
        for link in links:
            link.capacity_mib_per_s = mib_per_s
        _share_links(links)

    @contextlib.contextmanager
    def open_flow(self, source: PlannedHost, destination: PlannedHost) -> Iterator[Flow]:
        links = [self._links[source.name][0], self._links[destination.name][1]]
        if source.rack != destination.rack:
            links += [self._links[source.rack][0], self._links[destination.rack][1]]
        flow = Flow(links, self._stall_timeout_s)
        for link in links:
            link.flows[flow] = None
        _share_links([links[0], *(link for link in links if link.is_saturated)])
        try:
            yield flow
        finally:
            saturated = [link for link in links if link.is_saturated]
            flow.set_rate(0)
            for link in links:
                del link.flows[flow]
                if not link.flows:
                    link.load_mib_per_s = 0  # Rounding errors must not add up.
            _share_links(saturated)


def _share_links(changed_links: Iterable[_Link]) -> None:
    """Share again, and widen the set of links until no new bottleneck has other flows."""
    pending, included = list(changed_links), set[_Link]()
    flows: dict[Flow, None] = {}
    while pending:
        while pending:
            if (link := pending.pop()) not in included:
                included.add(link)
                for flow in link.flows:
                    if flow not in flows:
                        flows[flow] = None
                        pending += (other for other in flow.links if other.is_saturated)
        rates, bottlenecks = _fill_links(flows)
        pending = [
            link
            for link in bottlenecks
            if link not in included and not link.flows.keys() <= flows.keys()
        ]
        if not pending:
            for flow, mib_per_s in rates.items():
                flow.set_rate(mib_per_s)


def _fill_links(flows: Iterable[Flow]) -> tuple[dict[Flow, float], list[_Link]]:
    """Progressive filling, in which all other flows keep their rates."""
    spare: dict[_Link, float] = {}
    members: dict[_Link, list[Flow]] = {}
    for flow in flows:
        for link in flow.links:
            if link not in members:
                spare[link], members[link] = link.capacity_mib_per_s - link.load_mib_per_s, []
            spare[link] += flow.mib_per_s
            members[link].append(flow)
    counts = {link: len(items) for link, items in members.items()}
    # A link's share only grows, so an entry is a lower bound.
    heap = [(spare[link] / counts[link], index, link) for index, link in enumerate(members)]
    heapq.heapify(heap)
    rates: dict[Flow, float] = {}
    bottlenecks = []
    while heap:
        bound, index, link = heapq.heappop(heap)
        if not counts[link]:
            continue
        if (share := spare[link] / counts[link]) > bound:
            heapq.heappush(heap, (share, index, link))
            continue
        bottlenecks.append(link)
        for flow in members[link]:
            if flow not in rates:
                rates[flow] = share if share > 1e-9 else 0
                for other in flow.links:
                    spare[other] -= share
                    counts[other] -= 1
    return rates, bottlenecks
