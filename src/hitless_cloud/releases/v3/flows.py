"""Flow layout 3: one hash lookup admits open ports, and each direction has a translation chain."""

import socket
from collections.abc import Callable, Collection

from hitless_cloud.releases.v2.flows import add_policy_chain
from hitless_cloud.services.config import NetworkConfig
from hitless_cloud.services.messages import Port, SecurityRule
from hitless_cloud.services.network.generation import ENTRY_CHAIN
from hitless_cloud.services.network.layout import (
    ANY_SOURCE,
    OVERLAY,
    FlowLayout,
    build_common_filter,
    get_valid_rules,
)
from hitless_cloud.services.network.ruleset import ADDRESS_MAP_TYPE, Ruleset

_PROTOCOL_NUMBERS = {"tcp": socket.IPPROTO_TCP, "udp": socket.IPPROTO_UDP}


def build_filter(
    prefix: str,
    ports: Collection[Port],
    add_policy: Callable[[Ruleset, str, list[SecurityRule]], str] = add_policy_chain,
) -> Ruleset:
    ruleset = build_common_filter(prefix, ports)
    services, targets = [], []
    for port in ports:
        other_rules = []
        for rule in get_valid_rules(port):
            number = _PROTOCOL_NUMBERS.get(rule.protocol)
            if number and rule.port_min == rule.port_max and rule.source_network == ANY_SOURCE:
                services.append(f"{port.address} . {number} . {rule.port_min}")
            else:
                other_rules.append(rule)
        targets.append(f"{port.address} : goto {add_policy(ruleset, prefix, other_rules)}")
    ruleset.add_set(f"{prefix}services", "ipv4_addr . inet_proto . inet_service", services)
    ruleset.add_set(f"{prefix}other_rules", "ipv4_addr : verdict", targets)
    ruleset.add_chain(
        f"{prefix}ingress",
        f"ip daddr . meta l4proto . th dport @{prefix}services accept",
        f"ip daddr vmap @{prefix}other_rules",
    )
    ruleset.add_chain(
        prefix + ENTRY_CHAIN,
        f"iifname {OVERLAY} goto {prefix}ingress",
        f"oifname {OVERLAY} goto {prefix}egress",
    )
    return ruleset


def build_translation(prefix: str, config: NetworkConfig, addresses: dict[str, str]) -> Ruleset:
    ruleset = Ruleset()
    sources = (f"{private} : {floating}" for private, floating in addresses.items())
    destinations = (f"{floating} : {private}" for private, floating in addresses.items())
    ruleset.add_set(f"{prefix}sources", ADDRESS_MAP_TYPE, sources)
    ruleset.add_set(f"{prefix}destinations", ADDRESS_MAP_TYPE, destinations)
    ruleset.add_chain(f"{prefix}to_guest", f"ip daddr set ip daddr map @{prefix}destinations")
    ruleset.add_chain(
        f"{prefix}from_guest",
        f"ip daddr {config.private_network} accept",
        f"ip saddr set ip saddr map @{prefix}sources goto {prefix}to_guest",
        "drop",
    )
    # Management and tunnel packets now skip the map lookups.
    ruleset.add_chain(
        prefix + ENTRY_CHAIN,
        f"iifname {OVERLAY} goto {prefix}from_guest",
        f'iifname "{config.public_interface}" goto {prefix}to_guest',
    )
    return ruleset


LAYOUT = FlowLayout(build_filter, build_translation)
