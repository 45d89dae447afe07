"""Finds the nodes that run something which the journal does not expect."""

import collections
from collections.abc import Collection

from hitless.orchestrator.driver import Blocker, Member
from hitless.orchestrator.planning.survey import has_other_successors
from hitless.orchestrator.runtime.calls import call_with_retry, map_concurrently
from hitless.orchestrator.runtime.environment import Environment
from hitless.orchestrator.runtime.jobs import rules
from hitless.orchestrator.runtime.jobs.effects import get_node_status

_Observation = tuple[int, frozenset[Member]]  # The latest operation's ID, and a node's members.


class NodeScanner:
    def __init__(self, environment: Environment) -> None:
        self._environment = environment
        self._state = environment.recorder.state
        # Members show neither digests nor idle successors, so a node agent is asked once after
        # each operation and each change of its members.
        self._examined: dict[str, _Observation] = {}
        self._members: list[Member] = []  # Of the latest scan.
        self._finished_id = 0  # Of the latest operation, if it had ended before that scan.
        self._floor = ""  # At that scan. After a restore, the journal may know an earlier one.

    def list_mismatched_nodes(self) -> list[Blocker]:
        """Return those that no job changes, and whose members the cloud has admitted."""
        state, operation, expected = self._state, self._state.operation, self._floor
        if not (operation and operation.result and operation.operation_id == self._finished_id):
            return []
        bundles = self._environment.bundles
        members = rules.select_later_members(state, bundles, expected, self._members)
        releases = {m.node: m.release for m in members if m.reachable}
        return [
            Blocker("member_version_mismatch", node, f"runs release {release}, expected {expected}")
            for node, release in sorted(releases.items())
        ]

    async def find_outdated_nodes(self, removed_nodes: frozenset[str]) -> list[str]:
        """Also ends the idle successors that an operation has left behind."""
        environment, state, bundles = self._environment, self._state, self._environment.bundles
        if not state.is_recovered:
            return []
        floor = (await environment.driver.get_version()).floor
        if not rules.find_outdated_releases(state, bundles, floor):
            return []
        observations = await self._list_unconfirmed_nodes(floor)

        async def is_outdated(name: str) -> bool:
            status = await get_node_status(environment, name)
            is_registered = name not in removed_nodes
            if rules.needs_update(state, bundles, floor, status, is_registered=is_registered):
                return True
            is_settled = not state.get_unfinished_operation()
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
        if operation:
            if not (operation.pause or operation.awaits_finalize):
                return {}  # Such a node pauses the operation.
            releases = operation.plan.list_releases()
        operation_id = state.operation.operation_id if state.operation else 0
        finished_id = 0 if operation else operation_id
        members = collections.defaultdict(set)
        listed = await driver.list_members()
        self._finished_id, self._members, self._floor = finished_id, listed, floor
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
