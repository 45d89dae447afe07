"""Gives a descriptor to a connection that the guest closed while its peer was not reading.

TCP_REPAIR needs a descriptor, and such an orphan can keep its unsent data for minutes. So the
hypervisor stands in for the peer on the guest's interface, receives the data, resets the orphan,
and builds a socket in the same state. The peer sees none of this, and the guest keeps running.
"""

import asyncio
import socket
import struct
from collections.abc import Callable

from hitless.cloud.hypervisor.guest import Guest
from hitless.cloud.hypervisor.migration.messages import SocketState
from hitless.cloud.hypervisor.migration.sockets import restore_socket
from hitless.linux import packets, tcp_diag, tcp_repair
from hitless.linux.namespaces import enter_network_namespace
from hitless.linux.packets import Address, Segment
from hitless.linux.tcp_repair import Connection, TcpState

_RECEIVE_TIMEOUT_S = 5.0
_SEND_MSS = struct.Struct("=16xI")  # In tcp_info.
_TIMESTAMP_OPTION_BYTES = 12


class OrphanReader:
    def __init__(self, guest: Guest, local: Address, peer: Address) -> None:
        self._guest = guest
        self._local = local
        self._peer = peer
        self._segments: asyncio.Queue[Segment] = asyncio.Queue()

    async def replace_orphan(self, relay_inbound: Callable[[bytes], None]) -> socket.socket | None:
        """Return the new socket, or None if the orphan is gone or still has data in flight.

        The connection is lost if this is cancelled. Other packets go to `relay_inbound` meanwhile.
        """
        guest = self._guest

        def filter_inbound(packet: bytes) -> None:
            if packets.parse_tcp_segment(packet, self._peer, self._local) is None:
                relay_inbound(packet)

        if self._get_stalled_queue() is None:
            return None
        guest.outbound.drain()
        guest.inbound.divert(filter_inbound)
        guest.outbound.divert(self._filter_outbound)
        try:
            async with asyncio.timeout(_RECEIVE_TIMEOUT_S):
                connection = await self._receive_connection()
            return None if connection is None else self._create_socket(connection)
        finally:
            guest.inbound.divert(relay_inbound)
            guest.outbound.release()

    def _filter_outbound(self, packet: bytes) -> None:
        if (segment := packets.parse_tcp_segment(packet, self._local, self._peer)) is None:
            self._guest.outbound.inject(packet)
        else:
            self._segments.put_nowait(segment)

    def _get_stalled_queue(self) -> tcp_diag.SendQueue | None:
        with enter_network_namespace(self._guest.network_namespace):
            queue = tcp_diag.get_orphan_queue(self._local, self._peer)
        return queue if queue is not None and queue.unsent_size == queue.size > 0 else None

    def _send_segment(self, sequence: int, ack: int, flags: int, payload: bytes = b"") -> None:
        fields = (sequence, ack, flags, 0xFFFF, payload)
        self._guest.inbound.inject(packets.build_tcp_segment(self._peer, self._local, *fields))

    async def _receive_connection(self) -> Connection | None:
        # The reply to data outside the window reveals both sequence numbers and the clock.
        self._send_segment(0, 0, packets.TCP_ACK, b"\0")
        self._guest.outbound.drain()
        if (queue := self._get_stalled_queue()) is None or self._segments.qsize() != 1:
            return None
        first = segment = self._segments.get_nowait()
        content = bytearray()
        finished = False
        while not finished:
            if self._segments.empty():
                self._send_segment(first.ack, first.sequence + len(content), packets.TCP_ACK)
            segment = await self._segments.get()
            if segment.sequence == (first.sequence + len(content)) % 2**32:
                content += segment.payload
                finished = bool(segment.flags & packets.TCP_FIN)
        self._send_segment(first.ack, 0, packets.TCP_RST)
        self._guest.outbound.drain()

        options = tcp_repair.parse_options(queue.information)
        peer_fin = queue.information[0] != TcpState.FIN_WAIT1
        mss = _SEND_MSS.unpack_from(queue.information)[0]
        return Connection(
            send_sequence=first.sequence,
            unacknowledged=b"",
            unsent=bytes(content),
            local_fin="unsent",
            receive_sequence=(first.ack - peer_fin) % 2**32,
            unread=b"",
            peer_ending="fin" if peer_fin else "none",
            ack_pending=False,
            send_window=0,  # The first window probe corrects it.
            max_send_window=0xFFFF,
            receive_window=(first.window << (options.window_scales or (0, 0))[1]) + peer_fin,
            mss=mss + _TIMESTAMP_OPTION_BYTES * options.timestamps,
            window_scales=options.window_scales,
            sack=options.sack,
            timestamp=tcp_repair.advance_timestamp(segment.timestamp)
            if options.timestamps
            else None,
        )

    def _create_socket(self, connection: Connection) -> socket.socket:
        with enter_network_namespace(self._guest.network_namespace):
            replacement = socket.socket(type=socket.SOCK_STREAM | socket.SOCK_NONBLOCK)
        buffer_size = len(connection.unsent) + (64 << 10)
        state = SocketState(
            descriptor=None,
            protocol="tcp",
            blocking=False,
            local=self._local,
            peer=self._peer,
            options={},
            buffer_sizes=(buffer_size, buffer_size),
            buffer_locks=0,
            connection=connection,
        )
        restore_socket(replacement, state, self._local[0], self._guest.inbound.inject)
        return replacement
