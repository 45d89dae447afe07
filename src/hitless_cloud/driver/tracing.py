"""Finds the node that drops a guest's pings: its host, or one of the network nodes."""

import asyncio
import contextlib
import secrets
from collections.abc import Sequence

import msgspec

from hitless.database.client import Database
from hitless.protocol.node_api import NodeApi, NodeRefusedError, NodeUnreachableError
from hitless_cloud.driver.ping import find_unresponsive_addresses
from hitless_cloud.services.network.trace import FINISH_TRACE_QUERY, START_TRACE_QUERY, TraceReply
from hitless_cloud.services.store.probes import ProbedGuest

_QUERY_TIMEOUT_S = 1.0
_NODES_SQL = """
SELECT name FROM nodes WHERE role = 'network' AND NOT removed
UNION SELECT host FROM guests WHERE id = ANY ($1::uuid[]) AND host IS NOT NULL ORDER BY 1"""


async def trace_pings(
    database: Database,
    nodes: NodeApi,
    guests: Sequence[ProbedGuest],
    probe_count: int,
    timeout_s: float,
) -> dict[str, list[str]]:
    """Return the addresses that lose pings, each with the nodes that are known to drop them."""
    identifier = secrets.token_bytes(2)

    async def query_node(node: str, name: str) -> bytes | None:
        # An agent that restarts meanwhile, or is an earlier build, gives no evidence.
        with contextlib.suppress(NodeUnreachableError, NodeRefusedError, TimeoutError):
            async with asyncio.timeout(_QUERY_TIMEOUT_S):
                return await nodes.query(node, "network_agent", name, identifier)
        return None

    rows = await database.fetch(_NODES_SQL, [guest.guest_id for guest in guests])
    started = await asyncio.gather(*(query_node(row[0], START_TRACE_QUERY) for row in rows))
    names = [row[0] for row, reply in zip(rows, started, strict=True) if reply is not None]
    addresses = [guest.address for guest in guests]
    unresponsive = await find_unresponsive_addresses(addresses, probe_count, timeout_s, identifier)
    replies = await asyncio.gather(*(query_node(name, FINISH_TRACE_QUERY) for name in names))
    dropped_sequences = {
        name: msgspec.msgpack.decode(reply, type=TraceReply).dropped_sequences
        for name, reply in zip(names, replies, strict=True)
        if reply
    }
    return {
        address: [name for name, sequences in dropped_sequences.items() if index in sequences]
        for index, address in enumerate(addresses)
        if address in unresponsive
    }
