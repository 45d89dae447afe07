"""Loads an inventory, and finds the entries that contradict each other."""

import collections
import ipaddress
from collections.abc import Iterable, Iterator
from pathlib import Path

from hitless.protocol.configuration import ConfigurationError, load_toml
from hitless_cloud.deployment.inventory import Inventory, parse_network
from hitless_cloud.deployment.site import Node

CONTROL_NODE_COUNT = 3
MIN_NETWORK_NODE_COUNT = 2
_MAX_REPORTED_COUNT = 10


def load_inventory(path: Path) -> Inventory:
    inventory = load_toml(path, Inventory)
    nodes = inventory.list_nodes()
    try:
        problems = [
            *_check_counts(inventory, nodes),
            *_check_names(inventory, nodes),
            *_check_addresses(inventory, nodes),
            *_check_client_networks(inventory, nodes),
        ]
    except ValueError as error:
        problems = [str(error)]
    if len(problems) > _MAX_REPORTED_COUNT:
        problems[_MAX_REPORTED_COUNT:] = [f"and {len(problems) - _MAX_REPORTED_COUNT} more"]
    if problems:
        raise ConfigurationError("\n".join(f"{path}: {problem}" for problem in problems))
    return inventory


def _check_counts(inventory: Inventory, nodes: list[Node]) -> Iterator[str]:
    counts = collections.Counter(node.role for node in nodes)
    if counts["control"] != CONTROL_NODE_COUNT:
        yield f"control_nodes has {counts['control']} nodes, expected {CONTROL_NODE_COUNT}"
    if counts["network"] < MIN_NETWORK_NODE_COUNT:
        yield (
            f"network_nodes has {counts['network']} nodes; an upgrade without packet loss needs"
            f" at least {MIN_NETWORK_NODE_COUNT}"
        )
    if not counts["host"]:
        yield "hosts is empty"
    if not (counts["storage"] or inventory.storage_addresses):
        yield "the volumes need storage_nodes or storage_addresses"
    if not any(user.get_role() == "operator" for user in inventory.users):
        yield 'users has no user with role="operator"'


def _check_names(inventory: Inventory, nodes: list[Node]) -> Iterator[str]:
    names = [*(node.name for node in nodes), *inventory.list_server_names().values()]
    yield from _find_duplicates("node or server name", names)
    # During a rotation two entries share a name, but each has a token of its own.
    yield from _find_duplicates(
        "user name", (u.name for u in inventory.users if not u.token_sha256)
    )
    digests = (user.token_sha256.lower() for user in inventory.users if user.token_sha256)
    yield from _find_duplicates("token_sha256", digests)
    programs = (Path(path).name for path in inventory.host_programs)
    yield from _find_duplicates("file name in host_programs", programs)
    uplinks: dict[str, Node] = {}
    for node in nodes:
        first = uplinks.setdefault(node.rack, node)
        if first.rack_uplink_mib_per_s != node.rack_uplink_mib_per_s:
            yield (
                f"{node.rack} has rack_uplink_mib_per_s={first.rack_uplink_mib_per_s:g} at"
                f" {first.name} and {node.rack_uplink_mib_per_s:g} at {node.name}"
            )


def _find_duplicates(subject: str, names: Iterable[str]) -> Iterator[str]:
    """Letter case is ignored, as in TLS and Ansible's SSH configuration."""
    for name, count in collections.Counter(map(str.lower, names)).items():
        if count > 1:
            yield f"the {subject} {name!r} occurs {count} times"


def _list_address_uses(inventory: Inventory, nodes: list[Node]) -> Iterator[tuple[str, str, str]]:
    """Yield each address with its owner and a description. An owner may use an address twice."""
    for node in nodes:
        for network, address in node.addresses.items():
            description = f"the {network} address of {node.name}"
            # The network agent removes a health address, so it can serve nothing else.
            yield address, description if network.endswith("_health") else node.name, description
        if node.public_gateway:
            yield node.public_gateway, "", f"the public_gateway of {node.name}"
    for address in inventory.api_addresses:
        yield address, "", "in api_addresses"
    for endpoint in inventory.storage_addresses:
        yield endpoint.partition(":")[0], "", "in storage_addresses"


def _check_addresses(inventory: Inventory, nodes: list[Node]) -> Iterator[str]:
    private = parse_network("private_network", inventory.private_network)
    floating = parse_network("floating_network", inventory.floating_network)
    if private.overlaps(floating):
        yield f"private_network={private} overlaps floating_network={floating}"
    if private.prefixlen != floating.prefixlen:
        yield f"private_network={private} and floating_network={floating} differ in size"
    first_uses: dict[str, tuple[str, str]] = {}
    for address, owner, description in _list_address_uses(inventory, nodes):
        first_owner, first_description = first_uses.setdefault(address, (owner, description))
        if first_owner != owner:
            yield f"{address} is both {first_description} and {description}"
        parsed = ipaddress.IPv4Address(address)
        for key, network in (("private_network", private), ("floating_network", floating)):
            if parsed in network:
                yield f"{address} is {description}, but the guests' {key}={network} contains it"


def _check_client_networks(inventory: Inventory, nodes: list[Node]) -> Iterator[str]:
    key, values = "database.client_networks", inventory.database.client_networks
    networks = [parse_network(key, value) for value in values]
    for node in nodes:
        if networks and node.role == "control":
            address = ipaddress.IPv4Address(node.addresses["management"])
            if not any(address in network for network in networks):
                yield f"{key}={list(values)} excludes {node.name} at {address}"
