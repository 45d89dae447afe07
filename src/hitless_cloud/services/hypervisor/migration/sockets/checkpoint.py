"""Reads the sockets of a parked guest, and recreates them for its copy. These functions block."""

import contextlib
import errno
import functools
import itertools
import os
import select
import socket
import stat
import time
from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence
from typing import Literal

from hitless.protocol.guest import (
    MAX_INSTALL_COUNT,
    USERFAULT_DESCRIPTOR,
    ControlKind,
    encode_control,
)
from hitless_cloud.linux import libc, packets, socket_control, tcp_diag, tcp_ecn, tcp_repair
from hitless_cloud.linux.namespaces import enter_network_namespace
from hitless_cloud.linux.packets import Address
from hitless_cloud.linux.process_tree import list_descendants
from hitless_cloud.linux.socket_control import SO_BUF_LOCK, SO_PEEK_OFF, SO_RCVBUFFORCE
from hitless_cloud.linux.tcp_repair import Connection, TcpState
from hitless_cloud.services.hypervisor.guest import Guest
from hitless_cloud.services.hypervisor.launcher import GUEST_INTERFACE, get_user_id
from hitless_cloud.services.hypervisor.migration.protocol.messages import (
    AbortReason,
    MigrationError,
    SocketState,
)
from hitless_cloud.services.hypervisor.migration.sockets import (
    datagrams,
    socket_options,
    socket_restore,
)
from hitless_cloud.services.hypervisor.migration.sockets.socket_restore import (
    is_local_host,
    restore_socket,
)

MAX_SOCKET_COUNT = 2048  # In one thread. Each takes about 0.2 ms of the pause of 350 ms.
MAX_SEGMENT_BYTES = 15_800  # Of a replay. With the kernel's overhead it just fills 16 KiB.
_SO_PEERNAME = 28
_MAX_WINDOW_BYTES = 0xFFFF << 14
_WINDOW_SLACK_BYTES = 256 << 10  # The kernel announces no window below one loopback segment.
_TYPES = {"tcp": socket.SOCK_STREAM, "udp": socket.SOCK_DGRAM}


class NotTransferableError(Exception):
    """The switchover must wait, but may succeed a moment later."""

    reason: AbortReason = "failed"  # If it lasts.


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
        options=dict(socket_restore.ORPHAN_OPTIONS),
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
    guest: Guest,
    inodes: Mapping[int, int],
    orphans: Sequence[socket.socket],
    deadline: float,
    *,
    includes_ecn: bool = False,
) -> list[SocketState]:
    """Return `orphans`, then the sockets of a parked guest by ascending descriptor.

    `inodes` is from `read_socket_inodes`, in the same pause.
    """
    states: list[SocketState] = []
    states_by_inode: dict[int, SocketState] = {}
    unnumbered = ((None, orphan) for orphan in orphans)
    for descriptor, connection in itertools.chain(unnumbered, _open_sockets(guest, inodes)):
        if time.monotonic() > deadline:
            raise TimeoutError(f"the deadline passed after {len(states)} sockets")
        inode = os.fstat(connection.fileno()).st_ino
        if (original := states_by_inode.get(inode)) is not None:
            states.append(_describe_duplicate(descriptor, original))
        else:
            protocol = get_protocol(descriptor, connection)
            states.append(read_socket(descriptor, protocol, connection, includes_ecn=includes_ecn))
            states_by_inode[inode] = states[-1]
    _check_descendants(guest)
    check_local_connections(states, guest.spec.address)
    return states + _describe_local_orphans(states, guest.spec.address)


def _check_descendants(guest: Guest) -> None:
    """Only the sockets of the guest's first process move."""
    if not (pids := list_descendants(guest.pid)):
        return
    shared_links = set(_read_socket_links(guest.pid).values())
    for pid in pids:
        with contextlib.suppress(FileNotFoundError, ProcessLookupError):  # It has exited.
            if not shared_links.issuperset(_read_socket_links(pid).values()):
                raise NotTransferableError("a child process of the guest has its own sockets")


def _describe_local_orphans(states: Sequence[SocketState], guest_address: str) -> list[SocketState]:
    """Describe the closed ends of loopback connections, which no probe reaches.

    Without one, the kernel would answer the open end's next ACK with a RST.
    """
    keys, orphans = {(state.local, state.peer) for state in states}, []
    for state in states:
        connection, peer = state.connection, state.peer
        if connection is None or peer is None or (peer, state.local) in keys:
            continue
        is_half_closed = (connection.peer_ending, connection.local_fin) == ("fin", "none")
        if is_half_closed and is_local_host(peer[0], guest_address):
            send_next = connection.receive_sequence + len(connection.unread) + 1
            orphan = describe_finished_connection(send_next, connection.send_sequence, "none", None)
            orphans.append(describe_orphan(peer, state.local, orphan))
    return orphans


def _describe_duplicate(descriptor: int | None, original: SocketState) -> SocketState:
    fields = (descriptor, original.protocol, False, original.local, None)
    return SocketState(*fields, {}, (0, 0), 0, duplicate_of=original.descriptor)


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


def open_receive_windows(guest: Guest, sizes: Mapping[tuple[Address, Address], int]) -> None:
    """Make room for the last `sizes` bytes of loopback connections, by local and peer address."""
    for descriptor in read_socket_inodes(guest):
        with (
            contextlib.suppress(OSError),  # The guest runs, and may have closed it.
            socket.socket(fileno=libc.pidfd_getfd(guest.pidfd, descriptor)) as connection,
        ):
            local, peer = connection.getsockname(), read_peer(connection)
            if connection.proto == socket.IPPROTO_TCP and peer and (local, peer) in sizes:
                _open_receive_window(connection, local, peer, sizes[local, peer])


def _open_receive_window(
    connection: socket.socket, local: Address, peer: Address, size: int
) -> None:
    """The buffer can stay enlarged, since the peer has closed."""
    size += socket_control.get_memory_usage(connection).receive_bytes
    size = max(size, connection.getsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF) // 2)
    connection.setsockopt(socket.SOL_SOCKET, SO_RCVBUFFORCE, size + _WINDOW_SLACK_BYTES)
    connection.setsockopt(socket.SOL_TCP, socket.TCP_WINDOW_CLAMP, size + _WINDOW_SLACK_BYTES)
    for sequence in (0, 1 << 31):  # One is outside the window, so the socket announces the new one.
        probe = packets.build_tcp_segment(peer, local, sequence, 0, packets.TCP_ACK, 0)
        socket_restore.inject_local_packet(connection, probe)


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
        _set_owner(guest, [connection])
        restore_socket(connection, state, guest.spec.address, guest.inbound.inject)
    except OSError:
        connection.close()
        raise
    return connection


def create_time_wait(guest: Guest, listeners: Sequence[socket.socket], state: SocketState) -> None:
    """Create the socket that `replay_handshake` needs. A dead hypervisor may have begun that."""
    assert state.peer is not None
    assert state.connection is not None
    last = packets.parse_tcp_segment(state.datagrams[-1][1])
    if is_local_handshake(guest, state) and last.flags & (packets.TCP_FIN | packets.TCP_RST):
        # If the client no longer exists, the kernel would answer the listener with a RST.
        send_next = last.sequence + bool(last.flags & packets.TCP_FIN)
        client = describe_finished_connection(send_next, last.ack, "none", None)
        _create_orphan(guest, describe_orphan(state.peer, state.local, client))
    if not _create_orphan(guest, state) and (
        segment := tcp_repair.build_peer_segment(state.connection, state.local, state.peer)
    ):
        _get_injector(guest, listeners, state)(segment)  # Only this last step can be missing.


def _create_orphan(guest: Guest, state: SocketState) -> bool:
    """Return False if a socket with its addresses exists."""
    try:
        create_socket(guest, state).close()
    except OSError as error:
        if error.errno != errno.EADDRNOTAVAIL:
            raise
        return False
    return True


def is_local_handshake(guest: Guest, state: SocketState) -> bool:
    """Return whether `state` is an unaccepted connection that the guest opened to itself."""
    if state.protocol != "tcp" or not state.datagrams or state.peer is None:
        return False
    return is_local_host(state.peer[0], guest.spec.address)


def _get_injector(
    guest: Guest, listeners: Sequence[socket.socket], state: SocketState
) -> Callable[[bytes], None]:
    if is_local_handshake(guest, state):
        return functools.partial(socket_restore.inject_local_packet, listeners[0])
    return guest.inbound.inject


def replay_handshake(
    guest: Guest,
    listeners: Sequence[socket.socket],
    state: SocketState,
    *,
    is_checked: bool = False,
) -> None:
    """Inject the packets of `state`, if it has any. Its TIME_WAIT socket must exist.

    `is_checked` tells that the caller will notice a dropped packet, so less slack is enough.
    """
    if state.protocol != "tcp" or not state.datagrams:
        return
    replay = [packet for _, packet in state.datagrams]
    inject = _get_injector(guest, listeners, state)
    # Full segments take 1.1 times their size. The peer fills the slack before the next migration.
    has_full_segments = max(map(len, replay)) > MAX_SEGMENT_BYTES
    size_ratio = (1.4 if is_checked else 2) if has_full_segments else 4
    required_size = int(sum(map(len, replay)) * size_ratio)
    with admit_connection(listeners, state.local[1]), contextlib.ExitStack() as stack:
        inject(replay[0])  # The listener's own buffer size selects the window scale.
        for listener in listeners:
            if listener.getsockname()[1] == state.local[1]:
                stack.enter_context(_reserve_receive_buffer(listener, required_size))
        for packet in replay[1:]:
            inject(packet)


@contextlib.contextmanager
def admit_connection(listeners: Sequence[socket.socket], port: int) -> Iterator[None]:
    """Make the listeners of `port` queue one more connection, even if it has no data.

    With SO_REUSEPORT the kernel can choose any of them, including one whose queue is full.
    """
    with contextlib.ExitStack() as stack:
        for listener in listeners:
            if listener.getsockname()[1] != port:
                continue
            length = tcp_repair.get_accept_queue_length(listener)
            if length > (backlog := tcp_repair.get_backlog(listener)):
                stack.callback(listener.listen, backlog)
                listener.listen(length)
            if listener.getsockopt(*(deferral := (socket.SOL_TCP, socket.TCP_DEFER_ACCEPT))):
                stack.enter_context(socket_control.override_option(listener, *deferral, 0))
        yield


def _check_replays(guest: Guest, states: Sequence[SocketState]) -> None:
    """Raise OSError unless each replayed connection exists, with all of its data."""
    with enter_network_namespace(guest.network_namespace):
        interface_index = socket.if_nametoindex(GUEST_INTERFACE)
        for state in states:
            if state.protocol != "tcp" or not state.datagrams or state.peer is None:
                continue
            first, last = (packets.parse_tcp_segment(state.datagrams[i][1]) for i in (0, -1))
            if last.flags & packets.TCP_RST:  # No query finds such a connection.
                continue
            has_fin = bool(last.flags & packets.TCP_FIN)
            size = (last.sequence - first.sequence - 1) % 2**32 + len(last.payload) + has_fin
            expected = (TcpState.CLOSE_WAIT if has_fin else TcpState.ESTABLISHED, size)
            if last.flags & packets.TCP_SYN:
                expected = (TcpState.SYN_RECV, 0)
            actual = tcp_diag.get_receive_state(state.local, state.peer, interface_index)
            if actual != expected:
                raise OSError(
                    f"the unaccepted connection from {state.peer} to {state.local} is"
                    f" {actual[0].name} with {actual[1]} bytes, not {expected[0].name}"
                    f" with {expected[1]}"
                )


def is_address_pair_free(guest: Guest, local: Address, peer: Address) -> bool:
    with enter_network_namespace(guest.network_namespace):
        state, _ = tcp_diag.get_receive_state(local, peer, socket.if_nametoindex(GUEST_INTERFACE))
    return state in (TcpState.CLOSE, TcpState.LISTEN)


def _set_owner(guest: Guest, connections: Sequence[socket.socket]) -> None:
    """With SO_REUSEPORT, the guest's later sockets can share a port only with its own user's."""
    user_id = get_user_id(guest.spec.address)
    for connection in connections:
        os.fchown(connection.fileno(), user_id, -1)


@contextlib.contextmanager
def _reserve_receive_buffer(listener: socket.socket, required_size: int) -> Iterator[None]:
    """Give the connections of the block room for all the data that was acknowledged before."""
    size = listener.getsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF)
    if size >= required_size:
        yield
        return
    locks = listener.getsockopt(socket.SOL_SOCKET, SO_BUF_LOCK)
    clamp = listener.getsockopt(socket.SOL_TCP, socket.TCP_WINDOW_CLAMP)
    listener.setsockopt(socket.SOL_SOCKET, SO_RCVBUFFORCE, required_size // 2)
    try:
        yield
    finally:
        listener.setsockopt(socket.SOL_SOCKET, SO_RCVBUFFORCE, size // 2)
        listener.setsockopt(socket.SOL_SOCKET, SO_BUF_LOCK, locks)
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
            connection.setsockopt(socket.SOL_SOCKET, SO_PEEK_OFF, -1)
            connection.setsockopt(socket.SOL_IP, socket_control.IP_TRANSPARENT, 0)


def install_sockets(
    guest: Guest,
    states: Sequence[SocketState],
    later_sockets: contextlib.AbstractContextManager[Mapping[int, int]] | None = None,
) -> None:
    """Recreate `states` in the namespace of an incoming guest, and send them to it.

    `later_sockets` creates further connections once the listeners exist, and yields them by the
    guest's descriptors.
    """
    originals = [
        state
        for state in states
        if state.duplicate_of is None and not is_local_handshake(guest, state)
    ]
    with contextlib.ExitStack() as stack:
        with enter_network_namespace(guest.network_namespace):
            connections = [
                stack.enter_context(
                    socket.socket(type=_TYPES[state.protocol] | socket.SOCK_NONBLOCK)
                )
                for state in originals
            ]
        _set_owner(guest, connections)
        pairs = list(zip(originals, connections, strict=True))
        socket_restore.restore_sockets(
            pairs, guest.spec.address, guest.inbound.inject, has_successors=bool(later_sockets)
        )
        listeners = [connection for state, connection in pairs if state.backlog is not None]
        for state in states:
            if is_local_handshake(guest, state):  # Its client must exist first.
                create_time_wait(guest, listeners, state)
            replay_handshake(guest, listeners, state, is_checked=True)
        _check_replays(guest, states)
        # The others are closed at the end of this block, and then deliver their data as orphans.
        numbers = {state.descriptor: connection.fileno() for state, connection in pairs}
        for state in states:
            if state.duplicate_of is not None:
                numbers[state.descriptor] = numbers[state.duplicate_of]
        descriptors = [pair for pair in numbers.items() if pair[0] is not None]
        descriptors += stack.enter_context(later_sockets).items() if later_sockets else ()
        descriptors.sort()
        for start in range(0, len(descriptors), MAX_INSTALL_COUNT):
            targets, attached = zip(*descriptors[start : start + MAX_INSTALL_COUNT], strict=True)
            socket.send_fds(guest.control, [encode_control(ControlKind.INSTALL, targets)], attached)


def check_socket_count(guest: Guest, max_count: int) -> int:
    """Return the number of a running guest's sockets, unless they cannot move within the pause."""
    if (count := len(read_socket_inodes(guest))) > max_count:
        detail = f"it has {count} sockets, and at most {max_count} can move in one pause"
        raise MigrationError("not_migratable", detail)
    return count


def read_socket_inodes(guest: Guest) -> dict[int, int]:
    """Return the inode of each socket that can move, by ascending descriptor."""
    return list_socket_inodes(guest.pid, sorted(map(int, os.listdir(f"/proc/{guest.pid}/fd"))))


def list_socket_inodes(pid: int, descriptors: Iterable[int]) -> dict[int, int]:
    """Return the inode of each socket among `descriptors` that can move."""
    links = _read_socket_links(pid, (item for item in descriptors if item > USERFAULT_DESCRIPTOR))
    return {descriptor: int(link[len("socket:[") : -1]) for descriptor, link in links.items()}


def _read_socket_links(pid: int, descriptors: Iterable[int] | None = None) -> dict[int, str]:
    """Return, by descriptor, the name of each socket's inode. By default, read all descriptors."""
    directory, links = os.open(f"/proc/{pid}/fd", os.O_RDONLY | os.O_DIRECTORY), {}
    try:
        for name in os.listdir(directory) if descriptors is None else map(str, descriptors):
            try:
                link = os.readlink(name, dir_fd=directory)
            except FileNotFoundError:  # A running guest has closed it.
                continue
            if link.startswith("socket:"):
                links[int(name)] = link
    finally:
        os.close(directory)
    return links


def _iterate_sockets(guest: Guest) -> Iterator[tuple[int, socket.socket]]:
    return _open_sockets(guest, read_socket_inodes(guest))


def _open_sockets(guest: Guest, descriptors: Iterable[int]) -> Iterator[tuple[int, socket.socket]]:
    for descriptor in descriptors:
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


def read_peer(connection: socket.socket) -> Address | None:
    try:  # Unlike getpeername, this works while a connection is opening and after it has ended.
        address = connection.getsockopt(socket.SOL_SOCKET, _SO_PEERNAME, 16)
    except OSError:
        return None
    return socket.inet_ntoa(address[4:8]), int.from_bytes(address[2:4])


def read_socket(
    descriptor: int | None,
    protocol: Literal["tcp", "udp"],
    connection: socket.socket,
    *,
    includes_ecn: bool = False,
) -> SocketState:
    peer, events = read_peer(connection), socket_control.poll_events(connection)
    state = tcp_repair.get_state(connection) if protocol == "tcp" else None
    connecting = state is TcpState.SYN_SENT
    if protocol == "udp" and socket_control.get_memory_usage(connection).send_bytes:
        subject = f"a socket of port {connection.getsockname()[1]}"
        raise NotTransferableError(f"{subject} has an unfinished datagram")
    options = socket_options.read_options(protocol, connection, peer)
    _check_transient_state(connection, state, peer, options, events)
    repair_state, details = None, tcp_repair.ReceiveDetails()
    queue, error_code, direction = datagrams.Datagrams(), 0, None
    if protocol == "udp":
        queue, error_code = _read_datagrams(connection)
    elif peer is not None and not connecting:
        repair_state, details = _read_connection(connection)
        if includes_ecn and state is not TcpState.CLOSE and tcp_ecn.has_ecn(connection):
            options[socket_options.ECN] = b""
    if events & select.POLLRDHUP and (repair_state is None or repair_state.peer_ending == "none"):
        is_complete = protocol == "udp" and events & select.POLLHUP
        direction = socket.SHUT_RDWR if is_complete else socket.SHUT_RD
    get_option = functools.partial(connection.getsockopt, socket.SOL_SOCKET)
    return SocketState(
        descriptor=descriptor,
        protocol=protocol,
        blocking=os.get_blocking(connection.fileno()),
        local=connection.getsockname(),
        peer=peer,
        options=options,
        buffer_sizes=(get_option(socket.SO_SNDBUF), get_option(socket.SO_RCVBUF)),
        buffer_locks=get_option(SO_BUF_LOCK),
        backlog=tcp_repair.get_backlog(connection) if state is TcpState.LISTEN else None,
        connection=repair_state,
        initial_sequence=tcp_repair.get_initial_sequence(connection) if connecting else None,
        datagrams=queue,
        urgent_mark=details.urgent_mark,
        has_fin_before_reset=details.has_fin_before_reset,
        pending_error=error_code or None,
        shutdown=direction,
        window_clamp=connection.getsockopt(socket.SOL_TCP, socket.TCP_WINDOW_CLAMP) if state else 0,
    )


def _check_transient_state(
    connection: socket.socket,
    state: TcpState | None,
    peer: Address | None,
    options: Mapping[str, bytes],
    events: int,
) -> None:
    """Wait for the guest to consume what cannot be read without destroying it."""
    has_error_queue = "SO_TIMESTAMPING" in options or (state is None and "IP_RECVERR" in options)
    is_readable = peer is not None and state in (None, TcpState.CLOSE) and not has_error_queue
    if events & select.POLLERR and not is_readable:
        subject = f"a socket of port {connection.getsockname()[1]}"
        raise NotTransferableError(f"{subject} has an error that the guest has not read")


def _read_datagrams(connection: socket.socket) -> tuple[datagrams.Datagrams, int]:
    queue, error_code = datagrams.read_queue(connection)
    if queue is None:
        subject = f"a socket of port {connection.getsockname()[1]}"
        raise NotTransferableError(f"{subject} may still have empty datagrams to read")
    return queue, error_code


def _read_connection(connection: socket.socket) -> tuple[Connection, tcp_repair.ReceiveDetails]:
    try:
        state, details = tcp_repair.read_connection(connection)
    except tcp_repair.HiddenDataError as error:
        subject = f"a connection of port {connection.getsockname()[1]}"
        raise NotTransferableError(f"{subject} cannot be read: {error}") from None
    if state.peer_ending == "reset" and not tcp_repair.is_error_from_reset(connection, state):
        subject = f"a connection of port {connection.getsockname()[1]}"
        raise NotTransferableError(f"{subject} has failed, and the guest has not read the error")
    return state, details
