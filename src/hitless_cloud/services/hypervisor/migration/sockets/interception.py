"""Filters a guest's TCP packets in a switchover, and exchanges segments with its kernel."""

import collections
import contextlib
from collections.abc import Callable, Iterator

from hitless_cloud.linux import packets
from hitless_cloud.linux.packets import Address, Segment
from hitless_cloud.linux.tcp_repair import TCP_URG
from hitless_cloud.services.hypervisor.guest import Guest
from hitless_cloud.services.hypervisor.packet_spool import PacketSpool
from hitless_cloud.services.hypervisor.relay import QUEUE_LENGTH

_FRAGMENT_OFFSET_MASK = 0x1FFF
_MAX_LOG_LENGTH = 4096  # Packets of one connection: more than the default limit of a send buffer.
# A full socket answers only a segment with ACK. One of two sequence numbers is outside any window.
_PROBES = [(flags, sequence) for flags in (0, packets.TCP_ACK) for sequence in (0, 1 << 31)]
_Key = tuple[Address, Address]  # The local and the peer's address.


class IsolatedConnection:
    """A connection whose peer the hypervisor replaces. The real peer sees none of its packets."""

    def __init__(self, guest: Guest, local: Address, peer: Address) -> None:
        self.local = local
        self.peer = peer
        self.segments: list[Segment] = []  # From the guest.
        self.on_segment: Callable[[], None] = lambda: None
        self.held_packets: list[bytes] = []  # From the real peer.
        self._guest = guest

    def send_segment(
        self, sequence: int, ack: int, flags: int, payload: bytes = b"", window: int = 0xFFFF
    ) -> None:
        fields = (sequence, ack, flags, window, payload)
        self._guest.inbound.inject(packets.build_tcp_segment(self.peer, self.local, *fields))
        self._guest.outbound.drain()  # The replies of many connections would overflow the queue.

    def reduce_backoff(self, sequence: int) -> None:
        """Halve the delay of the next retransmission, which begins at `sequence` (RFC 6069)."""
        self._guest.inbound.inject(packets.build_unreachable_error(self.local, self.peer, sequence))

    def probe(self) -> Segment | None:
        """Return the reply to data outside the window: both sequence numbers and the clock."""
        for flags, sequence in _PROBES:
            start = len(self.segments)
            self.send_segment(sequence, 0, flags, b"\0")
            for segment in self.segments[start:]:
                if segment.flags == packets.TCP_ACK and not segment.payload:
                    return segment
        return None


class Interceptor:
    """Between `start` and `stop`, the event loop relays the guest's TCP packets through this."""

    def __init__(self, guest: Guest, spool: PacketSpool) -> None:
        self.holds_connection_requests = False
        self.connection_requests: list[bytes] = []
        self._guest = guest
        self.packet_start_count = 0  # Inbound packets, without the fragments after the first.
        self._spool = spool  # Has a copy of each held packet, for a recovery.
        # Both by the local and the peer's address.
        self._isolated: dict[tuple[Address, Address], IsolatedConnection] = {}
        self._logs = collections.defaultdict[tuple[Address, Address], collections.deque[bytes]](
            lambda: collections.deque(maxlen=_MAX_LOG_LENGTH)
        )
        self._captured_keys: set[_Key] = set()
        self._captured_acks: list[tuple[_Key, Segment]] = []

    def start(self) -> None:
        self._guest.inbound.divert(self._filter_inbound, only_tcp=True)
        self._guest.outbound.divert(self._filter_outbound, only_tcp=True)

    def stop(self) -> None:
        self._guest.outbound.release()
        self.release_connection_requests()
        self._guest.inbound.release()

    def release_connection_requests(self) -> None:
        """Deliver the held ones, and hold no more. No connection may be isolated."""
        self.holds_connection_requests = False
        for packet in self.connection_requests:
            self._guest.inbound.inject(packet)
        self.connection_requests.clear()
        self._spool.discard_packets()

    def list_sent_segments(self, local: Address, peer: Address) -> list[Segment]:
        """Return what a connection has sent to its peer since `start`."""
        return list(map(packets.parse_tcp_segment, self._logs.get((local, peer), ())))

    @contextlib.contextmanager
    def isolate(
        self, local: Address, peer: Address, *, is_resumed: bool = False
    ) -> Iterator[IsolatedConnection]:
        """With `is_resumed`, the queued packets are from a dead hypervisor's isolation."""
        if not is_resumed:
            self._guest.outbound.drain()
        connection = self._isolated[local, peer] = IsolatedConnection(self._guest, local, peer)
        try:
            yield connection
        finally:
            self._guest.outbound.drain()
            del self._isolated[local, peer]
            for packet in connection.held_packets:
                self._guest.inbound.inject(packet)

    @contextlib.contextmanager
    def capture_acks(self) -> Iterator[tuple[set[_Key], list[tuple[_Key, Segment]]]]:
        """Yield a set to fill, and a list that then gets the bare ACKs of those connections."""
        self._guest.outbound.drain()
        self._captured_acks = []
        try:
            yield self._captured_keys, self._captured_acks
        finally:
            self._guest.outbound.drain()
            self._captured_keys.clear()

    def _filter_inbound(self, packet: bytes) -> None:
        held_packets = None
        self.packet_start_count += not int.from_bytes(packet[6:8]) & _FRAGMENT_OFFSET_MASK
        if (addresses := packets.get_tcp_addresses(packet)) is not None:
            if (connection := self._isolated.get(addresses[::-1])) is not None:
                held_packets = connection.held_packets
            elif packets.is_connection_request(packet):
                packet = packets.remove_timestamp_option(packet)  # See `handshakes.py`.
                held_packets = self.connection_requests if self.holds_connection_requests else None
        if held_packets is None:
            self._guest.inbound.inject(packet)
        elif len(held_packets) < QUEUE_LENGTH:
            held_packets.append(packet)
            self._spool.add_packets([packet])

    def _filter_outbound(self, packet: bytes) -> None:
        if (addresses := packets.get_tcp_addresses(packet)) is not None:
            if (connection := self._isolated.get(addresses)) is not None:
                connection.segments.append(packets.parse_tcp_segment(packet))
                connection.on_segment()
                return
            if addresses in self._captured_keys:
                segment = packets.parse_tcp_segment(packet)
                if not segment.payload and segment.flags & ~TCP_URG == packets.TCP_ACK:
                    self._captured_acks.append((addresses, segment))
                    return
            self._logs[addresses].append(packet)
        self._guest.outbound.inject(packet)
