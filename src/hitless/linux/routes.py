"""IPv4 routing tables, policy rules and a VXLAN device whose routes name the tunnel endpoints."""

import errno
import fcntl
import os
import socket
import struct
from collections.abc import Iterator, Mapping
from typing import NamedTuple

from hitless.linux.netlink import (
    IFF_UP,
    IFLA_IFNAME,
    IFLA_MTU,
    LINK_HEADER,
    NLA_F_NESTED,
    NLM_F_CREATE,
    NLM_F_EXCL,
    NLM_F_REPLACE,
    ROUTE_HEADER,
    RTM_DELROUTE,
    RTM_GETROUTE,
    RTM_NEWLINK,
    RTM_NEWROUTE,
    U32,
    Message,
    Netlink,
    pack_attribute,
    parse_attributes,
)

DEFAULT_DESTINATION = "0.0.0.0/0"

_RTM_NEWNEIGH, _RTM_NEWRULE = 28, 32
_RTA_DST, _RTA_OIF, _RTA_GATEWAY, _RTA_MULTIPATH, _RTA_ENCAP_TYPE, _RTA_ENCAP = 1, 4, 5, 9, 21, 22
_RTN_UNICAST, _RTN_BLACKHOLE = 1, 6
_RTPROT_STATIC, _RT_SCOPE_NOWHERE = 4, 255
_RTNH_F_ONLINK, _RTM_F_CLONED = 0x4, 0x200
_LWTUNNEL_ENCAP_IP, _LWTUNNEL_IP_ID, _LWTUNNEL_IP_DST, _LWTUNNEL_IP_SRC = 2, 1, 2, 3
_FRA_SRC, _FRA_IIFNAME, _FRA_PRIORITY, _FRA_FLOW, _FR_ACT_TO_TBL = 2, 3, 6, 11, 1
_IFLA_ADDRESS, _IFLA_LINKINFO, _IFLA_INFO_KIND, _IFLA_INFO_DATA = 1, 18, 1, 2
_IFLA_VXLAN_LEARNING, _IFLA_VXLAN_PORT, _IFLA_VXLAN_COLLECT_METADATA = 7, 15, 25
_NDA_DST, _NDA_LLADDR, _NUD_PERMANENT = 1, 2, 0x80
_NEXT_HOP_HEADER = struct.Struct("=HBBi")  # rtnexthop: length, flags, weight - 1, index.
_NEIGHBOUR_HEADER = struct.Struct("=BxxxiHBB")  # ndmsg: family, index, state, flags, type.
_INTERFACE_REQUEST = struct.Struct("=16si20x")  # ifreq with an integer.
_SIOCGIFFLAGS, _SIOCGIFINDEX = 0x8913, 0x8933
_IFA_CACHEINFO = 6
_VNI = 1


class NextHop(NamedTuple):
    interface_index: int
    gateway: str = ""
    tunnel_destination: str = ""


# From a CIDR to its sorted next hops. A destination without next hops is a blackhole.
Routes = Mapping[str, tuple[NextHop, ...]]
_Route = tuple[str, tuple[NextHop, ...]]


def find_active_interface(netlink: Netlink, name: str) -> int | None:
    """Return the index of `name` if it exists and is up. Unlike RTM_GETLINK, this takes no RTNL."""
    request = _INTERFACE_REQUEST.pack(name.encode(), 0)
    try:
        flags, index = (
            _INTERFACE_REQUEST.unpack(fcntl.ioctl(netlink.socket, command, request))[1]
            for command in (_SIOCGIFFLAGS, _SIOCGIFINDEX)
        )
    except OSError as error:
        if error.errno != errno.ENODEV:
            raise
        return None
    return int(index) if flags & IFF_UP else None


class RouteTable:
    def __init__(self, netlink: Netlink, table_id: int, tunnel_source: str) -> None:
        self._netlink = netlink
        self._table_id = table_id
        self._tunnel_source = tunnel_source
        self._parsed: dict[bytes, _Route | None] = {}

    def read(self) -> dict[str, tuple[NextHop, ...]]:
        request = ROUTE_HEADER.pack(socket.AF_INET, 0, 0, 0, 0, 0, 0, 0, 0)
        # Parsing costs more than the dump, and few routes change between two reads.
        self._parsed = {
            payload: self._parsed.get(payload) or self._parse_route(payload)
            for payload in self._netlink.dump(RTM_GETROUTE, request)
        }
        return dict(filter(None, self._parsed.values()))

    def replace(self, routes: Routes) -> None:
        """Add or replace `routes`, each atomically.

        A route whose interface is gone or down is skipped, as the kernel would have removed it.
        """
        messages = [self._build_route(*route) for route in routes.items()]
        execute_tolerating(self._netlink, messages, errno.ENODEV, errno.ENETDOWN)

    def delete(self, destinations: list[str]) -> None:
        messages = [
            Message(RTM_DELROUTE, 0, self._pack_destination(destination, _RT_SCOPE_NOWHERE, 0))
            for destination in destinations
        ]
        execute_tolerating(self._netlink, messages, errno.ESRCH)

    def _parse_route(self, payload: bytes) -> _Route | None:
        _, prefix_length, _, _, table_id, _, _, _, flags = ROUTE_HEADER.unpack_from(payload)
        if table_id != self._table_id or flags & _RTM_F_CLONED:
            return None
        attributes = parse_attributes(payload, ROUTE_HEADER.size)
        address = socket.inet_ntoa(attributes.get(_RTA_DST, bytes(4)))
        return f"{address}/{prefix_length}", tuple(sorted(_parse_next_hops(attributes)))

    def _pack_destination(self, destination: str, scope: int, route_type: int) -> bytes:
        address, prefix_length = destination.split("/")
        fields = (int(prefix_length), 0, 0, self._table_id, _RTPROT_STATIC, scope, route_type, 0)
        header = ROUTE_HEADER.pack(socket.AF_INET, *fields)
        return header + pack_attribute(_RTA_DST, socket.inet_aton(address))

    def _build_route(self, destination: str, next_hops: tuple[NextHop, ...]) -> Message:
        route_type = _RTN_UNICAST if next_hops else _RTN_BLACKHOLE
        payload = self._pack_destination(destination, 0, route_type)
        if next_hops:
            payload += pack_attribute(_RTA_MULTIPATH, b"".join(map(self._pack_next_hop, next_hops)))
        return Message(RTM_NEWROUTE, NLM_F_CREATE | NLM_F_REPLACE, payload)

    def _pack_next_hop(self, next_hop: NextHop) -> bytes:
        flags, attributes = 0, b""
        if next_hop.gateway:
            flags = _RTNH_F_ONLINK
            attributes += pack_attribute(_RTA_GATEWAY, socket.inet_aton(next_hop.gateway))
        if next_hop.tunnel_destination:
            tunnel = (
                pack_attribute(_LWTUNNEL_IP_ID, _VNI.to_bytes(8))
                + pack_attribute(_LWTUNNEL_IP_DST, socket.inet_aton(next_hop.tunnel_destination))
                + pack_attribute(_LWTUNNEL_IP_SRC, socket.inet_aton(self._tunnel_source))
            )
            attributes += pack_attribute(_RTA_ENCAP_TYPE, struct.pack("=H", _LWTUNNEL_ENCAP_IP))
            attributes += pack_attribute(_RTA_ENCAP | NLA_F_NESTED, tunnel)
        length = _NEXT_HOP_HEADER.size + len(attributes)
        return _NEXT_HOP_HEADER.pack(length, flags, 0, next_hop.interface_index) + attributes


def _parse_next_hops(attributes: dict[int, bytes]) -> Iterator[NextHop]:
    if _RTA_OIF in attributes:
        yield _parse_next_hop(U32.unpack(attributes[_RTA_OIF])[0], attributes)
    remaining = attributes.get(_RTA_MULTIPATH, b"")
    while remaining:
        length, _, _, index = _NEXT_HOP_HEADER.unpack_from(remaining)
        yield _parse_next_hop(index, parse_attributes(remaining[:length], _NEXT_HOP_HEADER.size))
        remaining = remaining[length:]


def _parse_next_hop(interface_index: int, attributes: dict[int, bytes]) -> NextHop:
    gateway = attributes.get(_RTA_GATEWAY)
    tunnel = parse_attributes(attributes.get(_RTA_ENCAP, b"")).get(_LWTUNNEL_IP_DST)
    return NextHop(
        interface_index,
        socket.inet_ntoa(gateway) if gateway else "",
        socket.inet_ntoa(tunnel) if tunnel else "",
    )


def ensure_policy_rule(
    netlink: Netlink,
    priority: int,
    table_id: int,
    *,
    interface: str = "",
    source: str = "",
    realm: int = 0,
) -> None:
    """Look up packets that arrive on `interface`, or come from the CIDR `source`, in `table_id`."""
    attributes, source_length = pack_attribute(_FRA_PRIORITY, U32.pack(priority)), "0"
    if interface:
        attributes += pack_attribute(_FRA_IIFNAME, interface.encode() + b"\0")
    if source:
        address, source_length = source.split("/")
        attributes += pack_attribute(_FRA_SRC, socket.inet_aton(address))
    if realm:
        attributes += pack_attribute(_FRA_FLOW, U32.pack(realm))
    # fib_rule_hdr has the layout of rtmsg, with the action in the type field.
    fields = (0, int(source_length), 0, table_id, 0, 0, _FR_ACT_TO_TBL, 0)
    payload = ROUTE_HEADER.pack(socket.AF_INET, *fields) + attributes
    message = Message(_RTM_NEWRULE, NLM_F_CREATE | NLM_F_EXCL, payload)
    execute_tolerating(netlink, [message], errno.EEXIST)


def ensure_vxlan_device(netlink: Netlink, name: str, mac: bytes, mtu: int, port: int) -> int:
    """Create the device `name` in external mode unless it exists, and return its index."""
    options = (
        pack_attribute(_IFLA_VXLAN_COLLECT_METADATA, b"\1")
        + pack_attribute(_IFLA_VXLAN_LEARNING, b"\0")
        + pack_attribute(_IFLA_VXLAN_PORT, port.to_bytes(2))
    )
    kind = pack_attribute(_IFLA_INFO_KIND, b"vxlan") + pack_attribute(_IFLA_INFO_DATA, options)
    payload = (
        LINK_HEADER.pack(0, 0, 0, IFF_UP, IFF_UP)
        + pack_attribute(IFLA_IFNAME, name.encode() + b"\0")
        + pack_attribute(_IFLA_ADDRESS, mac)
        + pack_attribute(IFLA_MTU, U32.pack(mtu))
        + pack_attribute(_IFLA_LINKINFO, kind)
    )
    message = Message(RTM_NEWLINK, NLM_F_CREATE | NLM_F_EXCL, payload)
    execute_tolerating(netlink, [message], errno.EEXIST)
    return socket.if_nametoindex(name)


def set_permanent_neighbour(netlink: Netlink, index: int, address: str, mac: bytes) -> None:
    payload = (
        _NEIGHBOUR_HEADER.pack(socket.AF_INET, index, _NUD_PERMANENT, 0, 0)
        + pack_attribute(_NDA_DST, socket.inet_aton(address))
        + pack_attribute(_NDA_LLADDR, mac)
    )
    netlink.execute(Message(_RTM_NEWNEIGH, NLM_F_CREATE | NLM_F_REPLACE, payload))


def limit_address_lifetime(message: Message, lifetime_s: int) -> Message:
    """Make the kernel remove the address of an RTM_NEWADDR `message` after `lifetime_s`."""
    lifetimes = pack_attribute(_IFA_CACHEINFO, struct.pack("=II8x", lifetime_s, lifetime_s))
    return message._replace(payload=message.payload + lifetimes)


def execute_tolerating(netlink: Netlink, messages: list[Message], *tolerated_codes: int) -> None:
    for message, code in zip(messages, netlink.execute_batch(messages), strict=True):
        if code not in (0, *tolerated_codes):
            raise OSError(code, f"netlink message type {message.kind}: {os.strerror(code)}")
