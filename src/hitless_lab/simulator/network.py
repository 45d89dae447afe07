"""The migration network: flows share each link by max-min fairness."""

import asyncio
import collections
import dataclasses
import math

from hitless_lab.layout import PlannedHost
from hitless_lab.simulator.loop import get_time

Link = tuple[str, str]  # A host or a rack, and "in" or "out".


@dataclasses.dataclass(eq=False)
class _Flow:
    links: list[Link]
    remaining_mib: float
    done: asyncio.Future[None]
    update_time: float
    mib_per_s: float = 0
    timer: asyncio.TimerHandle | None = None


class Network:
    def __init__(self, stall_timeout_s: float) -> None:
        self._stall_timeout_s = stall_timeout_s
        self._capacities: dict[str, float] = {}
        self._flows: dict[Link, list[_Flow]] = collections.defaultdict(list)

    def set_capacity(self, name: str, mib_per_s: float) -> None:
        """Limit each direction of a host's interface or of a rack's uplink."""
        self._capacities[name] = mib_per_s
        self._share_links([(name, "in"), (name, "out")])

    async def transfer(self, source: PlannedHost, destination: PlannedHost, mib: float) -> None:
        """Raises TimeoutError if a link carries nothing for `stall_timeout_s`."""
        links = [(source.name, "out"), (destination.name, "in")]
        if source.rack != destination.rack:
            links += [(source.rack, "out"), (destination.rack, "in")]
        links = [link for link in links if self._capacities.get(link[0], math.inf) < math.inf]
        flow = _Flow(links, mib, asyncio.get_running_loop().create_future(), get_time())
        for link in links:
            self._flows[link].append(flow)
        self._share_links(links)
        try:
            await flow.done
        finally:
            if flow.timer:
                flow.timer.cancel()
            for link in links:
                self._flows[link].remove(flow)
            self._share_links(links)

    def _share_links(self, changed_links: list[Link]) -> None:
        """Progressive filling, over the flows that are connected to `changed_links`."""
        unassigned: dict[Link, list[_Flow]] = {}
        stack = list(changed_links)
        while stack:
            if (link := stack.pop()) not in unassigned and (flows := self._flows.get(link)):
                unassigned[link] = list(flows)
                stack += (other for flow in flows for other in flow.links)
        spare = {link: self._capacities[link[0]] for link in unassigned}
        while unassigned:
            bottleneck = min(unassigned, key=lambda item: spare[item] / len(unassigned[item]))
            rate = max(spare[bottleneck] / len(unassigned[bottleneck]), 0)
            for flow in list(unassigned[bottleneck]):
                self._set_rate(flow, rate)
                for link in flow.links:
                    spare[link] -= rate
                    unassigned[link].remove(flow)
                    if not unassigned[link]:
                        del unassigned[link]

    def _set_rate(self, flow: _Flow, mib_per_s: float) -> None:
        if flow.timer:
            if mib_per_s == flow.mib_per_s:
                return
            flow.timer.cancel()
        flow.remaining_mib -= flow.mib_per_s * (get_time() - flow.update_time)
        flow.mib_per_s, flow.update_time = mib_per_s, get_time()
        delay_s = flow.remaining_mib / mib_per_s if mib_per_s else self._stall_timeout_s
        flow.timer = asyncio.get_running_loop().call_later(delay_s, _end_flow, flow)


def _end_flow(flow: _Flow) -> None:
    if flow.done.done():
        return
    if flow.mib_per_s:
        flow.done.set_result(None)
    else:
        flow.done.set_exception(TimeoutError("the migration link carries nothing"))
