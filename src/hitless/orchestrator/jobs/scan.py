"""Finds the nodes that run something which the journal does not expect."""

import collections
from collections.abc import Collection

from hitless.orchestrator.calls import call_with_retry, map_concurrently
from hitless.orchestrator.driver import Blocker, Member
from hitless.orchestrator.environment import Environment
from hitless.orchestrator.jobs import rules
from hitless.orchestrator.jobs.effects import get_node_status
from hitless.orchestrator.survey import has_other_successors
from hitless.protocol.installation import is_hitless_release

_Observation = tuple[int, frozenset[Member]]  # The latest operation's ID, and a node's members.


class NodeScanner:
    def __init__(self, environment: Environment) -> None:
        self._environment = environment
        self._state = environment.recorder.state
        # Members show neither digests nor idle successors, so a node agent is asked once after
        # each operation and each change of its members.
        self._examined: dict[str, _Observation] = {}
        self._members: list[Member] = []  # Of the latest scan.
        self._held_id = 0  # Of the operation that was in its hold at the start of that scan.

    def list_reverted_nodes(self) -> list[Blocker]:
        """A cloud that admits the old release after activation shows no unreachable member."""
        operation = self._state.get_unfinished_operation()
        if not (operation and operation.is_holding and operation.operation_id == self._held_id):
            return []
        switches = {s.name for s in operation.plan.steps if s.kind in ("role", "last_node")}
        is_early = not switches <= operation.finished_steps.keys()  # Old members are expected.
        if is_hitless_release(expected := operation.newer_release) or is_early:
            return []
        releases = {
            m.node: m.release for m in self._members if m.reachable and m.release != expected
        }
        return [
            Blocker("member_version_mismatch", node, f"runs release {release}, expected {expected}")
            for node, release in sorted(releases.items())
        ]

    async def find_outdated_nodes(self, removed_nodes: frozenset[str]) -> list[str]:
        """Also ends the idle successors that an operation has left behind."""
        environment, state, bundles = self._environment, self._state, self._environment.bundles
        floor = (await environment.driver.get_version()).floor
        if not rules.find_outdated_releases(state, bundles, floor):
            return []
        observations = await self._list_unconfirmed_nodes(floor)

        async def is_outdated(name: str) -> bool:
            status = await get_node_status(environment, name)
            is_registered = name not in removed_nodes
            if rules.needs_update(state, bundles, floor, status, is_registered=is_registered):
                return True
            is_settled = not (state.get_unfinished_operation() or state.is_restored)
            if is_settled and has_other_successors(status, floor):
                await call_with_retry(lambda: environment.nodes.discard_successors(name), name, 0)
            if rules.find_digest_mismatch(state, status):
                return True
            if is_settled and name in observations:
                self._examined[name] = observations[name]
            return False

        names = observations.keys() | removed_nodes
        names -= state.deferred_hosts | state.maintenances.keys() | state.job_failures.keys()
        results, _ = await map_concurrently(is_outdated, sorted(names))
        return sorted(name for name, result in results.items() if result)

    async def _list_unconfirmed_nodes(self, floor: str) -> dict[str, _Observation]:
        """Return the registered nodes whose members do not confirm a current bundle."""
        driver, state = self._environment.driver, self._state
        releases: Collection[str] = (floor,)
        operation = state.get_unfinished_operation()
        held_id = operation.operation_id if operation and operation.is_holding else 0
        if operation:
            if not (operation.pause or operation.is_holding):
                return {}  # Such a node pauses the operation.
            releases = operation.plan.list_releases()
        operation_id = state.operation.operation_id if state.operation else 0
        members = collections.defaultdict(set)
        listed = await driver.list_members()
        self._held_id, self._members = held_id, listed
        for member in listed:
            members[member.node].add(member)
        observations = {
            node.name: (operation_id, frozenset(members[node.name]))
            for node in await driver.list_nodes()
        }
        return {
            name: observation
            for name, observation in observations.items()
            if not members[name]
            or any(not item.reachable or item.release not in releases for item in members[name])
            or (operation is None and self._examined.get(name) != observation)
        }
