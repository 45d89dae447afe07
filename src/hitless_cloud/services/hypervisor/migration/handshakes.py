"""Moves the connections that a guest has not accepted: half-open ones, and its accept queues.

TCP_REPAIR cannot put a socket into a listener's queue, so the destination's kernel receives the
handshake again. It must choose the same initial sequence number. A SYN that replaces a TIME_WAIT
socket gets that socket's next sequence number plus 65,537 (`tcp_timewait_state_process`), so each
connection travels as such a socket, with the packets to replay.

The kernel's timestamp offset cannot be chosen, so the replayed SYN has no timestamp option. A
strict peer would then drop segments; the `Interceptor` therefore removes the option from new SYNs.

To read a connection the hypervisor accepts it. It then replays it on the source too, so that an
abort needs no undo.
"""

import functools
import socket
from collections.abc import Iterable, Sequence

from hitless.linux import packets, tcp_repair
from hitless.linux.packets import Address
from hitless.linux.tcp_diag import TableEntry
from hitless.linux.tcp_repair import Connection, TcpState
from hitless_cloud.services.hypervisor.guest import Guest
from hitless_cloud.services.hypervisor.migration import sockets
from hitless_cloud.services.hypervisor.migration.interception import Interceptor
from hitless_cloud.services.hypervisor.migration.messages import SocketState

MAX_PENDING_COUNT = 256  # Each lengthens the pause.
_PENDING_STATES = (TcpState.SYN_RECV, TcpState.ESTABLISHED, TcpState.CLOSE_WAIT)
# A peer that has ignored this many repeated SYN-ACKs hardly regards itself as connected.
_ABANDONED_HANDSHAKE_RETRIES = 2
_TIME_WAIT_SEQUENCE_STEP = 65_537
_MAX_SEGMENT_BYTES = 8 << 10
_SEGMENTS_PER_BUFFER = 8  # So that the kernel advances its window before a replay exhausts it.


def select_pending(entries: Iterable[TableEntry]) -> list[TableEntry]:
    """Return the connections to move. A SYN flood's are left out once they have been ignored."""
    pending = [
        item for item in entries if not item.has_descriptor and item.state in _PENDING_STATES
    ]
    if len(pending) <= MAX_PENDING_COUNT:
        return pending
    return [item for item in pending if item.retry_count < _ABANDONED_HANDSHAKE_RETRIES]


def read_pending(
    guest: Guest,
    interceptor: Interceptor,
    listeners: Sequence[socket.socket],
    entries: Sequence[TableEntry],
) -> list[SocketState]:
    """Describe `entries` of a parked guest whose inbound packets are held."""
    half_open: list[SocketState] = []
    established = _take_accept_queues(listeners, is_established=True)
    try:
        for entry in entries:
            if entry.state is TcpState.SYN_RECV:
                with interceptor.isolate(entry.local, entry.peer) as isolated:
                    if (reply := isolated.probe()) is None:  # It has expired.
                        continue
                    isolated.send_segment(reply.ack, reply.sequence, packets.TCP_ACK)
                if not (states := _take_accept_queues(listeners, is_established=False)):
                    detail = f"a listener of port {entry.local[1]} defers a connection"
                    raise sockets.NotTransferableError(detail)
                half_open += states
    finally:
        states = half_open + established  # A full accept queue would drop a SYN.
        for state in states:
            with interceptor.isolate(state.local, state.peer or state.local):
                sockets.create_socket(guest, state).close()
                sockets.replay_handshake(guest, listeners, state)
    return states


def _take_accept_queues(
    listeners: Sequence[socket.socket], *, is_established: bool
) -> list[SocketState]:
    """Remove the waiting connections without a packet to their peers, and describe them."""
    states = []
    for listener in listeners:
        buffer_size = listener.getsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF)
        segment_size = min(buffer_size // _SEGMENTS_PER_BUFFER, _MAX_SEGMENT_BYTES)
        for _ in range(tcp_repair.get_accept_queue_length(listener)):
            accepted, peer = listener.accept()
            with accepted:
                local, connection = accepted.getsockname(), tcp_repair.read_connection(accepted)
                tcp_repair.close_without_reset(accepted)
            if connection.peer_ending != "reset":
                replay = _build_replay(local, peer, connection, segment_size)
                # The SYN must follow this socket's last received sequence number: that of its FIN.
                time_wait = sockets.describe_finished_connection(
                    connection.send_sequence - 1 - _TIME_WAIT_SEQUENCE_STEP,
                    connection.receive_sequence - 3,
                    "fin",
                    None,
                )
                replay = replay if is_established else replay[:1]
                states.append(sockets.describe_orphan(local, peer, time_wait, replay))
    return states


def _build_replay(
    local: Address, peer: Address, connection: Connection, segment_size: int
) -> list[bytes]:
    """Return the peer's SYN, its ACK, its data and its FIN."""
    sequence, ack = connection.receive_sequence, connection.send_sequence  # Each follows its SYN.
    scale = connection.window_scales[0] if connection.window_scales else None
    options = packets.build_syn_options(connection.mss, scale, sack=connection.sack)
    build_segment = functools.partial(packets.build_tcp_segment, peer, local)
    window, content = min(connection.send_window >> (scale or 0), 0xFFFF), connection.unread
    replay = [
        build_segment(sequence - 1, 0, packets.TCP_SYN, 0xFFFF, options=options),
        build_segment(sequence, ack, packets.TCP_ACK, window),
    ]
    for offset in range(0, len(content), segment_size):
        payload = content[offset : offset + segment_size]
        replay.append(build_segment(sequence + offset, ack, packets.TCP_ACK, window, payload))
    if connection.peer_ending == "fin":
        flags = packets.TCP_FIN | packets.TCP_ACK
        replay.append(build_segment(sequence + len(content), ack, flags, window))
    return replay
