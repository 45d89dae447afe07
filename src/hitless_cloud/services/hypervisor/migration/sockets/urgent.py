"""Finds an urgent byte that its peer has not acknowledged. A checkpoint would make it ordinary.

No socket option shows the send side's urgent pointer. A segment has the flag URG if it begins
before that byte, and either within 64 KiB of it or of the unsent data. So the connection is made
to send an empty segment for each 64 KiB in flight.
"""

import contextlib
import socket
from collections.abc import Callable, Iterable, Iterator, Mapping

from hitless_cloud.linux import libc, packets, socket_control, tcp_repair
from hitless_cloud.linux.packets import Segment
from hitless_cloud.linux.tcp_diag import TableEntry
from hitless_cloud.linux.tcp_repair import MIN_ACK_DISTANCE, TCP_URG, TcpState
from hitless_cloud.services.hypervisor.guest import Guest
from hitless_cloud.services.hypervisor.migration.sockets import checkpoint as sockets
from hitless_cloud.services.hypervisor.migration.sockets.interception import Interceptor
from hitless_cloud.services.hypervisor.migration.sockets.socket_restore import (
    inject_local_packet,
    is_local_host,
)

_MAX_URGENT_OFFSET = 0xFFFE
_MAX_HEADER_BYTES = 120
_BATCH_LENGTH = 128  # Far below the length of the outbound queue.
_MAX_CAPTURE_COUNT = 1024  # A guest's child process can keep sending.
_Inject = Callable[[bytes], None]
_ListSegments = Callable[[], list[Segment]]  # Returns those that the connection has just sent.


def check_urgent_data(
    guest: Guest, interceptor: Interceptor, entries: Iterable[TableEntry], inodes: Mapping[int, int]
) -> None:
    """Raise NotTransferableError if one of the parked guest's connections has such a byte."""
    senders = [
        entry
        for entry in entries
        if entry.has_descriptor and entry.send_size and entry.state is not TcpState.SYN_SENT
    ]
    descriptors = {inode: descriptor for descriptor, inode in inodes.items()}
    senders = [entry for entry in senders if entry.inode in descriptors]  # A child's never move.

    def open_socket(entry: TableEntry) -> socket.socket:
        descriptor = libc.pidfd_getfd(guest.pidfd, descriptors[entry.inode])
        return socket.socket(socket.AF_INET, socket.SOCK_STREAM, socket.IPPROTO_TCP, descriptor)

    undecided = []  # One window probe decides most, and a batch of them shortens the pause.
    for start in range(0, len(senders), _BATCH_LENGTH):
        with interceptor.capture_acks() as (keys, acks):
            for entry in senders[start : start + _BATCH_LENGTH]:
                with open_socket(entry) as connection:
                    if _needs_own_capture(guest, entry, connection):
                        undecided.append(entry)
                    else:
                        keys.add((entry.local, entry.peer))
                        tcp_repair.send_window_probe(connection)
        for (local, _), segment in acks:
            if segment.flags & TCP_URG:
                raise _build_error(local[1])
    for entry in undecided:
        with (
            open_socket(entry) as connection,
            _capture_segments(guest, interceptor, entry, connection) as (inject, list_segments),
        ):
            is_local = is_local_host(entry.peer[0], guest.spec.address)
            if _has_urgent_byte(entry, connection, inject, list_segments, is_local=is_local):
                raise _build_error(entry.local[1])


def _build_error(port: int) -> sockets.NotTransferableError:
    detail = f"a connection of port {port} has an unacknowledged urgent byte"
    return sockets.NotTransferableError(detail)


def _needs_own_capture(guest: Guest, entry: TableEntry, connection: socket.socket) -> bool:
    return (
        entry.state is not TcpState.ESTABLISHED
        or is_local_host(entry.peer[0], guest.spec.address)
        or (
            entry.send_size >= _MAX_URGENT_OFFSET
            and tcp_repair.get_in_flight_size(connection) >= _MAX_URGENT_OFFSET
        )
    )


def _has_urgent_byte(
    entry: TableEntry,
    connection: socket.socket,
    inject: _Inject,
    list_segments: _ListSegments,
    *,
    is_local: bool,
) -> bool:
    def provoke_ack() -> list[Segment]:
        for sequence in (0, 1 << 31):  # One is outside the window.
            fields = (sequence, 0, packets.TCP_ACK, 0xFFFF, b"\0")
            inject(packets.build_tcp_segment(entry.peer, entry.local, *fields))
            if replies := list_segments():
                return replies
        return []

    tcp_repair.send_window_probe(connection)  # It begins before the data in flight.
    segments, size = list_segments(), tcp_repair.get_in_flight_size(connection)
    if not segments or size >= _MAX_URGENT_OFFSET:
        if is_local or not size:  # A local peer has received all data in flight.
            segments += provoke_ack()  # It follows that data.
        else:
            for offset in (*range(0, size, _MAX_URGENT_OFFSET), size):
                with tcp_repair.override_ack_sequence(connection, offset - MIN_ACK_DISTANCE):
                    segments += provoke_ack()
    return any(segment.flags & TCP_URG for segment in segments)


@contextlib.contextmanager
def _capture_segments(
    guest: Guest, interceptor: Interceptor, entry: TableEntry, connection: socket.socket
) -> Iterator[tuple[_Inject, _ListSegments]]:
    if is_local_host(entry.peer[0], guest.spec.address):
        with socket_control.enter_socket_namespace(connection):
            capture = socket.socket(type=socket.SOCK_RAW, proto=socket.IPPROTO_TCP)
        with capture:
            yield (
                lambda packet: inject_local_packet(connection, packet),
                lambda: _receive_local_segments(capture, entry),
            )
        return
    with interceptor.isolate(entry.local, entry.peer) as isolated:

        def take_segments() -> list[Segment]:
            guest.outbound.drain()
            segments, isolated.segments = isolated.segments, []
            return segments

        yield guest.inbound.inject, take_segments


def _receive_local_segments(capture: socket.socket, entry: TableEntry) -> list[Segment]:
    segments = []
    with contextlib.suppress(BlockingIOError):
        for _ in range(_MAX_CAPTURE_COUNT):
            packet = capture.recv(_MAX_HEADER_BYTES, socket.MSG_DONTWAIT)
            if packets.get_tcp_addresses(packet) == (entry.local, entry.peer):
                segments.append(packets.parse_tcp_segment(packet))
    return segments
