"""Reads the sockets of a parked guest, and recreates them for its copy. These functions block."""

import contextlib
import fcntl
import functools
import itertools
import os
import socket
import stat
import time
from collections.abc import Callable, Iterator, Sequence
from typing import Literal

import msgspec

from hitless.linux import libc, packets, tcp_repair
from hitless.linux.namespaces import enter_network_namespace
from hitless.linux.packets import Address
from hitless.linux.tcp_repair import Connection, TcpState
from hitless.protocol.guest import (
    MAX_INSTALL_COUNT,
    USERFAULT_DESCRIPTOR,
    ControlKind,
    encode_control,
)
from hitless_cloud.services.hypervisor.guest import Guest
from hitless_cloud.services.hypervisor.migration.messages import MigrationError, SocketState

MAX_SOCKET_COUNT = 2048  # Each takes about 0.17 ms of the pause, which ends after 350 ms.
_SO_PEERNAME, _SO_SNDBUFFORCE, _SO_RCVBUFFORCE, _SO_PEEK_OFF, _SO_BUF_LOCK = 28, 32, 33, 42, 72
_SO_MEMINFO, _IP_PKTINFO, _SIOCGSKNS = 55, 8, 0x894C
# In `options`: an earlier descriptor of the same socket. A build that does not know it refuses.
_DUPLICATE_OPTION = "duplicate_of"
_MIN_DATAGRAM_OVERHEAD_BYTES = 256  # The kernel charges a receive buffer at least this much more.
_MAX_WINDOW_BYTES = 0xFFFF << 14
_COMMON_OPTIONS = {
    "reuse_address": (socket.SOL_SOCKET, socket.SO_REUSEADDR),
    "reuse_port": (socket.SOL_SOCKET, socket.SO_REUSEPORT),
    "receive_timeout": (socket.SOL_SOCKET, socket.SO_RCVTIMEO),
    "send_timeout": (socket.SOL_SOCKET, socket.SO_SNDTIMEO),
    "type_of_service": (socket.SOL_IP, socket.IP_TOS),
    "time_to_live": (socket.SOL_IP, socket.IP_TTL),
}
_OPTIONS: dict[str, dict[str, tuple[int, int]]] = {
    "tcp": _COMMON_OPTIONS
    | {
        "keepalive": (socket.SOL_SOCKET, socket.SO_KEEPALIVE),
        "linger": (socket.SOL_SOCKET, socket.SO_LINGER),
        "receive_low_water": (socket.SOL_SOCKET, socket.SO_RCVLOWAT),
        "no_delay": (socket.SOL_TCP, socket.TCP_NODELAY),
        "cork": (socket.SOL_TCP, socket.TCP_CORK),
        "keepalive_idle": (socket.SOL_TCP, socket.TCP_KEEPIDLE),
        "keepalive_interval": (socket.SOL_TCP, socket.TCP_KEEPINTVL),
        "keepalive_count": (socket.SOL_TCP, socket.TCP_KEEPCNT),
        "user_timeout": (socket.SOL_TCP, socket.TCP_USER_TIMEOUT),
        "unsent_low_water": (socket.SOL_TCP, socket.TCP_NOTSENT_LOWAT),
    },
    "udp": _COMMON_OPTIONS
    | {
        "broadcast": (socket.SOL_SOCKET, socket.SO_BROADCAST),
        "packet_information": (socket.SOL_IP, _IP_PKTINFO),
    },
}
_TYPES = {"tcp": socket.SOCK_STREAM, "udp": socket.SOCK_DGRAM}


class NotTransferableError(Exception):
    """The switchover must wait, but may succeed a moment later."""


def describe_orphan(
    local: Address, peer: Address, connection: Connection, replay: Sequence[bytes] = ()
) -> SocketState:
    """Describe a socket that has no descriptor, and packets to `replay` once it is restored."""
    buffer_size = len(connection.unacknowledged) + len(connection.unsent) + (64 << 10)
    return SocketState(
        descriptor=None,
        protocol="tcp",
        blocking=False,
        local=local,
        peer=peer,
        options={},
        buffer_sizes=(buffer_size, buffer_size),
        buffer_locks=0,
        connection=connection,
        datagrams=tuple((peer, packet) for packet in replay),
    )


def describe_finished_connection(
    send_next: int, receive_end: int, peer_ending: Literal["none", "fin"], timestamp: int | None
) -> Connection:
    """Describe FIN_WAIT2, or TIME_WAIT if the peer has sent a FIN at `receive_end`."""
    return Connection(
        send_sequence=(send_next - 1) % 2**32,
        unacknowledged=b"",
        unsent=b"",
        local_fin="acknowledged",
        receive_sequence=receive_end % 2**32,
        unread=b"",
        peer_ending=peer_ending,
        ack_pending=False,
        send_window=0xFFFF,
        max_send_window=0xFFFF,
        receive_window=0xFFFF,
        mss=536,
        window_scales=None,
        sack=False,
        timestamp=timestamp,
    )


def read_sockets(
    guest: Guest, orphans: Sequence[socket.socket], deadline: float
) -> list[SocketState]:
    """Return `orphans`, then the sockets of a parked guest by ascending descriptor."""
    states: list[SocketState] = []
    states_by_inode: dict[int, SocketState] = {}
    unnumbered = ((None, orphan) for orphan in orphans)
    for descriptor, connection in itertools.chain(unnumbered, _iterate_sockets(guest)):
        if time.monotonic() > deadline:
            raise TimeoutError(f"the deadline passed after {len(states)} sockets")
        inode = os.fstat(connection.fileno()).st_ino
        if (original := states_by_inode.get(inode)) is not None:
            states.append(_describe_duplicate(descriptor, original))
        else:
            states.append(read_socket(descriptor, get_protocol(descriptor, connection), connection))
            states_by_inode[inode] = states[-1]
    check_local_connections(states, guest.spec.address)
    return states


def _describe_duplicate(descriptor: int | None, original: SocketState) -> SocketState:
    options = {_DUPLICATE_OPTION: msgspec.msgpack.encode(original.descriptor)}
    return SocketState(
        descriptor, original.protocol, False, original.local, None, options, (0, 0), 0
    )


def is_local_host(host: str, guest_address: str) -> bool:
    """Return whether packets between `host` and the guest stay on its loopback interface."""
    return host == guest_address or host.startswith("127.")


def check_local_connections(states: Sequence[SocketState], guest_address: str) -> None:
    """Loopback packets are not held, so one may pass between the reads of its two sockets."""
    connections = {
        (state.local, state.peer): state.connection
        for state in states
        if state.peer and state.connection and is_local_host(state.peer[0], guest_address)
    }
    for (local, peer), sender in connections.items():
        receiver = connections.get((peer, local))
        if receiver is None or "reset" in (sender.peer_ending, receiver.peer_ending):
            continue
        receive_end = receiver.receive_sequence + len(receiver.unread)
        if (receive_end - sender.send_sequence) % 2**32 > len(sender.unacknowledged):
            raise NotTransferableError(f"a loopback connection of port {local[1]} is sending")


def open_listeners(guest: Guest) -> list[socket.socket]:
    return [
        socket.socket(fileno=os.dup(connection.fileno()))
        for _, connection in _iterate_sockets(guest)
        if connection.proto == socket.IPPROTO_TCP
        and tcp_repair.get_state(connection) is TcpState.LISTEN
    ]


def create_socket(guest: Guest, state: SocketState) -> socket.socket:
    """Recreate one TCP socket in the namespace of `guest`."""
    with enter_network_namespace(guest.network_namespace):
        connection = socket.socket(
            type=_TYPES["tcp"] | socket.SOCK_NONBLOCK, proto=socket.IPPROTO_TCP
        )
    try:
        restore_socket(connection, state, guest.spec.address, guest.inbound.inject)
    except OSError:
        connection.close()
        raise
    return connection


def replay_handshake(guest: Guest, listeners: Sequence[socket.socket], state: SocketState) -> None:
    """Inject the packets of `state`, if it has any. Its TIME_WAIT socket must exist."""
    if state.protocol != "tcp" or not state.datagrams:
        return
    replay = [packet for _, packet in state.datagrams]
    guest.inbound.inject(replay[0])  # The listener's own buffer size must select the window scale.
    with contextlib.ExitStack() as stack:
        for listener in listeners:
            if listener.getsockname()[1] == state.local[1]:
                stack.enter_context(_reserve_receive_buffer(listener, sum(map(len, replay))))
        for packet in replay[1:]:
            guest.inbound.inject(packet)


@contextlib.contextmanager
def _reserve_receive_buffer(listener: socket.socket, data_size: int) -> Iterator[None]:
    """Give the connections of the block room for all the data that was acknowledged before."""
    size = listener.getsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF)
    if size >= (required_size := 4 * data_size):
        yield
        return
    locks = listener.getsockopt(socket.SOL_SOCKET, _SO_BUF_LOCK)
    clamp = listener.getsockopt(socket.SOL_TCP, socket.TCP_WINDOW_CLAMP)
    listener.setsockopt(socket.SOL_SOCKET, _SO_RCVBUFFORCE, required_size // 2)
    try:
        yield
    finally:
        listener.setsockopt(socket.SOL_SOCKET, _SO_RCVBUFFORCE, size // 2)
        listener.setsockopt(socket.SOL_SOCKET, _SO_BUF_LOCK, locks)
        listener.setsockopt(socket.SOL_TCP, socket.TCP_WINDOW_CLAMP, clamp or _MAX_WINDOW_BYTES)


def is_socket(descriptor: int) -> bool:
    return stat.S_ISSOCK(os.fstat(descriptor).st_mode)


def cancel_reading(guest: Guest) -> None:
    """Undo what a hypervisor that died inside `read_sockets` had changed."""
    for orphan in filter(is_socket, guest.migration_descriptors):
        with socket.socket(fileno=os.dup(orphan)) as connection:
            tcp_repair.cancel_repair(connection)
    for _, connection in _iterate_sockets(guest):
        if connection.proto == socket.IPPROTO_TCP:
            tcp_repair.cancel_repair(connection)
        elif connection.proto == socket.IPPROTO_UDP:
            connection.setsockopt(socket.SOL_SOCKET, _SO_PEEK_OFF, -1)


def install_sockets(guest: Guest, states: Sequence[SocketState]) -> None:
    """Recreate `states` in the namespace of an incoming guest, and send them to it."""
    originals = [state for state in states if _DUPLICATE_OPTION not in state.options]
    address, inject = guest.spec.address, guest.inbound.inject
    with contextlib.ExitStack() as stack:
        with enter_network_namespace(guest.network_namespace):
            connections = [
                stack.enter_context(
                    socket.socket(type=_TYPES[state.protocol] | socket.SOCK_NONBLOCK)
                )
                for state in originals
            ]
        # Listeners come first: only a socket in repair mode may share a port unconditionally.
        pairs = sorted(
            zip(originals, connections, strict=True), key=lambda pair: bool(pair[0].peer)
        )
        for state, connection in pairs:
            if state.peer is None:
                restore_socket(connection, state, address, inject)
            else:
                _begin_restore(connection, state)
        for state, connection in pairs:
            if state.peer is not None:  # Its other end may be local, and must exist by now.
                _finish_restore(connection, state, address, inject)
        listeners = [connection for state, connection in pairs if state.backlog is not None]
        for state in states:
            replay_handshake(guest, listeners, state)
        # The others are closed at the end of this block, and then deliver their data as orphans.
        numbers = {state.descriptor: connection.fileno() for state, connection in pairs}
        for state in states:
            if (original := state.options.get(_DUPLICATE_OPTION)) is not None:
                numbers[state.descriptor] = numbers[msgspec.msgpack.decode(original, type=int)]
        descriptors = sorted(pair for pair in numbers.items() if pair[0] is not None)
        for start in range(0, len(descriptors), MAX_INSTALL_COUNT):
            targets, attached = zip(*descriptors[start : start + MAX_INSTALL_COUNT], strict=True)
            socket.send_fds(guest.control, [encode_control(ControlKind.INSTALL, targets)], attached)


def check_socket_count(guest: Guest) -> None:
    """Refuse a running guest whose sockets cannot move within the pause."""
    if (count := len(_list_socket_descriptors(guest))) > MAX_SOCKET_COUNT:
        detail = f"it has {count} sockets, and at most {MAX_SOCKET_COUNT} can move in one pause"
        raise MigrationError("not_migratable", detail)


def _list_socket_descriptors(guest: Guest) -> list[int]:
    directory, descriptors = f"/proc/{guest.pid}/fd", []
    for descriptor in sorted(map(int, os.listdir(directory))):
        with contextlib.suppress(FileNotFoundError):  # A running guest has closed it.
            is_own = descriptor > USERFAULT_DESCRIPTOR
            if is_own and os.readlink(f"{directory}/{descriptor}").startswith("socket:"):
                descriptors.append(descriptor)
    return descriptors


def _iterate_sockets(guest: Guest) -> Iterator[tuple[int, socket.socket]]:
    for descriptor in _list_socket_descriptors(guest):
        with socket.socket(fileno=libc.pidfd_getfd(guest.pidfd, descriptor)) as connection:
            yield descriptor, connection


def get_protocol(descriptor: int | None, connection: socket.socket) -> Literal["tcp", "udp"]:
    kind = (connection.family, connection.type, connection.proto)
    if kind == (socket.AF_INET, socket.SOCK_STREAM, socket.IPPROTO_TCP):
        return "tcp"
    if kind == (socket.AF_INET, socket.SOCK_DGRAM, socket.IPPROTO_UDP):
        return "udp"
    detail = f"descriptor {descriptor} is not an IPv4 TCP or UDP socket: {kind}"
    raise MigrationError("not_migratable", detail)


def _read_options(protocol: str, connection: socket.socket) -> dict[str, bytes]:
    return {name: connection.getsockopt(*key, 16) for name, key in _OPTIONS[protocol].items()}


@functools.cache
def _get_default_options(protocol: str) -> dict[str, bytes]:
    with socket.socket(type=_TYPES[protocol]) as connection:
        return _read_options(protocol, connection)


def read_peer(connection: socket.socket) -> Address | None:
    try:  # Unlike getpeername, this works while a connection is opening and after it has ended.
        address = connection.getsockopt(socket.SOL_SOCKET, _SO_PEERNAME, 16)
    except OSError:
        return None
    return socket.inet_ntoa(address[4:8]), int.from_bytes(address[2:4])


def read_socket(
    descriptor: int | None, protocol: Literal["tcp", "udp"], connection: socket.socket
) -> SocketState:
    peer = read_peer(connection)
    state = tcp_repair.get_state(connection) if protocol == "tcp" else None
    connecting = state is TcpState.SYN_SENT
    connected = peer is not None and state is not None and not connecting
    options = _read_options(protocol, connection).items() - _get_default_options(protocol).items()
    get_option = functools.partial(connection.getsockopt, socket.SOL_SOCKET)
    return SocketState(
        descriptor=descriptor,
        protocol=protocol,
        blocking=os.get_blocking(connection.fileno()),
        local=connection.getsockname(),
        peer=peer,
        options=dict(options),
        buffer_sizes=(get_option(socket.SO_SNDBUF), get_option(socket.SO_RCVBUF)),
        buffer_locks=get_option(_SO_BUF_LOCK),
        backlog=tcp_repair.get_backlog(connection) if state is TcpState.LISTEN else None,
        connection=tcp_repair.read_connection(connection) if connected else None,
        initial_sequence=tcp_repair.get_initial_sequence(connection) if connecting else None,
        datagrams=_peek_datagrams(connection) if protocol == "udp" else (),
    )


def _peek_datagrams(connection: socket.socket) -> tuple[tuple[Address, bytes], ...]:
    """Omits what exceeds the buffer: a backlog that the guest did not read (`ReceiveBuffers`)."""
    datagrams = []
    free_size = connection.getsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF)
    connection.setsockopt(socket.SOL_SOCKET, _SO_PEEK_OFF, 0)
    try:
        while free_size >= 0:
            payload, sender = connection.recvfrom(1 << 16, socket.MSG_PEEK | socket.MSG_DONTWAIT)
            datagrams.append((sender, payload))
            free_size -= len(payload) + _MIN_DATAGRAM_OVERHEAD_BYTES
    except BlockingIOError:
        pass
    finally:
        connection.setsockopt(socket.SOL_SOCKET, _SO_PEEK_OFF, -1)
    return tuple(datagrams)


def restore_socket(
    connection: socket.socket, state: SocketState, address: str, inject: Callable[[bytes], None]
) -> None:
    _begin_restore(connection, state)
    _finish_restore(connection, state, address, inject)


def _begin_restore(connection: socket.socket, state: SocketState) -> None:
    send_size, receive_size = state.buffer_sizes
    # The queues can exceed the buffer sizes, and take more memory in another layout.
    _set_buffer_sizes(connection, 2 * send_size + (1 << 20), 2 * receive_size + (1 << 20))
    if state.connection is not None and state.peer is not None:
        tcp_repair.restore_connection(connection, state.connection, state.local, state.peer)


def _finish_restore(
    connection: socket.socket, state: SocketState, address: str, inject: Callable[[bytes], None]
) -> None:
    def inject_from(host: str, packet: bytes) -> None:
        if is_local_host(host, address):
            _inject_local_packet(connection, packet)
        else:
            inject(packet)

    if state.connection is not None and (peer := state.peer) is not None:
        inject_segment = functools.partial(inject_from, peer[0])
        tcp_repair.resume_connection(
            connection, state.connection, state.local, peer, inject_segment
        )
    if state.initial_sequence is not None:
        tcp_repair.set_initial_sequence(connection, state.initial_sequence)
    for name, value in state.options.items():
        connection.setsockopt(*_OPTIONS[state.protocol][name], value)
    if state.connection is None and state.local[1]:
        connection.bind(state.local)
    for sender, payload in state.datagrams if state.protocol == "udp" else ():
        host = state.local[0]
        if host == "0.0.0.0":
            host = sender[0] if is_local_host(sender[0], address) else address
        queued_size = _get_queued_size(connection)
        inject_from(sender[0], packets.build_udp_datagram(sender, (host, state.local[1]), payload))
        # With SO_REUSEPORT, another socket of the port may have received it.
        if _get_queued_size(connection) == queued_size and "reuse_port" not in state.options:
            raise OSError(f"the socket {state.local} did not queue a datagram from {sender}")
    _set_buffer_sizes(connection, *state.buffer_sizes)
    if state.backlog is not None:
        # Recent kernels derive it from the buffer's size. It would change the window scale.
        connection.setsockopt(socket.SOL_TCP, socket.TCP_WINDOW_CLAMP, 0)
    connection.setsockopt(socket.SOL_SOCKET, _SO_BUF_LOCK, state.buffer_locks)
    if state.backlog is not None:
        connection.listen(state.backlog)
    elif state.connection is None and state.peer is not None:
        with contextlib.suppress(BlockingIOError):  # A TCP socket repeats its SYN.
            connection.connect(state.peer)
    connection.setblocking(state.blocking)


def _inject_local_packet(connection: socket.socket, packet: bytes) -> None:
    """Send `packet` in the namespace of `connection`. A TUN drops a local source address."""
    namespace = fcntl.ioctl(connection, _SIOCGSKNS)
    try:
        with enter_network_namespace(namespace):
            sender = socket.socket(type=socket.SOCK_RAW, proto=socket.IPPROTO_RAW)
    finally:
        os.close(namespace)
    with sender:
        sender.sendto(packet, (socket.inet_ntoa(packet[16:20]), 0))


def _get_queued_size(connection: socket.socket) -> int:
    """Return the memory of the receive queue, which an empty datagram also increases."""
    return connection.getsockopt(socket.SOL_SOCKET, _SO_MEMINFO)


def _set_buffer_sizes(connection: socket.socket, send_size: int, receive_size: int) -> None:
    # The kernel doubles the values.
    connection.setsockopt(socket.SOL_SOCKET, _SO_SNDBUFFORCE, send_size // 2)
    connection.setsockopt(socket.SOL_SOCKET, _SO_RCVBUFFORCE, receive_size // 2)
