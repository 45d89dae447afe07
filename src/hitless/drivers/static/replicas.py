"""Copies the state to the nodes, so that a leader can recover it after the loss of its database.

A node gets its copy before it runs a command, so the copies lack no command that has started.
"""

import asyncio
import collections
import contextlib
import uuid
from collections.abc import Callable, Collection
from typing import Literal, TypeVar

import msgspec

from hitless.drivers.state import DocumentStore
from hitless.drivers.static.state import RemovedNodes, SchemaAttempt, State, StateStore
from hitless.orchestrator.driver import Blocker, CloudVersion
from hitless.orchestrator.runtime.calls import call_with_retry, flatten_blockers, map_concurrently
from hitless.protocol.node_api import NodeApi, NodeRefusedError, NodeUnreachableError

_SCHEMA_NAME = "static_schema"
_CORDONS_NAME = "static_cordons"
# Changes of the inventory and of cordons must not raise an outdated state above a later replica.
_SCHEMA_REVISION_STEP = 1 << 20


class SchemaReplica(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """Every node has one."""

    format_version: Literal[1]
    revision: int
    version: CloudVersion
    attempts: dict[str, dict[str, SchemaAttempt]]
    fleet_id: str = ""
    nodes: frozenset[str] = frozenset()  # They identify the fleet for a state without its ID.

    def describes_state(self, state: State) -> bool:
        expected = (state.version, state.schema_attempts, frozenset(state.nodes))
        return (self.version, self.attempts, self.nodes) == expected


class CordonReplica(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """Of the node that has it."""

    format_version: Literal[1]
    revision: int
    owners: frozenset[str]
    fleet_id: str = ""


T = TypeVar("T", SchemaReplica, CordonReplica)


class Replicas:
    def __init__(
        self,
        store: StateStore,
        id_store: DocumentStore[RemovedNodes],
        nodes: NodeApi,
        list_inventory_names: Callable[[], set[str]],
    ) -> None:
        self.created: list[SchemaReplica] = []  # By this leader, the latest last.
        self.foreign_ids: set[str] = set()  # Of the replicas that `load_schema` has rejected.
        self.is_state_unconfirmed = False  # Only unread nodes can show that it is outdated.
        self._list_inventory_names = list_inventory_names
        self._id_store = id_store
        self._store = store
        self._nodes = nodes
        self._saved_revisions: dict[str, int] = {}  # Of the schema, by node.
        self._creation_lock = asyncio.Lock()

    async def save_earlier_nodes(self) -> None:
        """Call it before this leader registers a node."""
        if self._id_store.state.earlier_nodes is None and not self._id_store.state.fleet_id:
            async with self._id_store.edit() as document:
                document.earlier_nodes = frozenset(self._store.state.nodes)

    async def save_schema(self, required_node: str = "") -> None:
        """Skip each node that fails, except `required_node`."""
        if self.is_state_unconfirmed and not (required_node or self.created):
            return  # A new ID or revision could hide a later replica.
        replica = await self._get_current_schema()

        async def save_on_node(node: str) -> None:
            ignored = () if node == required_node else (NodeUnreachableError, NodeRefusedError)
            with contextlib.suppress(*ignored):
                await self._save(node, _SCHEMA_NAME, replica)
                self._saved_revisions[node] = replica.revision

        saved = self._saved_revisions
        names = [name for name in self._store.state.nodes if saved.get(name) != replica.revision]
        await map_concurrently(save_on_node, names)

    async def save_node_schema(self, node: str) -> None:
        await self._save(node, _SCHEMA_NAME, await self._get_current_schema())

    async def save_cordons(self, node: str, owners: Collection[str]) -> None:
        fleet_id = self._id_store.state.fleet_id
        replica = CordonReplica(1, self._store.state.revision, frozenset(owners), fleet_id)
        await self._save(node, _CORDONS_NAME, replica)

    async def load_schema(self, is_outdated: bool) -> tuple[SchemaReplica | None, list[Blocker]]:
        """Return the latest replica, and a blocker for each node that does not answer.

        With `is_outdated`, the fleet's ID becomes that of most replicas. A fleet without any gets
        its own, for which each node counts that has no replica or does not answer.
        """
        nodes = list(self._store.state.nodes)
        replicas, blockers = await map_concurrently(self.load_node_schema, nodes)
        found, own_id = list(filter(None, replicas.values())), self._id_store.state.fleet_id
        other_ids = {item.fleet_id for item in found} - {own_id}
        accepted_ids = {own_id} | {
            item.fleet_id
            for item in found
            if (is_outdated or not own_id) and self._has_same_nodes(item)
        }
        found = [item for item in found if item.fleet_id in accepted_ids]
        counts = collections.Counter(item.fleet_id for item in found)
        if own_id:
            counts[own_id] += list(replicas.values()).count(None) + len(blockers)
            found = [
                r for r in found if r.fleet_id == own_id or counts[r.fleet_id] > counts[own_id]
            ]
        elif replicas and not (found or blockers):
            await self._create_fleet_id()
        self.foreign_ids = other_ids - {item.fleet_id for item in found}
        latest = max(
            found,
            key=lambda r: (counts[r.fleet_id], r.fleet_id == own_id, r.revision),
            default=None,
        )
        if latest and latest.fleet_id != own_id:
            async with self._id_store.edit() as document:
                document.fleet_id = latest.fleet_id
        return latest, flatten_blockers(blockers)

    async def load_node_schema(self, node: str) -> SchemaReplica | None:
        """Raises BlockedError."""
        return await self._load(node, _SCHEMA_NAME, SchemaReplica)

    def is_foreign(self, replica: SchemaReplica) -> bool:
        own_id = self._id_store.state.fleet_id
        return own_id != replica.fleet_id if own_id else not self._has_same_nodes(replica)

    def _has_same_nodes(self, replica: SchemaReplica) -> bool:
        """Whether `replica` lists most nodes that the state has had from hitless 0.2.0.

        An empty database has none. Any part of its fleet may have been lost and replaced with it.
        """
        earlier = self._id_store.state.earlier_nodes or frozenset()
        earlier &= self._list_inventory_names() or earlier
        return not (replica.nodes and earlier) or 2 * len(replica.nodes & earlier) > len(earlier)

    def has_other_id(self, replica: CordonReplica) -> bool:
        """It is another fleet's, or predates a lost database. So it can lack a later cordon."""
        own_id = self._id_store.state.fleet_id
        return bool(own_id) and replica.fleet_id not in ("", own_id)

    async def load_cordons(self, node: str) -> CordonReplica | None:
        """Raises BlockedError."""
        return await self._load(node, _CORDONS_NAME, CordonReplica)

    async def _create_fleet_id(self) -> None:
        if not self._id_store.state.fleet_id:
            async with self._id_store.edit() as document:
                document.fleet_id = document.fleet_id or uuid.uuid4().hex

    async def _get_current_schema(self) -> SchemaReplica:
        await self._create_fleet_id()
        async with self._creation_lock:
            if not (self.created and self.created[-1].describes_state(self._store.state)):
                async with self._store.edit() as state:
                    state.revision += _SCHEMA_REVISION_STEP
                nodes = frozenset(state.nodes)
                fields = (state.version, state.schema_attempts, self._id_store.state.fleet_id)
                self.created.append(SchemaReplica(1, state.revision, *fields, nodes))
        return self.created[-1]

    async def _save(self, node: str, name: str, replica: T) -> None:
        await self._nodes.save_replica(node, name, replica.revision, msgspec.json.encode(replica))

    async def _load(self, node: str, name: str, replica_type: type[T]) -> T | None:
        async def load_replica() -> T | None:
            content = await self._nodes.load_replica(node, name)
            try:
                return msgspec.json.decode(content, type=replica_type) if content else None
            except ValueError as error:
                detail = f"replica-{name} in its state_directory is unreadable ({error}); delete it"
                raise NodeRefusedError(detail) from None

        return await call_with_retry(load_replica, node, node_retry_s=0)
