"""Describes TCP sockets that have no descriptor, from /proc and sock_diag."""

import socket
import struct
from pathlib import Path
from typing import NamedTuple

from hitless.linux import netlink
from hitless.linux.packets import Address
from hitless.linux.tcp_repair import TcpState

_NETLINK_SOCK_DIAG = 4
_SOCK_DIAG_BY_FAMILY = 20
_INET_DIAG_INFO = 2
# nlmsghdr, then inet_diag_req_v2 without its ports and addresses.
_REQUEST_HEADER = struct.Struct("=IHHII BBBxI")
_SOCKET_ID = struct.Struct("!HH4s12x4s12x4xq")  # Ports, addresses, any interface, any cookie.
_REPLY = struct.Struct("=4xH10x xB2x48x8xI4xI")  # Message type; state, send queue size, inode.
_UNSENT_SIZE = struct.Struct("=144xI")  # In tcp_info.


class TableEntry(NamedTuple):
    local: Address
    peer: Address
    state: TcpState
    queued_size: int  # Both directions.
    retry_count: int
    has_descriptor: bool


class SendQueue(NamedTuple):
    size: int  # Both sizes count a FIN.
    unsent_size: int
    information: bytes  # struct tcp_info.


def list_sockets(pid: int) -> list[TableEntry]:
    """Return the IPv4 TCP sockets of the namespace of `pid`. Walks the whole machine's table."""
    entries = []
    for line in Path(f"/proc/{pid}/net/tcp").read_text().splitlines()[1:]:
        _, local, peer, state, queues, _, retries, _, _, inode, *_ = line.split()
        queued_size = sum(int(size, 16) for size in queues.split(":"))
        details = (TcpState(int(state, 16)), queued_size, int(retries, 16), inode != "0")
        entries.append(TableEntry(_parse_address(local), _parse_address(peer), *details))
    return entries


def count_sockets(pid: int) -> int:
    """Return the number of listeners and connections, without the half-open and TIME_WAIT ones."""
    statistics = Path(f"/proc/{pid}/net/sockstat").read_text()
    return int(statistics.partition("TCP: inuse")[2].split()[0])


def get_orphan_queue(local: Address, peer: Address) -> SendQueue | None:
    """Return the send queue of a closed connection in the caller's namespace, if it exists."""
    addresses = (socket.inet_aton(local[0]), socket.inet_aton(peer[0]))
    request_size = _REQUEST_HEADER.size + _SOCKET_ID.size
    header = (request_size, _SOCK_DIAG_BY_FAMILY, netlink.NLM_F_REQUEST, 0, 0)
    query = (socket.AF_INET, socket.IPPROTO_TCP, 1 << _INET_DIAG_INFO - 1, 2**32 - 1)
    with socket.socket(socket.AF_NETLINK, socket.SOCK_RAW, _NETLINK_SOCK_DIAG) as connection:
        socket_id = _SOCKET_ID.pack(local[1], peer[1], *addresses, -1)
        connection.send(_REQUEST_HEADER.pack(*header, *query) + socket_id)
        reply = connection.recv(1 << 16)
    kind, state, size, inode = _REPLY.unpack_from(reply)
    closed_states = (TcpState.FIN_WAIT1, TcpState.CLOSING, TcpState.LAST_ACK)
    if kind != _SOCK_DIAG_BY_FAMILY or inode or state not in closed_states:
        return None
    information = netlink.parse_attributes(reply, _REPLY.size)[_INET_DIAG_INFO]
    return SendQueue(size, _UNSENT_SIZE.unpack_from(information)[0], information)


def _parse_address(text: str) -> Address:
    host, _, port = text.partition(":")
    return socket.inet_ntoa(struct.pack("=I", int(host, 16))), int(port, 16)
