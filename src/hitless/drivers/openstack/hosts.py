"""Compute hosts: their inventory, and cordons as disabled services."""

import asyncio
import itertools
import time

import msgspec

from hitless.drivers.openstack.config import COMPUTE_ROLE, OpenStackConfig
from hitless.drivers.openstack.nova import Nova, Server, Service
from hitless.drivers.openstack.state import StateStore
from hitless.orchestrator.driver import BlockedError, Blocker, Move
from hitless.placement.model import Guest, Host

COMPUTE_BINARY = "nova-compute"
DISABLED_REASON = "cordoned by hitless"
SETTLE_TIMEOUT_S = 300.0
_POLL_INTERVAL_S = 0.5


class Hosts:
    def __init__(self, config: OpenStackConfig, nova: Nova, store: StateStore) -> None:
        self._racks = {node.name: node.rack for node in config.nodes if node.role == COMPUTE_ROLE}
        self._link_mib_per_s = config.migration_mib_per_s
        self._nova = nova
        self._store = store
        self._providers: dict[str, tuple[str, int]] = {}  # UUID and memory, by host.
        self._latest: dict[str, Host] = {}
        self._revisions = itertools.count(1)

    def is_host(self, node: str) -> bool:
        return node in self._racks and node not in self._store.state.removed

    def list_incoming_moves(self, host: str) -> list[Move]:
        return [
            migration.move
            for migration in self._store.state.migrations.values()
            if migration.state in ("reserved", "running") and migration.move.destination == host
        ]

    async def get_provider_id(self, host: str) -> str:
        await self._load_providers()
        return self._providers[host][0]

    async def load_hosts(self, only: str = "") -> dict[str, Host]:
        await self._load_providers()
        revision = next(self._revisions)
        services, servers, groups = await asyncio.gather(
            self._nova.list_services(only),
            self._list_servers(only),
            self._nova.list_server_groups(),
        )
        group_ids = {m: g.id for g in groups if g.policy == "anti-affinity" for m in g.members}
        pinned_ids = {m for g in groups if g.policy == "affinity" for m in g.members}
        guests: dict[str | None, dict[str, Guest]] = {}
        for server in servers:
            is_transient = server.status == "BUILD" or server.is_deleted
            is_live = server.status in ("ACTIVE", "PAUSED", "MIGRATING")
            guests.setdefault(server.host, {})[server.id] = Guest(
                server.id,
                server.flavor.ram,
                group_id=group_ids.get(server.id, ""),
                migratable=is_transient or (is_live and server.id not in pinned_ids),
                # A restart of its source breaks a migration, whoever has started it.
                handoff=server.status != "MIGRATING",
                running=not is_transient,
            )
        return {
            service.host: self._merge_host(self._build_host(service, guests, revision))
            for service in services
            if service.binary == COMPUTE_BINARY
            and self.is_host(service.host)
            and service.host in self._providers
        }

    async def cordon(self, host: str, owner: str) -> None:
        """Disable the service, and wait for the work that nova-compute would lose in a restart."""
        async with self._store.edit() as state:
            state.cordons[host] = sorted({*state.cordons.get(host, ()), owner})
        for service in await self._list_compute_services(host):
            if service.status == "enabled":
                fields = {"status": "disabled", "disabled_reason": DISABLED_REASON}
                await self._nova.update_service(service, fields)
        await self._wait_for_tasks(host)

    async def uncordon(self, host: str, owner: str) -> None:
        """A service that was disabled for another reason stays disabled."""
        async with self._store.edit() as state:
            if owners := [item for item in state.cordons.pop(host, ()) if item != owner]:
                state.cordons[host] = owners
        for service in await self._list_compute_services(host):
            if not owners and service.disabled_reason == DISABLED_REASON:
                await self._nova.update_service(service, {"status": "enabled"})

    async def _list_servers(self, only: str) -> list[Server]:
        """With `only`, that host's servers and those of the sources of its incoming migrations."""
        if not only:
            return await self._nova.list_servers()
        hosts = {only, *(move.source for move in self.list_incoming_moves(only))}
        listings = await asyncio.gather(*(self._nova.list_servers(host=host) for host in hosts))
        return list(itertools.chain(*listings))

    async def _wait_for_tasks(self, host: str) -> None:
        # The scheduler may have chosen this host for a server that does not name it yet.
        unplaced_ids = {item.id for item in await self._nova.list_servers(status="BUILD")}

        def is_busy(server: Server) -> bool:
            if server.host is None:
                return server.id in unplaced_ids and server.status == "BUILD"
            # A build has no task state just after its claim, nor a delete in its last seconds.
            has_task = server.is_deleted or server.task_state not in (None, "migrating")
            return server.host == host and (has_task or server.status == "BUILD")

        deadline = time.monotonic() + SETTLE_TIMEOUT_S
        while True:
            servers = await self._nova.list_servers(status="BUILD") if unplaced_ids else []
            servers += await self._nova.list_servers(host=host)
            if not (busy := [server for server in servers if is_busy(server)]):
                return
            if time.monotonic() > deadline:
                detail = f"server {busy[0].id} is still {busy[0].task_state or busy[0].status}"
                raise BlockedError(Blocker("step_failed", host, detail))
            await asyncio.sleep(_POLL_INTERVAL_S)

    def _merge_host(self, host: Host) -> Host:
        """Nova has no revisions. A host takes that of the load that first saw it change."""
        latest = self._latest.setdefault(host.name, host)
        is_changed = msgspec.structs.replace(host, revision=latest.revision) != latest
        if is_changed and host.revision > latest.revision:
            self._latest[host.name] = host
        return self._latest[host.name]

    def _build_host(
        self, service: Service, guests: dict[str | None, dict[str, Guest]], revision: int
    ) -> Host:
        name, state = service.host, self._store.state
        # Nova moves a server's host before the source has cleaned up, which a restart would cut
        # short. The source keeps the guest until the migration has finished.
        departing = {
            migration.move.guest_id: Guest(migration.move.guest_id, 0, handoff=False, running=False)
            for migration in state.migrations.values()
            if migration.state == "running" and migration.move.source == name
        }
        resident = tuple((departing | guests.get(name, {})).values())
        incoming = tuple(
            guests[move.source][move.guest_id]
            for move in self.list_incoming_moves(name)
            if move.guest_id in guests.get(move.source, ())
        )
        cordons = list(state.cordons.get(name, ()))
        if service.state != "up" or (
            service.status != "enabled" and service.disabled_reason != DISABLED_REASON
        ):
            cordons.append("nova")
        return Host(
            name,
            self._racks[name],
            "general",
            self._providers[name][1],
            sum(guest.memory_mib for guest in resident + incoming),
            tuple(cordons),
            name in state.preferred,
            self._link_mib_per_s,
            revision=revision,
            guests=resident,
            incoming=incoming,
        )

    async def _list_compute_services(self, host: str) -> list[Service]:
        return [s for s in await self._nova.list_services(host) if s.binary == COMPUTE_BINARY]

    async def _load_providers(self) -> None:
        if self._racks.keys() - self._providers.keys() - self._store.state.removed:
            for item in await self._nova.list_hypervisors():
                if item.service.host not in self._providers:
                    memory_mib = await self._nova.get_memory_mib(item.id)
                    self._providers[item.service.host] = (item.id, memory_mib)
