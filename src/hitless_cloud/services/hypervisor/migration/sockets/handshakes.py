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

import contextlib
import functools
import itertools
import logging
import socket
from collections.abc import Container, Iterable, Sequence

from hitless.rpc.channel import close_descriptors
from hitless_cloud.linux import packets, tcp_repair
from hitless_cloud.linux.accept_ring import AcceptRing
from hitless_cloud.linux.packets import Address
from hitless_cloud.linux.tcp_diag import TableEntry
from hitless_cloud.linux.tcp_repair import Connection, ReceiveDetails, TcpState
from hitless_cloud.services.hypervisor.guest import Guest
from hitless_cloud.services.hypervisor.guests import GuestTable
from hitless_cloud.services.hypervisor.migration.protocol.messages import SocketState
from hitless_cloud.services.hypervisor.migration.sockets import checkpoint as sockets
from hitless_cloud.services.hypervisor.migration.sockets import socket_options
from hitless_cloud.services.hypervisor.migration.sockets.interception import Interceptor
from hitless_cloud.services.hypervisor.migration.sockets.rebuild_log import (
    ConnectionKey,
    Rebuild,
    RebuildLog,
)
from hitless_cloud.services.hypervisor.migration.sockets.socket_restore import (
    is_local_host,
)

MAX_PENDING_COUNT = 256  # Each lengthens the pause.
_PENDING_STATES = (TcpState.SYN_RECV, TcpState.ESTABLISHED, TcpState.CLOSE_WAIT, TcpState.CLOSE)
# A peer that has ignored this many repeated SYN-ACKs hardly regards itself as connected.
_ABANDONED_HANDSHAKE_RETRIES = 2
_TIME_WAIT_SEQUENCE_STEP = 65_537
_SEGMENTS_PER_BUFFER = 8  # So that the kernel advances its window before a replay exhausts it.
_log = logging.getLogger(__name__)


def select_pending(entries: Iterable[TableEntry]) -> list[TableEntry]:
    """Return the connections to move. A SYN flood's are left out once they have been ignored."""
    pending = [
        item for item in entries if not item.has_descriptor and item.state in _PENDING_STATES
    ]
    if len(pending) <= MAX_PENDING_COUNT:
        return pending
    return [item for item in pending if item.retry_count < _ABANDONED_HANDSHAKE_RETRIES]


def find_busy_local_connection(
    entries: Sequence[TableEntry], guest_address: str, earlier_keys: Container[object]
) -> TableEntry | None:
    """Return an unaccepted connection of the guest to itself that cannot move yet.

    Nothing holds a local client's packets, so it must have none to send during the replay. Only
    those of `earlier_keys` move: the guest soon accepts most of the others.
    """
    sending_keys = {item[:2] for item in entries if item.queued_size}
    for entry in select_pending(entries):
        if is_local_host(entry.peer[0], guest_address) and (
            entry.state is TcpState.SYN_RECV
            or (entry.peer, entry.local) in sending_keys
            or entry[:2] not in earlier_keys
        ):
            return entry
    return None


@functools.cache
def get_pending_limit() -> int:
    """Return how many connections can move. Without io_uring, a crash would reset one."""
    try:
        AcceptRing().close()
    except OSError as error:
        _log.warning("a migration must wait until its guest accepts each connection: %s", error)
        return 0
    return MAX_PENDING_COUNT


class Handshakes:
    """Of a parked guest whose inbound packets are held."""

    def __init__(
        self, table: GuestTable, guest: Guest, interceptor: Interceptor, log: RebuildLog
    ) -> None:
        self._table = table
        self._guest = guest
        self._interceptor = interceptor
        self._log = log
        self._ring: AcceptRing | None = None

    def read_pending(
        self, listeners: Sequence[socket.socket], entries: Sequence[TableEntry]
    ) -> list[SocketState]:
        """Describe the accept queues and the half-open `entries`, and close `listeners`.

        This also rebuilds the connections that a dead hypervisor had taken.
        """
        try:
            _check_listeners(listeners, entries)
            self._log.reserve_space(entries)
            self._open_ring()
            self._take_accept_queues(listeners)
            for entry in entries:
                if entry.state is TcpState.SYN_RECV:
                    self._take_half_open(listeners, entry)
        finally:
            with contextlib.ExitStack() as stack:
                stack.callback(self._close_ring)
                for listener in listeners:
                    stack.enter_context(listener)
                states = self._rebuild_connections(listeners)
        return states

    def _open_ring(self) -> None:
        guest = self._guest
        if (holder := find_accept_ring(guest)) is not None:
            guest.migration_descriptors.remove(holder)
        try:
            self._ring = AcceptRing(holder)
        except OSError as error:
            _log.warning("a crash can reset an unaccepted connection: %s", error)
            close_descriptors([] if holder is None else [holder])
            return
        guest.migration_descriptors.append(self._ring.holder)
        self._table.store(guest)
        if (accepted := self._ring.open_connection()) is not None:
            self._take_connection(accepted)

    def _close_ring(self) -> None:
        if self._ring is not None:
            self._guest.migration_descriptors.remove(self._ring.holder)
            self._table.store(self._guest)
            self._ring.close()
            self._ring = None

    def _take_half_open(self, listeners: Sequence[socket.socket], entry: TableEntry) -> None:
        key = entry.local, entry.peer
        with self._interceptor.isolate(*key) as isolated:
            if (reply := isolated.probe()) is None:  # It has expired.
                return
            self._log.add_entry(key, Rebuild(is_half_open=True))
            with sockets.admit_connection(listeners, entry.local[1]):
                isolated.send_segment(reply.ack, reply.sequence, packets.TCP_ACK)
        self._take_accept_queues(listeners)
        if self._log.unfinished[key].state is None:
            detail = f"a listener of port {entry.local[1]} did not complete a handshake"
            raise sockets.NotTransferableError(detail)

    def _take_accept_queues(self, listeners: Sequence[socket.socket]) -> None:
        for listener in listeners:
            for _ in range(tcp_repair.get_accept_queue_length(listener)):
                if self._ring is not None:
                    self._ring.accept_connection(listener)
                accepted = self._ring.open_connection() if self._ring else listener.accept()[0]
                if accepted is not None:
                    self._take_connection(accepted)

    def _take_connection(self, accepted: socket.socket) -> None:
        """Log the connection, and remove it without a packet to its peer."""
        with accepted:
            local, peer = accepted.getsockname(), sockets.read_peer(accepted)
            connection, details = tcp_repair.consume_connection(accepted)
            if peer is not None and not self._is_superseded(connection, (local, peer)):
                buffer_size = accepted.getsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF)
                segment_size = min(buffer_size // _SEGMENTS_PER_BUFFER, sockets.MAX_SEGMENT_BYTES)
                replay = _build_replay(local, peer, connection, segment_size, details)
                if self._log.unfinished.get((local, peer), Rebuild()).is_half_open:
                    del replay[1:]
                # The SYN must follow this socket's last received sequence number: that of its FIN.
                time_wait = sockets.describe_finished_connection(
                    connection.send_sequence - 1 - _TIME_WAIT_SEQUENCE_STEP,
                    connection.receive_sequence - 3,
                    "fin",
                    None,
                )
                state = sockets.describe_orphan(local, peer, time_wait, replay)
                self._log.add_entry((local, peer), Rebuild(state=state))
            tcp_repair.close_without_reset(accepted)
        if self._ring is not None:
            self._ring.discard_connection()

    def _is_superseded(self, connection: Connection, key: ConnectionKey) -> bool:
        """Return whether a later connection has the addresses of one that was reset."""
        return connection.peer_ending == "reset" and (
            key in self._log.unfinished or not sockets.is_address_pair_free(self._guest, *key)
        )

    def _rebuild_connections(self, listeners: Sequence[socket.socket]) -> list[SocketState]:
        guest, states = self._guest, []
        taken = {key: item for key, item in self._log.unfinished.items() if item.orphan is None}
        # A full accept queue would drop a SYN.
        for key in sorted(taken, key=lambda key: not taken[key].is_half_open):
            if (state := taken[key].state) is not None and state.connection is not None:
                with self._interceptor.isolate(*key):
                    sockets.create_time_wait(guest, listeners, state)
                    sockets.replay_handshake(guest, listeners, state)
                states.append(state)
            self._log.add_entry(key, None)
        return states


def _check_listeners(listeners: Sequence[socket.socket], entries: Sequence[TableEntry]) -> None:
    ports = {entry.local[1] for entry in entries}
    for listener in listeners:
        if (port := listener.getsockname()[1]) in ports and socket_options.is_filtering(listener):
            detail = f"a connection of port {port}, which has keys or a filter, is not accepted"
            raise sockets.NotTransferableError(detail)


def find_accept_ring(guest: Guest) -> int | None:
    """Return its holder. The other descriptors of a process guest's migration are sockets."""
    descriptors = guest.migration_descriptors
    return next((item for item in descriptors[-1:] if not sockets.is_socket(item)), None)


def _build_replay(
    local: Address,
    peer: Address,
    connection: Connection,
    segment_size: int,
    details: ReceiveDetails,
) -> list[bytes]:
    """Return the peer's SYN, its ACK, its data, its FIN and its RST."""
    sequence, ack = connection.receive_sequence, connection.send_sequence  # Each follows its SYN.
    scale = connection.window_scales[0] if connection.window_scales else None
    options = packets.build_syn_options(connection.mss, scale, sack=connection.sack)
    build_segment = functools.partial(packets.build_tcp_segment, peer, local)
    window, content = min(connection.send_window >> (scale or 0), 0xFFFF), connection.unread
    replay = [
        build_segment(sequence - 1, 0, packets.TCP_SYN, 0xFFFF, options=options),
        build_segment(sequence, ack, packets.TCP_ACK, window),
    ]
    urgent_offsets = [details.urgent_mark.offset] if details.urgent_mark else []
    offsets = sorted({*range(0, len(content), segment_size), *urgent_offsets, len(content)})
    for start, end in itertools.pairwise(offsets):
        flags = packets.TCP_ACK | tcp_repair.TCP_URG * (start in urgent_offsets)
        replay.append(build_segment(sequence + start, ack, flags, window, content[start:end]))
    endings = [packets.TCP_FIN] * (connection.peer_ending == "fin" or details.has_fin_before_reset)
    endings += [packets.TCP_RST] * (connection.peer_ending == "reset")
    for offset, flag in enumerate(endings, len(content)):
        replay.append(build_segment(sequence + offset, ack, flag | packets.TCP_ACK, window))
    return replay
