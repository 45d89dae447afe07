"""Describes TCP sockets through sock_diag, which needs no descriptor of theirs."""

import collections
import os
import socket
import struct
from typing import NamedTuple

from hitless_cloud.linux import netlink
from hitless_cloud.linux.namespaces import enter_network_namespace
from hitless_cloud.linux.packets import Address
from hitless_cloud.linux.tcp_repair import TcpState

_NETLINK_SOCK_DIAG = 4
_SOCK_DIAG_BY_FAMILY = 20
_SO_BINDTOIFINDEX = 62
_INET_DIAG_INFO, _INET_DIAG_MD5SIG = 2, 18
_MESSAGE_HEADER = struct.Struct("=IH H8x")  # nlmsghdr: size, type, flags.
_QUERY = struct.Struct("=BBBxI")  # inet_diag_req_v2: family, protocol, extensions, states.
_SOCKET_ID = struct.Struct("!HH4s12x4s12xIq")  # Ports, addresses, interface, any cookie.
_REPLY = struct.Struct("=xBxB48s4xII4xI")  # State, retries, socket ID, both queues' sizes, inode.
_SEND_STATE = struct.Struct("=144xI80xI")  # In tcp_info: unsent bytes, send window.
_LISTED_STATES = sum(1 << state for state in {*TcpState} - {TcpState.TIME_WAIT})
_QUEUED_STATES = (TcpState.ESTABLISHED, TcpState.CLOSE_WAIT)
_UNKNOWN_HOST = "0.0.0.0"
CLOSING_STATES = (TcpState.FIN_WAIT1, TcpState.CLOSING, TcpState.LAST_ACK)


class TableEntry(NamedTuple):
    local: Address
    peer: Address
    state: TcpState
    queued_size: int  # Both directions.
    retry_count: int
    has_descriptor: bool
    send_size: int = 0  # Unacknowledged or unsent.
    inode: int = 0


class SendQueue(NamedTuple):
    size: int  # Both sizes count a FIN.
    unsent_size: int
    window: int
    information: bytes  # struct tcp_info.


def list_sockets(pid: int, *, includes_idle: bool = True) -> list[TableEntry]:
    """Return the IPv4 connections in the namespace of `pid`, except those in TIME_WAIT.

    One that was reset in an accept queue has the state CLOSE, and only its local port is known.
    An idle one is established, and has a descriptor and empty queues.
    The kernel walks the whole machine's table.
    """
    query = _QUERY.pack(socket.AF_INET, socket.IPPROTO_TCP, 0, _LISTED_STATES)
    with open(f"/proc/{pid}/ns/net") as namespace, enter_network_namespace(namespace.fileno()):
        connection = netlink.Netlink(_NETLINK_SOCK_DIAG)
    with connection:
        replies = connection.dump(_SOCK_DIAG_BY_FAMILY, query + bytes(_SOCKET_ID.size))
    entries, reset_counts = [], collections.Counter[int]()
    for reply in replies:
        state, retry_count, socket_id, *sizes, inode = _REPLY.unpack_from(reply)
        if not includes_idle and inode and state == TcpState.ESTABLISHED and not any(sizes):
            continue
        local_port, peer_port, local, peer, _, _ = _SOCKET_ID.unpack(socket_id)
        addresses = (socket.inet_ntoa(local), local_port), (socket.inet_ntoa(peer), peer_port)
        if state == TcpState.LISTEN:
            reset_counts[local_port] += sizes[0]  # The length of its accept queue.
            continue
        reset_counts[local_port] -= not inode and state in _QUEUED_STATES
        fields = (TcpState(state), sum(sizes), retry_count, inode != 0, sizes[1], inode)
        entries.append(TableEntry(addresses[0], addresses[1], *fields))
    for port in reset_counts.elements():
        addresses = (_UNKNOWN_HOST, port), (_UNKNOWN_HOST, 0)
        entries.append(TableEntry(*addresses, TcpState.CLOSE, 0, 0, False))
    return entries


def get_orphan_queue(local: Address, peer: Address, interface_index: int) -> SendQueue | None:
    """Return the send queue of a closed connection in the caller's namespace, if it exists."""
    if (reply := _query_socket(local, peer, interface_index)) is None:
        return None
    state, _, _, _, size, inode = _REPLY.unpack_from(reply)
    if inode or state not in CLOSING_STATES:
        return None
    attributes = netlink.parse_attributes(reply, _REPLY.size)
    unsent_size, window = _SEND_STATE.unpack_from(attributes[_INET_DIAG_INFO])
    return SendQueue(size, unsent_size, window, attributes[_INET_DIAG_INFO])


def get_receive_state(local: Address, peer: Address, interface_index: int) -> tuple[TcpState, int]:
    """Return the state and the unread size, with a FIN, of a connection in the caller's namespace.

    If it does not exist, the state is CLOSE, or LISTEN for the listener of `local`.
    """
    if (reply := _query_socket(local, peer, interface_index)) is None:
        return TcpState.CLOSE, 0
    state, _, _, unread_size, _, _ = _REPLY.unpack_from(reply)
    return TcpState(state), unread_size


def read_md5_keys(connection: socket.socket, peer: Address | None) -> bytes:
    """Return the tcp_diag_md5sig array of a listener or connection in the caller's namespace."""
    if peer is not None:
        interface_index = connection.getsockopt(socket.SOL_SOCKET, _SO_BINDTOIFINDEX)
        replies = [_query_socket(connection.getsockname(), peer, interface_index)]
    else:  # A lookup by address would return any member of a SO_REUSEPORT group.
        with netlink.Netlink(_NETLINK_SOCK_DIAG) as diagnostics:
            query = _build_query(1 << TcpState.LISTEN) + bytes(_SOCKET_ID.size)
            replies = [*diagnostics.dump(_SOCK_DIAG_BY_FAMILY, query)]
    inode = os.fstat(connection.fileno()).st_ino
    for reply in filter(None, replies):
        if _REPLY.unpack_from(reply)[-1] == inode:
            return netlink.parse_attributes(reply, _REPLY.size).get(_INET_DIAG_MD5SIG, b"")
    return b""


def _build_query(states: int) -> bytes:
    return _QUERY.pack(socket.AF_INET, socket.IPPROTO_TCP, 1 << _INET_DIAG_INFO - 1, states)


def _query_socket(local: Address, peer: Address, interface_index: int) -> bytes | None:
    """A socket with SO_BINDTODEVICE is found only by its `interface_index`."""
    addresses = (socket.inet_aton(local[0]), socket.inet_aton(peer[0]))
    query = _build_query(2**32 - 1) + _SOCKET_ID.pack(
        local[1], peer[1], *addresses, socket.htonl(interface_index), -1
    )
    header = (_MESSAGE_HEADER.size + len(query), _SOCK_DIAG_BY_FAMILY, netlink.NLM_F_REQUEST)
    with socket.socket(socket.AF_NETLINK, socket.SOCK_RAW, _NETLINK_SOCK_DIAG) as connection:
        connection.send(_MESSAGE_HEADER.pack(*header) + query)
        reply = connection.recv(1 << 16)
    if _MESSAGE_HEADER.unpack_from(reply)[1] != _SOCK_DIAG_BY_FAMILY:
        return None
    return reply[_MESSAGE_HEADER.size :]
