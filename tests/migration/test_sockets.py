"""Moves sockets in every state between network namespaces, under a peer that stays in place."""

import contextlib
import os
import random
import select
import socket
import struct
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import msgspec
import pytest

from hitless_cloud.linux import libc, tcp_repair, tun
from hitless_cloud.linux.namespaces import enter_network_namespace
from hitless_cloud.linux.tcp_repair import TcpState
from hitless_cloud.services.hypervisor.migration.protocol.messages import (
    MigrationError,
    SocketState,
)
from hitless_cloud.services.hypervisor.migration.sockets import checkpoint as sockets

GUEST_ADDRESS = "10.0.0.2"
PEER_ADDRESS = "10.0.0.1"
TIMEOUT_S = 5


class Namespace:
    def __init__(self, address):
        with ThreadPoolExecutor(1) as executor:
            executor.submit(self._create, address).result()

    def _create(self, address):
        libc.unshare(libc.CLONE_NEWNET)
        self.descriptor = os.open("/proc/thread-self/ns/net", os.O_RDONLY)
        devices = os.open("/dev", os.O_RDONLY)
        self.tun = tun.create_tun("eth0", 1450, 4096, devices)
        os.close(devices)
        tun.configure_default_interface("eth0", address)

    def create_socket(self, kind=socket.SOCK_STREAM):
        with enter_network_namespace(self.descriptor):
            connection = socket.socket(type=kind)
        connection.settimeout(TIMEOUT_S)
        return connection

    def inject(self, packet):
        os.write(self.tun, packet)

    def read_packets(self):
        with contextlib.suppress(BlockingIOError):
            while True:
                yield os.read(self.tun, 2048)


class Network:
    """Relays packets between the peer and the guest's current namespace, while `lock` is free."""

    def __init__(self):
        self.peer = Namespace(PEER_ADDRESS)
        self.guest = Namespace(GUEST_ADDRESS)
        self.namespaces = [self.peer, self.guest]
        self.lock = threading.RLock()
        self.stopped = False
        self.thread = threading.Thread(target=self._relay)
        self.thread.start()

    def _relay(self):
        while not self.stopped:
            select.select([self.peer.tun, self.guest.tun], [], [], 0.002)
            with self.lock:
                self.relay_inbound()
                self.relay_outbound()
            time.sleep(0)

    def relay_inbound(self):
        for packet in list(self.peer.read_packets()):
            self.guest.inject(packet)

    def relay_outbound(self):
        for packet in list(self.guest.read_packets()):
            self.peer.inject(packet)

    def connect(self):
        with self.guest.create_socket() as listener:
            listener.bind((GUEST_ADDRESS, 0))
            listener.listen()
            peer = self.peer.create_socket()
            peer.connect(listener.getsockname())
            connection, _ = listener.accept()
        connection.settimeout(TIMEOUT_S)
        return connection, peer

    def migrate(self, connection, destination=None):
        destination = destination or Namespace(GUEST_ADDRESS)
        self.namespaces.append(destination)
        protocol = "tcp" if connection.type == socket.SOCK_STREAM else "udp"
        with self.lock:
            self.relay_outbound()
            connection.setblocking(False)
            content = msgspec.msgpack.encode(sockets.read_socket(9, protocol, connection))
            copy = destination.create_socket(connection.type)
            copy.setblocking(False)
            state = msgspec.msgpack.decode(content, type=SocketState)
            sockets.restore_socket(copy, state, GUEST_ADDRESS, destination.inject)
            self.guest = destination
            self.relay_outbound()  # Ahead of the packets that were held for it.
        connection.close()
        copy.settimeout(TIMEOUT_S)
        return copy

    def close(self):
        self.stopped = True
        self.thread.join()
        descriptors = [d for space in self.namespaces for d in (space.tun, space.descriptor)]
        with ThreadPoolExecutor(16) as executor:  # Closing a TUN blocks.
            executor.map(os.close, descriptors)


@pytest.fixture
def network():
    with contextlib.closing(Network()) as network:
        yield network


def wait_for_state(connection, expected):
    deadline = time.monotonic() + TIMEOUT_S
    while tcp_repair.get_state(connection) is not expected:
        assert time.monotonic() < deadline, tcp_repair.get_state(connection)
        time.sleep(0.002)


def fill_window(connection, seed):
    """Send until the receiver's window and the send buffer are full, and return what was sent."""
    generator = random.Random(seed)
    sent = bytearray()
    while select.select([], [connection], [], 0.1)[1]:
        content = generator.randbytes(1 << 16)
        sent += content[: connection.send(content)]
    return bytes(sent)


def receive(connection, size=1 << 30):
    content = bytearray()
    while len(content) < size and (part := connection.recv(min(size - len(content), 1 << 20))):
        content += part
    return bytes(content)


def test_established_connection_keeps_its_data_and_options(network):
    connection, peer = network.connect()
    connection.setsockopt(socket.SOL_TCP, socket.TCP_NODELAY, 1)
    connection.setsockopt(socket.SOL_TCP, socket.TCP_KEEPIDLE, 77)
    peer.sendall(b"unread ")
    select.select([connection], [], [], TIMEOUT_S)
    with network.lock:
        peer.sendall(b"in flight")
        connection.sendall(b"unacknowledged")
        connection = network.migrate(connection)
    assert receive(connection, 16) == b"unread in flight"
    connection.sendall(b" later")
    assert receive(peer, 20) == b"unacknowledged later"
    assert connection.getsockopt(socket.SOL_TCP, socket.TCP_NODELAY) == 1
    assert connection.getsockopt(socket.SOL_TCP, socket.TCP_KEEPIDLE) == 77
    assert connection.getsockopt(socket.SOL_TCP, socket.TCP_MAXSEG) == 1398


def test_lost_segment_is_retransmitted_by_the_copy(network):
    connection, peer = network.connect()
    with network.lock:
        connection.sendall(b"lost")
        assert list(network.guest.read_packets())
        connection = network.migrate(connection)
    assert receive(peer, 4) == b"lost"


def test_reading_the_state_leaves_the_original_usable(network):
    connection, peer = network.connect()
    sent = fill_window(connection, 1)
    connection.setblocking(False)
    with network.lock:
        tcp_repair.read_connection(connection)
    connection.close()
    assert receive(peer) == sent


def test_zero_windows_in_both_directions(network):
    connection, peer = network.connect()
    outbound, inbound = fill_window(connection, 1), fill_window(peer, 2)
    connection = network.migrate(network.migrate(connection))
    assert receive(peer, len(outbound)) == outbound
    assert receive(connection, len(inbound)) == inbound


@pytest.mark.parametrize("seed", range(3))
def test_zero_window_stress(network, seed):
    """Both ends write at full speed and read in bursts, across 15 migrations."""
    generator = random.Random(seed)
    ends = list(network.connect())
    for end in ends:
        end.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, 1 << generator.randint(14, 18))
    sent, received = [bytearray(), bytearray()], [bytearray(), bytearray()]
    for _ in range(15):
        for _ in range(generator.randint(1, 60)):
            index = generator.randrange(2)
            readable, writable, _ = select.select([ends[index]], [ends[index]], [], 0.001)
            if writable:
                content = generator.randbytes(generator.randint(1, 1 << 17))
                sent[index] += content[: ends[index].send(content)]
            if readable and generator.random() < 0.3:
                received[1 - index] += ends[index].recv(generator.randint(1, 1 << 18))
        ends[0] = network.migrate(ends[0])
    for index in range(2):
        received[index] += receive(ends[1 - index], len(sent[index]) - len(received[index]))
        assert received[index] == sent[index]


@pytest.mark.parametrize("window_full", [False, True])
def test_connection_that_the_guest_half_closed(network, window_full):
    connection, peer = network.connect()
    sent = fill_window(connection, 1) if window_full else b""
    connection.shutdown(socket.SHUT_WR)
    state = TcpState.FIN_WAIT1 if window_full else TcpState.FIN_WAIT2
    wait_for_state(connection, state)
    connection = network.migrate(connection)
    assert tcp_repair.get_state(connection) is state
    assert receive(peer) == sent
    peer.sendall(b"reply")
    peer.close()
    assert receive(connection) == b"reply"


def test_connection_that_the_peer_half_closed(network):
    connection, peer = network.connect()
    peer.sendall(b"request")
    peer.shutdown(socket.SHUT_WR)
    wait_for_state(connection, TcpState.CLOSE_WAIT)
    sent = fill_window(connection, 1)
    connection = network.migrate(network.migrate(connection))
    assert receive(connection) == b"request"
    connection.close()
    assert receive(peer) == sent


@pytest.mark.parametrize("state", [TcpState.LAST_ACK, TcpState.CLOSING])
def test_connection_closed_by_both_with_unsent_data(network, state):
    connection, peer = network.connect()
    sent = fill_window(connection, 1)
    if state is TcpState.CLOSING:
        connection.shutdown(socket.SHUT_WR)
    peer.shutdown(socket.SHUT_WR)
    if state is TcpState.LAST_ACK:
        wait_for_state(connection, TcpState.CLOSE_WAIT)
        connection.shutdown(socket.SHUT_WR)
    wait_for_state(connection, state)
    connection = network.migrate(connection)
    assert receive(peer) == sent
    assert receive(connection) == b""
    wait_for_state(connection, TcpState.CLOSE)


def test_fin_in_flight(network):
    connection, peer = network.connect()
    with network.lock:
        connection.sendall(b"last")
        connection.shutdown(socket.SHUT_WR)
        connection = network.migrate(connection)
    assert receive(peer) == b"last"
    wait_for_state(connection, TcpState.FIN_WAIT2)


def test_finished_connection_keeps_its_unread_data(network):
    connection, peer = network.connect()
    connection.shutdown(socket.SHUT_WR)
    wait_for_state(connection, TcpState.FIN_WAIT2)
    peer.sendall(b"unread")
    peer.close()
    wait_for_state(connection, TcpState.CLOSE)
    connection = network.migrate(connection)
    assert tcp_repair.get_state(connection) is TcpState.CLOSE
    assert receive(connection) == b"unread"


def test_reset_connection_keeps_its_error(network):
    connection, peer = network.connect()
    peer.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
    peer.close()
    wait_for_state(connection, TcpState.CLOSE)
    with pytest.raises(ConnectionResetError):
        network.migrate(connection).recv(1)


def test_connecting_socket_completes_its_handshake(network):
    # Created ahead: a new sequence number lies in the peer's window only for 4 ms.
    destination = Namespace(GUEST_ADDRESS)
    listener = network.peer.create_socket()
    listener.bind((PEER_ADDRESS, 80))
    listener.listen()
    connection = network.guest.create_socket()
    connection.setblocking(False)
    with network.lock:
        connection.connect_ex((PEER_ADDRESS, 80))
        connection = network.migrate(connection, destination)
    listener.accept()[0].sendall(b"greeting")
    assert receive(connection) == b"greeting"


def test_listener_keeps_its_backlog(network):
    listener = network.guest.create_socket()
    listener.bind(("0.0.0.0", 80))
    listener.listen(37)
    listener = network.migrate(listener)
    peer = network.peer.create_socket()
    peer.connect((GUEST_ADDRESS, 80))
    assert listener.accept()[1] == peer.getsockname()
    assert tcp_repair.get_backlog(listener) == 37


def test_queued_datagrams_move_and_also_stay(network):
    connection = network.guest.create_socket(socket.SOCK_DGRAM)
    connection.bind(("0.0.0.0", 53))
    peer = network.peer.create_socket(socket.SOCK_DGRAM)
    peer.bind((PEER_ADDRESS, 5353))
    payloads = [b"first", b"", bytes(5000), b"odd"]
    with network.lock:
        for payload in payloads:
            peer.sendto(payload, (GUEST_ADDRESS, 53))
        network.relay_inbound()
    original = connection.dup()
    for receiver in (network.migrate(connection), original):
        expected = [(payload, (PEER_ADDRESS, 5353)) for payload in payloads]
        assert [receiver.recvfrom(1 << 16) for _ in payloads] == expected


def test_other_socket_families_are_not_migratable():
    with socket.socket(socket.AF_UNIX) as connection, pytest.raises(MigrationError) as error:
        sockets.get_protocol(9, connection)
    assert error.value.reason == "not_migratable"
