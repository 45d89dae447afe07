"""Gives new sockets the states of a checkpoint. It raises OSError if any part does not arrive."""

import collections
import contextlib
import functools
import ipaddress
import select
import socket
import struct
from collections.abc import Callable, Sequence

from hitless_cloud.linux import packets, socket_control, tcp_ecn, tcp_repair
from hitless_cloud.linux.socket_control import SO_BUF_LOCK, SO_RCVBUFFORCE, SO_SNDBUFFORCE
from hitless_cloud.services.hypervisor.migration.protocol.messages import SocketState
from hitless_cloud.services.hypervisor.migration.sockets import datagrams, socket_options

# The options of a socket without a descriptor cannot be read. It must not keep its listener's port.
ORPHAN_OPTIONS = dict.fromkeys(("reuse_address", "reuse_port"), struct.pack("i", 1))
_ANY_HOST = "0.0.0.0"
_BROADCAST_HOSTS = ("255.255.255.255", "127.255.255.255")
_Inject = Callable[[bytes], None]
_Pair = tuple[SocketState, socket.socket]


def is_local_host(host: str, guest_address: str) -> bool:
    """Return whether packets between `host` and the guest stay on its loopback interface."""
    return host == guest_address or host.startswith("127.")


def _is_group_host(host: str) -> bool:
    return host in _BROADCAST_HOSTS or ipaddress.IPv4Address(host).is_multicast


def inject_local_packet(connection: socket.socket, packet: bytes) -> None:
    """Send `packet` in the namespace of `connection`. A TUN drops a local source address."""
    host = socket.inet_ntoa(packet[16:20])
    socket_control.send_local_packet(connection, socket.IPPROTO_RAW, packet, host)


def restore_socket(
    connection: socket.socket, state: SocketState, address: str, inject: _Inject
) -> None:
    restore_sockets([(state, connection)], address, inject)


def restore_sockets(
    pairs: Sequence[_Pair], address: str, inject: _Inject, *, has_successors: bool = False
) -> None:
    """`inject` passes a packet to the interface of `address`, and returns once it is processed.

    `has_successors` tells that further connections follow, perhaps with a closed one's addresses.
    """
    restorer = _Restorer(address, inject)
    address_counts = collections.Counter((state.local, state.peer) for state, _ in pairs)
    pairs = sorted(pairs, key=lambda pair: _get_sort_key(pair[0]))
    for state, connection in pairs:
        restorer.begin_restore(connection, state)
        if state.connection is not None and tcp_repair.is_closed(state.connection):
            restorer.resume_connection(connection, state)
            if has_successors or address_counts[state.local, state.peer] > 1:
                restorer.remove_time_wait(connection, state)
    # The other end of a connection may be local, and must exist by now.
    for state, connection in pairs:
        if state.connection is not None and not tcp_repair.is_closed(state.connection):
            restorer.resume_connection(connection, state)
    for state, connection in pairs:
        _finish_restore(connection, state)


def _get_sort_key(state: SocketState) -> tuple[int, bool]:
    if state.connection is None:
        # Only a socket in repair mode may share a port unconditionally. A socket that is bound to
        # an address would receive the datagrams of one that is not.
        return 1 if state.initial_sequence is None else 4, state.local[0] != _ANY_HOST
    if not tcp_repair.has_opened(state.connection):  # A local listener would accept it.
        return 0, False
    # A later connection can have a closed one's addresses. An urgent byte causes a delayed ACK.
    return 2 if tcp_repair.is_closed(state.connection) else 3, state.urgent_mark is not None


class _Restorer:
    def __init__(self, address: str, inject: _Inject) -> None:
        self._address = address
        self._inject = inject
        self._group_sizes = collections.Counter[object]()  # Of UDP sockets with SO_REUSEPORT.
        self._udp_sockets = collections.defaultdict[int, list[socket.socket]](list)  # By port.

    def begin_restore(self, connection: socket.socket, state: SocketState) -> None:
        if unknown := socket_options.list_unknown_names(state.options):
            raise OSError(f"the socket {state.local} has the unknown options {sorted(unknown)}")
        if socket_options.ECN in state.options:
            tcp_ecn.enable_ecn(connection)
        send_size, receive_size = state.buffer_sizes
        # The queues can exceed the buffer sizes, and take more memory in another layout.
        receive_size = max(2 * receive_size, datagrams.estimate_queue_size(state.datagrams))
        _set_buffer_sizes(connection, 2 * send_size + (1 << 20), receive_size + (1 << 20))
        if state.connection is None or state.peer is None:
            self._bind_socket(connection, state)
            return
        inject = self._get_injector(connection, state.peer[0])
        arguments = (connection, state.connection, state.local, state.peer, inject)
        if tcp_repair.has_opened(state.connection):
            tcp_repair.restore_connection(*arguments, state.urgent_mark)
        else:
            tcp_repair.restore_refused_connection(*arguments)
        # A TIME_WAIT socket copies these when it is created.
        options = ORPHAN_OPTIONS if state.descriptor is None else state.options
        reuse_options = {name: options[name] for name in ORPHAN_OPTIONS if name in options}
        socket_options.set_options(connection, reuse_options)

    def resume_connection(self, connection: socket.socket, state: SocketState) -> None:
        assert state.connection is not None
        assert state.peer is not None
        if tcp_repair.has_opened(state.connection):
            tcp_repair.resume_connection(
                connection,
                state.connection,
                state.local,
                state.peer,
                self._get_injector(connection, state.peer[0]),
                state.has_fin_before_reset,
            )
        has_ended = socket_control.poll_events(connection) & select.POLLRDHUP
        if state.connection.peer_ending != "none" and not has_ended:
            subject = f"the connection from {state.peer} to {state.local}"
            raise OSError(f"{subject} did not take its peer's {state.connection.peer_ending}")
        socket_options.set_options(connection, state.options)

    def remove_time_wait(self, connection: socket.socket, state: SocketState) -> None:
        """Free the addresses of a closed connection. A handshake's replay needs its TIME_WAIT."""
        if state.descriptor is not None and state.connection and (peer := state.peer):
            sequence = state.connection.receive_sequence + len(state.connection.unread) + 1
            reset = packets.build_tcp_segment(peer, state.local, sequence, 0, packets.TCP_RST, 0)
            self._get_injector(connection, peer[0])(reset)

    def _bind_socket(self, connection: socket.socket, state: SocketState) -> None:
        socket_options.set_options(connection, state.options)
        if state.initial_sequence is not None:
            tcp_repair.set_initial_sequence(connection, state.initial_sequence, state.local)
        elif state.local[1] or (
            state.local[0] != _ANY_HOST and "IP_BIND_ADDRESS_NO_PORT" in state.options
        ):
            connection.bind(state.local)
        if state.protocol == "udp":
            self._queue_datagrams(connection, state)
        elif state.backlog is not None:
            _restore_buffer_sizes(connection, state)
            connection.listen(state.backlog)

    def _queue_datagrams(self, connection: socket.socket, state: SocketState) -> None:
        with contextlib.ExitStack() as stack:
            host, port = state.local
            if state.datagrams and _is_group_host(host):  # Each socket of the port would get them.
                for earlier in self._udp_sockets[port]:
                    stack.enter_context(socket_control.drop_packets(earlier))
            self._udp_sockets[port].append(connection)
            if "reuse_port" in state.options:
                group = (state.local, state.options.get("SO_BINDTODEVICE"))
                if (index := self._group_sizes[group]) and state.datagrams:
                    stack.enter_context(socket_control.select_group_member(connection, index))
                self._group_sizes[group] += 1
            for sender, payload in state.datagrams:
                host, port = state.local
                if host == _ANY_HOST:
                    host = sender[0] if is_local_host(sender[0], self._address) else self._address
                queued_size = socket_control.get_memory_usage(connection).receive_bytes
                packet = packets.build_udp_datagram(sender, (host, port), payload)
                self._get_injector(connection, sender[0])(packet)
                if socket_control.get_memory_usage(connection).receive_bytes == queued_size:
                    detail = f"the socket {state.local} did not queue a datagram from {sender}"
                    raise OSError(detail)

    def _get_injector(self, connection: socket.socket, source_host: str) -> _Inject:
        is_local = is_local_host(source_host, self._address)
        return functools.partial(inject_local_packet, connection) if is_local else self._inject


def _finish_restore(connection: socket.socket, state: SocketState) -> None:
    if state.backlog is None:
        _restore_buffer_sizes(connection, state)
    socket_options.set_final_options(connection, state.options)
    if state.connection is None and state.peer is not None:
        with contextlib.suppress(BlockingIOError):  # A TCP socket repeats its SYN.
            connection.connect(state.peer)
    if state.pending_error is not None:
        datagrams.set_pending_error(connection, state.pending_error)
    if state.shutdown is not None:
        with contextlib.suppress(OSError):  # ENOTCONN: it takes effect nevertheless.
            connection.shutdown(state.shutdown)
    connection.setblocking(state.blocking)


def _restore_buffer_sizes(connection: socket.socket, state: SocketState) -> None:
    _set_buffer_sizes(connection, *state.buffer_sizes)
    if state.window_clamp:
        connection.setsockopt(socket.SOL_TCP, socket.TCP_WINDOW_CLAMP, state.window_clamp)
    elif state.backlog is not None:
        # Recent kernels derive it from the buffer's size. It would change the window scale.
        connection.setsockopt(socket.SOL_TCP, socket.TCP_WINDOW_CLAMP, 0)
    connection.setsockopt(socket.SOL_SOCKET, SO_BUF_LOCK, state.buffer_locks)


def _set_buffer_sizes(connection: socket.socket, send_size: int, receive_size: int) -> None:
    # The kernel doubles the values.
    connection.setsockopt(socket.SOL_SOCKET, SO_SNDBUFFORCE, send_size // 2)
    connection.setsockopt(socket.SOL_SOCKET, SO_RCVBUFFORCE, receive_size // 2)
