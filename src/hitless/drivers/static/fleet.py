"""The nodes and their members, from the inventory file and the node agents.

The inventory registers a node, and only `hitless host remove` deregisters it. So a leader with an
outdated file cannot overlook a node that still runs the old release.
"""

import asyncio
import collections
import os
from collections.abc import Collection

from hitless.drivers.state import DocumentStore
from hitless.drivers.static.config import GuestCommands, Inventory, InventoryNode
from hitless.drivers.static.schema import StaticSchema
from hitless.drivers.static.state import RemovedNodes, StateStore
from hitless.orchestrator.driver import BlockedError, Blocker, Member
from hitless.orchestrator.model.cordons import replace_maintenance_owners
from hitless.orchestrator.runtime.calls import map_concurrently
from hitless.protocol.configuration import ConfigurationError, load_toml
from hitless.protocol.node_api import NodeApi, NodeRefusedError, NodeStatus, NodeUnreachableError
from hitless.rpc.tasks import TaskSet

_RETRY_WAIT_S = 0.25  # For a node that has returned.
_UNKNOWN_COMPONENT = "node_agent"  # The only member of a node that has never answered.


class Fleet:
    def __init__(
        self,
        inventory_path: str,
        store: StateStore,
        removed_store: DocumentStore[RemovedNodes],
        nodes: NodeApi,
        schema: StaticSchema,
    ) -> None:
        self.reachable_nodes: set[str] = set()  # Their agents answered the latest request.
        self.tasks = TaskSet()
        self._silent_nodes: set[str] = set()  # Theirs did not.
        self._retries: dict[str, asyncio.Task[NodeStatus | None]] = {}
        self._schema = schema
        self._path = inventory_path
        self._store = store
        self._removed_store = removed_store
        self._nodes = nodes
        self._inventory = Inventory(())
        self._file_identity: tuple[int, ...] = ()
        self._inventory_error = ""
        self._latest_statuses: dict[str, NodeStatus] = {}

    async def list_nodes(self) -> list[InventoryNode]:
        """Register the inventory's new and changed nodes, and return all registered ones."""
        self._load_inventory()
        registered = {record.node for record in self._store.state.nodes.values()}
        if changed := [node for node in self._inventory.nodes if node not in registered]:
            async with self._store.edit() as state:
                for node in changed:
                    if node.name in state.nodes and state.nodes[node.name].node == node:
                        continue
                    is_new = node.name not in state.nodes
                    state.set_node(node)
                    if is_new and (owners := self._removed_store.state.cordons.get(node.name)):
                        state.set_cordons(node.name, set(owners))
        return [record.node for _, record in sorted(self._store.state.nodes.items())]

    def get_guest_commands(self) -> GuestCommands | None:
        """As of the latest `list_nodes`."""
        return self._inventory.guests

    async def get_status(self, node: str) -> NodeStatus:
        status = await self._request_status(node)
        await self._save_releases()
        return status

    async def request_statuses(self, names: Collection[str]) -> dict[str, NodeStatus]:
        """Omit the nodes that do not answer.

        One that was already silent is asked in the background, or each gate and each selection of
        a host would wait for its timeout.
        """

        async def get_status(node: str) -> NodeStatus | None:
            try:
                return await self._request_status(node)
            except (NodeUnreachableError, NodeRefusedError):
                return None

        self._retries = {name: task for name, task in self._retries.items() if not task.done()}
        silent_names = self._silent_nodes.intersection(names)
        new_retries = {
            name: self.tasks.spawn_isolated(get_status(name))
            for name in silent_names - self._retries.keys()
        }
        self._retries |= new_retries
        retries = {name: self._retries[name] for name in silent_names}
        statuses, _ = await map_concurrently(get_status, set(names) - silent_names)
        if new_retries:
            await asyncio.wait(new_retries.values(), timeout=_RETRY_WAIT_S)
        statuses |= {name: task.result() for name, task in retries.items() if task.done()}
        await self._save_releases()
        return {name: status for name, status in statuses.items() if status}

    async def list_members(self) -> list[Member]:
        names = [node.name for node in await self.list_nodes()]
        statuses = await self.request_statuses(names)
        state, members = self._store.state, []
        for name in filter(state.nodes.__contains__, names):
            if status := statuses.get(name):
                members += describe_members(status)
                continue
            releases = state.nodes[name].releases or {_UNKNOWN_COMPONENT: state.version.floor}
            members += (
                Member(name, component, "", release, reachable=False, acknowledged=False)
                for component, release in releases.items()
            )
        return members

    async def remove_node(self, name: str) -> None:
        self._load_inventory()
        if self._inventory_error or any(node.name == name for node in self._inventory.nodes):
            detail = self._inventory_error or f"delete it from {self._path} on every server first"
            raise BlockedError(Blocker("precondition_failed", name, detail))
        if record := self._store.state.nodes.get(name):
            await self._save_removed_cordons(name, set(record.cordons))
            await self._outdate_backfills({name: {}})
            async with self._store.edit() as state:
                state.nodes.pop(name, None)

    async def _save_removed_cordons(self, name: str, owners: set[str]) -> None:
        """The effect of ROLE.cordon outlasts the removal, and a maintenance cannot undo it then."""
        owners = replace_maintenance_owners(owners)
        async with self._removed_store.edit() as removed:
            removed.cordons.pop(name, None)
            if owners:
                removed.cordons[name] = tuple(sorted(owners))

    async def find_inventory_blockers(self) -> list[Blocker]:
        blockers = [
            Blocker(
                "precondition_failed",
                node.name,
                f"has role={node.role!r} in the inventory, and {status.role!r} in its node agent",
            )
            for node in await self.list_nodes()
            if (status := self._latest_statuses.get(node.name)) and status.role != node.role
        ]
        if self._inventory_error:
            blockers.append(Blocker("precondition_failed", "inventory", self._inventory_error))
        return blockers

    def _load_inventory(self) -> None:
        """An unusable file leaves the nodes as they are, and blocks upgrades."""
        try:
            stat = os.stat(self._path)
            identity = (stat.st_ino, stat.st_ctime_ns, stat.st_size)
            if identity != self._file_identity:
                self._inventory, self._file_identity = load_toml(self._path, Inventory), identity
            self._inventory_error = ""
        except (OSError, ConfigurationError) as error:
            self._inventory_error = str(error)

    async def _request_status(self, node: str) -> NodeStatus:
        try:
            status = self._latest_statuses[node] = await self._nodes.get_status(node)
        except NodeUnreachableError:
            self.reachable_nodes.discard(node)
            self._silent_nodes.add(node)
            raise
        self._silent_nodes.discard(node)
        self.reachable_nodes.add(node)
        return status

    async def _save_releases(self) -> None:
        """A rollback has to know what a node ran before it became unreachable."""
        nodes = self._store.state.nodes
        changes = {
            name: status.selected
            for name, status in self._latest_statuses.items()
            if name in nodes and nodes[name].releases != status.selected
        }
        if changes:
            await self._outdate_backfills(changes)
            async with self._store.edit() as state:
                for name in changes.keys() & state.nodes.keys():
                    state.nodes[name].releases = changes[name]

    async def _outdate_backfills(self, releases: dict[str, dict[str, str]]) -> None:
        """The migrate steps must follow each component that starts or ends the old release."""
        state = self._store.state
        components = collections.defaultdict[str, set[str]](set)  # By role.
        for name, selected in releases.items():
            record = state.nodes[name]
            for component, release in record.releases.items() ^ selected.items():
                if release == state.version.contracted:
                    components[record.node.role].add(component)
        for role, names in components.items():
            await self._schema.outdate_migrate_steps(role, names)


def describe_members(status: NodeStatus) -> list[Member]:
    """A component is reachable while a process of it serves."""
    serving = {p.component: p.incarnation for p in status.processes if p.phase == "serving"}
    return [
        Member(status.name, name, serving.get(name, ""), release, name in serving, True)
        for name, release in sorted(status.selected.items())
    ]


def list_serving_components(status: NodeStatus) -> set[str]:
    return {member.component for member in describe_members(status) if member.reachable}
