"""Which of the configured nodes are managed, and the services that have failed on them."""

import asyncio
import contextlib
import math
import time

from hitless.orchestrator.driver import BlockedError, Blocker
from hitless_openstack.agents import Agent, Agents
from hitless_openstack.config import COMPUTE_ROLE, OpenStackConfig
from hitless_openstack.nova import CONDUCTOR_BINARY, Nova, Service
from hitless_openstack.release.projects import COMPONENT_TYPES
from hitless_openstack.state import StateStore

_AGENTS_MAX_AGE_S = 5.0  # Health is polled every second, and Neutron lists agents slowly.
_LISTING_TIMEOUT_S = 5.0  # A rollback that repairs an API needs the nodes and the members.


class Membership:
    def __init__(
        self, config: OpenStackConfig, nova: Nova, agents: Agents, store: StateStore
    ) -> None:
        self._roles = {node.name: node.role for node in config.nodes}
        self._nova = nova
        self._agents = agents
        self._store = store
        self._listed_agents: list[Agent] = []
        self._listed_at = -math.inf
        self._lock = asyncio.Lock()

    def is_managed(self, node: str) -> bool:
        return node in self._roles and node not in self._store.state.removed

    async def load_agents(self) -> list[Agent]:
        """Return the enabled services of Cinder and Neutron that a release can have."""
        async with self._lock:
            if time.monotonic() - self._listed_at > _AGENTS_MAX_AGE_S:
                self._listed_agents = await self._agents.list_agents()
                self._listed_at = time.monotonic()
        return [a for a in self._listed_agents if a.is_enabled and a.component in COMPONENT_TYPES]

    async def list_failed_agents(self) -> list[Agent]:
        """Return none while an API fails, which `check_cloud` reports."""
        with contextlib.suppress(ConnectionError, BlockedError, TimeoutError):
            async with asyncio.timeout(_LISTING_TIMEOUT_S):
                agents = await self.load_agents()
            return sorted({a for a in agents if not a.is_up and self.is_managed(a.host)})
        return []

    async def list_services(self) -> list[Service]:
        """Return Nova's services, without those that `remove_node` has retained."""
        return [item for item in await self._nova.list_services() if not self._is_retained(item)]

    async def delete_retained_services(self) -> None:
        for service in filter(self._is_retained, await self._nova.list_services()):
            await self._nova.delete_service(service)

    def _is_retained(self, service: Service) -> bool:
        is_down_conductor = service.binary == CONDUCTOR_BINARY and service.state != "up"
        return is_down_conductor and service.host in self._store.state.removed

    async def remove_node(self, node: str, *, retains_conductor: bool) -> None:
        """Afterwards no service of `node` is up, so one that is shows a new deployment."""
        if node in await self._list_hosts_with_agents({node}):
            detail = "still has a service of Cinder or Neutron that is up: stop or disable it first"
            raise BlockedError(Blocker("step_failed", node, detail))
        services = await self._nova.list_services(node)
        retained = [s for s in services if retains_conductor and s.binary == CONDUCTOR_BINARY]
        if any(service.state == "up" for service in retained):
            detail = (
                "has the last old conductor, whose record a rollback needs: wait until it is down"
            )
            raise BlockedError(Blocker("step_failed", node, detail))
        for service in services:
            if service not in retained:
                await self._nova.delete_service(service)
        async with self._store.edit() as state:
            state.removed.add(node)
            state.unpinned.pop(node, None)

    async def readmit_nodes(self) -> None:
        """Manage each removed node again that serves tenants, and forget the unconfigured ones."""
        removed = self._store.state.removed
        names = removed - self._roles.keys()
        with contextlib.suppress(ConnectionError, BlockedError, TimeoutError):
            async with asyncio.timeout(_LISTING_TIMEOUT_S):
                if configured := removed - names:
                    services = await self._nova.list_services()
                    names |= configured & {item.host for item in services if item.state == "up"}
                    names |= await self._list_hosts_with_agents(configured)
        if names:
            async with self._store.edit() as state:
                state.removed -= names

    async def _list_hosts_with_agents(self, nodes: set[str]) -> set[str]:
        """A compute's agents do not count: without nova-compute, it serves no tenant."""
        if not (others := {node for node in nodes if self._roles.get(node) != COMPUTE_ROLE}):
            return set()
        return others & {agent.host for agent in await self.load_agents() if agent.is_up}
