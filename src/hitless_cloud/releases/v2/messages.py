"""Message formats of release 2.

request  ReportPorts lists entries, where version 1 has a map
reply    RouteState packs each route into 12 bytes
nested   SecurityRule has one port range, which is absent for ICMP
"""

import socket
import struct
from collections.abc import Iterable
from typing import Literal

from hitless.protocol.configuration import Strict
from hitless_cloud.compat.codec import Codec, Format, Formats
from hitless_cloud.releases.v1 import messages as previous
from hitless_cloud.services import messages as neutral

_ROUTE = struct.Struct("4s4s4s")
_NO_TUNNEL = "0.0.0.0"


class AppliedRules(Strict, frozen=True):
    guest_id: str
    rules_revision: int


class ReportPorts(Strict, frozen=True):
    applied: tuple[AppliedRules, ...]


class RouteState(Strict, frozen=True):
    revision: int
    packed_routes: bytes
    draining: bool
    gateways: tuple[neutral.Gateway, ...]


class SecurityRule(Strict, frozen=True):
    protocol: Literal["tcp", "udp", "icmp"]
    port_range: tuple[int, int] | None
    source_network: str


class Port(Strict, frozen=True):
    guest_id: str
    address: str
    rules: tuple[SecurityRule, ...]
    rules_revision: int
    deleted: bool
    incoming: bool


class PortState(Strict, frozen=True):
    revision: int
    ports: tuple[Port, ...]
    gateways: tuple[neutral.Gateway, ...]


def _encode_report(report: neutral.ReportPorts) -> ReportPorts:
    return ReportPorts(
        tuple(AppliedRules(*entry) for entry in report.applied_rules_revisions.items())
    )


def _decode_report(report: ReportPorts) -> neutral.ReportPorts:
    return neutral.ReportPorts({entry.guest_id: entry.rules_revision for entry in report.applied})


def pack_routes(routes: Iterable[neutral.Route]) -> bytes:
    return b"".join(
        socket.inet_aton(address)
        for route in routes
        for address in (route.address, route.floating_address, route.tunnel_address or _NO_TUNNEL)
    )


def unpack_routes(packed_routes: bytes) -> tuple[neutral.Route, ...]:
    if (byte_count := len(packed_routes)) % _ROUTE.size:
        raise ValueError(f"packed_routes has {byte_count} bytes, not a multiple of {_ROUTE.size}")
    routes = []
    for fields in _ROUTE.iter_unpack(packed_routes):
        address, floating_address, tunnel_address = map(socket.inet_ntoa, fields)
        tunnel_address = "" if tunnel_address == _NO_TUNNEL else tunnel_address
        routes.append(neutral.Route(address, floating_address, tunnel_address))
    return tuple(routes)


def _encode_routes(state: neutral.RouteState) -> RouteState:
    previous.check_routes_complete(state)
    return RouteState(state.revision, pack_routes(state.routes), state.draining, state.gateways)


def _decode_routes(state: RouteState) -> neutral.RouteState:
    routes = unpack_routes(state.packed_routes)
    return neutral.RouteState(state.revision, routes, state.draining, state.gateways)


def _encode_rule(rule: neutral.SecurityRule) -> SecurityRule:
    port_range = (rule.port_min, rule.port_max)
    return SecurityRule(rule.protocol, port_range if any(port_range) else None, rule.source_network)


def _decode_rule(rule: SecurityRule) -> neutral.SecurityRule:
    port_min, port_max = rule.port_range or (0, 0)
    return neutral.SecurityRule(rule.protocol, port_min, port_max, rule.source_network)


def _encode_port(port: neutral.Port) -> Port:
    rules = tuple(map(_encode_rule, port.rules))
    return Port(
        port.guest_id, port.address, rules, port.rules_revision, port.deleted, port.incoming
    )


def _decode_port(port: Port) -> neutral.Port:
    rules = tuple(map(_decode_rule, port.rules))
    return neutral.Port(
        port.guest_id, port.address, rules, port.rules_revision, port.deleted, port.incoming
    )


def _encode_ports(state: neutral.PortState) -> PortState:
    return PortState(state.revision, tuple(map(_encode_port, state.ports)), state.gateways)


def _decode_ports(state: PortState) -> neutral.PortState:
    return neutral.PortState(state.revision, tuple(map(_decode_port, state.ports)), state.gateways)


FORMATS: Formats = {
    **previous.FORMATS,
    neutral.ReportPorts: Format(ReportPorts, _encode_report, _decode_report),
    neutral.RouteState: Format(RouteState, _encode_routes, _decode_routes),
    neutral.PortState: Format(PortState, _encode_ports, _decode_ports),
}
CODEC = Codec({1: previous.FORMATS, 2: FORMATS})
