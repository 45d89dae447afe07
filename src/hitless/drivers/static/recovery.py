"""Brings a restored or recreated state up to date from the replicas on the nodes."""

from collections.abc import Callable

from hitless.drivers.static import attempts
from hitless.drivers.static.cordons import Cordons
from hitless.drivers.static.fleet import Fleet
from hitless.drivers.static.replicas import Replicas
from hitless.drivers.static.state import StateStore
from hitless.orchestrator.driver import Blocker, RecoveredState
from hitless.orchestrator.runtime.calls import flatten_blockers, map_concurrently
from hitless.protocol.bundle import Bundle


class StateRecovery:
    def __init__(
        self,
        store: StateStore,
        fleet: Fleet,
        cordons: Cordons,
        replicas: Replicas,
        get_bundle: Callable[[str], Bundle],
    ) -> None:
        self._store = store
        self._fleet = fleet
        self._cordons = cordons
        self._replicas = replicas
        self._get_bundle = get_bundle
        self._initial_version = store.state.version

    async def recover_state(self, *, is_outdated: bool) -> RecoveredState:
        """The revisions of an outdated state say nothing about its age, so every replica wins."""
        state, is_complete = self._store.state, not is_outdated
        # A restore keeps the initial state of a server that has started on an empty database.
        is_outdated |= state.version == self._initial_version and not state.schema_attempts
        known_revision = -1 if is_outdated else state.revision
        names = [node.name for node in await self._fleet.list_nodes()]
        statuses = await self._fleet.request_statuses(names)
        running = {release for status in statuses.values() for release in status.selected.values()}
        replica, blockers = await self._replicas.load_schema(is_outdated)
        late_nodes = set(names) - statuses.keys() - {item.subject for item in blockers}
        detail = "has answered only a part of the requests"
        blockers += (Blocker("member_unreachable", name, detail) for name in sorted(late_nodes))
        async with self._store.edit() as state:
            is_settled = running == {state.version.contracted}
            if replica:
                state.revision = max(state.revision, replica.revision)
                if is_settled and replica.version.contracted != state.version.contracted:
                    replica = None  # The nodes were deployed again, on `initial_release`.
            if replica and replica.revision > known_revision:
                state.version, state.schema_attempts = replica.version, replica.attempts
                # No replica shows whether a node has run the old release since.
                for record in state.nodes.values():
                    role, components = record.node.role, record.releases
                    attempts.outdate_migrate_steps(state, self._get_bundle, role, components)
            elif is_outdated and is_settled:
                attempts.invalidate_attempts(state)

        async def recover_cordons(node: str) -> None:
            # Without any upgrade the state may be intact, and a node may have an old disk.
            await self._cordons.recover_owners(
                node, is_outdated=is_outdated and replica is not None
            )

        blockers += flatten_blockers((await map_concurrently(recover_cordons, statuses))[1])
        state = self._store.state
        return RecoveredState(
            is_complete=replica is not None or is_complete,
            started_releases=tuple(attempts.list_started_releases(state)),
            has_unfinished_contract=attempts.has_unfinished_contract(state, self._get_bundle),
            blockers=tuple(dict.fromkeys(blockers)) if is_outdated else (),
            release_order=tuple(attempts.list_used_releases(state)),
        )
