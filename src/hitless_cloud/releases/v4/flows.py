"""Flow layout 4: a guest's rules form a search tree, where layout 3 tries each of them in turn.

The rules are sorted, and grouped into chains. A rule of the parent chain enters a child only if the
packet is within the sources and ports that the child covers.
"""

import functools
import ipaddress
from collections.abc import Iterable, Sequence
from typing import NamedTuple

from hitless_cloud.releases.v3 import flows as previous
from hitless_cloud.services.messages import SecurityRule
from hitless_cloud.services.network.layout import FlowLayout, format_rule
from hitless_cloud.services.network.ruleset import Ruleset, compute_digest

_MAX_CHAIN_LENGTH = 16  # 2,000 rules then need 3 levels.


class _Node(NamedTuple):
    """An nftables rule, and the bounds of what it can accept.

    In this order, the nodes of one protocol and prefix length have equal or disjoint sources.
    """

    protocol: str  # Empty for several.
    prefix_length: int
    first_source: ipaddress.IPv4Address
    last_source: ipaddress.IPv4Address
    port_min: int
    port_max: int
    text: str


def add_policy_tree(ruleset: Ruleset, prefix: str, rules: Iterable[SecurityRule]) -> str:
    """Return the name of the root chain. Each name is derived from the chain's text."""
    nodes = sorted(map(_create_leaf, set(rules)))
    while len(nodes) > _MAX_CHAIN_LENGTH:
        nodes = [
            _add_branch(ruleset, prefix, nodes[start : start + _MAX_CHAIN_LENGTH])
            for start in range(0, len(nodes), _MAX_CHAIN_LENGTH)
        ]
    return _add_chain(ruleset, prefix, [*(node.text for node in nodes), f"goto {prefix}replies"])


def _create_leaf(rule: SecurityRule) -> _Node:
    network = ipaddress.IPv4Network(rule.source_network)
    bounds = network.network_address, network.broadcast_address, rule.port_min, rule.port_max
    return _Node(rule.protocol, network.prefixlen, *bounds, format_rule(rule))


def _add_branch(ruleset: Ruleset, prefix: str, children: Sequence[_Node]) -> _Node:
    protocols, _, first_sources, last_sources, port_mins, port_maxes, texts = zip(
        *children, strict=True
    )
    protocol = protocols[0] if len(set(protocols)) == 1 else ""
    bounds = min(first_sources), max(last_sources), min(port_mins), max(port_maxes)
    condition = f"ip saddr {_format_range(*bounds[:2])}"
    if protocol in ("tcp", "udp"):
        condition += f" {protocol} dport {_format_range(*bounds[2:])}"
    return _Node(protocol, 0, *bounds, f"{condition} jump {_add_chain(ruleset, prefix, texts)}")


def _add_chain(ruleset: Ruleset, prefix: str, texts: Sequence[str]) -> str:
    name = f"{prefix}policy_{compute_digest(';'.join(texts), digest_size=16)}"
    ruleset.add_chain(name, *texts)
    return name


def _format_range(first: object, last: object) -> str:
    return f"{first}" if first == last else f"{first}-{last}"


LAYOUT = FlowLayout(
    functools.partial(previous.build_filter, add_policy=add_policy_tree), previous.build_translation
)
