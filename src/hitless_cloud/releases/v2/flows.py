"""Flow layout 2: guests with equal rules share a chain, and one map translates both directions."""

from collections.abc import Collection, Iterable

from hitless_cloud.services.config import NetworkConfig
from hitless_cloud.services.messages import Port, SecurityRule
from hitless_cloud.services.network.generation import ENTRY_CHAIN
from hitless_cloud.services.network.layout import (
    OVERLAY,
    FlowLayout,
    build_common_filter,
    format_rule,
    get_valid_rules,
)
from hitless_cloud.services.network.ruleset import ADDRESS_MAP_TYPE, Ruleset, compute_digest


def add_policy_chain(ruleset: Ruleset, prefix: str, rules: Iterable[SecurityRule]) -> str:
    """Return the name of the chain with `rules`, which is derived from their text."""
    texts = sorted(set(map(format_rule, rules)))
    chain = f"{prefix}policy_{compute_digest(';'.join(texts), digest_size=16)}"
    ruleset.add_chain(chain, *texts, f"goto {prefix}replies")
    return chain


def build_filter(prefix: str, ports: Collection[Port]) -> Ruleset:
    ruleset = build_common_filter(prefix, ports)
    targets = [
        f"{port.address} : goto {add_policy_chain(ruleset, prefix, get_valid_rules(port))}"
        for port in ports
    ]
    ruleset.add_set(f"{prefix}policies", "ipv4_addr : verdict", targets)
    ruleset.add_chain(
        prefix + ENTRY_CHAIN,
        f"oifname {OVERLAY} goto {prefix}egress",
        f"iifname {OVERLAY} ip daddr vmap @{prefix}policies",
    )
    return ruleset


def build_translation(prefix: str, config: NetworkConfig, addresses: dict[str, str]) -> Ruleset:
    ruleset = Ruleset()
    pairs = [f"{private} : {floating}" for private, floating in addresses.items()]
    pairs += [f"{floating} : {private}" for private, floating in addresses.items()]
    ruleset.add_set(f"{prefix}aliases", ADDRESS_MAP_TYPE, pairs)
    ruleset.add_chain(
        prefix + ENTRY_CHAIN,
        f"ip daddr {config.private_network} accept",
        f"iifname {OVERLAY} ip saddr set ip saddr map @{prefix}aliases",
        f"ip daddr set ip daddr map @{prefix}aliases",
    )
    return ruleset


LAYOUT = FlowLayout(build_filter, build_translation)
