"""Keeps one tenant's expensive requests from taking the connections and locks that all share."""

import asyncio
import contextlib
import dataclasses
from collections.abc import AsyncIterator

from hitless_cloud.services.api.draining import SWITCHOVER_TIMEOUT_S
from hitless_cloud.services.api.operation import ApiError

CONCURRENCY = 2
MAX_REQUEST_COUNT = 16  # Each holds one of the 32 connections that a proxy has to this process.
BURST_COUNT = 100  # So many pass that limit once the queue was empty, as in a database stall.


@dataclasses.dataclass
class _Queue:
    slots: asyncio.Semaphore
    request_count: int = 0  # Running or waiting.
    admitted_count: int = 0


class TenantQueues:
    def __init__(self) -> None:
        self._queues: dict[str, _Queue] = {}

    @contextlib.asynccontextmanager
    async def admit_request(self, tenant: str) -> AsyncIterator[None]:
        queue = self._queues.setdefault(tenant, _Queue(asyncio.Semaphore(CONCURRENCY)))
        if queue.request_count >= MAX_REQUEST_COUNT and queue.admitted_count >= BURST_COUNT:
            raise _build_refusal(tenant, queue)
        queue.request_count += 1
        queue.admitted_count += 1
        try:
            async with contextlib.AsyncExitStack() as stack:
                try:
                    async with asyncio.timeout(SWITCHOVER_TIMEOUT_S):
                        await stack.enter_async_context(queue.slots)
                except TimeoutError:
                    raise _build_refusal(tenant, queue) from None
                yield
        finally:
            queue.request_count -= 1
            if not queue.request_count:
                del self._queues[tenant]


def _build_refusal(tenant: str, queue: _Queue) -> ApiError:
    requests = f"{queue.request_count} lists, deletions and rule updates of servers"
    return ApiError("rate_limited", f"tenant {tenant} has {requests} in progress")
