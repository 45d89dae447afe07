"""Compares the state with the nodes' replicas while no recovery is due.

The database may have returned with an old disk, and a recovery may have ended without a node.
"""

import contextlib
import time
from collections.abc import Callable, Iterable

from hitless.drivers.static.cordons import Cordons
from hitless.drivers.static.replicas import Replicas
from hitless.drivers.static.state import StateStore
from hitless.orchestrator.runtime.calls import map_concurrently
from hitless.protocol.node_api import NodeRefusedError, NodeUnreachableError

_COMPARISON_INTERVAL_S = 60.0


class ReplicaWatch:
    def __init__(self, store: StateStore, cordons: Cordons, replicas: Replicas) -> None:
        self._store = store
        self._cordons = cordons
        self._replicas = replicas
        self._is_complete: Callable[[], bool] | None = None
        self._known_revision = 0  # Any greater one is this leader's, or of a lost state.
        self._due_times: dict[str, float] = {}  # By node that this leader has compared.
        self._lagging_nodes: set[str] = set()  # Their replica does not describe the state.

    async def watch_state(self, is_complete: Callable[[], bool]) -> None:
        if self._is_complete is None:
            self._is_complete, self._known_revision = is_complete, self._store.state.revision
            self._replicas.is_state_unconfirmed = True

    async def compare_due_nodes(self, nodes: Iterable[str]) -> None:
        """Skip each node that fails. Raises StaleEpochError if the database is outdated."""
        now = time.monotonic()
        due_nodes = [node for node in nodes if self._due_times.get(node, now) <= now]
        await map_concurrently(self._compare_node, due_nodes)
        # A save raises the revision, and may create an ID. Either could hide a later replica.
        if self._due_times.keys() >= (names := self._store.state.nodes.keys()):
            self._replicas.is_state_unconfirmed = False
            lagging_nodes, self._lagging_nodes = self._lagging_nodes & names, set()
            await map_concurrently(self._replace_replica, lagging_nodes)

    async def compare_new_node(self, node: str) -> None:
        """Call it before a change of the cordons of `node`, which overwrites their replica."""
        if node not in self._due_times:
            await self.compare_due_nodes([node])

    async def _compare_node(self, node: str) -> None:
        if self._is_complete is None:
            return
        replica = await self._replicas.load_node_schema(node)
        if is_foreign := bool(replica and self._replicas.is_foreign(replica)):
            replica = None
        state, known = self._store.state, self._known_revision
        if replica and replica.revision > known and replica not in self._replicas.created:
            await self._store.declare_outdated(
                f"it had revision {known}, and {node} has a replica of {replica.revision}"
            )
        if replica:
            self._replicas.is_state_unconfirmed = False
        with contextlib.suppress(NodeUnreachableError, NodeRefusedError):  # Of a save.
            await self._cordons.compare_owners(
                node, is_complete=self._is_complete(), is_foreign=is_foreign
            )
            if self._is_complete() and not (replica and replica.describes_state(state)):
                self._lagging_nodes.add(node)
        self._due_times[node] = time.monotonic() + _COMPARISON_INTERVAL_S

    async def _replace_replica(self, node: str) -> None:
        with contextlib.suppress(NodeUnreachableError, NodeRefusedError):
            await self._replicas.save_node_schema(node)
