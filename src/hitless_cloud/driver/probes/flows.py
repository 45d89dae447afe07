"""Datagrams between probe guests, and fragmented ones to the residents.

Both take other rules than the single packets of `traffic`. No capture shows their network node, so
the losses that no single host explains count for all network nodes.
"""

import asyncio
import collections
import contextlib
import ipaddress
import itertools
import random
import secrets
import socket
from collections.abc import Iterable, Iterator, Sequence
from typing import NamedTuple

from hitless.orchestrator.driver import Metric
from hitless_cloud.driver.probes import guest_protocol as protocol
from hitless_cloud.driver.probes.context import ProbeContext, ProbeGuest
from hitless_cloud.driver.probes.measurements import (
    HOST_FRAGMENT_LOSS,
    HOST_PEER_LOSS,
    NETWORK_FRAGMENT_LOSS,
    NETWORK_PEER_LOSS,
)
from hitless_cloud.driver.probes.traffic import ECHO_PORT, TrafficProber

_FLOW_DURATION_S = 0.8
_DATAGRAM_INTERVAL_US = 20_000
_REQUEST_TIMEOUT_S = 1.0
_IN_FLIGHT_S = 0.05
_FRAGMENTED_BYTES, _FRAGMENTED_DATAGRAM_COUNT = 4000, 5
_IP_MTU_DISCOVER, _IP_PMTUDISC_DONT = 10, 0


class Flow(NamedTuple):
    hosts: tuple[str, ...]  # Of the guests at its ends.
    sent_count: int
    lost_count: int


def list_network_flows(flows: Sequence[Flow]) -> list[Flow]:
    """Omit the flows of the host with the most losses. No single host explains the other losses."""
    lost_counts = collections.Counter[str]()
    for flow in flows:
        lost_counts.update(dict.fromkeys(flow.hosts, flow.lost_count))
    if len(lost_counts) <= 2:
        return list(flows)
    [(worst_host, _)] = lost_counts.most_common(1)
    return [flow for flow in flows if worst_host not in flow.hosts]


class FlowProber:
    def __init__(self, context: ProbeContext, traffic: TrafficProber) -> None:
        self._context = context
        self._traffic = traffic
        self._peer_flows: list[Flow | None] = []  # Since the previous round.

    async def probe_forever(self) -> None:
        for number in itertools.count():
            residents = dict(self._context.residents)
            peers, fragments, _ = await asyncio.gather(
                asyncio.gather(*itertools.starmap(_measure_peers, _list_pairs(residents, number))),
                asyncio.gather(*itertools.starmap(_measure_fragments, residents.items())),
                asyncio.sleep(_FLOW_DURATION_S),
            )
            self._record_flows([*peers, *self._peer_flows], HOST_PEER_LOSS, NETWORK_PEER_LOSS)
            self._record_flows(fragments, HOST_FRAGMENT_LOSS, NETWORK_FRAGMENT_LOSS)
            self._peer_flows.clear()

    async def probe_from_guest(self, host: str, guest: ProbeGuest) -> None:
        """The residents' few flows can all miss a network node. Each new guest is hashed anew."""
        if peers := [item for item in self._context.residents.items() if item[0] != host]:
            peer_host, peer = random.choice(peers)
            address = random.choice((peer.address, peer.floating_address))
            flow = await _measure_peers((host, peer_host), guest, peer, address)
            self._peer_flows.append(flow)

    def _record_flows(
        self, results: Iterable[Flow | None], host_metric: Metric, network_metric: Metric
    ) -> None:
        flows = [flow for flow in results if flow]
        record_counts = self._context.measurements.record_counts
        for flow in flows:
            for host in flow.hosts:
                record_counts(host, host_metric, flow.sent_count, flow.lost_count)
        for flow, gateway in itertools.product(list_network_flows(flows), self._traffic.gateways):
            record_counts(gateway, network_metric, flow.sent_count, flow.lost_count)


def _list_pairs(
    residents: dict[str, ProbeGuest], number: int
) -> Iterator[tuple[tuple[str, str], ProbeGuest, ProbeGuest, str]]:
    """Return each flow's hosts, source, peer and peer address. Each round has other ones."""
    hosts = sorted(residents)
    for index, host in enumerate(hosts if len(hosts) > 1 else ()):
        cycle, offset = divmod(number, len(hosts) - 1)
        peer_host = hosts[(index + offset + 1) % len(hosts)]
        peer = residents[peer_host]
        address = peer.address if (cycle + index) % 2 else peer.floating_address
        yield (host, peer_host), residents[host], peer, address


async def _measure_peers(
    hosts: tuple[str, str], source: ProbeGuest, peer: ProbeGuest, peer_address: str
) -> Flow | None:
    """Return None unless both programs answer the prober before and after the flow."""

    async def fetch_counts() -> tuple[int, ...]:
        # The peer answers this after the datagrams in its queue, however busy its host is.
        await _send_request(peer, protocol.ECHO)
        await asyncio.sleep(_IN_FLIGHT_S)
        status = await _send_request(source, protocol.GET_STATUS)
        return protocol.PEER_COUNTS.unpack_from(status.ljust(protocol.PEER_COUNTS.size, b"\0"))

    try:
        sent_before, answered_before = await fetch_counts()
        target = int(ipaddress.IPv4Address(peer_address))
        await _send_request(source, protocol.PROBE_PEER, target, _DATAGRAM_INTERVAL_US)
        await asyncio.sleep(_FLOW_DURATION_S)
        await _send_request(source, protocol.PROBE_PEER)
        sent_after, answered_after = await fetch_counts()
    except OSError:
        return None
    sent_count = sent_after - sent_before
    lost_count = max(sent_count - (answered_after - answered_before), 0)
    return Flow(hosts, sent_count, lost_count) if sent_count > 0 else None


async def _measure_fragments(host: str, guest: ProbeGuest) -> Flow | None:
    """Return None unless the program answers an unfragmented request before and after."""
    payload, echo_count = secrets.token_bytes(_FRAGMENTED_BYTES), 0
    try:
        await _send_request(guest, protocol.ECHO)
        with _open_socket(guest, ECHO_PORT) as client, contextlib.suppress(TimeoutError):
            client.setsockopt(socket.IPPROTO_IP, _IP_MTU_DISCOVER, _IP_PMTUDISC_DONT)
            for _ in range(_FRAGMENTED_DATAGRAM_COUNT):
                client.send(payload)
            async with asyncio.timeout(_REQUEST_TIMEOUT_S):
                for _ in range(_FRAGMENTED_DATAGRAM_COUNT):
                    echo_count += await _receive_datagram(client) == payload
        await _send_request(guest, protocol.ECHO)
    except OSError:
        return None
    return Flow((host,), _FRAGMENTED_DATAGRAM_COUNT, _FRAGMENTED_DATAGRAM_COUNT - echo_count)


@contextlib.contextmanager
def _open_socket(guest: ProbeGuest, port: int) -> Iterator[socket.socket]:
    with socket.socket(type=socket.SOCK_DGRAM) as client:
        client.setblocking(False)
        client.connect((guest.floating_address, port))
        yield client


async def _receive_datagram(client: socket.socket) -> bytes:
    return await asyncio.get_running_loop().sock_recv(client, _FRAGMENTED_BYTES + 1)


async def _send_request(
    guest: ProbeGuest, operation: int, first: int = 0, second: int = 0
) -> bytes:
    """Return the reply's payload. Raises OSError if the program does not perform `operation`."""
    with _open_socket(guest, protocol.SERVICE_PORT) as client:
        client.send(protocol.REQUEST.pack(operation, 0, first, second))
        async with asyncio.timeout(_REQUEST_TIMEOUT_S):
            reply = await _receive_datagram(client)
    if len(reply) < protocol.REPLY.size or protocol.REPLY.unpack_from(reply)[0]:
        raise ConnectionError(f"guest {guest.id} refused operation={operation}")
    return reply[protocol.REPLY.size :]
