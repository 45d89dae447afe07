"""Gives a restored TCP connection ECN, for which TCP_REPAIR has no option.

A socket enables ECN when it sends a SYN that requests it, and keeps that across a disconnection.
"""

import errno
import socket
from pathlib import Path

from hitless_cloud.linux import libc, netlink
from hitless_cloud.linux.namespaces import enter_network_namespace
from hitless_cloud.linux.netlink import ROUTE_HEADER, U32, pack_attribute

_REQUESTING_ADDRESS = ("127.255.0.1", 0)  # Its route requests ECN. Nothing listens on port 0.
_INFO_ECN = 8
_MAX_CLASSIC_SETTING = 2  # Of net.ipv4.tcp_ecn. The higher ones permit AccECN.
_RT_TABLE_LOCAL, _RTPROT_STATIC, _RT_SCOPE_HOST, _RTN_LOCAL = 255, 4, 254, 2
_RTA_DST, _RTA_OIF, _RTA_METRICS, _RTAX_FEATURES, _RTAX_FEATURE_ECN = 1, 4, 8, 12, 1
_LOOPBACK_INDEX = 1


def has_ecn(connection: socket.socket) -> bool:
    return bool(connection.getsockopt(socket.SOL_TCP, socket.TCP_INFO, 6)[5] & _INFO_ECN)


def is_classic_only(namespace: int) -> bool:
    """Return whether the connections of `namespace` can have only the ECN of RFC 3168."""
    with enter_network_namespace(namespace):
        return int(Path("/proc/sys/net/ipv4/tcp_ecn").read_text()) <= _MAX_CLASSIC_SETTING


def add_requesting_route(namespace: int) -> None:
    """Prepare `namespace` for `enable_ecn`. Waits for the kernel's network configuration lock."""
    fields = (32, 0, 0, _RT_TABLE_LOCAL, _RTPROT_STATIC, _RT_SCOPE_HOST, _RTN_LOCAL, 0)
    payload = (
        ROUTE_HEADER.pack(socket.AF_INET, *fields)
        + pack_attribute(_RTA_DST, socket.inet_aton(_REQUESTING_ADDRESS[0]))
        + pack_attribute(_RTA_OIF, U32.pack(_LOOPBACK_INDEX))
        + pack_attribute(_RTA_METRICS, pack_attribute(_RTAX_FEATURES, U32.pack(_RTAX_FEATURE_ECN)))
    )
    with enter_network_namespace(namespace), netlink.Netlink() as connection:
        message = netlink.Message(netlink.RTM_NEWROUTE, netlink.NLM_F_CREATE, payload)
        connection.execute(message, tolerated_codes=[errno.EEXIST])


def enable_ecn(connection: socket.socket) -> None:
    """Call on a new non-blocking socket, before it is restored."""
    connection.connect_ex(_REQUESTING_ADDRESS)
    unspecified_address = bytes(16)
    result = libc.library.connect(connection.fileno(), unspecified_address, 16)
    libc.check_result(result, "connect(AF_UNSPEC)")
    connection.getsockopt(socket.SOL_SOCKET, socket.SO_ERROR)  # Clears the refusal.
