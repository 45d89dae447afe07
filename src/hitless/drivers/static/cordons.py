"""Takes nodes out of service with ROLE.cordon and ROLE.drain, and back with ROLE.uncordon.

An owner is saved before the first command and removed after the last, so a new leader that repeats
either call completes it.
"""

import asyncio
import collections

from hitless.drivers.static.commands import RoleCommands
from hitless.drivers.static.fleet import Fleet
from hitless.drivers.static.state import State, StateStore
from hitless.orchestrator.driver import BlockedError, Blocker


class Cordons:
    def __init__(self, store: StateStore, fleet: Fleet, commands: RoleCommands) -> None:
        self._store = store
        self._fleet = fleet
        self._commands = commands
        self._locks: dict[str, asyncio.Lock] = collections.defaultdict(asyncio.Lock)

    async def cordon(self, node: str, owner: str) -> None:
        async with self._locks[node]:
            status = await self._fleet.get_status(node)
            releases = self._commands.list_releases(status, "cordon")
            async with self._store.edit() as state:
                if releases:
                    _require_other_node(state, node)
                state.set_cordons(node, _get_owners(state, node) | {owner})
            # A defective command must block neither its release's rollback nor its correction.
            blockers: list[Blocker] = []
            for release in releases:
                try:
                    await self._commands.change_traffic(status, release, "cordon")
                    if self._commands.declares(status, release, "drain"):
                        await self._commands.change_traffic(status, release, "drain")
                    return
                except BlockedError as error:
                    blockers += error.blockers
            if blockers:
                raise BlockedError(*blockers)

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


def _require_other_node(state: State, name: str) -> None:
    """A role's only node has to be interrupted; the last of several does not."""
    if (record := state.nodes.get(name)) is None or record.cordons:
        return
    role = record.node.role
    others = [item for item in state.nodes.values() if item.node.role == role and item != record]
    if others and all(item.cordons for item in others):
        detail = f"is the last node of role {role} that is not cordoned"
        raise BlockedError(Blocker("insufficient_capacity", name, detail))
