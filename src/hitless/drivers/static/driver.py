"""A fleet of any services behind the driver protocol. Every node is a host without guests."""

from collections.abc import Mapping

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
from hitless.drivers.static.health import HealthProbe, create_health_context
from hitless.drivers.static.schema import StaticSchema
from hitless.drivers.static.state import NodeRecord, RemovedNodes, State, StateStore
from hitless.orchestrator.driver import (
    BlockedError,
    Blocker,
    CloudVersion,
    Guarantees,
    Member,
    Node,
    RemovedNode,
    SchemaProgress,
)
from hitless.placement.model import Host
from hitless.protocol.bundle import Bundle
from hitless.protocol.configuration import load_toml
from hitless.protocol.manifest import SchemaStep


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
        self._probe = HealthProbe(config) if config.health_url else None
        if self._probe:
            self.measure_api_latency = self._probe.measure_latency

    async def warm_up(self) -> None:
        await self._database.refresh_connections()

    async def close(self) -> None:
        if self._probe:
            await self._probe.close()
        await self._database.close()

    async def fence(self, epoch: int) -> None:
        await self._store.fence(epoch)
        await self._removed_store.fence(epoch)
        await self._fleet.list_nodes()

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
        if version:
            async with self._store.edit() as state:
                state.version = version

    async def find_release_problems(self, bundle: Bundle) -> list[str]:
        roles = {node.role for node in await self._fleet.list_nodes()}
        problems = list(find_command_problems(bundle.manifest))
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
        return current.get_cloud_format() == bundle.manifest.get_cloud_format()

    async def check_node(self, node: str, baseline: bytes) -> list[Blocker]:
        status = await self._fleet.get_status(node)
        return [
            Blocker("step_failed", f"{node}/{item.component}", "has no serving process")
            for item in describe_members(status)
            if not item.reachable
        ] or await self._commands.run_checks(status)

    async def check_cloud(self) -> list[Blocker]:
        blockers = await self._fleet.find_inventory_blockers()
        # `health_url` may lead to a role's only node, whose uncordon must not wait for that URL.
        if self._probe is None or self._cordons.is_interrupting_role():
            return blockers
        failures = await self._probe.find_blockers()
        return blockers if self._cordons.is_interrupting_role() else blockers + failures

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
        await self._fleet.remove_node(host)
        return []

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
        return await self.get_host(node)

    async def uncordon(self, node: str, owner: str, *, preferred: bool | None = None) -> None:
        await self._cordons.uncordon(node, owner)

    async def prepare_reboot(self, node: str) -> None:
        """`cordon` has already waited for ROLE.drain."""

    async def list_hosts(self, known_revisions: Mapping[str, int]) -> dict[str, Host | None]:
        await self._fleet.list_nodes()
        records = self._store.state.nodes
        return dict.fromkeys(known_revisions.keys() - records.keys()) | {
            name: _describe_host(record)
            for name, record in records.items()
            if record.revision != known_revisions.get(name)
        }

    async def get_host(self, name: str) -> Host | None:
        if name not in self._store.state.nodes:
            await self._fleet.list_nodes()
        record = self._store.state.nodes.get(name)
        return _describe_host(record) if record else None


def _describe_host(record: NodeRecord) -> Host:
    node = record.node
    return Host(node.name, node.rack, node.role, 0, 0, record.cordons, revision=record.revision)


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
