"""Drops tenant traffic while the filter's table is missing, as after `nft flush ruleset`.

Only the socket that created a table with the flag `owner` can change it. Such a table drops each
forwarded packet that the filter's table has not marked. It ends with that socket, which the node
agent holds until the next network agent has started. So it outlasts a crash, and never remains
under an agent that does not restore the mark.

On a host it also records the ports that have accepted a connection lately, for `saved_flows.py`.
"""

import socket
import sys

from hitless_cloud.linux.nftables_netlink import IPV4_FAMILY, Hook, NftablesNetlink
from hitless_cloud.services.network.layout import EPHEMERAL_PORTS, OVERLAY
from hitless_cloud.services.network.ruleset import Chain, Ruleset, declare_chain

_MARK = 0x40000000  # One bit of the packet's mark, set only within the forward hook.
_ACCEPTING_PORTS = "accepting_ports"


def build_marking_rules() -> Ruleset:
    """Return the chains for the filter's table."""
    ruleset = Ruleset()
    for name, operation, priority in (
        ("guard_mark", f"| {_MARK}", 1),
        ("guard_unmark", f"& {_MARK ^ 0xFFFFFFFF}", 3),
    ):
        rule = f"meta mark set meta mark {operation}"
        ruleset.add_chain(name, rule, hook=Hook("forward", priority, "accept"))
    return ruleset


def build_guard_commands(prefix: str, base: Ruleset) -> list[str]:
    """Create the tables of the agent whose generation has `prefix`, with `base`'s isolation."""
    # Not in the family inet, which libnftables 1.0.6 cannot list as JSON with an owned table.
    isolation = base.chains["isolation"]
    # A match on the IPv4 header applies to no IPv6 packet.
    ipv6_rules = tuple(rule for rule in isolation.rules if " ip " not in f" {rule}")
    return [
        *_build_table_commands(f"ip hitless_{prefix}guard", isolation),
        *_build_table_commands(f"ip6 hitless_{prefix}guard", isolation._replace(rules=ipv6_rules)),
    ]


def build_recording_commands(prefix: str) -> list[str]:
    """Follow `build_guard_commands`. An interface's index, unlike its address, is not reused."""
    table = f"ip hitless_{prefix}guard"
    options = "type iface_index . inet_service; flags dynamic, timeout; timeout 1h; gc-interval 1m;"
    return [
        f"add set {table} {_ACCEPTING_PORTS} {{ {options} }}",
        f"add set {table} {_ACCEPTING_PORTS} {{ {options} size {1 << 20}; }}",
        f"add rule {table} unfiltered tcp flags & (syn | ack) == syn | ack iifname != {OVERLAY}"
        f" tcp sport {EPHEMERAL_PORTS} update @{_ACCEPTING_PORTS} {{ iif . tcp sport }}",
    ]


def list_accepting_ports(netlink: NftablesNetlink, interface: str) -> set[int]:
    """Return what the tables of this agent and of its predecessor have recorded."""
    try:
        prefix = socket.if_nametoindex(interface).to_bytes(4, sys.byteorder)
    except OSError:
        return set()
    return {
        int.from_bytes(key[4:6])
        for table in netlink.list_tables(IPV4_FAMILY)
        if table.name.startswith("hitless_")
        for key in netlink.list_expiring_keys(table, _ACCEPTING_PORTS, prefix, 8)
    }


def _build_table_commands(table: str, isolation: Chain) -> list[str]:
    return [
        f"add table {table} {{ flags owner; }}",
        declare_chain(table, "unfiltered", Hook("forward", 2, "accept")),
        f"add rule {table} unfiltered meta mark & {_MARK} == 0 drop",
        declare_chain(table, "isolation", isolation.hook),
        *(f"add rule {table} isolation {rule}" for rule in isolation.rules),
    ]
