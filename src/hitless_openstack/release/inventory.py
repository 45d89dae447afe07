"""Finds the nodes of a running cloud, and the components of each."""

import collections
import dataclasses
from collections.abc import Collection

from hitless.protocol.configuration import ConfigurationError
from hitless_openstack.agents import Agents
from hitless_openstack.client import Client
from hitless_openstack.config import COMPUTE_ROLE, OpenStackNode
from hitless_openstack.nova import COMPUTE_BINARY, Nova
from hitless_openstack.release.projects import COMPONENT_TYPES, PROJECTS
from hitless_openstack.release.site import NodeSettings, Site

# No API lists these, so they are assumed beside each conductor. The preflight verifies that.
_CONTROL_COMPONENTS = (
    *("keystone", "placement-api", "glance-api", "cinder-api", "nova-api", "neutron-api"),
    *("neutron-periodic-workers", "neutron-ovn-maintenance-worker"),
    *("ovn-nb", "ovn-sb", "ovn-northd"),
)


@dataclasses.dataclass(frozen=True)
class Inventory:
    nodes: tuple[OpenStackNode, ...]
    roles: dict[str, set[str]]  # The components of each.


async def discover_inventory(site: Site, client: Client, projects: Collection[str]) -> Inventory:
    found: dict[str, set[str]] = collections.defaultdict(set)
    for service in await Nova(client).list_services():
        found[service.host].add(service.binary)
    for agent in await Agents(client).list_agents():
        # Cinder's `backend_host` need not be the name of a node.
        if not agent.component.startswith("cinder-") or agent.host in {*found, *site.nodes}:
            found[agent.host].add(agent.component)
    declared = {name for node in site.nodes.values() for name in node.components or ()}
    nodes: list[OpenStackNode] = []
    roles: dict[str, set[str]] = {}
    for name in sorted({*found, *site.nodes}):
        settings, components = site.nodes.get(name, NodeSettings()), found[name]
        if "nova-conductor" in components:
            components |= set(_CONTROL_COMPONENTS) - declared
        if COMPUTE_BINARY in components:
            components.add("libvirtd")
        if settings.components is not None:
            components = set(settings.components)
        if not (components := _select_components(name, components, projects)):
            continue
        role = settings.role or _choose_role(name, components)
        if difference := sorted(roles.setdefault(role, components) ^ components):
            raise ConfigurationError(
                f"{name} differs from the other nodes of the role {role} in {difference}:"
                f" set nodes.{name}.role or nodes.{name}.components"
            )
        address = f"{settings.address or name}:{site.agent_port}"
        nodes.append(OpenStackNode(name, role, address, settings.rack, settings.pool))
    return Inventory(tuple(nodes), roles)


def _select_components(node: str, names: set[str], projects: Collection[str]) -> set[str]:
    for name in sorted(names - COMPONENT_TYPES.keys()):
        if (project := name.partition("-")[0]) in projects or project not in PROJECTS:
            raise ConfigurationError(f"{node} runs {name}, which hitless cannot upgrade")
    return {name for name in names & COMPONENT_TYPES.keys() if COMPONENT_TYPES[name][0] in projects}


def _choose_role(node: str, components: set[str]) -> str:
    if {COMPUTE_BINARY, "nova-conductor"} <= components:
        raise ConfigurationError(
            f"{node} runs nova-conductor and nova-compute, but a host is upgraded in one step"
        )
    defaults = {
        COMPUTE_BINARY: COMPUTE_ROLE,
        "nova-conductor": "control",
        "ovn-controller": "network",
    }
    return next((role for name, role in defaults.items() if name in components), "storage")
