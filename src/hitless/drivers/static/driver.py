"""A fleet of any services behind the driver protocol. Every node is a host."""

import asyncio
from collections.abc import Callable, Collection, Mapping, Sequence

from hitless.database.client import Database
from hitless.drivers.discovery import (
    DriverContext,
    DriverFactory,
    DriverTable,
    convert_driver_config,
)
from hitless.drivers.state import DocumentStore
from hitless.drivers.static.commands import RoleCommands, find_command_problems
from hitless.drivers.static.config import Inventory, StaticConfig
from hitless.drivers.static.cordons import Cordons
from hitless.drivers.static.fleet import Fleet, describe_members
from hitless.drivers.static.guests.audit import GuestAudit
from hitless.drivers.static.guests.commands import CommandRunner
from hitless.drivers.static.guests.hosts import Hosts
from hitless.drivers.static.guests.migrations import Migrations
from hitless.drivers.static.guests.state import GuestStore, RemovedHost
from hitless.drivers.static.health import HealthProbe, create_health_context
from hitless.drivers.static.schema import StaticSchema
from hitless.drivers.static.state import RemovedNodes, State, StateStore
from hitless.orchestrator.driver import (
    BlockedError,
    Blocker,
    CloudVersion,
    Guarantees,
    IncompleteGuestIds,
    Member,
    Migration,
    Move,
    Node,
    RemovedNode,
    SchemaProgress,
    UnlistedHost,
)
from hitless.orchestrator.model.cordons import MAINTENANCE_OWNERS
from hitless.placement.model import Host
from hitless.protocol.bundle import Bundle
from hitless.protocol.configuration import load_toml
from hitless.protocol.manifest import SchemaStep

_POLL_INTERVAL_S = 0.5  # Each poll runs a command for each running migration.


def create_factory(table: DriverTable) -> DriverFactory:
    """The entry point of `kind = "static"`."""
    config = convert_driver_config(table, StaticConfig)
    # A server does not start with an unusable file.
    load_toml(config.inventory, Inventory)
    create_health_context(config)
    return lambda context: StaticDriver(config, context)


class StaticDriver:
    # The services know no cap, so activation only records that every node runs the release.
    guarantees = Guarantees(rollback_after_activation=True)

    def __init__(self, config: StaticConfig, context: DriverContext) -> None:
        release = config.initial_release
        initial_state = State(1, CloudVersion(release, release, release))
        self._get_bundle = context.get_bundle
        self._database = Database(context.journal)
        self._store = StateStore(self._database, "static_driver_state", initial_state)
        self._removed_store = DocumentStore(
            self._database, "static_driver_removed_nodes", RemovedNodes(1)
        )
        self._schema = StaticSchema(self._store, context)
        self._fleet = Fleet(
            config.inventory, self._store, self._removed_store, context.nodes, self._schema
        )
        self._commands = RoleCommands(context.nodes, context.get_bundle)
        self._cordons = Cordons(
            self._store, self._fleet, self._commands, context.list_operation_releases
        )
        self._guest_store = GuestStore(self._database)
        self._runner = CommandRunner()
        self._hosts = Hosts(self._store, self._guest_store, self._runner)
        self._audit = GuestAudit(self._guest_store, self._hosts)
        self._migrations = Migrations(
            self._guest_store,
            self._hosts,
            self._audit,
            self._runner,
            lambda: self._store.state.nodes,
        )
        self._probe = HealthProbe(config) if config.health_url else None
        if self._probe:
            self.measure_api_latency = self._probe.measure_latency

    async def warm_up(self) -> None:
        await self._database.refresh_connections()

    async def close(self) -> None:
        await self._hosts.tasks.cancel()
        await self._fleet.tasks.cancel()
        self._runner.close()
        if self._probe:
            await self._probe.close()
        await self._database.close()

    async def fence(self, epoch: int) -> None:
        await self._store.fence(epoch)
        await self._removed_store.fence(epoch)
        await self._guest_store.fence(epoch)
        self._runner.epoch = epoch
        await self._load_inventory()

    async def _load_inventory(self) -> None:
        await self._fleet.list_nodes()
        if commands := self._fleet.get_guest_commands():
            await self._guest_store.save_commands(commands)

    async def list_nodes(self) -> list[Node]:
        nodes = await self._fleet.list_nodes()
        return [Node(node.name, node.role, node.agent_address, node.rack) for node in nodes]

    async def get_version(self) -> CloudVersion:
        return (await self._store.get_confirmed_state()).version

    async def set_cap(self, release: str) -> None:
        version = await self.get_version()
        if release != version.contracted and (
            blockers := _find_stragglers(await self._fleet.list_members(), release)
        ):
            raise BlockedError(*blockers)
        async with self._store.edit() as state:
            state.version = CloudVersion(release, release, state.version.contracted)

    async def commit_contract(self, bundle: Bundle) -> None:
        release = bundle.manifest.release
        await self.list_members()  # It outdates the migrate steps if a node has reverted.
        version = await self.get_version()
        if version.cap != release:
            detail = f"release {release} is not activated; the cap is {version.cap}"
            raise BlockedError(Blocker("step_failed", "cap", detail))
        for step in bundle.manifest.schema_steps:
            if (run := self._schema.find_run(bundle, step)) and run.is_outdated:
                detail = f"has to run again, since a node has run release {version.contracted}"
                raise BlockedError(Blocker("step_failed", step.name, detail))
        await self._schema.discard_other_runs(bundle, is_patch=self._is_patch(bundle))
        async with self._store.edit() as state:
            state.version = CloudVersion(release, release, release)

    def get_saved_cordons(self, node: str) -> frozenset[str]:
        record = self._store.state.nodes.get(node)
        return frozenset(record.cordons if record else ())

    async def restore_cordons(self, owners: Mapping[str, frozenset[str]]) -> None:
        if changed := [node for node in owners if owners[node] != self.get_saved_cordons(node)]:
            async with self._store.edit() as state:
                for node in changed:
                    state.set_cordons(node, owners[node])

    async def restore_version(self, version: CloudVersion | None) -> None:
        await self._migrations.abandon(lambda migration: migration.state == "reserved")
        if version:
            async with self._store.edit() as state:
                state.version = version

    async def find_release_problems(self, bundle: Bundle) -> list[str]:
        await self._load_inventory()
        roles = {record.node.role for record in self._store.state.nodes.values()}
        commands = self._guest_store.commands
        problems = list(find_command_problems(bundle.manifest))
        problems += (
            f"its role {role.name} needs runs_guests = true, since the inventory gives it guests"
            for role in bundle.manifest.roles
            if commands and role.name in commands.roles and not role.runs_guests
        )
        if roles - {role.name for role in bundle.manifest.roles}:
            return problems  # The plan's blockers name those nodes, which are the likelier cause.
        if self._is_patch(bundle):
            return problems  # A patch release runs no schema step.
        return problems + [
            f"its schema step {step.name} needs a node of role {step.role}, and there is none"
            for step in bundle.manifest.schema_steps
            if step.command and step.role not in roles
        ]

    def _is_patch(self, bundle: Bundle) -> bool:
        current = self._get_bundle(self._store.state.version.contracted).manifest
        return bundle.manifest.is_patch_of(current)

    async def check_node(self, node: str, baseline: bytes) -> list[Blocker]:
        status = await self._fleet.get_status(node)
        blockers = [
            Blocker("step_failed", f"{node}/{item.component}", "has no serving process")
            for item in describe_members(status)
            if not item.reachable
        ] or await self._commands.run_checks(status)
        if not blockers and self._hosts.has_guests(node):
            if blockers := await self._check_listing(node):
                return blockers
            await self._hosts.update_listings(self._store.state.nodes)
            guests = self._hosts.describe_hosts([node])[node].guests
            return await self._audit.find_duplicates({guest.guest_id for guest in guests})
        return blockers

    async def _check_listing(self, node: str) -> list[Blocker]:
        """Not `member_unreachable`: the node agent answers, which would end that pause at once."""
        try:
            await self._hosts.load_listing(node)
        except BlockedError as error:
            return [Blocker("step_failed", node, item.detail) for item in error.blockers]
        return []

    async def check_cloud(self) -> list[Blocker]:
        blockers = await self._fleet.find_inventory_blockers() + await self._find_guest_blockers()
        # `health_url` may lead to a role's only node, whose uncordon must not wait for that URL.
        if self._probe is None or self._cordons.is_interrupting_role():
            return blockers
        failures = await self._probe.find_blockers()
        return blockers if self._cordons.is_interrupting_role() else blockers + failures

    async def _find_guest_blockers(self) -> list[Blocker]:
        """A cordoned host may be restarting, and one that is down is reported as a member."""
        await self._load_inventory()
        await self._hosts.update_listings(self._store.state.nodes)
        blockers = await self._audit.find_duplicates() + self._audit.find_crashes()
        failures = self._hosts.list_failures()
        names = [name for name in sorted(failures) if not self.get_saved_cordons(name)]
        return (
            blockers
            + self._migrations.list_blockers()
            + [
                Blocker("member_unreachable", name, failures[name])
                for name in names
                if name in self._fleet.reachable_nodes
            ]
        )

    async def list_members(self, *, unreachable_only: bool = False) -> list[Member]:
        await self._schema.import_attempts()
        await self._schema.save_failures()  # An operation calls this every second.
        members = await self._fleet.list_members()
        return [member for member in members if not (unreachable_only and member.reachable)]

    async def list_removed_nodes(self) -> list[RemovedNode]:
        """A removed node returns through the inventory."""
        return []

    async def remove_member(self, node: str, component: str) -> None:
        detail = "a node agent's component cannot be removed alone; run `hitless host remove`"
        raise BlockedError(Blocker("precondition_failed", f"{node}/{component}", detail))

    async def remove_host(self, host: str, *, powered_off: bool) -> list[str]:
        await self._save_removed_guests(host)
        await self._fleet.remove_node(host)
        await self._migrations.abandon(lambda m: host in (m.move.source, m.move.destination))
        if (removed := self._guest_store.extension.state.removed_hosts.get(host)) is None:
            cause = "no listing from its removal is stored"
            return IncompleteGuestIds((), cause) if self._guest_store.commands else []
        if removed.failure:
            return IncompleteGuestIds(removed.guest_ids, removed.failure)
        return list(removed.guest_ids)

    async def _save_removed_guests(self, name: str) -> None:
        """A repeated removal can no longer list the host."""
        if self._guest_store.commands and (host := await self.get_host(name)):
            guest_ids = tuple(guest.guest_id for guest in host.guests)
            failure = host.cause if isinstance(host, UnlistedHost) else ""
            async with self._guest_store.extension.edit() as extension:
                extension.removed_hosts[name] = RemovedHost(guest_ids, failure)

    async def advance_schema_step(self, bundle: Bundle, step: SchemaStep) -> SchemaProgress:
        await self._prepare_schema_step()
        return SchemaProgress(done=await self._schema.apply_step(bundle, step))

    async def undo_schema_step(self, bundle: Bundle, step: SchemaStep) -> None:
        await self._prepare_schema_step()
        await self._schema.undo_step(bundle, step)

    async def _prepare_schema_step(self) -> None:
        await self._store.get_confirmed_state()
        await self._fleet.list_nodes()
        await self._schema.import_attempts()

    async def cordon(self, node: str, owner: str) -> Host | None:
        await self._cordons.cordon(node, owner)
        host = await self.get_host(node)
        return None if isinstance(host, UnlistedHost) else host

    async def uncordon(self, node: str, owner: str, *, preferred: bool | None = None) -> None:
        if preferred is not None:
            await self._change_preferred(lambda s: s | {node} if preferred else s - {node})
        if owner in MAINTENANCE_OWNERS:
            self._audit.discard_boot(node)
        await self._cordons.uncordon(node, owner)

    async def set_preferred(self, hosts: Collection[str]) -> None:
        await self._change_preferred(lambda _: set(hosts))

    async def _change_preferred(self, change: Callable[[set[str]], set[str]]) -> None:
        if self._guest_store.commands:
            async with self._guest_store.edit() as state:
                state.preferred = change(state.preferred)

    async def prepare_reboot(self, node: str) -> None:
        """`cordon` has already waited for ROLE.drain."""
        self._audit.discard_boot(node)
        await self._load_inventory()
        if self._hosts.has_guests(node):
            if blockers := await self._check_listing(node):
                raise BlockedError(*blockers)
            host = self._hosts.describe_hosts([node])[node]
            if guests := host.guests + host.incoming:
                detail = f"still has {len(guests)} guests, such as {guests[0].guest_id}"
                raise BlockedError(Blocker("step_failed", node, detail))
            await self._audit.permit_boot(node, list(self._store.state.nodes))

    async def list_hosts(self, known_revisions: Mapping[str, int]) -> dict[str, Host | None]:
        await self._load_inventory()
        await self._hosts.update_listings(self._store.state.nodes)
        hosts = self._hosts.describe_hosts(self._store.state.nodes)
        return dict.fromkeys(known_revisions.keys() - hosts.keys()) | {
            name: host for name, host in hosts.items() if host.revision != known_revisions.get(name)
        }

    async def get_host(self, name: str) -> Host | None:
        if name not in self._store.state.nodes:
            await self._load_inventory()
        await self._hosts.update_listings([name], is_urgent=True)
        return self._hosts.describe_hosts([name]).get(name)

    async def reserve(self, moves: Sequence[Move], *, cordon: str | None, owner: str) -> bool:
        if not await self._migrations.reserve(moves, cordon):
            return False
        if cordon is not None:
            try:
                await self._cordons.cordon(cordon, owner)
            except BlockedError:
                await self._migrations.abandon(lambda m: m.state == "reserved" and m.move in moves)
                raise
        return True

    async def start_migration(
        self, migration_id: str, link_mib_per_s: float, max_throttle_ratio: float
    ) -> None:
        await self._migrations.start(migration_id, link_mib_per_s, max_throttle_ratio)

    async def cancel_migration(self, migration_id: str) -> None:
        await self._migrations.cancel(migration_id)

    async def list_migrations(self, migration_ids: Collection[str] = ()) -> list[Migration]:
        return await self._migrations.list_migrations(migration_ids)

    async def wait_for_change(self, timeout_s: float) -> None:
        await asyncio.sleep(min(timeout_s, _POLL_INTERVAL_S))


def _find_stragglers(members: list[Member], release: str) -> list[Blocker]:
    return [
        Blocker(
            "member_version_mismatch" if member.reachable else "member_unreachable",
            f"{member.node}/{member.component}",
            f"is not known to serve release {release}; it last reported {member.release}",
        )
        for member in members
        if member.release != release or not member.reachable
    ]
