"""Sends single packets to guests and matches their replies. Needs CAP_NET_RAW.

A guest's kernel answers every kind but "udp". Each probe has its own source port, so the routers'
hashes spread the probes over all network nodes, and nothing is ever retransmitted.
"""

import asyncio
import contextlib
import dataclasses
import itertools
import secrets
import socket
import time
from collections.abc import Collection
from typing import Literal

from hitless.linux.probe_capture import PROBE_PORTS, ProbeCapture
from hitless.rpc.tasks import Signal
from hitless_cloud.linux import packets

# "connection" is a SYN. "segment" is a full TCP segment, and "ack" an empty one; a reset answers.
ProbeKind = Literal["connection", "segment", "ack", "icmp", "udp"]
_PAYLOAD = secrets.token_bytes(1410)  # With the TCP and IP headers, a guest's MTU.
_ICMP_OR_UDP_HEADER_END = 28
_BURST_SIZE = 32
_PROTOCOLS = {"icmp": socket.IPPROTO_ICMP, "udp": socket.IPPROTO_UDP}


@dataclasses.dataclass(slots=True)
class Hop:
    entered_ns: int
    left_ns: int | None = None


@dataclasses.dataclass(slots=True)
class Probe:
    host: str
    address: str
    kind: ProbeKind
    sent_at: float  # On the monotonic clock.
    sent_ns: int  # Real time, as in the kernel's timestamps.
    round_trip_s: float | None = None
    is_corrupted: bool = False
    port: int = 0  # The guest's.
    # By network node and `is_reply`.
    hops: dict[tuple[str, bool], Hop] = dataclasses.field(default_factory=dict)

    @property
    def is_answered(self) -> bool:
        return self.round_trip_s is not None


def _build_probe(kind: ProbeKind, source: packets.Address, destination: packets.Address) -> bytes:
    if kind == "icmp":
        return packets.build_echo_request(source, destination[0], _PAYLOAD)
    if kind == "udp":
        return packets.build_udp_datagram(source, destination, _PAYLOAD)
    flags = packets.TCP_SYN if kind == "connection" else packets.TCP_ACK
    payload = _PAYLOAD if kind == "segment" else b""
    return packets.build_tcp_segment(source, destination, 1, 0, flags, 1024, payload)


def is_reply_to(probe: Probe, packet: bytes) -> bool:
    """The probe's own port is not enough: a later fragment has its payload at that offset."""
    is_first_fragment = int.from_bytes(packet[6:8]) & 0x1FFF == 0
    return (
        is_first_fragment
        and packet[9] == _PROTOCOLS.get(probe.kind, socket.IPPROTO_TCP)
        and (probe.kind == "icmp" or int.from_bytes(packet[20:22]) == probe.port)
    )


class PacketProber:
    def __init__(self) -> None:
        self.address = ""  # Known once a guest has been routable.
        self.probes_by_port: dict[int, Probe] = {}
        self._ports = itertools.cycle(PROBE_PORTS)
        self._sockets: tuple[socket.socket, ProbeCapture] | None = None
        self._answered = Signal()

    def close(self) -> None:
        if self._sockets is not None:
            asyncio.get_running_loop().remove_reader(self._sockets[1].socket.fileno())
            for item in self._sockets:
                item.close()
            self._sockets = None

    def send_probe(self, host: str, address: str, kind: ProbeKind, port: int) -> Probe:
        source_port = next(self._ports)
        probe = Probe(host, address, kind, time.monotonic(), 0, port=port)
        self.probes_by_port[source_port] = probe
        with contextlib.suppress(OSError):  # An unroutable guest is an unresponsive one.
            sender, _ = self._sockets or self._open_sockets(address)
            packet = _build_probe(kind, (self.address, source_port), (address, port))
            probe.sent_ns = time.time_ns()
            sender.sendto(packet, (address, 0))
        if source_port % _BURST_SIZE == 0:  # Before the replies overflow the socket.
            self.receive_replies()
        return probe

    async def wait_for_replies(self, probes: Collection[Probe], timeout_s: float) -> None:
        deadline = time.monotonic() + timeout_s
        for probe in probes:
            while not probe.is_answered:
                if not await self._answered.wait(deadline - time.monotonic()):
                    self.receive_replies()
                    return

    def receive_replies(self) -> None:
        for packet in self._sockets[1].receive_packets() if self._sockets else ():
            probe = self.probes_by_port.get(packet.port)
            if probe is None or probe.is_answered or not packet.is_reply:
                continue
            if not is_reply_to(probe, packet.content):
                continue
            is_echo = probe.kind in ("icmp", "udp")
            if socket.inet_ntoa(packet.content[12:16]) != probe.address or (
                is_echo and packet.content[_ICMP_OR_UDP_HEADER_END:] != _PAYLOAD
            ):
                probe.is_corrupted = True
                continue
            # The kernel's timestamp excludes this process's delays, but the real time can step.
            elapsed_s = time.monotonic() - probe.sent_at
            round_trip_s = (packet.time_ns - probe.sent_ns) / 1e9
            probe.round_trip_s = round_trip_s if 0 <= round_trip_s <= elapsed_s else elapsed_s
        self._answered.notify()

    def take_drop_count(self) -> int:
        """Return how many replies this node itself has dropped since the previous call."""
        return self._sockets[1].take_drop_count() if self._sockets else 0

    def _open_sockets(self, destination: str) -> tuple[socket.socket, ProbeCapture]:
        with socket.socket(type=socket.SOCK_DGRAM) as route:
            route.connect((destination, PROBE_PORTS.start))  # Sends nothing.
            self.address = route.getsockname()[0]
        capture = ProbeCapture(self.address, is_prober=True)
        sender = socket.socket(socket.AF_INET, socket.SOCK_RAW, socket.IPPROTO_RAW)
        sender.setblocking(False)
        asyncio.get_running_loop().add_reader(capture.socket.fileno(), self.receive_replies)
        self._sockets = sender, capture
        return self._sockets
