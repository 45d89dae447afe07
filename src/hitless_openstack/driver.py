"""OpenStack behind the driver protocol.

A release starts pinned to its predecessor's compute RPC version. Its manifest's `unpin` command
lifts the pin on one node and restarts the services there, since Nova reads the pin only at start.
A host's pin follows the oldest compute service instead, so its `reload` command is enough.
"""

import asyncio
import contextlib
import itertools
import logging
import secrets
import time
from collections.abc import Callable, Collection, Mapping, Sequence

import msgspec

from hitless.database.client import Database
from hitless.database.config import DatabaseConfig
from hitless.drivers.schema_commands import SchemaCommands, SchemaTable, refuse_schema_table
from hitless.orchestrator.driver import (
    BlockedError,
    Blocker,
    CloudVersion,
    Guarantees,
    Member,
    Metric,
    Migration,
    Move,
    Node,
    RemovedNode,
    Sample,
    SchemaProgress,
)
from hitless.placement.model import Host
from hitless.protocol.bundle import Bundle
from hitless.protocol.manifest import SchemaStep
from hitless.protocol.node_api import NodeApi, NodeRefusedError, NodeUnreachableError, StepOutcome
from hitless.rpc.tasks import TaskSet
from hitless_openstack.agents import Agent, Agents
from hitless_openstack.canary_servers import CanaryServers
from hitless_openstack.client import Client
from hitless_openstack.config import (
    RELOAD_COMMAND,
    RELOAD_GROUP_SIZE,
    UNPIN_COMMAND,
    OpenStackConfig,
)
from hitless_openstack.cordons import Cordons
from hitless_openstack.evidence import Evidence, build_metrics
from hitless_openstack.guest_checks import GuestChecks
from hitless_openstack.hosts import Hosts
from hitless_openstack.membership import Membership
from hitless_openstack.migrations import Migrations
from hitless_openstack.nova import COMPUTE_BINARY, CONDUCTOR_BINARY, Nova, Service
from hitless_openstack.occupancy import Occupancies
from hitless_openstack.preflight import find_setting_problems
from hitless_openstack.providers import Providers
from hitless_openstack.proxy_fence import fence_proxies, watch_proxy
from hitless_openstack.release.projects import COMPONENT_TYPES
from hitless_openstack.reservations import Reservations
from hitless_openstack.server_holds import ServerHolds
from hitless_openstack.state import State, StateStore

_log = logging.getLogger(__name__)
_UNPIN_OWNER = "unpin"
# A restarted service answers RPCs 5 s before its first heartbeat.
_HEARTBEAT_TIMEOUT_S = 20.0
_HEALTH_STATUS_TIMEOUT_S = 0.5  # A deferred host may be off for hours, and must delay no check.
_CHANGE_INTERVAL_S = 1.0  # Nova announces no changes over its API.
_NO_CANARY_BLOCKER = Blocker(
    "precondition_failed",
    "canary",
    "a soak has no evidence without `[server.driver.canary]`: configure it and restart the servers,"
    " or resume with `--soak 0s`",
)


class OpenStackDriver:
    guarantees = Guarantees(rollback_after_activation=False, only_first_roles_write_rows=True)

    def __init__(
        self,
        config: OpenStackConfig,
        nodes: NodeApi,
        database: DatabaseConfig,
        get_schema_table: Callable[[], SchemaTable] = refuse_schema_table,
    ) -> None:
        self._config = config
        self._nodes = nodes
        self._database = Database(database)
        release = config.initial_release
        initial_state = State(1, CloudVersion(release, release, release))
        self._store = StateStore(self._database, "openstack_state", initial_state)
        self._client = Client(config.clouds_file, config.cloud)
        self._nova = Nova(self._client)
        self._evidence = config.canary and Evidence(
            self._nova, CanaryServers(self._client, config.canary)
        )
        self._membership = Membership(config, self._nova, Agents(self._client), self._store)
        providers = Providers(self._nova)
        self._occupancies = Occupancies(self._nova, self._store, providers)
        self._holds = ServerHolds(config, self._client, self._store)
        self._cordons = Cordons(self._nova, self._store, self._occupancies, self._holds)
        self._migrations = Migrations(self._nova, self._store, config)
        self._hosts = Hosts(
            config, self._nova, self._store, self._occupancies, self._cordons, self._migrations
        )
        self._guest_checks = GuestChecks(self._nova, self._occupancies, len(config.nodes))
        self._reservations = Reservations(self._nova, self._store, self._hosts, providers)
        self._schema = SchemaCommands(
            get_schema_table,
            nodes,
            lambda: self._store.state.version.contracted,
            self._choose_schema_node,
            lambda node: node not in self._store.state.removed,
        )
        self._tasks = TaskSet()
        self._unpinning_nodes: set[str] = set()  # Their services are down on purpose.
        self._unpin_baselines: dict[str, bytes] = {}  # Kept for a retry after the restart.
        self._selections: dict[str, Mapping[str, str]] = {}  # By node.
        self._reloadable_releases: set[str] = set()  # The latest protected host has reloaded them.

    async def warm_up(self) -> None:
        await self._database.refresh_connections()

    async def close(self) -> None:
        await self._tasks.cancel()
        if self._evidence:
            await self._evidence.cancel_probes()
        await self._database.close()

    async def fence(self, epoch: int) -> None:
        await self._store.fence(epoch)
        await self._tasks.cancel()
        fencing = self._tasks.spawn_isolated(fence_proxies(self._config, epoch))
        self._client.set_epoch(epoch, fencing)
        self._tasks.spawn_isolated(self._cordons.watch_cordons())
        backup_holders: set[str] = set()
        for address in self._config.proxy_sockets:
            self._tasks.spawn_isolated(watch_proxy(address, epoch, self._holds, backup_holders))

    async def list_nodes(self) -> list[Node]:
        await self._membership.readmit_nodes()
        return [
            Node(node.name, node.role, node.agent_address, node.rack)
            for node in self._config.nodes
            if node.name not in self._store.state.removed
        ]

    async def list_removed_nodes(self) -> list[RemovedNode]:
        """Removal deletes Nova's services, so such a node is deployed again, not updated."""
        return []

    async def list_members(self, *, unreachable_only: bool = False) -> list[Member]:
        """Every service that Nova knows: unlike in Nova's own rule, also a forced-down one.

        Those of Cinder and Neutron are members while they are enabled and down.
        """
        await self._schema.save_failures()
        exempt_nodes = set(self._unpinning_nodes)
        services = await self._membership.list_services()
        services += map(_convert_agent, await self._membership.list_failed_agents())
        if unreachable_only:
            exempt_nodes |= self._unpinning_nodes
            services = [s for s in services if s.state != "up" and s.host not in exempt_nodes]
        timeout_s = _HEALTH_STATUS_TIMEOUT_S if unreachable_only else None
        return list(await asyncio.gather(*(self._describe_member(s, timeout_s) for s in services)))

    async def get_version(self) -> CloudVersion:
        return (await self._store.get_confirmed_state()).version

    async def set_cap(self, release: str) -> bool:
        """Unpin one control node or one group of hosts, so that a pause can stop the rest."""
        version = await self.get_version()
        if release == version.contracted:
            if version.cap != release:
                detail = f"Nova cannot return to {release} once {version.cap} is unpinned"
                raise BlockedError(Blocker("step_failed", "cap", detail))
            return True
        if version.cap != release:
            if blockers := _find_pin_holders(await self.list_members(), release):
                raise BlockedError(*blockers)
            await self._membership.delete_retained_services()
            async with self._store.edit() as state:
                state.version = CloudVersion(release, release, version.contracted)
        names = [node.name for node in await self.list_nodes()]
        pinned = [name for name in names if self._store.state.unpinned.get(name) != release]
        others = [name for name in pinned if not self._hosts.is_host(name)]
        # The conductors go first: they cache the oldest service version for the hosts.
        if not others and release in self._reloadable_releases:
            await self._reload_hosts(pinned[:RELOAD_GROUP_SIZE], release)
        else:
            group = others[:1] or pinned[: self._config.get_unpin_limit()]
            unpins = (self._unpin_node(name, release) for name in group)
            for error in await asyncio.gather(*unpins, return_exceptions=True):
                if error is not None:
                    raise error
        return all(self._store.state.unpinned.get(name) == release for name in pinned)

    async def find_release_problems(self, bundle: Bundle) -> list[str]:
        problems = await find_setting_problems(self._nodes, await self.list_nodes(), bundle)
        names = {component.name for component in bundle.manifest.components}
        return problems + (
            await self._holds.find_problems(names) if COMPUTE_BINARY in names else []
        )

    async def commit_contract(self, bundle: Bundle) -> None:
        release = bundle.manifest.release
        if (await self.get_version()).cap != release:
            raise BlockedError(Blocker("step_failed", "cap", f"{release} is still pinned"))
        await self._schema.discard_other_runs(bundle, is_patch=False)
        async with self._store.edit() as state:
            state.version = CloudVersion(release, release, release)

    async def advance_schema_step(self, bundle: Bundle, step: SchemaStep) -> SchemaProgress:
        """Each call repeats a migrate step, since a late node may have been switched meanwhile."""
        await self._store.get_confirmed_state()
        run = self._schema.find_run(bundle, step)
        if step.phase == "migrate" and run and run.state == "succeeded":
            await self._schema.outdate_runs([run])
        return SchemaProgress(done=await self._schema.apply_step(bundle, step))

    async def undo_schema_step(self, bundle: Bundle, step: SchemaStep) -> None:
        """Nova has no downgrade, and runs on the newer schema. The next upgrade repeats `step`."""
        await self._store.get_confirmed_state()
        await self._schema.undo_step(bundle, step, retains=False)

    async def _choose_schema_node(self, step: SchemaStep) -> str:
        if nodes := [node.name for node in await self.list_nodes() if node.role == step.role]:
            return nodes[0]
        detail = f"needs a command and a node of its role, not {step.role!r}"
        raise BlockedError(Blocker("step_failed", step.name, detail))

    async def restore_version(self, version: CloudVersion | None) -> None:
        if version:
            async with self._store.edit() as state:
                state.version = version

    def get_saved_cordons(self, node: str) -> frozenset[str]:
        return frozenset(self._store.state.cordons.get(node, ())) - {_UNPIN_OWNER}

    async def restore_cordons(self, owners: Mapping[str, frozenset[str]]) -> None:
        async with self._store.edit() as state:
            for node in filter(self._hosts.is_host, owners):
                kept = {_UNPIN_OWNER}.intersection(state.cordons.pop(node, ()))
                if names := sorted(owners[node] | kept):
                    state.cordons[node] = names

    async def cordon(self, node: str, owner: str) -> None:
        if self._hosts.is_host(node):
            await self._cordons.cordon(node, owner)

    async def uncordon(self, node: str, owner: str, *, preferred: bool | None = None) -> None:
        # A removed host's cordon would disable its next deployment.
        if self._hosts.is_host(node) or node in self._store.state.cordons:
            await self._cordons.uncordon(node, owner)
            if preferred is not None:
                others = self._store.state.preferred - {node}
                await self.set_preferred(others | {node} if preferred else others)

    async def set_preferred(self, hosts: Collection[str]) -> None:
        """Steers migrations only; Nova's scheduler places new servers by its own weights."""
        async with self._store.edit() as state:
            state.preferred = set(hosts)

    async def prepare_switch(self, node: str) -> None:
        if self._hosts.is_host(node):
            await self._cordons.prepare_restart(node)

    async def finish_switch(self, node: str) -> None:
        if self._hosts.is_host(node):
            await self._cordons.finish_restart(node)

    async def prepare_reboot(self, node: str) -> None:
        if not self._hosts.is_host(node):
            return
        occupancy = await self._occupancies.load_occupancy(node)
        server_ids = {server.id for server in occupancy.resident + occupancy.arriving}
        if server_ids := server_ids | occupancy.departing_ids:
            raise BlockedError(Blocker("step_failed", node, f"still has server {min(server_ids)}"))
        if consumer_ids := occupancy.other_consumer_ids:
            detail = (
                f"still has an allocation of the consumer {min(consumer_ids)} in Placement:"
                " confirm the resizes from it, or run `nova-manage placement audit`"
            )
            raise BlockedError(Blocker("step_failed", node, detail))

    async def record_baseline(self, node: str) -> bytes:
        services = await self._nova.list_compute_services(node) if self._hosts.is_host(node) else []
        if not services:
            return b""
        is_up = services[0].state == "up"
        return msgspec.json.encode(await self._guest_checks.list_running_ids(node, is_up=is_up))

    async def check_node(self, node: str, baseline: bytes) -> list[Blocker]:
        if self._evidence:
            self._evidence.last_changed_node = node
        services = await self._wait_for_heartbeats(node)
        blockers = [
            Blocker("member_unreachable", f"{node}/{service.binary}", "Nova reports it down")
            for service in services
            if service.state != "up"
        ]
        if not services and self._hosts.is_host(node):
            blockers.append(Blocker("step_failed", node, "Nova has no service on this node"))
        if server_ids := msgspec.json.decode(baseline or b"[]", type=list[str]):
            blockers += await self._guest_checks.check_guests(node, server_ids, is_up=not blockers)
        return blockers

    async def check_cloud(self) -> list[Blocker]:
        try:
            await self._nova.probe_api()
            services = await self._membership.list_services()
        except (ConnectionError, BlockedError) as error:
            return [Blocker("api_unhealthy", "nova-api", str(error))]
        try:
            await self._membership.load_agents()
        except (ConnectionError, BlockedError) as error:
            return [Blocker("api_unhealthy", "cinder-api or neutron-api", str(error))]
        # Such a service would hold the pin, which is lifted only after rollback has ended.
        names = {node.name for node in await self.list_nodes()}
        detail = "is not on one of the driver's `nodes`: add its node, or delete the service"
        return [
            Blocker("member_version_mismatch", f"{service.host}/{service.binary}", detail)
            for service in services
            if service.host not in names
        ]

    async def measure_api_latency(self) -> float | None:
        started_at = time.monotonic()
        try:
            await self._nova.probe_api()
        except (ConnectionError, BlockedError):
            return None
        return time.monotonic() - started_at

    async def list_metrics(self) -> list[Metric]:
        if not (self._evidence and self._config.canary):
            raise BlockedError(_NO_CANARY_BLOCKER)
        roles = tuple(sorted({node.role for node in self._config.nodes}))
        return build_metrics(roles, self._config.canary.timeout_s)

    async def collect_evidence(self, nodes: Sequence[Node]) -> list[Sample]:
        open_hosts = [name for name, host in self._hosts.latest.items() if not host.cordons]
        return self._evidence.collect_samples(nodes, open_hosts[:1]) if self._evidence else []

    async def check_migration(self, host: str, peers: Sequence[str]) -> list[Blocker] | None:
        if not self._evidence:
            return [_NO_CANARY_BLOCKER]
        return await self._evidence.check_migration(host, peers, await self._hosts.load_hosts())

    async def stop_evidence(self) -> None:
        if self._evidence:
            await self._evidence.remove_probes()

    async def list_hosts(self, known_revisions: Mapping[str, int]) -> dict[str, Host | None]:
        await self._membership.readmit_nodes()
        hosts = await self._hosts.load_hosts()
        changed = {n: host for n, host in hosts.items() if host.revision != known_revisions.get(n)}
        return {**dict.fromkeys(known_revisions.keys() - hosts.keys()), **changed}

    async def get_host(self, name: str) -> Host | None:
        return (await self._hosts.load_hosts(name)).get(name) if self._hosts.is_host(name) else None

    async def reserve(self, moves: Sequence[Move], *, cordon: str | None, owner: str) -> bool:
        if any(move.destination == cordon for move in self._store.state.list_moves()):
            return False
        if not await self._reservations.reserve(moves):
            return False
        if cordon is not None:
            await self.cordon(cordon, owner)
        return True

    async def start_migration(
        self, migration_id: str, link_mib_per_s: float, max_throttle_ratio: float
    ) -> None:
        await self._migrations.start(migration_id, link_mib_per_s)

    async def cancel_migration(self, migration_id: str) -> None:
        await self._migrations.cancel(migration_id)

    async def list_migrations(self, migration_ids: Collection[str] = ()) -> list[Migration]:
        return await self._migrations.list_migrations(migration_ids)

    async def wait_for_change(self, timeout_s: float) -> None:
        await asyncio.sleep(min(timeout_s, _CHANGE_INTERVAL_S))

    async def remove_member(self, node: str, component: str) -> None:
        if component in COMPONENT_TYPES and not component.startswith("nova-"):
            detail = "is not Nova's: disable or delete it in Cinder or Neutron"
            raise BlockedError(Blocker("step_failed", f"{node}/{component}", detail))
        if component == CONDUCTOR_BINARY and await self._has_last_old_conductor(node):
            detail = (
                "is the last old conductor, which a rollback needs: repair it or remove its node"
            )
            raise BlockedError(Blocker("step_failed", f"{node}/{component}", detail))
        for service in await self._nova.list_services(node):
            if service.binary == component:
                await self._nova.delete_service(service)

    async def remove_host(self, host: str, *, powered_off: bool) -> list[str]:
        """Nova deletes a compute service only once its servers are evacuated or deleted."""
        has_service = await self._nova.list_compute_services(host)
        if has_service and (servers := (await self._occupancies.load_occupancy(host)).resident):
            detail = f"evacuate or delete its servers first: {', '.join(s.id for s in servers)}"
            raise BlockedError(Blocker("step_failed", host, detail))
        retains_conductor = await self._has_last_old_conductor(host)
        await self._membership.remove_node(host, retains_conductor=retains_conductor)
        return []

    async def _has_last_old_conductor(self, node: str) -> bool:
        """Nova starts no conductor that is older than the records of all conductors."""
        services = [s for s in await self._nova.list_services() if s.binary == CONDUCTOR_BINARY]
        members = await asyncio.gather(*map(self._describe_member, services))
        old_nodes = {m.node for m in members if m.release == self._store.state.version.floor}
        return len(members) > 1 and old_nodes == {node}

    async def _describe_member(self, service: Service, timeout_s: float | None = None) -> Member:
        """Nova's API hides service versions. Without its node agent's word, a service is old."""
        state = self._store.state
        release = state.version.floor
        if any(node.name == service.host for node in self._config.nodes):
            with contextlib.suppress(NodeUnreachableError):
                selected = await self._load_selection(service.host, timeout_s)
                release = selected.get(service.binary, release)
        acknowledged = state.version.cap in (
            state.version.contracted,
            state.unpinned.get(service.host),
        )
        is_up = service.state == "up"
        return Member(service.host, service.binary, service.id, release, is_up, acknowledged)

    async def _load_selection(self, node: str, timeout_s: float | None) -> Mapping[str, str]:
        """Return the release of each component. After `timeout_s`, the previous answer serves."""
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(timeout_s):
                self._selections[node] = (await self._nodes.get_status(node)).selected
        return self._selections.get(node, {})

    async def _reload_hosts(self, hosts: Sequence[str], release: str) -> None:
        """They stay in service. After a failure, `_unpin_node` continues with that host."""
        results = await asyncio.gather(*(self._reload_host(name, release) for name in hosts))
        if not all(results):
            self._reloadable_releases.discard(release)
        async with self._store.edit() as state:
            state.unpinned |= dict.fromkeys(itertools.compress(hosts, results), release)

    async def _reload_host(self, host: str, release: str) -> bool:
        """Return False if `host` needs a restart, as with a bundle that lacks the command."""
        step_id = f"{release}/{RELOAD_COMMAND}/{secrets.token_hex(8)}"  # A repeat is harmless.
        try:
            outcome = await self._nodes.run_command(host, step_id, release, RELOAD_COMMAND)
        except (NodeRefusedError, NodeUnreachableError) as error:
            outcome = StepOutcome("failed", detail=str(error))
        if outcome.state != "succeeded":
            _log.warning("%s cannot reload nova-compute: %s", host, outcome.detail.strip())
        return outcome.state == "succeeded"

    async def _unpin_node(self, node: str, release: str) -> None:
        """A host is cordoned and its servers are held, so a reload that ends it loses nothing."""
        await self.cordon(node, _UNPIN_OWNER)
        if node not in self._unpin_baselines:
            self._unpin_baselines[node] = await self.record_baseline(node)
        await self.prepare_switch(node)
        self._unpinning_nodes.add(node)
        try:
            has_reloaded = self._hosts.is_host(node) and await self._reload_host(node, release)
            try:
                if not has_reloaded:
                    key = f"{release}/{UNPIN_COMMAND}"
                    await self._run_command(node, release, UNPIN_COMMAND, key)
            except BlockedError:
                await self.finish_switch(node)
                raise
            await self.finish_switch(node)
            blockers = await self.check_node(node, self._unpin_baselines[node])
            del self._unpin_baselines[node]  # A resume accepts the guests as they are now.
            if blockers:
                raise BlockedError(*blockers)
        finally:
            self._unpinning_nodes.discard(node)
        await self.uncordon(node, _UNPIN_OWNER)
        async with self._store.edit() as state:
            state.unpinned[node] = release
        if has_reloaded:
            self._reloadable_releases.add(release)

    async def _wait_for_heartbeats(self, node: str) -> list[Service]:
        """Return the services of `node` once all are up, or after `_HEARTBEAT_TIMEOUT_S`."""
        deadline = time.monotonic() + _HEARTBEAT_TIMEOUT_S
        while True:
            services = await self._nova.list_services(node)
            if all(service.state == "up" for service in services) or time.monotonic() > deadline:
                return services
            await asyncio.sleep(_CHANGE_INTERVAL_S)

    async def _run_command(self, node: str, release: str, name: str, key: str) -> None:
        step_id = f"{key}/{self._store.state.attempts.get(key, 0)}"
        outcome = await self._nodes.run_command(node, step_id, release, name)
        if outcome.state != "succeeded":
            async with self._store.edit() as state:
                state.attempts[key] = state.attempts.get(key, 0) + 1
            detail = f"{name} {outcome.state}: {outcome.detail[-500:]}"
            raise BlockedError(Blocker("step_failed", node, detail))


def _convert_agent(agent: Agent) -> Service:
    return Service(agent.component, agent.host, "enabled", state="up" if agent.is_up else "down")


def _find_pin_holders(members: list[Member], release: str) -> list[Blocker]:
    return [
        Blocker(
            "member_version_mismatch" if member.reachable else "member_unreachable",
            f"{member.node}/{member.component}",
            f"holds the pin: it is {'up' if member.reachable else 'down'} on {member.release}",
        )
        for member in members
        if member.release != release or not member.reachable
    ]
