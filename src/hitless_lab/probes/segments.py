"""Reads the TCP segments that pass one network device of each node."""

import contextlib
import os
import socket
import struct
from collections.abc import Iterator
from typing import NamedTuple

from hitless_cloud.linux.namespaces import enter_network_namespace
from hitless_lab.description import LabNode
from hitless_lab.probes.sockets import create_socket, get_drop_count, receive_data

_ETH_P_ALL = 3
_TCP_HEADER = struct.Struct("!HHI4xB")
Endpoint = tuple[bytes, int]  # A packed IPv4 address, and a port.


class Segment(NamedTuple):
    source: Endpoint
    destination: Endpoint
    client: Endpoint
    server: Endpoint
    sequence: int
    payload: bytes


def parse_segment(packet: bytes, server_port: int) -> Segment | None:
    """Return None unless the packet carries TCP data to or from `server_port`."""
    if packet[0] >> 4 != 4 or packet[9] != socket.IPPROTO_TCP:
        return None
    start = (packet[0] & 15) * 4
    source_port, destination_port, sequence, offset = _TCP_HEADER.unpack_from(packet, start)
    ends = (packet[12:16], source_port), (packet[16:20], destination_port)
    client, server = ends if destination_port == server_port else ends[::-1]
    payload = packet[start + (offset >> 4) * 4 :]
    if not payload or server[1] != server_port:
        return None
    return Segment(*ends, client, server, sequence, payload)


class PacketSources:
    def __init__(self, device: str) -> None:
        self._device = device
        self._sockets: dict[str, tuple[str, socket.socket]] = {}  # With the init process's path.

    def read_packets(self, node: LabNode) -> Iterator[tuple[bytes, float]]:
        """Yield the packets since the last call, with their arrival times."""
        with contextlib.suppress(OSError):  # The node is off, or has no more packets.
            source = self._get_socket(node)
            while True:
                yield receive_data(source, 1 << 18)

    def get_drop_counts(self) -> dict[str, int]:
        return {name: get_drop_count(source) for name, (_, source) in self._sockets.items()}

    def close(self) -> None:
        for _, source in self._sockets.values():
            source.close()

    def _get_socket(self, node: LabNode) -> socket.socket:
        """A node that has rebooted has a new network namespace."""
        init_path = os.readlink(node.init_directory)
        if node.name in self._sockets and self._sockets[node.name][0] != init_path:
            self._sockets.pop(node.name)[1].close()
        if node.name not in self._sockets:
            with node.network_namespace.open("rb") as file, enter_network_namespace(file.fileno()):
                source = create_socket(socket.SOCK_DGRAM, socket.AF_PACKET)
                source.bind((self._device, _ETH_P_ALL))
            self._sockets[node.name] = (init_path, source)
        return self._sockets[node.name][1]
