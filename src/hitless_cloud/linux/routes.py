"""IPv4 policy rules, and routing tables whose routes can name a tunnel endpoint."""

import errno
import os
import socket
import struct
import zlib
from collections.abc import Iterator, Mapping
from typing import NamedTuple

from hitless_cloud.linux.netlink import (
    NLA_F_NESTED,
    NLM_F_CREATE,
    NLM_F_EXCL,
    NLM_F_REPLACE,
    ROUTE_HEADER,
    RTM_DELROUTE,
    RTM_GETROUTE,
    RTM_NEWROUTE,
    U32,
    Message,
    Netlink,
    pack_attribute,
    parse_attributes,
)

DEFAULT_DESTINATION = "0.0.0.0/0"

_RTM_NEWRULE, _RTM_DELRULE, _RTM_GETRULE = 32, 33, 34
_RTA_DST, _RTA_OIF, _RTA_GATEWAY, _RTA_MULTIPATH, _RTA_ENCAP_TYPE, _RTA_ENCAP = 1, 4, 5, 9, 21, 22
_RTN_UNICAST, _RTN_BLACKHOLE = 1, 6
_RTPROT_KERNEL, _RTPROT_STATIC, _RT_SCOPE_NOWHERE = 2, 4, 255
_RTNH_F_ONLINK, _RTM_F_CLONED = 0x4, 0x200
_LWTUNNEL_ENCAP_IP, _LWTUNNEL_IP_ID, _LWTUNNEL_IP_DST, _LWTUNNEL_IP_SRC = 2, 1, 2, 3
_FRA_DST, _FRA_SRC, _FRA_IIFNAME, _FRA_PRIORITY, _FRA_FLOW, _FRA_PROTOCOL = 1, 2, 3, 6, 11, 21
_FR_ACT_TO_TBL = 1
_NEXT_HOP_HEADER = struct.Struct("=HBBi")  # rtnexthop: length, flags, weight - 1, index.
_IPV4_REQUEST = ROUTE_HEADER.pack(socket.AF_INET, 0, 0, 0, 0, 0, 0, 0, 0)
_VNI = 1
_TUNNEL_SCOPES = range(64)  # Any scope below that of a site routes like the global one.


class NextHop(NamedTuple):
    interface_index: int
    gateway: str = ""
    tunnel_destination: str = ""


# From a CIDR to its sorted next hops. A destination without next hops is a blackhole.
Routes = Mapping[str, tuple[NextHop, ...]]
_Route = tuple[str, tuple[NextHop, ...]]


class PolicyRule(NamedTuple):
    """Looks up the packets that match `interface` and both CIDRs in the table `table_id`."""

    priority: int
    table_id: int
    interface: str = ""
    source: str = DEFAULT_DESTINATION
    destination: str = DEFAULT_DESTINATION
    realm: int = 0
    protocol: int = _RTPROT_KERNEL  # systemd-networkd deletes foreign rules of any other protocol.


class RouteTable:
    def __init__(self, netlink: Netlink, table_id: int, tunnel_source: str) -> None:
        self._netlink = netlink
        self._table_id = table_id
        self._tunnel_source = tunnel_source
        self._parsed: dict[bytes, _Route | None] = {}

    def read(self) -> dict[str, tuple[NextHop, ...]]:
        # Parsing costs more than the dump, and few routes change between two reads.
        self._parsed = {
            payload: self._parsed.get(payload) or self._parse_route(payload)
            for payload in self._netlink.dump(RTM_GETROUTE, _IPV4_REQUEST)
        }
        # Of several routes to one destination, the kernel uses the first.
        return dict(filter(None, reversed(self._parsed.values())))

    def replace(self, routes: Routes) -> None:
        """Add or replace `routes`, each atomically.

        A route whose interface is gone or down is skipped, as the kernel would have removed it.
        """
        messages = [self._build_route(*route) for route in routes.items()]
        tolerated_codes = (0, errno.ENODEV, errno.ENETDOWN)
        codes = self._netlink.execute_batch(messages)
        for destination, message, code in zip(routes, messages, codes, strict=True):
            if code == errno.EEXIST:  # The route is installed, behind another one.
                self.delete([destination])
            if code not in tolerated_codes:
                self._netlink.execute(message, tolerated_codes=tolerated_codes)

    def delete(self, destinations: list[str]) -> None:
        """Delete a route of any protocol, scope and type to each of `destinations`."""
        payloads = (self._pack_destination(key, 0, _RT_SCOPE_NOWHERE, 0) for key in destinations)
        messages = [Message(RTM_DELROUTE, 0, payload) for payload in payloads]
        self._netlink.execute(*messages, tolerated_codes=[errno.ESRCH])

    def _parse_route(self, payload: bytes) -> _Route | None:
        _, prefix_length, _, _, table_id, _, _, _, flags = ROUTE_HEADER.unpack_from(payload)
        if table_id != self._table_id or flags & _RTM_F_CLONED:
            return None
        attributes = parse_attributes(payload, ROUTE_HEADER.size)
        destination = _format_prefix(attributes.get(_RTA_DST), prefix_length)
        return destination, tuple(sorted(_parse_next_hops(attributes)))

    def _pack_destination(self, destination: str, protocol: int, scope: int, kind: int) -> bytes:
        address, prefix_length = destination.split("/")
        fields = (int(prefix_length), 0, 0, self._table_id, protocol, scope, kind, 0)
        header = ROUTE_HEADER.pack(socket.AF_INET, *fields)
        return header + pack_attribute(_RTA_DST, socket.inet_aton(address))

    def _build_route(self, destination: str, next_hops: tuple[NextHop, ...]) -> Message:
        route_type = _RTN_UNICAST if next_hops else _RTN_BLACKHOLE
        payload = self._pack_destination(
            destination, _RTPROT_STATIC, _select_scope(next_hops), route_type
        )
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


def _select_scope(next_hops: tuple[NextHop, ...]) -> int:
    """Spread tunnel destinations over the buckets that the kernel's `fib_find_info` searches.

    Its hash covers the scope and the interface but not the tunnel, so with one scope each
    insertion is linear in the number of tunnel destinations (journal/design/scale.md).
    """
    if len(next_hops) != 1 or not (address := next_hops[0].tunnel_destination):
        return 0
    return _TUNNEL_SCOPES[zlib.crc32(address.encode()) % len(_TUNNEL_SCOPES)]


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


def _format_prefix(address: bytes | None, prefix_length: int) -> str:
    return f"{socket.inet_ntoa(address or bytes(4))}/{prefix_length}"


def list_policy_rules(netlink: Netlink) -> dict[PolicyRule, Message]:
    """Return each IPv4 rule with the request that deletes it."""
    rules = {}
    for payload in netlink.dump(_RTM_GETRULE, _IPV4_REQUEST):
        _, destination_length, source_length, _, table_id, *_ = ROUTE_HEADER.unpack_from(payload)
        attributes = parse_attributes(payload, ROUTE_HEADER.size)
        rule = PolicyRule(
            U32.unpack(attributes.get(_FRA_PRIORITY, bytes(4)))[0],
            table_id,
            os.fsdecode(attributes.get(_FRA_IIFNAME, b"").rstrip(b"\0")),
            _format_prefix(attributes.get(_FRA_SRC), source_length),
            _format_prefix(attributes.get(_FRA_DST), destination_length),
            U32.unpack(attributes.get(_FRA_FLOW, bytes(4)))[0],
            attributes.get(_FRA_PROTOCOL, b"\0")[0],
        )
        rules[rule] = Message(_RTM_DELRULE, 0, payload)
    return rules


def add_policy_rule(netlink: Netlink, rule: PolicyRule) -> None:
    """A kernel without CONFIG_IP_ROUTE_CLASSID silently omits the realm."""
    attributes = pack_attribute(_FRA_PRIORITY, U32.pack(rule.priority))
    attributes += pack_attribute(_FRA_PROTOCOL, bytes((rule.protocol,)))
    if rule.interface:
        attributes += pack_attribute(_FRA_IIFNAME, rule.interface.encode() + b"\0")
    if rule.realm:
        attributes += pack_attribute(_FRA_FLOW, U32.pack(rule.realm))
    prefix_lengths = []
    for kind, network in (_FRA_DST, rule.destination), (_FRA_SRC, rule.source):
        address, prefix_length = network.split("/")
        attributes += pack_attribute(kind, socket.inet_aton(address))
        prefix_lengths.append(int(prefix_length))
    # fib_rule_hdr has the layout of rtmsg, with the action in the type field.
    fields = (*prefix_lengths, 0, rule.table_id, 0, 0, _FR_ACT_TO_TBL, 0)
    payload = ROUTE_HEADER.pack(socket.AF_INET, *fields) + attributes
    message = Message(_RTM_NEWRULE, NLM_F_CREATE | NLM_F_EXCL, payload)
    netlink.execute(message, tolerated_codes=[errno.EEXIST])
