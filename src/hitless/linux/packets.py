"""Builds and parses the few IPv4 packets that moving a socket needs."""

import socket
import struct
from typing import NamedTuple

Address = tuple[str, int]

TCP_FIN = 0x01
TCP_SYN = 0x02
TCP_RST = 0x04
TCP_ACK = 0x10
_TCP_HEADER = struct.Struct("!HHIIBBH")  # Without the checksum and the urgent pointer.
_TIMESTAMP_PREFIX = bytes((1, 1, 8, 10))  # Linux sends this option first, after two NOPs.


class Segment(NamedTuple):
    sequence: int
    ack: int
    flags: int
    window: int
    timestamp: int  # 0 without the option.
    payload: bytes


def build_tcp_segment(
    source: Address,
    destination: Address,
    sequence: int,
    ack: int,
    flags: int,
    window: int,
    payload: bytes = b"",
) -> bytes:
    """Return a packet with a TCP segment that has no options."""
    numbers = (sequence % 2**32, ack % 2**32)
    header = _TCP_HEADER.pack(source[1], destination[1], *numbers, 5 << 4, flags, window)
    addresses = socket.inet_aton(source[0]) + socket.inet_aton(destination[0])
    pseudo_header = addresses + struct.pack("!HH", socket.IPPROTO_TCP, 20 + len(payload))
    checksum = compute_checksum(pseudo_header + header + payload + bytes(len(payload) % 2))
    return _build_packet(socket.IPPROTO_TCP, addresses, header + checksum + bytes(2) + payload)


def build_udp_datagram(source: Address, destination: Address, payload: bytes) -> bytes:
    header = struct.pack("!4H", source[1], destination[1], 8 + len(payload), 0)  # No checksum.
    addresses = socket.inet_aton(source[0]) + socket.inet_aton(destination[0])
    return _build_packet(socket.IPPROTO_UDP, addresses, header + payload)


def is_connection_request(packet: bytes) -> bool:
    """Return whether `packet` is a TCP segment with SYN and without ACK."""
    segment = _get_tcp_segment(packet)
    return bool(segment) and segment[13] & (TCP_SYN | TCP_ACK) == TCP_SYN


def parse_tcp_segment(packet: bytes, source: Address, destination: Address) -> Segment | None:
    """Return the segment in `packet` if it goes from `source` to `destination`."""
    addresses = socket.inet_aton(source[0]) + socket.inet_aton(destination[0])
    if packet[12:20] != addresses or not (segment := _get_tcp_segment(packet)):
        return None
    *ports, sequence, ack, offset, flags, window = _TCP_HEADER.unpack_from(segment)
    if ports != [source[1], destination[1]]:
        return None
    header_size = (offset >> 4) * 4
    options = segment[20:header_size]
    timestamp = int.from_bytes(options[4:8]) if options.startswith(_TIMESTAMP_PREFIX) else 0
    return Segment(sequence, ack, flags, window, timestamp, segment[header_size:])


def _get_tcp_segment(packet: bytes) -> bytes:
    """Return the payload of `packet` if it begins with a TCP header, and otherwise nothing."""
    if len(packet) < 40 or packet[9] != socket.IPPROTO_TCP or int.from_bytes(packet[6:8]) & 0x1FFF:
        return b""
    segment = packet[(packet[0] & 0xF) * 4 :]
    return segment if len(segment) >= 20 else b""


def _build_packet(protocol: int, addresses: bytes, payload: bytes) -> bytes:
    header = struct.pack("!BBHIBB", 0x45, 0, 20 + len(payload), 0, 64, protocol)
    return header + compute_checksum(header + addresses) + addresses + payload


def compute_checksum(content: bytes) -> bytes:
    # 2**16 is 1 modulo 0xFFFF, so this is the negated one's-complement sum of the 16-bit words.
    return (-int.from_bytes(content) % 0xFFFF).to_bytes(2)
