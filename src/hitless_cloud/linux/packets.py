"""Builds and parses the few IPv4 packets that moving a socket and probing a guest need."""

import socket
import struct
from typing import NamedTuple

Address = tuple[str, int]

TCP_FIN = 0x01
TCP_SYN = 0x02
TCP_RST = 0x04
TCP_ACK = 0x10
_TCP_ECN_FLAGS = 0xC0
_TCP_HEADER = struct.Struct("!HHIIBBH")  # Without the checksum and the urgent pointer.
_OPTION_NOP = 1
_TIMESTAMP_BYTES = 10
_TIMESTAMP_PREFIX = bytes((1, 1, 8, 10))  # Linux sends this option first, after two NOPs.


class Segment(NamedTuple):
    sequence: int
    ack: int
    flags: int  # Without ECE and CWR, which any segment can have after a congestion mark.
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
    options: bytes = b"",
) -> bytes:
    numbers, offset = (sequence % 2**32, ack % 2**32), (20 + len(options)) // 4 << 4
    header = _TCP_HEADER.pack(source[1], destination[1], *numbers, offset, flags, window)
    addresses = socket.inet_aton(source[0]) + socket.inet_aton(destination[0])
    segment = _fill_tcp_checksum(addresses, header + bytes(4) + options + payload)
    return _build_packet(socket.IPPROTO_TCP, addresses, segment)


def build_syn_options(mss: int, window_scale: int | None, *, sack: bool) -> bytes:
    options = struct.pack("!BBH", 2, 4, mss)
    if window_scale is not None:
        options += bytes((_OPTION_NOP, 3, 3, window_scale))
    return options + bytes((_OPTION_NOP, _OPTION_NOP, 4, 2)) * sack


def build_unreachable_error(source: Address, destination: Address, sequence: int) -> bytes:
    """Return ICMP "host unreachable" for a TCP segment from `source`."""
    quoted = build_tcp_segment(source, destination, sequence, 0, TCP_ACK, 0)
    message = bytes((3, 1)) + compute_checksum(bytes((3, 1)) + quoted) + bytes(4) + quoted
    return _build_packet(socket.IPPROTO_ICMP, quoted[16:20] + quoted[12:16], message)


def build_udp_datagram(source: Address, destination: Address, payload: bytes) -> bytes:
    header = struct.pack("!4H", source[1], destination[1], 8 + len(payload), 0)  # No checksum.
    addresses = socket.inet_aton(source[0]) + socket.inet_aton(destination[0])
    return _build_packet(socket.IPPROTO_UDP, addresses, header + payload)


def build_echo_request(source: Address, destination: str, payload: bytes) -> bytes:
    """The port of `source` is the ICMP identifier. `payload` has an even length."""
    kind, body = bytes((8, 0)), struct.pack("!HH", source[1], 0) + payload
    addresses = socket.inet_aton(source[0]) + socket.inet_aton(destination)
    return _build_packet(
        socket.IPPROTO_ICMP, addresses, kind + compute_checksum(kind + body) + body
    )


def is_connection_request(packet: bytes) -> bool:
    """Return whether `packet` is a TCP segment with SYN and without ACK."""
    segment = _get_tcp_segment(packet)
    return bool(segment) and segment[13] & (TCP_SYN | TCP_ACK) == TCP_SYN


def remove_timestamp_option(packet: bytes) -> bytes:
    """Return the TCP `packet` with NOPs for that option. A checksum that is wrong stays wrong."""
    segment, offset = _get_tcp_segment(packet), 20
    end = min((segment[12] >> 4) * 4, len(segment))
    while offset + _TIMESTAMP_BYTES <= end and segment[offset]:
        if segment[offset : offset + 2] == _TIMESTAMP_PREFIX[2:]:
            nops = bytes((_OPTION_NOP,)) * _TIMESTAMP_BYTES
            changed = segment[:offset] + nops + segment[offset + _TIMESTAMP_BYTES :]
            difference = int.from_bytes(segment[:end]) - int.from_bytes(changed[:end])
            checksum = ((int.from_bytes(segment[16:18]) + difference) % 0xFFFF).to_bytes(2)
            return packet[: -len(segment)] + changed[:16] + checksum + changed[18:]
        offset += 1 if segment[offset] == _OPTION_NOP else max(segment[offset + 1], 2)
    return packet


def get_tcp_addresses(packet: bytes) -> tuple[Address, Address] | None:
    """Return the source and the destination, if `packet` begins with a TCP header."""
    if not (segment := _get_tcp_segment(packet)):
        return None
    source = (socket.inet_ntoa(packet[12:16]), int.from_bytes(segment[:2]))
    return source, (socket.inet_ntoa(packet[16:20]), int.from_bytes(segment[2:4]))


def parse_tcp_segment(packet: bytes) -> Segment:
    """`get_tcp_addresses` must have accepted `packet`."""
    segment = _get_tcp_segment(packet)
    _, _, sequence, ack, offset, flags, window = _TCP_HEADER.unpack_from(segment)
    header_size = (offset >> 4) * 4
    options = segment[20:header_size]
    timestamp = int.from_bytes(options[4:8]) if options.startswith(_TIMESTAMP_PREFIX) else 0
    return Segment(sequence, ack, flags & ~_TCP_ECN_FLAGS, window, timestamp, segment[header_size:])


def _fill_tcp_checksum(addresses: bytes, segment: bytes) -> bytes:
    pseudo_header = addresses + struct.pack("!HH", socket.IPPROTO_TCP, len(segment))
    checksum = compute_checksum(pseudo_header + segment + bytes(len(segment) % 2))
    return segment[:16] + checksum + segment[18:]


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
