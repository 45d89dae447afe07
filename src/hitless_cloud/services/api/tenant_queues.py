"""Keeps one tenant's expensive requests from taking the connections and locks that all share."""

import asyncio
import contextlib
import dataclasses
import time
from collections.abc import AsyncIterator

from hitless_cloud.services.api.operation import ApiError

CONCURRENCY = 2
MAX_REQUEST_COUNT = 16  # Each holds one of the 32 connections that a proxy has to this process.
BURST_COUNT = 100  # So many pass that limit once the queue was empty, as in a database stall.
LARGE_BODY_BYTES = 16 << 10  # About 170 rules. A larger request or response is expensive too.
_MAX_LARGE_RESOURCE_COUNT = 100_000


@dataclasses.dataclass
class _Queue:
    slots: asyncio.Semaphore
    request_count: int = 0  # Running or waiting.
    admitted_count: int = 0


class TenantQueues:
    def __init__(self) -> None:
        self._queues: dict[str, _Queue] = {}
        self._large_resource_ids: dict[object, None] = {}  # The least recently used is first.

    def is_large(self, resource_id: object) -> bool:
        return resource_id in self._large_resource_ids

    def record_size(self, resource_id: object, byte_count: int) -> None:
        """A server's last response predicts the cost of the next request for it."""
        self._large_resource_ids.pop(resource_id, None)
        if resource_id is not None and byte_count > LARGE_BODY_BYTES:
            self._large_resource_ids[resource_id] = None
            if len(self._large_resource_ids) > _MAX_LARGE_RESOURCE_COUNT:
                del self._large_resource_ids[next(iter(self._large_resource_ids))]

    @contextlib.asynccontextmanager
    async def admit_request(self, tenant: str, deadline: float) -> AsyncIterator[None]:
        queue = self._queues.setdefault(tenant, _Queue(asyncio.Semaphore(CONCURRENCY)))
        if queue.request_count >= MAX_REQUEST_COUNT and queue.admitted_count >= BURST_COUNT:
            raise _build_refusal(tenant, queue)
        queue.request_count += 1
        queue.admitted_count += 1
        try:
            async with contextlib.AsyncExitStack() as stack:
                try:
                    async with asyncio.timeout(deadline - time.monotonic()):
                        await stack.enter_async_context(queue.slots)
                except TimeoutError:
                    raise _build_refusal(tenant, queue) from None
                yield
        finally:
            queue.request_count -= 1
            if not queue.request_count:
                del self._queues[tenant]


def _build_refusal(tenant: str, queue: _Queue) -> ApiError:
    requests = f"{queue.request_count} lists, deletions, rule updates and large requests"
    return ApiError("rate_limited", f"tenant {tenant} has {requests} in progress")
