"""Flow layout 1: a chain for each guest, and an address map for each direction."""

from collections.abc import Collection

from hitless_cloud.services.config import NetworkConfig
from hitless_cloud.services.messages import Port
from hitless_cloud.services.network.generation import ENTRY_CHAIN
from hitless_cloud.services.network.layout import (
    OVERLAY,
    FlowLayout,
    build_common_filter,
    format_rule,
    get_valid_rules,
)
from hitless_cloud.services.network.ruleset import ADDRESS_MAP_TYPE, Ruleset


def build_filter(prefix: str, ports: Collection[Port]) -> Ruleset:
    ruleset = build_common_filter(prefix, ports)
    targets = []
    for port in ports:
        chain = f"{prefix}guest_{port.address}"
        ruleset.add_chain(chain, *map(format_rule, get_valid_rules(port)), f"goto {prefix}replies")
        targets.append(f"{port.address} : goto {chain}")
    ruleset.add_set(f"{prefix}guests", "ipv4_addr : verdict", targets)
    ruleset.add_chain(
        prefix + ENTRY_CHAIN,
        f"iifname {OVERLAY} ip daddr vmap @{prefix}guests",
        f"oifname {OVERLAY} goto {prefix}egress",
    )
    return ruleset


def build_translation(prefix: str, config: NetworkConfig, addresses: dict[str, str]) -> Ruleset:
    ruleset = Ruleset()
    outbound = (f"{private} : {floating}" for private, floating in addresses.items())
    inbound = (f"{floating} : {private}" for private, floating in addresses.items())
    ruleset.add_set(f"{prefix}outbound", ADDRESS_MAP_TYPE, outbound)
    ruleset.add_set(f"{prefix}inbound", ADDRESS_MAP_TYPE, inbound)
    ruleset.add_chain(
        prefix + ENTRY_CHAIN,
        f"iifname {OVERLAY} ip daddr != {config.private_network}"
        f" ip saddr set ip saddr map @{prefix}outbound",
        f"ip daddr {config.floating_network} ip daddr set ip daddr map @{prefix}inbound",
    )
    return ruleset


LAYOUT = FlowLayout(build_filter, build_translation)
