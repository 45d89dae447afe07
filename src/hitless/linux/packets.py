"""Builds and classifies the few IPv4 packets that restoring a socket needs."""

import socket
import struct

Address = tuple[str, int]

TCP_FIN = 0x01
TCP_SYN = 0x02
TCP_RST = 0x04
TCP_ACK = 0x10


def build_tcp_segment(
    source: Address, destination: Address, sequence: int, ack: int, flags: int, window: int
) -> bytes:
    """Return a packet with a TCP segment that has no options and no data."""
    fields = (source[1], destination[1], sequence % 2**32, ack % 2**32, 5 << 4, flags, window)
    header = struct.pack("!HHIIBBH", *fields)
    addresses = socket.inet_aton(source[0]) + socket.inet_aton(destination[0])
    checksum = _compute_checksum(addresses + struct.pack("!HH", socket.IPPROTO_TCP, 20) + header)
    return _build_packet(socket.IPPROTO_TCP, addresses, header + checksum + bytes(2))


def build_udp_datagram(source: Address, destination: Address, payload: bytes) -> bytes:
    header = struct.pack("!4H", source[1], destination[1], 8 + len(payload), 0)  # No checksum.
    addresses = socket.inet_aton(source[0]) + socket.inet_aton(destination[0])
    return _build_packet(socket.IPPROTO_UDP, addresses, header + payload)


def is_connection_request(packet: bytes) -> bool:
    """Return whether `packet` is a TCP segment with SYN and without ACK."""
    if len(packet) < 40 or packet[9] != socket.IPPROTO_TCP or int.from_bytes(packet[6:8]) & 0x1FFF:
        return False
    flags_offset = (packet[0] & 0xF) * 4 + 13
    return flags_offset < len(packet) and packet[flags_offset] & (TCP_SYN | TCP_ACK) == TCP_SYN


def _build_packet(protocol: int, addresses: bytes, payload: bytes) -> bytes:
    header = struct.pack("!BBHIBB", 0x45, 0, 20 + len(payload), 0, 64, protocol)
    return header + _compute_checksum(header + addresses) + addresses + payload


def _compute_checksum(content: bytes) -> bytes:
    # 2**16 is 1 modulo 0xFFFF, so this is the negated one's-complement sum of the 16-bit words.
    return (-int.from_bytes(content) % 0xFFFF).to_bytes(2)
