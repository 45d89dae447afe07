"""Takes nodes out of service with ROLE.cordon and ROLE.drain, and back with ROLE.uncordon.

An owner is saved before the first command and removed after the last, so a new leader that repeats
either call completes it.
"""

import asyncio
import collections
from collections.abc import Callable, Collection

from hitless.drivers.static.commands import RoleAction, RoleCommands
from hitless.drivers.static.fleet import Fleet, list_serving_components
from hitless.drivers.static.state import NodeRecord, State, StateStore
from hitless.orchestrator.driver import BlockedError, Blocker
from hitless.orchestrator.model.cordons import MAINTENANCE_OWNERS
from hitless.protocol.node_api import NodeStatus

_PEER_BATCH_SIZE = 8


class Cordons:
    def __init__(
        self,
        store: StateStore,
        fleet: Fleet,
        commands: RoleCommands,
        list_operation_releases: Callable[[], Collection[str]],
    ) -> None:
        self._list_operation_releases = list_operation_releases
        self._store = store
        self._fleet = fleet
        self._commands = commands
        self._locks: dict[str, asyncio.Lock] = collections.defaultdict(asyncio.Lock)
        self._admission_lock = asyncio.Lock()

    async def cordon(self, node: str, owner: str) -> None:
        async with self._locks[node]:
            status = await self._fleet.get_status(node)
            releases = self._commands.list_releases(status, "cordon")
            is_needed = bool(releases and list_serving_components(status))
            # No other cordon may take the peer that this one relies on.
            async with self._admission_lock:
                serving_peers = await self._list_serving_peers(status) if is_needed else set()
                async with self._store.edit() as state:
                    if is_needed:
                        _require_other_node(state, node, serving_peers)
                    state.set_cordons(node, _get_owners(state, node) | {owner})
            release = await self._run_until_success(status, releases, "cordon")
            drains = self._commands.list_releases(status, "drain") if release else []
            # Any other staged release may be obsolete or rejected, and is only a substitute.
            if {release, *status.selected.values(), *self._list_operation_releases()} & set(drains):
                await self._run_until_success(status, sorted(drains, key=release.__ne__), "drain")

    async def _run_until_success(
        self, status: NodeStatus, releases: list[str], action: RoleAction
    ) -> str:
        """Return the first of `releases` whose command succeeds, or "" without any release.

        A defective command must block neither its release's rollback nor its correction.
        """
        blockers: list[Blocker] = []
        for release in releases:
            try:
                await self._commands.change_traffic(status, release, action)
                return release
            except BlockedError as error:
                blockers += error.blockers
        if blockers:
            raise BlockedError(*blockers)
        return ""

    async def _list_serving_peers(self, status: NodeStatus) -> set[str]:
        """Return some that are not cordoned. A peer may lack a component that is dead here too."""
        components = list_serving_components(status)
        peers = _list_peers(self._store.state, status.name)
        names = [item.node.name for item in peers if not item.cordons]
        names.sort(key=self._fleet.reachable_nodes.__contains__, reverse=True)  # Hung ones last.
        for start in range(0, len(names), _PEER_BATCH_SIZE):
            statuses = await self._fleet.request_statuses(names[start : start + _PEER_BATCH_SIZE])
            if serving := {
                name
                for name, peer in statuses.items()
                if list_serving_components(peer) >= components
                or list_serving_components(peer) == peer.selected.keys()
            }:
                return serving
        return set()

    def is_interrupting_role(self) -> bool:
        """Whether a maintenance has cordoned the only node of a role."""
        state = self._store.state
        return any(
            set(record.cordons).intersection(MAINTENANCE_OWNERS) and not _list_peers(state, name)
            for name, record in state.nodes.items()
        )

    async def uncordon(self, node: str, owner: str) -> None:
        async with self._locks[node]:
            owners = _get_owners(await self._store.get_confirmed_state(), node)
            if owner not in owners:
                return
            if owners == {owner}:
                status = await self._fleet.get_status(node)
                if releases := self._commands.list_releases(status, "uncordon"):
                    await self._commands.change_traffic(status, releases[0], "uncordon")
            async with self._store.edit() as state:
                state.set_cordons(node, owners - {owner})


def _get_owners(state: State, node: str) -> set[str]:
    return set(state.nodes[node].cordons) if node in state.nodes else set()


def _list_peers(state: State, name: str) -> list[NodeRecord]:
    """Return the other nodes of the role of `name`."""
    if (record := state.nodes.get(name)) is None:
        return []
    role = record.node.role
    return [item for item in state.nodes.values() if item.node.role == role and item is not record]


def _require_other_node(state: State, name: str, serving_peers: set[str]) -> None:
    """A role's only node has to be interrupted; the last of several does not."""
    peers = _list_peers(state, name)
    if not peers or state.nodes[name].cordons:
        return
    if not any(item.node.name in serving_peers and not item.cordons for item in peers):
        detail = f"is the last node of role {peers[0].node.role} that serves and is not cordoned"
        raise BlockedError(Blocker("insufficient_capacity", name, detail))
