"""Captures a prober's packets and their replies, with the kernel's timestamps.

A probe is identified by the prober's port, or by its ICMP identifier, which NAT leaves unchanged.
"""

import contextlib
import ctypes
import socket
import struct
from collections.abc import Iterator
from typing import NamedTuple

PROBE_PORTS = range(11000, 32768)  # Below the ephemeral ports of the prober's own connections.
_ETH_P_ALL, _ETH_P_IP = 0x3, 0x800
_SO_ATTACH_FILTER, _SO_RCVBUFFORCE, _SO_TIMESTAMPNS = 26, 33, 35
_SOL_PACKET, _PACKET_STATISTICS = 263, 6
_RECEIVE_BUFFER_BYTES = 32 << 20
_HEADER_BYTES, _MAX_PACKET_BYTES = 28, 1500
_TIMESPEC = struct.Struct("ll")
_LOAD_WORD, _LOAD_HALF_WORD, _LOAD_BYTE = 0x20, 0x28, 0x30
_JUMP_IF_EQUAL, _JUMP_IF_AT_LEAST, _RETURN = 0x15, 0x35, 0x06
_ETHERTYPE_OFFSET = 0xFFFFF000  # SKF_AD_PROTOCOL.
_PROTOCOL_OFFSET, _SOURCE_OFFSET, _DESTINATION_OFFSET = 9, 12, 16
_SOURCE_PORT_OFFSET, _DESTINATION_PORT_OFFSET, _IDENTIFIER_OFFSET = 20, 22, 24


class CapturedPacket(NamedTuple):
    port: int
    is_reply: bool
    is_outgoing: bool
    time_ns: int  # Real time.
    content: bytes


def _build_filter(address: int, captured_bytes: int) -> list[tuple[int, int, int, int]]:
    """Return classic BPF: each opcode, its jumps if true and if false, and its operand."""

    def match_port(offset: int) -> list[tuple[int, int, int, int]]:
        return [
            (_LOAD_BYTE, 0, 0, _PROTOCOL_OFFSET),
            (_JUMP_IF_EQUAL, 3, 0, socket.IPPROTO_ICMP),
            (_LOAD_HALF_WORD, 0, 0, offset),
            (_JUMP_IF_AT_LEAST, 0, 2, PROBE_PORTS.start),
            (_JUMP_IF_AT_LEAST, 1, 0, PROBE_PORTS.stop),
            (_RETURN, 0, 0, captured_bytes),
            (_RETURN, 0, 0, 0),
        ]

    program = [(_LOAD_HALF_WORD, 0, 0, _ETHERTYPE_OFFSET), (_JUMP_IF_EQUAL, 1, 0, _ETH_P_IP)]
    program.append((_RETURN, 0, 0, 0))
    for address_offset, port_offset in (
        (_SOURCE_OFFSET, _SOURCE_PORT_OFFSET),
        (_DESTINATION_OFFSET, _DESTINATION_PORT_OFFSET),
    ):
        block = match_port(port_offset)
        program += [(_LOAD_WORD, 0, 0, address_offset), (_JUMP_IF_EQUAL, 0, len(block), address)]
        program += block
    return [*program, (_RETURN, 0, 0, 0)]


class ProbeCapture:
    def __init__(self, prober_address: str, *, is_prober: bool) -> None:
        """A prober gets whole replies; any other node, the headers that enter and that leave."""
        self._address = socket.inet_pton(socket.AF_INET, prober_address)
        protocol = socket.htons(_ETH_P_IP if is_prober else _ETH_P_ALL)
        self.socket = socket.socket(socket.AF_PACKET, socket.SOCK_DGRAM, protocol)
        self.socket.setblocking(False)
        captured_bytes = _MAX_PACKET_BYTES if is_prober else _HEADER_BYTES
        program = _build_filter(int.from_bytes(self._address), captured_bytes)
        code = ctypes.create_string_buffer(b"".join(struct.pack("HBBI", *row) for row in program))
        description = struct.pack("HP", len(program), ctypes.addressof(code))
        self.socket.setsockopt(socket.SOL_SOCKET, _SO_ATTACH_FILTER, description)
        self.socket.setsockopt(socket.SOL_SOCKET, _SO_TIMESTAMPNS, 1)
        try:
            self.socket.setsockopt(socket.SOL_SOCKET, _SO_RCVBUFFORCE, _RECEIVE_BUFFER_BYTES)
        except PermissionError:
            self.socket.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, _RECEIVE_BUFFER_BYTES)
        with contextlib.suppress(BlockingIOError):
            while True:  # The packets from before the filter.
                self.socket.recv(1)
        self.take_drop_count()

    def close(self) -> None:
        self.socket.close()

    def take_drop_count(self) -> int:
        """Return how many packets have overflowed the buffer since the previous call."""
        statistics = self.socket.getsockopt(_SOL_PACKET, _PACKET_STATISTICS, 8)
        return int(struct.unpack("II", statistics)[1])

    def receive_packets(self) -> Iterator[CapturedPacket]:
        with contextlib.suppress(BlockingIOError):
            while True:
                content, ancillary, _, sender = self.socket.recvmsg(_MAX_PACKET_BYTES, 64)
                is_reply = content[_SOURCE_OFFSET:_DESTINATION_OFFSET] != self._address
                offset = _DESTINATION_PORT_OFFSET if is_reply else _SOURCE_PORT_OFFSET
                if content[_PROTOCOL_OFFSET] == socket.IPPROTO_ICMP:
                    offset = _IDENTIFIER_OFFSET  # 0 in an ICMP error.
                if (port := int.from_bytes(content[offset : offset + 2])) in PROBE_PORTS:
                    seconds, nanoseconds = _TIMESPEC.unpack(ancillary[0][2])
                    is_outgoing = sender[2] == socket.PACKET_OUTGOING
                    time_ns = seconds * 10**9 + nanoseconds
                    yield CapturedPacket(port, is_reply, is_outgoing, time_ns, content)
