"""Attributes each probe's loss and latency to its host or to a network node.

Hosts and network nodes are upgraded at the same time, and a prober cannot choose a path. So the
network nodes' node agents, which no release replaces, record each probe that enters and leaves.
"""

import asyncio
import collections
import contextlib
import statistics
from collections.abc import Collection, Iterable, Iterator, Sequence
from typing import NamedTuple

import msgspec

from hitless.protocol.node_api import NodeApi, NodeRefusedError
from hitless.protocol.usage import NODE_AGENT, TRACE_QUERY, ProbeTrace
from hitless_cloud.driver.probes.packets import Hop, PacketProber, Probe

_QUERY_TIMEOUT_S = 2.0
_HISTORY_BATCH_COUNT = 20
_STALL_S = 0.2
_BURST_LOSS_RATIO, _MIN_BURST_LOSS_COUNT = 0.2, 5


class Passage(NamedTuple):
    node: str
    probe: Probe
    latency_s: float | None  # None if this node lost the probe.


async def fetch_traces(nodes: NodeApi, prober: PacketProber, gateways: Iterable[str]) -> set[str]:
    """Add the hops since the previous call to the probes. Return the gateways that missed any."""
    untraced = set(gateways)

    async def fetch_trace(gateway: str) -> None:
        with contextlib.suppress(OSError, NodeRefusedError):
            async with asyncio.timeout(_QUERY_TIMEOUT_S):
                reply = await nodes.query(gateway, NODE_AGENT, TRACE_QUERY, prober.address.encode())
            trace = msgspec.msgpack.decode(reply, type=ProbeTrace)
            for port, is_reply, is_outgoing, time_ns in trace.packets:
                if (probe := prober.probes_by_port.get(port)) is None:
                    continue
                # Only the first packet counts: the prober's kernel resets each new connection.
                if not is_outgoing:
                    probe.hops.setdefault((gateway, is_reply), Hop(time_ns))
                elif (hop := probe.hops.get((gateway, is_reply))) and hop.left_ns is None:
                    hop.left_ns = time_ns
            if trace.is_complete:
                untraced.remove(gateway)

    await asyncio.gather(*map(fetch_trace, list(untraced)))
    return untraced


def _find_dropping_gateway(probe: Probe) -> str:
    """Return the gateway that certainly lost the unanswered `probe`, or ""."""
    for (gateway, _), hop in probe.hops.items():
        if hop.left_ns is None:
            return gateway
    replying = (gateway for gateway, is_reply in probe.hops if is_reply and not probe.is_corrupted)
    return next(replying, "")


def detect_stalls(passages: Iterable[Passage]) -> dict[str, bool]:
    """Return, by node, whether it has delayed a probe beyond the limit of a pause, or lost a burst.

    A delay that most hosts share is on the prober's side of the path.
    """
    latencies_s, hosts = collections.defaultdict(list), set()
    for node, probe, latency_s in passages:
        latencies_s[node].append(latency_s)
        hosts.add(probe.host)
    maxima_s = {node: max(filter(None, values), default=0) for node, values in latencies_s.items()}
    shared_s = statistics.median_low([maxima_s.get(host, 0) for host in hosts] or [0])
    return {
        node: maxima_s[node] > _STALL_S + shared_s
        or values.count(None) >= max(_BURST_LOSS_RATIO * len(values), _MIN_BURST_LOSS_COUNT)
        for node, values in latencies_s.items()
    }


class LossAttribution:
    """A probe that left a gateway and never returned was lost by its host, or misrouted.

    The gateway is at fault if it loses more to other hosts than the host does over other gateways.
    """

    def __init__(self) -> None:
        # Counts of recent probes by gateway, host and `is_lost`.
        self._batches = collections.deque[collections.Counter[tuple[str, str, bool]]](
            maxlen=_HISTORY_BATCH_COUNT
        )

    def list_passages(
        self, probes: Sequence[Probe], untraced: Collection[str]
    ) -> Iterator[Passage]:
        """`untraced` are the gateways whose hops may be missing from `probes`."""
        self._batches.append(
            collections.Counter(
                (gateway, probe.host, not probe.is_answered)
                for probe in probes
                if probe.is_answered or not _find_dropping_gateway(probe)
                for gateway, is_reply in probe.hops
                if not is_reply or probe.is_corrupted
            )
        )
        suspect_paths = self._find_suspect_paths()
        for probe in probes:
            culprit = ""
            if not probe.is_answered and probe.hops:
                suspects = (name for name, _ in probe.hops if (name, probe.host) in suspect_paths)
                culprit = _find_dropping_gateway(probe) or next(suspects, probe.host)
            transit_s = 0.0
            for (gateway, _), hop in probe.hops.items():
                if gateway != culprit and hop.left_ns is not None:
                    transit_s += (latency_s := max(hop.left_ns - hop.entered_ns, 0) / 1e9)
                    yield Passage(gateway, probe, latency_s)
            if probe.round_trip_s is not None:
                yield Passage(probe.host, probe, max(probe.round_trip_s - transit_s, 0))
            elif culprit or untraced:
                yield Passage(culprit or probe.host, probe, None)
            if not probe.hops:
                yield from (Passage(gateway, probe, probe.round_trip_s) for gateway in untraced)

    def _find_suspect_paths(self) -> set[tuple[str, str]]:
        """Return each gateway and host whose losses are the gateway's."""
        counts = collections.Counter[tuple[str, str, bool]]()
        for batch in self._batches:
            counts.update(batch)
        totals = collections.Counter[tuple[str, bool]]()
        for (gateway, host, is_lost), count in counts.items():
            totals[gateway, is_lost] += count
            totals[host, is_lost] += count

        def compute_other_loss(node: str, gateway: str, host: str) -> float:
            lost_count, answered_count = (
                totals[node, is_lost] - counts[gateway, host, is_lost] for is_lost in (True, False)
            )
            return lost_count / max(lost_count + answered_count, 1)

        return {
            (gateway, host)
            for gateway, host, is_lost in counts
            if is_lost
            and compute_other_loss(gateway, gateway, host) > compute_other_loss(host, gateway, host)
        }
