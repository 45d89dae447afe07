"""Compute hosts, as the drain planner sees them."""

import asyncio
import itertools
from collections.abc import Mapping

import msgspec

from hitless.placement.model import Guest, Host
from hitless_openstack.config import COMPUTE_ROLE, OpenStackConfig
from hitless_openstack.cordons import DISABLED_REASON
from hitless_openstack.nova import Nova, Server, ServerGroup, Service
from hitless_openstack.occupancy import Occupancies, Occupancy
from hitless_openstack.state import StateStore


class Hosts:
    def __init__(
        self, config: OpenStackConfig, nova: Nova, store: StateStore, occupancies: Occupancies
    ) -> None:
        self.latest: dict[str, Host] = {}
        self.latest_groups: dict[str, ServerGroup] = {}  # By server ID.
        self._racks = {node.name: node.rack for node in config.nodes if node.role == COMPUTE_ROLE}
        self._link_mib_per_s = config.migration_mib_per_s
        self._nova = nova
        self._store = store
        self._occupancies = occupancies
        self._revisions = itertools.count(1)

    def is_host(self, node: str) -> bool:
        return node in self._racks and node not in self._store.state.removed

    async def load_hosts(self, only: str = "") -> dict[str, Host]:
        revision = next(self._revisions)
        listed = await self._nova.list_compute_services(only)
        if not (services := {item.host: item for item in listed if self.is_host(item.host)}):
            return {}
        occupancies, server_groups = await asyncio.gather(
            self._occupancies.load_occupancies(services), self._nova.list_server_groups()
        )
        groups = {server_id: group for group in server_groups for server_id in group.members}
        self.latest_groups = groups
        hosts = {
            name: self._build_host(service, occupancies[name], groups, revision)
            for name, service in services.items()
        }
        return {name: self._merge_host(host) for name, host in hosts.items()}

    def _merge_host(self, host: Host) -> Host:
        """Nova has no revisions. A host takes that of the load that first saw it change."""
        latest = self.latest.setdefault(host.name, host)
        is_changed = msgspec.structs.replace(host, revision=latest.revision) != latest
        if is_changed and host.revision > latest.revision:
            self.latest[host.name] = host
        return self.latest[host.name]

    def _build_host(
        self,
        service: Service,
        occupancy: Occupancy,
        groups: Mapping[str, ServerGroup],
        revision: int,
    ) -> Host:
        name, state = service.host, self._store.state
        resident = (
            # A restart would interrupt the source's cleanup, so it keeps the guest until then.
            *(
                Guest(key, 0, handoff=False, running=False)
                for key in sorted(occupancy.departing_ids)
            ),
            *(_build_guest(server, groups.get(server.id)) for server in occupancy.resident),
        )
        incoming = tuple(_build_guest(item, groups.get(item.id)) for item in occupancy.arriving)
        cordons = list(state.cordons.get(name, ()))
        if service.state != "up" or (
            service.status != "enabled" and service.disabled_reason != DISABLED_REASON
        ):
            cordons.append("nova")
        return Host(
            name,
            self._racks[name],
            "general",
            occupancy.memory_mib,
            sum(guest.memory_mib for guest in resident + incoming),
            tuple(cordons),
            name in state.preferred,
            self._link_mib_per_s,
            revision=revision,
            guests=resident,
            incoming=incoming,
        )


def _build_guest(server: Server, group: ServerGroup | None) -> Guest:
    policy = group.policy if group else ""
    is_transient = server.status == "BUILD" or server.is_deleted
    is_live = server.status in ("ACTIVE", "PAUSED", "MIGRATING")
    return Guest(
        server.id,
        server.flavor.ram,
        group_id=group.id if group and policy == "anti-affinity" else "",
        migratable=is_transient or (is_live and policy != "affinity"),
        # A restart of its source breaks a migration, whoever has started it.
        handoff=server.status != "MIGRATING",
        running=not is_transient,
    )
