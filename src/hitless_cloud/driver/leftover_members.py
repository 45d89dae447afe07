"""Deregisters the members that no process will ever retire, and that would block activation.

They are those of a component that a release has removed, and dead processes whose registration
was delayed past that of their successor.
"""

import asyncio
import contextlib
import time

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
_REQUEST_INTERVAL_S = 2.0  # For one node.
# The agent of a node without any reachable member would only make the health check wait.
_SUSPECTS_SQL = """
SELECT node, array_agg(ARRAY[component, incarnation]) FILTER (WHERE NOT reachable),
       array_agg(incarnation) FILTER (WHERE reachable)
FROM member_status GROUP BY node HAVING bool_or(reachable) AND NOT bool_and(reachable)"""


class LeftoverMembers:
    def __init__(self, database: Database, nodes: NodeApi, begin_change: BeginChange) -> None:
        self._database = database
        self._nodes = nodes
        self._begin_change = begin_change
        self._request_times: dict[str, float] = {}

    async def retire_members(self) -> set[str]:
        """Return the incarnations that it has deregistered and fenced."""
        due_time = time.monotonic() - _REQUEST_INTERVAL_S
        suspects = {
            node: (unreachable, reachable)
            for node, unreachable, reachable in await self._database.fetch(_SUSPECTS_SQL)
            if self._request_times.get(node, due_time) <= due_time
        }
        leftovers: list[tuple[str, str]] = []

        async def ask_node_agent(node: str) -> None:
            self._request_times[node] = time.monotonic()
            unreachable, reachable = suspects[node]
            with contextlib.suppress(NodeUnreachableError, NodeRefusedError):
                status = await self._nodes.get_status(node)
                leftovers.extend(
                    (node, incarnation)
                    for component, incarnation in unreachable
                    if _is_leftover(status, component, incarnation, reachable)
                )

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
