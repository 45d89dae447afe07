"""Pings that choose a host's next hops, and that test or flush a network node's own links."""

import asyncio
import contextlib
import os
import socket
from collections.abc import Collection
from pathlib import Path

from hitless.rpc.tasks import wait_for_descriptor
from hitless_cloud.linux.packets import compute_checksum
from hitless_cloud.services.messages import Gateway

PROBE_INTERVAL_S = 0.5
CONFIRMATION_INTERVAL_S = 0.1  # After a miss, until the node answers or is dropped.
MAX_MISSED_PROBES = 3
MAX_DETECTION_S = 2 * PROBE_INTERVAL_S + (MAX_MISSED_PROBES - 1) * CONFIRMATION_INTERVAL_S
MAX_MISSED_LINK_PROBES = 4
_REPLY_TIMEOUTS_S = (0.001, 0.01, 0.1, 0.3, 0.6)  # Of each round of `is_isolated`.
_FLUSH_ROUND_COUNT = 10  # 1 s in all, after which a packet counts as lost anyway (G5).
_SOL_RAW, _ICMP_FILTER, _ONLY_ECHO_REPLIES = 255, 1, ~1  # A mask of the types to discard.
_ECHO_REQUEST = bytes.fromhex("0800 8f93 686c 0000")  # Type, code, checksum, identifier, sequence.
_ECHO_REPLY = bytes.fromhex("0000 9793 686c 0000")


class _Prober:
    """Counts rounds instead of time, so a pause of this process marks nothing dead."""

    def __init__(self) -> None:
        self._socket = socket.socket(socket.AF_INET, socket.SOCK_RAW, socket.IPPROTO_ICMP)
        self._request, self._reply = _ECHO_REQUEST, _ECHO_REPLY
        self._socket.setblocking(False)
        self._socket.setsockopt(_SOL_RAW, _ICMP_FILTER, _ONLY_ECHO_REPLIES)

    def close(self) -> None:
        self._socket.close()

    async def wait_for_reply(self, addresses: set[str]) -> bool:
        """Ping `addresses` for about 1 s, and return whether any has answered."""
        for timeout_s in _REPLY_TIMEOUTS_S:
            for address in addresses:
                self._send_request(address)
            await asyncio.sleep(timeout_s)
            if addresses & self._receive_replies():
                return True
        return False

    def _send_request(self, address: str) -> None:
        with contextlib.suppress(OSError):  # Counts as a missed probe.
            self._socket.sendto(self._request, (address, 0))

    def _receive_replies(self) -> set[str]:
        addresses = set()
        with contextlib.suppress(BlockingIOError):
            for _ in range(1024):  # More than the socket's buffer holds.
                packet, (address, _) = self._socket.recvfrom(128)
                if packet.endswith(self._reply):
                    addresses.add(address)
        return addresses


async def is_isolated(gateways: Collection[Gateway]) -> bool:
    """Return whether none of `gateways` answers now, even on its tunnel address.

    Earlier probes cannot tell: an agent that has just replaced another has none.
    """
    addresses = {a for item in gateways for a in (item.health_address, item.tunnel_address)}
    with contextlib.closing(_Prober()) as prober:
        return bool(addresses) and not await prober.wait_for_reply(addresses)


class PathFlusher(_Prober):
    """Its pings queue behind the packets that were sent before them. Use each instance once."""

    def __init__(self) -> None:
        super().__init__()
        body = os.urandom(8)  # A late reply to an earlier instance proves nothing.
        self._request, self._reply = (
            kind + compute_checksum(kind + body) + body
            for kind in (_ECHO_REQUEST[:2], _ECHO_REPLY[:2])
        )

    async def flush_paths(self, addresses: Collection[str]) -> set[str]:
        """Wait until each of `addresses` has answered, and return those that timed out."""
        pending = set(addresses)
        for _ in range(_FLUSH_ROUND_COUNT):
            for address in pending:
                self._send_request(address)
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(CONFIRMATION_INTERVAL_S):
                    while pending:
                        await wait_for_descriptor(self._socket.fileno())
                        pending -= self._receive_replies()
                    break
        return pending


class LinkProber(_Prober):
    """Misses count only once the link has answered since the boot: a router may ignore pings."""

    def __init__(self, marker_path: Path, *, is_suspect: bool) -> None:
        """With `is_suspect`, a link that has answered before counts as down until it does again."""
        super().__init__()
        self._marker_path = marker_path
        self._has_answered = marker_path.exists()
        self._targets: Collection[str] = ()
        self.missed_count = MAX_MISSED_LINK_PROBES if is_suspect and self._has_answered else 0

    def is_down(self) -> bool:
        return self.missed_count >= MAX_MISSED_LINK_PROBES

    def probe(self, targets: Collection[str]) -> None:
        """Evaluate the previous round and start the next. One reply from `targets` suffices."""
        if self._receive_replies().intersection(self._targets):
            self.missed_count = 0
            if not self._has_answered:
                self._has_answered = True
                self._marker_path.touch()
        elif not targets:
            self.missed_count = 0
        elif self._targets and self._has_answered:
            self.missed_count += 1
        self._targets = targets
        for address in targets:
            self._send_request(address)


class PeerProber(_Prober):
    """Finds the other network nodes that forward nothing, since they are dead or withdrawn."""

    def __init__(self) -> None:
        super().__init__()
        self._missed_counts: dict[str, int] = {}

    def probe(self, peers: Collection[Gateway]) -> set[str]:
        """Evaluate the previous round, start the next, and return the silent tunnel addresses."""
        answered, previous = self._receive_replies(), self._missed_counts
        self._missed_counts = {
            address: 0 if address in answered else previous.get(address, -1) + 1
            for address in (peer.health_address for peer in peers)
        }
        for address in self._missed_counts:
            self._send_request(address)
        return {
            peer.tunnel_address
            for peer in peers
            if self._missed_counts[peer.health_address] >= MAX_MISSED_PROBES
        }


class GatewayProber(_Prober):
    """A round that confirms a miss pings only the suspects, so it adds little to a lossy link."""

    def __init__(self) -> None:
        super().__init__()
        self._missed_counts: dict[str, int] = {}
        self._answered: set[str] = set()  # Since the last request to each.
        self._confirmation_count = 0  # Rounds since the last one of all gateways.

    def get_interval_s(self) -> float:
        """Return the time until the next round."""
        if self._list_suspects():
            return CONFIRMATION_INTERVAL_S
        return PROBE_INTERVAL_S - self._confirmation_count * CONFIRMATION_INTERVAL_S

    def probe(self, gateways: Collection[Gateway], current: Collection[str]) -> set[str]:
        """Evaluate the previous round, start the next one, and return the tunnel addresses to use.

        `current` are those in use, and stay in use while no gateway answers.
        """
        self._answered |= self._receive_replies()
        if not self._missed_counts:
            # While this process was idle, its raw socket received the predecessor's replies.
            self._answered.clear()
        suspects = self._list_suspects()
        self._confirmation_count = self._confirmation_count + 1 if suspects else 0
        missed_counts = {}
        for gateway in gateways:
            address = gateway.health_address
            initial_count = -1 if gateway.tunnel_address in current else MAX_MISSED_PROBES
            count = self._missed_counts.get(address, initial_count)
            if address in suspects or not suspects:
                count = 0 if address in self._answered else count + 1
                self._answered.discard(address)
                self._send_request(address)
            missed_counts[address] = count
        self._missed_counts = missed_counts
        self._answered.intersection_update(missed_counts)
        live = {
            gateway.tunnel_address
            for gateway in gateways
            if missed_counts[gateway.health_address] < MAX_MISSED_PROBES
        }
        return live or set(current) or {gateway.tunnel_address for gateway in gateways}

    def _list_suspects(self) -> set[str]:
        return {key for key, count in self._missed_counts.items() if 0 < count < MAX_MISSED_PROBES}
