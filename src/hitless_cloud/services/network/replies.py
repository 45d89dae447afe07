"""Which packets a host admits without a security rule: those of flows that the guest opened.

The state is in five sets for each guest, so that no guest can fill another's. They are outside the
generations, so they outlast a switch, and `udp_flows.py` moves them in a migration.

    udp_flows     the UDP flows that the guest opened
    served_ports  ephemeral ports on which the guest has accepted a connection
    exceptions    TCP connections that the guest opened from a port that it serves or may serve;
                  UDP flows that a peer opened; the addresses that the guest pings
    exceptions_extra  for a server: the addresses that it pings; which of its `exceptions` are
                  closing; the peers' endpoints of connections for which `exceptions` was full
    exceptions_peers  each address and port to which the guest has ever sent a SYN, and a marker
                  for as long as none is missing

Any other TCP segment to an ephemeral port counts as a reply: with that marker only from those
peers, and otherwise from anyone. So an outbound connection has no limit or timeout, and survives
even if no filter saw its handshake.

Only a *server*, a guest that has ever had a rule for an ephemeral port, needs the rules that tell
the directions apart. A marker in `served_ports` says so to later agents and hosts.
"""

import ipaddress
from collections.abc import Collection

from hitless_cloud.linux.nftables_netlink import NftablesNetlink
from hitless_cloud.services.hypervisor.messages import get_interface_name
from hitless_cloud.services.messages import Port, SecurityRule
from hitless_cloud.services.network.generation import ENTRY_CHAIN
from hitless_cloud.services.network.layout import (
    CREATE_UDP_FLOWS,
    EPHEMERAL_PORTS,
    OVERLAY,
    get_valid_rules,
)
from hitless_cloud.services.network.names import (
    DEPARTED_SET,
    EXCEPTIONS,
    EXTRA_EXCEPTIONS,
    FIRST_EPHEMERAL_PORT,
    GATE_PROBE_PORT,
    HANDSHAKE_TIMEOUT_S,
    LAST_EPHEMERAL_PORT,
    MAX_EXCEPTION_COUNT,
    MAX_UDP_FLOW_COUNT,
    SERVED_PORTS,
    SERVER_MARKER_KEY,
    SHARED_SET,
    TABLE_ID,
    TCP_PEERS,
    UDP_FLOWS,
    UNVERIFIED_TTL,
)
from hitless_cloud.services.network.ruleset import TABLE, Ruleset, compute_digest

HOST_ENTRY_CHAIN = "host"  # Runs the layout's entry chain between the rules of this module.
_UNTRACKED_SET = "untracked_guests"
UNTRACKED_TIMEOUT_S = 5  # For replies to the echo requests that another host did not record.
_EXCEPTION_TYPE = "inet_proto . inet_service . ipv4_addr . inet_service"
_UDP_FLOW_TYPE = "ipv4_addr . inet_service . ipv4_addr . inet_service"
_GUEST_SETS = {  # Key type, default and longest timeout, size.
    # An expired element counts until the next collection, 30 s later or more on a busy host.
    UDP_FLOWS: (_UDP_FLOW_TYPE, "30s", 3 * MAX_UDP_FLOW_COUNT),
    SERVED_PORTS: ("inet_proto . inet_service", "3650d", 65535),
    EXCEPTIONS: (_EXCEPTION_TYPE, "3650d", MAX_EXCEPTION_COUNT),
    EXTRA_EXCEPTIONS: (_EXCEPTION_TYPE, "5d", 65535),
    TCP_PEERS: ("ipv4_addr . inet_service", "3650d", 16384),
}
_RECORDING_CHAIN = "records_peers"  # Empty. It marks the generations that keep TCP_PEERS complete.
_COMPLETE_MARKER = "ip saddr & 0.0.0.0 . th sport & 0"
_SERVER_MARKER = "0 . 0"
# In SERVED_PORTS too: the guest has run under hitless 0.1.0, whose filter recorded no connection.
STATELESS_MARKER_KEY = bytes.fromhex("00000000 00010000")
_MAX_PRESUMED_PORT_COUNT = 64
_SEGMENT = f"tcp dport {EPHEMERAL_PORTS} tcp flags & (ack | rst) != 0"
# Every field that could affect a connection is constant, and it has no payload.
_GATE_PROBE = (
    f"tcp dport {GATE_PROBE_PORT} tcp flags == ack tcp sequence 1 tcp ackseq 0 ip length 40"
)
_ECHO_REPLY = "icmp type echo-reply"
_HANDSHAKE_TIMEOUT = f"timeout {HANDSHAKE_TIMEOUT_S}s"


def build_set_commands(installed: Collection[str], addresses: Collection[str]) -> list[str]:
    """Create those sets of the guests at `addresses` that are not `installed`, and change none."""
    commands = [] if SHARED_SET in installed else [CREATE_UDP_FLOWS]
    if DEPARTED_SET not in installed:
        # An interface's index is not reused, so the timeout only frees memory.
        commands.append(f"add set {TABLE} {DEPARTED_SET} {{ type iface_index; timeout 7d; }}")
    if _UNTRACKED_SET not in installed:
        options = "type ipv4_addr; flags timeout; gc-interval 30s;"
        commands.append(f"add set {TABLE} {_UNTRACKED_SET} {{ {options} }}")
    for kind in _GUEST_SETS:
        for address in addresses:
            if kind + address not in installed:
                # With a size from the start, the kernel would allocate all of the buckets.
                commands += [_declare_set(kind, address, is_sized=item) for item in (False, True)]
    return commands


def _declare_set(kind: str, address: str, *, is_sized: bool) -> str:
    key_type, timeout, size = _GUEST_SETS[kind]
    options = f"type {key_type}; flags dynamic, timeout; timeout {timeout}; gc-interval 30s;"
    return f"add set {TABLE} {kind}{address} {{ {options} {f'size {size};' * is_sized} }}"


def list_unused_sets(installed: Collection[str], addresses: Collection[str]) -> list[str]:
    names = (name for name in installed if name.startswith(tuple(_GUEST_SETS)))
    return [name for name in names if name.rpartition("_")[2] not in addresses]


def is_filter_recording(netlink: NftablesNetlink, prefixes: Collection[str]) -> bool:
    """Return whether packets enter one of these generations, and it adds to TCP_PEERS."""
    digests = netlink.list_comments(TABLE_ID, "dispatch")
    return any(
        compute_digest(f"goto {prefix}{HOST_ENTRY_CHAIN}") in digests
        and netlink.has_chain(TABLE_ID, prefix + _RECORDING_CHAIN)
        for prefix in prefixes
    )


def build_complete_commands(addresses: Collection[str]) -> list[str]:
    """For guests that have sent no packet yet."""
    return [f"add element {TABLE} {TCP_PEERS}{item} {{ 0.0.0.0 . 0 }}" for item in addresses]


def build_incomplete_commands(addresses: Collection[str]) -> list[str]:
    return [f"flush set {TABLE} {TCP_PEERS}{address}" for address in addresses]


def build_untracked_commands(addresses: Collection[str]) -> list[str]:
    return [
        f"add element {TABLE} {_UNTRACKED_SET} {{ {address} timeout {UNTRACKED_TIMEOUT_S}s }}"
        for address in addresses
    ]


def has_sets(netlink: NftablesNetlink, address: str) -> bool:
    return any(netlink.has_set(TABLE_ID, kind + address) for kind in _GUEST_SETS)


def is_marked_as_server(netlink: NftablesNetlink, address: str) -> bool:
    return netlink.has_element(TABLE_ID, SERVED_PORTS + address, SERVER_MARKER_KEY)


def has_unrecorded_connections(netlink: NftablesNetlink, address: str) -> bool:
    return netlink.has_element(TABLE_ID, SERVED_PORTS + address, STATELESS_MARKER_KEY)


def build_marker_commands(addresses: Collection[str]) -> list[str]:
    return [
        f"add element {TABLE} {SERVED_PORTS}{item} {{ {_SERVER_MARKER} }}" for item in addresses
    ]


def build_flush_commands(addresses: Collection[str]) -> list[str]:
    return [f"flush set {TABLE} {kind}{address}" for address in addresses for kind in _GUEST_SETS]


def build_closing_commands(previous: Port, port: Port) -> list[str]:
    """Count the few ports whose TCP rules were removed as served, in case no record says so.

    No filter has recorded a connection that hitless 0.1.0 admitted. A wide range has the guest's
    own connections too, and those that are older than its rule have no record either.
    """
    numbers: set[int] = set()
    for rule in set(previous.rules) - set(port.rules):
        last = min(rule.port_max, LAST_EPHEMERAL_PORT)
        covered = range(max(rule.port_min, FIRST_EPHEMERAL_PORT), last + 1)
        if rule.protocol == "tcp" and len(covered) <= _MAX_PRESUMED_PORT_COUNT:
            numbers.update(covered)
    if not 0 < len(numbers) <= _MAX_PRESUMED_PORT_COUNT:
        return []
    elements = ", ".join(f"6 . {number}" for number in numbers)
    return [f"add element {TABLE} {SERVED_PORTS}{port.address} {{ {elements} }}"]


def covers_ephemeral_port(rule: SecurityRule) -> bool:
    return rule.port_min <= LAST_EPHEMERAL_PORT and rule.port_max >= FIRST_EPHEMERAL_PORT


def build_host_rules(prefix: str) -> Ruleset:
    """Return HOST_ENTRY_CHAIN, and an empty replacement of the layouts' stateless `replies`."""
    ruleset = Ruleset()
    for name in "outbound", "datagrams", "segments", "unmatched":
        ruleset.add_set(prefix + name, "ipv4_addr : verdict", ())
    ruleset.add_chain(f"{prefix}replies")
    ruleset.add_chain(prefix + _RECORDING_CHAIN)
    ruleset.add_chain(
        prefix + HOST_ENTRY_CHAIN,
        f"oifname {OVERLAY} ip saddr vmap @{prefix}outbound",
        f"iifname {OVERLAY} udp dport {EPHEMERAL_PORTS} ip daddr vmap @{prefix}datagrams",
        f"iifname {OVERLAY} tcp dport {EPHEMERAL_PORTS} ip daddr vmap @{prefix}segments",
        f"jump {prefix}{ENTRY_CHAIN}",
        f"iifname {OVERLAY} ip daddr vmap @{prefix}unmatched",
    )
    return ruleset


def build_guest_rules(prefix: str, port: Port, *, is_server: bool) -> Ruleset:
    rules = list(filter(covers_ephemeral_port, get_valid_rules(port))) if is_server else []
    is_server |= port.incoming  # Its marker has yet to arrive.
    ruleset, address = _build_shared_chains(prefix), port.address
    outbound = _list_outbound_rules(address)
    unmatched = _list_reply_rules(prefix, port)
    if is_server:
        outbound = _list_server_outbound_rules(address, rules)
        unmatched = _list_server_reply_rules(prefix, address) + unmatched
    recorder = f"{prefix}admitted_{address}"
    if any(rule.protocol == "udp" for rule in rules):
        ruleset.add_chain(recorder, *_list_admission_rules(address))
    for name, texts in (
        ("outbound", _list_peer_rules(address) + outbound),
        ("datagrams", _list_datagram_rules(address, rules, recorder)),
        *([("segments", _list_known_segment_rules(address))] if is_server else []),
        ("unmatched", unmatched),
    ):
        chain = f"{prefix}{name}_{address}"
        ruleset.add_chain(chain, *texts)
        ruleset.add_set(prefix + name, "ipv4_addr : verdict", [f"{address} : jump {chain}"])
    return ruleset


def _build_shared_chains(prefix: str) -> Ruleset:
    ruleset = Ruleset()
    errors = "destination-unreachable", "time-exceeded", "parameter-problem"
    ruleset.add_chain(f"{prefix}errors", *(f"icmp type {name} accept" for name in errors))
    ruleset.add_chain(
        f"{prefix}departed",
        *(
            f"{condition} oif @{DEPARTED_SET} ip ttl set {UNVERIFIED_TTL} accept"
            for condition in (_SEGMENT, f"udp dport {EPHEMERAL_PORTS}", _ECHO_REPLY)
        ),
    )
    ruleset.add_chain(
        f"{prefix}stateless",
        f"{_SEGMENT} accept",
        # A later fragment has no ports, and is useless without the first one.
        "ip frag-off & 0x1fff != 0 accept",
        f"{_ECHO_REPLY} ip daddr @{_UNTRACKED_SET} accept",
        f"goto {prefix}departed",
    )
    return ruleset


def _list_peer_rules(address: str) -> list[str]:
    """A peer that does not fit ends the record's use."""
    peers, peer = f"@{TCP_PEERS}{address}", "ip daddr . th dport"
    is_opening = (
        f"tcp flags & (syn | ack) == syn iifname {get_interface_name(address)}"
        f" {_COMPLETE_MARKER} {peers} {peer} != {peers}"
    )
    return [
        f"{is_opening} add {peers} {{ {peer} }}",
        f"{is_opening} delete {peers} {{ {_COMPLETE_MARKER} }}",
    ]


def _list_outbound_rules(address: str) -> list[str]:
    sender = f"iifname {get_interface_name(address)}"
    return [
        f"{sender} udp sport {EPHEMERAL_PORTS}"
        f" update @{UDP_FLOWS}{address} {{ ip saddr . udp sport . ip daddr . udp dport }}",
        f"{sender} icmp type echo-request"
        f" update @{EXCEPTIONS}{address} {{ {_format_echo('daddr')} timeout 30s }}",
    ]


def _list_server_outbound_rules(address: str, rules: Collection[SecurityRule]) -> list[str]:
    """An update of a full set ends its rule, so the next rule handles the overflow."""
    ports, exceptions = f"@{SERVED_PORTS}{address}", f"@{EXCEPTIONS}{address}"
    extra = f"@{EXTRA_EXCEPTIONS}{address}"
    port, flow = "meta l4proto . th sport", "meta l4proto . th sport . ip daddr . th dport"
    tcp, udp = f"tcp sport {EPHEMERAL_PORTS}", f"udp sport {EPHEMERAL_PORTS}"
    record_connection = f"update {exceptions} {{ {flow} {_HANDSHAKE_TIMEOUT} }} return"
    permitted = [(rule.port_min, rule.port_max) for rule in rules if rule.protocol == "tcp"]
    first_port = min((first for first, _ in permitted), default=0)
    last_port = max((last for _, last in permitted), default=0)
    return [
        "tcp flags & (fin | syn | rst) == 0 return",
        f"iifname != {get_interface_name(address)} return",
        # An answer to a peer's flow skips the layout, which would record it.
        f"{udp} {flow} {exceptions} update {exceptions} {{ {flow} timeout 30s }} accept",
        f"{udp} {port} {ports} accept",
        *_list_outbound_rules(address),
        f"icmp type echo-request update {extra} {{ {_format_echo('daddr')} timeout 30s }}",
        "meta l4proto != tcp return",
        f"tcp flags & (syn | ack) == syn | ack {tcp} add {ports} {{ {port} }}"
        f" delete {exceptions} {{ {flow} }} return",
        f"tcp flags & (fin | rst) != 0 {flow} {exceptions}"
        f" update {extra} {{ {flow} {_HANDSHAKE_TIMEOUT} }}",
        f"{flow} {exceptions} {record_connection}",
        "tcp flags & syn == 0 return",
        f"{port} {ports} {record_connection}",
        f"{port} {ports} update {extra} {{ {port} & 0 . ip daddr . th dport }} return",
        f"{tcp} tcp sport >= {first_port} tcp sport <= {last_port} {record_connection}",
    ]


def _list_admission_rules(address: str) -> list[str]:
    """Record a UDP flow that a security rule admits, or only its port if the set is full."""
    port = "meta l4proto . th dport"
    return [
        f"meta l4proto udp update @{kind}{address} {{ {element} timeout 30s }} accept"
        for kind, element in ((EXCEPTIONS, f"{port} . ip saddr . th sport"), (SERVED_PORTS, port))
    ]


def _list_datagram_rules(address: str, rules: Collection[SecurityRule], recorder: str) -> list[str]:
    """Admit the guest's own flows, and pass those that a security rule admits to `recorder`.

    These use no anonymous set: the kernel's time to add one grows with the table's number of sets.
    """
    key, own_flows = "ip daddr . udp dport . ip saddr . udp sport", f"@{UDP_FLOWS}{address}"
    texts = [
        f"{key} {name} update {own_flows} {{ {key} }} accept"
        for name in (own_flows, f"@{SHARED_SET}")
    ]
    return texts + [
        f"udp dport >= {rule.port_min} udp dport <= {rule.port_max}"
        f" ip saddr {rule.source_network} jump {recorder}"
        for rule in dict.fromkeys(rules)
        if rule.protocol == "udp"
    ]


def _list_reply_rules(prefix: str, port: Port) -> list[str]:
    quoted_source = f"@th,160,32 {int(ipaddress.IPv4Address(port.address))}"
    is_requested = f"{_format_echo('saddr')} @{EXCEPTIONS}{port.address} "
    peers = f"@{TCP_PEERS}{port.address}"
    return [
        f"{_GATE_PROBE} accept",
        f"{_SEGMENT} ip saddr . th sport != {peers}"
        f" {_COMPLETE_MARKER} {peers} goto {prefix}departed",
        f"ip protocol icmp {quoted_source} jump {prefix}errors",
        f"{_ECHO_REPLY} {'' if port.incoming else is_requested}accept",
        f"goto {prefix}stateless",
    ]


def _list_known_segment_rules(address: str) -> list[str]:
    """These precede the security rules, or a connection that one admits would lose its record."""
    flow, exceptions = "meta l4proto . th dport . ip saddr . th sport", f"@{EXCEPTIONS}{address}"
    extra = f"@{EXTRA_EXCEPTIONS}{address}"
    known_segment = f"{_SEGMENT} {flow} {exceptions}"
    renew_closing = " ".join(
        f"update {name} {{ {flow} {_HANDSHAKE_TIMEOUT} }}" for name in (exceptions, extra)
    )
    return [
        f"tcp flags & (fin | rst) != 0 {known_segment} {renew_closing} accept",
        f"tcp flags & (fin | rst) == 0 tcp flags & (syn | psh) != 0 {known_segment}"
        f" update {exceptions} {{ {flow} }} delete {extra} {{ {flow} }} accept",
        # The acknowledgements of a half-closed connection keep its record.
        f"{known_segment} {flow} {extra} {renew_closing} accept",
        f"{known_segment} accept",
    ]


def _list_server_reply_rules(prefix: str, address: str) -> list[str]:
    endpoint = "meta l4proto . th dport & 0 . ip saddr . th sport"
    extra = f"@{EXTRA_EXCEPTIONS}{address}"
    return [
        f"{_SEGMENT} {endpoint} {extra} update {extra} {{ {endpoint} }} accept",
        f"{_ECHO_REPLY} {_format_echo('saddr')} {extra} accept",
        f"{_SEGMENT} meta l4proto . th dport @{SERVED_PORTS}{address} goto {prefix}departed",
    ]


def _format_echo(peer_field: str) -> str:
    """Both ports of the key are 0."""
    return f"meta l4proto . th sport & 0 . ip {peer_field} . th sport & 0"
