"""Asks a node agent for the processes that a component has stored, whatever its release."""

import msgspec

from hitless.protocol.node_api import NodeApi
from hitless.protocol.usage import NODE_AGENT

# The argument is a component. Returns the keys of its stored entries whose first descriptor is the
# pidfd of a running process.
STORED_PROCESSES_QUERY = "stored_processes"


async def fetch_process_keys(nodes: NodeApi, node: str, component: str) -> list[str]:
    reply = await nodes.query(node, NODE_AGENT, STORED_PROCESSES_QUERY, component.encode())
    return msgspec.msgpack.decode(reply, type=list[str])
