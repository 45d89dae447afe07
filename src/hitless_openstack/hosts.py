"""Compute hosts, as the drain planner sees them."""

import collections
import itertools
from collections.abc import Iterable

import msgspec

from hitless.placement.model import Guest, Host
from hitless_openstack.cache_expiry import CacheExpiry
from hitless_openstack.config import COMPUTE_ROLE, OpenStackConfig
from hitless_openstack.cordons import DISABLED_REASON, Cordons
from hitless_openstack.migrations import Migrations
from hitless_openstack.nova import Aggregate, Nova, Server, ServerGroup, Service
from hitless_openstack.occupancy import Occupancies, Occupancy
from hitless_openstack.pacing import estimate_link_idle_s
from hitless_openstack.state import StateStore


class Hosts:
    def __init__(
        self,
        config: OpenStackConfig,
        nova: Nova,
        store: StateStore,
        occupancies: Occupancies,
        cordons: Cordons,
        migrations: Migrations,
    ) -> None:
        self.latest: dict[str, Host] = {}
        self.latest_groups: dict[str, ServerGroup] = {}  # By server ID.
        self.latest_traits: dict[str, tuple[str, ...]] = {}  # By server ID.
        self._pools: dict[str, str] | None = None  # By host.
        self._zones: dict[str, str] = {}  # By host. Nova's default zone is omitted.
        self._nodes = {node.name: node for node in config.nodes if node.role == COMPUTE_ROLE}
        self._config = config
        self._nova = nova
        self._store = store
        self._occupancies = occupancies
        self._cordons = cordons
        self._migrations = migrations
        self._expiry = CacheExpiry()
        self._revisions = itertools.count(1)

    def is_host(self, node: str) -> bool:
        return node in self._nodes and node not in self._store.state.removed

    async def load_hosts(self, only: str = "") -> dict[str, Host]:
        revision = next(self._revisions)
        is_refresh = not only and self._expiry.is_expired()
        listed = await self._nova.list_compute_services(only)
        if not (services := {item.host: item for item in listed if self.is_host(item.host)}):
            return {}
        await self._cordons.enforce_cordons(services.values())
        occupancies = await self._occupancies.load_occupancies(services, is_refresh=is_refresh)
        for item in occupancies.values():
            item.resident = [await self._migrations.repair_server(s) for s in item.resident]
        servers = [s for item in occupancies.values() for s in item.resident + item.arriving]
        # A server joins a group only at its creation.
        if is_refresh or any(server.id not in self.latest_traits for server in servers):
            groups = await self._nova.list_server_groups()
            self.latest_groups = {key: group for group in groups for key in group.members}
        traits = {server.id: server.flavor.list_traits() for server in servers}
        self.latest_traits = self.latest_traits | traits if only else traits
        if self._pools is None or not only:
            aggregates = await self._nova.list_aggregates()
            self._pools = _build_pools(aggregates)
            self._zones = {
                host: zone
                for item in aggregates
                if (zone := item.metadata.get("availability_zone"))
                for host in item.hosts
            }
        hosts = {
            name: self._build_host(
                service, occupancies[name], self._pools.get(name, "general"), revision
            )
            for name, service in services.items()
        }
        if not only:
            self._expiry.record_load(is_refresh=is_refresh)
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
        default_pool: str,
        revision: int,
    ) -> Host:
        name, state = service.host, self._store.state
        pool, groups = self._nodes[name].pool or default_pool, self.latest_groups
        resident = (
            # A restart would interrupt the source's cleanup, so it keeps the guest until then.
            *(
                Guest(key, 0, pool, handoff=False, running=False)
                for key in sorted(occupancy.departing_ids)
            ),
            *(_build_guest(server, pool, groups.get(server.id)) for server in occupancy.resident),
        )
        incoming = tuple(
            _build_guest(item, pool, groups.get(item.id)) for item in occupancy.arriving
        )
        cordons = list(state.cordons.get(name, ()))
        is_own_cordon = bool(cordons) and service.disabled_reason == DISABLED_REASON
        if service.state != "up" or (service.status != "enabled" and not is_own_cordon):
            cordons.append("nova")
        mib_per_s = self._migrations.throughput.mib_per_s
        idle_s = estimate_link_idle_s(self._config, [g.memory_mib / mib_per_s for g in resident])
        return Host(
            name,
            self._nodes[name].rack,
            pool,
            occupancy.memory_mib,
            sum(guest.memory_mib for guest in resident + incoming),
            tuple(cordons),
            name in state.preferred,
            mib_per_s,
            revision=revision,
            guests=resident,
            incoming=incoming,
            migration_overhead_s=idle_s / max(len(resident), 1),
            zone=self._zones.get(name, ""),
        )


def _build_pools(aggregates: Iterable[Aggregate]) -> dict[str, str]:
    """Nova's filters treat hosts alike if their aggregates have the same metadata."""
    metadata: dict[str, set[str]] = collections.defaultdict(set)
    for aggregate in aggregates:
        for host in aggregate.hosts:
            metadata[host].update(f"{key}={value}" for key, value in aggregate.metadata.items())
    return {host: ",".join(sorted(items)) for host, items in metadata.items() if items}


def _build_guest(server: Server, pool: str, group: ServerGroup | None) -> Guest:
    policy = group.policy if group else ""
    is_transient = server.status == "BUILD" or server.is_deleted
    has_affinity = group is not None and policy == "affinity" and len(group.members) > 1
    return Guest(
        server.id,
        server.flavor.ram,
        pool,
        # The planner knows only a limit of 1. A reservation checks any other.
        group_id=group.id if group and group.host_limit == 1 else "",
        migratable=is_transient or (server.can_move and not has_affinity),
        # A restart of its source breaks a migration, whoever has started it.
        handoff=server.status != "MIGRATING",
        running=not is_transient,
    )
