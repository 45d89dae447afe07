"""Asks the members that send no heartbeat why, since their node agents may still reach them."""

import asyncio
from collections.abc import Sequence

from msgspec.structs import replace

from hitless.orchestrator.driver import Blocker
from hitless.protocol.diagnostics import DIAGNOSTICS_QUERY, decode_diagnostics
from hitless.protocol.node_api import NodeApi, NodeRefusedError, NodeUnreachableError
from hitless.rpc.tasks import run_concurrently

_MAX_QUERY_COUNT = 8  # More failures than this usually share their cause.
_QUERY_TIMEOUT_S = 0.25  # A stopped process must not delay the health monitor.


async def add_causes(nodes: NodeApi, blockers: Sequence[Blocker]) -> list[Blocker]:
    """The subject of each of `blockers` is NODE/COMPONENT."""

    async def add_cause(blocker: Blocker) -> Blocker:
        node, _, component = blocker.subject.partition("/")
        try:
            async with asyncio.timeout(_QUERY_TIMEOUT_S):
                reply = await nodes.query(node, component, DIAGNOSTICS_QUERY)
            cause = decode_diagnostics(reply).describe_cause()
        except NodeUnreachableError as error:
            cause = f"; {error}"
        except (TimeoutError, ConnectionError, NodeRefusedError):
            cause = ""
        return replace(blocker, detail=blocker.detail + cause)

    queried, others = blockers[:_MAX_QUERY_COUNT], blockers[_MAX_QUERY_COUNT:]
    return [*await run_concurrently(*map(add_cause, queried)), *others]
