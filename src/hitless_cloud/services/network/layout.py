"""What the flow layouts of all releases share. The base chains must never change."""

import functools
import ipaddress
import logging
from collections.abc import Callable, Collection, Iterator
from typing import NamedTuple

from hitless_cloud.linux.nftables_netlink import Hook
from hitless_cloud.services.config import NetworkConfig
from hitless_cloud.services.hypervisor.messages import get_interface_name
from hitless_cloud.services.messages import Port, SecurityRule
from hitless_cloud.services.network.names import FIRST_EPHEMERAL_PORT, LAST_EPHEMERAL_PORT
from hitless_cloud.services.network.ruleset import TABLE, Ruleset

OVERLAY = "overlay"  # The VXLAN device.
VXLAN_PORT = 4789
EPHEMERAL_PORTS = f"{FIRST_EPHEMERAL_PORT}-{LAST_EPHEMERAL_PORT}"
ANY_SOURCE = "0.0.0.0/0"
# Outside the generations, so that UDP replies keep passing after a switch.
CREATE_UDP_FLOWS = (
    f"add set {TABLE} udp_flows {{ type ipv4_addr . inet_service . ipv4_addr . inet_service;"
    " flags dynamic, timeout; timeout 30s; gc-interval 30s; size 16384; }"
)
_log = logging.getLogger(__name__)


class FlowLayout(NamedTuple):
    """A release's rules. Each function names its objects with the prefix that it receives."""

    # Each port adds chains and elements, and nothing else. A chain refers only to earlier ones.
    build_filter: Callable[[str, Collection[Port]], Ruleset]
    # The mapping is from private to floating address. Each pair adds elements, and nothing else.
    build_translation: Callable[[str, NetworkConfig, dict[str, str]], Ruleset]


def build_host_base(config: NetworkConfig, entry_chain: str) -> Ruleset:
    """With an empty `entry_chain`, nothing is forwarded."""
    network = ipaddress.IPv4Network(config.private_network)
    # Not "vm*", which would also match an operator's interface such as vmbr0.
    name = get_interface_name(str(network.network_address))
    guest_interfaces = name[: len("vm") + min(network.prefixlen // 4, 7)] + "*"
    base = _build_isolation(config, f'iifname "{guest_interfaces}" drop')
    dispatch_rules = [f"goto {entry_chain}"] if entry_chain else []
    base.add_chain("dispatch", *dispatch_rules, hook=Hook("forward", 0, "drop"))
    return base


def build_gateway_base(config: NetworkConfig, entry_chain: str) -> Ruleset:
    public = f'"{config.public_interface}"'
    base = _build_isolation(config, f"iifname {public} ip protocol != icmp drop")
    own_networks = f"{{ {config.private_network}, {config.floating_network} }}"
    base.add_chain(
        "dispatch",
        f"iifname {public} ip daddr {config.private_network} drop",
        f"iifname {public} ip saddr {own_networks} drop",
        *([f"goto {entry_chain}"] if entry_chain else []),
        hook=Hook("prerouting", -300, "accept"),
    )
    base.add_chain(
        "transit",
        f"iifname {{ {OVERLAY}, {public} }} oifname {OVERLAY} accept",
        f"iifname {OVERLAY} oifname {public} ip saddr {config.floating_network}"
        f" ip daddr != {config.floating_network} accept",
        hook=Hook("forward", 0, "drop"),
    )
    return base


def _build_isolation(config: NetworkConfig, role_rule: str) -> Ruleset:
    """Keep tenant traffic from the node's own sockets."""
    base = Ruleset()
    base.add_chain(
        "isolation",
        f"iifname {OVERLAY} drop",
        f'iifname "{config.tunnel_interface}" udp dport {VXLAN_PORT} accept',
        f"udp dport {VXLAN_PORT} drop",
        role_rule,
        hook=Hook("input", 0, "accept"),
    )
    return base


def build_common_filter(prefix: str, ports: Collection[Port]) -> Ruleset:
    """Return the chains `egress`, which enforces anti-spoofing, and `replies`.

    There is no connection tracking, because its state would not follow a migrating guest.
    """
    ruleset = Ruleset()
    senders = (f"{get_interface_name(port.address)} . {port.address}" for port in ports)
    ruleset.add_set(f"{prefix}senders", "ifname . ipv4_addr", senders)
    ruleset.add_set(f"{prefix}incoming", "ipv4_addr", (p.address for p in ports if p.incoming))
    ruleset.add_chain(
        f"{prefix}egress",
        "meta nfproto != ipv4 drop",
        f"iifname . ip saddr != @{prefix}senders drop",
        f"udp sport {EPHEMERAL_PORTS}"
        " update @udp_flows { ip saddr . udp sport . ip daddr . udp dport }",
        "accept",
    )
    ruleset.add_chain(
        f"{prefix}replies",
        # A later fragment has no ports, and is useless without the first one.
        "ip frag-off & 0x1fff != 0 accept",
        f"tcp dport {EPHEMERAL_PORTS} tcp flags & (ack | rst) != 0 accept",
        "icmp type { echo-reply, destination-unreachable, time-exceeded } accept",
        "ip daddr . udp dport . ip saddr . udp sport @udp_flows accept",
        # The UDP flows of a guest that is migrating here are recorded on its source.
        f"udp dport {EPHEMERAL_PORTS} ip daddr @{prefix}incoming accept",
    )
    return ruleset


@functools.lru_cache(maxsize=256)
def _normalize_network(text: str) -> str:
    return str(ipaddress.IPv4Network(text, strict=False))


def get_valid_rules(port: Port) -> Iterator[SecurityRule]:
    """Yield canonical rules. An invalid one permits nothing, and never reaches nftables."""
    for rule in port.rules:
        try:
            network = _normalize_network(rule.source_network)
            if not 0 <= rule.port_min <= rule.port_max <= 65535:
                raise ValueError(f"port range {rule.port_min}-{rule.port_max} is invalid")
        except ValueError as error:
            _log.error("ignoring a security rule of guest %s: %s", port.guest_id, error)
        else:
            yield SecurityRule(rule.protocol, rule.port_min, rule.port_max, network)


def format_rule(rule: SecurityRule) -> str:
    source = "" if rule.source_network == ANY_SOURCE else f"ip saddr {rule.source_network} "
    if rule.protocol == "icmp":
        return f"{source}ip protocol icmp accept"
    port_range = f"{rule.port_min}" + (f"-{rule.port_max}" if rule.port_max > rule.port_min else "")
    return f"{source}{rule.protocol} dport {port_range} accept"
