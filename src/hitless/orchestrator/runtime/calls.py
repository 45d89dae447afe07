"""Retries and bounded concurrency for calls to the driver and to node agents."""

import asyncio
from collections.abc import Awaitable, Callable, Collection
from typing import TypeVar

from hitless.orchestrator.driver import BlockedError, Blocker
from hitless.orchestrator.model.policy import CLOUD_RETRY_S
from hitless.protocol.node_api import NodeRefusedError, NodeUnreachableError
from hitless.rpc.tasks import run_concurrently

T = TypeVar("T")
R = TypeVar("R")
NODE_RETRY_S = 5.0  # Covers the restart of a node agent.
FLEET_CONCURRENCY = 32


async def call_with_retry(
    function: Callable[[], Awaitable[T]], node: str = "cloud", node_retry_s: float = NODE_RETRY_S
) -> T:
    """Repeat an idempotent call while it cannot be delivered; then raise BlockedError."""
    loop = asyncio.get_running_loop()
    started_at = loop.time()
    interval_s = 0.02
    while True:
        try:
            return await function()
        except NodeRefusedError as error:
            raise BlockedError(Blocker("step_failed", node, str(error))) from None
        except NodeUnreachableError as error:
            if loop.time() - started_at >= node_retry_s:
                raise BlockedError(Blocker("member_unreachable", node, str(error))) from None
        except ConnectionError as error:
            if loop.time() - started_at >= CLOUD_RETRY_S:
                raise BlockedError(Blocker("api_unhealthy", "cloud", str(error))) from None
        await asyncio.sleep(interval_s)
        interval_s = min(interval_s * 2, 0.5)


async def map_concurrently(
    function: Callable[[T], Awaitable[R]],
    items: Collection[T],
    concurrency: int = FLEET_CONCURRENCY,
) -> tuple[dict[T, R], dict[T, tuple[Blocker, ...]]]:
    """Return the results, and the blockers of each item whose call raised BlockedError."""
    remaining = iter(items)
    results: dict[T, R] = {}
    blockers: dict[T, tuple[Blocker, ...]] = {}

    async def process_items() -> None:
        for item in remaining:
            try:
                results[item] = await function(item)
            except BlockedError as error:
                blockers[item] = error.blockers

    await run_concurrently(*(process_items() for _ in range(min(concurrency, len(items)))))
    return results, blockers


def flatten_blockers(blockers: dict[T, tuple[Blocker, ...]]) -> list[Blocker]:
    return [blocker for group in blockers.values() for blocker in group]
