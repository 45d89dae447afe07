"""Clients in their own network namespace, behind a link with a delay that can also be cut."""

import asyncio
import collections
import contextlib
import dataclasses
import os
import socket
import struct
from pathlib import Path

from hitless_cloud.linux import tun
from hitless_cloud.linux.namespaces import enter_network_namespace
from tests.hypervisor.host import run_ip
from tests.migration.clients import Connection
from tests.migration.cluster import CLIENT_ADDRESS, create_namespace

DISTANT_ADDRESS = "10.250.0.2"
FIN, SYN, RST = 0x01, 0x02, 0x04
TIMESTAMP_OPTION = bytes((8, 10))


@dataclasses.dataclass
class ConnectionTrace:
    """What one connection's segments have shown. Dictionaries and sets are by `is_from_guest`."""

    window_scale: int | None = None
    has_timestamps: bool = False
    fin_ends: dict = dataclasses.field(default_factory=dict)
    acknowledged_fins: set = dataclasses.field(default_factory=set)

    def add_segment(self, segment, is_from_guest):
        """Return what a strict client would object to, if anything."""
        sequence, ack, offset, flags = struct.unpack_from("!4xIIBB", segment)
        options, payload = segment[20 : (offset >> 4) * 4], segment[(offset >> 4) * 4 :]
        if flags & FIN:
            self.fin_ends[is_from_guest] = (sequence + len(payload) + 1) % 2**32
        if ack == self.fin_ends.get(not is_from_guest):
            self.acknowledged_fins.add(not is_from_guest)
        if not is_from_guest or len(self.acknowledged_fins) == 2:
            return None  # Any TCP answers a late duplicate with RST.
        if flags & RST:
            return "reset"
        if flags & SYN and self.window_scale is None:  # Linux sends the scale last.
            self.window_scale, self.has_timestamps = options[-1], TIMESTAMP_OPTION in options
        if flags & SYN and options[-1] != self.window_scale:
            return "changed window scale"
        if self.has_timestamps and TIMESTAMP_OPTION not in options:
            return "missing timestamp"
        return None


class DistantClients:
    def __init__(self, round_trip_s):
        self.round_trip_s = round_trip_s
        self.offline_ports = set()  # Their packets are dropped in both directions.
        self.unreachable_ports = set()  # The packets to them are dropped.
        self.half_open_ports = set()  # Each goes offline after the guest's first SYN-ACK.
        self.anomalies = set()  # From `ConnectionTrace`.
        self._traces = collections.defaultdict(ConnectionTrace)
        self._namespace = create_namespace()
        devices = os.open("/dev", os.O_RDONLY)
        self._near = tun.create_tun("distant", 1450, 4096, devices)
        with enter_network_namespace(self._namespace):
            self._far = tun.create_tun("eth0", 1450, 4096, devices)
            tun.configure_default_interface("eth0", DISTANT_ADDRESS)
        os.close(devices)
        Path("/proc/sys/net/ipv4/ip_forward").write_text("1")
        run_ip(f"route add {DISTANT_ADDRESS} dev distant")
        self._queues = {self._near: collections.deque(), self._far: collections.deque()}
        self._is_closed = False
        for source, destination in ((self._near, self._far), (self._far, self._near)):
            asyncio.get_running_loop().add_reader(source, self._delay_packet, source, destination)

    def create_socket(self):
        with enter_network_namespace(self._namespace):
            client = socket.socket(type=socket.SOCK_STREAM | socket.SOCK_NONBLOCK)
        client.bind((DISTANT_ADDRESS, 0))
        self._traces.pop(client.getsockname()[1], None)
        return client

    async def connect(self, address, client=None):
        client = client or self.create_socket()
        await asyncio.get_running_loop().sock_connect(client, address)
        return Connection(*await asyncio.open_connection(sock=client))

    def close(self):
        self._is_closed = True
        for descriptor in (self._near, self._far):
            asyncio.get_running_loop().remove_reader(descriptor)
            os.close(descriptor)
        os.close(self._namespace)

    def _delay_packet(self, source, destination):
        packet = os.read(source, 2048)
        is_from_guest = source == self._near
        port = int.from_bytes(packet[22:24] if is_from_guest else packet[20:22])
        if port in self.offline_ports:
            return
        if is_from_guest and port in self.half_open_ports:
            self.half_open_ports.remove(port)
            self.offline_ports.add(port)
        if is_from_guest and port in self.unreachable_ports:
            return
        if anomaly := self._traces[port].add_segment(packet[20:], is_from_guest):
            self.anomalies.add(anomaly)
        self._queues[destination].append(packet)
        asyncio.get_running_loop().call_later(self.round_trip_s / 2, self._deliver, destination)

    def _deliver(self, destination):
        if not self._is_closed:
            os.write(destination, self._queues[destination].popleft())


@contextlib.contextmanager
def attach_distant_clients(cluster, round_trip_s):
    with contextlib.closing(DistantClients(round_trip_s)) as clients:
        for host in cluster.hosts:
            host.run(f"ip route add {DISTANT_ADDRESS} via {CLIENT_ADDRESS}")
        yield clients
