"""Reads and refills the receive queue and the pending error of a guest's UDP socket."""

import errno
import select
import socket
import struct
import sys

from hitless.linux import packets, socket_control
from hitless.linux.packets import Address

Datagrams = tuple[tuple[Address, bytes], ...]  # By sender.
_IP_MTU, _UDP_GRO = 14, 104
_MIN_OVERHEAD_BYTES = 256  # The kernel charges a receive buffer at least this much more.
_MAX_OVERHEAD_BYTES = 1024  # And at most this much more than twice the payload.
_CONTROL_BYTES = 1024
# The ICMP type and code that cause each error of a connected socket.
_ICMP_CAUSES = {
    errno.ENOPROTOOPT: (3, 2),
    errno.ECONNREFUSED: (3, 3),
    errno.EMSGSIZE: (3, 4),
    errno.ENETUNREACH: (3, 6),
    errno.EHOSTDOWN: (3, 7),
    errno.ENONET: (3, 8),
    errno.EHOSTUNREACH: (3, 10),
    errno.EPROTO: (12, 0),
}


def read_queue(connection: socket.socket) -> tuple[Datagrams, int]:
    """Return the datagrams, and the pending errno or 0. Only a connected socket may have one."""
    error_code = connection.getsockopt(socket.SOL_SOCKET, socket.SO_ERROR)  # This clears it.
    try:
        return _peek_datagrams(connection), error_code
    finally:
        if error_code:
            set_pending_error(connection, error_code)


def set_pending_error(connection: socket.socket, error_code: int) -> None:
    """Send the connected socket the ICMP message that makes `error_code` its pending error."""
    local, peer = connection.getsockname(), connection.getpeername()
    if error_code in _ICMP_CAUSES:
        cause = bytes(_ICMP_CAUSES[error_code])
        mtu = connection.getsockopt(socket.SOL_IP, _IP_MTU) if error_code == errno.EMSGSIZE else 0
        body = struct.pack("!2xH", mtu) + packets.build_udp_datagram(local, peer, b"")
        message = cause + packets.compute_checksum(cause + body) + body
        socket_control.send_local_packet(connection, socket.IPPROTO_ICMP, message, local[0])
    if not socket_control.poll_events(connection) & select.POLLERR:
        raise OSError(f"cannot make errno {error_code} the pending error of the socket {local}")


def estimate_queue_size(datagrams: Datagrams) -> int:
    """Return an upper bound of the receive buffer that `datagrams` take."""
    return sum(2 * len(payload) + _MAX_OVERHEAD_BYTES for _, payload in datagrams)


def _peek_datagrams(connection: socket.socket) -> Datagrams:
    """Omits what exceeds the buffer: a backlog that the guest did not read (`ReceiveBuffers`)."""
    datagrams: list[tuple[Address, bytes]] = []
    free_size = connection.getsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF)
    flags = socket.MSG_PEEK | socket.MSG_DONTWAIT
    with socket_control.override_option(
        connection, socket.SOL_SOCKET, socket_control.SO_PEEK_OFF, 0
    ):
        while free_size >= 0:
            try:
                payload, messages, _, sender = connection.recvmsg(1 << 16, _CONTROL_BYTES, flags)
            except BlockingIOError:
                break
            datagrams += [(sender, part) for part in _split_payload(payload, messages)]
            free_size -= len(payload) + _MIN_OVERHEAD_BYTES
    return tuple(datagrams)


def _split_payload(payload: bytes, messages: list[tuple[int, int, bytes]]) -> list[bytes]:
    """With UDP_GRO, one read returns several datagrams, and their size as a control message."""
    for level, kind, content in messages:
        if (level, kind) == (socket.SOL_UDP, _UDP_GRO):
            size = int.from_bytes(content, sys.byteorder)
            return [payload[offset : offset + size] for offset in range(0, len(payload), size)]
    return [payload]
