"""Waits until every member applies the cap. A failing release cannot block its own rollback."""

import asyncio
import contextlib
import time
from collections.abc import Callable, Sequence

import asyncpg
import msgspec

from hitless.database.client import Connection, Database
from hitless.orchestrator.driver import BlockedError, Blocker
from hitless.orchestrator.runtime.calls import map_concurrently
from hitless.protocol.node_api import NodeApi, NodeRefusedError, NodeUnreachableError
from hitless_cloud.compat import cap
from hitless_cloud.compat.membership import Heartbeat, VersionState
from hitless_cloud.compat.registry import STATE_SQL
from hitless_cloud.services.checks import VERSION_QUERY

TIMEOUT_S = 8.0  # Without a further acknowledgement.
_POLL_INTERVAL_S = 0.02
_REQUEST_INTERVAL_S = 1.0
_ACKNOWLEDGE_SQL = """
UPDATE members SET acknowledged_epoch = $2 WHERE incarnation = ANY ($1) AND acknowledged_epoch < $2
"""
BeginChange = Callable[[], contextlib.AbstractAsyncContextManager[Connection]]


async def wait_for_acknowledgements(
    database: Database, nodes: NodeApi, begin_change: BeginChange
) -> None:
    """Raises BlockedError with the members that are left."""
    progressed_at = requested_at = time.monotonic()
    smallest_count = float("inf")
    while rows := await database.fetch(cap.UNACKNOWLEDGED_SQL):
        if len(rows) < smallest_count:
            smallest_count, progressed_at = len(rows), time.monotonic()
        if time.monotonic() - progressed_at > TIMEOUT_S:
            detail = f"has not acknowledged the cap in {TIMEOUT_S:g} s"
            raise BlockedError(
                *(Blocker("member_unreachable", f"{row[0]}/{row[1]}", detail) for row in rows)
            )
        if time.monotonic() - requested_at > _REQUEST_INTERVAL_S:
            [state] = await database.fetch(STATE_SQL)
            await _ask_node_agents(nodes, begin_change, VersionState(*state), rows)
            requested_at = time.monotonic()
        await asyncio.sleep(_POLL_INTERVAL_S)


async def _ask_node_agents(
    nodes: NodeApi, begin_change: BeginChange, state: VersionState, rows: Sequence[asyncpg.Record]
) -> None:
    """A confirmed exit counts. A lowered cap is also delivered, as the conductors may be down."""
    exited: list[str] = []
    acknowledged: list[str] = []

    async def ask_node_agent(member: tuple[str, ...]) -> None:
        node, component, incarnation = member
        with contextlib.suppress(NodeUnreachableError, NodeRefusedError, ValueError):
            status = await nodes.get_status(node)
            if all(process.incarnation != incarnation for process in status.processes):
                exited.append(incarnation)
            elif state.cap < state.floor:
                argument = msgspec.msgpack.encode(state)
                reply = await nodes.query(node, component, VERSION_QUERY, argument)
                heartbeat = msgspec.msgpack.decode(reply, type=Heartbeat)
                # Another process may have answered, and a node may name another node's member.
                is_own = heartbeat.incarnation == incarnation
                if is_own and heartbeat.acknowledged_epoch >= state.epoch:
                    acknowledged.append(incarnation)

    with contextlib.suppress(TimeoutError):
        async with asyncio.timeout(TIMEOUT_S):
            await map_concurrently(ask_node_agent, [tuple(row) for row in rows])
    if exited or acknowledged:
        async with begin_change() as connection:
            await cap.mark_exited(connection, exited)
            await connection.execute(_ACKNOWLEDGE_SQL, acknowledged, state.epoch)
