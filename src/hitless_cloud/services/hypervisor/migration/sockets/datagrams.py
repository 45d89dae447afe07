"""Reads and refills the receive queue and the pending error of a guest's UDP socket."""

import errno
import select
import socket
import struct
import sys
from collections.abc import Iterable

from hitless_cloud.linux import packets, socket_control
from hitless_cloud.linux.packets import Address

Datagrams = tuple[tuple[Address, bytes], ...]  # By sender.
_Digests = list[tuple[Address, int | None]]  # The hash of each payload, unless it is empty.
_IP_MTU, _SO_COOKIE, _UDP_GRO = 14, 57, 104
_PEEK_FLAGS = socket.MSG_PEEK | socket.MSG_DONTWAIT
_MAX_REMEMBERED_COUNT = 4096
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
# By socket cookie: the queues in which a peek has returned an empty datagram.
_peeked_queues: dict[bytes, _Digests] = {}


def read_queue(connection: socket.socket) -> tuple[Datagrams | None, int]:
    """Return the datagrams, or None if some may be hidden, and the pending errno or 0.

    Only a connected socket may have an error.
    """
    error_code = connection.getsockopt(socket.SOL_SOCKET, socket.SO_ERROR)  # This clears it.
    try:
        return _add_hidden_datagrams(connection, _peek_datagrams(connection)), error_code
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
    with socket_control.override_option(
        connection, socket.SOL_SOCKET, socket_control.SO_PEEK_OFF, 0
    ):
        while free_size >= 0:
            try:
                payload, messages, _, sender = connection.recvmsg(
                    1 << 16, _CONTROL_BYTES, _PEEK_FLAGS
                )
            except BlockingIOError:
                break
            datagrams += [(sender, part) for part in _split_payload(payload, messages)]
            free_size -= len(payload) + _MIN_OVERHEAD_BYTES
    return tuple(datagrams)


def _add_hidden_datagrams(connection: socket.socket, visible: Datagrams) -> Datagrams | None:
    """A peek with an offset skips each empty datagram that an earlier peek has returned."""
    cookie = connection.getsockopt(socket.SOL_SOCKET, _SO_COOKIE, 8)
    earlier, head = _peeked_queues.get(cookie, []), _peek_head(connection)
    queue = list(visible)
    if head and _compute_digests(head)[0] in earlier:
        if not _is_unread(earlier, _compute_digests(head), _compute_digests(visible)):
            # No later queue begins like this one, so they wait until the guest has read it.
            digests = [(("", 0), None), *earlier, *_compute_digests(visible)]
            _peeked_queues[cookie] = list(dict.fromkeys(digests))
            return None
        for index, (sender, digest) in enumerate(earlier):
            if digest is None:
                queue.insert(index, (sender, b""))
    elif head and not head[0][1] and visible[:1] != head:  # The guest itself has peeked at it.
        queue.insert(0, head[0])
    _peeked_queues.pop(cookie, None)
    if not all(payload for _, payload in queue):
        _peeked_queues[cookie] = _compute_digests(queue)
        if len(_peeked_queues) > _MAX_REMEMBERED_COUNT:
            del _peeked_queues[next(iter(_peeked_queues))]
    return tuple(queue)


def _is_unread(earlier: _Digests, head: _Digests, visible: _Digests) -> bool:
    """Return whether a queue still begins with all of `earlier`."""
    if expected := [item for item in earlier if item[1] is not None]:
        return head == earlier[:1] and visible[: len(expected)] == expected
    return head == earlier[:1] and head != visible[:1]


def _peek_head(connection: socket.socket) -> Datagrams:
    """Return the first datagram, if there is one. Without an offset, none is skipped."""
    option = (socket.SOL_SOCKET, socket_control.SO_PEEK_OFF)
    with socket_control.override_option(connection, *option, -1):
        try:
            payload, messages, _, sender = connection.recvmsg(1 << 16, _CONTROL_BYTES, _PEEK_FLAGS)
        except BlockingIOError:
            return ()
    return ((sender, _split_payload(payload, messages)[0]),)


def _compute_digests(datagrams: Iterable[tuple[Address, bytes]]) -> _Digests:
    return [(sender, hash(payload) if payload else None) for sender, payload in datagrams]


def _split_payload(payload: bytes, messages: list[tuple[int, int, bytes]]) -> list[bytes]:
    """With UDP_GRO, one read returns several datagrams, and their size as a control message."""
    for level, kind, content in messages:
        if (level, kind) == (socket.SOL_UDP, _UDP_GRO):
            size = int.from_bytes(content, sys.byteorder)
            return [payload[offset : offset + size] for offset in range(0, len(payload), size)]
    return [payload]
