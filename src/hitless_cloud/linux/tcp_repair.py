"""Reads a TCP connection's state with TCP_REPAIR, and recreates it in another network namespace.

No packet may reach either socket meanwhile. Nothing that the original sends after its state was
read may reach the peer, which would then acknowledge data that the copy has not sent.
"""

import contextlib
import enum
import errno
import fcntl
import functools
import select
import socket
import struct
from collections.abc import Callable, Iterator
from typing import Literal, NamedTuple

import msgspec

from hitless_cloud.linux import packets, socket_control
from hitless_cloud.linux.packets import Address

_TCP_REPAIR = 19
_TCP_REPAIR_QUEUE = 20
_TCP_QUEUE_SEQ = 21
_TCP_REPAIR_OPTIONS = 22
_TCP_TIMESTAMP = 24
_TCP_REPAIR_WINDOW = 29
_TCP_INQ = 36
TCP_URG = 0x20  # With an urgent pointer of 0, Linux marks the segment's first byte.
MIN_ACK_DISTANCE = 1 << 14  # The largest unit of a scaled window.
_FORCED_REUSE = 2  # SO_REUSEADDR in repair mode.
_REPAIR_ON, _REPAIR_OFF_WITH_PROBE, _REPAIR_OFF_WITHOUT_PROBE = 1, 0, -1
_NO_QUEUE, _RECEIVE_QUEUE, _SEND_QUEUE = range(3)
_SIOCINQ, _SIOCOUTQ, _SIOCOUTQNSD = 0x541B, 0x5411, 0x894B
_INFO_TIMESTAMPS, _INFO_SACK, _INFO_WINDOW_SCALE = 1, 2, 4
_OPTION_MSS, _OPTION_WINDOW_SCALE, _OPTION_SACK, _OPTION_TIMESTAMP = 2, 3, 4, 8
_WINDOW = struct.Struct("=5I")  # snd_wl1, snd_wnd, max_window, rcv_wnd, rcv_wup.
_U32 = struct.Struct("=I")
_MAX_USER_MSS = 32767
_ATTEMPT_COUNTS = struct.Struct(
    "=2xBB136xI"
)  # In tcp_info: retransmits, probes, segments received.
_MIN_TIMEOUT_ATTEMPT_COUNT = 8  # The default timeout is 924 s, and an interval at most 120 s.


class TcpState(enum.IntEnum):
    ESTABLISHED = 1
    SYN_SENT = 2
    SYN_RECV = 3
    FIN_WAIT1 = 4
    FIN_WAIT2 = 5
    TIME_WAIT = 6
    CLOSE = 7
    CLOSE_WAIT = 8
    LAST_ACK = 9
    LISTEN = 10
    CLOSING = 11


class Connection(msgspec.Struct, frozen=True, forbid_unknown_fields=True, array_like=True):
    send_sequence: int  # Of the first byte of `unacknowledged`.
    unacknowledged: bytes
    unsent: bytes
    local_fin: Literal["none", "unsent", "sent", "acknowledged"]
    receive_sequence: int  # Of the first byte of `unread`.
    unread: bytes
    peer_ending: Literal["none", "fin", "reset"]
    ack_pending: bool
    send_window: int
    max_send_window: int
    receive_window: int  # From the end of `unread`.
    mss: int
    window_scales: tuple[int, int] | None  # Send, receive.
    sack: bool
    timestamp: int | None


class UrgentMark(NamedTuple):
    offset: int  # Of the urgent byte in `Connection.unread`.
    is_read: bool  # With MSG_OOB. It stays in the queue.


class ReceiveDetails(NamedTuple):
    """What the format of `Connection` cannot express."""

    urgent_mark: UrgentMark | None = None
    has_fin_before_reset: bool = False


class HiddenDataError(OSError):
    """A receive queue can be read only by consuming the data before its urgent byte."""

    def __init__(self, offset: int) -> None:
        super().__init__(f"before Linux 6.10, its urgent byte at {offset=} hides the rest")
        self.offset = offset


class Options(NamedTuple):
    window_scales: tuple[int, int] | None  # Send, receive.
    sack: bool
    timestamps: bool


def parse_options(information: bytes) -> Options:
    """Return what the handshake negotiated, from a struct tcp_info."""
    flags, scales = information[5:7]
    window_scales = (scales & 0xF, scales >> 4) if flags & _INFO_WINDOW_SCALE else None
    return Options(window_scales, bool(flags & _INFO_SACK), bool(flags & _INFO_TIMESTAMPS))


def advance_timestamp(timestamp: int) -> int:
    """Return a later value for a copy's clock. TCP_TIMESTAMP uses the lowest bit as a flag."""
    return ((timestamp | 1) + 1) % 2**32


def get_state(connection: socket.socket) -> TcpState:
    return TcpState(connection.getsockopt(socket.SOL_TCP, socket.TCP_INFO, 1)[0])


def get_backlog(listener: socket.socket) -> int:
    return int(_U32.unpack_from(listener.getsockopt(socket.SOL_TCP, socket.TCP_INFO, 32), 28)[0])


def get_accept_queue_length(listener: socket.socket) -> int:
    return int(_U32.unpack_from(listener.getsockopt(socket.SOL_TCP, socket.TCP_INFO, 32), 24)[0])


def close_without_reset(connection: socket.socket) -> None:
    """Close `connection`. With its last reference it ends, and sends nothing to its peer."""
    _set_option(connection, _TCP_REPAIR, _REPAIR_ON)
    connection.close()


def read_connection(connection: socket.socket) -> tuple[Connection, ReceiveDetails]:
    """Return the state of a socket that is or was connected, and leave it unchanged."""
    with _enter_repair_mode(connection):
        return _read_repair_state(connection)


def consume_connection(connection: socket.socket) -> tuple[Connection, ReceiveDetails]:
    """Like `read_connection` for a socket that is closed next. This may consume its data."""
    try:
        return read_connection(connection)
    except HiddenDataError as error:
        head = connection.recv(error.offset, socket.MSG_DONTWAIT)
    state, details = read_connection(connection)
    sequence = (state.receive_sequence - len(head)) % 2**32
    state = msgspec.structs.replace(state, receive_sequence=sequence, unread=head + state.unread)
    mark = details.urgent_mark and details.urgent_mark._replace(offset=len(head))
    return state, details._replace(urgent_mark=mark)


def has_opened(state: Connection) -> bool:
    """Return False for a `connect` that failed: no peer has offered it a window."""
    return state.max_send_window > 0 or not is_closed(state)


def is_closed(state: Connection) -> bool:
    """Return whether `state` is that of a socket in the state CLOSE."""
    is_finished = state.peer_ending == "fin" and state.local_fin == "acknowledged"
    return is_finished or state.peer_ending == "reset"


def is_error_from_reset(connection: socket.socket, state: Connection) -> bool:
    """Return whether a RST caused the pending error, and no timeout or ICMP message can have.

    Reading the error would clear it, and nothing can give a socket ETIMEDOUT in a short time.
    """
    information = connection.getsockopt(socket.SOL_TCP, socket.TCP_INFO, _ATTEMPT_COUNTS.size)
    retransmit_count, probe_count, received_count = _ATTEMPT_COUNTS.unpack(information)
    if not has_opened(state):
        return bool(received_count)
    if connection.getsockopt(socket.SOL_TCP, socket.TCP_USER_TIMEOUT):
        return not retransmit_count and not probe_count and state.send_window > 0
    max_probe_count = connection.getsockopt(socket.SOL_TCP, socket.TCP_KEEPCNT)
    attempt_count = max(retransmit_count, probe_count)
    return bool(probe_count < max_probe_count and attempt_count < _MIN_TIMEOUT_ATTEMPT_COUNT)


def get_initial_sequence(connection: socket.socket) -> int:
    """Return the sequence number of the SYN of a socket in SYN_SENT."""
    with _enter_repair_mode(connection):
        _set_option(connection, _TCP_REPAIR_QUEUE, _SEND_QUEUE)
        return (_get_number(connection, _TCP_QUEUE_SEQ) - 1) % 2**32


def get_unacknowledged_sequence(connection: socket.socket) -> int:
    """Return the sequence number of the first byte that the peer has not acknowledged."""
    with _enter_repair_mode(connection):
        _set_option(connection, _TCP_REPAIR_QUEUE, _SEND_QUEUE)
        send_end = _get_number(connection, _TCP_QUEUE_SEQ)
    return (send_end - _get_queue_size(connection, _SIOCOUTQ)) % 2**32


def get_in_flight_size(connection: socket.socket) -> int:
    return _get_queue_size(connection, _SIOCOUTQ) - _get_queue_size(connection, _SIOCOUTQNSD)


def send_window_probe(connection: socket.socket) -> None:
    """Send an empty segment that precedes the unacknowledged data, if the state is ESTABLISHED."""
    with _enter_repair_mode(connection, exit_mode=_REPAIR_OFF_WITH_PROBE):
        pass


@contextlib.contextmanager
def override_ack_sequence(connection: socket.socket, offset: int) -> Iterator[None]:
    """Make the block's ACKs begin `offset` bytes after the first unacknowledged one.

    The kernel sends them at the end of the peer's window, if that is at least `MIN_ACK_DISTANCE`
    before the unsent data. `offset` may be negative. The ACKs must not reach the peer.
    """

    def replace_send_window(size: int, max_size: int) -> tuple[int, int]:
        option = connection.getsockopt(socket.SOL_TCP, _TCP_REPAIR_WINDOW, _WINDOW.size)
        update_sequence, old_size, old_max_size, *receive_fields = _WINDOW.unpack(option)
        option = _WINDOW.pack(update_sequence, size, max(size, max_size), *receive_fields)
        connection.setsockopt(socket.SOL_TCP, _TCP_REPAIR_WINDOW, option)
        return old_size, old_max_size

    with _enter_repair_mode(connection):
        original = replace_send_window(offset % 2**32, 0)
        try:
            yield
        finally:
            replace_send_window(*original)


def set_initial_sequence(connection: socket.socket, sequence: int, local: Address) -> None:
    """Make the next `connect` repeat an earlier SYN. A peer may refuse a different one."""
    with _enter_repair_mode(connection):
        _set_option(connection, _TCP_REPAIR_QUEUE, _SEND_QUEUE)
        _set_number(connection, _TCP_QUEUE_SEQ, sequence)
        connection.bind(local)  # Connections to other peers can have the same port.


def cancel_repair(connection: socket.socket) -> None:
    """Make a socket usable after a process died inside `read_connection`."""
    if connection.getsockopt(socket.SOL_TCP, _TCP_REPAIR):
        is_inline = connection.getsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR)
        if is_inline != _FORCED_REUSE:  # See `_read_receive_queue`.
            connection.setsockopt(socket.SOL_SOCKET, socket.SO_OOBINLINE, is_inline)
            if _get_peek_offset(connection) is not None:
                connection.setsockopt(socket.SOL_SOCKET, socket_control.SO_PEEK_OFF, -1)
        _leave_repair_mode(connection, reuse=1)


def restore_refused_connection(
    connection: socket.socket,
    state: Connection,
    local: Address,
    peer: Address,
    inject: Callable[[bytes], None],
) -> None:
    """Repeat a `connect` that failed. No listener of a local `peer` may exist yet."""
    set_initial_sequence(connection, 1, local)
    connection.setsockopt(socket.SOL_IP, socket.IP_TTL, 1)  # The first router drops the SYN.
    connection.connect_ex(peer)
    connection.setsockopt(socket.SOL_IP, socket.IP_TTL, -1)
    inject(packets.build_tcp_segment(peer, local, 0, 2, packets.TCP_RST | packets.TCP_ACK, 0))
    if state.peer_ending != "reset":  # The guest has read the error.
        connection.getsockopt(socket.SOL_SOCKET, socket.SO_ERROR)


def restore_connection(
    connection: socket.socket,
    state: Connection,
    local: Address,
    peer: Address,
    inject: Callable[[bytes], None],
    urgent_mark: UrgentMark | None,
) -> None:
    """Give a new socket `state`. It sends no data before `resume_connection`, which must follow.

    Its buffers must have room for the queues until then. `inject` is as for that function.
    """
    _set_option(connection, _TCP_REPAIR, _REPAIR_ON)
    for queue, sequence in (
        (_SEND_QUEUE, state.send_sequence),
        (_RECEIVE_QUEUE, state.receive_sequence),
    ):
        _set_option(connection, _TCP_REPAIR_QUEUE, queue)
        _set_number(connection, _TCP_QUEUE_SEQ, sequence)
    # The option below sets only the upper limit: segments would keep the default of 536 bytes.
    _set_option(connection, socket.TCP_MAXSEG, min(state.mss, _MAX_USER_MSS))
    connection.bind(local)
    connection.connect(peer)
    _restore_options(connection, state)
    start = 0
    if urgent_mark is not None:
        _restore_urgent_byte(connection, state, local, peer, inject, urgent_mark)
        start = urgent_mark.offset + 1
    _fill_queue(connection, state.unread[start:])
    _set_windows(connection, state, len(state.unread), state.receive_window)

    _set_option(connection, _TCP_REPAIR_QUEUE, _SEND_QUEUE)
    _fill_queue(connection, state.unacknowledged)
    if state.local_fin in ("sent", "acknowledged"):
        connection.shutdown(socket.SHUT_WR)
    _leave_repair_mode(connection, reuse=0)


def _restore_urgent_byte(
    connection: socket.socket,
    state: Connection,
    local: Address,
    peer: Address,
    inject: Callable[[bytes], None],
    mark: UrgentMark,
) -> None:
    """Fill the receive queue up to and with that byte. Only a segment can set the mark."""
    _fill_queue(connection, state.unread[: mark.offset])
    _set_windows(connection, state, mark.offset, 1)
    _set_option(connection, socket.TCP_QUICKACK, 0)  # The ACK must cover the whole queue.
    sequence, flags = state.receive_sequence + mark.offset, packets.TCP_ACK | TCP_URG
    payload = state.unread[mark.offset : mark.offset + 1]
    inject(packets.build_tcp_segment(peer, local, sequence, state.send_sequence, flags, 0, payload))
    if not _has_urgent_byte(connection):
        raise OSError(f"the connection from {peer} to {local} did not take its urgent byte")
    if mark.is_read:
        connection.recv(1, socket.MSG_OOB)


def _set_windows(
    connection: socket.socket, state: Connection, unread_size: int, receive_window: int
) -> None:
    receive_end = (state.receive_sequence + unread_size) % 2**32
    # snd_wl1 precedes every future segment, so the peer's next window update always counts.
    window = ((receive_end - 1) % 2**32, state.send_window, state.max_send_window)
    window_option = _WINDOW.pack(*window, receive_window, receive_end)
    connection.setsockopt(socket.SOL_TCP, _TCP_REPAIR_WINDOW, window_option)


def resume_connection(
    connection: socket.socket,
    state: Connection,
    local: Address,
    peer: Address,
    inject: Callable[[bytes], None],
    has_fin_before_reset: bool,
) -> None:
    """`inject` passes a packet to the socket's namespace, and returns once it is processed."""
    _fill_queue(connection, state.unsent)
    if state.local_fin == "unsent":
        connection.shutdown(socket.SHUT_WR)
    if has_fin_before_reset:
        sequence = state.receive_sequence + len(state.unread)
        for offset, flag in enumerate((packets.TCP_FIN, packets.TCP_RST)):
            fields = (sequence + offset, state.send_sequence, flag | packets.TCP_ACK, 0xFFFF)
            inject(packets.build_tcp_segment(peer, local, *fields))
    elif (segment := build_peer_segment(state, local, peer)) is not None:
        inject(segment)


def build_peer_segment(state: Connection, local: Address, peer: Address) -> bytes | None:
    """Return a segment that repeats what the peer did and TCP_REPAIR cannot express."""
    sequence = state.receive_sequence + len(state.unread)
    flags = {"none": 0, "fin": packets.TCP_FIN, "reset": packets.TCP_RST}[state.peer_ending]
    fin_acknowledged = state.local_fin == "acknowledged"
    if not flags and state.ack_pending:
        sequence -= 1  # A keepalive probe, to which the socket replies with the delayed ACK.
    elif not flags and not fin_acknowledged:
        return None
    window = state.send_window >> (state.window_scales[0] if state.window_scales else 0)
    ack = state.send_sequence + fin_acknowledged
    return packets.build_tcp_segment(
        peer, local, sequence, ack, flags | packets.TCP_ACK, min(window, 0xFFFF)
    )


def _read_repair_state(connection: socket.socket) -> tuple[Connection, ReceiveDetails]:
    information = connection.getsockopt(socket.SOL_TCP, socket.TCP_INFO, 8)
    state, options = TcpState(information[0]), parse_options(information)
    peer_ending = _get_peer_ending(connection, state)

    _set_option(connection, _TCP_REPAIR_QUEUE, _RECEIVE_QUEUE)
    receive_next = _get_number(connection, _TCP_QUEUE_SEQ)
    unread, urgent_mark = _read_receive_queue(connection)
    has_fin_before_reset = peer_ending == "reset" and _has_received_fin(connection, len(unread))
    receive_end = receive_next - (peer_ending == "fin" or has_fin_before_reset)

    # Both sizes count a FIN. The kernel marks data as sent while the send queue is selected, so
    # they are read first.
    closed = state is TcpState.CLOSE
    queued_size = 0 if closed else _get_queue_size(connection, _SIOCOUTQ)
    unsent_size = 0 if closed else _get_queue_size(connection, _SIOCOUTQNSD)
    local_fin: Literal["none", "unsent", "sent", "acknowledged"] = "none"
    if state not in (TcpState.ESTABLISHED, TcpState.CLOSE_WAIT) and peer_ending != "reset":
        local_fin = "unsent" if unsent_size else "sent" if queued_size else "acknowledged"
        queued_size, unsent_size = max(queued_size - 1, 0), max(unsent_size - 1, 0)
    _set_option(connection, _TCP_REPAIR_QUEUE, _SEND_QUEUE)
    send_end = _get_number(connection, _TCP_QUEUE_SEQ) - (local_fin != "none")
    queued = _peek_queue(connection, queued_size)
    _set_option(connection, _TCP_REPAIR_QUEUE, _NO_QUEUE)

    window_option = connection.getsockopt(socket.SOL_TCP, _TCP_REPAIR_WINDOW, _WINDOW.size)
    _, send_window, max_send_window, receive_window, window_start = _WINDOW.unpack(window_option)
    used_window = (receive_next - window_start) % 2**32
    timestamp = advance_timestamp(_get_number(connection, _TCP_TIMESTAMP))
    repair_state = Connection(
        send_sequence=(send_end - queued_size) % 2**32,
        unacknowledged=queued[: queued_size - unsent_size],
        unsent=queued[queued_size - unsent_size :],
        local_fin=local_fin,
        receive_sequence=(receive_end - len(unread)) % 2**32,
        unread=unread,
        peer_ending=peer_ending,
        ack_pending=used_window > 0,
        send_window=send_window,
        max_send_window=max(max_send_window, send_window),
        receive_window=max(receive_window - used_window, 0) + (peer_ending != "none"),
        mss=connection.getsockopt(socket.SOL_TCP, socket.TCP_MAXSEG),
        window_scales=options.window_scales,
        sack=options.sack,
        timestamp=timestamp if options.timestamps else None,
    )
    return repair_state, ReceiveDetails(urgent_mark, has_fin_before_reset)


def _read_receive_queue(connection: socket.socket) -> tuple[bytes, UrgentMark | None]:
    """A read ends at an urgent byte, and so does SIOCINQ without SO_OOBINLINE."""
    if not socket_control.get_memory_usage(connection).receive_bytes:
        return b"", None
    override = functools.partial(socket_control.override_option, connection, socket.SOL_SOCKET)
    # Leaving repair mode overwrites SO_REUSEADDR, so it can keep this value for `cancel_repair`.
    is_inline = connection.getsockopt(socket.SOL_SOCKET, socket.SO_OOBINLINE)
    connection.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, is_inline)
    with override(socket.SO_OOBINLINE, 0):
        offset = _get_queue_size(connection, _SIOCINQ)
        is_read = not _has_urgent_byte(connection)
    with override(socket.SO_OOBINLINE, 1), contextlib.ExitStack() as stack:
        size = _get_queue_size(connection, _SIOCINQ)
        peek_offset = _get_peek_offset(connection)
        if 0 < offset < size and peek_offset is None:
            raise HiddenDataError(offset)
        if 0 < offset < size or peek_offset not in (None, -1):
            stack.enter_context(override(socket_control.SO_PEEK_OFF, 0))
        content = _peek_queue(connection, offset) + _peek_queue(connection, size - offset)
    return content, UrgentMark(offset, is_read) if offset < size else None


def _has_urgent_byte(connection: socket.socket) -> bool:
    try:
        connection.recv(1, socket.MSG_OOB | socket.MSG_PEEK | socket.MSG_DONTWAIT)
    except OSError as error:
        return error.errno != errno.EINVAL
    return True


def _get_peek_offset(connection: socket.socket) -> int | None:
    """Return None before Linux 6.10, whose TCP lacks the option."""
    with contextlib.suppress(OSError):
        return connection.getsockopt(socket.SOL_SOCKET, socket_control.SO_PEEK_OFF)
    return None


def _has_received_fin(connection: socket.socket, unread_size: int) -> bool:
    """TCP_INQ counts a FIN. A read of the send queue returns it, and keeps the pending error."""
    _set_option(connection, _TCP_REPAIR_QUEUE, _SEND_QUEUE)
    with socket_control.override_option(connection, socket.SOL_TCP, _TCP_INQ, 1):
        flags = socket.MSG_PEEK | socket.MSG_DONTWAIT
        messages = connection.recvmsg(1, socket.CMSG_SPACE(_U32.size), flags)[1]
    return (socket.SOL_TCP, _TCP_INQ, _U32.pack(unread_size + 1)) in messages


def _get_peer_ending(connection: socket.socket, state: TcpState) -> Literal["none", "fin", "reset"]:
    if state is TcpState.CLOSE:
        return "reset" if socket_control.poll_events(connection) & select.POLLERR else "fin"
    return "fin" if state in (TcpState.CLOSE_WAIT, TcpState.LAST_ACK, TcpState.CLOSING) else "none"


def _restore_options(connection: socket.socket, state: Connection) -> None:
    options = [_OPTION_MSS, state.mss]
    if state.window_scales is not None:
        options += [_OPTION_WINDOW_SCALE, state.window_scales[0] | state.window_scales[1] << 16]
    if state.sack:
        options += [_OPTION_SACK, 0]
    if state.timestamp is not None:
        options += [_OPTION_TIMESTAMP, 0]
        _set_number(connection, _TCP_TIMESTAMP, state.timestamp)
    packed = struct.pack(f"={len(options)}I", *options)
    connection.setsockopt(socket.SOL_TCP, _TCP_REPAIR_OPTIONS, packed)


def _peek_queue(connection: socket.socket, size: int) -> bytes:
    if size == 0:
        return b""
    # The send queue can begin with the acknowledged part of a segment.
    content = connection.recv(size + (64 << 10), socket.MSG_PEEK | socket.MSG_DONTWAIT)
    if len(content) < size:
        raise OSError(f"read {len(content)} bytes of a TCP queue of {size} bytes")
    return content[-size:]


def _fill_queue(connection: socket.socket, content: bytes) -> None:
    remaining = memoryview(content)
    while remaining:
        remaining = remaining[connection.send(remaining, socket.MSG_DONTWAIT) :]


@contextlib.contextmanager
def _enter_repair_mode(
    connection: socket.socket, exit_mode: int = _REPAIR_OFF_WITHOUT_PROBE
) -> Iterator[None]:
    reuse = connection.getsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR)
    _set_option(connection, _TCP_REPAIR, _REPAIR_ON)
    try:
        yield
    finally:
        _leave_repair_mode(connection, reuse, exit_mode)


def _leave_repair_mode(
    connection: socket.socket, reuse: int, exit_mode: int = _REPAIR_OFF_WITHOUT_PROBE
) -> None:
    _set_option(connection, _TCP_REPAIR_QUEUE, _NO_QUEUE)
    _set_option(connection, _TCP_REPAIR, exit_mode)
    connection.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, reuse)  # Repair mode cleared it.


def _get_queue_size(connection: socket.socket, request: int) -> int:
    return int(_U32.unpack(fcntl.ioctl(connection, request, bytes(4)))[0])


def _get_number(connection: socket.socket, name: int) -> int:
    return connection.getsockopt(socket.SOL_TCP, name) % 2**32


def _set_number(connection: socket.socket, name: int, value: int) -> None:
    connection.setsockopt(socket.SOL_TCP, name, _U32.pack(value))


def _set_option(connection: socket.socket, name: int, value: int) -> None:
    connection.setsockopt(socket.SOL_TCP, name, value)
