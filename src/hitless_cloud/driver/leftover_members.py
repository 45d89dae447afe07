"""Deregisters the members that no process will ever retire, and that would block activation.

They are those of a component that a release has removed, and dead processes whose registration
was delayed past that of their successor.
"""

import asyncio
import contextlib
import time
from collections.abc import Iterable

from hitless.database.client import Database
from hitless.orchestrator.runtime.calls import map_concurrently
from hitless.protocol.node_api import (
    NodeApi,
    NodeRefusedError,
    NodeStatus,
    NodeUnreachableError,
    StaleEpochError,
)
from hitless_cloud.driver.acknowledgements import BeginChange

_TIMEOUT_S = 0.5  # The health check waits meanwhile.
# For one node. It doubles with each further timeout, since every caller would wait for those.
_REQUEST_INTERVAL_S, _MAX_REQUEST_INTERVAL_S = 2.0, 30.0
# The agent of a node without any reachable member would only make the health check wait.
_SUSPECTS_SQL = """
SELECT node, array_agg(ARRAY[component, incarnation]) FILTER (WHERE NOT reachable),
       array_agg(incarnation) FILTER (WHERE reachable)
FROM member_status WHERE node = ANY ($1)
GROUP BY node HAVING bool_or(reachable) AND NOT bool_and(reachable)"""


class LeftoverMembers:
    def __init__(self, database: Database, nodes: NodeApi, begin_change: BeginChange) -> None:
        self._database = database
        self._nodes = nodes
        self._begin_change = begin_change
        self._due_times: dict[str, float] = {}  # Of the next request to a node.
        self._backoffs_s: dict[str, float] = {}  # For the nodes whose last request timed out.

    async def retire_members(self, nodes: Iterable[str]) -> set[str]:
        """Return the incarnations of `nodes` that it has deregistered and fenced."""
        now = time.monotonic()
        due_nodes = [node for node in nodes if self._due_times.get(node, now) <= now]
        rows = await self._database.fetch(_SUSPECTS_SQL, due_nodes) if due_nodes else []
        suspects = {
            node: (unreachable, reachable)
            for node, unreachable, reachable in rows
            if self._due_times.get(node, now) <= now  # A concurrent call may have asked it.
        }
        leftovers: list[tuple[str, str]] = []

        async def ask_node_agent(node: str) -> None:
            started_at, interval_s = (
                time.monotonic(),
                self._backoffs_s.get(node, _REQUEST_INTERVAL_S),
            )
            self._due_times[node] = started_at + interval_s
            self._backoffs_s[node] = min(2 * interval_s, _MAX_REQUEST_INTERVAL_S)
            unreachable, reachable = suspects[node]
            with contextlib.suppress(NodeUnreachableError, NodeRefusedError):
                status = await self._nodes.get_status(node)
                leftovers.extend(
                    (node, incarnation)
                    for component, incarnation in unreachable
                    if _is_leftover(status, component, incarnation, reachable)
                )
            self._due_times[node] = started_at + _REQUEST_INTERVAL_S
            self._backoffs_s.pop(node, None)

        # Only the leader may change the registry.
        with contextlib.suppress(StaleEpochError):
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(_TIMEOUT_S):
                    await map_concurrently(ask_node_agent, suspects)
            if leftovers:
                async with self._begin_change() as connection:
                    await connection.executemany("SELECT retire_member($1, $2)", leftovers)
            return {incarnation for _, incarnation in leftovers}
        return set()


def _is_leftover(
    status: NodeStatus, component: str, incarnation: str, reachable: list[str]
) -> bool:
    """A dead member stays while it is all that holds the cap for its component's next start."""
    incarnations = {item.incarnation for item in status.processes if item.component == component}
    is_removed = bool(status.selected) and component not in status.selected
    return incarnation not in incarnations and (
        is_removed or not incarnations.isdisjoint(reachable)
    )
