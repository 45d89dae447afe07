"""Converts between the host's IPv4 packets and the Ethernet frames on QEMU's datagram socket.

Each link has only the guest and its gateway, so all guests have the same MAC addresses.
"""

import collections
import fcntl
import socket
import sys
import termios

from hitless.linux import libc
from hitless_cloud.services.hypervisor.gate import Gate
from hitless_cloud.services.hypervisor.packet_memory import PacketSlot
from hitless_cloud.services.hypervisor.poller import Poller
from hitless_cloud.services.hypervisor.relay import PacketPath

GUEST_MAC = bytes.fromhex("525400000002")
_GATEWAY_MAC = bytes.fromhex("525400000001")
_IPV4 = b"\x08\x00"
_ARP = b"\x08\x06"
_ARP_ADDRESS_TYPES = bytes.fromhex("000108000604")  # Ethernet and IPv4, and their lengths.
_HEADER_BYTES = 14
_IPV4_HEADER = GUEST_MAC + _GATEWAY_MAC + _IPV4
PADDING_FRAME = GUEST_MAC + _GATEWAY_MAC + b"\x88\xb5" + bytes(46)  # An experimental EtherType.
_SO_SNDBUFFORCE = 32
_SOCKET_BUFFER_BYTES = 2 << 20
_LOG_LENGTH = 8192  # More frames than the socket holds.


def create_link() -> tuple[socket.socket, socket.socket]:
    link = socket.socketpair(type=socket.SOCK_DGRAM | socket.SOCK_NONBLOCK)
    for end in link:
        end.setsockopt(socket.SOL_SOCKET, _SO_SNDBUFFORCE, _SOCKET_BUFFER_BYTES)
    return link


class InboundPath(PacketPath):
    def __init__(
        self, poller: Poller, host_tun: int, link: int, slot: PacketSlot, gate: Gate
    ) -> None:
        super().__init__(poller, host_tun, link, slot, gate)
        self.frame_count = 0
        self._log: collections.deque[bytes] = collections.deque(maxlen=0)

    def inject(self, packet: bytes) -> None:
        self.send_frame(_IPV4_HEADER + packet)

    def send_frame(self, frame: bytes) -> None:
        if self._write(frame):
            self.frame_count += 1
            self._log.append(frame)

    def has_unread_frames(self) -> bool:
        size = fcntl.ioctl(self._destination, termios.TIOCOUTQ, bytes(4))
        return int.from_bytes(size, sys.byteorder) > 0

    def set_logging(self, enabled: bool) -> None:
        self.frame_count = 0
        self._log = collections.deque(maxlen=_LOG_LENGTH if enabled else 0)

    def get_last_packets(self, frame_count: int) -> list[bytes]:
        """Return the IPv4 packets among the last `frame_count` logged frames."""
        frames = list(self._log)[-frame_count:] if 0 < frame_count <= len(self._log) else []
        return [frame[_HEADER_BYTES:] for frame in frames if frame.startswith(_IPV4_HEADER)]

    def _write_and_record(self, content: bytes) -> None:
        """A socket has no write count, so the slot's is 0 until the kernel has sent `content`."""
        libc.send_message(self._destination, content, self._slot.message_header)
        self._slot.reset()


class OutboundPath(PacketPath):
    link_header_bytes = _HEADER_BYTES

    def __init__(
        self,
        poller: Poller,
        link: int,
        host_tun: int,
        slot: PacketSlot,
        gate: Gate,
        inbound: InboundPath,
    ) -> None:
        super().__init__(poller, link, host_tun, slot, gate)
        self._inbound = inbound

    def inject(self, frame: bytes) -> None:
        protocol, payload = frame[_HEADER_BYTES - 2 : _HEADER_BYTES], frame[_HEADER_BYTES:]
        if protocol == _IPV4:
            self._write(payload)
        elif protocol == _ARP and payload.startswith(_ARP_ADDRESS_TYPES + b"\0\1"):
            sender, target_address = payload[8:18], payload[24:28]
            # An answer to a probe or an announcement would look like an address conflict.
            if sender[6:] not in (bytes(4), target_address):
                reply = _ARP_ADDRESS_TYPES + b"\0\2" + _GATEWAY_MAC + target_address + sender
                self._inbound.send_frame(GUEST_MAC + _GATEWAY_MAC + _ARP + reply)
