"""QEMU's link, and the conversion between its Ethernet frames and the host's IPv4 packets.

QEMU has a TAP, and the hypervisor a packet socket on it for the frames that the kernel does not
forward. On a host without eBPF, a pair of datagram sockets replaces both.
"""

import collections
import contextlib
import ctypes
import os
import socket
import struct
from collections.abc import Callable

from hitless_cloud.linux import libc, tun
from hitless_cloud.services.hypervisor.gate import Gate
from hitless_cloud.services.hypervisor.packet_memory import PacketSlot
from hitless_cloud.services.hypervisor.packet_programs import (
    ETH_P_ARP,
    ETH_P_IP,
    GATEWAY_MAC,
    GUEST_MAC,
    IPV4_FRAME_HEADER,
    QUEUED_MARK,
)
from hitless_cloud.services.hypervisor.poller import Poller
from hitless_cloud.services.hypervisor.relay import HOST_MTU, QUEUE_LENGTH, PacketPath

_IPV4, _ARP = ETH_P_IP.to_bytes(2), ETH_P_ARP.to_bytes(2)
_ARP_ADDRESS_TYPES = bytes.fromhex("000108000604")  # Ethernet and IPv4, and their lengths.
_HEADER_BYTES = 14
PADDING_FRAME = GUEST_MAC + GATEWAY_MAC + b"\x88\xb5" + bytes(46)  # An experimental EtherType.
_SO_ATTACH_FILTER, _SO_SNDBUFFORCE, _SO_RCVBUFFORCE = 26, 32, 33
_SOL_PACKET, _PACKET_IGNORE_OUTGOING, _ETH_P_ALL = 263, 23, 3
# Classic BPF: load the mark, compare it, accept the whole frame, or accept nothing.
_MARK_FILTER = ((0x20, 0, 0, -0x1000 + 20), (0x15, 0, 1, QUEUED_MARK), (6, 0, 0, -1), (6, 0, 0, 0))
_SOCKET_BUFFER_BYTES = 2 << 20
_LOG_LENGTH = 32_767  # More frames than the link and QEMU's two queues of 10,000 hold.


def create_socket_link() -> tuple[int, int]:
    link = socket.socketpair(type=socket.SOCK_DGRAM | socket.SOCK_NONBLOCK)
    for end in link:
        end.setsockopt(socket.SOL_SOCKET, _SO_SNDBUFFORCE, _SOCKET_BUFFER_BYTES)
    return link[0].detach(), link[1].detach()


def create_tap_link(attach_programs: Callable[[int], None]) -> tuple[int, int]:
    """Return the packet socket and the TAP, whose index `attach_programs` receives. Blocks."""
    code = ctypes.create_string_buffer(b"".join(struct.pack("=HBBi", *row) for row in _MARK_FILTER))
    with (
        socket.socket(socket.AF_PACKET, socket.SOCK_RAW | socket.SOCK_NONBLOCK) as link,
        contextlib.ExitStack() as stack,
    ):
        tap = os.open("/dev/net/tun", os.O_RDWR | os.O_NONBLOCK)
        stack.callback(os.close, tap)
        name = tun.create_tap(tap, "vt%d")
        attach_programs(index := socket.if_nametoindex(name))
        tun.activate_interface(index, HOST_MTU, QUEUE_LENGTH)
        program = struct.pack("HP", len(_MARK_FILTER), ctypes.addressof(code))
        link.setsockopt(socket.SOL_SOCKET, _SO_ATTACH_FILTER, program)
        link.setsockopt(socket.SOL_SOCKET, _SO_RCVBUFFORCE, _SOCKET_BUFFER_BYTES)
        link.setsockopt(_SOL_PACKET, _PACKET_IGNORE_OUTGOING, 1)
        link.bind((name, _ETH_P_ALL))
        stack.pop_all()
        return link.detach(), tap


def find_tap_index(link: int) -> int | None:
    """Return None if `link` is a datagram socket, or its TAP has ended with QEMU."""
    with socket.socket(fileno=os.dup(link)) as connection, contextlib.suppress(OSError):
        if connection.family == socket.AF_PACKET:
            return socket.if_nametoindex(connection.getsockname()[0])
    return None


class FrameLog:
    """Counts the frames sent to QEMU, and keeps the last `max_length`."""

    def __init__(self, max_length: int) -> None:
        self.frame_count = 0
        self._frames: collections.deque[bytes] = collections.deque(maxlen=max_length)

    def add_frame(self, frame: bytes) -> None:
        self.frame_count += 1
        self._frames.append(frame)

    def get_last_packets(self, frame_count: int, skipped_count: int = 0) -> list[bytes]:
        """Return the IPv4 packets among the last `frame_count` frames, as far as logged.

        The newest `skipped_count` of those frames are left out.
        """
        end = -skipped_count or None
        frames = list(self._frames)[-frame_count:end] if frame_count > 0 else []
        return [frame[_HEADER_BYTES:] for frame in frames if frame.startswith(IPV4_FRAME_HEADER)]


class InboundPath(PacketPath):
    def __init__(
        self, poller: Poller, host_tun: int, link: int, slot: PacketSlot, gate: Gate
    ) -> None:
        super().__init__(poller, host_tun, link, slot, gate)
        self.log = FrameLog(0)

    def inject(self, packet: bytes) -> None:
        self.send_frame(IPV4_FRAME_HEADER + packet)

    def send_frame(self, frame: bytes) -> None:
        if self._write(frame):
            self.log.add_frame(frame)

    def set_logging(self, enabled: bool) -> None:
        self.log = FrameLog(_LOG_LENGTH if enabled else 0)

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
                reply = _ARP_ADDRESS_TYPES + b"\0\2" + GATEWAY_MAC + target_address + sender
                self._inbound.send_frame(GUEST_MAC + GATEWAY_MAC + _ARP + reply)
