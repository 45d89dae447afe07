"""The lab's nodes, their addresses, and the machine that each one runs on."""

import ipaddress
import itertools
import math
from pathlib import Path

import msgspec

from hitless_cloud.deployment.ports import FIRST_NBD_PORT
from hitless_cloud.deployment.site import Node, Site
from hitless_lab.description import FLOATING_NETWORK, PRIVATE_NETWORK, LabNode, Role
from hitless_lab.layout import Layout, PlannedHost
from hitless_lab.scenario import Scenario
from hitless_lab.scenario_values import Network

NETWORKS: dict[Network, ipaddress.IPv4Network] = {
    "management": ipaddress.IPv4Network("10.1.0.0/16"),
    "tenant": ipaddress.IPv4Network("10.2.0.0/16"),
    "migration": ipaddress.IPv4Network("10.3.0.0/16"),
    "storage": ipaddress.IPv4Network("10.4.0.0/16"),
    "public": ipaddress.IPv4Network("10.5.0.0/16"),
}
BALANCER_ADDRESS = "10.5.254.1"  # Local to each client node.
_ROLE_NETWORKS: dict[Role, tuple[Network, ...]] = {
    "control": ("management", "public"),
    "network": ("management", "tenant", "public"),
    "storage": ("storage",),
    "client": ("management", "public"),
    "host": ("management", "tenant", "migration", "storage"),
}
_ROLE_OFFSETS = {"control": 0, "network": 256, "storage": 512, "client": 1024, "host": 4096}
_ROUTER_OFFSET = 2304
_HEALTH_ADDRESS_OFFSET = 128
_GUESTS_PER_NBD_SERVER = 1000


def plan_nodes(
    scenario: Scenario,
    layout: Layout,
    directory: Path,
    machine_count: int,
    probe_machine_count: int = 0,
) -> tuple[LabNode, ...]:
    """Each machine has a client. With several, the first and the probe machines have no more."""
    nodes = [create_node(directory, "client", index, index) for index in range(machine_count)]
    fleet = scenario.fleet
    server_counts: dict[Role, int] = {
        "control": fleet.control_node_count,
        "storage": fleet.storage_node_count,
        "network": fleet.network_node_count,
    }
    available = list(range(1 + probe_machine_count, machine_count)) or [0]
    machines = itertools.cycle(available)
    for role, count in server_counts.items():
        nodes += [create_node(directory, role, index, next(machines)) for index in range(count)]
    available = available[sum(server_counts.values()) :] or available
    # One qdisc enforces a rack's uplink limit, so such a rack stays on one machine.
    keeps_racks = bool(scenario.migration.rack_uplink_mib_per_s)
    keys = [host.rack if keeps_racks else host.name for host in layout.hosts]
    ranks = {key: rank for rank, key in enumerate(dict.fromkeys(keys))}
    # In blocks: an upgrade takes one host from each rack in turn, and round robin can put all of
    # those on one machine (journal/measurements/many-machines.md).
    for index, (key, host) in enumerate(zip(keys, layout.hosts, strict=True)):
        machine = available[ranks[key] * len(available) // len(ranks)]
        nodes.append(create_node(directory, "host", index, machine, host))
    return tuple(nodes)


def create_node(
    directory: Path, role: Role, index: int, machine: int, host: PlannedHost | None = None
) -> LabNode:
    name, number = f"{role}-{index}", _ROLE_OFFSETS[role] + index + 1
    addresses = {network: str(NETWORKS[network][number]) for network in _ROLE_NETWORKS[role]}
    return LabNode(name, role, str(directory / "nodes" / name), addresses, machine, host)


def get_node_number(node: LabNode) -> int:
    """Return the host part of the node's addresses, which is unique and positive."""
    return int(ipaddress.IPv4Address(next(iter(node.addresses.values())))) & 0xFFFF


def get_gateway(network: Network) -> str:
    return str(NETWORKS[network][-2])


def get_router_address(machine: int) -> str:
    """Return the source address of the health checks that the router of `machine` sends."""
    return str(NETWORKS["public"][_ROUTER_OFFSET + machine])


def get_health_address(node: LabNode, network: Network) -> str:
    """Return the address that a network node holds on `network` while it can forward."""
    if node.role != "network" or network == "management":
        return ""
    return str(ipaddress.IPv4Address(node.addresses[network]) + _HEALTH_ADDRESS_OFFSET)


def list_nbd_ports(scenario: Scenario) -> range:
    guests_per_node = scenario.guests.guest_count / scenario.fleet.storage_node_count
    count = max(2, math.ceil(guests_per_node / _GUESTS_PER_NBD_SERVER))
    return range(FIRST_NBD_PORT, FIRST_NBD_PORT + count)


def describe_node(scenario: Scenario, node: LabNode) -> Node:
    addresses = {str(network): address for network, address in node.addresses.items()}
    hardware_class = scenario.fleet.get_hardware_class(node.name) or ""
    result = Node(node.name, node.role, addresses, hardware_class=hardware_class)
    if node.role == "network":
        addresses["tenant_health"] = get_health_address(node, "tenant")
        addresses["public_health"] = get_health_address(node, "public")
        return msgspec.structs.replace(
            result, public_interface="public", public_gateway=get_gateway("public")
        )
    if node.host:
        return msgspec.structs.replace(
            result,
            rack=node.host.rack,
            pool=node.host.pool,
            memory_mib=node.host.memory_mib,
            migration_mib_per_s=node.host.migration_mib_per_s,
            rack_uplink_mib_per_s=scenario.migration.rack_uplink_mib_per_s,
        )
    return result


def describe_site(scenario: Scenario, nodes: tuple[LabNode, ...]) -> Site:
    storage_addresses = tuple(
        f"{server.addresses['storage']}:{port}"
        for server in nodes
        if server.role == "storage"
        for port in list_nbd_ports(scenario)
    )
    control_nodes = (describe_node(scenario, node) for node in nodes if node.role == "control")
    return Site(tuple(control_nodes), PRIVATE_NETWORK, FLOATING_NETWORK, storage_addresses)
